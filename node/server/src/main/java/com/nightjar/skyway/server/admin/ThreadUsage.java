package com.nightjar.skyway.server.admin;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;

/**
 * How long each thread that serves plans has run, and has waited for a processor, by Linux's
 * scheduler statistics. Compilation, collection and idle polling do not count. Tasks change
 * threads, so their CPU times come from the scheduler.
 */
record ThreadUsage(
    long timeNanos, Map<Path, Times> timesByThread, Map<Integer, Long> cpuNanosByTask) {
  private static final Pattern SERVING_THREAD_NAME = Pattern.compile("step|log|store|skyway-api");

  record Times(long runningNanos, long waitingNanos) {}

  /** The processors that all threads have needed, and that the busiest task has. */
  record Demand(double totalCores, double busiestThreadCores) {}

  /** {@code taskDirectory} is the process's {@code /proc/PID/task}. */
  static ThreadUsage readUsage(
      Path taskDirectory, long timeNanos, Map<Integer, Long> cpuNanosByTask) throws IOException {
    Map<Path, Times> timesByThread = new HashMap<>();
    try (DirectoryStream<Path> threads = Files.newDirectoryStream(taskDirectory)) {
      for (Path thread : threads) {
        try {
          if (SERVING_THREAD_NAME.matcher(Files.readString(thread.resolve("comm"))).lookingAt()) {
            String[] fields = Files.readString(thread.resolve("schedstat")).split(" ", 3);
            timesByThread.put(
                thread, new Times(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
          }
        } catch (IOException _) {
          // The thread has ended.
        }
      }
    }
    return new ThreadUsage(timeNanos, timesByThread, cpuNanosByTask);
  }

  /**
   * Waiting for other programs or for the host makes a node as slow as running does. Waiting for
   * its own threads is counted already, so the more these run, the less a wait counts.
   */
  Demand computeDemand(ThreadUsage earlier, int processorCount) {
    double elapsedNanos = (double) Math.max(1, timeNanos - earlier.timeNanos);
    double runningCores = 0;
    double waitingCores = 0;
    for (Map.Entry<Path, Times> entry : timesByThread.entrySet()) {
      Times start = earlier.timesByThread.getOrDefault(entry.getKey(), new Times(0, 0));
      double running = (double) (entry.getValue().runningNanos - start.runningNanos) / elapsedNanos;
      double waiting = (double) (entry.getValue().waitingNanos - start.waitingNanos) / elapsedNanos;
      runningCores += running;
      waitingCores += waiting;
    }
    long busiestNanos = 0;
    for (Map.Entry<Integer, Long> entry : cpuNanosByTask.entrySet()) {
      long startNanos = earlier.cpuNanosByTask.getOrDefault(entry.getKey(), 0L);
      busiestNanos = Math.max(busiestNanos, entry.getValue() - startNanos);
    }
    // A task waits for a processor as the threads do on average.
    double waitFactor = runningCores == 0 ? 1 : 1 + waitingCores / runningCores;
    double busiestCores = Math.min(1, (double) busiestNanos / elapsedNanos * waitFactor);
    return new Demand(
        runningCores + waitingCores * Math.max(0, 1 - runningCores / processorCount), busiestCores);
  }
}
