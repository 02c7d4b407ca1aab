package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Noise;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongFunction;
import java.util.function.LongPredicate;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The reserved cells and corridors, in {@link Buckets} of one tile, band and period. Callers add
 * the entries of a bucket in position order. A returned cursor or counter view is valid until the
 * next call.
 */
public final class ReservationIndex {
  /** Receives the buckets of one period. */
  public interface BucketVisitor {
    void visitBucket(long tile, int band);
  }

  private static final int PREFETCH_BATCH_SIZE = 640;
  private static final int SLOTS_FREED_PER_CALL = 256;

  /** A growing {@link RowTable} has at most this many slots for each bucket. */
  private static final int SLOTS_FREED_PER_ENTRY = 8;

  /** A call visits about 200 entries, so a pass ends before an eighth of all are copied anew. */
  private static final int COPIED_ENTRIES_PER_COMPACTION_CALL = 24;

  private static final int MAX_MARKED_BUCKET_COUNT = 8;

  private final WordArena arena;
  private final Buckets buckets;
  private final EntryCursor cursor;
  private final BucketCompactor compactor;
  private final UnitCounter unitCounter = new UnitCounter();
  private final int bandCount;
  private final SortedLongMap<RowTable> periods;
  private final RowTable emptyPeriod;
  private final ArrayDeque<RowTable> evictedPeriods = new ArrayDeque<>();
  private long firstLivePeriod = Long.MIN_VALUE;

  /** The slots of the first evicted period whose buckets are freed. */
  private int freedSlotCount;

  /** The entries and marks since the last {@link #evictBefore}. */
  private long addedEntryCount;

  /** The highest noise energy of any plan so far. */
  private long maxEnergy;

  // The bucket of the last entry.
  private long[] lastRows = {};
  private int lastRow = RowTable.MISSING;

  private final int[] homeOffsets = new int[PREFETCH_BATCH_SIZE];

  @SuppressWarnings("UnusedVariable") // The stores keep the compiler from removing the prefetches.
  private long prefetchSum;

  /**
   * Creates an empty index.
   *
   * @param isRemoved tells, by handle, the plans whose entries may be dropped
   */
  public ReservationIndex(WordArena arena, int layerCount, IntPredicate isRemoved) {
    this.arena = arena;
    periods = new SortedLongMap<>(() -> new RowTable(arena, Buckets.ROW_SIZE));
    emptyPeriod = new RowTable(arena, Buckets.ROW_SIZE);
    bandCount = LayerSlots.getBandCount(layerCount);
    buckets = new Buckets(arena, isRemoved);
    cursor = new EntryCursor(arena, buckets, isRemoved);
    compactor = new BucketCompactor(periods, buckets);
  }

  /**
   * Loads what appending {@code areas} touches into the cache. A bucket is three dependent reads
   * away. Each loop makes one of them for all areas, so that the processor overlaps their misses.
   *
   * @param maxUnits the highest load so far at which the caller will append without a scan
   */
  public void prefetchAreas(List<Area> areas, long maxUnits) {
    RowTable[] tables = new RowTable[Math.min(areas.size(), PREFETCH_BATCH_SIZE)];
    for (int index = 0; index < tables.length; index++) {
      Area area = areas.get(index);
      tables[index] = getPeriod(area.getPeriod());
      homeOffsets[index] = tables[index].getHomeOffset(area.getBucketKey());
    }
    long sum = 0;
    for (int index = 0; index < tables.length; index++) {
      sum += tables[index].prefetchSlot(homeOffsets[index]);
    }
    prefetchSum = sum;
    for (int index = 0; index < tables.length; index++) {
      Area area = areas.get(index);
      area.slotHint = tables[index].findSlot(area.getBucketKey());
      int row = tables[index].findRowInSlot(area.slotHint);
      if (row != RowTable.MISSING) {
        buckets.prefetchAppend(tables[index].getWords(), row, area, maxUnits);
      }
    }
    arena.flushPrefetches();
  }

  /**
   * Appends one area of {@code footprint} to its bucket, unless its period is evicted. Returns an
   * upper bound on the units of all entries in each resource of the area.
   */
  public long addEntry(Area area, int handle, TileFootprint footprint) {
    if (area.getPeriod() < firstLivePeriod) {
      lastRow = RowTable.MISSING;
      return LaneBounds.UNBOUNDED;
    }
    maxEnergy = Math.max(maxEnergy, Noise.getEnergy(footprint.noiseDb()));
    addedEntryCount++;
    RowTable table = periods.getOrCreateValue(area.getPeriod());
    lastRow = table.getOrCreateRow(area.getBucketKey(), area.slotHint);
    lastRows = table.getWords();
    return buckets.addEntry(lastRows, lastRow, createHeader(area, handle, footprint), area);
  }

