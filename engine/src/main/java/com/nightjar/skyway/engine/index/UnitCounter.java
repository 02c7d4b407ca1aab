package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.PlanValidator;

/**
 * Sums the units of some entries over one area after another, in a reused buffer. An area takes as
 * many as a small bucket can hold.
 */
public final class UnitCounter {
  private static final int MAX_PLANE_COUNT =
      1 + SlicedCounters.getPlaneCount((long) Buckets.MAX_RUN_SIZE * Lanes.LANE_COUNT * PlanValidator.MAX_UNITS);

  /** Enough planes for usual loads. Starting with a fixed number keeps the loops predictable. */
  private static final int MIN_PLANE_COUNT = 4;

  private final long[] words = new long[Lanes.LANE_COUNT * MAX_PLANE_COUNT];
  private long lanes;
  private int planeCount;
  private long totalUnits;

  /** Sets the counters of {@code area} to 0. */
  public void startArea(Area area) {
    lanes = area.getLanes();
    planeCount = 0;
    totalUnits = 0;
    addPlanes(MIN_PLANE_COUNT);
  }

  /** Adds the current entry of a cursor that is open on the area. */
  public void addEntry(EntryCursor entry) {
    totalUnits += entry.getUnits();
    if (totalUnits >>> planeCount != 0) {
      addPlanes(SlicedCounters.getPlaneCount(totalUnits));
    }
    getCounters().addValue(entry.getLane(), entry.getMask(), entry.getUnits());
  }

  public SlicedCounters getCounters() {
    return new SlicedCounters(words, 0, MAX_PLANE_COUNT, planeCount);
  }

  private void addPlanes(int newPlaneCount) {
    for (long rest = lanes; rest != 0; rest &= rest - 1) {
      int offset = Long.numberOfTrailingZeros(rest) * MAX_PLANE_COUNT;
      for (int plane = planeCount; plane < newPlaneCount; plane++) {
        words[offset + plane] = 0;
      }
    }
    planeCount = newPlaneCount;
  }
}
