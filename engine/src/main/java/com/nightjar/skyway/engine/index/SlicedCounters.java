package com.nightjar.skyway.engine.index;

/**
 * A view of one counter for each resource and slot of a bucket. Plane k holds bit k of all
 * counters, one word for each slot, so an operation on 64 counters takes one step for each plane.
 */
public final class SlicedCounters {
  static final int PLANE_SIZE = Tiles.PERIOD_SLOT_COUNT;

  private long[] words = {};
  private int offset;
  private int planeCount;

  void wrapWords(long[] newWords, int newOffset, int newPlaneCount) {
    words = newWords;
    offset = newOffset;
    planeCount = newPlaneCount;
  }

  /** Returns the highest counter of {@code mask}, or 0 if the mask is empty. */
  public long findMaximum(int slotOffset, long mask) {
    long maximum = 0;
    long candidates = mask;
    for (int plane = planeCount - 1; plane >= 0; plane--) {
      long remaining = candidates & words[offset + plane * PLANE_SIZE + slotOffset];
      maximum = maximum << 1 | (remaining != 0 ? 1 : 0);
      candidates = remaining != 0 ? remaining : candidates;
    }
    return maximum;
  }

  /** Returns the bits of {@code mask} whose counters exceed {@code limit}. */
  public long findAbove(int slotOffset, long mask, long limit) {
    if (limit < 0) {
      return mask;
    }
    if (limit >>> planeCount != 0) {
      return 0;
    }
    long above = 0;
    long equal = mask;
    for (int plane = planeCount - 1; plane >= 0; plane--) {
      long word = words[offset + plane * PLANE_SIZE + slotOffset];
      if ((limit >>> plane & 1) == 0) {
        above |= equal & word;
        equal &= ~word;
      } else {
        equal &= word;
      }
    }
    return above;
  }

  /** Adds {@code value}, which may be negative, to each counter of {@code mask}. The sums fit. */
  void addValue(int slotOffset, long mask, long value) {
    long carry = 0;
    for (int plane = 0; plane < planeCount && (carry != 0 || value >> plane != 0); plane++) {
      int index = offset + plane * PLANE_SIZE + slotOffset;
      long word = words[index];
      long addend = mask & -(value >> plane & 1);
      words[index] = word ^ addend ^ carry;
      carry = (word & addend) | (carry & (word ^ addend));
    }
  }

  static int getPlaneCount(long maximum) {
    return Long.SIZE - Long.numberOfLeadingZeros(maximum);
  }
}
