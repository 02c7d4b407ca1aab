package com.nightjar.skyway.replication;

/**
 * Makes a member whose frames are repeatedly late close its stream ahead of the clock, so that its
 * own entries wait and no other member's. Each member requests a lead from the peers that delay its
 * verdicts more than the median peer does, and takes one when half of its peers request it.
 */
final class WatermarkLead {
  static final long MAX_LEAD_MICROS = 500_000;

  /** A lag up to this is accepted even where a commit takes less. */
  private static final long MIN_ACCEPTED_LAG_MICROS = 20_000;

  /** A lead slows all of a member's entries for many seconds, so a few short delays cost less. */
  private static final long MIN_EXCESS_SUM_MICROS = 40_000;

  /** The recurring lag is the second-highest, so the next may be higher. */
  private static final long MARGIN_MICROS = 5_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final long[] requestedLeadsMicros;

  WatermarkLead(MemberState member, MemberClock clock, PeerGroup peers, PeerHealth health) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.health = health;
    this.requestedLeadsMicros = new long[member.memberCount];
  }

  /** Returns the lead with which the watermarks of {@code peer} would arrive here in time, or 0. */
  long getRequestedLeadMicros(int peer) {
    return requestedLeadsMicros[peer];
  }

  void refreshLeads() {
    int peerCount = 0;
    int requestCount = 0;
    long highestMicros = 0;
    for (PeerLink link : peers.getLinks()) {
      requestedLeadsMicros[link.peer] = computeRequestedLeadMicros(link);
      if (link.isReachableVoter(clock.getNowMicros())) {
        long leadMicros = link.getReport().link().requestedLeadMicros();
        peerCount++;
        requestCount += leadMicros > 0 ? 1 : 0;
        highestMicros = Math.max(highestMicros, leadMicros);
      }
    }
    member.watermarkLeadMicros =
        2 * requestCount >= peerCount ? Math.min(highestMicros, MAX_LEAD_MICROS) : 0;
  }

  private long computeRequestedLeadMicros(PeerLink link) {
    long commitMicros = health.getQuorumRoundTripMicros();
    long acceptedMicros =
        Math.max(commitMicros, MIN_ACCEPTED_LAG_MICROS) + health.getCommonLatenessMicros();
    long lagMicros =
        link.lags.sumRecurringExcessMicros(acceptedMicros) < MIN_EXCESS_SUM_MICROS
            ? 0
            : link.lags.findRecurringLagMicros();
    // A stall that causes a fence costs every region so much that one justifies a short-lived lead.
    long recentMicros = link.frameAges.findRecentLagMicros();
    if (recentMicros > acceptedMicros + Timing.FENCE_TIMEOUT_MICROS) {
      lagMicros = Math.max(lagMicros, recentMicros);
    }
    return lagMicros == 0 ? 0 : lagMicros - commitMicros + MARGIN_MICROS;
  }
}
