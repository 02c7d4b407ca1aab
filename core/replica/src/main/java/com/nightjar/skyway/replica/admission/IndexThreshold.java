package com.nightjar.skyway.replica.admission;

/**
 * Tells whether more plans would grow the index beyond a size. The index keeps its free memory, and
 * a free run serves only requests of its own size. So neither the allocated nor the used bytes
 * answer that alone: growth beyond the limit lowers a capacity towards the current usage.
 */
final class IndexThreshold {
  /** Usage must fall this fraction of the limit below the capacity before plans fit again. */
  private static final int HYSTERESIS_DIVISOR = 100;

  /**
   * A byte of growth lowers the capacity by at most this many. A small allocation then cannot close
   * an almost empty index, and the threshold is reached within this fraction above the limit.
   */
  private static final int GROWTH_FACTOR = 32;

  private final long limitBytes;
  private long peakBytes;
  private long capacityBytes;
  private boolean isReached;

  IndexThreshold(long limitBytes) {
    this.limitBytes = limitBytes;
    peakBytes = limitBytes;
    capacityBytes = limitBytes;
  }

  /** Records the index's current size, and returns whether the threshold is reached. */
  boolean recordSize(long allocatedBytes, long freeBytes) {
    long usedBytes = allocatedBytes - freeBytes;
    if (allocatedBytes <= limitBytes) {
      peakBytes = limitBytes;
      capacityBytes = limitBytes;
      isReached = false;
      return false;
    }
    if (allocatedBytes > peakBytes) {
      long lowestBytes = capacityBytes - GROWTH_FACTOR * (allocatedBytes - peakBytes);
      capacityBytes = Math.clamp(usedBytes, lowestBytes, capacityBytes);
      peakBytes = allocatedBytes;
    }
    isReached = usedBytes >= capacityBytes - (isReached ? limitBytes / HYSTERESIS_DIVISOR : 0);
    return isReached;
  }

  /** Returns what further plans can take. Free memory counts half, as it serves only some sizes. */
  long getHeadroomBytes(long allocatedBytes, long freeBytes) {
    return Math.max(limitBytes - allocatedBytes, (capacityBytes - allocatedBytes + freeBytes) / 2);
  }
}
