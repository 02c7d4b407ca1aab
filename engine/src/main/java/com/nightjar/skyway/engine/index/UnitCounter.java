package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.PlanValidator;

/**
 * Sums the units of some entries over one area after another, in a reused buffer. An area takes as
 * many as a small bucket can hold.
 */
public final class UnitCounter {
  private static final int MAX_PLANE_COUNT =
      SlicedCounters.getPlaneCount((long) Buckets.MAX_RUN_SIZE * Lanes.LANE_COUNT * PlanValidator.MAX_UNITS);

  private final long[] words = new long[Lanes.LANE_COUNT * MAX_PLANE_COUNT];
  private long lanes;
  private int planeCount;
  private long totalUnits;

  /** Sets the counters of {@code area} to 0. */
  public void startArea(Area area) {
    lanes = area.getLanes();
    planeCount = 0;
    totalUnits = 0;
    addPlanes(Planes.GROUP_SIZE);
  }

  /** Adds the current entry of a cursor that is open on the area. */
  public void addEntry(EntryCursor entry) {
    addUnits(1L << entry.getLane(), entry.getMask(), entry.getUnits());
  }

  /** {@code addedLanes} are lanes of the area. */
  void addUnits(long addedLanes, long mask, int units) {
    totalUnits += units;
    if (totalUnits >>> planeCount != 0) {
      addPlanes(SlicedCounters.getPlaneCount(totalUnits));
    }
    getCounters().addToLanes(addedLanes, mask, units);
  }

  public SlicedCounters getCounters() {
    return new SlicedCounters(words, 0, MAX_PLANE_COUNT, planeCount);
  }

  private void addPlanes(int newPlaneCount) {
    for (; planeCount < newPlaneCount; planeCount += Planes.GROUP_SIZE) {
      for (long rest = lanes; rest != 0; rest &= rest - 1) {
        Planes.clearGroup(words, Long.numberOfTrailingZeros(rest) * MAX_PLANE_COUNT + planeCount);
      }
    }
  }
}
