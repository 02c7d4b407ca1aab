package com.nightjar.skyway.model;

import java.util.List;
import java.util.stream.Stream;

/** The plans with which an emergency replaces the flights in its way. */
public final class PreemptionPlans {
  private PreemptionPlans() {}

  /**
   * Returns the plan of {@code emergency} that also replaces {@code targets}, unless one has
   * started.
   */
  public static Plan createPlan(Plan emergency, int retryCount, List<PlanId> targets) {
    Plan.Options options = emergency.options().withRetryCount(retryCount);
    return emergency
        .withEffects(
            emergency.reservations(),
            emergency.constraints(),
            Stream.concat(emergency.replaces().stream(), targets.stream()).distinct().toList())
        // The emergency's own earlier plan may have started.
        .withOptions(
            targets.isEmpty() || options.rejectsStartedTargets()
                ? options
                : options.rejectStartedTargets(emergency.replaces()));
  }

  /**
   * Returns whether {@code replacement} takes the airspace of {@code target} away, as opposed to
   * its operator's amendment or cancellation. An emergency can also preempt its own operator's
   * flights.
   */
  public static boolean withdrawsTarget(Plan replacement, EncodedPlan target) {
    PlanCodec.Header header = PlanCodec.decodeHeader(target.content());
    return !replacement.operator().equals(header.operator())
        || (replacement.isEmergency()
            && replacement.options().requiresUnstartedTarget(target.id())
            && !replacement.reference().equals(header.reference())
            && !target.decodePlan().isEmergency());
  }
}