  /**
   * Appends the {@link Entries} of many buckets of a live period. Those of {@code keys[i]} are the
   * words up to {@code endOffsets[i]}, from the previous end on.
   */
  void addEntries(long period, LongArrayList keys, int[] endOffsets, long[] words, int maxNoiseDb) {
    maxEnergy = Math.max(maxEnergy, Noise.getEnergy(maxNoiseDb));
    RowTable table = periods.getOrCreateValue(period);
    table.reserveRows(keys.size());
    for (int index = 0, offset = 0; index < keys.size(); offset = endOffsets[index++]) {
      int row = table.getOrCreateRow(keys.getLong(index));
      buckets.addEntries(table.getWords(), row, words, offset, endOffsets[index]);
    }
  }

  /** Returns whether the last result of {@link #addEntry} is the highest load, not only a bound. */
  public boolean isLastBoundExact() {
    return lastRow != RowTable.MISSING && Buckets.isLarge(lastRows, lastRow);
  }

  /** Returns the resources that {@link #markConstraint} marked in the last entry's bucket. */
  public long getLastConstrainedMask() {
    return lastRow == RowTable.MISSING ? -1L : Buckets.getConstrainedMask(lastRows, lastRow);
  }

  /**
   * Returns a bound on the units in each resource of {@code area}, that of the last entry, which
   * only {@code hub} exceeds, and at most by its surplus. The entry's period is live.
   */
  public long findLastLaneBound(Area area, int hub) {
    return Buckets.findLaneBound(lastRows, lastRow, area.getLanes(), hub);
  }

  /**
   * Like {@link #readCounters}, for the area of the last entry, whose period is live. It also
   * lowers the bucket's bounds, for a tile with {@code hub}, so that the next entries need no
   * counters.
   */
  public LoadCounters readLastCounters(Area area, int hub) {
    LoadCounters counters =
        Buckets.isLarge(lastRows, lastRow)
            ? buckets.getCounters(lastRows, lastRow)
            : buckets.recountBucket(lastRows, lastRow, hub);
    return counters == null ? countEntries(lastRows, lastRow, area) : counters;
  }

  /**
   * Marks the cells or corridors of a constraint in its buckets, unless those are many. Returns
   * whether it did.
   */
  public boolean markConstraint(TileConstraint constraint) {
    long firstPeriod = Math.max(Tiles.getPeriod(constraint.startSlot()), firstLivePeriod);
    long endPeriod = Tiles.getPeriod(constraint.endSlot() - 1) + 1;
    // A corridor has only the first band.
    int markedBandCount = constraint.clause() == null ? bandCount : 1;
    if ((endPeriod - firstPeriod) * markedBandCount * constraint.countTiles()
        > MAX_MARKED_BUCKET_COUNT) {
      return false;
    }
    constraint.visitTiles((tile, mask) -> {
      for (long period = firstPeriod; period < endPeriod; period++) {
        addedEntryCount += markedBandCount;
        RowTable table = periods.getOrCreateValue(period);
        for (int band = 0; band < markedBandCount; band++) {
          int row = table.getOrCreateRow(Area.createBucketKey(tile, band));
          Buckets.markConstraint(table.getWords(), row, mask);
        }
      }
    });
    return true;
  }

  /** Drops the entry of a removed plan if it is recent. Otherwise a later cursor does so. */
  public void removeEntry(Area area, int handle, TileFootprint footprint) {
    RowTable table = getPeriod(area.getPeriod());
    int row = table.findRow(area.getBucketKey());
    if (row != RowTable.MISSING) {
      buckets.removeEntry(
          table.getWords(), row, createHeader(area, handle, footprint), 1 + area.getBoxCount());
    }
  }

  /** Returns the units of all entries, for the resources of {@code area}. */
  public LoadCounters readCounters(Area area) {
    RowTable table = getPeriod(area.getPeriod());
    int row = table.findRow(area.getBucketKey());
    return row != RowTable.MISSING && Buckets.isLarge(table.getWords(), row)
        ? buckets.getCounters(table.getWords(), row)
        : countEntries(table.getWords(), row, area);
  }

