package com.nightjar.skyway.model;

import java.util.function.Function;

/** Builds an engine's index from the {@link IndexRecords} of a store's live plans. */
public interface IndexLoader {
  /** Returns a function that computes a plan's record. Any thread may create one and use it. */
  Function<DecidedPlan, long[]> createRecordBuilder();

  /**
   * Takes the next record in position order. The words are valid only during the call.
   *
   * @param replacementPosition that of the plan that replaced it, or {@link
   *     IndexRecords#NOT_REPLACED}
   */
  void addRecord(long[] words, int offset, long replacementPosition);

  /** Follows the last record. */
  void buildIndex();
}
