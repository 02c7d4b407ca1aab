package com.nightjar.skyway.engine.index;

import com.nightjar.skyway.model.Noise;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Iterates, in position order, over the lanes of one bucket's boxes that overlap a filter. It
 * collects the matches of several runs at a time, so that their cache misses overlap.
 */
public final class EntryCursor {
  private static final int NO_RUN = -1;

  /** No further run is scanned once this many words of matches wait. */
  private static final int MIN_BATCH_SIZE = 64;

  /** Pairs of a header and a box. */
  private final long[] matches = new long[MIN_BATCH_SIZE + 2 * Buckets.MAX_RUN_SIZE];

  /** By the index of a match, that of its run. */
  private final int[] matchRunIndexes = new int[matches.length / 2];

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
      counter.addUnits(matches[matchOffset + 1], remainingLanes, getUnits());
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

  public boolean isExemptFromClosures() {
    return Entries.getNoiseDb(matches[matchOffset]) == Noise.EXEMPT;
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
      scanNextRuns();
    }
    remainingLanes = Boxes.getLanes(matches[matchOffset + 1]) & filter.getLanes();
    return true;
  }

  private void scanNextRuns() {
    matchOffset = 0;
    endMatchOffset = 0;
    while (nextRunIndex != NO_RUN && endMatchOffset < MIN_BATCH_SIZE) {
      int runIndex = buckets.findRunIndex(rows, row, nextRunIndex, filter.getLanes());
      if (runIndex >= prefetchedRunCount && Buckets.isLarge(rows, row)) {
        prefetchedRunCount = buckets.prefetchRuns(rows, row, runIndex, filter.getLanes());
      }
      int startOffset = endMatchOffset;
      endMatchOffset = collectMatches(buckets.getRun(rows, row, runIndex));
      if (isPurging) {
        Arrays.fill(matchRunIndexes, startOffset / 2, endMatchOffset / 2, runIndex);
      }
      nextRunIndex = runIndex == buckets.getOpenRunIndex(rows, row) ? NO_RUN : runIndex + 1;
    }
    if (isPurging && hasRemovedMatch()) {
      purgeMatches();
    }
  }

  /** Drops the matches of removed plans, and purges their runs. */
  private void purgeMatches() {
    int keptOffset = 0;
    int purgedRunIndex = NO_RUN;
    int freedRunCount = 0;
    for (int offset = 0; offset < endMatchOffset; offset += 2) {
      if (!isRemoved.test(Entries.getHandle(matches[offset]))) {
        matches[keptOffset++] = matches[offset];
        matches[keptOffset++] = matches[offset + 1];
      } else if (matchRunIndexes[offset / 2] != purgedRunIndex) {
        purgedRunIndex = matchRunIndexes[offset / 2];
        freedRunCount += buckets.purgeRun(rows, row, purgedRunIndex - freedRunCount) ? 1 : 0;
      }
    }
    endMatchOffset = keptOffset;
    nextRunIndex -= nextRunIndex == NO_RUN ? 0 : freedRunCount;
  }

  /** Returns the number of words in {@link #matches}. */
  private int collectMatches(long run) {
    long[] words = arena.getChunk(Runs.getAddress(run));
    int startOffset = WordArena.getOffset(Runs.getAddress(run));
    int endOffset = startOffset + Runs.getSize(run);
    long unionMask = filter.getUnionMask();
    long lanes = filter.getLanes();
    long[] output = matches;
    int count = endMatchOffset;
    long header = 0;
    for (int offset = startOffset; offset < endOffset; offset++) {
      // Every word is written, and only a match is kept, because branches would be unpredictable.
      long word = words[offset];
      header = Entries.selectHeader(header, word);
      output[count] = header;
      output[count + 1] = word;
      long sharedLanes = Boxes.getLanes(word) & lanes;
      count += 2 * (int) (((sharedLanes | -sharedLanes) & -(word & unionMask)) >>> (Long.SIZE - 1));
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
