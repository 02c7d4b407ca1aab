package com.nightjar.skyway.server.runtime;

import com.sun.management.ThreadMXBean;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;

/**
 * Fails the node if the load of a replica stalls. A load may take any time, and has many phases.
 * All of them allocate memory, whereas a thread that is stuck in the disk or in native code does
 * not, so the allocated bytes measure its progress.
 */
final class LoadWatchdog {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  private LoadWatchdog() {}

  /** Runs {@code load} on a new thread, and abandons it after {@code timeout} without progress. */
  static <T> T runLoad(Callable<T> load, Duration timeout, FailureLatch failure)
      throws IOException {
    // The threads that the load starts inherit the group.
    ThreadGroup group = new ThreadGroup("load");
    FutureTask<T> task = new FutureTask<>(load);
    Thread thread = Thread.ofPlatform().name("load").group(group).daemon().start(task);
    StallDetector detector =
        new StallDetector(
            "the load of the data directory",
            () -> sumAllocatedBytes(group),
            () -> true,
            timeout,
            timeout);
    try {
      while (!thread.join(StallDetector.POLL_INTERVAL)) {
        if (!detector.pollStall(failure).isEmpty()) {
          throw failure.waitForFailure();
        }
      }
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while loading the data directory");
    }
    if (task.state() == FutureTask.State.SUCCESS) {
      return task.resultNow();
    }
    switch (task.exceptionNow()) {
      case IOException error -> throw error;
      case RuntimeException error -> throw error;
      case Throwable error ->
          throw new IllegalStateException("the load has failed: " + error, error);
    }
  }

  private static long sumAllocatedBytes(ThreadGroup group) {
    Thread[] threads = new Thread[group.activeCount() + 1];
    return Arrays.stream(threads, 0, group.enumerate(threads))
        .mapToLong(thread -> THREADS.getThreadAllocatedBytes(thread.threadId()))
        .sum();
  }
}