  private LoadCounters countEntries(long[] rows, int row, Area area) {
    unitCounter.startArea(area);
    cursor.openBucket(rows, row, area, false).countEntries(unitCounter);
    return unitCounter.getCounters();
  }

  /** Returns an upper bound on the units of each resource of a bucket, without a scan. */
  public long getMaxUnits(long tile, int band, long period) {
    RowTable table = getPeriod(period);
    int row = table.findRow(Area.createBucketKey(tile, band));
    return row == RowTable.MISSING ? 0 : buckets.getMaxUnits(table.getWords(), row);
  }

  /** Returns an upper bound on the noise energy in any cell and slot of a tile, without a scan. */
  public long getMaxEnergy(long tile, long period) {
    long planCount = 0;
    for (int band = 0; band < bandCount; band++) {
      planCount += LayerSlots.BAND_LAYER_COUNT * getMaxUnits(tile, band, period);
    }
    return Math.min(planCount, Long.MAX_VALUE / Math.max(1, maxEnergy)) * maxEnergy;
  }

  /** Returns the sum of the noise energies of a bucket's entries, which needs a scan. */
  public long getTotalEnergy(long tile, int band, long period) {
    RowTable table = getPeriod(period);
    int row = table.findRow(Area.createBucketKey(tile, band));
    return row == RowTable.MISSING ? 0 : buckets.getTotalEnergy(table.getWords(), row);
  }

  /**
   * Returns a cursor over the reservations that overlap {@code filter}. It drops those of removed
   * plans from the index.
   */
  public EntryCursor openCursor(Area filter) {
    return openCursor(filter, true);
  }

  /** Returns a cursor that reads no plan's row, and so may return removed plans. */
  public EntryCursor openUnpurgedCursor(Area filter) {
    return openCursor(filter, false);
  }

  /** Loads the buckets of {@code corridors} in one slot, so that their cache misses overlap. */
  public void prefetchCorridors(int networkIndex, int[] corridors, long slot) {
    RowTable table = getPeriod(Tiles.getPeriod(slot));
    long sum = 0;
    for (int corridor : corridors) {
      sum +=
          table.prefetchRow(Area.createBucketKey(Tiles.getCorridorTile(networkIndex, corridor), 0));
    }
    prefetchSum = sum;
  }

  /** Returns false only if the first band of a tile has no entry in {@code lanes}. */
  public boolean mayHaveEntry(long tile, long period, long lanes) {
    RowTable table = getPeriod(period);
    int row = table.findRow(Area.createBucketKey(tile, 0));
    return row != RowTable.MISSING && Buckets.mayHaveEntry(table.getWords(), row, lanes);
  }

  public int getBandCount() {
    return bandCount;
  }

  /** Returns the periods with buckets that overlap the slots [startSlot, endSlot), rising. */
  public long[] listPeriods(long startSlot, long endSlot) {
    return periods.listKeys(Tiles.getPeriod(startSlot), Tiles.getPeriod(endSlot - 1));
  }

  /** Returns the first slot of the next period with buckets, or the highest long. */
  public long findNextPeriodStart(long periodStartSlot) {
    long period = periods.findNextKey(Tiles.getPeriod(periodStartSlot));
    return period == Long.MAX_VALUE ? period : Tiles.getStartSlot(period);
  }

  /** Visits the buckets of all cells in {@code period}. The visitor adds no entry. */
  public void visitCellBuckets(long period, BucketVisitor visitor) {
    visitSelectedBuckets(getPeriod(period), tile -> !Tiles.isCorridorTile(tile), visitor);
  }

  /** Visits the buckets of {@code sortedTiles} in {@code period}. The visitor adds no entry. */
  public void visitBuckets(long period, long[] sortedTiles, BucketVisitor visitor) {
    RowTable table = getPeriod(period);
    if (table.getRowCount() < sortedTiles.length) {
      visitSelectedBuckets(table, tile -> Arrays.binarySearch(sortedTiles, tile) >= 0, visitor);
      return;
    }
    for (long tile : sortedTiles) {
      prefetchSum += table.prefetchRow(Area.createBucketKey(tile, 0));
    }
    for (long tile : sortedTiles) {
      for (int band = 0; band < bandCount; band++) {
        if (table.findRow(Area.createBucketKey(tile, band)) != RowTable.MISSING) {
          visitor.visitBucket(tile, band);
        }
      }
    }
  }

