package com.nightjar.skyway.replica.history;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.PlanFilter;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a plan by which most filters reject it, whatever its verdict.
 *
 * @param zones rising, without those of its targets
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
record PlanSummary(
    PlanId id,
    String operator,
    String reference,
    int[] zones,
    @Nullable Window window,
    boolean mayAffectOthers) {
  static PlanSummary of(EncodedPlan encoded, Airspace airspace) {
    Plan plan = encoded.decodePlan();
    return new PlanSummary(
        encoded.id(),
        plan.operator(),
        plan.reference(),
        Zones.listPlanZones(encoded.id(), plan, List.of(), airspace),
        plan.findEnclosingWindow(),
        FilterRules.mayAffectOthers(plan));
  }

  /** Returns a test that accepts at least the plans that {@link FilterRules#matchesPlan} does. */
  static Predicate<PlanSummary> createPrefilter(PlanFilter filter, Airspace airspace) {
    return switch (filter) {
      case PlanFilter.ByFields fields ->
          plan -> fields.operator() == null || plan.operator.equals(fields.operator());
      case PlanFilter.ByLabel label ->
          plan ->
              plan.operator.equals(label.operator()) && plan.reference.equals(label.reference());
      case PlanFilter.InArea area ->
          createAreaPrefilter(area.findZones(airspace), area.window(), airspace);
      case PlanFilter.OnCorridors corridors ->
          createAreaPrefilter(corridors.findZones(airspace), corridors.window(), airspace);
      case PlanFilter.Notices(String operator) ->
          plan -> plan.mayAffectOthers || plan.operator.equals(operator);
      case PlanFilter.ByInactiveTarget _ -> PlanSummary::mayAffectOthers;
      case PlanFilter.ByIds(List<PlanId> ids) -> plan -> ids.contains(plan.id);
      case PlanFilter.WithStubs(List<PlanId> ids) -> plan -> ids.isEmpty() || ids.contains(plan.id);
      case PlanFilter.EndingAfter _, PlanFilter.AtPositions _ -> _ -> true;
    };
  }

  private static Predicate<PlanSummary> createAreaPrefilter(
      int @Nullable [] zones, Window window, Airspace airspace) {
    return plan ->
        plan.window != null
            && airspace.getStartSlot(plan.window) < airspace.getEndSlot(window)
            && airspace.getStartSlot(window) < airspace.getEndSlot(plan.window)
            && (zones == null || hasCommonZone(plan.zones, zones));
  }

  private static boolean hasCommonZone(int[] first, int[] second) {
    return first.length > second.length
        ? hasCommonZone(second, first)
        : Arrays.stream(first).anyMatch(zone -> Arrays.binarySearch(second, zone) >= 0);
  }
}
