package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.IndexLoader;
import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import java.util.ArrayDeque;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Passes the live plans among a store's ordered and late ones to a loader, in position order and
 * with their replacements.
 */
final class RecordMerger {
  /** It is called with rising positions. */
  interface ReplacementFinder {
    /** Returns the position of the replacement, or {@link IndexRecords#NOT_REPLACED}. */
    long findReplacementPosition(long[] words, int offset);
  }

  private final ArchivedRange removedRange;
  private final long minEndSeconds;
  private final ReplacementFinder replacements;
  private final IndexLoader loader;
  private final Function<DecidedPlan, long[]> recordBuilder;
  private final ArrayDeque<long[]> lateRecords = new ArrayDeque<>();

  RecordMerger(
      LatePlans latePlans,
      ArchivedRange removedRange,
      long minEndSeconds,
      ReplacementFinder replacements,
      IndexLoader loader) {
    this.removedRange = removedRange;
    this.minEndSeconds = minEndSeconds;
    this.replacements = replacements;
    this.loader = loader;
    recordBuilder = loader.createRecordBuilder();
    latePlans.scanPlans(
        Positions.ORIGIN,
        Long.MAX_VALUE,
        _ -> {},
        plan ->
            PlanCodec.decodeLatestEndSeconds(plan.plan().content()) < minEndSeconds
                || lateRecords.add(recordBuilder.apply(plan)));
  }

  static long getPosition(@Nullable Replacement replacement) {
    return replacement == null ? IndexRecords.NOT_REPLACED : replacement.position();
  }

  /** Takes the next ordered plan. */
  void addPlan(DecidedPlan plan) {
    addRecord(recordBuilder.apply(plan), 0);
  }

  /** Takes the record of the next ordered plan. */
  void addRecord(long[] words, int offset) {
    passLateRecords(IndexRecords.getPosition(words, offset));
    passRecord(words, offset);
  }

  void finishLoad() {
    passLateRecords(Long.MAX_VALUE);
    loader.buildIndex();
  }

  private void passLateRecords(long endPosition) {
    while (!lateRecords.isEmpty()
        && IndexRecords.getPosition(lateRecords.getFirst(), 0) < endPosition) {
      passRecord(lateRecords.removeFirst(), 0);
    }
  }

  private void passRecord(long[] words, int offset) {
    if (IndexRecords.getLatestEndSeconds(words, offset) >= minEndSeconds
        && !removedRange.isRemoved(IndexRecords.getPosition(words, offset))) {
      loader.addRecord(words, offset, replacements.findReplacementPosition(words, offset));
    }
  }
}
