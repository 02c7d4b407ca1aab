package com.nightjar.skyway.warmup;

import com.nightjar.skyway.server.runtime.LinuxScheduler;
import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryPoolMXBean;
import java.time.Duration;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import javax.management.JMException;
import org.slf4j.LoggerFactory;

/**
 * Touches the heap's pages in the background, before the node or a collection needs them. On a
 * virtual machine the first touch of a huge page can take 14 ms. See journal/heap-growth.md.
 *
 * <p>A heap that grows gives its new pages to the young generation at once, so the whole heap is
 * committed first, which takes no memory. G1 then allocates young regions from its end and all
 * others from its start, and {@link HeapGrowth} can predict both.
 */
final class HeapPretouch {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final String FREE_RATIO_OPTION = "MinHeapFreeRatio";

  /** With more shards and processors than these, too many nodes may share the machine's memory. */
  private static final int MAX_SHARD_COUNT = 2;

  private static final int MAX_PROCESSOR_COUNT = 8;

  private final CountDownLatch firstPass = new CountDownLatch(1);

  private HeapPretouch() {}

  /** Starts a daemon thread that runs for the life of the process. */
  static HeapPretouch startThread(int shardCount) {
    HeapPretouch pretouch = new HeapPretouch();
    Thread.ofPlatform().name("heap-pretouch").daemon().start(() -> pretouch.runThread(shardCount));
    return pretouch;
  }

  /** Returns once the young generation has been touched, or at {@code deadline}. */
  void waitForFirstPass(Deadline deadline) throws InterruptedException {
    boolean hasEnded = false;
    while (!hasEnded && deadline.hasTimeLeft()) {
      hasEnded = firstPass.await(POLL_INTERVAL.toMillis(), TimeUnit.MILLISECONDS);
    }
  }

  private void runThread(int shardCount) {
    try {
      if (shardCount <= MAX_SHARD_COUNT
          || Runtime.getRuntime().availableProcessors() <= MAX_PROCESSOR_COUNT) {
        for (MemoryPoolMXBean pool : ManagementFactory.getMemoryPoolMXBeans()) {
          if (pool.getName().equals("G1 Old Gen")) {
            followGrowth(pool);
          }
        }
      }
    } catch (JMException | InterruptedException | RuntimeException error) {
      LoggerFactory.getLogger(HeapPretouch.class)
          .warn("touching the heap failed, so its growth will delay requests", error);
    } finally {
      firstPass.countDown();
    }
  }

  private void followGrowth(MemoryPoolMXBean oldPool) throws JMException, InterruptedException {
    HotSpotDiagnosticMXBean options =
        ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
    HeapPages pages = HeapPages.findHeap();
    String freeRatio = options.getVMOption(FREE_RATIO_OPTION).getValue();
    options.setVMOption(FREE_RATIO_OPTION, "100");
    System.gc();
    options.setVMOption(FREE_RATIO_OPTION, freeRatio);
    HeapGrowth growth =
        new HeapGrowth(
            Runtime.getRuntime().totalMemory(),
            Long.parseLong(options.getVMOption("MaxNewSize").getValue()),
            pages::touchRange,
            System::gc);
    growth.recordOldBytes(oldPool.getUsage().getUsed());
    firstPass.countDown();
    LinuxScheduler.markBackground();
    while (true) {
      Thread.sleep(POLL_INTERVAL);
      growth.recordOldBytes(oldPool.getUsage().getUsed());
    }
  }
}
