package com.nightjar.skyway.server.admission;

import java.util.Arrays;

/**
 * Recognizes the retries that did not wait for {@code Retry-After}.
 *
 * <p>One that returns to this node has the fingerprint of a recent refusal. One that comes from
 * another region has no mark, but belongs to a <em>source</em>, an area of about 90,000 km², that
 * usually sends little here. So the prompt refusals of unknown requests are divided among the
 * sources by their shares of the traffic before the overload.
 */
final class RetryDetector {
  /** {@code Retry-After} is 1 s, and a client's timer may be slightly fast. */
  private static final int MIN_RETRY_MILLIS = 950;

  /** The prompt refusals of unknown requests, as a multiple of the cost that starts. */
  private static final double REFUSAL_FACTOR = 8;

  private static final int FINGERPRINT_BITS = 18;
  private static final int SOURCE_BITS = 10;

  /** The base cell and the first two digits of an H3 index. */
  private static final long AREA_MASK = 0x1fffL << 39;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;
  private static final long WINDOW_MICROS = 250_000;
  private static final double DECAY_FACTOR = 0.98;

  /** In each element, a fingerprint and the time of its refusal in milliseconds. */
  private final long[] refusals = new long[1 << FINGERPRINT_BITS];

  private final double[] usualCounts = new double[1 << SOURCE_BITS];
  private final double[] refusalBudgets = new double[1 << SOURCE_BITS];
  private long windowEndMicros;

  /** The requests of an operator that name no cell are one source. */
  static int computeSource(String operator, RequestContent content) {
    long cell = content.findFirstCell();
    return computeIndex(cell == 0 ? operator.hashCode() : cell & AREA_MASK, SOURCE_BITS);
  }

  /** Counts a request that arrived without an overload. */
  void recordUsualRequest(int source) {
    usualCounts[source]++;
  }

  void updateBudgets(double startedRate, long nowMicros) {
    if (nowMicros < windowEndMicros) {
      return;
    }
    windowEndMicros = nowMicros + WINDOW_MICROS;
    double totalCount = Arrays.stream(usualCounts).sum();
    double totalBudget = REFUSAL_FACTOR * startedRate * WINDOW_MICROS / 1e6;
    // The last counts stay, so that the shares survive a long overload.
    double decayFactor = totalCount > usualCounts.length ? DECAY_FACTOR : 1;
    for (int source = 0; source < usualCounts.length; source++) {
      double budget = totalBudget * usualCounts[source] / Math.max(1, totalCount);
      refusalBudgets[source] = Math.clamp(refusalBudgets[source], 0, 3 * budget) + budget;
      usualCounts[source] *= decayFactor;
    }
  }

  /** Must be called once for each refused request. After a 503, a failover need not wait. */
  boolean detectEarlyRetry(QueuedRequest request, boolean permitsFailover) {
    long refusal = refusals[computeIndex(request.fingerprint, FINGERPRINT_BITS)];
    if ((int) (refusal >> Integer.SIZE) == request.fingerprint) {
      return (int) (request.arrivalMicros / 1_000) - (int) refusal < MIN_RETRY_MILLIS;
    }
    return !permitsFailover && refusalBudgets[request.source]-- < 0;
  }

  void recordSentRefusal(QueuedRequest request, long nowMicros) {
    refusals[computeIndex(request.fingerprint, FINGERPRINT_BITS)] =
        ((long) request.fingerprint << Integer.SIZE)
            | Integer.toUnsignedLong((int) (nowMicros / 1_000));
  }

  private static int computeIndex(long key, int bitCount) {
    return (int) ((Long.hashCode(key) * HASH_MULTIPLIER) >>> (Long.SIZE - bitCount));
  }
}
