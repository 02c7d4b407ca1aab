package com.nightjar.skyway.server.http;

/** Chooses how many threads run the API's event loops: more at once, and fewer only slowly. */
final class ThreadCountController {
  private static final double SATURATED_UTILIZATION = 0.9;
  private static final double HIGH_UTILIZATION = 0.6;

  /** One thread needs about a quarter less than the sum of two. */
  private static final double LOW_UTILIZATION = 0.3;

  private static final long MAX_DELAY_MICROS = 6_000;
  private static final double SMOOTHING_FACTOR = 0.25;
  static final int DECREASE_SAMPLE_COUNT = 16;

  private final int loopCount;

  /** It leaves half of the processors to deciding. */
  private final int usualMaxThreadCount;

  private int threadCount;
  private double meanUtilization;
  private int lowSampleCount;

  ThreadCountController(int loopCount, int processorCount) {
    this.loopCount = loopCount;
    usualMaxThreadCount = Math.clamp(processorCount / 2, 1, loopCount);
    threadCount = usualMaxThreadCount;
  }

  /** Returns the count after a sample of the busiest thread's utilization and queueing delay. */
  int updateThreadCount(double utilization, long delayMicros, boolean isShedding) {
    int maxThreadCount = isShedding ? loopCount : usualMaxThreadCount;
    threadCount = Math.min(threadCount, maxThreadCount);
    meanUtilization += SMOOTHING_FACTOR * (utilization - meanUtilization);
    int previousCount = threadCount;
    lowSampleCount = meanUtilization < LOW_UTILIZATION ? lowSampleCount + 1 : 0;
    if (utilization > SATURATED_UTILIZATION || delayMicros > MAX_DELAY_MICROS) {
      threadCount = maxThreadCount;
      lowSampleCount = 0;
    } else if (meanUtilization > HIGH_UTILIZATION) {
      threadCount = Math.min(2 * threadCount, maxThreadCount);
    } else if (lowSampleCount == DECREASE_SAMPLE_COUNT) {
      threadCount = Math.ceilDiv(threadCount, 2);
      lowSampleCount = 0;
    }
    meanUtilization *= Math.min(1, (double) previousCount / threadCount);
    return threadCount;
  }
}
