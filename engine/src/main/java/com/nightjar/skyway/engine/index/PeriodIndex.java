package com.nightjar.skyway.engine.index;

import static com.nightjar.skyway.engine.index.EntryCursor.BLOCK_HEADER_SIZE;
import static com.nightjar.skyway.engine.index.EntryCursor.createBlockHeader;
import static com.nightjar.skyway.engine.index.EntryCursor.getBlockCapacity;
import static com.nightjar.skyway.engine.index.EntryCursor.getBlockSize;
import static com.nightjar.skyway.engine.index.EntryCursor.getEntrySize;
import static com.nightjar.skyway.engine.index.EntryCursor.getNextBlock;
import static com.nightjar.skyway.engine.index.SlicedCounters.PLANE_SIZE;
import static com.nightjar.skyway.engine.index.WordArena.NULL;

import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.PlanValidator;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The buckets of one period. They share an arena, so eviction drops the period as a whole.
 *
 * <p>A <em>small</em> bucket is one block, which moves when it grows; its counters are computed by
 * a scan. A <em>large</em> bucket is a chain of blocks with a summary that holds its counters. An
 * entry removed from the middle of a chain leaves the counters at once, and the chain at its next
 * compaction. A bucket's word in the table is its summary's address and its first block's address.
 */
final class PeriodIndex {
  private static final int MAX_SMALL_BLOCK_SIZE = 64;
  private static final int MIN_CHAINED_BLOCK_SIZE = 16;
  private static final int BLOCK_SIZE_STEP = 8;
  private static final int CACHE_LINE_SIZE = 8;

  /** A small bucket's counters need at most this many planes. */
  private static final int SCRATCH_PLANE_COUNT =
      SlicedCounters.getPlaneCount((long) MAX_SMALL_BLOCK_SIZE * PlanValidator.MAX_UNITS);

  /** The work that one removal adds to the debt. A compaction is due when it exceeds the size. */
  private static final int REMOVAL_DEBT = 4;

  // The words of a summary.
  private static final int LAST_BLOCK = 0;
  private static final int PLANE_COUNT = 1;
  private static final int ENTRY_COUNT = 2;
  private static final int ENERGY = 3;
  private static final int DEBT = 4;
  private static final int PLANES = 5;

  private final BucketTable table = new BucketTable();
  private final WordArena arena = new WordArena();
  private final EntryCursor cursor = new EntryCursor(arena);
  private final IntPredicate isRemoved;
  private final SlicedCounters counters;
  private final long[] scratchWords;

  /** All periods share {@code counters} and {@code scratchWords}. */
  PeriodIndex(IntPredicate isRemoved, SlicedCounters counters, long[] scratchWords) {
    this.isRemoved = isRemoved;
    this.counters = counters;
    this.scratchWords = scratchWords;
  }

  static long[] createScratchWords() {
    return new long[SCRATCH_PLANE_COUNT * PLANE_SIZE];
  }

  BucketTable getTable() {
    return table;
  }

  long getByteCount() {
    return table.getByteCount() + arena.getByteCount();
  }

  /** Reads the first word of the bucket's summary, or of its only block. */
  long prefetchHeader(long bucket) {
    int summary = getSummary(bucket);
    return arena.getWord(summary == NULL ? getFirstBlock(bucket) : summary);
  }

  /** Reads one word in each cache line that adding an entry to the bucket reads. */
  long prefetchBody(long bucket) {
    int summary = getSummary(bucket);
    int address = summary == NULL ? getFirstBlock(bucket) : summary;
    long[] words = arena.getChunk(address);
    int offset = WordArena.getOffset(address);
    int size =
        summary == NULL
            ? getBlockSize(words[offset])
            : PLANES + (int) words[offset + PLANE_COUNT] * PLANE_SIZE;
    long sum = summary == NULL ? 0 : arena.getWord((int) words[offset + LAST_BLOCK]);
    for (int index = size - 1; index > 0; index -= CACHE_LINE_SIZE) {
      sum += words[offset + index];
    }
    return sum;
  }

