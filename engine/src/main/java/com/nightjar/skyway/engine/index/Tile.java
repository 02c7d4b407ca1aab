package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The capacities and indexed constraints of one tile. */
public final class Tile {
  /** The cells of the tile that have one capacity. */
  public record CapacityClass(long mask, long capacity) {}

  private final long defaultCapacity;
  private List<CapacityClass> capacityClasses = List.of();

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

  /** Returns whether the tile equals one about which the airspace says nothing. */
  boolean isDefault() {
    return constraints == null && classMask == 0;
  }
}
