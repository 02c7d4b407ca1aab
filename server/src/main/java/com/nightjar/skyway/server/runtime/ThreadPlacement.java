package com.nightjar.skyway.server.runtime;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Keeps the threads that wake every millisecond on their own CPUs, where their caches stay warm. A
 * thread that has to wait there is returned to the kernel's scheduler for a while. See
 * journal/thread-placement.md.
 */
public final class ThreadPlacement {
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration POLL_INTERVAL = Duration.ofMillis(40);
  private static final int POLLS_PER_SCAN = 6;

  /** The executor has one CPU. The protocol, the log and the first API thread share another. */
  private static final int CPUS_PER_NODE = 2;

  private static final long EXECUTOR_SLICE_NANOS = 1_000_000;
  private static final long SHORT_SLICE_NANOS = 300_000;

  private final BitSet allowedCpus = LinuxScheduler.getAffinity(ProcessHandle.current().pid());
  private final int[] cpus = allowedCpus.stream().toArray();
  private final int nodeIndex;
  private final boolean isPinningEnabled;
  private final Map<Long, PinnedThread> pinnedThreadsById = new HashMap<>();
  private Set<Path> knownThreads = Set.of();

  private ThreadPlacement(int nodeIndex, int nodeCount) {
    this.nodeIndex = nodeIndex;
    // Every node of the cluster may be on this machine, and no two may choose the same CPU.
    isPinningEnabled = cpus.length >= CPUS_PER_NODE * nodeCount && !Boolean.getBoolean("nopin");
  }

  /** Starts placing the threads of this process, which runs one node. */
  public static void startPlacement(int nodeIndex, int nodeCount) {
    ThreadPlacement placement = new ThreadPlacement(nodeIndex, nodeCount);
    Thread.ofPlatform()
        .name("placement")
        .daemon()
        .priority(Thread.MAX_PRIORITY)
        .start(placement::runPolls);
  }

  private void runPolls() {
    for (long pollCount = 0; !Thread.interrupted(); pollCount++) {
      try {
        Thread.sleep(POLL_INTERVAL);
        if (pollCount % POLLS_PER_SCAN == 0) {
          scanThreads();
        }
        for (Map.Entry<Long, PinnedThread> entry : pinnedThreadsById.entrySet()) {
          updateAffinity(entry.getKey(), entry.getValue());
        }
      } catch (IOException error) {
        LoggerFactory.getLogger(ThreadPlacement.class).debug("a thread ended during a poll", error);
      } catch (InterruptedException _) {
        return;
      }
    }
  }

  private void scanThreads() throws IOException {
    Set<Path> threads = new HashSet<>();
    try (Stream<Path> listing = Files.list(THREAD_DIRECTORY)) {
      listing.forEach(threads::add);
    }
    pinnedThreadsById
        .keySet()
        .removeIf(id -> !threads.contains(THREAD_DIRECTORY.resolve(id.toString())));
    for (Path thread : threads) {
      if (!knownThreads.contains(thread)) {
        placeThread(
            Long.parseLong(thread.getFileName().toString()),
            Files.readString(thread.resolve("comm")).strip());
      }
    }
    knownThreads = threads;
  }

  private void placeThread(long threadId, String name) {
    boolean isExecutor = name.equals("executor");
    boolean isApi = name.startsWith("skyway-api");
    boolean isPoller =
        name.equals("protocol") || name.equals("log") || (isApi && name.endsWith("-1"));
    if (isExecutor
        || isPoller
        || isApi
        || name.startsWith("GC Thread")
        || name.equals("VM Thread")) {
      LinuxScheduler.setTimeSlice(threadId, isExecutor ? EXECUTOR_SLICE_NANOS : SHORT_SLICE_NANOS);
    }
    if (!isPinningEnabled) {
      return;
    }
    if (isExecutor || isPoller) {
      int cpu = cpus[CPUS_PER_NODE * nodeIndex + (isExecutor ? 0 : 1)];
      pinnedThreadsById.putIfAbsent(threadId, new PinnedThread(cpu));
    } else {
      // A thread inherits the affinity of the one that started it.
      LinuxScheduler.setAffinity(threadId, allowedCpus);
    }
  }

  private void updateAffinity(long threadId, PinnedThread thread) throws IOException {
    String statistics = Files.readString(THREAD_DIRECTORY.resolve(threadId + "/schedstat"));
    boolean wasPinned = thread.isPinned();
    thread.addSample(System.nanoTime(), Long.parseLong(statistics.split(" ", -1)[1]));
    if (thread.isPinned() != wasPinned) {
      BitSet ownCpu = new BitSet();
      ownCpu.set(thread.getCpu());
      LinuxScheduler.setAffinity(threadId, thread.isPinned() ? ownCpu : allowedCpus);
    }
  }
}