  /**
   * Evicts the periods that end at or before {@code slot}, except for some entries, which stay
   * until {@link #evictBefore} passes them.
   *
   * @param findFilter returns a tile's test of the handles whose entries stay, or null if none does
   */
  public void prunePeriodsBefore(long slot, LongFunction<@Nullable IntPredicate> findFilter) {
    if (firstLivePeriod >= Tiles.getPeriod(slot)) {
      return;
    }
    for (long period : periods.listKeys(firstLivePeriod, Tiles.getPeriod(slot) - 1)) {
      RowTable table = periods.removeValue(period);
      LongArrayList movedKeys = new LongArrayList();
      table.visitRows(
          0,
          table.getSlotCount(),
          row -> {
            long key = table.getKey(row);
            if (findFilter.apply(Area.getKeyTile(key)) instanceof IntPredicate isRetained) {
              buckets.purgeBucket(table.getWords(), row, isRetained.negate());
              if (!buckets.isEmpty(table.getWords(), row)) {
                RowTable retained = periods.getOrCreateValue(period);
                int newRow = retained.getOrCreateRow(key);
                System.arraycopy(
                    table.getWords(), row, retained.getWords(), newRow, Buckets.ROW_SIZE);
                movedKeys.addLong(key);
              }
            }
          });
      movedKeys.forEachOrderedLong(table::removeRow);
      evictedPeriods.add(table);
    }
    firstLivePeriod = Tiles.getPeriod(slot);
  }

  /**
   * Drops the periods that end at or before {@code slot}. Each call frees a little of their memory,
   * and at least as many buckets as the entries since the last call can have created.
   */
  public void evictBefore(long slot) {
    firstLivePeriod = Math.max(firstLivePeriod, Tiles.getPeriod(slot));
    while (periods.getFirstKey() < Tiles.getPeriod(slot)) {
      evictedPeriods.add(periods.removeValue(periods.getFirstKey()));
    }
    long remainingCount = SLOTS_FREED_PER_CALL + SLOTS_FREED_PER_ENTRY * addedEntryCount;
    addedEntryCount = 0;
    while (remainingCount > 0 && !evictedPeriods.isEmpty()) {
      RowTable table = evictedPeriods.getFirst();
      int endSlot = (int) Math.min(freedSlotCount + remainingCount, table.getSlotCount());
      table.visitRows(freedSlotCount, endSlot, row -> buckets.freeBucket(table.getWords(), row));
      remainingCount -= endSlot - freedSlotCount;
      freedSlotCount = endSlot % table.getSlotCount();
      if (freedSlotCount == 0) {
        evictedPeriods.removeFirst().freeTable();
      }
    }
  }

  /** Starts to free the entries of all removed plans. */
  public void startCompaction() {
    compactor.startPass(listPeriods(Long.MIN_VALUE, Long.MAX_VALUE));
  }

  /** Does a little of a started compaction, and returns whether more remains. */
  public boolean continueCompaction() {
    return compactor.continuePass();
  }

  /** Continues a started compaction far enough to keep up with a copy of {@code entryCount}. */
  public void compactForEntries(long entryCount) {
    long remainingCount = entryCount;
    while (remainingCount > 0 && compactor.continuePass()) {
      remainingCount -= COPIED_ENTRIES_PER_COMPACTION_CALL;
    }
  }

  private EntryCursor openCursor(Area filter, boolean shouldPurge) {
    RowTable table = getPeriod(filter.getPeriod());
    return cursor.openBucket(
        table.getWords(), table.findRow(filter.getBucketKey()), filter, shouldPurge);
  }

  private static void visitSelectedBuckets(
      RowTable table, LongPredicate isSelectedTile, BucketVisitor visitor) {
    table.visitRows(
        0,
        table.getSlotCount(),
        row -> {
          long tile = Area.getKeyTile(table.getKey(row));
          if (isSelectedTile.test(tile)) {
            visitor.visitBucket(tile, Area.getKeyBand(table.getKey(row)));
          }
        });
  }

  private RowTable getPeriod(long period) {
    RowTable table = periods.findValue(period);
    return table == null ? emptyPeriod : table;
  }

  private static long createHeader(Area area, int handle, TileFootprint footprint) {
    return Entries.createHeader(area.getTile(), handle, footprint.noiseDb(), footprint.units());
  }
}
