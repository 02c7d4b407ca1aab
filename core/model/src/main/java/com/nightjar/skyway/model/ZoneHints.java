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
  public static long createHint(EncodedPlan plan, CellGroups groups) {
    int resolution = groups.getResolution();
    // The reservations are sorted by their starts.
    if (resolution < MIN_GROUPED_RESOLUTION
        || groups.getGroupCount() == 0
        || Math.floorDiv(groups.getStartSeconds(0), DAY_SECONDS)
            != Math.floorDiv(PlanCodec.decodeLatestEndSeconds(plan.content()) - 1, DAY_SECONDS)) {
      return NONE;
    }
    int zoneShift =
        Cells.DIGIT_BITS * (resolution - Zones.getZoneResolution(resolution))
            - CellGroups.GROUP_BITS;
    long zoneMask = -1L << zoneShift;
    long homePrefix = groups.getPrefix(0) & zoneMask;
    long secondPrefix = homePrefix;
    long thirdPrefix = homePrefix;
    for (int group = 1; group < groups.getGroupCount(); group++) {
      long prefix = groups.getPrefix(group) & zoneMask;
      // Only a new zone takes the branch.
      if (Math.min(prefix ^ homePrefix, Math.min(prefix ^ secondPrefix, prefix ^ thirdPrefix))
          != 0) {
        if (thirdPrefix != homePrefix) {
          return NONE;
        }
        thirdPrefix = secondPrefix;
        secondPrefix = prefix;
      }
    }
    return getZone(homePrefix, resolution) == plan.id().getHomeZone()
        ? Long.MIN_VALUE
            | (long) getZone(thirdPrefix, resolution) << Integer.SIZE
            | getZone(secondPrefix, resolution)
        : NONE;
  }

  public static int getSecondZone(long hint) {
    return (int) hint;
  }

  public static int getThirdZone(long hint) {
    return (int) (hint >>> Integer.SIZE) & Integer.MAX_VALUE;
  }

  private static int getZone(long prefix, int resolution) {
    return Zones.getPathZone(prefix << CellGroups.GROUP_BITS, resolution);
  }
}
