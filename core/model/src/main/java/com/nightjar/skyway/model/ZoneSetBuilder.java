package com.nightjar.skyway.model;

import java.util.Arrays;

/** Collects distinct zones. A route has a few zones in long runs, so a hash set would cost more. */
final class ZoneSetBuilder {
  private static final int INITIAL_CAPACITY = 16;

  private int[] zones = new int[INITIAL_CAPACITY];
  private int zoneCount;

  void addZone(int zone) {
    if (zoneCount > 0 && zones[zoneCount - 1] == zone) {
      return;
    }
    if (zoneCount == zones.length) {
      sortDistinct();
      if (zoneCount > zones.length / 2) {
        zones = Arrays.copyOf(zones, 2 * zones.length);
      }
    }
    zones[zoneCount++] = zone;
  }

  int[] toSortedArray() {
    sortDistinct();
    return Arrays.copyOf(zones, zoneCount);
  }

  private void sortDistinct() {
    Arrays.sort(zones, 0, zoneCount);
    int distinctCount = 0;
    for (int index = 0; index < zoneCount; index++) {
      if (distinctCount == 0 || zones[distinctCount - 1] != zones[index]) {
        zones[distinctCount++] = zones[index];
      }
    }
    zoneCount = distinctCount;
  }
}
