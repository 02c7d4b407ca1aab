package com.nightjar.skyway.replica;

/**
 * The answer to a query. It reflects exactly the plans at or below {@code through}, except that a
 * {@link PlanState} may hold a decided plan above it.
 *
 * @param isStale whether a partition that answered has been out of touch with a majority for long,
 *     or has long decided plans above an undecided one that concerns the query
 * @param costMicros how long the partitions worked on a listing or a large query
 */
public record ReadResult<T>(long through, T value, boolean isStale, long costMicros) {
  public ReadResult(long through, T value) {
    this(through, value, false, 0);
  }
}
