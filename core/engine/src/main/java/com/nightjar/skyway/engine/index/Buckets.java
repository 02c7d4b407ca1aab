package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The operations on a bucket, which is the words from {@code row} on in the array {@code rows}.
 *
 * <p>Its first word is the <em>open run</em>, to which {@link Entries} are appended. A small bucket
 * has only that run, which moves when it grows, and then its {@link LaneBounds}. A large bucket has
 * the sign bit in that word. It keeps exact counters, so that the guard does not scan it, and seals
 * a full run instead of moving it. No entry spans two runs.
 *
 * <p>The entry of a removed plan may stay, and count, until a scan meets it.
 */
final class Buckets {
  /** Its resource mask is a superset of the resources under a short constraint. */
  private static final int CONSTRAINED_MASK = 1 + LaneBounds.WORD_COUNT;

  static final int ROW_SIZE = CONSTRAINED_MASK + 1;

  /** Also a small bucket's limit, which is about the size of a large bucket's counters. */
  static final int MAX_RUN_SIZE = 256;

  /**
   * The limit of a small bucket whose loads are too high for a recount, so that each entry needs a
   * scan. Entries with more units need wider counters, so they raise it.
   */
  private static final int MAX_SCANNED_SIZE = 96;

  /** A shorter run is scanned for one area only, which costs less than a recount saves. */
  private static final int MIN_RECOUNTED_SIZE = 48;

  private static final long LARGE_FLAG = Long.MIN_VALUE;
  private static final int LANE_BOUNDS = 1;

  // The other words of a large bucket.
  /** A run whose size is the scale of the counters. */
  private static final int COUNTERS = 1;

  /** A superset of the lanes in the open run. */
  private static final int OPEN_LANES = 2;

  private static final int ENERGY = 3;
  private static final int DIRECTORY = 4;

  /** A sum of energies that reaches it stays there. */
  private static final long SATURATED_ENERGY = Long.MAX_VALUE / 2;

  /** Each doubling of a small run's capacity takes 2^this steps. */
  private static final int GROWTH_BITS = 1;

  private static final int PREFETCHED_RUN_COUNT = 16;

  /** The capacity of a large bucket's first runs, which holds any entry, and of its later ones. */
  private static final int SHORT_RUN_SIZE = 72;

  private static final int LONG_RUN_SIZE = 128;
  private static final int SHORT_RUN_COUNT = 4;

  private final WordArena arena;
  private final IntPredicate isRemoved;
  private final LoadCounters counters = new LoadCounters();

  private final BucketRecounter recounter = new BucketRecounter();
  private final RunDirectories directories;

  // By the index of an entry in the run that is being purged.
  private final int[] headerOffsets = new int[MAX_RUN_SIZE];
  private final boolean[] areRemoved = new boolean[MAX_RUN_SIZE];

  Buckets(WordArena arena, IntPredicate isRemoved) {
    this.arena = arena;
    directories = new RunDirectories(arena);
    this.isRemoved = isRemoved;
  }

  static boolean isLarge(long[] rows, int row) {
    return rows[row] < 0;
  }

  static boolean mayHaveEntry(long[] rows, int row, long lanes) {
    return isLarge(rows, row) || LaneBounds.findMaximum(rows, row + LANE_BOUNDS, lanes) > 0;
  }

  static long getConstrainedMask(long[] rows, int row) {
    return Boxes.getMask(rows[row + CONSTRAINED_MASK]);
  }

  static void markConstraint(long[] rows, int row, long mask) {
    rows[row + CONSTRAINED_MASK] |= mask;
  }

  /**
   * Returns the highest of the {@link LaneBounds} if they are for {@code hub}, or else unbounded.
   */
  static long findLaneBound(long[] rows, int row, long lanes, int hub) {
    return !isLarge(rows, row) && LaneBounds.getHub(rows, row + LANE_BOUNDS) == hub
        ? LaneBounds.findMaximum(rows, row + LANE_BOUNDS, lanes)
        : LaneBounds.UNBOUNDED;
  }

