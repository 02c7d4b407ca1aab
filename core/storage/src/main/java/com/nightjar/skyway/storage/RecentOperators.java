package com.nightjar.skyway.storage;

import java.util.Arrays;

/**
 * The operator keys of the last stored plans, by position. Most replacements name a recent plan of
 * their own operator, which then need not be read. One thread uses it.
 */
final class RecentOperators {
  /** The array then fills two 4 MiB regions of the heap, and is never copied. */
  private static final int MAX_PLAN_COUNT = (1 << 19) - 4;

  private static final int GROWTH_FACTOR = 16;

  /** A ring of pairs of a position and a key. It grows before it first wraps around. */
  private long[] words = new long[2 * 128];

  private long addedCount;

  /** Adds a plan above all earlier ones. */
  void addPlan(long position, long operatorKey) {
    int offset = getOffset(addedCount++);
    if (offset == words.length) {
      words = Arrays.copyOf(words, Math.min(GROWTH_FACTOR * offset, 2 * MAX_PLAN_COUNT));
    }
    words[offset] = position;
    words[offset + 1] = operatorKey;
  }

  /** Returns the key, or 0 if the plan is not recent. */
  long findKey(long position) {
    long startIndex = Math.max(0, addedCount - MAX_PLAN_COUNT);
    long index =
        startIndex
            + BinarySearch.findFirstIndex(
                addedCount - startIndex,
                distance -> words[getOffset(startIndex + distance)] >= position);
    return index < addedCount && words[getOffset(index)] == position
        ? words[getOffset(index) + 1]
        : 0;
  }

  private static int getOffset(long index) {
    return 2 * (int) (index % MAX_PLAN_COUNT);
  }
}