  void addEntry(Area area, int handle, int units, int noiseDb) {
    int index = table.getOrCreateBucket(area.getTile(), area.getLayer());
    int firstBlock = getFirstBlock(table.getValue(index));
    int summary = getSummary(table.getValue(index));
    int entrySize = getEntrySize(area.getSlotMask());
    if (summary == NULL) {
      int size = firstBlock == NULL ? BLOCK_HEADER_SIZE : getBlockSize(arena.getWord(firstBlock));
      if (size + entrySize > MAX_SMALL_BLOCK_SIZE) {
        summary = createSummary(firstBlock);
      } else if (firstBlock == NULL || !hasRoom(firstBlock, entrySize)) {
        firstBlock = moveBlock(firstBlock, size, size + entrySize);
      }
    }
    int block = firstBlock;
    if (summary != NULL) {
      summary = addToSummary(summary, area, units, noiseDb);
      block = reserveRoom(summary, entrySize);
    }
    writeEntry(
        block, area, EntryCursor.createEntryHeader(handle, noiseDb, units, area.getSlotMask()));
    table.setValue(index, (long) summary << Integer.SIZE | firstBlock);
  }

  void removeEntry(Area area, int handle, int units, int noiseDb) {
    long bucket = findBucket(area.getTile(), area.getLayer());
    int summary = getSummary(bucket);
    int block = summary == NULL ? getFirstBlock(bucket) : getField(summary, LAST_BLOCK);
    boolean isDeleted = deleteEntry(block, handle);
    if (summary != NULL) {
      wrapCounters(summary);
      addToCounters(area, -units);
      addToField(summary, ENTRY_COUNT, -1);
      addToField(summary, ENERGY, -Noise.getEnergy(noiseDb));
      addToField(summary, DEBT, isDeleted ? 0 : REMOVAL_DEBT);
      compactIfDue(bucket);
    }
  }

  /** Returns counters that are valid for the resources of {@code area}. */
  SlicedCounters readCounters(Area area) {
    long bucket = findBucket(area.getTile(), area.getLayer());
    if (getSummary(bucket) == NULL) {
      computeCounters(getFirstBlock(bucket), area);
    } else {
      wrapCounters(getSummary(bucket));
    }
    return counters;
  }

  /** Returns the sum of the noise energies of all entries of a bucket, saturated. */
  long getTotalEnergy(long tile, int layer) {
    long bucket = findBucket(tile, layer);
    int summary = getSummary(bucket);
    if (summary == NULL) {
      return sumEnergy(getFirstBlock(bucket));
    }
    long maxEntryCount = Long.MAX_VALUE / Noise.getEnergy(Noise.MAX_DECIBELS);
    return getField(summary, ENTRY_COUNT) > maxEntryCount
        ? Long.MAX_VALUE
        : arena.getWord(summary + ENERGY);
  }

  EntryCursor openCursor(long tile, int layer) {
    return cursor.moveToBlock(getFirstBlock(findBucket(tile, layer)));
  }

  void addDebt(long tile, int layer, int skippedCount) {
    long bucket = findBucket(tile, layer);
    if (getSummary(bucket) != NULL) {
      addToField(getSummary(bucket), DEBT, skippedCount);
      compactIfDue(bucket);
    }
  }

  private static int getFirstBlock(long bucket) {
    return (int) bucket;
  }

  private static int getSummary(long bucket) {
    return (int) (bucket >>> Integer.SIZE);
  }

  long findBucket(long tile, int layer) {
    int index = table.findBucket(tile, layer);
    return index == BucketTable.MISSING ? 0 : table.getValue(index);
  }

  private int getField(int summary, int field) {
    return (int) arena.getWord(summary + field);
  }

  private void addToField(int summary, int field, long difference) {
    arena.setWord(summary + field, arena.getWord(summary + field) + difference);
  }

  private boolean hasRoom(int block, int entrySize) {
    long header = arena.getWord(block);
    return getBlockSize(header) + entrySize <= getBlockCapacity(header);
  }

  /** Copies a small bucket's block, which may be null, to one of at least {@code minCapacity}. */
  private int moveBlock(int block, int size, int minCapacity) {
    int step = minCapacity <= BLOCK_SIZE_STEP ? BLOCK_SIZE_STEP / 2 : BLOCK_SIZE_STEP;
    int capacity = Math.ceilDiv(minCapacity, step) * step;
    int newBlock = arena.allocateRun(capacity);
    if (block != NULL) {
      arena.copyWords(block, newBlock, size);
      arena.freeRun(block, getBlockCapacity(arena.getWord(block)));
    }
    arena.setWord(newBlock, createBlockHeader(NULL, capacity, size));
    return newBlock;
  }