  /** Lowers the bounds of a small bucket and returns its counters, unless a scan costs less. */
  @Nullable LoadCounters recountBucket(long[] rows, int row, int hub) {
    long run = rows[row];
    int offset = WordArena.getOffset(Runs.getAddress(run));
    return Runs.getSize(run) < MIN_RECOUNTED_SIZE
        ? null
        : recounter.recountEntries(
            arena.getChunk(Runs.getAddress(run)),
            offset,
            offset + Runs.getSize(run),
            rows,
            row + LANE_BOUNDS,
            hub);
  }

  /** Returns an upper bound on the units of each resource, without a scan. */
  long getMaxUnits(long[] rows, int row) {
    return isLarge(rows, row)
        ? getCounters(rows, row).findMaximum()
        : LaneBounds.findMaxUnits(rows, row + LANE_BOUNDS, -1L, -1L);
  }

  /**
   * Queues the prefetches for appending {@code area}.
   *
   * @param maxUnits the highest lane bound at which the caller will not scan a small bucket
   */
  void prefetchAppend(long[] rows, int row, Area area, long maxUnits) {
    long run = rows[row];
    boolean hasSpace = Runs.hasSpace(run, 1 + area.getBoxCount());
    if (isLarge(rows, row)) {
      prefetchCounters(rows[row + COUNTERS], area.getUnionMask());
    } else if (!hasSpace
        || LaneBounds.findMaximum(rows, row + LANE_BOUNDS, area.getLanes()) > maxUnits) {
      arena.prefetchRun(run);
    }
    if (hasSpace) {
      arena.prefetchWords(Runs.getAddress(run) + Runs.getSize(run), area.getBoxCount());
    }
  }

  private void prefetchCounters(long counterRun, long mask) {
    int scale = Runs.getSize(counterRun);
    for (long rest = mask; rest != 0; rest &= (rest - 1) & ~Long.highestOneBit(rest)) {
      int firstIndex = Long.numberOfTrailingZeros(rest);
      int lastIndex = Long.SIZE - 1 - Long.numberOfLeadingZeros(rest);
      arena.prefetchWords(
          Runs.getAddress(counterRun) + (firstIndex << scale), (lastIndex - firstIndex) << scale);
    }
  }

  /** Appends an entry, and returns an upper bound on the units of each resource of {@code area}. */
  long addEntry(long[] rows, int row, long header, Area area) {
    long lanes = area.getLanes();
    int boxCount = area.getBoxCount();
    if (!Runs.hasSpace(rows[row], 1 + boxCount)) {
      makeSpace(rows, row, 1 + boxCount, Entries.getUnits(header));
    }
    long run = rows[row];
    long[] words = arena.getChunk(Runs.getAddress(run));
    int offset = WordArena.getOffset(Runs.getAddress(run)) + Runs.getSize(run);
    words[offset] = header;
    System.arraycopy(area.getBoxes(), 0, words, offset + 1, boxCount);
    rows[row] = Runs.addSize(run, 1 + boxCount);
    if (isLarge(rows, row)) {
      rows[row + OPEN_LANES] |= lanes;
      return countArea(rows, row, header, area);
    }
    LaneBounds.addUnits(rows, row + LANE_BOUNDS, lanes, Entries.getUnits(header));
    return LaneBounds.findMaxUnits(rows, row + LANE_BOUNDS, area.getUnionMask(), lanes);
  }

  /** Appends the entries in [startOffset, endOffset) of {@code words}. */
  void addEntries(long[] rows, int row, long[] words, int startOffset, int endOffset) {
    for (int offset = startOffset; offset < endOffset; ) {
      if (!isLarge(rows, row) && !Runs.hasSpace(rows[row], endOffset - offset)) {
        makeSpace(rows, row, endOffset - offset, Entries.getUnits(words[offset]));
      }
      long run = rows[row];
      int limitOffset = Math.min(endOffset, offset + Runs.getCapacity(run) - Runs.getSize(run));
      while (limitOffset < endOffset && !Entries.isHeader(words[limitOffset])) {
        limitOffset--;
      }
      if (limitOffset == offset) {
        sealRun(rows, row);
        continue;
      }
      int address = Runs.getAddress(run) + Runs.getSize(run);
      System.arraycopy(
          words,
          offset,
          arena.getChunk(address),
          WordArena.getOffset(address),
          limitOffset - offset);
      rows[row] = Runs.addSize(run, limitOffset - offset);
      countEntries(rows, row, words, offset, limitOffset);
      offset = limitOffset;
    }
  }

