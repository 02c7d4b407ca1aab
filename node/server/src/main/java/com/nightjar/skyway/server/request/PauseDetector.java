package com.nightjar.skyway.server.request;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

  /** A busy node always has unread input, so a pause counts for at most this many polls. */
  private static final int MAX_DRAIN_POLL_COUNT = 170;

  /** {@code pollIndex} is that of the poll which noticed it. */
  private record Pause(long startNanos, long lengthNanos, long pollIndex) {}

  /** {@code pauses} are those whose input may be unread, oldest first. */
  private record State(long pollNanos, List<Pause> pauses) {
    boolean isPaused(long nowNanos) {
      return nowNanos - pollNanos > MIN_PAUSE_NANOS;
    }
  }

  private final LongSupplier clock;
  private volatile State state;
  private volatile boolean hasUnreadInput;

  // Only the polling thread uses these.
  private long pollIndex;
  private long lastUndrainedPollIndex;

  PauseDetector(LongSupplier clock) {
    this.clock = clock;
    state = new State(clock.getAsLong(), List.of());
  }

  /** Returns the earliest time at which a request that is read now can have reached the node. */
  long getEarliestArrivalNanos() {
    State current = state;
    if (!current.pauses().isEmpty()) {
      return current.pauses().getFirst().startNanos();
    }
    long nowNanos = clock.getAsLong();
    return current.isPaused(nowNanos) ? current.pollNanos() : nowNanos;
  }

  /** Returns the length of the pauses that a request which is read now can have waited through. */
  long getPausedNanos() {
    State current = state;
    long nowNanos = clock.getAsLong();
    long pausedNanos = current.isPaused(nowNanos) ? nowNanos - current.pollNanos() : 0;
    for (Pause pause : current.pauses()) {
      pausedNanos += pause.lengthNanos();
    }
    return pausedNanos;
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
    pollIndex++;
    if (isPaused || hasUnreadInput) {
      lastUndrainedPollIndex = pollIndex;
    }
    hasUnreadInput = false;
    List<Pause> pauses = new ArrayList<>(previous.pauses());
    pauses.removeIf(pause ->
        pollIndex - lastUndrainedPollIndex >= DRAINED_POLL_COUNT
            || pollIndex - pause.pollIndex() >= MAX_DRAIN_POLL_COUNT);
    if (isPaused) {
      pauses.add(new Pause(previous.pollNanos(), nowNanos - previous.pollNanos(), pollIndex));
    }
    state = new State(nowNanos, List.copyOf(pauses));
  }
}
