package com.nightjar.skyway.server.admission;

/**
 * Recognizes the retries that did not wait for {@code Retry-After}.
 *
 * <p>One that returns to this node has the fingerprint of a recent refusal. One that comes from
 * another region has no mark, but belongs to a <em>source</em>, an area of about 90,000 km², whose
 * share of the refusals far exceeds its share of this node's usual requests.
 */
final class RetryDetector {
  /** {@code Retry-After} is 1 s, and a client's timer may be slightly fast. */
  private static final int MIN_RETRY_MILLIS = 950;

  private static final double MAX_SHARE_FACTOR = 3;

  /** The refusals that any source may have beyond its share. */
  private static final double COUNT_TOLERANCE = 16;

  private static final int FINGERPRINT_BITS = 18;

  /** With one, the retries of a long queue that is refused at once would evict each other. */
  private static final int BUCKET_SIZE = 8;

  private static final int SOURCE_BITS = 10;

  /** The base cell and the first two digits of an H3 index. */
  private static final long AREA_MASK = 0x1fffL << 39;

  private static final long HASH_MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Counts the recent requests of each source, and halves all counts at a limit. */
  private static final class SourceCounts {
    final double[] counts = new double[1 << SOURCE_BITS];
    final double maxTotalCount;
    double totalCount;

    SourceCounts(double maxTotalCount) {
      this.maxTotalCount = maxTotalCount;
    }

    void countRequest(int source) {
      counts[source]++;
      if (++totalCount > maxTotalCount) {
        totalCount /= 2;
        for (int index = 0; index < counts.length; index++) {
          counts[index] /= 2;
        }
      }
    }
  }

  /** In each element, a fingerprint and the time of its refusal in milliseconds. */
  private final long[] refusals = new long[1 << FINGERPRINT_BITS];

  private final SourceCounts usualRequests = new SourceCounts(200_000);
  private final SourceCounts refusedRequests = new SourceCounts(10_000);

  /** The requests of an operator that name no cell are one source. */
  static int computeSource(String operator, RequestContent content) {
    long cell = content.findFirstCell();
    return computeIndex(cell == 0 ? operator.hashCode() : cell & AREA_MASK, SOURCE_BITS);
  }

  static long computeFingerprint(String operator, RequestContent content) {
    return (((long) operator.hashCode() << Integer.SIZE) + content.computeFingerprint())
        * HASH_MULTIPLIER;
  }

  /** Counts a request that arrived without an overload. */
  void recordUsualRequest(int source) {
    usualRequests.countRequest(source);
  }

  /** Is {@link #isEarlyRetry} for a refused request, for which it must be called once. */
  boolean detectEarlyRetry(QueuedRequest request, boolean permitsFailover, boolean isApiFull) {
    if (!permitsFailover) {
      refusedRequests.countRequest(request.source);
    }
    return isEarlyRetry(request, permitsFailover, isApiFull);
  }

  /** After a 503, a failover need not wait. While {@code isApiFull} holds, any retry is early. */
  boolean isEarlyRetry(QueuedRequest request, boolean permitsFailover, boolean isApiFull) {
    long refusal = refusals[findRefusalIndex(request)];
    return ((int) (refusal >> Integer.SIZE) == (int) request.fingerprint
            && (isApiFull
                || (int) (request.arrivalMicros / 1_000) - (int) refusal < MIN_RETRY_MILLIS))
        || (!permitsFailover && exceedsUsualShare(request.source));
  }

  void recordSentRefusal(QueuedRequest request, long nowMicros) {
    refusals[findRefusalIndex(request)] =
        (request.fingerprint << Integer.SIZE) | Integer.toUnsignedLong((int) (nowMicros / 1_000));
  }

  private boolean exceedsUsualShare(int source) {
    return (refusedRequests.counts[source] - COUNT_TOLERANCE) * usualRequests.totalCount
        > MAX_SHARE_FACTOR * usualRequests.counts[source] * refusedRequests.totalCount;
  }

  /** Returns the element of the request's bucket that has its fingerprint, or else the oldest. */
  private int findRefusalIndex(QueuedRequest request) {
    int start = (int) (request.fingerprint >>> (Long.SIZE - FINGERPRINT_BITS)) & -BUCKET_SIZE;
    int oldest = start;
    for (int index = start; index < start + BUCKET_SIZE; index++) {
      if ((int) (refusals[index] >> Integer.SIZE) == (int) request.fingerprint) {
        return index;
      }
      oldest =
          Integer.compareUnsigned((int) refusals[index], (int) refusals[oldest]) < 0
              ? index
              : oldest;
    }
    return oldest;
  }

  private static int computeIndex(long key, int bitCount) {
    return (int) ((Long.hashCode(key) * HASH_MULTIPLIER) >>> (Long.SIZE - bitCount));
  }
}
