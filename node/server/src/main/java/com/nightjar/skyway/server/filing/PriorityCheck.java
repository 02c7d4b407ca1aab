package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.admission.AdmissionGate;
import com.nightjar.skyway.server.admission.WriteSummary;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.time.Instant;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Admission takes an amendment whose route begins now to be in the air, without reading its
 * targets. While requests are queued, this reads them, and revokes an unjustified priority.
 */
final class PriorityCheck {
  private PriorityCheck() {}

  /** The plan does not wait for the check. */
  static void startCheck(
      AdmissionGate admission, ReplicaCalls replica, RequestContext context, Plan plan) {
    if (plan.replaces().isEmpty()
        || !admission.hasQueuedRequests()
        || plan.isEmergency()
        || !hasBegun(plan)) {
      return;
    }
    AtomicBoolean hasAirborneTarget = new AtomicBoolean();
    var _ =
        replica
            .visitDecidedPlans(
                context,
                plan.replaces(),
                ReadBound.NONE,
                /* isContinuation= */ false,
                target -> hasAirborneTarget.compareAndSet(false, isAirborne(target)))
            .whenComplete((_, _) -> {
              if (!hasAirborneTarget.get()) {
                admission.revokePriority(context.caller());
              }
            });
  }

  private static boolean isAirborne(DecidedPlan target) {
    return target.verdict().status() == Status.ADMITTED && hasBegun(target.plan().decodePlan());
  }

  private static boolean hasBegun(Plan plan) {
    Instant now = Instant.now();
    return plan.reservations().stream()
        .anyMatch(reservation ->
            WriteSummary.countsAsBegun(
                Instant.ofEpochSecond(reservation.window().getStartSeconds()), now));
  }
}
