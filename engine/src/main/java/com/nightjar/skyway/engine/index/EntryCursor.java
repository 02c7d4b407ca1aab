package com.nightjar.skyway.engine.index;

import java.util.function.IntPredicate;

/**
 * Iterates, in position order, over the lane words of one bucket that overlap a filter. It collects
 * the matches of one run at a time.
 */
public final class EntryCursor {
  private static final int NO_RUN = -1;

  /** The filter's mask by lane. The upper half stays 0, so that no header word matches. */
  private final long[] filterMasks = new long[2 * Lanes.LANE_COUNT];

  /** Pairs of a header and a lane word. */
  private final long[] matches = new long[2 * Buckets.MAX_RUN_SIZE];

  private final WordArena arena;
  private final Buckets buckets;
  private final IntPredicate isRemoved;
  private long filterLanes;
  private long[] rows = {};
  private int row;
  private boolean isPurging;
  private int nextRunIndex;
  private int matchOffset;
  private int endMatchOffset;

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
  EntryCursor openBucket(long[] bucketRows, int bucketRow, Area filter, boolean shouldPurge) {
    for (long rest = filterLanes; rest != 0; rest &= rest - 1) {
      filterMasks[Long.numberOfTrailingZeros(rest)] = 0;
    }
    filterLanes = filter.getLanes();
    for (int index = 0; index < Long.bitCount(filterLanes); index++) {
      filterMasks[filter.getLane(index)] = filter.getMask(index);
    }
    rows = bucketRows;
    row = bucketRow;
    isPurging = shouldPurge;
    nextRunIndex = bucketRow == RowTable.MISSING ? NO_RUN : 0;
    matchOffset = 0;
    endMatchOffset = 0;
    return this;
  }

  /** Moves to the next lane word that overlaps the filter, and returns whether there is one. */
  public boolean advanceEntry() {
    matchOffset += 2;
    while (matchOffset >= endMatchOffset) {
      if (nextRunIndex == NO_RUN) {
        return false;
      }
      scanNextRun();
    }
    return true;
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
    return Lanes.getWordLane(matches[matchOffset + 1]);
  }

  /** Returns the resources that the plan reserves in the lane and that the filter has. */
  public long getMask() {
    return matches[matchOffset + 1] & filterMasks[getLane()];
  }

  private void scanNextRun() {
    int runIndex = buckets.findRunIndex(rows, row, nextRunIndex, filterLanes);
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
    long[] masks = filterMasks;
    int count = 0;
    for (int offset = startOffset; offset < endOffset; offset++) {
      long word = words[offset];
      if ((word & masks[Lanes.getWordLane(word)]) != 0) {
        matches[count++] = offset;
        matches[count++] = word;
      }
    }
    // Each offset is replaced by the last header before it.
    long header = 0;
    int searchedOffset = startOffset - 1;
    for (int index = 0; index < count; index += 2) {
      int offset = (int) matches[index] - 1;
      while (offset > searchedOffset && !Entries.isHeader(words[offset])) {
        offset--;
      }
      header = offset > searchedOffset ? words[offset] : header;
      searchedOffset = (int) matches[index];
      matches[index] = header;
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
