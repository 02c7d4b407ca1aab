package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.VersionLinks;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the live plans that no longer fit together, because a plan that freed capacity for one is
 * lost. Started flights keep their airspace first, then constraints, and then the other flights.
 */
final class OverloadRepair {

  /**
   * A plan that does not fit, and the cancellation or the reduced plan that replaces it.
   *
   * @param verdict that of {@code plan} against the plans that precede it in priority, or {@code
   *     target_inactive} if a later version of it is kept
   */
  record Withdrawal(DecidedPlan plan, Verdict verdict, EncodedPlan replacement) {}

  /** See {@link SalvageReport#possiblyReplaced}. */
  record Result(List<Withdrawal> withdrawals, Map<String, List<PlanId>> possiblyReplaced) {}

  private enum Priority {
    STARTED_FLIGHT,
    CONSTRAINT,
    FLIGHT
  }

  /** A live plan that is known to be active through {@code activePosition}. */
  private record Candidate(DecidedPlan plan, Priority priority, long activePosition) {}

  private final Airspace airspace;
  private final RetainedPlans plans;
  private final Coverage coverage;
  private final LaterVersions laterVersions;
  private final long lastPosition;
  private final long nowNanos;
  private final Map<PlanId, Long> doubtPositionByTarget = new HashMap<>();
  private final Map<PlanId, EncodedPlan> replacementsById = new HashMap<>();
  private final ActiveSet activeSet;

  OverloadRepair(
      Airspace airspace,
      Reconstruction reconstruction,
      Coverage coverage,
      LaterVersions laterVersions) {
    this.airspace = airspace;
    this.coverage = coverage;
    this.laterVersions = laterVersions;
    plans = reconstruction.plans;
    lastPosition = reconstruction.getLastPosition();
    nowNanos =
        TimeUnit.MICROSECONDS.toNanos(
            Positions.getMicros(lastPosition) + reconstruction.getClockOffsetMicros());
    for (OpenAttempt attempt : reconstruction.listAttemptsInDoubt()) {
      RetainedPlans.listTargetIds(attempt.payload.plan())
          .forEach(id -> doubtPositionByTarget.putIfAbsent(id, attempt.position - 1));
    }
    activeSet = new ActiveSet(airspace, plans.listChanges(), lastPosition);
  }

  Result repairPlans() {
    long minEndSeconds =
        TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(lastPosition))
            - PlanValidator.MAX_PAST_SECONDS
            - airspace.getConfig().slotSeconds();
    List<Candidate> candidates =
        plans.listPlans(lastPosition).stream()
            .filter(plan ->
                plan.verdict().status() == Status.ADMITTED
                    && plans.findReplacement(plan.getId()) == null
                    && PlanCodec.decodeLatestEndSeconds(plan.plan().content()) >= minEndSeconds)
            .map(this::createCandidate)
            .sorted(
                Comparator.comparing(Candidate::priority)
                    .thenComparingLong(candidate -> -candidate.activePosition())
                    .thenComparingLong(candidate -> -candidate.plan().position()))
            .toList();
    List<Withdrawal> withdrawals = new ArrayList<>();
    Map<String, List<PlanId>> possiblyReplaced = new TreeMap<>();
    for (Candidate candidate : candidates) {
      if (laterVersions.hasLaterVersion(candidate.plan())) {
        withdrawals.add(cancelEarlierVersion(candidate.plan()));
        continue;
      }
      EncodedPlan active = candidate.plan().plan();
      Verdict verdict = activeSet.addPlan(active);
      if (verdict.status() != Status.ADMITTED) {
        EncodedPlan replacement =
            OriginalIds.annotatePlan(
                PlanCodec.encodeSavedPlan(createReplacement(candidate), airspace),
                List.of(candidate.plan()));
        if (activeSet.addPlan(replacement).status() != Status.ADMITTED) {
          throw new IllegalStateException(
              "the replacement of plan %s does not fit".formatted(candidate.plan().getId()));
        }
        replacementsById.put(replacement.id(), replacement);
        withdrawals.add(new Withdrawal(candidate.plan(), verdict, replacement));
        if (replacement.decodePlan().findEnclosingWindow() == null) {
          continue;
        }
        active = replacement;
      }
      if (candidate.activePosition() != Coverage.COMPLETE) {
        possiblyReplaced
            .computeIfAbsent(PlanCodec.decodeOperator(active.content()), _ -> new ArrayList<>())
            .add(active.id());
      }
    }
    return new Result(withdrawals, possiblyReplaced);
  }

  /** The cancellation has no original id, because it would then be the last version. */
  private Withdrawal cancelEarlierVersion(DecidedPlan plan) {
    return new Withdrawal(
        plan,
        Verdict.createExcluded(Conflict.createTargetInactive(plan.getId())),
        PlanCodec.encodeSavedPlan(
            laterVersions.findLastVersion(plan) instanceof PlanId lastId
                ? VersionLinks.createLink(plan.getId(), lastId)
                : Salvage.createCancellation(plan.getId()),
            airspace));
  }

  /** A replacement touches every zone of its target, so the best known zone would show it. */
  private Candidate createCandidate(DecidedPlan decided) {
    Plan plan = decided.plan().decodePlan();
    long knownPosition =
        IntStream.of(Zones.listPlanZones(decided.getId(), plan, List.of(), airspace))
            .mapToLong(coverage::getKnownPosition)
            .reduce(decided.position(), Math::max);
    Priority unstartedPriority =
        plan.constraints().isEmpty() ? Priority.FLIGHT : Priority.CONSTRAINT;
    return new Candidate(
        decided,
        hasStarted(decided, plan) ? Priority.STARTED_FLIGHT : unstartedPriority,
        Math.min(
            knownPosition, doubtPositionByTarget.getOrDefault(decided.getId(), Long.MAX_VALUE)));
  }

  private boolean hasStarted(DecidedPlan decided, Plan plan) {
    FlightStarts starts = new FlightStarts(nowNanos);
    starts.addFlight(decided.getId(), plan, decided.getFiledMicros());
    while (starts.findNextTarget() instanceof PlanId id) {
      if (plans.findPlanById(id) instanceof DecidedPlan target) {
        starts.addTarget(target.plan().decodePlan(), target.getFiledMicros());
      } else {
        starts.skipArchivedTarget();
      }
    }
    return starts.hasStarted(decided.getId());
  }

  private Plan createReplacement(Candidate candidate) {
    List<PlanId> targets = List.of(candidate.plan().getId());
    Plan plan = candidate.plan().plan().decodePlan();
    Plan.Options options = plan.options();
    // A flight that has not started needs its whole route.
    Plan remainder =
        plan.withEffects(
                candidate.priority() == Priority.STARTED_FLIGHT ? plan.reservations() : List.of(),
                plan.constraints(),
                targets)
            .withOptions(
                new Plan.Options(
                        options.ruleVersion(), options.exit(), options.contingencyFor(), false)
                    .withAnnotations(options.annotations())
                    .withAircraft(options.aircraft()));
    Plan reduced =
        new PlanReducer(airspace, activeSet, this::findFlightWindow).reducePlan(remainder);
    return reduced.findEnclosingWindow() != null
        ? reduced
        : Salvage.createCancellation(candidate.plan().getId());
  }

  private @Nullable Window findFlightWindow(PlanId id) {
    EncodedPlan plan =
        plans.findPlanById(id) instanceof DecidedPlan decided
            ? decided.plan()
            : replacementsById.get(id);
    return Objects.requireNonNull(plan).decodePlan().findFlightWindow();
  }
}
