package com.nightjar.skyway.engine.index;

import static com.nightjar.skyway.engine.index.WordArena.NULL;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;

/**
 * The buckets of one period, which are evicted together.
 *
 * <p>A small bucket is one run of {@link Entries} that moves when it grows, and its counters are
 * computed by a scan. Its word in the table holds the run's capacity, size and address. When it
 * outgrows the longest run it becomes a {@link LargeBucket}, and its word is the complement of that
 * object's index. The {@link LaneSums} of a small bucket follow its word.
 */
final class PeriodIndex {
  /** The buffers with which all periods read their buckets, one at a time. */
  record Buffers(EntryCursor cursor, UnitCounter unitCounter, SlicedCounters counters) {}

  private static final int MAX_SMALL_SIZE = WordArena.MAX_RUN_SIZE;
  private static final int SIZE_SHIFT = 32;
  private static final int CAPACITY_SHIFT = 48;
  private static final int SIZE_MASK = 0xffff;
  private static final int CACHE_LINE_SIZE = 8;

  /** Each doubling of a run's capacity takes 2^this steps. */
  private static final int GROWTH_BITS = 1;

  private static final int MIN_GROWTH_STEP = 2 * WordArena.SIZE_STEP;
  private static final int BAND_BITS = 4;
  private static final int SLOTS_FREED_PER_CALL = 256;

  /** The offset of the lane sums in a row, after the bucket's word. */
  private static final int LANE_SUMS = 1;

  private final RowTable table = new RowTable(LANE_SUMS + LaneSums.WORD_COUNT);
  private final WordArena arena;
  private final List<LargeBucket> largeBuckets = new ArrayList<>();
  private final IntPredicate isRemoved;
  private final Buffers buffers;
  private long largeByteCount;
  private int freedSlotCount;

  PeriodIndex(WordArena arena, IntPredicate isRemoved, Buffers buffers) {
    this.arena = arena;
    this.isRemoved = isRemoved;
    this.buffers = buffers;
  }

  int getBucketCount() {
    return table.getRowCount();
  }

  void visitBuckets(ReservationIndex.BucketVisitor visitor) {
    table.visitRows(
        0,
        table.getSlotCount(),
        row ->
            visitor.visitBucket(
                table.getKey(row) >>> BAND_BITS, (int) table.getKey(row) & ((1 << BAND_BITS) - 1)));
  }

  long getByteCount() {
    return table.getByteCount() + largeByteCount;
  }

  /** Returns the memory of a few buckets of an evicted period, and whether they were the last. */
  boolean freeBuckets() {
    int startSlot = freedSlotCount;
    freedSlotCount = Math.min(startSlot + SLOTS_FREED_PER_CALL, table.getSlotCount());
    table.visitRows(
        startSlot,
        freedSlotCount,
        row -> {
          long bucket = table.getWord(row);
          if (isLarge(bucket)) {
            BlockChain.freeChain(arena, getLarge(bucket).getFirstBlock());
          } else {
            arena.freeRun(getAddress(bucket), getCapacity(bucket));
          }
        });
    return freedSlotCount == table.getSlotCount();
  }

  /** Returns the word of a bucket. A missing bucket is a small one without entries, and is 0. */
  long findBucket(long tile, int band) {
    int row = table.findRow(createKey(tile, band));
    return row == RowTable.MISSING ? 0 : table.getWord(row);
  }

  /** Reads the bucket's row. */
  long prefetchRow(Area area) {
    return table.prefetchRow(createKey(area.getTile(), area.getBand()));
  }

  /**
   * Returns the word of a bucket, reduced to the part of a small bucket that adding {@code area}
   * touches: all of it if it must move or a lane sum is above {@code maxUnits}, or else its end.
   */
  long findTouchedPart(Area area, long maxUnits) {
    int row = table.findRow(createKey(area.getTile(), area.getBand()));
    if (row == RowTable.MISSING) {
      return 0;
    }
    long bucket = table.getWord(row);
    int entrySize = 1 + area.getLaneCount();
    return isLarge(bucket)
            || getSize(bucket) + entrySize > getCapacity(bucket)
            || LaneSums.findMaximum(table, row + LANE_SUMS, area.getLanes()) > maxUnits
        ? bucket
        : (long) entrySize << SIZE_SHIFT | (getAddress(bucket) + getSize(bucket));
  }

  /** Starts to read a bucket, so that {@link #prefetchRest} finds its address translated. */
  long prefetchStart(long bucket) {
    return isLarge(bucket) ? getLarge(bucket).getFirstBlock() : arena.getWord(getAddress(bucket));
  }

  /** Reads one word in each cache line that adding {@code area} to the bucket reads. */
  long prefetchRest(long bucket, Area area) {
    if (isLarge(bucket)) {
      return getLarge(bucket).prefetchArea(area);
    }
    long[] words = arena.getChunk(getAddress(bucket));
    int offset = WordArena.getOffset(getAddress(bucket));
    long sum = 0;
    for (int index = getSize(bucket) - 1; index > 0; index -= CACHE_LINE_SIZE) {
      sum += words[offset + index];
    }
    return sum;
  }

