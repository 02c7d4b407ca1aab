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
 * object's index.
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
  private static final int GROWTH_BITS = 2;

  private final BucketTable table = new BucketTable();
  private final WordArena arena;
  private final List<LargeBucket> largeBuckets = new ArrayList<>();
  private final IntPredicate isRemoved;
  private final Buffers buffers;

  PeriodIndex(WordArena arena, IntPredicate isRemoved, Buffers buffers) {
    this.arena = arena;
    this.isRemoved = isRemoved;
    this.buffers = buffers;
  }

  BucketTable getTable() {
    return table;
  }

  long getByteCount() {
    return table.getByteCount() + largeBuckets.stream().mapToLong(LargeBucket::getByteCount).sum();
  }

  /** Returns the memory of all buckets to the arena. The period is not used again. */
  void freeBuckets() {
    table.visitBuckets((tile, band) -> {
      long bucket = findBucket(tile, band);
      if (isLarge(bucket)) {
        BlockChain.freeChain(arena, getLarge(bucket).getFirstBlock());
      } else {
        arena.freeRun(getAddress(bucket), getCapacity(bucket));
      }
    });
  }

  /** Returns the word of a bucket. A missing bucket is a small one without entries. */
  long findBucket(long tile, int band) {
    int index = table.findBucket(tile, band);
    return index == BucketTable.MISSING ? 0 : table.getValue(index);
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

  void addEntry(long header, Area area) {
    int index = table.getOrCreateBucket(area.getTile(), area.getBand());
    long bucket = table.getValue(index);
    long[] laneWords = area.getWords();
    int entrySize = 1 + laneWords.length;
    if (!isLarge(bucket) && getSize(bucket) + entrySize > getCapacity(bucket)) {
      int newSize = getSize(bucket) + entrySize;
      bucket = newSize > MAX_SMALL_SIZE ? convertToLarge(bucket) : moveRun(bucket, newSize);
    }
    if (isLarge(bucket)) {
      getLarge(bucket).addEntry(header, laneWords, 0, laneWords.length, buffers.counters());
    } else {
      long[] words = arena.getChunk(getAddress(bucket));
      int offset = WordArena.getOffset(getAddress(bucket)) + getSize(bucket);
      words[offset] = header;
      System.arraycopy(laneWords, 0, words, offset + 1, laneWords.length);
      bucket += (long) entrySize << SIZE_SHIFT;
    }
    table.setValue(index, bucket);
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
        int index = table.findBucket(area.getTile(), area.getBand());
        table.setValue(index, bucket - ((long) entrySize << SIZE_SHIFT));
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

  private static boolean isLarge(long bucket) {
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

  private long moveRun(long bucket, int minCapacity) {
    int step = Math.max(WordArena.SIZE_STEP, Integer.highestOneBit(minCapacity) >>> GROWTH_BITS);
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
        large.addEntry(words[headerOffset], words, headerOffset + 1, offset, buffers.counters());
        headerOffset = offset;
      }
    }
    arena.freeRun(getAddress(bucket), getCapacity(bucket));
    largeBuckets.add(large);
    return ~(largeBuckets.size() - 1);
  }
}
