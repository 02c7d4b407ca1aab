package com.nightjar.skyway.checker;

import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Zones;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * Some zones in a range of slots, with the reads and the {@linkplain PlanFamilies families} that
 * touch them. A replay of those plans has the whole state at these locations, and part of it
 * elsewhere. Fewer plans never break a rule, so every slice must admit its admitted plans, and the
 * slice of a conflict's location must find it. See journal/parallel-verification.md.
 *
 * @param plans in position order
 */
record Slice(
    IntPredicate isOwnZone,
    long startSlot,
    long endSlot,
    List<DecidedPlan> plans,
    List<HistoryEntry.Read> reads) {
  /** Returns the zone of {@code conflict}, whose rule is not {@code target_inactive}. */
  static int getZone(Conflict conflict) {
    return conflict.cell() == 0
        ? Zones.getNetworkZone(conflict.networkIndex())
        : Zones.getCellZone(conflict.cell());
  }

  boolean containsLocation(int zone, long slot) {
    return isOwnZone.test(zone) && slot >= startSlot && slot < endSlot;
  }
}
