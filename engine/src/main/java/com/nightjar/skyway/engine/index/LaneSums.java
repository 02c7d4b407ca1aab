package com.nightjar.skyway.engine.index;

/**
 * For each lane of a small bucket, the sum of the units of its entries. It bounds the units of each
 * resource in the lane, so that most plans pass the guard without a scan. The sums are four words
 * of a {@link RowTable}, and word k holds bit k of all of them. A sum that reaches 15 stays there.
 */
final class LaneSums {
  static final int WORD_COUNT = Planes.GROUP_SIZE;
  static final long UNBOUNDED = Integer.MAX_VALUE + 1L;

  private static final int SATURATED = Planes.MAX_VALUE;

  private LaneSums() {}

  static void addUnits(long[] words, int offset, long lanes, int units) {
    long overflows = Planes.addValue(words, offset, lanes, Math.min(units, SATURATED), 0);
    for (int plane = 0; plane < WORD_COUNT; plane++) {
      words[offset + plane] |= overflows;
    }
  }

  static void subtractUnits(long[] words, int offset, long lanes, int units) {
    long saturatedLanes = -1L;
    for (int plane = 0; plane < WORD_COUNT; plane++) {
      saturatedLanes &= words[offset + plane];
    }
    Planes.addValue(words, offset, lanes & ~saturatedLanes, -units, 0);
  }

  /** Returns the highest sum of {@code lanes}, or {@link #UNBOUNDED} if one is saturated. */
  static long findMaximum(long[] words, int offset, long lanes) {
    long maximum = Planes.getValue(words, offset, Planes.selectHighest(words, offset, lanes));
    return maximum == SATURATED ? UNBOUNDED : maximum;
  }
}
