package com.nightjar.skyway.replication;

import java.util.Arrays;

/**
 * Keeps the position clocks of a cluster together, whatever their service times are. No clock stays
 * below the <i>floor</i>, a value that the clocks of a majority have reached, and no member uses
 * its clock beyond the <i>cap</i>, which lies slightly above that majority. A minority can move
 * neither. An offset is a clock minus the local monotonic clock. See journal/quorum-floor.md.
 */
final class QuorumFloor {
  /** Exceeds the differences that ordinary steering leaves between position clocks. */
  static final long MAX_LEAD_MICROS = 250_000;

  private final int majority;
  private final long[] reportedMicros;
  private final long[] offsets;
  private int voterCount;
  private long floorMicros;
  private long capOffsetMicros = Long.MAX_VALUE;

  QuorumFloor(int memberCount, int majority) {
    this.majority = majority;
    reportedMicros = new long[memberCount];
    offsets = new long[memberCount];
  }

  long getFloorMicros() {
    return floorMicros;
  }

  /** Returns {@code offsetMicros}, or the cap's offset if that is lower. */
  long limitOffset(long offsetMicros) {
    return Math.min(offsetMicros, capOffsetMicros);
  }

  void raiseFloor(long micros) {
    floorMicros = Math.max(floorMicros, micros);
  }

  /**
   * Adds a voter's uncapped clock to the next {@link #updateBounds}.
   *
   * @param micros the clock as reported. An extrapolation would feed its error back into the clocks
   * @param offsetMicros the extrapolated clock, so that a link's delay does not lower the cap
   */
  void addVoter(long micros, long offsetMicros) {
    reportedMicros[voterCount] = micros;
    offsets[voterCount++] = offsetMicros;
  }

  /** Without a majority of voters, the cap keeps pace with the monotonic clock. */
  void updateBounds(long nowMicros) {
    if (voterCount >= majority) {
      raiseFloor(findQuorumValue(reportedMicros));
      capOffsetMicros = findQuorumValue(offsets) + MAX_LEAD_MICROS;
    }
    capOffsetMicros = Math.max(capOffsetMicros, floorMicros - nowMicros + MAX_LEAD_MICROS);
    voterCount = 0;
  }

  private long findQuorumValue(long[] values) {
    Arrays.sort(values, 0, voterCount);
    return values[voterCount - majority];
  }
}