  /** Returns the last block of a chain, which has room. It reuses what small buckets have freed. */
  private int reserveRoom(int summary, int entrySize) {
    int lastBlock = getField(summary, LAST_BLOCK);
    if (hasRoom(lastBlock, entrySize)) {
      return lastBlock;
    }
    int capacity = MAX_SMALL_BLOCK_SIZE;
    while (capacity >= MIN_CHAINED_BLOCK_SIZE && !arena.hasFreeRun(capacity)) {
      capacity -= BLOCK_SIZE_STEP;
    }
    capacity = capacity < MIN_CHAINED_BLOCK_SIZE ? MAX_SMALL_BLOCK_SIZE : capacity;
    int block = arena.allocateRun(capacity);
    arena.setWord(block, createBlockHeader(NULL, capacity, BLOCK_HEADER_SIZE));
    updateBlockHeader(lastBlock, block, getBlockSize(arena.getWord(lastBlock)));
    arena.setWord(summary + LAST_BLOCK, block);
    return block;
  }

  private void updateBlockHeader(int block, int nextBlock, int size) {
    arena.setWord(
        block, createBlockHeader(nextBlock, getBlockCapacity(arena.getWord(block)), size));
  }

  private void writeEntry(int block, Area area, long entryHeader) {
    long[] words = arena.getChunk(block);
    int blockOffset = WordArena.getOffset(block);
    int offset = blockOffset + getBlockSize(words[blockOffset]);
    words[offset++] = entryHeader;
    for (int rest = area.getSlotMask(); rest != 0; rest &= rest - 1) {
      words[offset++] = area.getMask(Integer.numberOfTrailingZeros(rest));
    }
    updateBlockHeader(block, NULL, offset - blockOffset);
  }

  /** Deletes the entry of {@code handle} from the last block of a bucket, if it is there. */
  private boolean deleteEntry(int block, int handle) {
    for (cursor.moveToBlock(block); cursor.advanceEntry(); ) {
      if (cursor.getHandle() == handle) {
        int entrySize = getEntrySize(cursor.getSlotMask());
        int newSize = getBlockSize(arena.getWord(block)) - entrySize;
        int address = cursor.getAddress();
        arena.copyWords(address + entrySize, address, block + newSize - address);
        updateBlockHeader(block, NULL, newSize);
        return true;
      }
    }
    return false;
  }

  private long sumEnergy(int block) {
    long energy = 0;
    for (cursor.moveToBlock(block); cursor.advanceEntry(); ) {
      energy += Noise.getEnergy(cursor.getNoiseDb());
    }
    return energy;
  }

  /** Counts a small bucket in the scratch words, within {@code area} unless that is null. */
  private int computeCounters(int block, @Nullable Area area) {
    int slotMask = area == null ? -1 : area.getSlotMask();
    int planeCount = 0;
    long totalUnits = 0;
    counters.wrapWords(scratchWords, 0, 0);
    for (cursor.moveToBlock(block); cursor.advanceEntry(); ) {
      if (area != null && !cursor.overlapsArea(area)) {
        continue;
      }
      totalUnits += cursor.getUnits();
      for (; totalUnits >>> planeCount != 0; planeCount++) {
        Arrays.fill(scratchWords, planeCount * PLANE_SIZE, (planeCount + 1) * PLANE_SIZE, 0);
        counters.wrapWords(scratchWords, 0, planeCount + 1);
      }
      for (int rest = cursor.getSlotMask() & slotMask; rest != 0; rest &= rest - 1) {
        int slotOffset = Integer.numberOfTrailingZeros(rest);
        counters.addValue(slotOffset, cursor.getMask(slotOffset), cursor.getUnits());
      }
    }
    return planeCount;
  }