  /** Removes an entry if it is in the open run. */
  void removeEntry(long[] rows, int row, long header, int entrySize) {
    long run = rows[row];
    long[] words = arena.getChunk(Runs.getAddress(run));
    int startOffset = WordArena.getOffset(Runs.getAddress(run));
    int lastOffset = startOffset + Runs.getSize(run) - entrySize;
    for (int offset = lastOffset; offset >= startOffset; offset--) {
      if (words[offset] == header) {
        rows[row] = cutEntry(rows, row, run, offset, entrySize);
        return;
      }
    }
  }

  /** Returns the index of the open run, which follows the sealed ones. */
  int getOpenRunIndex(long[] rows, int row) {
    return isLarge(rows, row) ? RunDirectories.getRunCount(rows[row + DIRECTORY]) : 0;
  }

  /**
   * Returns the first index from {@code startIndex} on of a sealed run that may have one of {@code
   * lanes}, or else that of the open run.
   */
  int findRunIndex(long[] rows, int row, int startIndex, long lanes) {
    return isLarge(rows, row)
        ? directories.findRunIndex(rows[row + DIRECTORY], startIndex, lanes)
        : 0;
  }

  /**
   * Loads some runs of a large bucket that may have one of {@code lanes}, so that their cache
   * misses overlap. Returns the index after the last.
   */
  int prefetchRuns(long[] rows, int row, int startIndex, long lanes) {
    int openIndex = getOpenRunIndex(rows, row);
    int index = startIndex;
    for (int count = 0; count < PREFETCHED_RUN_COUNT && index <= openIndex; count++) {
      index = findRunIndex(rows, row, index, lanes);
      arena.prefetchRun(getRun(rows, row, index++));
    }
    arena.flushPrefetches();
    return index;
  }

  long getRun(long[] rows, int row, int runIndex) {
    return runIndex == getOpenRunIndex(rows, row)
        ? rows[row]
        : directories.getRun(rows[row + DIRECTORY], runIndex);
  }

  /**
   * Drops the entries of removed plans from a run. A sealed run that becomes empty is freed, and
   * the next run takes its index. Returns whether that happened.
   */
  boolean purgeRun(long[] rows, int row, int runIndex) {
    return purgeRun(rows, row, runIndex, isRemoved);
  }

  /** Tests the handle of every entry, and drops those that {@code isDropped} accepts. */
  void purgeBucket(long[] rows, int row, IntPredicate isDropped) {
    for (int runIndex = getOpenRunIndex(rows, row); runIndex >= 0; runIndex--) {
      purgeRun(rows, row, runIndex, isDropped);
    }
  }

  private boolean purgeRun(long[] rows, int row, int runIndex, IntPredicate isDropped) {
    long run = getRun(rows, row, runIndex);
    long[] words = arena.getChunk(Runs.getAddress(run));
    int startOffset = WordArena.getOffset(Runs.getAddress(run));
    int endOffset = startOffset + Runs.getSize(run);
    int entryCount = Entries.listHeaders(words, startOffset, endOffset, headerOffsets);
    // A short loop reads the plans' rows, so that their cache misses overlap.
    for (int index = 0; index < entryCount; index++) {
      areRemoved[index] = isDropped.test(Entries.getHandle(words[headerOffsets[index]]));
    }
    for (int index = entryCount - 1; index >= 0; index--) {
      if (areRemoved[index]) {
        int entrySize = headerOffsets[index + 1] - headerOffsets[index];
        run = cutEntry(rows, row, run, headerOffsets[index], entrySize);
      }
    }
    if (runIndex == getOpenRunIndex(rows, row)) {
      rows[row] = run;
    } else if (Runs.getSize(run) > 0) {
      directories.setRun(rows[row + DIRECTORY], runIndex, run);
    } else {
      rows[row + DIRECTORY] = directories.removeRun(rows[row + DIRECTORY], runIndex);
      arena.freeRun(run);
      return true;
    }
    return false;
  }

