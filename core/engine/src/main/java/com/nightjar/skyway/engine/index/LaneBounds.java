package com.nightjar.skyway.engine.index;

/**
 * For each lane of a small bucket, an upper bound on the units of each resource, so that most plans
 * pass the guard without a scan. An entry raises the bounds of its lanes, and a {@link
 * BucketRecounter} lowers them to the true maxima. One cell, the <em>hub</em>, may exceed them by a
 * <em>surplus</em>, so that a cell with a higher capacity does not raise the bounds of the others.
 *
 * <p>Word k of the first four holds bit k of all bounds. A bound that reaches 15 stays there. The
 * hub and the surplus are in the bits of the next word that a mask of resources leaves unused.
 */
final class LaneBounds {
  static final int WORD_COUNT = 4;
  static final long UNBOUNDED = Integer.MAX_VALUE + 1L;
  private static final int SATURATED = (1 << WORD_COUNT) - 1;

  private static final int MAX_SURPLUS_UNITS = 7;
  private static final int SURPLUS_SHIFT = 6;
  private static final int HUB_MASK = ((MAX_SURPLUS_UNITS + 1) << SURPLUS_SHIFT) - 1;
  private static final int HUB_SHIFT = Tiles.TILE_CELL_COUNT;
  private static final long RECOUNTED_FLAG = Long.MIN_VALUE;
  private static final long HIGH_LOAD_FLAG = RECOUNTED_FLAG >>> 1;

  private LaneBounds() {}

  static void addUnits(long[] words, int offset, long lanes, int units) {
    long overflows = addValue(words, offset, lanes, Math.min(units, SATURATED));
    for (int plane = 0; overflows != 0 && plane < WORD_COUNT; plane++) {
      words[offset + plane] |= overflows;
    }
  }

  /** Does nothing after a recount, because the entry may not have been part of a lane's maximum. */
  static void subtractUnits(long[] words, int offset, long lanes, int units) {
    if ((words[offset + WORD_COUNT] & RECOUNTED_FLAG) == 0) {
      addValue(words, offset, lanes & ~getSaturatedLanes(words, offset), -units);
    }
  }

  private static long getSaturatedLanes(long[] words, int offset) {
    return words[offset] & words[offset + 1] & words[offset + 2] & words[offset + 3];
  }

  /** Returns the highest bound of {@code lanes}, or {@link #UNBOUNDED} if one is saturated. */
  static long findMaximum(long[] words, int offset, long lanes) {
    long maximum = 0;
    long candidates = lanes;
    for (int plane = WORD_COUNT - 1; plane >= 0; plane--) {
      long remaining = candidates & words[offset + plane];
      long isSet = (remaining | -remaining) >> (Long.SIZE - 1);
      maximum = 2 * maximum - isSet;
      candidates = remaining | (candidates & ~isSet);
    }
    return maximum == SATURATED ? UNBOUNDED : maximum;
  }

  /** Returns an upper bound on the units of the resources of {@code mask} in {@code lanes}. */
  static long findMaxUnits(long[] words, int offset, long mask, long lanes) {
    int hub = getHub(words, offset);
    return findMaximum(words, offset, lanes)
        + getSurplusUnits(hub) * (mask >>> getCellIndex(hub) & 1);
  }

  /** Returns a hub with its surplus, which is reduced to the highest that can be stored. */
  static int createHub(int cellIndex, int surplusUnits) {
    return cellIndex | Math.min(surplusUnits, MAX_SURPLUS_UNITS) << SURPLUS_SHIFT;
  }

  static int getCellIndex(int hub) {
    return hub & ((1 << SURPLUS_SHIFT) - 1);
  }

  static long getSurplusUnits(int hub) {
    return hub >>> SURPLUS_SHIFT;
  }

  static int getHub(long[] words, int offset) {
    return (int) (words[offset + WORD_COUNT] >>> HUB_SHIFT) & HUB_MASK;
  }

  /** Records the hub for which a recount has just written the bounds. */
  static void setHub(long[] words, int offset, int hub) {
    words[offset + WORD_COUNT] =
        Boxes.getMask(words[offset + WORD_COUNT]) | (long) hub << HUB_SHIFT | RECOUNTED_FLAG;
  }

  /** Returns whether no load is above {@link #SATURATED}, and no earlier recount has failed. */
  static boolean canRecount(long[] words, int offset) {
    return (words[offset + WORD_COUNT] & HIGH_LOAD_FLAG) == 0
        && findMaxUnits(words, offset, -1L, -1L) <= SATURATED;
  }

  /** Records that a recount has found loads too high for its counters, as later ones would. */
  static void disableRecounts(long[] words, int offset) {
    words[offset + WORD_COUNT] |= HIGH_LOAD_FLAG;
  }

  /** Returns the lanes with a carry out of the highest plane. */
  private static long addValue(long[] words, int offset, long lanes, long value) {
    long carry = 0;
    for (int plane = 0; plane < WORD_COUNT; plane++) {
      long word = words[offset + plane];
      long addend = lanes & -(value >> plane & 1);
      words[offset + plane] = word ^ addend ^ carry;
      carry = (word & addend) | (carry & (word ^ addend));
    }
    return carry;
  }
}
