package com.nightjar.skyway.engine.index;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** The capacities and indexed constraints of one tile. */
public final class Tile {

  private final long defaultCapacity;

  /** For each capacity class, by rising capacity: its capacity, and the mask of its cells. */
  private long[] classWords = {};

  /** The cells of the capacity classes, and the lowest capacity among them. */
  private long classMask;

  private long minClassCapacity = Long.MAX_VALUE;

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

  /** Returns the capacity of the cell of {@code bit}. */
  public long getCapacity(long bit) {
    for (int index = 0; (classMask & bit) != 0 && index < getClassCount(); index++) {
      if ((getClassMask(index) & bit) != 0) {
        return getClassCapacity(index);
      }
    }
    return defaultCapacity;
  }

  public long getMinClassCapacity() {
    return minClassCapacity;
  }

  /** Returns the number of classes, which partition {@link #getClassMask} by rising capacity. */
  public int getClassCount() {
    return classWords.length / 2;
  }

  public long getClassCapacity(int index) {
    return classWords[2 * index];
  }

  public long getClassMask(int index) {
    return classWords[2 * index + 1];
  }

  /** Adds to {@code output} the constraints on {@code mask} in the slots [startSlot, endSlot). */
  public void collectConstraints(
      long startSlot, long endSlot, long mask, List<TileConstraint> output) {
    if ((constrainedMask & mask) != 0 && constraints != null) {
      constraints.collectOverlapping(startSlot, endSlot, mask, output);
    }
  }

  boolean hasConstraints() {
    return constraints != null;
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
    TreeMap<Long, Long> maskByCapacity = new TreeMap<>(Map.of(capacity, mask));
    for (int index = 0; index < getClassCount(); index++) {
      maskByCapacity.merge(getClassCapacity(index), getClassMask(index), (a, b) -> a | b);
    }
    classWords =
        maskByCapacity.entrySet().stream()
            .flatMapToLong(entry -> LongStream.of(entry.getKey(), entry.getValue()))
            .toArray();
    classMask |= mask;
    minClassCapacity = Math.min(minClassCapacity, capacity);
  }

  /** Returns whether the tile equals one about which the airspace says nothing. */
  boolean isDefault() {
    return constraints == null && classMask == 0;
  }
}
