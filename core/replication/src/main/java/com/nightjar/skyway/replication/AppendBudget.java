package com.nightjar.skyway.replication;

import java.util.Arrays;

/**
 * Limits this member's appends to what its links carry, while every majority includes a congested
 * link. A peer decides only with every stream, so the budget then follows the slowest link, except
 * for those that are far slower than the fastest majority. While a majority has spare capacity, and
 * so can relay, there is no limit.
 */
final class AppendBudget {
  static final int MAX_CAPACITY_RATIO = 4;
  private static final long SMOOTHING_MICROS = 200_000;

  /** A budget that is always exhausted adds this to the backlog of the median link. */
  private static final long EXHAUSTED_BACKLOG_MICROS = 300_000;

  private static final long MAX_OVERDUE_MICROS = 100_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final TakeoverPredictor takeovers;
  private final double[] capacities;
  private final long[] backlogsMicros;
  private long overdueAtMicros = Timing.DISTANT_PAST_MICROS;
  private long remainingBytes = Long.MAX_VALUE;
  private long appendedBytes;
  private long backlogMicros;
  private long maxBacklogMicros;
  private double exhaustedShare;
  private boolean isLimited;

  AppendBudget(
      MemberState member, MemberClock clock, PeerGroup peers, TakeoverPredictor takeovers) {
    this.takeovers = takeovers;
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
    boolean hasCurrentMajority = refreshCatchUps(now) >= member.majority;
    int count = 0;
    for (PeerLink link : peers.getLinks()) {
      LinkBacklog backlog = link.backlog;
      boolean isRateLimited = backlog.isCatchingUp() && hasCurrentMajority;
      if (isLimited
          && (isRateLimited ? link.isReachable(now) : link.isReachableVoter(now))
          && MAX_CAPACITY_RATIO * backlog.getBytesPerMicro() >= quorumCapacity) {
        long micros = isRateLimited ? backlog.getCatchUpMicros() : backlog.getMicros();
        maxBacklogMicros = Math.max(maxBacklogMicros, isRateLimited ? 0 : micros);
        remainingBytes =
            Math.min(
                remainingBytes,
                isRateLimited ? backlog.getCatchUpAppendBytes() : backlog.getAppendBytes());
        backlogsMicros[count++] = Math.max(1, micros);
      }
    }
    if (isQuorumOverdue(now)) {
      overdueAtMicros = now;
      remainingBytes = 0;
    }
    // The plans that were refused meanwhile may still be on their way back to their partitions.
    isLimited |= now - overdueAtMicros < Timing.CONGESTION_ALLOWANCE_MICROS;
    // With packet loss, some link nearly always waits for a retransmission.
    Arrays.sort(backlogsMicros, 0, count);
    backlogMicros =
        count == 0
            ? 0
            : backlogsMicros[count / 2] + (long) (exhaustedShare * EXHAUSTED_BACKLOG_MICROS);
  }

  void chargePayload(int byteCount) {
    remainingBytes -= LogEntry.OVERHEAD_BYTES + byteCount;
    appendedBytes += FieldCodec.MIN_ENTRY_BYTES + byteCount;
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

  /** Returns the number of voters that are not catching up, including this member. */
  private int refreshCatchUps(long now) {
    int currentCount = 1;
    for (PeerLink link : peers.getLinks()) {
      boolean isReturning = !link.isReachableVoter(now);
      link.backlog.refreshCatchUp(isReturning, appendedBytes, now);
      currentCount += link.backlog.isCatchingUp() ? 0 : 1;
    }
    appendedBytes = 0;
    return currentCount;
  }

  /**
   * Returns whether every majority includes a link that has a queue or a gap, and whose echoes are
   * overdue. Measuring a sudden loss of capacity takes several round trips through the new queue,
   * and every verdict would wait for all that is appended meanwhile.
   */
  private boolean isQuorumOverdue(long now) {
    int timelyCount = 1;
    int overdueCount = 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(now)) {
        long overdueMicros =
            now
                - link.getEchoedMicros()
                - link.delay.getSmoothedRoundTripMicros()
                - takeovers.getStallMicrosAfter(link.getEchoedMicros());
        // The first backlog that a congested link reports rests on old echoes, and is too low.
        long maxMicros =
            link.backlog.isCongested() ? Timing.CONGESTION_ALLOWANCE_MICROS : MAX_OVERDUE_MICROS;
        boolean isOverdue = overdueMicros > maxMicros && link.isInboundCongested();
        overdueCount += isOverdue ? 1 : 0;
        timelyCount += isOverdue ? 0 : 1;
      }
    }
    return overdueCount > 0 && timelyCount < member.majority;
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
