package com.nightjar.skyway.checker;

import com.nightjar.skyway.checker.ComponentSplitter.Component;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * Splits a component into periods of booked time that no plan, target or read connects. Every rule
 * concerns one slot, so periods are replayed in parallel too.
 */
final class PeriodSplitter {
  private final Airspace airspace;
  private final Map<PlanId, Integer> hourById = new HashMap<>();

  /** Bit h is set if the Unix hours h and h + 1 are in one period. */
  private final BitSet joinedHours = new BitSet();

  private PeriodSplitter(Airspace airspace) {
    this.airspace = airspace;
  }

  static List<Component> splitPeriods(Airspace airspace, Component component) {
    PeriodSplitter splitter = new PeriodSplitter(airspace);
    component.plans().forEach(splitter::addPlan);
    component.reads().forEach(read -> splitter.addWindow(read.window()));
    Map<Integer, Component> periodByLastHour = new HashMap<>();
    IntFunction<Component> periodOfHour =
        hour ->
            periodByLastHour.computeIfAbsent(
                splitter.joinedHours.nextClearBit(hour),
                _ -> new Component(new ArrayList<>(), new ArrayList<>()));
    for (DecidedPlan plan : component.plans()) {
      periodOfHour
          .apply(splitter.hourById.getOrDefault(ComponentSplitter.getAnchor(plan), 0))
          .plans()
          .add(plan);
    }
    for (var read : component.reads()) {
      periodOfHour.apply(splitter.addWindow(read.window())).reads().add(read);
    }
    return List.copyOf(periodByLastHour.values());
  }

  /** A target with a higher position is inactive, like an unknown one, so it connects nothing. */
  private void addPlan(DecidedPlan listed) {
    Plan plan = listed.plan().decodePlan();
    Window window = plan.findEnclosingWindow();
    Integer hour = window == null ? null : addWindow(window);
    for (PlanId target : plan.replaces()) {
      Integer targetHour = hourById.get(target);
      if (targetHour != null) {
        hour = hour == null ? targetHour : hour;
        joinedHours.set(Math.min(hour, targetHour), Math.max(hour, targetHour));
      }
    }
    hourById.put(listed.getId(), hour == null ? 0 : hour);
  }

  /** Joins the hours of the slots of {@code window}, and returns the first. */
  private int addWindow(Window window) {
    int firstHour = getHour(airspace.getStartSlot(window));
    joinedHours.set(firstHour, getHour(airspace.getEndSlot(window)));
    return firstHour;
  }

  private int getHour(long slot) {
    return Math.clamp(
        TimeUnit.SECONDS.toHours(airspace.getSlotStartSeconds(slot)), 0, Integer.MAX_VALUE);
  }
}
