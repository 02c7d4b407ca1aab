package com.nightjar.skyway.cli;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Keeps the collector's soft heap limit a fixed headroom above the conflict index. A constant limit
 * either wastes memory on a small shard or makes the collector run continuously on a large one.
 */
final class HeapTarget {
  private static final String OPTION_NAME = "SoftMaxHeapSize";

  /** The garbage of a few seconds at peak, when one node handles every plan. */
  private static final long SINGLE_SHARD_HEADROOM_BYTES = 1000L << 20;

  /** The index of a day's plans, for which room is ready from the start. */
  private static final long SINGLE_SHARD_INDEX_BYTES = 900L << 20;

  private static final long MIN_HEADROOM_BYTES = 450L << 20;

  /** Small enough for the pages in which ZGC allocates ordinary objects. */
  private static final int TOUCH_BLOCK_BYTES = 64 << 10;

  private final HotSpotDiagnosticMXBean options =
      ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
  private final boolean isSetByUser =
      options.getVMOption(OPTION_NAME).getOrigin() == VMOption.Origin.VM_CREATION;
  private final long headroomBytes;
  private final long minLimitBytes;

  /** Sets the limit for an empty index. */
  HeapTarget(int shardCount) {
    headroomBytes = Math.max(MIN_HEADROOM_BYTES, SINGLE_SHARD_HEADROOM_BYTES / shardCount);
    minLimitBytes = headroomBytes + SINGLE_SHARD_INDEX_BYTES / shardCount;
    updateLimit(0);
  }

  /**
   * Makes the kernel back the heap with memory. On a virtual machine a first touch is so slow that
   * the rush, which allocates all of it within seconds, would stall every thread.
   */
  void touchHeap() {
    long byteCount = Math.min(minLimitBytes, Runtime.getRuntime().maxMemory() / 2);
    byte[][] blocks = new byte[(int) (byteCount / TOUCH_BLOCK_BYTES)][];
    Arrays.setAll(blocks, _ -> new byte[TOUCH_BLOCK_BYTES]);
    Arrays.fill(blocks, null);
    System.gc();
  }

  /** Updates the limit once a second. */
  void followIndex(LongSupplier indexBytes) {
    var _ =
        Executors.newSingleThreadScheduledExecutor(
                Thread.ofPlatform().name("heap-target").daemon().factory())
            .scheduleWithFixedDelay(
                () -> updateLimit(indexBytes.getAsLong()), 0, 1, TimeUnit.SECONDS);
  }

  private void updateLimit(long indexBytes) {
    if (!isSetByUser) {
      long limitBytes =
          Math.min(
              Runtime.getRuntime().maxMemory(),
              Math.max(minLimitBytes, indexBytes + headroomBytes));
      options.setVMOption(OPTION_NAME, Long.toString(limitBytes));
    }
  }
}
