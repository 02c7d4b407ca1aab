package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;

/**
 * Finds the slots in which a plan's targets already have its constraints. The active plans satisfy
 * a constraint of an active target, so its copy cannot fail there. The verdict therefore does not
 * depend on whether an engine has evicted those slots.
 */
final class HeldConstraints {
  private HeldConstraints() {}

  /** Returns each constraint's window from its first slot that no target holds, if it has one. */
  static List<Window> listNewWindows(Plan plan, List<Plan> targets, Airspace airspace) {
    List<Constraint> held = new ArrayList<>();
    for (Plan target : targets) {
      // The limit on linked corridors depends on the rule version.
      boolean hasSameVersion = target.options().ruleVersion() == plan.options().ruleVersion();
      target.constraints().stream()
          .filter(constraint -> hasSameVersion || constraint instanceof Constraint.CellConstraint)
          .forEach(held::add);
    }
    held.sort(Comparator.comparingLong(constraint -> constraint.window().startNanos()));
    List<Window> windows = new ArrayList<>();
    for (Constraint constraint : plan.constraints()) {
      Window window = constraint.window();
      long slot = airspace.getStartSlot(window);
      for (Constraint other : held) {
        if (airspace.getStartSlot(other.window()) <= slot
            && slot < airspace.getEndSlot(other.window())
            && includesEffect(other, constraint)) {
          slot = airspace.getEndSlot(other.window());
        }
      }
      if (slot < airspace.getEndSlot(window)) {
        windows.add(
            new Window(
                Math.max(window.startNanos(), airspace.getSlotStartNanos(slot)),
                window.endNanos()));
      }
    }
    return windows;
  }

  /** Limits must be equal: emergencies pass a cap of 0, but not a higher one. */
  private static boolean includesEffect(Constraint held, Constraint constraint) {
    return Objects.equals(held.terms().schedule(), constraint.terms().schedule())
        && switch (constraint) {
          case Constraint.Freeze freeze ->
              held instanceof Constraint.Freeze other
                  && (freeze.layerMask() & ~other.layerMask()) == 0
                  && includesCells(other, freeze);
          case Constraint.CapacityCap cap ->
              held instanceof Constraint.CapacityCap other
                  && cap.limit() == other.limit()
                  && (cap.layerMask() & ~other.layerMask()) == 0
                  && includesCells(other, cap);
          case Constraint.NoiseCap cap ->
              held instanceof Constraint.NoiseCap other
                  && cap.limitDb() == other.limitDb()
                  && includesCells(other, cap);
          case Constraint.CorridorConstraint corridor ->
              corridor.withTerms(held.terms()).equals(held);
        };
  }

  private static boolean includesCells(
      Constraint.CellConstraint held, Constraint.CellConstraint constraint) {
    return constraint.cells().stream().allMatch(held.cells()::contains);
  }
}
