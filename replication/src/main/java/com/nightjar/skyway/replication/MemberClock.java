package com.nightjar.skyway.replication;

import java.util.Arrays;

/**
 * The monotonic clock for timeouts, and the steered clock for stamps: the monotonic clock plus the
 * median offset of the members' wall clocks. Members exchange their unsteered clocks, so an error
 * is never fed back.
 */
final class MemberClock {
  /** Two middle clocks that differ by more than this are not both right. */
  private static final long MAX_MEDIAN_SPREAD_MICROS = 100_000;

  private final ReplicationEnvironment environment;
  private final long originMicros;
  private long nowMicros;
  private long offsetMicros;
  private long anchorNowMicros;
  private long anchorSteeredMicros;

  MemberClock(ReplicationEnvironment environment) {
    this.environment = environment;
    this.originMicros = environment.getMonotonicMicros() - 1;
    updateNow();
    this.offsetMicros = getWallMicros() - nowMicros;
  }

  /** Reads the monotonic clock. Each call into the member reads it once. */
  void updateNow() {
    nowMicros = environment.getMonotonicMicros() - originMicros;
  }

  /** Returns the positive monotonic time of the last {@link #updateNow}. */
  long getNowMicros() {
    return nowMicros;
  }

  long getWallMicros() {
    return environment.getWallClockMicros();
  }

  /** Returns the steered clock. It runs at half speed while it is ahead of the median. */
  long getSteeredMicros() {
    return Math.max(
        nowMicros + offsetMicros, anchorSteeredMicros + (nowMicros - anchorNowMicros) / 2);
  }

  /**
   * Steers toward the median of the first {@code count} wall clock offsets, sorting them.
   *
   * @param canStepBack whether nothing has been stamped yet, so that the clock may decrease
   */
  void steerClock(long[] offsets, int count, boolean canStepBack) {
    anchorSteeredMicros = canStepBack ? 0 : getSteeredMicros();
    anchorNowMicros = nowMicros;
    Arrays.sort(offsets, 0, count);
    long lower = offsets[(count - 1) / 2];
    long upper = offsets[count / 2];
    boolean isUpperCloser = Math.abs(upper - offsetMicros) < Math.abs(lower - offsetMicros);
    offsetMicros = upper - lower > MAX_MEDIAN_SPREAD_MICROS && isUpperCloser ? upper : lower;
  }
}
