package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Sums the occupancy of one area over active plans. It retains no plan, only the sums and caps. */
public final class OccupancyCounter {
  private static final long ENTRY_BYTES = 80;
  private static final long CAP_BYTES = 2048;

  private final Airspace airspace;
  private final CellSet cells;
  private final Window window;
  private final List<Constraint.CapacityCap> caps = new ArrayList<>();

  /** The inner key is the slot times {@link Airspace#MAX_LAYER_COUNT}, plus the layer. */
  private final NavigableMap<Long, NavigableMap<Long, Long>> unitsByCell = new TreeMap<>();

  private int entryCount;
  private long capCellCount;

  /**
   * The caps on the first cell of {@link #unitsByCell}, once {@link #pollEntry} has listed them.
   */
  private @Nullable List<Constraint.CapacityCap> cellCaps;

  public OccupancyCounter(CellSet cells, Window window, Airspace airspace) {
    this.airspace = airspace;
    this.cells = cells;
    this.window = airspace.alignWindow(window);
  }

  /** Raises {@link RequestException} above {@link PlanValidator#MAX_QUERY_ENTRY_COUNT} entries. */
  public void addPlan(Plan plan) {
    for (Constraint constraint : plan.constraints()) {
      if (constraint instanceof Constraint.CapacityCap cap) {
        CellSet cappedCells = cap.cells().intersectCells(cells);
        caps.add(
            new Constraint.CapacityCap(cap.terms(), cappedCells, cap.layerMask(), cap.limit()));
        capCellCount += cappedCells.size();
      }
    }
    if (!ReservedTriples.visitTriples(
        PlanParts.selectReservations(plan, cells, window),
        airspace,
        triple -> addUnits(triple, plan.units()))) {
      throw RequestException.createLimitExceeded(
          "the answer has more than the limit of %d entries", PlanValidator.MAX_QUERY_ENTRY_COUNT);
    }
  }

  /** Returns an estimate of the memory that the added plans have taken. */
  public long estimateBytes() {
    return entryCount * ENTRY_BYTES + caps.size() * CAP_BYTES + capCellCount * Long.BYTES;
  }

  /**
   * Removes the first entry by cell, slot and layer, and returns it with the capacity at {@code
   * position}. No plan may be added afterwards.
   */
  public @Nullable OccupancyEntry pollEntry(AirspaceRules rules, long position) {
    if (unitsByCell.isEmpty()) {
      return null;
    }
    long cell = unitsByCell.firstKey();
    NavigableMap<Long, Long> unitsByKey = unitsByCell.firstEntry().getValue();
    if (cellCaps == null) {
      cellCaps = caps.stream().filter(cap -> cap.cells().contains(cell)).toList();
    }
    Map.Entry<Long, Long> entry = unitsByKey.pollFirstEntry();
    long slot = entry.getKey() / Airspace.MAX_LAYER_COUNT;
    int layer = (int) (entry.getKey() % Airspace.MAX_LAYER_COUNT);
    long capacity =
        cellCaps.stream()
            .filter(cap ->
                (cap.layerMask() >>> layer & 1) != 0 && cap.coversAnySlot(slot, slot + 1, airspace))
            .mapToLong(Constraint.CapacityCap::limit)
            .reduce(rules.getCapacity(cell, slot, position + 1), Math::min);
    if (unitsByKey.isEmpty()) {
      unitsByCell.remove(cell);
      cellCaps = null;
    }
    return new OccupancyEntry(cell, layer, slot, entry.getValue(), capacity);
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
