package com.nightjar.skyway.replication;

/**
 * The clock of stamps, watermarks and eviction. Its advance is irreversible, so it follows the
 * service time forward only within a budget. A larger gap stays as a <i>lag</i> of whole seconds,
 * which lets all nodes agree on the fraction of a second without any feedback between them. An
 * offset is a clock minus the local monotonic clock.
 */
final class PositionClock {
  static final long MAX_BUDGET_MICROS = 300_000_000;

  private static final long SECOND_MICROS = 1_000_000;
  private static final long TOLERANCE_MICROS = ServiceClock.MAX_SMALL_CORRECTION_MICROS;
  private static final int REFILL_DIVISOR = 100;

  private long steeredAtMicros;
  private long offsetMicros;
  private long targetOffsetMicros;

  /** The offset plus the budget. Time lost at half speed thus returns, and jitter costs nothing. */
  private long maxOffsetMicros;

  /** Returns the offset. The clock runs at half speed while it is ahead of its target. */
  long getOffsetMicros(long nowMicros) {
    return Math.max(targetOffsetMicros, offsetMicros - (nowMicros - steeredAtMicros) / 2);
  }

  /** Returns the whole seconds by which the clock stays behind the service time. */
  long getLagMicros(long serviceOffsetMicros) {
    long gapMicros = serviceOffsetMicros - offsetMicros;
    return Math.max(0, Math.ceilDiv(gapMicros - TOLERANCE_MICROS, SECOND_MICROS)) * SECOND_MICROS;
  }

  /** Sets the clock of a member that does not vote, with a full budget. */
  void startClock(long nowMicros, long startOffsetMicros) {
    steeredAtMicros = nowMicros;
    offsetMicros = startOffsetMicros;
    targetOffsetMicros = startOffsetMicros;
    maxOffsetMicros = startOffsetMicros + MAX_BUDGET_MICROS;
  }

  /** Steps forward regardless of the budget. */
  void raiseClock(long nowMicros, long newOffsetMicros) {
    startClock(nowMicros, Math.max(getOffsetMicros(nowMicros), newOffsetMicros));
  }

  /**
   * Returns whether this clock may step to {@code newOffsetMicros}, which no majority of its group
   * has reached. A step that does not cover the whole gap would end no wait, so there is none.
   * Restarts and refills can move another shard by more than one budget.
   */
  boolean canStepTo(long newOffsetMicros, long serviceOffsetMicros) {
    return newOffsetMicros <= Math.max(offsetMicros, serviceOffsetMicros) + 2 * MAX_BUDGET_MICROS;
  }

  /** Steps forward to {@code newOffsetMicros}, and keeps the target of the last steering. */
  void stepClock(long nowMicros, long newOffsetMicros) {
    offsetMicros += Math.max(0, newOffsetMicros - getOffsetMicros(nowMicros));
  }

  /**
   * Steers toward the service time.
   *
   * @param reachedOffsetMicros the highest position clock of another node. This clock follows it by
   *     whole seconds, regardless of the budget
   */
  void steerClock(long nowMicros, long serviceOffsetMicros, long reachedOffsetMicros) {
    offsetMicros = getOffsetMicros(nowMicros);
    maxOffsetMicros += nowMicros / REFILL_DIVISOR - steeredAtMicros / REFILL_DIVISOR;
    steeredAtMicros = nowMicros;
    long distanceMicros = Math.min(reachedOffsetMicros, serviceOffsetMicros) - offsetMicros;
    long secondCount = (distanceMicros + TOLERANCE_MICROS) / SECOND_MICROS;
    if (secondCount > 0) {
      offsetMicros = Math.min(offsetMicros + secondCount * SECOND_MICROS, serviceOffsetMicros);
    }
    maxOffsetMicros = Math.clamp(maxOffsetMicros, offsetMicros, offsetMicros + MAX_BUDGET_MICROS);
    targetOffsetMicros =
        serviceOffsetMicros <= maxOffsetMicros
            ? serviceOffsetMicros
            : Math.min(serviceOffsetMicros - getLagMicros(serviceOffsetMicros), maxOffsetMicros);
    offsetMicros = Math.max(offsetMicros, targetOffsetMicros);
  }
}
