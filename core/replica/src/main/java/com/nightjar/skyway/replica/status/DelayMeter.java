package com.nightjar.skyway.replica.status;

import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Measures how long a node's work persistently waits for a processor. Unlike utilization, that
 * needs no knowledge of the machine's capacity, and includes stolen time. Any thread may record.
 */
public final class DelayMeter {
  /** The result is the median of this many windows, so a stall of up to three has no effect. */
  private static final int WINDOW_COUNT = 7;

  /** The stall delay is the mean excess over the median of this many windows. */
  private static final int EXCESS_WINDOW_COUNT = 40;

  /** That mean omits this many of the highest windows, which one stall can raise. */
  private static final int OMITTED_WINDOW_COUNT = 3;

  private static final long MAX_EXCESS_MICROS = 40_000;

  private static final long MAX_DELAY_MICROS = 10_000_000;

  private final AtomicLong latenessIntegral = new AtomicLong();
  private final AtomicLong stepDelaySumMicros = new AtomicLong();
  private final AtomicLong stepCount = new AtomicLong();
  private final long[] windowDelaysMicros = new long[WINDOW_COUNT];
  private final long[] excessesMicros = new long[EXCESS_WINDOW_COUNT];
  private int windowIndex;
  private int excessIndex;
  private long windowStartMicros;

  /** Records that the protocol thread has started a poll {@code latenessMicros} after its time. */
  public void recordPollLateness(long latenessMicros) {
    long micros = Math.clamp(latenessMicros, 0, MAX_DELAY_MICROS);
    latenessIntegral.addAndGet(micros * micros / 2);
  }

  /** Records the time from the posting of a step's oldest entry to the end of that step. */
  public void recordStepDelay(long delayMicros) {
    stepDelaySumMicros.addAndGet(delayMicros);
    stepCount.incrementAndGet();
  }

  /**
   * Ends a window, whose delay is at least {@code minDelayMicros}, and returns the median of the
   * last windows. One thread calls it.
   */
  public int finishWindow(long nowMicros, long minDelayMicros) {
    // The quotient is the mean wait of a packet that arrives at a random time.
    long delayMicros =
        latenessIntegral.getAndSet(0) / Math.max(1, nowMicros - windowStartMicros)
            + stepDelaySumMicros.getAndSet(0) / Math.max(1, stepCount.getAndSet(0));
    windowStartMicros = nowMicros;
    windowIndex = (windowIndex + 1) % WINDOW_COUNT;
    windowDelaysMicros[windowIndex] = Math.max(delayMicros, minDelayMicros);
    long[] sorted = windowDelaysMicros.clone();
    Arrays.sort(sorted);
    long medianMicros = sorted[WINDOW_COUNT / 2];
    // The middle window of a backlog that rises or falls is the median, and so counts as no stall.
    long middleMicros =
        windowDelaysMicros[Math.floorMod(windowIndex - WINDOW_COUNT / 2, WINDOW_COUNT)];
    excessIndex = (excessIndex + 1) % EXCESS_WINDOW_COUNT;
    excessesMicros[excessIndex] = Math.clamp(middleMicros - medianMicros, 0, MAX_EXCESS_MICROS);
    return Math.clamp(medianMicros, 0, (int) MAX_DELAY_MICROS);
  }

  /**
   * Returns what recurring stalls, which the median omits, have added to the mean delay of the last
   * seconds. The thread of {@link #finishWindow} calls it.
   */
  public int computeStallDelayMicros() {
    long[] sorted = excessesMicros.clone();
    Arrays.sort(sorted);
    int count = EXCESS_WINDOW_COUNT - OMITTED_WINDOW_COUNT;
    return (int) (Arrays.stream(sorted, 0, count).sum() / count);
  }
}
