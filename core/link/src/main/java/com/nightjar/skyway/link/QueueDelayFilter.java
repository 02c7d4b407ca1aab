package com.nightjar.skyway.link;

/**
 * Derives a link's queueing delay from its delays. As in LEDBAT (RFC 6817), that is the lowest
 * recent delay less the <i>base delay</i>, the lowest of a much longer time.
 */
final class QueueDelayFilter {
  /** The base delay can rise once in each period, to follow a longer route or a clock's drift. */
  static final long PERIOD_MICROS = 4_000_000;

  /** A delay that changes by less than this in a period is not that of a growing queue. */
  private static final long MAX_DRIFT_MICROS = PERIOD_MICROS / 1_000;

  private long baseMicros = Long.MAX_VALUE;
  private long intervalMinMicros = Long.MAX_VALUE;
  private long periodMinMicros = Long.MAX_VALUE;
  private long previousPeriodMinMicros;
  private long periodStartMicros = Long.MIN_VALUE / 4;

  /** Unless the delay is constant, a period raises the base by at most {@code maxRiseMicros}. */
  void addSample(long nowMicros, long delayMicros, long maxRiseMicros) {
    baseMicros = Math.min(baseMicros, delayMicros);
    intervalMinMicros = Math.min(intervalMinMicros, delayMicros);
    periodMinMicros = Math.min(periodMinMicros, delayMicros);
    if (nowMicros - periodStartMicros >= PERIOD_MICROS) {
      boolean isConstant = Math.abs(periodMinMicros - previousPeriodMinMicros) <= MAX_DRIFT_MICROS;
      baseMicros =
          isConstant ? periodMinMicros : Math.min(periodMinMicros, baseMicros + maxRiseMicros);
      periodStartMicros = nowMicros;
      previousPeriodMinMicros = periodMinMicros;
      periodMinMicros = delayMicros;
    }
  }

  /** Returns the queueing delay of one sample that has been added. */
  long getQueueMicros(long delayMicros) {
    return delayMicros - baseMicros;
  }

  /**
   * Returns the queueing delay of the samples since the previous call, of which there must be one.
   * Whatever exceeds {@code maxQueueMicros} is the drift of a clock, and raises the base.
   */
  long finishInterval(long maxQueueMicros) {
    if (intervalMinMicros - baseMicros > maxQueueMicros) {
      baseMicros = intervalMinMicros - maxQueueMicros;
      periodMinMicros = Math.max(periodMinMicros, baseMicros);
    }
    long delayMicros = Math.max(0, intervalMinMicros - baseMicros);
    intervalMinMicros = Long.MAX_VALUE;
    return delayMicros;
  }
}
