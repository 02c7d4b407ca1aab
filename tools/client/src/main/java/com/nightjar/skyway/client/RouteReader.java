package com.nightjar.skyway.client;

import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PreemptionPlans;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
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
        && findTarget(client, versions.getFirst()) instanceof PlanAnswer target) {
      versions.addFirst(target);
    }
    List<Reservation> route = getPlan(versions.removeFirst()).reservations();
    for (PlanAnswer version : versions) {
      route = Amendments.restoreRoute(getPlan(version), route);
    }
    return route;
  }

  /** Returns the flight that {@code version} amends, unless it can have omitted no passed slot. */
  private static @Nullable PlanAnswer findTarget(SkywayClient client, PlanAnswer version) {
    Plan plan = getPlan(version);
    if (plan.replaces().size() != 1
        || !(plan.findFlightWindow() instanceof Window window)
        || window.getStartSeconds()
            > Objects.requireNonNull(version.filedAt()).getEpochSecond() + 1) {
      return null;
    }
    try {
      PlanAnswer target = client.readLocalPlan(plan.replaces().getFirst());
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
