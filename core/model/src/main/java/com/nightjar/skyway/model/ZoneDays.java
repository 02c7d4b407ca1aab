package com.nightjar.skyway.model;

import java.util.function.LongConsumer;

/**
 * A <em>zone day</em> is one word for a zone and a UTC day on which a plan reserves cells in it. A
 * store indexes flights by them.
 */
public final class ZoneDays {
  public static final long DAY_SECONDS = 86_400;

  /** From this resolution on, the cells of one group lie in one zone. */
  private static final int MIN_GROUPED_RESOLUTION = 2;

  private ZoneDays() {}

  /** Visits the zone days of the reservations in {@code groups}, some perhaps repeatedly. */
  public static void visitZoneDays(CellGroups groups, LongConsumer visitor) {
    int startGroup = 0;
    for (int index = 0; index < groups.getReservationCount(); ) {
      long firstDay = Math.floorDiv(groups.getStartSeconds(index), DAY_SECONDS);
      long lastDay = Math.floorDiv(groups.getEndSeconds(index) - 1, DAY_SECONDS);
      // Consecutive reservations of the same days are visited together, and are usually all.
      do {
        index++;
      } while (index < groups.getReservationCount()
          && isInDay(groups.getStartSeconds(index), firstDay)
          && isInDay(groups.getEndSeconds(index) - 1, lastDay));
      visitZones(groups, startGroup, groups.getEndGroup(index - 1), firstDay, lastDay, visitor);
      startGroup = groups.getEndGroup(index - 1);
    }
  }

  public static int getZone(long zoneDay) {
    return (int) zoneDay;
  }

  public static long getDay(long zoneDay) {
    return zoneDay >> Integer.SIZE;
  }

  private static void visitZones(
      CellGroups groups,
      int startGroup,
      int endGroup,
      long firstDay,
      long lastDay,
      LongConsumer visitor) {
    int resolution = groups.getResolution();
    int zoneShift = Cells.DIGIT_BITS * (resolution - Zones.getZoneResolution(resolution));
    // A route along a border alternates between two zones.
    long lastZonePath = Long.MAX_VALUE;
    long previousZonePath = Long.MAX_VALUE;
    for (int group = startGroup; group < endGroup; group++) {
      long mask = resolution < MIN_GROUPED_RESOLUTION ? groups.getMask(group) : 1;
      do {
        long path =
            groups.getPrefix(group) << CellGroups.GROUP_BITS | Long.numberOfTrailingZeros(mask);
        long zonePath = path >>> zoneShift;
        // One test of both has one branch to predict.
        if (Math.min(zonePath ^ lastZonePath, zonePath ^ previousZonePath) != 0) {
          previousZonePath = lastZonePath;
          lastZonePath = zonePath;
          for (long day = firstDay; day <= lastDay; day++) {
            visitor.accept(day << Integer.SIZE | Zones.getPathZone(path, resolution));
          }
        }
        mask &= mask - 1;
      } while (mask != 0);
    }
  }

  private static boolean isInDay(long seconds, long day) {
    return seconds >= day * DAY_SECONDS && seconds < (day + 1) * DAY_SECONDS;
  }
}
