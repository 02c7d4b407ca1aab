package com.nightjar.skyway.engine;

import com.nightjar.skyway.engine.index.SlotSchedule;
import com.nightjar.skyway.engine.index.Tiles;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanSize;

/**
 * Estimates, without building it, the memory that a plan's footprint takes if it shares no bucket
 * with another. That can be a thousand times the plan's encoding. No verdict depends on it.
 */
public final class FootprintSize implements PlanCodec.ReservationVisitor {
  private static final long BUCKET_BYTES = 256;
  private static final long TILE_CONSTRAINT_BYTES = 512;
  private static final long CORRIDOR_BYTES = 80;

  /** The limits on the number of waiting plans allow for this much of each. */
  private static final long BASELINE_BYTES = 8 * BUCKET_BYTES;

  /** An unaligned window can double the entries that {@link PlanSize} counts. */
  private static final long MAX_BUCKET_COUNT = 2L * PlanSize.MAX_INDEX_ENTRY_COUNT;

  private final Airspace airspace;
  private long bucketCount;

  /** The tiles of the current reservation, but for a first one that ended the previous. */
  private long newTileCount;

  private long tileCount;
  private long lastTile = -1;

  // The layers and the last period of the previous reservation.
  private long lastLayerMask;
  private long lastPeriod;

  private FootprintSize(Airspace airspace) {
    this.airspace = airspace;
  }

  /** Returns the bytes beyond those of a usual flight, which are 0 for most plans. */
  public static long estimateExcessBytes(EncodedPlan plan, Airspace airspace) {
    FootprintSize size = new FootprintSize(airspace);
    long byteCount = 0;
    for (Constraint constraint : PlanCodec.decodeEffects(plan.content(), size).constraints()) {
      SlotSchedule schedule = SlotSchedule.findSchedule(constraint, airspace);
      byteCount +=
          size.estimateConstraint(constraint) + (schedule == null ? 0 : schedule.getByteCount());
    }
    byteCount += BUCKET_BYTES * Math.min(size.bucketCount, MAX_BUCKET_COUNT);
    return Math.max(0, byteCount - BASELINE_BYTES);
  }

  @Override
  public void visitCells(long prefix, long mask) {
    tileCount++;
    newTileCount += prefix == lastTile ? 0 : 1;
    lastTile = prefix;
  }

  @Override
  public void finishReservation(long layerMask, long startSeconds, long endSeconds) {
    long startPeriod = Tiles.getPeriod(airspace.getStartSlot(startSeconds));
    long endPeriod = Tiles.getPeriod(airspace.getEndSlot(endSeconds) - 1);
    boolean isContinued = startPeriod == lastPeriod && layerMask == lastLayerMask;
    bucketCount +=
        PlanSize.countIndexEntries(isContinued ? newTileCount : tileCount, layerMask, 1)
            + PlanSize.countIndexEntries(tileCount, layerMask, endPeriod - startPeriod);
    lastLayerMask = layerMask;
    lastPeriod = endPeriod;
    tileCount = 0;
    newTileCount = 0;
  }

  private long estimateConstraint(Constraint constraint) {
    return switch (constraint) {
      case Constraint.CorridorConstraint clause -> CORRIDOR_BYTES * clause.corridors().size();
      case Constraint.CellConstraint area ->
          TILE_CONSTRAINT_BYTES * PlanSize.countTiles(area.cells());
    };
  }
}
