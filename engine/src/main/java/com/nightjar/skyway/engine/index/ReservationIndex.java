package com.nightjar.skyway.engine.index;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.SortedSet;
import java.util.function.IntPredicate;

/**
 * The reserved cells and corridors, in buckets of one tile, band and period. Callers add the
 * entries of a bucket in position order. A returned cursor or counter view is valid until the next
 * call.
 */
public final class ReservationIndex {
  /** Receives the buckets of one period. */
  public interface BucketVisitor {
    void visitBucket(long tile, int band);
  }

  /** The argument of {@link #prefetchAreas} for callers that scan every bucket. */
  public static final long SCAN_ALL = -1;

  private static final int PREFETCH_BATCH_SIZE = 384;

  private final WordArena arena = new WordArena();
  private final int bandCount;
  private final SortedLongMap<PeriodIndex> periods;
  private final PeriodIndex emptyPeriod;
  private final ArrayDeque<PeriodIndex> evictedPeriods = new ArrayDeque<>();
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
    bandCount = Lanes.getBandCount(layerCount);
    PeriodIndex.Buffers buffers =
        new PeriodIndex.Buffers(new EntryCursor(arena), new UnitCounter(), new SlicedCounters());
    periods = new SortedLongMap<>(() -> new PeriodIndex(arena, isRemoved, buffers));
    emptyPeriod = new PeriodIndex(arena, isRemoved, buffers);
  }

  /**
   * Loads the buckets of {@code areas} into the cache. A bucket is three dependent reads away. Each
   * loop makes one of them for all areas, so that the processor overlaps their cache misses.
   *
   * @param maxUnits the highest load so far at which the caller will append without a scan
   */
  public void prefetchAreas(List<Area> areas, long maxUnits) {
    int count = Math.min(areas.size(), PREFETCH_BATCH_SIZE);
    for (int index = 0; index < count; index++) {
      prefetchPeriods[index] = getPeriod(areas.get(index).getPeriod());
    }
    long sum = 0;
    for (int index = 0; index < count; index++) {
      sum += prefetchPeriods[index].prefetchRow(areas.get(index));
    }
    for (int index = 0; index < count; index++) {
      prefetchBuckets[index] = prefetchPeriods[index].findTouchedPart(areas.get(index), maxUnits);
    }
    for (int index = 0; index < count; index++) {
      sum += prefetchPeriods[index].prefetchStart(prefetchBuckets[index]);
    }
    for (int index = 0; index < count; index++) {
      sum += prefetchPeriods[index].prefetchRest(prefetchBuckets[index], areas.get(index));
    }
    prefetchSum = sum;
  }

  /** Returns whether the area at {@code index} of the last prefetch lies in a large bucket. */
  public boolean isPrefetchedBucketLarge(int index) {
    return index < PREFETCH_BATCH_SIZE && PeriodIndex.isLarge(prefetchBuckets[index]);
  }

  /**
   * Appends one area of {@code footprint} to its bucket, unless its period is evicted. Returns an
   * upper bound on the units of all entries in each resource of the area.
   */
  public long addEntry(Area area, int handle, TileFootprint footprint) {
    return area.getPeriod() < firstLivePeriod
        ? LaneSums.UNBOUNDED
        : periods
            .getOrCreateValue(area.getPeriod())
            .addEntry(createHeader(area, handle, footprint), area);
  }

  /** Removes an entry from the counters. Cursors may return it until its bucket is compacted. */
  public void removeEntry(Area area, int handle, TileFootprint footprint) {
    getPeriod(area.getPeriod()).removeEntry(createHeader(area, handle, footprint), area);
  }

  /** Returns the units of all entries, for the resources of {@code area}. */
  public SlicedCounters readCounters(Area area) {
    return getPeriod(area.getPeriod()).readCounters(area);
  }

  /** Returns an upper bound on the noise energy that a bucket puts in any cell and slot. */
  public long getTotalEnergy(long tile, int band, long period) {
    return getPeriod(period).getTotalEnergy(tile, band);
  }

  /** Returns a cursor over the reservations that overlap {@code filter}. */
  public EntryCursor openCursor(Area filter) {
    PeriodIndex index = getPeriod(filter.getPeriod());
    return index.openCursor(index.findBucket(filter.getTile(), filter.getBand()), filter);
  }

  /** Reports that a scan passed removed entries, so that repeated scans cause a compaction. */
  public void reportSkippedEntries(Area filter, int skippedCount) {
    if (skippedCount > 0) {
      PeriodIndex index = getPeriod(filter.getPeriod());
      index.addDebt(index.findBucket(filter.getTile(), filter.getBand()), skippedCount);
    }
  }

  public int getBandCount() {
    return bandCount;
  }

  /** Returns the periods with buckets that overlap the slots [startSlot, endSlot), rising. */
  public SortedSet<Long> listPeriods(long startSlot, long endSlot) {
    return periods.listKeys(Tiles.getPeriod(startSlot), Tiles.getPeriod(endSlot - 1));
  }

  /** Visits the buckets of {@code sortedTiles} in {@code period}. The visitor adds no entry. */
  public void visitBuckets(long period, long[] sortedTiles, BucketVisitor visitor) {
    PeriodIndex index = getPeriod(period);
    if (index.getBucketCount() < sortedTiles.length) {
      index.visitBuckets((tile, band) -> {
        if (Arrays.binarySearch(sortedTiles, tile) >= 0) {
          visitor.visitBucket(tile, band);
        }
      });
      return;
    }
    for (long tile : sortedTiles) {
      for (int band = 0; band < bandCount; band++) {
        if (index.findBucket(tile, band) != 0) {
          visitor.visitBucket(tile, band);
        }
      }
    }
  }

  /**
   * Drops the periods that end at or before {@code slot}. Each call frees a little of their memory.
   */
  public void evictBefore(long slot) {
    firstLivePeriod = Math.max(firstLivePeriod, Tiles.getPeriod(slot));
    while (periods.getFirstKey() < firstLivePeriod) {
      evictedPeriods.add(periods.removeFirst());
    }
    if (!evictedPeriods.isEmpty() && evictedPeriods.getFirst().freeBuckets()) {
      evictedPeriods.removeFirst();
    }
  }

  public long getByteCount() {
    return arena.getByteCount()
        + periods.listValues().stream().mapToLong(PeriodIndex::getByteCount).sum();
  }

  private PeriodIndex getPeriod(long period) {
    PeriodIndex index = periods.findValue(period);
    return index == null ? emptyPeriod : index;
  }

  /** A corridor is only reserved or not, so its counters count plans. */
  private static long createHeader(Area area, int handle, TileFootprint footprint) {
    int units = Tiles.isCorridorTile(area.getTile()) ? 1 : footprint.units();
    return Entries.createHeader(handle, footprint.noiseDb(), units);
  }
}
