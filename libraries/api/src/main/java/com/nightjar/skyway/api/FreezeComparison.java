package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Compares the freezes of plans from the present slot on, whatever their permits. */
final class FreezeComparison {
  /** An import states a schedule by its occurrences in its last week. */
  private static final Duration OCCURRENCE_HORIZON = Duration.ofDays(8);

  private static final Window ANY_WINDOW = new Window(0, 1);

  private final Airspace airspace;
  private final long startSlot;
  private final long endSlot;

  FreezeComparison(Airspace airspace, Instant now) {
    this.airspace = airspace;
    startSlot = airspace.getStartSlot(now.getEpochSecond());
    endSlot = startSlot + airspace.getStartSlot(OCCURRENCE_HORIZON.toSeconds());
  }

  /** Returns the freezes without their passed slots and their permits. */
  List<Constraint> listRemainingFreezes(Plan plan) {
    return clipFreezes(plan, startSlot);
  }

  /** Returns the cells and layers of the remaining freezes, or of all if the plan has ended. */
  Set<Constraint> getGeometry(Plan plan) {
    List<Constraint> remaining = listRemainingFreezes(plan);
    return (remaining.isEmpty() ? removePermits(plan) : remaining)
        .stream()
            .map(freeze -> freeze.withTerms(Constraint.Terms.of(ANY_WINDOW)))
            .collect(Collectors.toSet());
  }

  boolean hasSameEffect(Plan first, Plan second) {
    return containsFreezes(first, second) && containsFreezes(second, first);
  }

  /** Returns whether {@code plan} has each remaining freeze of {@code part}. */
  boolean containsFreezes(Plan plan, Plan part) {
    if (containsFreezes(plan, part, startSlot)) {
      return true;
    }
    if (!containsFreezes(plan, part, endSlot)) {
      return false;
    }
    Map<Constraint, BitSet> missingSlots = listClosedSlots(part);
    listClosedSlots(plan)
        .forEach((freeze, slots) -> missingSlots.getOrDefault(freeze, new BitSet()).andNot(slots));
    return missingSlots.values().stream().allMatch(BitSet::isEmpty);
  }

  private boolean containsFreezes(Plan plan, Plan part, long slot) {
    return Set.copyOf(clipFreezes(plan, slot)).containsAll(clipFreezes(part, slot));
  }

  private List<Constraint> clipFreezes(Plan plan, long slot) {
    return Amendments.clipConstraints(removePermits(plan), airspace.getSlotStartNanos(slot));
  }

  private static List<Constraint> removePermits(Plan plan) {
    return Closures.editPermits(plan.constraints(), _ -> Permits.NONE);
  }

  /** Returns the slots within the horizon, for each freeze without its times. */
  private Map<Constraint, BitSet> listClosedSlots(Plan plan) {
    Map<Constraint, BitSet> slotsByFreeze = new HashMap<>();
    for (Constraint freeze : removePermits(plan)) {
      BitSet slots =
          slotsByFreeze.computeIfAbsent(
              freeze.withTerms(new Constraint.Terms(ANY_WINDOW, null, freeze.terms().reason())),
              _ -> new BitSet());
      LongStream.range(startSlot, endSlot)
          .filter(slot -> freeze.coversSlot(slot, airspace))
          .forEach(slot -> slots.set((int) (slot - startSlot)));
    }
    return slotsByFreeze;
  }
}
