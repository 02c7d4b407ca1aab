package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.PreemptionPlans;
import com.nightjar.skyway.model.RequestException;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Admits an emergency flight by replacing the flights in its way, in the same plan.
 *
 * <p>Other targets make another plan, so all runs for one emergency must agree on them. In each
 * retry, a run first files the emergency without targets, annotated with its choice. If that is
 * excluded, the run files it with the targets of the saved annotation, whichever run chose them.
 * The next retry starts only once neither plan can be admitted, so at most one ever is.
 */
final class Preemption {
  private static final int MAX_ATTEMPT_COUNT = 10;

  /** The plan that was sent, with its targets, and its answer. */
  record Result(Plan plan, SubmitAnswer answer) {}

  /** The plan of the emergency that is not excluded, or else the first retry that is not saved. */
  private record Progress(@Nullable PlanAnswer booking, int retryCount) {}

  private final SkywayClient client;
  private final Plan flight;

  /** Only a version of the airspace has the earlier default noise levels. */
  private final Airspace firstAirspace;

  Preemption(SkywayClient client, Plan flight) {
    this.client = client;
    this.flight = flight;
    firstAirspace = client.readAirspace(0);
  }

  /** Retries when a concurrent plan invalidates the dry run on which the targets were chosen. */
  Result submitFlight() {
    if (findEarlierResult() instanceof ListedPlan earlier) {
      return submitPlan(Objects.requireNonNull(earlier.plan()));
    }
    Result result = null;
    int attemptCount = 0;
    for (int retryCount = 0; ; retryCount++) {
      Plan plan = createPlan(retryCount, List.of());
      if (findSavedPlan(plan) == null) {
        PreemptionSearch.Choice choice = chooseTargets();
        boolean hasPersistentConflict =
            choice.conflict() instanceof ConflictAnswer conflict
                && result != null
                && (attemptCount > 0 || conflict.equals(result.answer().conflict()));
        // The dry runs may have met the booking of a concurrent run.
        if (result != null
            && (hasPersistentConflict || attemptCount >= MAX_ATTEMPT_COUNT)
            && findSavedPlan(plan) == null) {
          return result;
        }
        attemptCount++;
        plan =
            plan.withAnnotations(
                plan.options().annotations().withPreemptionTargets(choice.targets()));
      }
      result = submitRetry(plan);
      if (result.answer().status() != PlanStatus.EXCLUDED) {
        return result;
      }
    }
  }

  /**
   * Returns the booked plan, or else the flight with a minimal set of targets, if one admits it.
   */
  Plan choosePlan() {
    Progress progress = readProgress();
    return progress.booking() instanceof PlanAnswer booking && booking.plan() instanceof Plan plan
        ? plan
        : createPlan(progress.retryCount(), chooseTargets().targets());
  }

  private Progress readProgress() {
    if (findEarlierResult() instanceof ListedPlan earlier) {
      return new Progress(client.readPlan(earlier.id()), 0);
    }
    for (int retryCount = 0; ; retryCount++) {
      PlanAnswer saved = findSavedPlan(createPlan(retryCount, List.of()));
      if (saved == null) {
        return new Progress(null, retryCount);
      }
      if (saved.status() == PlanStatus.EXCLUDED) {
        saved = findSavedPlan(createPlan(retryCount, getTargets(saved)));
      }
      if (saved != null && saved.status() != PlanStatus.EXCLUDED) {
        return new Progress(saved, retryCount);
      }
    }
  }

  private Result submitRetry(Plan planWithoutTargets) {
    Result result = submitPlan(planWithoutTargets);
    List<PlanId> targets =
        result.answer().status() == PlanStatus.EXCLUDED
            ? getTargets(client.readPlan(result.answer().id()))
            : List.of();
    try {
      return targets.isEmpty()
          ? result
          : submitPlan(createPlan(planWithoutTargets.options().retryCount(), targets));
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.INVALID_REQUEST) {
        throw error;
      }
      // A target has started, so no attempt of that plan can be saved any more.
      return result;
    }
  }

  private Result submitPlan(Plan plan) {
    return new Result(plan, client.submitPlan(plan));
  }

  private PreemptionSearch.Choice chooseTargets() {
    return new PreemptionSearch(client, flight).chooseTargets();
  }

  private static List<PlanId> getTargets(PlanAnswer saved) {
    return Objects.requireNonNull(saved.plan()).options().annotations().preemptionTargets();
  }

  /** Finds this flight if it was admitted with targets that were chosen by hand. */
  private @Nullable ListedPlan findEarlierResult() {
    try {
      return client.findLocalPlans(flight.operator(), flight.reference()).stream()
          .filter(listed ->
              listed.status() == PlanStatus.ADMITTED
                  && isSameFlight(Objects.requireNonNull(listed.plan())))
          .findFirst()
          .orElse(null);
    } catch (RequestException error) {
      // The listing needs every shard, and an emergency must not.
      if (error.getCode() != ErrorCode.UNAVAILABLE) {
        throw error;
      }
      return null;
    }
  }

  /** Reads the saved plan with the content of {@code plan}, or returns null. */
  private @Nullable PlanAnswer findSavedPlan(Plan plan) {
    EncodedPlan encoded = PlanCodec.encodePlan(plan, firstAirspace);
    for (PlanId id : PlanIdentity.listIds(encoded, firstAirspace)) {
      try {
        PlanAnswer saved = client.readPlan(id);
        if (saved.plan() instanceof Plan content && saved.position() instanceof String position
            ? PlanIdentity.isSamePlan(
                encoded,
                new EncodedPlan(id, PlanCodec.encodeSavedPlan(content, firstAirspace).content()),
                Positions.parsePosition("position", position),
                firstAirspace)
            : id.equals(encoded.id())) {
          return saved;
        }
      } catch (RequestException error) {
        if (error.getCode() != ErrorCode.NOT_FOUND && error.getCode() != ErrorCode.ARCHIVED) {
          throw error;
        }
      }
    }
    return null;
  }

  /** Ignores only the targets, and the options that a run or its release has chosen. */
  private boolean isSameFlight(Plan saved) {
    Plan.Options savedOptions = saved.options();
    Plan.Options options =
        flight
            .options()
            .withRuleVersion(savedOptions.ruleVersion())
            .withRetryCount(savedOptions.retryCount())
            .withAnnotations(savedOptions.annotations());
    Plan expected =
        flight
            .withEffects(flight.reservations(), flight.constraints(), saved.replaces())
            .withOptions(
                savedOptions.rejectsStartedTargets()
                    ? options.rejectStartedTargets(savedOptions.exemptTargets())
                    : options);
    return saved.replaces().containsAll(flight.replaces())
        && PlanCodec.encodePlan(expected, client.getAirspace())
            .equals(PlanCodec.encodePlan(saved, client.getAirspace()));
  }

  private Plan createPlan(int retryCount, List<PlanId> targets) {
    return PreemptionPlans.createPlan(flight, retryCount, targets);
  }
}
