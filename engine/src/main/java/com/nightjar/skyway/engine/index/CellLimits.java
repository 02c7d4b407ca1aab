package com.nightjar.skyway.engine.index;

/** A limit for each cell of one tile, with which counters are compared. It reuses its buffer. */
public final class CellLimits {
  private final long[] planes = new long[Long.SIZE];

  /** The cells whose limit is negative. */
  private long exceededMask;

  /** The cells whose limit is above every counter. */
  private long unlimitedMask;

  /** Sets the limits for {@code counters} to {@code capacities} less {@code extraUnits}. */
  public void setLimits(SlicedCounters capacities, long extraUnits, SlicedCounters counters) {
    int planeCount =
        Math.max(
            Math.max(capacities.getPlaneCount(), counters.getPlaneCount()),
            SlicedCounters.getPlaneCount(extraUnits));
    capacities.copyLane(0, planes, planeCount);
    exceededMask =
        extraUnits == 0
            ? 0
            : ~new SlicedCounters(planes, 0, 0, planeCount).addValue(0, -1L, -extraUnits);
    unlimitedMask = 0;
    for (int plane = counters.getPlaneCount(); plane < planeCount; plane++) {
      unlimitedMask |= planes[plane];
    }
  }

  /** Returns the cells of {@code mask} whose counters exceed their limits. */
  public long findAbove(SlicedCounters counters, int lane, long mask) {
    return mask & (exceededMask | (counters.findAbove(lane, planes) & ~unlimitedMask));
  }
}
