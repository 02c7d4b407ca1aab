package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.List;

/** The capacities, corridor cells and indexed constraints of one tile. */
public final class Tile {
  /** The cells of the tile that have one capacity. */
  public record CapacityClass(long mask, long capacity) {}

  private final List<CapacityClass> capacityClasses = new ArrayList<>(1);
  private final ConstraintIntervals constraints = new ConstraintIntervals();
  private long minCapacity;
  private long corridorCellMask;

  Tile(long defaultCapacity) {
    capacityClasses.add(new CapacityClass(-1L, defaultCapacity));
    minCapacity = defaultCapacity;
  }

  /** Returns classes that partition the tile. */
  public List<CapacityClass> listCapacityClasses() {
    return capacityClasses;
  }

  public long getMinCapacity() {
    return minCapacity;
  }

  /** Adds to {@code output} the constraints that overlap the slots [startSlot, endSlot). */
  public void collectConstraints(long startSlot, long endSlot, List<TileConstraint> output) {
    constraints.collectOverlapping(startSlot, endSlot, output);
  }

  long getCorridorCellMask() {
    return corridorCellMask;
  }

  ConstraintIntervals getConstraints() {
    return constraints;
  }

  void setCapacity(long mask, long capacity) {
    long classMask = mask;
    for (CapacityClass other : capacityClasses) {
      classMask |= other.capacity() == capacity ? other.mask() : 0;
    }
    capacityClasses.removeIf(other -> other.capacity() == capacity);
    capacityClasses.replaceAll(other -> new CapacityClass(other.mask() & ~mask, other.capacity()));
    capacityClasses.add(new CapacityClass(classMask, capacity));
    minCapacity = Math.min(minCapacity, capacity);
  }

  void addCorridorCells(long mask) {
    corridorCellMask |= mask;
  }

  /** Returns whether the tile equals one about which the airspace says nothing. */
  boolean isDefault() {
    return constraints.isEmpty()
        && corridorCellMask == 0
        && capacityClasses.size() == 1
        && capacityClasses.getFirst().mask() == -1L;
  }
}
