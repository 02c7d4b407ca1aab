package com.nightjar.skyway.replica;

/**
 * Tells whether more plans would grow the index beyond a size. The index keeps its free memory, and
 * a free run serves only requests of its own size. So neither the allocated nor the used bytes
 * answer that alone: the capacity is the lowest usage at which the index grew beyond the limit.
 */
final class IndexThreshold {
  /** Usage must fall this fraction of the limit below the capacity before plans fit again. */
  private static final int HYSTERESIS_DIVISOR = 100;

  private final long limitBytes;
  private long peakBytes;
  private long capacityBytes = Long.MAX_VALUE;
  private boolean isReached;

  IndexThreshold(long limitBytes) {
    this.limitBytes = limitBytes;
    peakBytes = limitBytes;
  }

  /** Records the index's current size, and returns whether the threshold is reached. */
  boolean recordSize(long allocatedBytes, long freeBytes) {
    long usedBytes = allocatedBytes - freeBytes;
    if (allocatedBytes <= limitBytes) {
      peakBytes = limitBytes;
      capacityBytes = Long.MAX_VALUE;
    } else if (allocatedBytes > peakBytes) {
      peakBytes = allocatedBytes;
      capacityBytes = Math.min(capacityBytes, usedBytes);
    }
    isReached = usedBytes >= capacityBytes - (isReached ? limitBytes / HYSTERESIS_DIVISOR : 0);
    return isReached;
  }
}
