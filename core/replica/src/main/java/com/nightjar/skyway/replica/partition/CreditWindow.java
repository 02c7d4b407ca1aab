package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.replica.status.Grant;
import java.util.ArrayDeque;

/**
 * The credits that one partition has taken for its entries in one shard. It may have as many
 * outstanding as that shard has recently returned, and the base credits of its {@link Grant}. The
 * windows of all senders thus sum to what the shard processes in about that time.
 */
final class CreditWindow {
  enum Mode {
    /** The shard may stall for half of the history before a sender waits. */
    NORMAL(300_000),

    /** Plans wait, although a new grant shows no load. The window grows faster. */
    BURST(300_000),

    /** The history sets the queueing delay of a full shard. */
    CONGESTED(120_000);

    /** For how long a returned credit counts toward the window. */
    final long historyMicros;

    Mode(long historyMicros) {
      this.historyMicros = historyMicros;
    }
  }

  private static final int BURST_FACTOR = 4;

  /**
   * A backlog of the other regions is known one round trip late, so credits can return too fast. In
   * congestion the window therefore grows only with their mean rate over about this time.
   */
  private static final double SMOOTHING_MICROS = 500_000;

  /** A longer gap between returns is a stall, which says nothing of the shard's capacity. */
  private static final long MAX_RETURN_GAP_MICROS = 250_000;

  private static final long BUCKET_MICROS = 2_000;

  /** Credits that were taken, or have returned, at about one monotonic time. */
  private static final class Bucket {
    long atMicros;
    long creditCount;
  }

  private final ArrayDeque<Bucket> outstandingBuckets = new ArrayDeque<>(0);
  private final ArrayDeque<Bucket> returnedBuckets = new ArrayDeque<>(0);
  private long outstandingCount;
  private long returnedCount;
  private double smoothedReturnedCount;
  private long lastReturnMicros;
  private long size;

  /**
   * Applies {@code grant}, which arrived at {@code arrivalMicros}. A repetition returns nothing.
   */
  void applyGrant(Grant grant, long arrivalMicros, Mode mode, long nowMicros) {
    while (outstandingBuckets.peek() instanceof Bucket bucket
        && bucket.atMicros < arrivalMicros - grant.majorityDelayMicros()) {
      returnCredits(outstandingBuckets.remove(), arrivalMicros);
    }
    while (returnedBuckets.peek() instanceof Bucket bucket
        && bucket.atMicros < nowMicros - mode.historyMicros) {
      returnedCount -= returnedBuckets.remove().creditCount;
    }
    long meanCount = (long) (smoothedReturnedCount * mode.historyMicros / SMOOTHING_MICROS);
    size =
        grant.baseCreditCount()
            + switch (mode) {
              case NORMAL -> returnedCount;
              case BURST -> BURST_FACTOR * returnedCount;
              case CONGESTED -> Math.min(returnedCount, meanCount);
            };
  }

  long getSize() {
    return size;
  }

  /** Returns the mean number of credits that have recently returned in a second. */
  double getReturnRate() {
    return 1e6 * smoothedReturnedCount / SMOOTHING_MICROS;
  }

  long getOutstandingCount() {
    return outstandingCount;
  }

  void takeCredits(int creditCount, long nowMicros) {
    Bucket bucket = outstandingBuckets.peekLast();
    if (bucket == null || nowMicros - bucket.atMicros >= BUCKET_MICROS) {
      bucket = new Bucket();
      bucket.atMicros = nowMicros;
      outstandingBuckets.add(bucket);
    }
    bucket.creditCount += creditCount;
    outstandingCount += creditCount;
  }

  private void returnCredits(Bucket bucket, long arrivalMicros) {
    long gapMicros = Math.clamp(arrivalMicros - lastReturnMicros, 0, MAX_RETURN_GAP_MICROS);
    lastReturnMicros = arrivalMicros;
    smoothedReturnedCount =
        smoothedReturnedCount * (1 - gapMicros / SMOOTHING_MICROS) + bucket.creditCount;
    outstandingCount -= bucket.creditCount;
    returnedCount += bucket.creditCount;
    bucket.atMicros = arrivalMicros;
    returnedBuckets.add(bucket);
  }
}
