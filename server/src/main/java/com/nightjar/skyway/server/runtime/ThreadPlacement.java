package com.nightjar.skyway.server.runtime;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.LoggerFactory;

/**
 * Gives the threads that wake every millisecond short time slices and, on a large machine, their
 * own CPUs, where their caches stay warm. A thread that has to wait for its CPU is moved. See
 * journal/thread-placement.md.
 */
public final class ThreadPlacement {
  private static final Path THREAD_DIRECTORY = Path.of("/proc/self/task");
  private static final Duration SCAN_INTERVAL = Duration.ofMillis(480);
  private static final int SAMPLES_PER_SCAN = 48;

  /** The executor has one CPU. The protocol, the log and the first API thread share another. */
  private static final int CPUS_PER_NODE = 2;

  /** With fewer CPUs, a node that runs cold code could leave none idle for the compiler. */
  private static final int MIN_IDLE_COMPILER_CPU_COUNT = 8;

  /** The index of field {@code processor} in a thread's {@code stat} file, after the name. */
  private static final int CPU_FIELD_INDEX = 36;

  private static final long EXECUTOR_SLICE_NANOS = 1_000_000;
  private static final long SHORT_SLICE_NANOS = 300_000;

  /** Only the executor has work enough to fall behind within a few milliseconds. */
  private enum Role {
    EXECUTOR(0, 1, 0.25),
    POLLER(1, 8, 0.35);

    final int cpuOffset;
    final int sampleStride;
    final double maxWaitShare;

    Role(int cpuOffset, int sampleStride, double maxWaitShare) {
      this.cpuOffset = cpuOffset;
      this.sampleStride = sampleStride;
      this.maxWaitShare = maxWaitShare;
    }
  }

  /** A thread that lives as long as the process, with its open {@code schedstat} file. */
  private record PinnedThread(
      Path directory, Role role, FileChannel statistics, PinningPolicy policy) {}

  private final BitSet allowedCpus = LinuxScheduler.getAffinity(ProcessHandle.current().pid());
  private final int[] cpus = allowedCpus.stream().toArray();
  private final int nodeIndex;
  private final boolean isPinningEnabled;
  private final List<PinnedThread> pinnedThreads = new ArrayList<>();
  private final ByteBuffer statisticsBuffer = ByteBuffer.allocateDirect(128);
  private Set<Path> knownThreads = Set.of();

  private ThreadPlacement(int nodeIndex, int nodeCount) {
    this.nodeIndex = nodeIndex;
    // Every node of the cluster may be on this machine, and no two may choose the same CPU.
    isPinningEnabled = cpus.length >= CPUS_PER_NODE * nodeCount;
  }

  /** Starts placing the threads of this process, which runs one node. */
  public static void startPlacement(int nodeIndex, int nodeCount) {
    Thread.ofPlatform()
        .name("placement")
        .daemon()
        .priority(Thread.MAX_PRIORITY)
        .start(new ThreadPlacement(nodeIndex, nodeCount)::runPlacement);
  }

  private void runPlacement() {
    try {
      while (true) {
        scanThreads();
        if (pinnedThreads.isEmpty()) {
          Thread.sleep(SCAN_INTERVAL);
        } else {
          sampleThreads();
        }
      }
    } catch (IOException | InterruptedException error) {
      pinnedThreads.forEach(
          thread -> LinuxScheduler.setAffinity(getThreadId(thread.directory()), allowedCpus));
      LoggerFactory.getLogger(ThreadPlacement.class).debug("thread placement has ended", error);
    }
  }

  private void scanThreads() throws IOException {
    try (Stream<Path> listing = Files.list(THREAD_DIRECTORY)) {
      Set<Path> threads = listing.collect(Collectors.toSet());
      threads.stream().filter(thread -> !knownThreads.contains(thread)).forEach(this::placeThread);
      knownThreads = threads;
    }
  }

  private void placeThread(Path thread) {
    try {
      String name = Files.readString(thread.resolve("comm")).strip();
      boolean isExecutor = name.equals("executor");
      boolean isPoller = List.of("protocol", "log", "skyway-api-1").contains(name);
      if (isExecutor
          || isPoller
          || Stream.of("skyway-api", "GC Thread", "VM Thread").anyMatch(name::startsWith)) {
        LinuxScheduler.setTimeSlice(
            getThreadId(thread), isExecutor ? EXECUTOR_SLICE_NANOS : SHORT_SLICE_NANOS);
      }
      if (cpus.length >= MIN_IDLE_COMPILER_CPU_COUNT && name.startsWith("C2 Compiler")) {
        // New traffic makes all nodes recompile at once, which starved their clients.
        LinuxScheduler.setIdlePolicy(getThreadId(thread));
      }
      if (isPinningEnabled && (isExecutor || isPoller)) {
        Role role = isExecutor ? Role.EXECUTOR : Role.POLLER;
        pinnedThreads.add(
            new PinnedThread(
                thread,
                role,
                FileChannel.open(thread.resolve("schedstat")),
                new PinningPolicy(role.maxWaitShare)));
      } else if (isPinningEnabled) {
        // A thread inherits the affinity of the one that started it.
        LinuxScheduler.setAffinity(getThreadId(thread), allowedCpus);
      }
    } catch (IOException error) {
      LoggerFactory.getLogger(ThreadPlacement.class).debug("thread {} has ended", thread, error);
    }
  }

  private void sampleThreads() throws IOException, InterruptedException {
    long sampleIntervalMillis = SCAN_INTERVAL.toMillis() / SAMPLES_PER_SCAN;
    for (int sampleIndex = 0; sampleIndex < SAMPLES_PER_SCAN; sampleIndex++) {
      Thread.sleep(sampleIntervalMillis);
      for (PinnedThread thread : pinnedThreads) {
        if (sampleIndex % thread.role().sampleStride == 0) {
          updateAffinity(thread);
        }
      }
    }
  }

  private void updateAffinity(PinnedThread thread) throws IOException {
    PinningPolicy.Action action =
        thread.policy().addSample(System.nanoTime(), readWaitNanos(thread));
    if (action == PinningPolicy.Action.NONE) {
      return;
    }
    BitSet mask = new BitSet();
    if (action == PinningPolicy.Action.PIN) {
      mask.set(cpus[CPUS_PER_NODE * nodeIndex + thread.role().cpuOffset]);
    } else {
      mask.or(allowedCpus);
      mask.clear(readCurrentCpu(thread.directory()));
    }
    LinuxScheduler.setAffinity(getThreadId(thread.directory()), mask);
  }

  /** Returns the second field of {@code schedstat}: the total time in the run queue. */
  private long readWaitNanos(PinnedThread thread) throws IOException {
    byte[] bytes = new byte[thread.statistics().read(statisticsBuffer.clear(), 0)];
    statisticsBuffer.get(0, bytes);
    String fields = new String(bytes, StandardCharsets.ISO_8859_1);
    return Long.parseLong(fields, fields.indexOf(' ') + 1, fields.lastIndexOf(' '), 10);
  }

  private static int readCurrentCpu(Path thread) throws IOException {
    String status = Files.readString(thread.resolve("stat"));
    return Integer.parseInt(
        status.substring(status.lastIndexOf(')') + 2).split(" ", -1)[CPU_FIELD_INDEX]);
  }

  private static long getThreadId(Path thread) {
    return Long.parseLong(thread.getFileName().toString());
  }
}
