package com.nightjar.skyway.model;

import java.time.Instant;
import java.util.concurrent.TimeUnit;
import java.util.function.ObjLongConsumer;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** A {@link RuleEdit} at a position, with an index of its cells. It is immutable. */
public final class RuleChange {
  /** The own capacity of a cell that follows the default. */
  static final long NO_CAPACITY = -1;

  private static final long UNCHANGED = -2;

  private record CellIndex(Long2LongHashMap capacityByCell, CellSet cells) {}

  private final RuleEdit edit;
  private final long position;
  private final long startSlot;

  /** Computed at its first use, since {@link AirspaceRules} keeps every change and needs none. */
  private volatile @Nullable CellIndex cellIndex;

  public RuleChange(RuleEdit edit, long position, Airspace airspace) {
    this.edit = edit;
    this.position = position;
    Instant start = edit.start() == null ? Instant.EPOCH : edit.start();
    startSlot =
        Math.max(
            airspace.getEndSlot(start.getEpochSecond() + Integer.signum(start.getNano())),
            airspace.getStartSlot(TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(position))));
  }

  /** Returns the rule change of a plan with {@code options}, or null if it has none. */
  public static @Nullable RuleChange findChange(
      Plan.Options options, long position, Airspace airspace) {
    return options.change() != null && options.change().edit() instanceof RuleEdit edit
        ? new RuleChange(edit, position, airspace)
        : null;
  }

  public RuleEdit getEdit() {
    return edit;
  }

  public long getPosition() {
    return position;
  }

  /** Returns the first slot to which the change applies. */
  public long getStartSlot() {
    return startSlot;
  }

  /** Returns the cells that the change names. */
  public CellSet getCells() {
    return getCellIndex().cells();
  }

  /**
   * Returns the capacity of a cell and slot if this change follows the lower ones of {@code rules}.
   */
  public long getNewCapacity(AirspaceRules rules, long cell, long slot) {
    if (slot < startSlot) {
      return rules.getCapacity(cell, slot, position);
    }
    long capacity = getOwnCapacity(cell);
    if (capacity == UNCHANGED) {
      capacity = rules.getOwnCapacity(cell, slot, position);
    }
    if (capacity != NO_CAPACITY) {
      return capacity;
    }
    return edit.defaultCapacity() == null
        ? rules.getDefaultCapacity(slot, position)
        : edit.defaultCapacity();
  }

  /** Returns whether the default capacity of {@code rules} falls in any slot. */
  public boolean lowersDefault(AirspaceRules rules) {
    for (long slot = startSlot;
        slot != AirspaceRules.LATEST;
        slot = rules.findNextStartSlot(slot)) {
      if (edit.defaultCapacity() != null
          && edit.defaultCapacity() < rules.getDefaultCapacity(slot, position)) {
        return true;
      }
    }
    return false;
  }

  boolean appliesTo(long slot, long endPosition) {
    return position < endPosition && startSlot <= slot;
  }

  /** Returns a negative value unless the change gives the cell a capacity of its own. */
  long getOwnCapacity(long cell) {
    return getCellIndex().capacityByCell().get(cell);
  }

  /** Visits the cells that the change names, with their own capacity or {@link #NO_CAPACITY}. */
  void visitCapacities(ObjLongConsumer<CellSet> visitor) {
    visitor.accept(edit.defaultCells(), NO_CAPACITY);
    edit.capacities().forEach(entry -> visitor.accept(entry.cells(), entry.capacity()));
  }

  private CellIndex getCellIndex() {
    CellIndex index = cellIndex;
    if (index == null) {
      Long2LongHashMap capacityByCell = new Long2LongHashMap(UNCHANGED);
      visitCapacities(
          (cells, capacity) -> cells.stream().forEach(cell -> capacityByCell.put(cell, capacity)));
      index =
          new CellIndex(
              capacityByCell,
              CellSet.of(capacityByCell.keySet().stream().mapToLong(Long::longValue).toArray()));
      cellIndex = index;
    }
    return index;
  }
}
