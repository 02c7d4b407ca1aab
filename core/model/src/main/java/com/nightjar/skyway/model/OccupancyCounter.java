package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;

/** Sums the occupancy of one area over active plans. It retains no plan, only the sums and caps. */
public final class OccupancyCounter {
  private final Airspace airspace;
  private final CellSet cells;
  private final Window window;
  private final List<Constraint.CapacityCap> caps = new ArrayList<>();

  /** The inner key is the slot times {@link Airspace#MAX_LAYER_COUNT}, plus the layer. */
  private final Map<Long, Map<Long, Long>> unitsByCell = new TreeMap<>();

  private int entryCount;

  public OccupancyCounter(CellSet cells, Window window, Airspace airspace) {
    this.airspace = airspace;
    this.cells = cells;
    this.window = airspace.alignWindow(window);
  }

  /** Raises {@link RequestException} above {@link PlanValidator#MAX_QUERY_ENTRY_COUNT} entries. */
  public void addPlan(Plan plan) {
    for (Constraint constraint : plan.constraints()) {
      if (constraint instanceof Constraint.CapacityCap cap) {
        caps.add(cap);
      }
    }
    if (!ReservedTriples.visitTriples(
        Amendments.clipReservations(plan.reservations(), window),
        airspace,
        triple -> !cells.contains(triple.cell()) || addUnits(triple, plan.units()))) {
      throw RequestException.createLimitExceeded(
          "the answer has more than the limit of %d entries", PlanValidator.MAX_QUERY_ENTRY_COUNT);
    }
  }

  /** Visits the entries by cell, slot and layer, with the capacities at {@code position}. */
  public void visitEntries(AirspaceRules rules, long position, Consumer<OccupancyEntry> visitor) {
    unitsByCell.forEach((cell, unitsByKey) -> {
      List<Constraint.CapacityCap> cellCaps =
          caps.stream().filter(cap -> cap.cells().contains(cell)).toList();
      unitsByKey.forEach((key, units) -> {
        long slot = key / Airspace.MAX_LAYER_COUNT;
        int layer = (int) (key % Airspace.MAX_LAYER_COUNT);
        long capacity =
            cellCaps.stream()
                .filter(cap ->
                    (cap.layerMask() >>> layer & 1) != 0
                        && cap.coversAnySlot(slot, slot + 1, airspace))
                .mapToLong(Constraint.CapacityCap::limit)
                .reduce(rules.getCapacity(cell, slot, position + 1), Math::min);
        visitor.accept(new OccupancyEntry(cell, layer, slot, units, capacity));
      });
    });
  }

  /** Returns whether the number of entries is still within its limit. */
  private boolean addUnits(ReservedTriples.Triple triple, long units) {
    long key = triple.slot() * Airspace.MAX_LAYER_COUNT + triple.layer();
    long sum =
        unitsByCell
            .computeIfAbsent(triple.cell(), _ -> new TreeMap<>())
            .merge(key, units, Long::sum);
    entryCount += sum == units ? 1 : 0;
    return entryCount <= PlanValidator.MAX_QUERY_ENTRY_COUNT;
  }
}
