package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.PlanSplitter;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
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
  private final SavedFlights savedFlights;
  private final Plan flight;

  private final List<List<PlanId>> preferredFlights;

  /**
   * {@code preferredFlights} is the result of {@link #chooseFlights}, or empty for a whole flight.
   */
  Preemption(SkywayClient client, Plan flight, List<List<PlanId>> preferredFlights) {
    this.preferredFlights = preferredFlights;
    this.client = client;
    this.flight = flight;
    savedFlights = new SavedFlights(client);
  }

  /**
   * Returns a minimal set of flights whose replacement admits all unbooked {@code parts}. After a
   * failure it returns none, and each part's own search reports the cause.
   */
  static List<List<PlanId>> chooseFlights(SkywayClient client, List<Plan> parts) {
    try {
      List<Plan> unbooked =
          parts.stream()
              .filter(part -> new Preemption(client, part, List.of()).findBooking() == null)
              .toList();
      return unbooked.isEmpty()
          ? List.of()
          : new PreemptionSearch(client, new SavedFlights(client), unbooked, List.of())
              .chooseTargets()
              .flights();
    } catch (RequestException _) {
      return List.of();
    }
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
      if (savedFlights.findSavedPlan(plan) == null) {
        PreemptionSearch.Choice choice = chooseTargets();
        boolean hasPersistentConflict =
            choice.conflict() instanceof ConflictAnswer conflict
                && result != null
                && (attemptCount > 0 || conflict.equals(result.answer().conflict()));
        // The dry runs may have met the booking of a concurrent run.
        if (result != null
            && (hasPersistentConflict || attemptCount >= MAX_ATTEMPT_COUNT)
            && savedFlights.findSavedPlan(plan) == null) {
          return result;
        }
        attemptCount++;
        plan =
            plan.withAnnotations(
                plan.options().annotations().withPreemptionTargets(choice.getTargets()));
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
        : createPlan(progress.retryCount(), chooseTargets().getTargets());
  }

  /** Returns the saved plan of this emergency that is not excluded, or null. */
  @Nullable PlanAnswer findBooking() {
    return readProgress().booking();
  }

  private Progress readProgress() {
    if (findEarlierResult() instanceof ListedPlan earlier) {
      return new Progress(client.readPlan(earlier.id()), 0);
    }
    for (int retryCount = 0; ; retryCount++) {
      PlanAnswer saved = savedFlights.findSavedPlan(createPlan(retryCount, List.of()));
      if (saved == null) {
        return new Progress(null, retryCount);
      }
      if (saved.status() == PlanStatus.EXCLUDED) {
        saved = savedFlights.findSavedPlan(createPlan(retryCount, getTargets(saved)));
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
    return new PreemptionSearch(client, savedFlights, List.of(flight), preferredFlights)
        .chooseTargets();
  }

  private static List<PlanId> getTargets(PlanAnswer saved) {
    return Objects.requireNonNull(saved.plan()).options().annotations().preemptionTargets();
  }

  /**
   * Finds this flight if it was admitted with targets that no annotation names: by hand, or by
   * version 0.2.0, which gave each attempt its own reference.
   */
  private @Nullable ListedPlan findEarlierResult() {
    for (int attempt = 1; attempt <= MAX_ATTEMPT_COUNT; attempt++) {
      String reference =
          attempt == 1
              ? flight.reference()
              : PlanSplitter.appendSuffix(flight.reference(), " (attempt " + attempt + ")");
      List<ListedPlan> plans = savedFlights.listPlansIfAvailable(flight.operator(), reference);
      if (plans == null || plans.isEmpty()) {
        return null;
      }
      for (ListedPlan listed : plans) {
        if (listed.status() == PlanStatus.ADMITTED
            && isSameFlight(Objects.requireNonNull(listed.plan()))) {
          return listed;
        }
      }
    }
    return null;
  }

  private boolean isSameFlight(Plan saved) {
    Plan expected =
        flight
            .withReference(saved.reference())
            .withEffects(flight.reservations(), flight.constraints(), saved.replaces())
            .withOptions(saved.options());
    return saved.replaces().containsAll(flight.replaces())
        && PlanCodec.encodePlan(expected, client.getAirspace())
            .equals(PlanCodec.encodePlan(saved, client.getAirspace()));
  }

  private Plan createPlan(int retryCount, List<PlanId> targets) {
    return PreemptionPlans.createPlan(flight, retryCount, targets);
  }
}
