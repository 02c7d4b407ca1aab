package com.nightjar.skyway.replica.admission;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;

/**
 * How far the fastest majority of a shard group is behind its entries. A node without a backlog
 * reports only to a peer that has one, so a healthy group sends nothing.
 */
final class GroupBacklog {
  /** A node reports a backlog from this age on. */
  static final long MIN_BACKLOG_MICROS = 50_000;

  private static final long REPORT_TIMEOUT_MICROS = 500_000;
  private static final long CONFIRMATION_TIMEOUT_MICROS = 3_000_000;

  private final long[] backlogMicrosByRegion;
  private final long[] arrivalMicrosByRegion;

  GroupBacklog(int regionCount) {
    backlogMicrosByRegion = new long[regionCount];
    arrivalMicrosByRegion = new long[regionCount];
    Arrays.fill(arrivalMicrosByRegion, Long.MIN_VALUE / 2);
  }

  void recordBacklog(int region, long backlogMicros, long nowMicros) {
    backlogMicrosByRegion[region] = backlogMicros;
    arrivalMicrosByRegion[region] = nowMicros;
  }

  boolean hasBacklog(int region, long nowMicros) {
    return estimateBacklogMicros(region, REPORT_TIMEOUT_MICROS, 0, nowMicros) >= MIN_BACKLOG_MICROS;
  }

  /**
   * Returns the longest backlog in the fastest majority of the regions, or in all that {@code
   * isLive} accepts if those are fewer. It must accept one.
   *
   * @param ownBacklogMicros it stands for each region without a recent report, which thus counts as
   *     faster than this node only once it has said so
   */
  long getMajorityBacklogMicros(IntPredicate isLive, long ownBacklogMicros, long nowMicros) {
    return selectMajorityBacklogMicros(
        isLive,
        region ->
            estimateBacklogMicros(region, REPORT_TIMEOUT_MICROS, ownBacklogMicros, nowMicros));
  }

  /** The same, but a region has a backlog only if it has said so, perhaps one long step ago. */
  long getConfirmedBacklogMicros(IntPredicate isLive, long nowMicros) {
    return selectMajorityBacklogMicros(
        isLive, region -> estimateBacklogMicros(region, CONFIRMATION_TIMEOUT_MICROS, 0, nowMicros));
  }

  private long selectMajorityBacklogMicros(
      IntPredicate isLive, IntToLongFunction estimateBacklogMicros) {
    long[] backlogsMicros = new long[backlogMicrosByRegion.length];
    int liveCount = 0;
    for (int region = 0; region < backlogsMicros.length; region++) {
      if (isLive.test(region)) {
        backlogsMicros[liveCount++] = estimateBacklogMicros.applyAsLong(region);
      }
    }
    Arrays.sort(backlogsMicros, 0, liveCount);
    return backlogsMicros[Math.min(liveCount - 1, backlogsMicros.length / 2)];
  }

  /** A node with a backlog is presumed to make no progress between its reports. */
  private long estimateBacklogMicros(
      int region, long timeoutMicros, long defaultMicros, long nowMicros) {
    long ageMicros = nowMicros - arrivalMicrosByRegion[region];
    long backlogMicros = backlogMicrosByRegion[region];
    if (ageMicros > timeoutMicros) {
      return defaultMicros;
    }
    return backlogMicros < MIN_BACKLOG_MICROS ? backlogMicros : backlogMicros + ageMicros;
  }
}
