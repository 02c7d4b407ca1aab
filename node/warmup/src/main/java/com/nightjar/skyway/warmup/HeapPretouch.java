package com.nightjar.skyway.warmup;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.ref.Reference;
import java.util.ArrayList;
import java.util.List;

/**
 * Grows the heap to the size that the rush needs, and touches it. On a virtual machine a first
 * touch is slow enough to multiply a collection's pause. Unlike {@code -XX:+AlwaysPreTouch}, this
 * knows the shard count, overlaps the loading of the state, and does not run when the heap grows
 * later.
 */
final class HeapPretouch {
  /** Holds a day's plans, the young generation and the garbage between two marking cycles. */
  private static final long SINGLE_SHARD_HEAP_BYTES = 2600L << 20;

  private static final long MIN_HEAP_BYTES = 400L << 20;

  /** A block fills one G1 region, so it is never copied and the next collection frees it. */
  private static final int BLOCK_BYTES = (4 << 20) - 64;

  private static final String FREE_RATIO_OPTION = "MinHeapFreeRatio";

  private HeapPretouch() {}

  static void touchHeap(int shardCount, Deadline deadline) {
    Runtime runtime = Runtime.getRuntime();
    // Shards may share a large machine. One with two processors runs a single node.
    int divisor = runtime.availableProcessors() == 2 ? 1 : shardCount;
    long targetBytes =
        Math.min(
            Math.max(MIN_HEAP_BYTES, SINGLE_SHARD_HEAP_BYTES / divisor), runtime.maxMemory() / 2);
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    String freeRatio = options.getVMOption(FREE_RATIO_OPTION).getValue();
    expandHeap(options, targetBytes);
    // A recovering node touches its heap by itself, and more page faults would only delay those.
    if (!deadline.isExtended().getAsBoolean()) {
      // The collector would otherwise add free space for the blocks.
      options.setVMOption(FREE_RATIO_OPTION, "0");
      allocateBlocks(targetBytes, deadline);
      System.gc();
    }
    options.setVMOption(FREE_RATIO_OPTION, freeRatio);
  }

  private static void allocateBlocks(long targetBytes, Deadline deadline) {
    List<byte[]> blocks = new ArrayList<>();
    while (getUsedBytes() < targetBytes && deadline.hasTimeLeft()) {
      blocks.add(new byte[BLOCK_BYTES]);
    }
    Reference.reachabilityFence(blocks);
  }

  /**
   * Commits the heap at once. Each step of a gradual growth takes several collections, which would
   * stall the loading.
   */
  private static void expandHeap(HotSpotDiagnosticMXBean options, long targetBytes) {
    System.gc();
    long usedPercent = Math.ceilDiv(100 * getUsedBytes(), targetBytes);
    options.setVMOption(FREE_RATIO_OPTION, Long.toString(Math.max(0, 100 - usedPercent)));
    System.gc();
  }

  private static long getUsedBytes() {
    return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
  }
}
