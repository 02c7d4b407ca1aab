package com.nightjar.skyway.server.request;

import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Notices a pause of the process, during which requests wait in its sockets. Until that input is
 * read, every request counts as having arrived when the pause began. It is thread-safe.
 */
final class PauseDetector {

  static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  private static final long MIN_PAUSE_NANOS = Duration.ofSeconds(1).toNanos();

  /** The sockets count as drained after this many polls without unread input. */
  private static final int DRAINED_POLL_COUNT = 20;

  /** A busy node always has unread input. */
  private static final int MAX_DRAIN_POLL_COUNT = 150;

  /** The pause's start and end apply while {@code remainingPollCount} is positive. */
  private record State(
      long pollNanos, long arrivalNanos, long resumeNanos, int remainingPollCount) {
    long getEarliestArrivalNanos(long nowNanos) {
      if (remainingPollCount > 0) {
        return arrivalNanos;
      }
      return isPaused(nowNanos) ? pollNanos : nowNanos;
    }

    boolean isPaused(long nowNanos) {
      return nowNanos - pollNanos > MIN_PAUSE_NANOS;
    }
  }

  private final LongSupplier clock;
  private volatile State state;
  private volatile boolean hasUnreadInput;

  /** The polls since the last pause. Only the polling thread uses it. */
  private long pollCount;

  PauseDetector(LongSupplier clock) {
    this.clock = clock;
    state = new State(clock.getAsLong(), 0, 0, 0);
  }

  /** Returns the earliest time at which a request that is read now can have reached the node. */
  long getEarliestArrivalNanos() {
    return state.getEarliestArrivalNanos(clock.getAsLong());
  }

  /** Returns how much of a pause a request that is read now can have waited through. */
  long getPausedNanos() {
    State current = state;
    long nowNanos = clock.getAsLong();
    boolean isDraining = current.remainingPollCount() > 0 && !current.isPaused(nowNanos);
    return (isDraining ? current.resumeNanos() : nowNanos)
        - current.getEarliestArrivalNanos(nowNanos);
  }

  /** Reports a read that may have left input in its socket. */
  void recordUnreadInput() {
    if (!hasUnreadInput) {
      hasUnreadInput = true;
    }
  }

  /** One thread calls it once in each {@link #POLL_INTERVAL}. */
  void pollClock() {
    State previous = state;
    long nowNanos = clock.getAsLong();
    boolean isPaused = previous.isPaused(nowNanos);
    pollCount = isPaused ? 0 : pollCount + 1;
    boolean isDraining =
        previous.remainingPollCount() > 0 && hasUnreadInput && pollCount < MAX_DRAIN_POLL_COUNT;
    hasUnreadInput = false;
    state =
        new State(
            nowNanos,
            previous.getEarliestArrivalNanos(nowNanos),
            isPaused ? nowNanos : previous.resumeNanos(),
            isPaused || isDraining
                ? DRAINED_POLL_COUNT
                : Math.max(0, previous.remainingPollCount() - 1));
  }
}
