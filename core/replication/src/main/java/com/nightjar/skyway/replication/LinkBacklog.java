package com.nightjar.skyway.replication;

import com.nightjar.skyway.link.LinkState;

/**
 * How much may be added to one congested link, whose {@link LinkState} gives its queue. Reports
 * share that queue with entries, so a long one would make the peer unreachable. The limits apply in
 * this order: the member forwards its plans, it stops appending, and it withholds entries.
 */
final class LinkBacklog {
  /**
   * A member whose appends are limited by a longer backlog forwards its plans to peers that have
   * none.
   */
  static final long FORWARD_MICROS = 30_000;

  static final long MAX_APPEND_MICROS = 200_000;

  /** A peer selects a relay at this lateness, which shows that the appends ignore its link. */
  static final long RELAY_MICROS = 300_000;

  /** A frame that withholds entries has no watermark. */
  private static final long MAX_PUSH_MICROS = 350_000;

  /** Pushed entries must not starve a fetch response. */
  private static final long MAX_FETCH_MICROS = 450_000;

  /** Frames of this size keep the share of their reports and headers small. */
  private static final int FRAME_BYTES = 8 << 10;

  private static final long MAX_FRAME_INTERVAL_MICROS = 50_000;

  /** While the peer catches up, appends get this share of the capacity, and fetches the rest. */
  private static final double CATCH_UP_APPEND_SHARE = 0.8;

  /**
   * A catch-up has ended once the peer has voted for this long without a fetch or withheld entries.
   */
  private static final long CATCH_UP_TIMEOUT_MICROS = 1_000_000;

  private LinkState state = LinkState.UNCONGESTED;
  private long delayedAtMicros = Timing.DISTANT_PAST_MICROS;
  private boolean isEchoDelayed;
  private long addedBytes;
  private long withheldBytes;
  private long catchUpEndMicros = Timing.DISTANT_PAST_MICROS;
  private long refreshedAtMicros;

  /** The queue that the appends alone would form at their share, or -1 without a catch-up. */
  private double catchUpQueueBytes = -1;

  void setState(LinkState newState, long nowMicros) {
    state = newState;
    addedBytes = 0;
    if (state.isCongested() || state.isInboundDelayed()) {
      delayedAtMicros = nowMicros;
    }
    isEchoDelayed = nowMicros - delayedAtMicros < Timing.CONGESTION_ALLOWANCE_MICROS;
  }

  /** Returns whether either direction has a delay, or has had one whose backlog may remain. */
  boolean isEchoDelayed() {
    return isEchoDelayed;
  }

  /** Counts a message that the last state does not include. */
  void recordMessage(int byteCount) {
    addedBytes += byteCount;
  }

  /**
   * The fetches of a returning peer fill whatever capacity is free. So until they end, the backlog
   * does not show whether the appends fit, and these are limited by their rate instead.
   */
  void refreshCatchUp(boolean isReturning, long appendedBytes, long nowMicros) {
    if (isReturning || (isCatchingUp() && withheldBytes > FRAME_BYTES)) {
      catchUpEndMicros = nowMicros + CATCH_UP_TIMEOUT_MICROS;
    }
    double drainedBytes = getAppendBytesPerMicro() * Math.max(1, nowMicros - refreshedAtMicros);
    catchUpQueueBytes =
        nowMicros < catchUpEndMicros
            ? Math.max(0, catchUpQueueBytes + appendedBytes - drainedBytes)
            : -1;
    refreshedAtMicros = nowMicros;
  }

  void recordFetch() {
    if (isCatchingUp()) {
      catchUpEndMicros = refreshedAtMicros + CATCH_UP_TIMEOUT_MICROS;
    }
  }

  boolean isCatchingUp() {
    return catchUpQueueBytes >= 0;
  }

  /** Returns the backlog that the appends cause during a catch-up. */
  long getCatchUpMicros() {
    return (long) (catchUpQueueBytes / getAppendBytesPerMicro());
  }

  /** Returns how many bytes may be appended during a catch-up. */
  long getCatchUpAppendBytes() {
    return (int) (MAX_APPEND_MICROS * getAppendBytesPerMicro() - catchUpQueueBytes);
  }

  /** Sets how much of this member's own stream has not been sent. */
  void setWithheldBytes(long byteCount) {
    withheldBytes = byteCount;
  }

  boolean isCongested() {
    return state.isCongested();
  }

  boolean isInboundDelayed() {
    return state.isInboundDelayed();
  }

  /** Returns the capacity, which is infinite unless the link is congested. */
  double getBytesPerMicro() {
    return isCongested() ? state.bytesPerMicro() : Double.POSITIVE_INFINITY;
  }

  /** Returns how long a new entry would wait. */
  long getMicros() {
    return state.backlogMicros() + (long) ((addedBytes + withheldBytes) / getBytesPerMicro());
  }

  /** Returns how many bytes may be appended or forwarded. The last entry may exceed each limit. */
  long getAppendBytes() {
    return getFreeBytes(MAX_APPEND_MICROS) - withheldBytes;
  }

  int getPushBytes() {
    return getFreeBytes(MAX_PUSH_MICROS);
  }

  /** Returns whether {@code byteCount} more bytes would exceed a capacity that is known. */
  boolean isNarrow(int byteCount) {
    return isCongested() || byteCount > MAX_APPEND_MICROS * state.bytesPerMicro();
  }

  int getFetchBytes() {
    return (int)
        Math.min(
            getFreeBytes(MAX_FETCH_MICROS), MAX_APPEND_MICROS * state.bytesPerMicro() - addedBytes);
  }

  /** Returns the shortest gap between two frames. */
  long getFrameIntervalMicros() {
    return Math.min((long) (FRAME_BYTES / getBytesPerMicro()), MAX_FRAME_INTERVAL_MICROS);
  }

  private double getAppendBytesPerMicro() {
    return CATCH_UP_APPEND_SHARE * getBytesPerMicro();
  }

  private int getFreeBytes(long limitMicros) {
    return (int)
        Math.max(0, (limitMicros - state.backlogMicros()) * getBytesPerMicro() - addedBytes);
  }
}
