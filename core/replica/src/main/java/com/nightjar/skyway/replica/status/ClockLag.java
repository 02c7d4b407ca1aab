package com.nightjar.skyway.replica.status;

import com.nightjar.skyway.model.Positions;

/**
 * How far this node's position clock is behind the service time.
 *
 * @param settledMicros the position time from which every voter stamps with this lag
 */
public record ClockLag(long lagMicros, long settledMicros) {
  public static final ClockLag NONE = new ClockLag(0, 0);

  /** Exceeds the lead of any stamp, and the time in which all voters take the same lag. */
  private static final long SETTLING_MICROS = 10_000_000;

  /**
   * Returns the state after {@code report} at position time {@code clockMicros}. A disputed lag
   * never settles, because a node with other clocks stamps without it.
   */
  public ClockLag withReport(SequencerReport report, long clockMicros) {
    long newLagMicros = report.replication().clockLagMicros();
    return newLagMicros == lagMicros && !report.isServiceTimeDisputed()
        ? this
        : new ClockLag(newLagMicros, clockMicros + SETTLING_MICROS);
  }

  /**
   * Returns whether every attempt of a plan with the deadline {@code expiryMicros} is at or below
   * {@code position}. Another node may stamp with a smaller lag, so this node's counts only beyond
   * the settling time. A position ahead of {@code clockMicros} shows such a node.
   */
  public boolean coversAllAttempts(long position, long expiryMicros, long clockMicros) {
    long positionMicros = Positions.getMicros(position);
    return positionMicros > expiryMicros
        || Math.min(positionMicros, clockMicros)
            > Math.max(settledMicros, expiryMicros - lagMicros + SETTLING_MICROS);
  }
}
