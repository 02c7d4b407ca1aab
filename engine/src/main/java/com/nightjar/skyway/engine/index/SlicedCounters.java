package com.nightjar.skyway.engine.index;

import java.util.Arrays;

/**
 * A view of one counter for each resource and lane of a bucket. A lane has one word for each
 * <em>plane</em>, and plane k holds bit k of all its counters. The planes form groups, on each of which
 * an operation is one call of {@link Planes}.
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

  static int getPlaneCount(long maximum) {
    int bitCount = Long.SIZE - Long.numberOfLeadingZeros(maximum | 1);
    return Math.ceilDiv(bitCount, Planes.GROUP_SIZE) * Planes.GROUP_SIZE;
  }

  /** Returns the highest counter of {@code mask}, or 0 if the mask is empty. */
  public long findMaximum(int lane, long mask) {
    long maximum = 0;
    long candidates = mask;
    int plane = planeCount;
    do {
      plane -= Planes.GROUP_SIZE;
      candidates = Planes.selectHighest(words, getOffset(lane, plane), candidates);
      maximum |= Planes.getValue(words, getOffset(lane, plane), candidates) << plane;
    } while (plane != 0);
    return maximum;
  }

  /** Returns the highest counter of {@code area}. */
  public long findMaximum(Area area) {
    long[] masks = area.getLaneMasks();
    long maximum = 0;
    int index = 0;
    for (long rest = area.getLanes(); rest != 0; rest &= rest - 1) {
      maximum = Math.max(maximum, findMaximum(Long.numberOfTrailingZeros(rest), masks[index++]));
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
    int plane = 0;
    do {
      above = Planes.findAbove(words, getOffset(lane, plane), limit >>> plane, above);
      plane += Planes.GROUP_SIZE;
    } while (plane != planeCount);
    return above & mask;
  }

  /** Returns the counters of a lane that exceed those in the planes of {@code limits}. */
  long findAbove(int lane, long[] limits) {
    long above = 0;
    int plane = 0;
    do {
      above = Planes.findAbove(words, getOffset(lane, plane), limits, plane, above);
      plane += Planes.GROUP_SIZE;
    } while (plane != planeCount);
    return above;
  }

  int getPlaneCount() {
    return planeCount;
  }

  /** Writes {@code outputCount} planes of a lane, which is at least as many as it has. */
  void copyLane(int lane, long[] output, int outputCount) {
    System.arraycopy(words, getOffset(lane, 0), output, 0, planeCount);
    Arrays.fill(output, planeCount, outputCount, 0);
  }

  /**
   * Adds {@code value}, which may be negative, to each counter of {@code mask}. Returns the counters
   * with a carry out of the highest plane.
   */
  long addValue(int lane, long mask, long value) {
    long carry = 0;
    int plane = 0;
    do {
      carry = Planes.addValue(words, getOffset(lane, plane), mask, value >> plane, carry);
      plane += Planes.GROUP_SIZE;
    } while (plane != planeCount);
    return carry;
  }

  /** Adds {@code value} to the counters of {@code mask} in each of {@code lanes}. The sums fit. */
  void addToLanes(long lanes, long mask, long value) {
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      addValue(Long.numberOfTrailingZeros(rest), mask, value);
    }
  }

  private int getOffset(int lane, int plane) {
    return offset + lane * laneSize + plane;
  }
}
