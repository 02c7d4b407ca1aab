package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.SlotSchedule;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellGroups;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanSize;

/**
 * Estimates, without building it, the memory that a plan's footprint takes if it shares no bucket
 * with another. That can be a thousand times the plan's encoding. No verdict depends on it.
 */
public final class FootprintSize {
  private static final long BUCKET_BYTES = 256;
  private static final long TILE_CONSTRAINT_BYTES = 512;
  private static final long CORRIDOR_BYTES = 80;

  /** The limits on the number of waiting plans allow for this much of each. */
  private static final long BASELINE_BYTES = 8 * BUCKET_BYTES;

  /** An unaligned window can double the entries that {@link PlanSize} counts. */
  private static final long MAX_BUCKET_COUNT = 2L * PlanSize.MAX_INDEX_ENTRY_COUNT;

  private FootprintSize() {}

  /** Returns the bytes beyond those of a usual flight, which are 0 for most plans. */
  public static long estimateExcessBytes(EncodedPlan plan, Airspace airspace) {
    return estimateExcessBytes(plan, airspace, new CellGroups());
  }

  /** Overwrites {@code groups}. */
  public static long estimateExcessBytes(EncodedPlan plan, Airspace airspace, CellGroups groups) {
    long byteCount = 0;
    for (Constraint constraint : PlanCodec.decodeEffects(plan.content(), groups).constraints()) {
      SlotSchedule schedule = SlotSchedule.findSchedule(constraint, airspace);
      byteCount +=
          estimateConstraint(constraint) + (schedule == null ? 0 : schedule.getByteCount());
    }
    return getExcessBytes(countBuckets(groups, airspace), byteCount);
  }

  static long getExcessBytes(long bucketCount, long constraintBytes) {
    return Math.max(
        0,
        BUCKET_BYTES * Math.min(bucketCount, MAX_BUCKET_COUNT) + constraintBytes - BASELINE_BYTES);
  }

  /** Counts a bucket once only where one reservation ends in it and the next starts in it. */
  private static long countBuckets(CellGroups groups, Airspace airspace) {
    long bucketCount = 0;
    long lastTile = -1;
    long lastLayerMask = 0;
    long lastPeriod = 0;
    for (int group = 0, index = 0; group < groups.getGroupCount(); group++) {
      index += group == groups.getEndGroup(index) ? 1 : 0;
      long layerMask = groups.getLayerMask(index);
      long startPeriod = Tiles.getPeriod(airspace.getStartSlot(groups.getStartSeconds(index)));
      long endPeriod = Tiles.getPeriod(airspace.getEndSlot(groups.getEndSeconds(index)) - 1);
      boolean isContinued =
          groups.getPrefix(group) == lastTile
              && startPeriod == lastPeriod
              && layerMask == lastLayerMask;
      bucketCount +=
          PlanSize.countIndexEntries(1, layerMask, endPeriod - startPeriod + (isContinued ? 0 : 1));
      lastTile = groups.getPrefix(group);
      lastLayerMask = layerMask;
      lastPeriod = endPeriod;
    }
    return bucketCount;
  }

  private static long estimateConstraint(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CorridorConstraint clause -> CORRIDOR_BYTES * clause.corridors().size();
      case Constraint.CellConstraint area ->
          TILE_CONSTRAINT_BYTES * PlanSize.countTiles(area.cells());
    };
  }
}
