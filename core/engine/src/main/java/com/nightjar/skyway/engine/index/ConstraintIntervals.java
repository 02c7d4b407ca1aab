package com.nightjar.skyway.engine.index;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.agrona.collections.IntArrayList;

/**
 * The constraints of one tile by time. They are grouped by the magnitude of their length and sorted
 * by start, so that a search in a group begins one maximum length before the query.
 */
final class ConstraintIntervals {
  /** Each group takes lengths up to 8 times those of the previous group. */
  private static final int GROUP_LENGTH_BITS = 3;

  private static final int GROUP_SHIFT = 56;

  /** A key ends in a hash of the address, so that a removal finds its row among equal starts. */
  private static final int HASH_BITS = 12;

  /** A full page is split, so that an insertion moves few rows. */
  private static final int MAX_PAGE_ROW_COUNT = 64;

  // The words of a row. The key is the group, the start slot and the hash.
  private static final int KEY = 0;
  private static final int END_SLOT = 1;
  private static final int MASK = 2;
  private static final int ADDRESS = 3;
  private static final int ROW_SIZE = 4;

  /** Consecutive rows, of which there is at least one. */
  private static final class Page {
    int rowCount;
    long[] words = new long[ROW_SIZE];

    void addRow(int row, TileConstraint constraint, int address) {
      if ((rowCount + 1) * ROW_SIZE > words.length) {
        words = Arrays.copyOf(words, 2 * words.length);
      }
      moveRows(row, row + 1);
      words[row * ROW_SIZE + KEY] =
          createRowKey(constraint.startSlot(), constraint.endSlot(), address);
      words[row * ROW_SIZE + END_SLOT] = constraint.endSlot();
      words[row * ROW_SIZE + MASK] = constraint.mask();
      words[row * ROW_SIZE + ADDRESS] = address;
    }

    /** Moves the rows from {@code sourceRow} on, so that they start at {@code targetRow}. */
    void moveRows(int sourceRow, int targetRow) {
      System.arraycopy(
          words,
          sourceRow * ROW_SIZE,
          words,
          targetRow * ROW_SIZE,
          (rowCount - sourceRow) * ROW_SIZE);
      rowCount += targetRow - sourceRow;
    }

    int findFirstRow(long key) {
      return findFirstIndex(words, rowCount, ROW_SIZE, key);
    }
  }

  private final List<Page> pages = new ArrayList<>(1);

  /** For each page but the last, a key that is at least its own and at most those of the next. */
  private long[] pageKeys = {};

  /** One bit for each group that has ever had a constraint. */
  private int groupMask;

  /** A superset of the resources under a constraint. */
  private long constrainedMask;

  boolean isEmpty() {
    return pages.isEmpty();
  }

  void addConstraint(TileConstraint constraint, int address) {
    if (pages.isEmpty()) {
      insertPage(0, new Page(), Long.MAX_VALUE);
    }
    long key = createRowKey(constraint.startSlot(), constraint.endSlot(), address);
    int pageIndex = findFirstPage(key + 1);
    Page page = pages.get(pageIndex);
    page.addRow(page.findFirstRow(key + 1), constraint, address);
    constrainedMask |= constraint.mask();
    groupMask |= 1 << (int) (key >>> GROUP_SHIFT);
    if (page.rowCount == MAX_PAGE_ROW_COUNT) {
      Page lowerPage = new Page();
      lowerPage.rowCount = MAX_PAGE_ROW_COUNT / 2;
      lowerPage.words = page.words.clone();
      page.moveRows(lowerPage.rowCount, 0);
      insertPage(pageIndex, lowerPage, lowerPage.words[(lowerPage.rowCount - 1) * ROW_SIZE + KEY]);
    }
  }

  void removeConstraint(long startSlot, long endSlot, int address) {
    long key = createRowKey(startSlot, endSlot, address);
    int pageIndex = findFirstPage(key);
    Page page = pages.get(pageIndex);
    int row = page.findFirstRow(key);
    while (row == page.rowCount || page.words[row * ROW_SIZE + ADDRESS] != address) {
      if (++row >= page.rowCount) {
        page = pages.get(++pageIndex);
        row = 0;
      }
    }
    page.moveRows(row + 1, row);
    if (page.rowCount == 0) {
      pages.remove(pageIndex);
      System.arraycopy(pageKeys, pageIndex + 1, pageKeys, pageIndex, pages.size() - pageIndex);
    }
  }

  /** Adds the addresses of the constraints on {@code mask} in the slots [startSlot, endSlot). */
  void collectOverlapping(long startSlot, long endSlot, long mask, IntArrayList output) {
    for (int groups = (constrainedMask & mask) == 0 ? 0 : groupMask;
        groups != 0;
        groups &= groups - 1) {
      int group = Integer.numberOfTrailingZeros(groups);
      long startKey = createKey(group, startSlot - (1L << (GROUP_LENGTH_BITS * (group + 1))));
      long endKey = createKey(group, endSlot);
      int pageIndex = findFirstPage(startKey);
      do {
        Page page = pages.get(pageIndex);
        long[] words = page.words;
        for (int row = page.findFirstRow(startKey);
            row < page.rowCount && words[row * ROW_SIZE + KEY] < endKey;
            row++) {
          if (words[row * ROW_SIZE + END_SLOT] > startSlot
              && (words[row * ROW_SIZE + MASK] & mask) != 0) {
            output.addInt((int) words[row * ROW_SIZE + ADDRESS]);
          }
        }
      } while (++pageIndex < pages.size() && pageKeys[pageIndex - 1] < endKey);
    }
  }

  private static int getGroup(long length) {
    return (Long.SIZE - 1 - Long.numberOfLeadingZeros(length)) / GROUP_LENGTH_BITS;
  }

  private static long createRowKey(long startSlot, long endSlot, int address) {
    return createKey(getGroup(endSlot - startSlot), startSlot)
        + RowTable.hashKey(address, (1 << HASH_BITS) - 1);
  }

  private static long createKey(int group, long slot) {
    return ((long) group << GROUP_SHIFT) + (slot << HASH_BITS);
  }

  private void insertPage(int pageIndex, Page page, long key) {
    if (pages.size() == pageKeys.length) {
      pageKeys = Arrays.copyOf(pageKeys, 2 * pages.size() + 1);
    }
    System.arraycopy(pageKeys, pageIndex, pageKeys, pageIndex + 1, pages.size() - pageIndex);
    pageKeys[pageIndex] = key;
    pages.add(pageIndex, page);
  }

  /** Returns the first page that may have a key at or above {@code key}, or else the last. */
  private int findFirstPage(long key) {
    return findFirstIndex(pageKeys, pages.size() - 1, 1, key);
  }

  /**
   * Returns the first of {@code count} keys, {@code stride} apart, that is at least {@code key}.
   */
  private static int findFirstIndex(long[] keys, int count, int stride, long key) {
    int low = 0;
    int high = count;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (keys[middle * stride] < key) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }
}
