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
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final int POLLS_PER_SCAN = 50;

  /** Only the executor has work enough to fall behind within a few milliseconds. */
  private static final int POLLS_PER_POLLER_SAMPLE = 8;

  private static final double MAX_EXECUTOR_WAIT_SHARE = 0.25;
  private static final double MAX_POLLER_WAIT_SHARE = 0.35;

  /** The index of field {@code processor} in a thread's {@code stat} file, after the name. */
  private static final int CPU_FIELD_INDEX = 36;

  private record Placement(long threadId, int cpu, int pollsPerSample, PinnedThread policy) {}

  /** The executor has one CPU. The protocol, the log and the first API thread share another. */
  private static final int CPUS_PER_NODE = 2;

  private static final long EXECUTOR_SLICE_NANOS = 1_000_000;
  private static final long SHORT_SLICE_NANOS = 300_000;

  private final BitSet allowedCpus = LinuxScheduler.getAffinity(ProcessHandle.current().pid());
  private final int[] cpus = allowedCpus.stream().toArray();
  private final int nodeIndex;
  private final boolean isPinningEnabled;
  private final Map<Path, Placement> placementsByThread = new HashMap<>();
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
        Thread.sleep(isPinningEnabled ? POLL_INTERVAL : POLL_INTERVAL.multipliedBy(POLLS_PER_SCAN));
        if (!isPinningEnabled || pollCount % POLLS_PER_SCAN == 0) {
          scanThreads();
        }
        for (Map.Entry<Path, Placement> entry : placementsByThread.entrySet()) {
          if (pollCount % entry.getValue().pollsPerSample() == 0) {
            updateAffinity(entry.getKey(), entry.getValue());
          }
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
    placementsByThread.keySet().retainAll(threads);
    for (Path thread : threads) {
      if (!knownThreads.contains(thread)) {
        placeThread(thread);
      }
    }
    knownThreads = threads;
  }

  private void placeThread(Path thread) throws IOException {
    long threadId = Long.parseLong(thread.getFileName().toString());
    String name = Files.readString(thread.resolve("comm")).strip();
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
    if (isExecutor) {
      placementsByThread.put(
          thread,
          new Placement(
              threadId,
              cpus[CPUS_PER_NODE * nodeIndex],
              1,
              new PinnedThread(MAX_EXECUTOR_WAIT_SHARE)));
    } else if (isPoller) {
      placementsByThread.put(
          thread,
          new Placement(
              threadId,
              cpus[CPUS_PER_NODE * nodeIndex + 1],
              POLLS_PER_POLLER_SAMPLE,
              new PinnedThread(MAX_POLLER_WAIT_SHARE)));
    } else {
      // A thread inherits the affinity of the one that started it.
      LinuxScheduler.setAffinity(threadId, allowedCpus);
    }
  }

  private void updateAffinity(Path thread, Placement placement) throws IOException {
    long waitNanos =
        Long.parseLong(Files.readString(thread.resolve("schedstat")).split(" ", -1)[1]);
    BitSet mask = new BitSet();
    switch (placement.policy().addSample(System.nanoTime(), waitNanos)) {
      case NONE -> {
        return;
      }
      case PIN -> mask.set(placement.cpu());
      case LEAVE_CURRENT_CPU -> {
        mask.or(allowedCpus);
        mask.clear(readCurrentCpu(thread));
      }
    }
    LinuxScheduler.setAffinity(placement.threadId(), mask);
  }

  private static int readCurrentCpu(Path thread) throws IOException {
    String status = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[CPU_FIELD_INDEX]);
  }
}
