package com.nightjar.skyway.server.runtime;

/** Decides, from a thread's time in the run queue, whether it should be pinned to its CPU. */
final class PinnedThread {
  /** A pinned thread is released when it waits for more than 1 / WAIT_DIVISOR of an interval. */
  private static final int WAIT_DIVISOR = 4;

  static final long MIN_BACKOFF_NANOS = 250_000_000;
  static final long MAX_BACKOFF_NANOS = 16 * MIN_BACKOFF_NANOS;

  private final int cpu;
  private boolean isPinned;
  private boolean hasSample;
  private long sampleNanos;
  private long sampleWaitNanos;
  private long changeNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  PinnedThread(int cpu) {
    this.cpu = cpu;
  }

  int getCpu() {
    return cpu;
  }

  boolean isPinned() {
    return isPinned;
  }

  /** {@code waitNanos} is the thread's total time in the run queue. */
  void addSample(long nowNanos, long waitNanos) {
    long stateNanos = nowNanos - changeNanos;
    if (!hasSample || (!isPinned && stateNanos >= backoffNanos)) {
      isPinned = true;
      changeNanos = nowNanos;
    } else if (isPinned && (waitNanos - sampleWaitNanos) * WAIT_DIVISOR > nowNanos - sampleNanos) {
      // A CPU that is busy again at once is tried less and less often.
      backoffNanos =
          stateNanos < MIN_BACKOFF_NANOS
              ? Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS)
              : MIN_BACKOFF_NANOS;
      isPinned = false;
      changeNanos = nowNanos;
    }
    hasSample = true;
    sampleNanos = nowNanos;
    sampleWaitNanos = waitNanos;
  }
}
