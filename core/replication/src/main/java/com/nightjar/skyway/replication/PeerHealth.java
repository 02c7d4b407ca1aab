package com.nightjar.skyway.replication;

import java.util.Arrays;

/** Classifies the peers by the lag of their frames, at each flush. */
final class PeerHealth {
  /** A one-way delay up to this is accepted from any peer; a longer one only if it is typical. */
  private static final long ACCEPTED_DELAY_MICROS = 100_000;

  /** A sync latency up to this fits in the leads of horizons and seals. */
  private static final long ACCEPTED_SYNC_MICROS = 200_000;

  /** Covers syncs of 10 s. A disk that stalls for longer ends its node. */
  private static final long MAX_SYNC_ALLOWANCE_MICROS = 20_000_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final long[] sortBuffer;
  private int lowLagMask;
  private int livePeerMask;
  private int silentMask;
  private long quorumRoundTripMicros;
  private long maxDelayMicros;
  private long excessSyncMicros;
  private long commonLatenessMicros;
  private long majorityUntilMicros = Timing.DISTANT_PAST_MICROS;

  PeerHealth(MemberState member, MemberClock clock, PeerGroup peers) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.sortBuffer = new long[member.memberCount];
  }

  void refreshHealth() {
    long now = clock.getNowMicros();
    updateQuorumRoundTrip(now);
    updateExcessSync(now);
    silentMask = 0;
    lowLagMask = 0;
    livePeerMask = 0;
    int voterCount = 0;
    for (PeerLink link : peers.getLinks()) {
      long latenessMicros = link.getLatenessMicros(now);
      if (!link.isInboundCongested()
          && latenessMicros
              <= Timing.RELAY_LATENESS_MICROS
                  + member.flushIntervalMicros
                  + member.deferralMicros) {
        lowLagMask = MemberMasks.addMember(lowLagMask, link.peer);
      } else {
        link.lateAtMicros = now;
      }
      if (link.peer != member.memberIndex
          && (latenessMicros > getFenceTimeoutMicros() + getCongestionAllowanceMicros(link)
              || !link.getReport().isVoting())) {
        silentMask = MemberMasks.addMember(silentMask, link.peer);
      }
      if (link.getReport().isVoting()) {
        sortBuffer[voterCount++] = link.getReachableUntilMicros();
        long ageMicros = latenessMicros + link.delay.getMinRoundTripMicros() / 2;
        if (ageMicros <= getAllowedLagMicros(link.peer)) {
          livePeerMask = MemberMasks.addMember(livePeerMask, link.peer);
        }
      }
    }
    sortBuffer[voterCount++] = Long.MAX_VALUE;
    Arrays.sort(sortBuffer, 0, voterCount);
    majorityUntilMicros =
        voterCount < member.majority
            ? Timing.DISTANT_PAST_MICROS
            : sortBuffer[voterCount - member.majority];
  }

  /** Returns whether this member votes and exchanges frames with a voting majority. */
  boolean hasMajority() {
    return member.isVoting && clock.getNowMicros() < majorityUntilMicros;
  }

  /**
   * Is {@link #hasMajority}, but also holds while a majority's echoes are late and still advance.
   * Appends then pause, and plans wait for them: starved nodes are no reason to try another region.
   */
  boolean hasRespondingMajority() {
    int count = 1;
    for (PeerLink link : peers.getLinks()) {
      count += link.isRespondingVoter(clock.getNowMicros()) ? 1 : 0;
    }
    return hasMajority() || (member.isVoting && count >= member.majority);
  }

  int getLowLagMask() {
    return lowLagMask;
  }

  /** Returns whether the frames of {@code peer} wait in a queue that it still limits itself. */
  boolean isQueueTolerable(int peer) {
    PeerLink link = peers.getLink(peer);
    return link.isInboundCongested()
        && link.getLatenessMicros(clock.getNowMicros()) < LinkBacklog.RELAY_MICROS;
  }

  /** Returns the peers that do not vote, or whose frames are later than the fence timeout. */
  int getSilentMask() {
    return silentMask;
  }

  /** Returns the one-way delay of the farthest active voter. */
  long getMaxDelayMicros() {
    return maxDelayMicros;
  }

  /**
   * Returns the recurring lateness of the median link. It covers the gaps between frames, this
   * member's own stalls, and stalls or losses that affect most peers.
   */
  long getCommonLatenessMicros() {
    return commonLatenessMicros;
  }

  long getFenceTimeoutMicros() {
    return Timing.FENCE_TIMEOUT_MICROS + commonLatenessMicros;
  }

  long getSuspicionTimeoutMicros() {
    return Timing.MIN_SUSPICION_TIMEOUT_MICROS + commonLatenessMicros;
  }

  int getLivePeerMask() {
    return livePeerMask;
  }

  boolean isLive(int peer) {
    return peer == member.memberIndex
        ? member.isVoting
        : MemberMasks.containsMember(livePeerMask, peer);
  }

  /** Returns the round-trip time to the farthest member of the nearest live majority. */
  long getQuorumRoundTripMicros() {
    return quorumRoundTripMicros;
  }

  /** Returns by how much the sync latency of the fastest reachable majority is above the usual. */
  long getExcessSyncMicros() {
    return excessSyncMicros;
  }

  /** See {@link ReplicationStatus#syncAllowanceMicros}. */
  long getSyncAllowanceMicros() {
    return Math.min(2 * excessSyncMicros, MAX_SYNC_ALLOWANCE_MICROS);
  }

  /** Returns how old a frame or watermark from {@code peer} may be before it counts as missing. */
  long getAllowedLagMicros(int peer) {
    PeerLink link = peers.getLink(peer);
    long maxDelayMicros = Math.max(ACCEPTED_DELAY_MICROS, quorumRoundTripMicros);
    return Math.min(link.delay.getMinRoundTripMicros() / 2, maxDelayMicros)
        + getSuspicionTimeoutMicros()
        + getCongestionAllowanceMicros(link)
        + member.flushIntervalMicros;
  }

  void refreshCommonLateness() {
    int count = 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(clock.getNowMicros())) {
        sortBuffer[count++] =
            link.lags.findRecurringLagMicros() - link.delay.getMinRoundTripMicros() / 2;
      }
    }
    Arrays.sort(sortBuffer, 0, count);
    long medianMicros = count == 0 ? commonLatenessMicros : sortBuffer[(count - 1) / 2];
    commonLatenessMicros =
        Math.max(
            medianMicros, Math.max(Timing.MIN_HEARTBEAT_INTERVAL_MICROS, member.deferralMicros));
  }

  private static long getCongestionAllowanceMicros(PeerLink link) {
    return link.isInboundCongested() ? Timing.CONGESTION_ALLOWANCE_MICROS : 0;
  }

  private void updateExcessSync(long now) {
    int count = 0;
    sortBuffer[count++] = member.syncLatencyMicros;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(now)) {
        sortBuffer[count++] = link.getReport().link().syncLatencyMicros();
      }
    }
    Arrays.sort(sortBuffer, 0, count);
    excessSyncMicros =
        count < member.majority
            ? 0
            : Math.max(0, sortBuffer[member.majority - 1] - ACCEPTED_SYNC_MICROS);
  }

  private void updateQuorumRoundTrip(long now) {
    int count = 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.getReport().isVoting()
          && link.getLatenessMicros(now) <= getSuspicionTimeoutMicros()) {
        sortBuffer[count++] = link.delay.getMinRoundTripMicros();
      }
    }
    int neededCount = member.majority - 1;
    if (neededCount > 0 && count >= neededCount) {
      Arrays.sort(sortBuffer, 0, count);
      quorumRoundTripMicros = sortBuffer[neededCount - 1];
      maxDelayMicros = sortBuffer[count - 1] / 2;
    }
  }
}
