package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The constraints of one tile by time. They are grouped by the magnitude of their length and sorted
 * by start, so that a search in a group begins one maximum length before the query. A search reads
 * one primitive array, and a constraint's object only if it matches.
 */
final class ConstraintIntervals {
  /** Each group takes lengths up to 8 times those of the previous group. */
  private static final int GROUP_LENGTH_BITS = 3;

  private static final int GROUP_SHIFT = 48;

  // The words of a row. The key is the group and the start slot.
  private static final int KEY = 0;
  private static final int END_SLOT = 1;
  private static final int MASK = 2;
  private static final int ROW_SIZE = 3;

  private final List<TileConstraint> constraints = new ArrayList<>(1);
  private long[] words = new long[ROW_SIZE];
  private int rowCount;

  /** One bit for each group that has ever had a constraint. */
  private int groupMask;

  boolean isEmpty() {
    return rowCount == 0;
  }

  void addConstraint(TileConstraint constraint) {
    if ((rowCount + 1) * ROW_SIZE > words.length) {
      words = Arrays.copyOf(words, 2 * words.length);
    }
    long key = createKey(getGroup(constraint), constraint.startSlot());
    int row = findFirstRow(key + 1);
    moveRows(row, row + 1);
    words[row * ROW_SIZE + KEY] = key;
    words[row * ROW_SIZE + END_SLOT] = constraint.endSlot();
    words[row * ROW_SIZE + MASK] = constraint.mask();
    constraints.add(row, constraint);
    groupMask |= 1 << getGroup(constraint);
  }

  void removeConstraint(TileConstraint constraint) {
    int row = findFirstRow(createKey(getGroup(constraint), constraint.startSlot()));
    while (!constraints.get(row).equals(constraint)) {
      row++;
    }
    moveRows(row + 1, row);
    constraints.remove(row);
  }

  void collectOverlapping(long startSlot, long endSlot, long mask, List<TileConstraint> output) {
    for (int groups = groupMask; groups != 0; groups &= groups - 1) {
      int group = Integer.numberOfTrailingZeros(groups);
      long maxLength = 1L << (GROUP_LENGTH_BITS * (group + 1));
      long endKey = createKey(group, endSlot);
      for (int row = findFirstRow(createKey(group, startSlot - maxLength));
          row < rowCount && words[row * ROW_SIZE + KEY] < endKey;
          row++) {
        if (words[row * ROW_SIZE + END_SLOT] > startSlot
            && (words[row * ROW_SIZE + MASK] & mask) != 0) {
          output.add(constraints.get(row));
        }
      }
    }
  }

  private static int getGroup(TileConstraint constraint) {
    long length = constraint.endSlot() - constraint.startSlot();
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(length)) / GROUP_LENGTH_BITS;
  }

  private static long createKey(int group, long slot) {
    return ((long) group << GROUP_SHIFT) + slot;
  }

  /** Moves the rows from {@code sourceRow} on, so that they start at {@code targetRow}. */
  private void moveRows(int sourceRow, int targetRow) {
    System.arraycopy(
        words,
        sourceRow * ROW_SIZE,
        words,
        targetRow * ROW_SIZE,
        (rowCount - sourceRow) * ROW_SIZE);
    rowCount += targetRow - sourceRow;
  }

  /** Returns the first row whose key is at least {@code key}. */
  private int findFirstRow(long key) {
    int low = 0;
    int high = rowCount;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (words[middle * ROW_SIZE + KEY] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
