package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.PlanValidator;

/** The buffers with which all periods read their buckets, one at a time. */
final class BucketScanner {
  /** The counters of a small bucket need at most this many planes. */
  private static final int MAX_PLANE_COUNT =
      SlicedCounters.getPlaneCount((long) WordArena.MAX_RUN_SIZE * PlanValidator.MAX_UNITS);

  /** Enough planes for usual loads. Starting with a fixed number keeps the loops predictable. */
  private static final int MIN_PLANE_COUNT = 4;

  final EntryCursor cursor;
  final SlicedCounters counters = new SlicedCounters();

  private final long[] counterWords = new long[Lanes.LANE_COUNT * MAX_PLANE_COUNT];

  BucketScanner(WordArena arena) {
    cursor = new EntryCursor(arena);
  }

  /** Counts the units that the cursor, which is open on {@code area}, returns. */
  SlicedCounters countUnits(Area area) {
    int planeCount = MIN_PLANE_COUNT;
    clearPlanes(area, 0, MIN_PLANE_COUNT);
    long totalUnits = 0;
    while (cursor.advanceEntry()) {
      totalUnits += cursor.getUnits();
      if (totalUnits >>> planeCount != 0) {
        int oldPlaneCount = planeCount;
        planeCount = SlicedCounters.getPlaneCount(totalUnits);
        clearPlanes(area, oldPlaneCount, planeCount);
      }
      counters.addValue(cursor.getLane(), cursor.getMask(), cursor.getUnits());
    }
    return counters;
  }

  private void clearPlanes(Area area, int startPlane, int endPlane) {
    for (int index = 0; index < area.getLaneCount(); index++) {
      int offset = area.getLane(index) * MAX_PLANE_COUNT;
      for (int plane = startPlane; plane < endPlane; plane++) {
        counterWords[offset + plane] = 0;
      }
    }
    counters.wrapWords(counterWords, 0, MAX_PLANE_COUNT, endPlane);
  }
}