  /** Appends an entry, and returns an upper bound on the units of each resource of {@code area}. */
  long addEntry(long header, Area area) {
    int row = table.getOrCreateRow(createKey(area.getTile(), area.getBand()));
    long bucket = table.getWord(row);
    long[] laneWords = area.getWords();
    int entrySize = 1 + laneWords.length;
    if (!isLarge(bucket) && getSize(bucket) + entrySize > getCapacity(bucket)) {
      int newSize = getSize(bucket) + entrySize;
      bucket = newSize > MAX_SMALL_SIZE ? convertToLarge(bucket) : moveRun(bucket, newSize);
    }
    if (isLarge(bucket)) {
      table.setWord(row, bucket);
      return addLargeEntry(getLarge(bucket), header, laneWords, 0, laneWords.length);
    }
    long[] words = arena.getChunk(getAddress(bucket));
    int offset = WordArena.getOffset(getAddress(bucket)) + getSize(bucket);
    words[offset] = header;
    System.arraycopy(laneWords, 0, words, offset + 1, laneWords.length);
    table.setWord(row, bucket + ((long) entrySize << SIZE_SHIFT));
    LaneSums.addUnits(table, row + LANE_SUMS, area.getLanes(), Entries.getUnits(header));
    return LaneSums.findMaximum(table, row + LANE_SUMS, area.getLanes());
  }

  /** Removes an entry, unless its bucket is evicted. */
  void removeEntry(long header, Area area) {
    long bucket = findBucket(area.getTile(), area.getBand());
    if (isLarge(bucket)) {
      getLarge(bucket).removeEntry(header, area, buffers.counters(), isRemoved);
      return;
    }
    long[] words = arena.getChunk(getAddress(bucket));
    int startOffset = WordArena.getOffset(getAddress(bucket));
    int entrySize = 1 + area.getLaneCount();
    int lastOffset = startOffset + getSize(bucket) - entrySize;
    for (int offset = lastOffset; offset >= startOffset; offset--) {
      if (words[offset] == header) {
        System.arraycopy(words, offset + entrySize, words, offset, lastOffset - offset);
        int row = table.findRow(createKey(area.getTile(), area.getBand()));
        table.setWord(row, bucket - ((long) entrySize << SIZE_SHIFT));
        LaneSums.subtractUnits(table, row + LANE_SUMS, area.getLanes(), Entries.getUnits(header));
        return;
      }
    }
  }

  /** Returns counters that are valid for the resources of {@code area}. */
  SlicedCounters readCounters(Area area) {
    long bucket = findBucket(area.getTile(), area.getBand());
    if (isLarge(bucket)) {
      return getLarge(bucket).wrapCounters(buffers.counters());
    }
    UnitCounter counter = buffers.unitCounter();
    counter.startArea(area);
    for (EntryCursor entry = openCursor(bucket, area); entry.advanceEntry(); ) {
      counter.addEntry(entry);
    }
    return counter.getCounters();
  }

  /** Returns the sum of the noise energies of all entries of a bucket, saturated. */
  long getTotalEnergy(long tile, int band) {
    long bucket = findBucket(tile, band);
    if (isLarge(bucket)) {
      return getLarge(bucket).getTotalEnergy();
    }
    long energy = 0;
    for (int index = 0; index < getSize(bucket); index++) {
      long word = arena.getWord(getAddress(bucket) + index);
      energy += Entries.isHeader(word) ? Entries.getEnergy(word) : 0;
    }
    return energy;
  }

  EntryCursor openCursor(long bucket, Area filter) {
    return isLarge(bucket)
        ? buffers.cursor().openWords(filter, NULL, 0, getLarge(bucket).getFirstBlock())
        : buffers.cursor().openWords(filter, getAddress(bucket), getSize(bucket), NULL);
  }

  void addDebt(long bucket, int skippedCount) {
    if (isLarge(bucket)) {
      getLarge(bucket).addDebt(skippedCount, isRemoved);
    }
  }

  private static long createKey(long tile, int band) {
    return tile << BAND_BITS | band;
  }

  static boolean isLarge(long bucket) {
    return bucket < 0;
  }

  private static int getAddress(long bucket) {
    return (int) bucket;
  }

  private static int getSize(long bucket) {
    return (int) (bucket >>> SIZE_SHIFT) & SIZE_MASK;
  }

  private static int getCapacity(long bucket) {
    return (int) (bucket >>> CAPACITY_SHIFT);
  }

  private LargeBucket getLarge(long bucket) {
    return largeBuckets.get((int) ~bucket);
  }

  private long addLargeEntry(
      LargeBucket large, long header, long[] words, int startOffset, int endOffset) {
    largeByteCount -= large.getByteCount();
    long peakUnits = large.addEntry(header, words, startOffset, endOffset, buffers.counters());
    largeByteCount += large.getByteCount();
    return peakUnits;
  }

  private long moveRun(long bucket, int minCapacity) {
    int step = Math.max(MIN_GROWTH_STEP, Integer.highestOneBit(minCapacity) >>> GROWTH_BITS);
    int capacity = (minCapacity + step - 1) & -step;
    int address = arena.allocateRun(capacity);
    arena.copyWords(getAddress(bucket), address, getSize(bucket));
    arena.freeRun(getAddress(bucket), getCapacity(bucket));
    return (long) capacity << CAPACITY_SHIFT | (long) getSize(bucket) << SIZE_SHIFT | address;
  }

  private long convertToLarge(long bucket) {
    LargeBucket large = new LargeBucket(arena);
    long[] words = arena.getChunk(getAddress(bucket));
    int headerOffset = WordArena.getOffset(getAddress(bucket));
    int endOffset = headerOffset + getSize(bucket);
    for (int offset = headerOffset + 1; offset <= endOffset; offset++) {
      if (offset == endOffset || Entries.isHeader(words[offset])) {
        addLargeEntry(large, words[headerOffset], words, headerOffset + 1, offset);
        headerOffset = offset;
      }
    }
    arena.freeRun(getAddress(bucket), getCapacity(bucket));
    largeBuckets.add(large);
    return ~(largeBuckets.size() - 1);
  }
}
