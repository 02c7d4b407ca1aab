package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.List;

/**
 * The constraints of one tile by time. They are grouped by the magnitude of their length and sorted
 * by start, so that a search in a group begins one maximum length before the query.
 */
final class ConstraintIntervals {
  /** Each group takes lengths up to 8 times those of the previous group. */
  private static final int GROUP_LENGTH_BITS = 3;

  private final List<List<TileConstraint>> groups = new ArrayList<>(0);
  private int constraintCount;

  boolean isEmpty() {
    return constraintCount == 0;
  }

  void addConstraint(TileConstraint constraint) {
    int groupIndex = getGroupIndex(constraint);
    while (groups.size() <= groupIndex) {
      groups.add(new ArrayList<>(0));
    }
    List<TileConstraint> group = groups.get(groupIndex);
    group.add(findFirstIndex(group, constraint.startSlot() + 1), constraint);
    constraintCount++;
  }

  void removeConstraint(TileConstraint constraint) {
    List<TileConstraint> group = groups.get(getGroupIndex(constraint));
    int index = findFirstIndex(group, constraint.startSlot());
    while (!group.get(index).equals(constraint)) {
      index++;
    }
    group.remove(index);
    constraintCount--;
  }

  void collectOverlapping(long startSlot, long endSlot, List<TileConstraint> output) {
    for (int groupIndex = 0; groupIndex < groups.size(); groupIndex++) {
      List<TileConstraint> group = groups.get(groupIndex);
      long maxLength = 1L << (GROUP_LENGTH_BITS * (groupIndex + 1));
      for (int index = findFirstIndex(group, startSlot - maxLength);
          index < group.size() && group.get(index).startSlot() < endSlot;
          index++) {
        if (group.get(index).endSlot() > startSlot) {
          output.add(group.get(index));
        }
      }
    }
  }

  private static int getGroupIndex(TileConstraint constraint) {
    long length = constraint.endSlot() - constraint.startSlot();
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(length)) / GROUP_LENGTH_BITS;
  }

  /** Returns the index of the first constraint that starts at or after {@code slot}. */
  private static int findFirstIndex(List<TileConstraint> group, long slot) {
    int low = 0;
    int high = group.size();
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (group.get(middle).startSlot() < slot) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
