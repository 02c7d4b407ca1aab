package com.nightjar.skyway.model;

/**
 * A <em>zone hint</em> is one word that saves a store the decoding of a usual flight. It states
 * that the plan has only reservations, all on the UTC day of its latest end, and that their zones
 * are its home zone and the hint's two, which may repeat it.
 */
public final class ZoneHints {
  public static final long NONE = 0;

  /** From this resolution on, the cells of one group lie in one zone. */
  public static final int MIN_GROUPED_RESOLUTION = 2;

  public static final long DAY_SECONDS = 86_400;

  private ZoneHints() {}

  /** Returns the hint of a plan whose only effects are {@code groups}, or {@link #NONE}. */
  public static long createHint(PlanId id, CellGroups groups) {
    int resolution = groups.getResolution();
    if (resolution < MIN_GROUPED_RESOLUTION || groups.getGroupCount() == 0 || !isInOneDay(groups)) {
      return NONE;
    }
    int homeZone = getZone(groups, 0);
    int secondZone = homeZone;
    int thirdZone = homeZone;
    for (int group = 1; group < groups.getGroupCount(); group++) {
      int zone = getZone(groups, group);
      if (zone != homeZone && zone != secondZone && zone != thirdZone) {
        if (thirdZone != homeZone) {
          return NONE;
        }
        thirdZone = secondZone;
        secondZone = zone;
      }
    }
    return homeZone == id.getHomeZone()
        ? Long.MIN_VALUE | (long) thirdZone << Integer.SIZE | secondZone
        : NONE;
  }

  public static int getSecondZone(long hint) {
    return (int) hint;
  }

  public static int getThirdZone(long hint) {
    return (int) (hint >>> Integer.SIZE) & Integer.MAX_VALUE;
  }

  private static int getZone(CellGroups groups, int group) {
    return Zones.getPathZone(
        groups.getPrefix(group) << CellGroups.GROUP_BITS, groups.getResolution());
  }

  private static boolean isInOneDay(CellGroups groups) {
    long startSeconds = Long.MAX_VALUE;
    long endSeconds = Long.MIN_VALUE;
    for (int index = 0; index < groups.getReservationCount(); index++) {
      startSeconds = Math.min(startSeconds, groups.getStartSeconds(index));
      endSeconds = Math.max(endSeconds, groups.getEndSeconds(index));
    }
    return Math.floorDiv(startSeconds, DAY_SECONDS) == Math.floorDiv(endSeconds - 1, DAY_SECONDS);
  }
}
