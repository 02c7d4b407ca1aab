package com.nightjar.skyway.model;

/** The time interval [start, end), in Unix nanoseconds. */
public record Window(long startNanos, long endNanos) implements Comparable<Window> {
  public static final long NANOS_PER_SECOND = 1_000_000_000L;

  /** The latest time that a request can state, in the year 2255. */
  public static final long MAX_UNIX_SECONDS = 9_000_000_000L;

  /**
   * The end of an open-ended window: in the year 2261, after every time that a request can state.
   */
  public static final long OPEN_END_SECONDS = 9_200_000_000L;

  public static final long OPEN_END_NANOS = OPEN_END_SECONDS * NANOS_PER_SECOND;

  public static Window createOpenEnded(long startNanos) {
    return new Window(startNanos, OPEN_END_NANOS);
  }

  public static Window ofSeconds(long startSeconds, long endSeconds) {
    return new Window(startSeconds * NANOS_PER_SECOND, endSeconds * NANOS_PER_SECOND);
  }

  public boolean isOpenEnded() {
    return endNanos == OPEN_END_NANOS;
  }

  public boolean overlapsWindow(Window other) {
    return Math.max(startNanos, other.startNanos) < Math.min(endNanos, other.endNanos);
  }

  /** Returns the window {@code shiftNanos} later. An open end stays open. */
  public Window shiftWindow(long shiftNanos) {
    return new Window(startNanos + shiftNanos, isOpenEnded() ? endNanos : endNanos + shiftNanos);
  }

  /** Returns the start, rounded down to Unix seconds. */
  public long getStartSeconds() {
    return Math.floorDiv(startNanos, NANOS_PER_SECOND);
  }

  /** Returns the end, rounded up to Unix seconds. */
  public long getEndSeconds() {
    return Math.ceilDiv(endNanos, NANOS_PER_SECOND);
  }

  @Override
  public int compareTo(Window other) {
    int order = Long.compare(startNanos, other.startNanos);
    return order != 0 ? order : Long.compare(endNanos, other.endNanos);
  }
}
