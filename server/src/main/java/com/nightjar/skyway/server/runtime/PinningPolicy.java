package com.nightjar.skyway.server.runtime;

/** Decides, from a thread's time in the run queue, when it leaves a CPU and returns to its own. */
final class PinningPolicy {
  enum Action {
    NONE,
    PIN,
    LEAVE_CURRENT_CPU
  }

  static final long MIN_BACKOFF_NANOS = 100_000_000;
  static final long MAX_BACKOFF_NANOS = 16 * MIN_BACKOFF_NANOS;

  private final double maxWaitShare;
  private boolean isPinned;
  private boolean hasSample;
  private long sampleNanos;
  private long sampleWaitNanos;
  private long changeNanos;
  private long backoffNanos = MIN_BACKOFF_NANOS;

  /** The thread leaves a CPU when it has waited for {@code maxWaitShare} of a sample's interval. */
  PinningPolicy(double maxWaitShare) {
    this.maxWaitShare = maxWaitShare;
  }

  /** {@code waitNanos} is the thread's total time in the run queue. */
  Action addSample(long nowNanos, long waitNanos) {
    boolean isFirstSample = !hasSample;
    boolean isWaiting = waitNanos - sampleWaitNanos > maxWaitShare * (nowNanos - sampleNanos);
    hasSample = true;
    sampleNanos = nowNanos;
    sampleWaitNanos = waitNanos;
    if (isFirstSample || (!isPinned && nowNanos - changeNanos >= backoffNanos)) {
      isPinned = true;
      changeNanos = nowNanos;
      return Action.PIN;
    }
    if (isPinned && isWaiting) {
      // A CPU that is busy again at once is tried less and less often.
      backoffNanos =
          nowNanos - changeNanos < MIN_BACKOFF_NANOS
              ? Math.min(2 * backoffNanos, MAX_BACKOFF_NANOS)
              : MIN_BACKOFF_NANOS;
      isPinned = false;
      changeNanos = nowNanos;
    }
    return isWaiting ? Action.LEAVE_CURRENT_CPU : Action.NONE;
  }
}
