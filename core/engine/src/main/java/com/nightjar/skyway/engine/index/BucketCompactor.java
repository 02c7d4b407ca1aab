package com.nightjar.skyway.engine.index;

import java.util.Arrays;
import org.agrona.collections.LongArrayQueue;

/**
 * Visits every bucket, a few in each call, and frees the entries of removed plans and the buckets
 * that become empty. A row that moves between two calls may be left for the next pass.
 */
final class BucketCompactor {
  /** The work of one call, where a slot of a hash table or a word of a run costs 1. */
  private static final int CALL_COST = 2048;

  private final SortedLongMap<RowTable> periods;
  private final Buckets buckets;
  private final LongArrayQueue remainingPeriods = new LongArrayQueue();
  private int slot;
  private int runIndex;

  BucketCompactor(SortedLongMap<RowTable> periods, Buckets buckets) {
    this.periods = periods;
    this.buckets = buckets;
  }

  void startPass(long[] periodKeys) {
    Arrays.stream(periodKeys).forEach(remainingPeriods::addLong);
  }

  /** Returns whether the pass has more work. */
  boolean continuePass() {
    for (int cost = 0; cost < CALL_COST && !remainingPeriods.isEmpty(); cost++) {
      RowTable table = periods.findValue(remainingPeriods.peekLong());
      if (table != null && slot < table.getSlotCount()) {
        cost += compactNextRun(table);
      } else {
        if (table != null) {
          table.shrinkTable();
        }
        remainingPeriods.pollLong();
        slot = 0;
        runIndex = 0;
      }
    }
    return !remainingPeriods.isEmpty();
  }

  /** Returns the number of words that the run had. */
  private int compactNextRun(RowTable table) {
    int row = table.findRowInSlot(slot);
    if (row == RowTable.MISSING) {
      slot++;
      runIndex = 0;
      return 0;
    }
    long[] rows = table.getWords();
    int openRunIndex = buckets.getOpenRunIndex(rows, row);
    runIndex = Math.min(runIndex, openRunIndex);
    int wordCount = Runs.getSize(buckets.getRun(rows, row, runIndex));
    boolean isRunFreed = buckets.purgeRun(rows, row, runIndex);
    if (runIndex < openRunIndex) {
      runIndex += isRunFreed ? 0 : 1;
      return wordCount;
    }
    runIndex = 0;
    if (buckets.isEmpty(rows, row) && Buckets.getConstrainedMask(rows, row) == 0) {
      // Another row may move into the slot.
      buckets.freeBucket(rows, row);
      table.removeRow(table.getKey(row));
    } else {
      buckets.shrinkBucket(rows, row);
      slot++;
    }
    return wordCount;
  }
}
