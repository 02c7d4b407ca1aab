package com.nightjar.skyway.engine.index;

import java.util.function.IntPredicate;

/**
 * Iterates, in position order, over the lanes of one bucket's boxes that overlap a filter. It collects
 * the matches of one run at a time.
 */
public final class EntryCursor {
  private static final int NO_RUN = -1;

  /** Pairs of a header and a box. */
  private final long[] matches = new long[2 * Buckets.MAX_RUN_SIZE];

  private final WordArena arena;
  private final Buckets buckets;
  private final IntPredicate isRemoved;
  private Area filter = Area.EMPTY;
  private long[] rows = {};
  private int row;
  private boolean isPurging;
  private int nextRunIndex;
  private int prefetchedRunCount;
  private int matchOffset;
  private int endMatchOffset;

  /** The lanes of the current match that are still to be visited. */
  private long remainingLanes;

  private int lane;
  private long mask;

  EntryCursor(WordArena arena, Buckets buckets, IntPredicate isRemoved) {
    this.arena = arena;
    this.buckets = buckets;
    this.isRemoved = isRemoved;
  }

  /**
   * Moves before the first entry of a bucket.
   *
   * @param shouldPurge whether to drop the entries of removed plans instead of returning them
   */
  EntryCursor openBucket(long[] bucketRows, int bucketRow, Area area, boolean shouldPurge) {
    filter = area;
    remainingLanes = 0;
    prefetchedRunCount = 0;
    rows = bucketRows;
    row = bucketRow;
    isPurging = shouldPurge;
    nextRunIndex = bucketRow == RowTable.MISSING ? NO_RUN : 0;
    matchOffset = 0;
    endMatchOffset = 0;
    return this;
  }

  /** Moves to the next lane of a box that overlaps the filter, and returns whether there is one. */
  public boolean advanceEntry() {
    do {
      if (remainingLanes == 0 && !advanceMatch()) {
        return false;
      }
      lane = Long.numberOfTrailingZeros(remainingLanes);
      remainingLanes &= remainingLanes - 1;
      mask = matches[matchOffset + 1] & filter.getMask(filter.getLaneIndex(lane));
    } while (mask == 0);
    return true;
  }

  /** Adds all entries to a counter that has started the filter's area. */
  void countEntries(UnitCounter counter) {
    while (advanceMatch()) {
      counter.addUnits(remainingLanes, Boxes.getMask(matches[matchOffset + 1]), getUnits());
    }
  }

  public int getHandle() {
    return Entries.getHandle(matches[matchOffset]);
  }

  public int getUnits() {
    return Entries.getUnits(matches[matchOffset]);
  }

  public long getEnergy() {
    return Entries.getEnergy(matches[matchOffset]);
  }

  public int getLane() {
    return lane;
  }

  /** Returns the resources that the plan reserves in the lane and that the filter has. */
  public long getMask() {
    return mask;
  }

  private boolean advanceMatch() {
    matchOffset += 2;
    while (matchOffset >= endMatchOffset) {
      if (nextRunIndex == NO_RUN) {
        return false;
      }
      scanNextRun();
    }
    remainingLanes = Boxes.getLanes(matches[matchOffset + 1]) & filter.getLanes();
    return true;
  }

  private void scanNextRun() {
    int runIndex = buckets.findRunIndex(rows, row, nextRunIndex, filter.getLanes());
    if (runIndex >= prefetchedRunCount && Buckets.isLarge(rows, row)) {
      prefetchedRunCount = buckets.prefetchRuns(rows, row, runIndex, filter.getLanes());
    }
    matchOffset = 0;
    endMatchOffset = collectMatches(buckets.getRun(rows, row, runIndex));
    if (isPurging && hasRemovedMatch()) {
      buckets.purgeRun(rows, row, runIndex);
      endMatchOffset = 0;
      nextRunIndex = runIndex;
    } else {
      nextRunIndex = runIndex == buckets.getOpenRunIndex(rows, row) ? NO_RUN : runIndex + 1;
    }
  }

  /** The hot loop of the engine. It returns the number of words in {@link #matches}. */
  private int collectMatches(long run) {
    long[] words = arena.getChunk(Runs.getAddress(run));
    int startOffset = WordArena.getOffset(Runs.getAddress(run));
    int endOffset = startOffset + Runs.getSize(run);
    long unionMask = filter.getUnionMask();
    long lanes = filter.getLanes();
    long[] output = matches;
    long header = 0;
    int count = 0;
    for (int offset = startOffset; offset < endOffset; offset++) {
      long word = words[offset];
      header ^= (header ^ word) & (word >> (Long.SIZE - 1));
      output[count] = header;
      output[count + 1] = word;
      count += 2 * Boxes.countOverlap(word, unionMask, lanes);
    }
    return count;
  }

  /** It does not stop early, because it also loads the rows that the caller reads next. */
  private boolean hasRemovedMatch() {
    boolean hasRemoved = false;
    for (int offset = 0; offset < endMatchOffset; offset += 2) {
      hasRemoved |= isRemoved.test(Entries.getHandle(matches[offset]));
    }
    return hasRemoved;
  }
}
