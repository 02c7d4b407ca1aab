package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The capacities, corridor cells and indexed constraints of one tile. Its own fields answer the
 * usual questions, because each further object would cost a cache miss.
 */
public final class Tile {
  /** The cells of the tile that have one capacity. */
  public record CapacityClass(long mask, long capacity) {}

  /** The cells of the tile that lie in the corridor of {@code corridorBit}. */
  record CorridorCells(long mask, long corridorTile, long corridorBit) {}

  private static final CorridorCells[] NO_CORRIDORS = {};

  private final long defaultCapacity;
  private List<CapacityClass> capacityClasses = List.of();

  /** The cells of the capacity classes, and the lowest capacity among them. */
  private long classMask;

  private long minClassCapacity = Long.MAX_VALUE;
  private CorridorCells[] corridors = NO_CORRIDORS;
  private long corridorCellMask;
  private @Nullable ConstraintIntervals constraints;

  /** A superset of the resources under a constraint. */
  private long constrainedMask;

  Tile(long defaultCapacity) {
    this.defaultCapacity = defaultCapacity;
  }

  public long getDefaultCapacity() {
    return defaultCapacity;
  }

  /** Returns the cells that do not have the default capacity. */
  public long getClassMask() {
    return classMask;
  }

  public long getMinClassCapacity() {
    return minClassCapacity;
  }

  /** Returns classes that partition {@link #getClassMask}. */
  public List<CapacityClass> listCapacityClasses() {
    return capacityClasses;
  }

  /** Adds to {@code output} the constraints on {@code mask} in the slots [startSlot, endSlot). */
  public void collectConstraints(
      long startSlot, long endSlot, long mask, List<TileConstraint> output) {
    if ((constrainedMask & mask) != 0 && constraints != null) {
      constraints.collectOverlapping(startSlot, endSlot, mask, output);
    }
  }

  /** Returns a superset of the corridors that contain a cell of {@code mask}. */
  CorridorCells[] listCorridors(long mask) {
    return (corridorCellMask & mask) == 0 ? NO_CORRIDORS : corridors;
  }

  void addConstraint(TileConstraint constraint) {
    if (constraints == null) {
      constraints = new ConstraintIntervals();
    }
    constraints.addConstraint(constraint);
    constrainedMask |= constraint.mask();
  }

  void removeConstraint(TileConstraint constraint) {
    ConstraintIntervals intervals = Objects.requireNonNull(constraints);
    intervals.removeConstraint(constraint);
    if (intervals.isEmpty()) {
      constraints = null;
      constrainedMask = 0;
    }
  }

  void setCapacity(long mask, long capacity) {
    long mergedMask = mask;
    List<CapacityClass> classes = new ArrayList<>();
    for (CapacityClass other : capacityClasses) {
      if (other.capacity() == capacity) {
        mergedMask |= other.mask();
      } else {
        classes.add(other);
      }
    }
    classes.add(new CapacityClass(mergedMask, capacity));
    capacityClasses = List.copyOf(classes);
    classMask |= mask;
    minClassCapacity = Math.min(minClassCapacity, capacity);
  }

  void addCorridor(CorridorCells cells) {
    corridors = Arrays.copyOf(corridors, corridors.length + 1);
    corridors[corridors.length - 1] = cells;
    corridorCellMask |= cells.mask();
  }

  /** Returns whether the tile equals one about which the airspace says nothing. */
  boolean isDefault() {
    return constraints == null && corridorCellMask == 0 && classMask == 0;
  }
}
