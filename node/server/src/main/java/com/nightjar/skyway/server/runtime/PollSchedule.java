package com.nightjar.skyway.server.runtime;

import java.util.concurrent.TimeUnit;

/**
 * The times at which the protocol thread polls: several times in each flush interval, or less often
 * while the group is idle. Wake-ups are most of an idle node's CPU time. See
 * journal/frame-pacing.md.
 */
final class PollSchedule {
  static final long IDLE_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** An idle voter holds the first new entry for half of this, on average. */
  static final long IDLE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(4);

  private final long flushIntervalNanos;
  private long nextPollNanos;
  private long lastActivityNanos;
  private boolean isIdle;
  private long scheduledSinceFlushNanos;

  PollSchedule(long flushIntervalNanos, long nowNanos) {
    this.flushIntervalNanos = flushIntervalNanos;
    this.nextPollNanos = nowNanos;
    this.scheduledSinceFlushNanos = flushIntervalNanos;
    this.lastActivityNanos = nowNanos;
  }

  long getNextPollNanos() {
    return nextPollNanos;
  }

  boolean isIdle() {
    return isIdle;
  }

  /** Records an entry or a request. It makes the poll of an idle thread due at once. */
  void recordActivity(long nowNanos) {
    lastActivityNanos = nowNanos;
    if (isIdle) {
      isIdle = false;
      nextPollNanos = nowNanos;
    }
  }

  /** Schedules the poll after the one that starts now, and returns whether this one flushes. */
  boolean startPoll(long nowNanos, long pollIntervalNanos) {
    isIdle = nowNanos - lastActivityNanos > IDLE_TIMEOUT_NANOS;
    long intervalNanos =
        isIdle ? Math.max(flushIntervalNanos, IDLE_INTERVAL_NANOS) : pollIntervalNanos;
    nextPollNanos = Math.max(nextPollNanos, nowNanos - intervalNanos / 2) + intervalNanos;
    boolean isFlushDue =
        isIdle || scheduledSinceFlushNanos + intervalNanos / 2 > flushIntervalNanos;
    scheduledSinceFlushNanos = intervalNanos + (isFlushDue ? 0 : scheduledSinceFlushNanos);
    return isFlushDue;
  }
}
