package com.nightjar.skyway.engine.index;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The indexed constraints of one tile. */
public final class Tile {
  private @Nullable ConstraintIntervals constraints;

  /** A superset of the resources under a constraint. */
  private long constrainedMask;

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
}
