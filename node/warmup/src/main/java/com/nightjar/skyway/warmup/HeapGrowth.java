package com.nightjar.skyway.warmup;

/**
 * Decides which pages of a fully committed G1 heap to touch, and when to collect its old
 * generation. G1 itself would wait until most of that heap is used.
 */
final class HeapGrowth {
  /** Receives offsets from the start of the heap. */
  interface PageToucher {
    void touchRange(long startOffset, long endOffset);
  }

  /** More than the old generation grows in two seconds at any rate that a node can decide. */
  static final long LEAD_BYTES = 512L << 20;

  /** A collection starts when the old generation has grown by a quarter and by this much. */
  static final long MIN_GROWTH_BYTES = 512L << 20;

  private final PageToucher toucher;
  private final Runnable collector;
  private final long youngStartOffset;
  private long touchedBytes;
  private long minOldBytesSinceCollection;

  /** Touches the young generation, and the survivor regions that a collection adds to it. */
  HeapGrowth(long heapBytes, long maxYoungBytes, PageToucher toucher, Runnable collector) {
    this.toucher = toucher;
    this.collector = collector;
    youngStartOffset = Math.max(0, heapBytes - maxYoungBytes - maxYoungBytes / 8);
    toucher.touchRange(youngStartOffset, heapBytes);
  }

  /** Handles a sample of the old generation's size, which includes humongous arrays. */
  void recordOldBytes(long oldBytes) {
    long endOffset = Math.min(youngStartOffset, oldBytes + LEAD_BYTES);
    if (endOffset > touchedBytes) {
      toucher.touchRange(touchedBytes, endOffset);
      touchedBytes = endOffset;
    }
    // A concurrent collection frees most regions only in the pauses that follow it.
    minOldBytesSinceCollection = Math.min(minOldBytesSinceCollection, oldBytes);
    if (oldBytes > minOldBytesSinceCollection * 5 / 4 + MIN_GROWTH_BYTES) {
      minOldBytesSinceCollection = oldBytes;
      collector.run();
    }
  }
}