  /** Moves a small bucket that fills at most half of its run to a shorter one. */
  void shrinkBucket(long[] rows, int row) {
    int capacity = getSmallCapacity(Runs.getSize(rows[row]));
    if (!isLarge(rows, row) && capacity > 0 && 2 * capacity <= Runs.getCapacity(rows[row])) {
      moveRun(rows, row, capacity);
    }
  }

  boolean isEmpty(long[] rows, int row) {
    return Runs.getSize(rows[row]) == 0 && getOpenRunIndex(rows, row) == 0;
  }

  /** Returns the counters of a large bucket. The view is valid until the next call. */
  LoadCounters getCounters(long[] rows, int row) {
    return wrapRun(counters, rows[row + COUNTERS]);
  }

  /** Returns an upper bound on the sum of the noise energies of all entries. */
  long getTotalEnergy(long[] rows, int row) {
    if (isLarge(rows, row)) {
      return rows[row + ENERGY];
    }
    long[] words = arena.getChunk(Runs.getAddress(rows[row]));
    int startOffset = WordArena.getOffset(Runs.getAddress(rows[row]));
    long energy = 0;
    for (int offset = startOffset; offset < startOffset + Runs.getSize(rows[row]); offset++) {
      energy += Entries.isHeader(words[offset]) ? Entries.getEnergy(words[offset]) : 0;
    }
    return energy;
  }

  void freeBucket(long[] rows, int row) {
    for (int index = getOpenRunIndex(rows, row); index >= 0; index--) {
      arena.freeRun(getRun(rows, row, index));
    }
    if (isLarge(rows, row)) {
      arena.freeRun(rows[row + COUNTERS]);
      directories.freeDirectory(rows[row + DIRECTORY]);
    }
  }

  private void makeSpace(long[] rows, int row, int entrySize, int units) {
    int minCapacity = Runs.getSize(rows[row]) + entrySize;
    if (!isLarge(rows, row)
        && minCapacity <= MAX_RUN_SIZE
        && (minCapacity <= units * MAX_SCANNED_SIZE
            || LaneBounds.canRecount(rows, row + LANE_BOUNDS))) {
      moveRun(rows, row, getSmallCapacity(minCapacity));
    } else {
      sealRun(rows, row);
    }
  }

  private static int getSmallCapacity(int minCapacity) {
    int step = Math.max(WordArena.SIZE_STEP, Integer.highestOneBit(minCapacity) >>> GROWTH_BITS);
    return (minCapacity + step - 1) & -step;
  }

  private void moveRun(long[] rows, int row, int capacity) {
    long run = rows[row];
    int address = arena.allocateRun(capacity);
    arena.copyWords(Runs.getAddress(run), address, Runs.getSize(run));
    arena.freeRun(run);
    rows[row] = Runs.createRun(address, Runs.getSize(run), capacity);
  }

  private void sealRun(long[] rows, int row) {
    if (!isLarge(rows, row)) {
      convertToLarge(rows, row);
    }
    if (Runs.getSize(rows[row]) > 0) {
      rows[row + DIRECTORY] =
          directories.addRun(rows[row + DIRECTORY], rows[row], rows[row + OPEN_LANES]);
    } else {
      arena.freeRun(rows[row]);
    }
    int capacity = getOpenRunIndex(rows, row) < SHORT_RUN_COUNT ? SHORT_RUN_SIZE : LONG_RUN_SIZE;
    rows[row] = LARGE_FLAG | Runs.createRun(arena.allocateRun(capacity), 0, capacity);
    rows[row + OPEN_LANES] = 0;
  }

  private void convertToLarge(long[] rows, int row) {
    long run = rows[row];
    Arrays.fill(rows, row + 1, row + CONSTRAINED_MASK, 0);
    rows[row] |= LARGE_FLAG;
    rows[row + DIRECTORY] = directories.createDirectory();
    allocateCounters(rows, row, LoadCounters.MIN_SCALE);
    int offset = WordArena.getOffset(Runs.getAddress(run));
    countEntries(
        rows, row, arena.getChunk(Runs.getAddress(run)), offset, offset + Runs.getSize(run));
  }

