package com.nightjar.skyway.model;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/** Carries the id of a flight's first version through its amendments and its cancellation. */
public final class OriginalIds {
  private OriginalIds() {}

  /**
   * Returns the {@code original_id} of a plan that is saved, or that {@link #annotatePlan}
   * returned.
   */
  public static PlanId getOriginalId(EncodedPlan plan) {
    return Objects.requireNonNullElse(
        PlanCodec.decodeAnnotations(plan.content()).originalId(), plan.id());
  }

  /**
   * Returns {@code plan} with the {@link PlanAnnotations#originalId} that {@code targets} give it.
   */
  public static EncodedPlan annotatePlan(EncodedPlan plan, List<DecidedPlan> targets) {
    if (targets.isEmpty()) {
      return plan;
    }
    boolean isFlight = PlanCodec.hasReservations(plan.content());
    Predicate<DecidedPlan> isAmended = createAmendedFilter(plan);
    DecidedPlan first = null;
    boolean isFirstFlight = false;
    for (DecidedPlan target : targets) {
      boolean isTargetFlight = PlanCodec.hasReservations(target.plan().content());
      // A declared overstay may be older than the version of its flight that is replaced with it.
      boolean isEarlier =
          first == null
              || (isTargetFlight == isFirstFlight
                  ? target.position() < first.position()
                  : isTargetFlight);
      if (isEarlier && (isTargetFlight || !isFlight) && isAmended.test(target)) {
        first = target;
        isFirstFlight = isTargetFlight;
      }
    }
    return first == null
        ? plan
        : PlanCodec.replaceAnnotations(
            plan,
            PlanCodec.decodeAnnotations(plan.content())
                .withOriginalId(getOriginalId(first.plan())));
  }

  /** Returns whether {@code plan} amends or cancels a target, as opposed to withdrawing it. */
  private static Predicate<DecidedPlan> createAmendedFilter(EncodedPlan plan) {
    if (PlanCodec.decodeOptions(plan.content()).rejectsStartedTargets()) {
      Plan decoded = plan.decodePlan();
      return target -> !PreemptionPlans.withdrawsTarget(decoded, target.plan());
    }
    String operator = PlanCodec.decodeOperator(plan.content());
    return target -> operator.equals(PlanCodec.decodeOperator(target.plan().content()));
  }
}
