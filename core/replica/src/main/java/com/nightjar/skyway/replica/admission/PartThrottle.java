package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.replica.status.LoadReport;
import java.util.ArrayDeque;
import java.util.Collections;

/**
 * Computes the share of their new crossing plans that other shards may send to this one. Admission
 * control sees only a node's own clients. From cluster version 6 on, {@link GrantIssuer} replaces
 * it. See journal/bug-overloaded-shard-collapses.md.
 *
 * <p>The share falls exponentially with the group's queueing delay. So the queue never empties, the
 * loop's gain is the same at any load, and a delay that the parts do not cause cannot stop them.
 */
final class PartThrottle {
  /** It is above the delay that admission control keeps, which therefore acts first. */
  private static final long MAX_UNLIMITED_DELAY_MICROS = 100_000;

  /** The delay that divides the share by e. One below the feedback latency would oscillate. */
  private static final double SCALE_MICROS = 250_000;

  private static final long SAMPLE_INTERVAL_MICROS = 200_000;

  /**
   * Limiting starts at a long delay that exceeds this many long samples. A stall's backlog falls.
   */
  private static final int START_SAMPLE_COUNT = 5;

  /** From this delay on, one earlier sample suffices. */
  private static final long URGENT_DELAY_MICROS = 500_000;

  /** Limiting ends once the delay has been short for this long. */
  private static final long END_MICROS = 5_000_000;

  /** The last samples since the delay was short. */
  private final ArrayDeque<Long> samplesMicros = new ArrayDeque<>();

  private long nextSampleMicros;
  private long endMicros = Long.MIN_VALUE;

  /** Returns the {@link LoadReport#partPermille} for a group with {@code delayMicros}. */
  int updateShare(long delayMicros, long nowMicros) {
    if (delayMicros <= MAX_UNLIMITED_DELAY_MICROS) {
      samplesMicros.clear();
      return LoadReport.ALL_PARTS;
    }
    if (!detectOverload(delayMicros, nowMicros) && nowMicros >= endMicros) {
      return LoadReport.ALL_PARTS;
    }
    endMicros = nowMicros + END_MICROS;
    double share = StrictMath.exp((MAX_UNLIMITED_DELAY_MICROS - delayMicros) / SCALE_MICROS);
    return (int) (share * LoadReport.ALL_PARTS);
  }

  private boolean detectOverload(long delayMicros, long nowMicros) {
    if (!samplesMicros.isEmpty() && nowMicros < nextSampleMicros) {
      return false;
    }
    boolean isOverloaded =
        samplesMicros.size() >= (delayMicros >= URGENT_DELAY_MICROS ? 1 : START_SAMPLE_COUNT)
            && delayMicros >= Collections.max(samplesMicros);
    if (samplesMicros.size() == START_SAMPLE_COUNT) {
      samplesMicros.removeFirst();
    }
    samplesMicros.add(delayMicros);
    nextSampleMicros = nowMicros + SAMPLE_INTERVAL_MICROS;
    return isOverloaded;
  }
}
