package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.function.IntPredicate;

/**
 * The reserved cells and corridors, in buckets of one tile, layer and period. Callers add the
 * entries of a bucket in position order. A returned cursor or counter view is valid until the next
 * call.
 */
public final class ReservationIndex {
  /** Receives the buckets of one period. */
  public interface BucketVisitor {
    void visitBucket(long tile, int layer);
  }

  private static final int PREFETCH_BATCH_SIZE = 256;

  private final int layerCount;
  private final SortedLongMap<PeriodIndex> periods;
  private final PeriodIndex emptyPeriod;
  private long firstLivePeriod = Long.MIN_VALUE;
  private final PeriodIndex[] prefetchPeriods = new PeriodIndex[PREFETCH_BATCH_SIZE];
  private final long[] prefetchBuckets = new long[PREFETCH_BATCH_SIZE];

  @SuppressWarnings("UnusedVariable") // The stores keep the compiler from removing the prefetches.
  private long prefetchSum;

  /**
   * Creates an empty index.
   *
   * @param isRemoved tells, by handle, the plans that were passed to {@link #removeEntry}
   */
  public ReservationIndex(int layerCount, IntPredicate isRemoved) {
    this.layerCount = layerCount;
    SlicedCounters counters = new SlicedCounters();
    long[] scratchWords = PeriodIndex.createScratchWords();
    periods = new SortedLongMap<>(() -> new PeriodIndex(isRemoved, counters, scratchWords));
    emptyPeriod = new PeriodIndex(isRemoved, counters, scratchWords);
  }

  /**
   * Loads the buckets of {@code areas} into the cache. A bucket is three dependent reads away. Each
   * loop makes one of them for all areas, so that the processor overlaps their cache misses.
   */
  public void prefetchAreas(List<Area> areas) {
    int count = Math.min(areas.size(), PREFETCH_BATCH_SIZE);
    for (int index = 0; index < count; index++) {
      prefetchPeriods[index] = getPeriod(areas.get(index).getPeriod());
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      Area area = areas.get(index);
      sum += prefetchPeriods[index].getTable().prefetchBucket(area.getTile(), area.getLayer());
    }
    for (int index = 0; index < count; index++) {
      Area area = areas.get(index);
      prefetchBuckets[index] = prefetchPeriods[index].findBucket(area.getTile(), area.getLayer());
    }
    for (int index = 0; index < count; index++) {
      sum += prefetchPeriods[index].prefetchHeader(prefetchBuckets[index]);
    }
    for (int index = 0; index < count; index++) {
      sum += prefetchPeriods[index].prefetchBody(prefetchBuckets[index]);
    }
    Arrays.fill(prefetchPeriods, 0, count, emptyPeriod);
    prefetchSum = sum;
  }

  /** Appends one area of {@code footprint} to its bucket, unless its period is evicted. */
  public void addEntry(Area area, int handle, TileFootprint footprint) {
    if (area.getPeriod() >= firstLivePeriod) {
      periods
          .getOrCreateValue(area.getPeriod())
          .addEntry(area, handle, getUnits(area, footprint), footprint.noiseDb());
    }
  }

  /** Removes an entry from the counters. Cursors may return it until its bucket is compacted. */
  public void removeEntry(Area area, int handle, TileFootprint footprint) {
    getPeriod(area.getPeriod())
        .removeEntry(area, handle, getUnits(area, footprint), footprint.noiseDb());
  }

  /** Returns the units of all entries, for the resources of {@code area}. */
  public SlicedCounters readCounters(Area area) {
    return getPeriod(area.getPeriod()).readCounters(area);
  }

  /** Returns an upper bound on the noise energy that a bucket puts in any cell and slot. */
  public long getTotalEnergy(long tile, int layer, long period) {
    return getPeriod(period).getTotalEnergy(tile, layer);
  }

  public EntryCursor openCursor(long tile, int layer, long period) {
    return getPeriod(period).openCursor(tile, layer);
  }

  /** Reports that a scan passed removed entries, so that repeated scans cause a compaction. */
  public void reportSkippedEntries(long tile, int layer, long period, int skippedCount) {
    if (skippedCount > 0) {
      getPeriod(period).addDebt(tile, layer, skippedCount);
    }
  }

  /** Returns the periods with buckets that overlap the slots [startSlot, endSlot), rising. */
  public SortedSet<Long> listPeriods(long startSlot, long endSlot) {
    return periods.listKeys(Tiles.getPeriod(startSlot), Tiles.getPeriod(endSlot - 1));
  }

  /** Visits the buckets of {@code sortedTiles} in {@code period}. The visitor adds no entry. */
  public void visitBuckets(long period, long[] sortedTiles, BucketVisitor visitor) {
    BucketTable table = getPeriod(period).getTable();
    if (table.getBucketCount() < sortedTiles.length) {
      table.visitBuckets((tile, layer) -> {
        if (Arrays.binarySearch(sortedTiles, tile) >= 0) {
          visitor.visitBucket(tile, layer);
        }
      });
      return;
    }
    for (long tile : sortedTiles) {
      for (int layer = 0; layer < layerCount; layer++) {
        if (table.findBucket(tile, layer) != BucketTable.MISSING) {
          visitor.visitBucket(tile, layer);
        }
      }
    }
  }

  /** Drops the periods that end at or before {@code slot}. */
  public void evictBefore(long slot) {
    firstLivePeriod = Math.max(firstLivePeriod, Tiles.getPeriod(slot));
    while (periods.getFirstKey() < firstLivePeriod) {
      periods.removeFirst();
    }
  }

  public long getByteCount() {
    return periods.listValues().stream().mapToLong(PeriodIndex::getByteCount).sum();
  }

  private PeriodIndex getPeriod(long period) {
    PeriodIndex index = periods.findValue(period);
    return index == null ? emptyPeriod : index;
  }

  /** A corridor is only reserved or not, so its counters count plans. */
  private static int getUnits(Area area, TileFootprint footprint) {
    return Tiles.isCorridorTile(area.getTile()) ? 1 : footprint.units();
  }
}
