package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanPriority;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.admission.AdmissionGate;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Admission takes an amendment to be in the air before its route is complete, and without reading
 * its targets. While requests are queued, this checks both, and revokes an unjustified priority.
 */
final class PriorityCheck {
  private PriorityCheck() {}

  /** {@code isUrgent} is the priority of the complete plan, which does not wait for the check. */
  static void startCheck(
      AdmissionGate admission,
      ReplicaCalls replica,
      RequestContext context,
      Plan plan,
      boolean isUrgent) {
    if (plan.replaces().isEmpty()
        || plan.reservations().isEmpty()
        || plan.isEmergency()
        || !(isUrgent || context.isUrgent())
        || !admission.hasQueuedRequests()) {
      return;
    }
    boolean isRetiming =
        plan.options().amendment() instanceof Amendment amendment
            && (amendment.shiftSeconds() != null || amendment.releaseAfterNanos() != null);
    if (!isUrgent) {
      admission.revokePriority(context.caller(), isRetiming);
      return;
    }
    long nowNanos = replica.getTimeNanos();
    AtomicBoolean hasAirborneTarget = new AtomicBoolean();
    var _ =
        replica
            .visitDecidedPlans(
                context,
                plan.replaces(),
                ReadBound.NONE,
                /* isContinuation= */ false,
                target -> hasAirborneTarget.compareAndSet(false, isAirborne(target, nowNanos)))
            .whenComplete((_, _) -> {
              if (!hasAirborneTarget.get()) {
                admission.revokePriority(context.caller(), isRetiming);
              }
            });
  }

  private static boolean isAirborne(DecidedPlan target, long nowNanos) {
    return target.verdict().status() == Status.ADMITTED
        && target.plan().decodePlan().findFlightWindow() instanceof Window window
        && PlanPriority.hasBegun(window.startNanos(), nowNanos);
  }
}