  private int createSummary(int block) {
    computeCounters(block, null);
    long maximum = 0;
    for (int slotOffset = 0; slotOffset < PLANE_SIZE; slotOffset++) {
      maximum = Math.max(maximum, counters.findMaximum(slotOffset, -1L));
    }
    int planeCount = SlicedCounters.getPlaneCount(maximum);
    int summary = arena.allocateRun(PLANES + planeCount * PLANE_SIZE);
    int entryCount = 0;
    for (cursor.moveToBlock(block); cursor.advanceEntry(); ) {
      entryCount++;
    }
    arena.setWord(summary + LAST_BLOCK, block);
    arena.setWord(summary + PLANE_COUNT, planeCount);
    arena.setWord(summary + ENTRY_COUNT, entryCount);
    arena.setWord(summary + ENERGY, sumEnergy(block));
    arena.setWord(summary + DEBT, 0);
    int planesOffset = WordArena.getOffset(summary) + PLANES;
    System.arraycopy(
        scratchWords, 0, arena.getChunk(summary), planesOffset, planeCount * PLANE_SIZE);
    return summary;
  }

  /** Counts a new entry, and returns the summary's address, which changes if it needs a plane. */
  private int addToSummary(int oldSummary, Area area, int units, int noiseDb) {
    wrapCounters(oldSummary);
    long maximum = 0;
    for (int rest = area.getSlotMask(); rest != 0; rest &= rest - 1) {
      int slotOffset = Integer.numberOfTrailingZeros(rest);
      maximum = Math.max(maximum, counters.findMaximum(slotOffset, area.getMask(slotOffset)));
    }
    int planeCount = SlicedCounters.getPlaneCount(maximum + units);
    int summary =
        planeCount > getField(oldSummary, PLANE_COUNT)
            ? growSummary(oldSummary, planeCount)
            : oldSummary;
    addToCounters(area, units);
    addToField(summary, ENTRY_COUNT, 1);
    addToField(summary, ENERGY, Noise.getEnergy(noiseDb));
    return summary;
  }

  private int growSummary(int oldSummary, int planeCount) {
    int oldSize = PLANES + getField(oldSummary, PLANE_COUNT) * PLANE_SIZE;
    int size = PLANES + planeCount * PLANE_SIZE;
    int summary = arena.allocateRun(size);
    arena.copyWords(oldSummary, summary, oldSize);
    arena.freeRun(oldSummary, oldSize);
    int offset = WordArena.getOffset(summary);
    Arrays.fill(arena.getChunk(summary), offset + oldSize, offset + size, 0);
    arena.setWord(summary + PLANE_COUNT, planeCount);
    wrapCounters(summary);
    return summary;
  }

  private void wrapCounters(int summary) {
    counters.wrapWords(
        arena.getChunk(summary),
        WordArena.getOffset(summary) + PLANES,
        getField(summary, PLANE_COUNT));
  }

  private void addToCounters(Area area, int units) {
    for (int rest = area.getSlotMask(); rest != 0; rest &= rest - 1) {
      int slotOffset = Integer.numberOfTrailingZeros(rest);
      counters.addValue(slotOffset, area.getMask(slotOffset), units);
    }
  }

  /** Moves the remaining entries toward the start of the chain. No entry moves forward. */
  private void compactIfDue(long bucket) {
    int summary = getSummary(bucket);
    if (getField(summary, DEBT) <= getField(summary, ENTRY_COUNT)) {
      return;
    }
    int block = getFirstBlock(bucket);
    int size = BLOCK_HEADER_SIZE;
    for (cursor.moveToBlock(block); cursor.advanceEntry(); ) {
      if (!isRemoved.test(cursor.getHandle())) {
        int entrySize = getEntrySize(cursor.getSlotMask());
        while (size + entrySize > getBlockCapacity(arena.getWord(block))) {
          int nextBlock = getNextBlock(arena.getWord(block));
          updateBlockHeader(block, nextBlock, size);
          block = nextBlock;
          size = BLOCK_HEADER_SIZE;
        }
        arena.copyWords(cursor.getAddress(), block + size, entrySize);
        size += entrySize;
      }
    }
    for (int unused = getNextBlock(arena.getWord(block)); unused != NULL; ) {
      long header = arena.getWord(unused);
      arena.freeRun(unused, getBlockCapacity(header));
      unused = getNextBlock(header);
    }
    updateBlockHeader(block, NULL, size);
    arena.setWord(summary + LAST_BLOCK, block);
    arena.setWord(summary + DEBT, 0);
  }
}
