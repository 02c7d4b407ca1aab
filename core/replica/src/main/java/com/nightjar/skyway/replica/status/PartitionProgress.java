package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.Positions;

/**
 * What a partition publishes after each step.
 *
 * @param publishedMicros the monotonic time of the step
 * @param lastCurrentMicros the last monotonic time at which it had a majority and kept up with it
 * @param durablePosition the position through which its store survives a crash
 * @param queueDelayMicros how long its latest batch of events waited
 * @param detail why it does not serve, or empty
 * @param isActive whether it serves and is not rejoining
 * @param isHealthy whether it can decide plans without delay
 * @param isCatchingUp whether it refuses plans, and reads that must wait, because it is far behind
 */
public record PartitionProgress(
    long publishedMicros,
    long lastCurrentMicros,
    long appliedPosition,
    long appendPosition,
    long durablePosition,
    long queueDelayMicros,
    long processedEventCount,
    String detail,
    boolean hasFailed,
    boolean isActive,
    boolean isHealthy,
    boolean isCatchingUp,
    boolean isBacklogFull) {
  /** A partition whose slowest watermark is older than this is behind the cluster. */
  public static final long MAX_LAG_MICROS = 1_500_000;

  /** The documented bound is 10 s. The loss of a majority is noticed within a second. */
  public static final long STALE_MICROS = 9_000_000;

  static final PartitionProgress LOADING =
      new PartitionProgress(
          0,
          0,
          Positions.ORIGIN,
          Positions.ORIGIN,
          Positions.ORIGIN,
          0,
          0,
          "recovering: loading the stored plans",
          false,
          false,
          false,
          false,
          false);

  public boolean isServing() {
    return detail.isEmpty();
  }

  /** See {@link ReadResult#isStale}. */
  public boolean isStale(long nowMicros) {
    return nowMicros - lastCurrentMicros > STALE_MICROS;
  }
}
