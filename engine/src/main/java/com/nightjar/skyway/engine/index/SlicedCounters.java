package com.nightjar.skyway.engine.index;

/**
 * A view of one counter for each resource and lane of a bucket. A lane has one word for each
 * <em>plane</em>, and plane k holds bit k of all its counters. An operation on a whole mask of
 * counters therefore takes one step for each plane.
 */
public final class SlicedCounters {
  private final long[] words;
  private final int offset;
  private final int laneSize;
  private final int planeCount;

  SlicedCounters(long[] words, int offset, int laneSize, int planeCount) {
    this.words = words;
    this.offset = offset;
    this.laneSize = laneSize;
    this.planeCount = planeCount;
  }

  /** Returns whether a large bucket keeps these counters. A scan's buffer has unused planes. */
  public boolean isStored() {
    return laneSize == planeCount;
  }

  static int getPlaneCount(long maximum) {
    return Long.SIZE - Long.numberOfLeadingZeros(maximum);
  }

  /** Returns the highest counter of {@code mask}, or 0 if the mask is empty. */
  public long findMaximum(int lane, long mask) {
    long maximum = 0;
    long candidates = mask;
    for (int plane = planeCount - 1; plane >= 0; plane--) {
      long remaining = candidates & words[offset + lane * laneSize + plane];
      long isSet = (remaining | -remaining) >> (Long.SIZE - 1);
      maximum = 2 * maximum - isSet;
      candidates = remaining | (candidates & ~isSet);
    }
    return maximum;
  }

  /** Returns the highest counter of {@code area}. */
  public long findMaximum(Area area) {
    return findMaximum(area.getWords(), area.getBoxOffset(), area.getBoxOffset() + area.getBoxCount());
  }

  /** Returns the highest counter of the boxes in [startOffset, endOffset). */
  long findMaximum(long[] boxes, int startOffset, int endOffset) {
    long maximum = 0;
    for (int index = startOffset; index < endOffset; index++) {
      long mask = Boxes.getMask(boxes[index]);
      for (long rest = Boxes.getLanes(boxes[index]); rest != 0; rest &= rest - 1) {
        maximum = Math.max(maximum, findMaximum(Long.numberOfTrailingZeros(rest), mask));
      }
    }
    return maximum;
  }

  /** Returns the bits of {@code mask} whose counters exceed {@code limit}. */
  public long findAbove(int lane, long mask, long limit) {
    if (limit < 0) {
      return mask;
    }
    if (limit >>> planeCount != 0) {
      return 0;
    }
    long above = 0;
    long equal = mask;
    for (int plane = planeCount - 1; plane >= 0; plane--) {
      long word = words[offset + lane * laneSize + plane];
      long limitBits = -(limit >>> plane & 1);
      above |= equal & word & ~limitBits;
      equal &= ~(word ^ limitBits);
    }
    return above;
  }

  /** Adds {@code value}, which may be negative, to each counter of {@code mask}. The sums fit. */
  void addValue(int lane, long mask, long value) {
    long carry = 0;
    for (int plane = 0; plane < planeCount; plane++) {
      int index = offset + lane * laneSize + plane;
      long word = words[index];
      long addend = mask & -(value >> plane & 1);
      words[index] = word ^ addend ^ carry;
      carry = (word & addend) | (carry & (word ^ addend));
    }
  }

  /** Adds {@code value} to the counters of the boxes in [startOffset, endOffset). */
  void addValue(long[] boxes, int startOffset, int endOffset, long value) {
    for (int index = startOffset; index < endOffset; index++) {
      long mask = Boxes.getMask(boxes[index]);
      for (long rest = Boxes.getLanes(boxes[index]); rest != 0; rest &= rest - 1) {
        addValue(Long.numberOfTrailingZeros(rest), mask, value);
      }
    }
  }
}
