package com.nightjar.skyway.replication;

import java.util.Arrays;

/**
 * Limits this member's appends to what its links carry, while every majority includes a congested
 * link. A peer decides only with every stream, so the budget then follows the slowest link, except
 * for those that are far slower than the fastest majority. While a majority has spare capacity, and
 * so can relay, there is no limit.
 */
final class AppendBudget {
  private static final int MAX_CAPACITY_RATIO = 4;
  private static final long SMOOTHING_MICROS = 200_000;

  /** A budget that is always exhausted adds this to the backlog of the median link. */
  private static final long EXHAUSTED_BACKLOG_MICROS = 300_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final double[] capacities;
  private final long[] backlogsMicros;
  private long remainingBytes = Long.MAX_VALUE;
  private long backlogMicros;
  private long maxBacklogMicros;
  private double exhaustedShare;
  private boolean isLimited;

  AppendBudget(MemberState member, MemberClock clock, PeerGroup peers) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.capacities = new double[member.memberCount];
    this.backlogsMicros = new long[member.memberCount];
  }

  /** Called at each flush, after the frames are sent. */
  void refreshBudget() {
    long now = clock.getNowMicros();
    double weight = Math.min(1, (double) member.flushIntervalMicros / SMOOTHING_MICROS);
    exhaustedShare += weight * ((isExhausted() ? 1 : 0) - exhaustedShare);
    remainingBytes = Long.MAX_VALUE;
    maxBacklogMicros = 0;
    double quorumCapacity = findQuorumCapacity(now);
    isLimited = Double.isFinite(quorumCapacity);
    int count = 0;
    for (PeerLink link : peers.getLinks()) {
      if (isLimited
          && link.isReachableVoter(now)
          && MAX_CAPACITY_RATIO * link.backlog.getBytesPerMicro() >= quorumCapacity) {
        maxBacklogMicros = Math.max(maxBacklogMicros, link.backlog.getMicros());
        remainingBytes = Math.min(remainingBytes, link.backlog.getAppendBytes());
        backlogsMicros[count++] = Math.max(1, link.backlog.getMicros());
      }
    }
    // With packet loss, some link nearly always waits for a retransmission.
    Arrays.sort(backlogsMicros, 0, count);
    backlogMicros =
        count == 0
            ? 0
            : backlogsMicros[count / 2] + (long) (exhaustedShare * EXHAUSTED_BACKLOG_MICROS);
  }

  void chargePayload(int byteCount) {
    remainingBytes -= LogEntry.OVERHEAD_BYTES + byteCount;
  }

  boolean isLimited() {
    return isLimited;
  }

  boolean isExhausted() {
    return remainingBytes <= 0;
  }

  /** See {@link Replicator#getLinkBacklogMicros}. */
  long getBacklogMicros() {
    return backlogMicros;
  }

  /**
   * Returns the longest backlog of the links that limit the appends. That of a minority does not
   * count: it usually shows a slow recipient, to which no other member has a better link.
   */
  long getMaxBacklogMicros() {
    return maxBacklogMicros;
  }

  private double findQuorumCapacity(long now) {
    int count = 0;
    capacities[count++] = Double.POSITIVE_INFINITY;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(now)) {
        capacities[count++] = link.backlog.getBytesPerMicro();
      }
    }
    Arrays.sort(capacities, 0, count);
    return capacities[Math.max(0, count - member.majority)];
  }
}
