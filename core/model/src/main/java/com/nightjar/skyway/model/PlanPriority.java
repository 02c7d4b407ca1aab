package com.nightjar.skyway.model;

import java.time.Duration;
import java.util.List;

/**
 * The one definition of which plans go first in an overload. It follows from a plan's effects, so
 * there is no label to forge. It decides no verdict, so nodes need not agree on it.
 */
public enum PlanPriority {
  /**
   * An emergency, an amendment in the air, a closure, a withdrawal or a change of the
   * configuration. It precedes other plans in every queue, and may use every reserve.
   */
  URGENT,

  /**
   * Any other plan without reservations: a cancellation or a cap. It may use the reserves, because
   * it cannot wait for airspace to become free, but is too frequent to precede flights in the API.
   */
  WITHOUT_ROUTE,

  ORDINARY;

  /** The route of an amendment in the air begins within this time. */
  private static final long MAX_AIRBORNE_LEAD_NANOS = Duration.ofMinutes(2).toNanos();

  /** It ends within this time, and has no longer pause. Otherwise it books another flight. */
  private static final long MAX_AIRBORNE_REMAINDER_NANOS = Duration.ofHours(12).toNanos();

  private static final long MAX_AIRBORNE_PAUSE_NANOS = Duration.ofMinutes(30).toNanos();

  /**
   * What the priority depends on. A request that is not parsed yet states what it knows.
   *
   * @param isIntervention whether the plan closes airspace, withdraws or shortens a flight, or
   *     changes the configuration
   * @param route the windows of the reservations, in any order
   */
  public record Effects(
      boolean isEmergency, boolean isIntervention, boolean hasTarget, List<Window> route) {}

  public static PlanPriority of(Effects effects, long nowNanos) {
    if (effects.isEmergency()) {
      return URGENT;
    }
    if (effects.route().isEmpty()) {
      return effects.isIntervention() ? URGENT : WITHOUT_ROUTE;
    }
    return effects.hasTarget() && isAirborneRoute(effects.route(), nowNanos) ? URGENT : ORDINARY;
  }

  /** Takes an amendment to be in the air if its route is. Only its targets can disprove that. */
  public static PlanPriority of(Plan plan, long nowNanos) {
    if (plan.replaces().isEmpty() && !plan.reservations().isEmpty()) {
      return plan.isEmergency() ? URGENT : ORDINARY;
    }
    Plan.Options options = plan.options();
    return of(
        new Effects(
            plan.isEmergency(),
            options.change() != null
                || options.amendment() != null
                || options.rejectsStartedTargets()
                || plan.constraints().stream().anyMatch(PlanPriority::isClosure),
            !plan.replaces().isEmpty(),
            plan.reservations().stream().map(Reservation::window).toList()),
        nowNanos);
  }

  /** The same, but it does not decode the cells of a new flight. */
  public static PlanPriority of(EncodedPlan plan, long nowNanos) {
    byte[] content = plan.content();
    if (PlanCodec.decodeTargets(content).isEmpty() && PlanCodec.hasReservations(content)) {
      return PlanCodec.isEmergency(content) ? URGENT : ORDINARY;
    }
    return of(plan.decodePlan(), nowNanos);
  }

  /**
   * Returns whether the aircraft of a route that begins at {@code startNanos} may be in the air.
   */
  public static boolean hasBegun(long startNanos, long nowNanos) {
    return startNanos < nowNanos + MAX_AIRBORNE_LEAD_NANOS;
  }

  public boolean isUrgent() {
    return this == URGENT;
  }

  /** Returns whether the plan may use what a limit of memory, disk space or credits holds back. */
  public boolean mayUseReserve() {
    return this != ORDINARY;
  }

  private static boolean isClosure(Constraint constraint) {
    return switch (constraint) {
      case Constraint.Freeze _, Constraint.CorridorConstraint _ -> true;
      case Constraint.CapacityCap cap -> cap.limit() == 0;
      case Constraint.NoiseCap _ -> false;
    };
  }

  private static boolean isAirborneRoute(List<Window> route, long nowNanos) {
    List<Window> windows = route.stream().sorted().toList();
    long endNanos = nowNanos;
    for (Window window : windows) {
      if (window.startNanos() - endNanos > MAX_AIRBORNE_PAUSE_NANOS) {
        return false;
      }
      endNanos = Math.max(endNanos, window.endNanos());
    }
    return hasBegun(windows.getFirst().startNanos(), nowNanos)
        && endNanos - nowNanos <= MAX_AIRBORNE_REMAINDER_NANOS;
  }
}
