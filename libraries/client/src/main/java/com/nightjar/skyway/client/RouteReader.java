package com.nightjar.skyway.client;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PreemptionPlans;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Reads the whole route of an amended flight from its earlier plans. */
final class RouteReader {
  private static final int MAX_VERSION_COUNT = 1024;

  private RouteReader() {}

  static List<Reservation> readRoute(SkywayClient client, PlanAnswer flight) {
    Deque<PlanAnswer> versions = new ArrayDeque<>(List.of(flight));
    while (versions.size() < MAX_VERSION_COUNT
        && findEarlierVersion(client, versions.getFirst()) instanceof PlanAnswer target) {
      versions.addFirst(target);
    }
    Plan target = getPlan(versions.removeFirst());
    List<Reservation> route = target.reservations();
    while (versions.pollFirst() instanceof PlanAnswer version) {
      Plan plan = getPlan(version);
      Long shiftNanos =
          plan.options().annotations().totalShiftNanos() instanceof Long totalNanos
              ? totalNanos - readTotalShiftNanos(client, target)
              : findRecordedShiftNanos(client, target, plan, versions.peekFirst());
      route =
          Amendments.restoreRoute(
              plan, Objects.requireNonNull(version.filedAt()), route, shiftNanos);
      target = plan;
    }
    return route;
  }

  /**
   * Returns how far {@code plan} moves the end of {@code target}, if {@code next} only records that
   * as a shift.
   */
  private static @Nullable Long findRecordedShiftNanos(
      SkywayClient client, Plan target, Plan plan, @Nullable PlanAnswer next) {
    long shiftNanos = getEndNanos(plan) - getEndNanos(target);
    return next != null
            && getPlan(next).options().annotations().totalShiftNanos() instanceof Long totalNanos
            && getEndNanos(getPlan(next)) == getEndNanos(plan)
            && totalNanos - readTotalShiftNanos(client, target) == shiftNanos
        ? shiftNanos
        : null;
  }

  private static long getEndNanos(Plan plan) {
    return Objects.requireNonNull(plan.findFlightWindow()).endNanos();
  }

  private static long readTotalShiftNanos(SkywayClient client, Plan plan) {
    return Amendments.resolveTotalShiftNanos(
        plan,
        version -> findTarget(client, version) instanceof PlanAnswer target ? target.plan() : null);
  }

  /** Returns the flight that {@code version} amends, unless it can have omitted no passed slot. */
  private static @Nullable PlanAnswer findEarlierVersion(SkywayClient client, PlanAnswer version) {
    Plan plan = getPlan(version);
    if (Amendments.hasStarted(plan, Objects.requireNonNull(version.filedAt()))
        || Amendments.isPlaceholder(plan)) {
      return findTarget(client, plan);
    }
    try {
      // An amendment that is filed in a pause of the route omits what is before the pause.
      return plan.options().annotations().totalShiftNanos() == null
          ? null
          : findTarget(client, plan);
    } catch (RequestException error) {
      // A flight that was rerouted out of a failed shard before its take-off must not depend on it.
      if (error.getCode() != ErrorCode.UNAVAILABLE) {
        throw error;
      }
      return null;
    }
  }

  /** Returns the one flight that the flight {@code plan} amends, or null. */
  private static @Nullable PlanAnswer findTarget(SkywayClient client, Plan plan) {
    if (plan.replaces().size() != 1 || plan.reservations().isEmpty()) {
      return null;
    }
    try {
      PlanAnswer target = client.readDecidedPlan(plan.replaces().getFirst());
      return target.plan() instanceof Plan earlier
              && !earlier.reservations().isEmpty()
              && !PreemptionPlans.withdrawsTarget(
                  plan, PlanCodec.encodePlan(earlier, client.getAirspace()))
          ? target
          : null;
    } catch (RequestException error) {
      if (error.getCode() == ErrorCode.ARCHIVED || error.getCode() == ErrorCode.FORBIDDEN) {
        return null;
      }
      throw error;
    }
  }

  private static Plan getPlan(PlanAnswer answer) {
    return Objects.requireNonNull(answer.plan());
  }
}