  /** Adds entries of the open run to the lane bounds or the counters. */
  private void countEntries(long[] rows, int row, long[] words, int startOffset, int endOffset) {
    for (int offset = startOffset; offset < endOffset; ) {
      long header = words[offset++];
      if (!isLarge(rows, row)) {
        long lanes = 0;
        while (offset < endOffset && !Entries.isHeader(words[offset])) {
          lanes |= Boxes.getLanes(words[offset++]);
        }
        LaneBounds.addUnits(rows, row + LANE_BOUNDS, lanes, Entries.getUnits(header));
        continue;
      }
      int units = startCounting(rows, row, header);
      LoadCounters view = getCounters(rows, row);
      for (; offset < endOffset && !Entries.isHeader(words[offset]); offset++) {
        long lanes = Boxes.getLanes(words[offset]);
        rows[row + OPEN_LANES] |= lanes;
        if (view.isOverflowing(view.addValue(Boxes.getMask(words[offset]), lanes, units), units)) {
          widenCounters(rows, row);
          view = getCounters(rows, row);
        }
      }
    }
  }

  /** Adds an entry to the counters of a large bucket, and returns the highest of its area. */
  private long countArea(long[] rows, int row, long header, Area area) {
    int units = startCounting(rows, row, header);
    long peakUnits = getCounters(rows, row).addArea(area, units) + units;
    reserveUnits(rows, row, peakUnits);
    return peakUnits;
  }

  /** Counts the energy of an entry, and returns its units, which then fit in a counter. */
  private int startCounting(long[] rows, int row, long header) {
    rows[row + ENERGY] = Math.min(rows[row + ENERGY] + Entries.getEnergy(header), SATURATED_ENERGY);
    reserveUnits(rows, row, Entries.getUnits(header));
    return Entries.getUnits(header);
  }

  /** Removes the entry at {@code offset} from the counters and from a run, and returns the run. */
  private long cutEntry(long[] rows, int row, long run, int offset, int entrySize) {
    long[] words = arena.getChunk(Runs.getAddress(run));
    int endOffset = WordArena.getOffset(Runs.getAddress(run)) + Runs.getSize(run);
    uncountEntry(rows, row, words, offset, offset + entrySize);
    System.arraycopy(words, offset + entrySize, words, offset, endOffset - offset - entrySize);
    return Runs.addSize(run, -entrySize);
  }

  private void uncountEntry(long[] rows, int row, long[] words, int startOffset, int endOffset) {
    int units = Entries.getUnits(words[startOffset]);
    if (!isLarge(rows, row)) {
      LaneBounds.subtractUnits(
          rows, row + LANE_BOUNDS, Entries.getLanes(words, startOffset, endOffset), units);
      return;
    }
    for (int offset = startOffset + 1; offset < endOffset; offset++) {
      getCounters(rows, row)
          .addValue(Boxes.getMask(words[offset]), Boxes.getLanes(words[offset]), -units);
    }
    if (rows[row + ENERGY] < SATURATED_ENERGY) {
      rows[row + ENERGY] -= Entries.getEnergy(words[startOffset]);
    }
  }

  private void reserveUnits(long[] rows, int row, long maxUnits) {
    while (maxUnits > LoadCounters.getMaxValue(Runs.getSize(rows[row + COUNTERS]))) {
      widenCounters(rows, row);
    }
  }

  private void widenCounters(long[] rows, int row) {
    long oldRun = rows[row + COUNTERS];
    allocateCounters(rows, row, Runs.getSize(oldRun) + 1);
    wrapRun(new LoadCounters(), oldRun).copyWidened(Boxes.getMask(-1L), getCounters(rows, row));
    arena.freeRun(oldRun);
  }

  private LoadCounters wrapRun(LoadCounters view, long run) {
    int address = Runs.getAddress(run);
    int scale = Runs.getSize(run);
    return view.wrapWords(arena.getChunk(address), WordArena.getOffset(address), scale, scale);
  }

  private void allocateCounters(long[] rows, int row, int scale) {
    int size =
        Math.ceilDiv(Tiles.TILE_CELL_COUNT << scale, WordArena.SIZE_STEP) * WordArena.SIZE_STEP;
    int address = arena.allocateRun(size);
    int offset = WordArena.getOffset(address);
    Arrays.fill(arena.getChunk(address), offset, offset + size, 0);
    rows[row + COUNTERS] = Runs.createRun(address, scale, size);
  }
}
