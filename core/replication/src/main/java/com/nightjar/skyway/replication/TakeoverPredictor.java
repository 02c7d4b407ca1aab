package com.nightjar.skyway.replication;

/**
 * Predicts that this member's ballot commits no further entry. The peers' fences arrive a round
 * trip after a stall, and a takeover discards what was appended meanwhile. So from a stall that is
 * long enough for a fence, the ballot is in doubt until a majority has answered without one. A
 * wrong prediction costs a forward. See journal/stalling-nodes.md.
 */
final class TakeoverPredictor {
  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final StreamLeader ownLeader;

  /** The lowest value of {@link PeerHealth#getFenceTimeoutMicros}. */
  private final long minFenceTimeoutMicros;

  private long steppedAtMicros;
  private long stallMicros;
  private long stallEndMicros = Timing.DISTANT_PAST_MICROS;

  /** The end of the last stall that outlasted the watermark lead. */
  private long lateAtMicros = Timing.DISTANT_PAST_MICROS;

  private boolean isTakeoverLikely;

  TakeoverPredictor(
      MemberState member, MemberClock clock, PeerGroup peers, StreamLeader ownLeader) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.ownLeader = ownLeader;
    minFenceTimeoutMicros =
        Timing.FENCE_TIMEOUT_MICROS
            + Math.max(Timing.MIN_HEARTBEAT_INTERVAL_MICROS, member.deferralMicros);
  }

  boolean isTakeoverLikely() {
    return isTakeoverLikely;
  }

  /** Returns the duration of the last stall, or 0 unless it ended after {@code micros}. */
  long getStallMicrosAfter(long micros) {
    return stallEndMicros > micros ? stallMicros : 0;
  }

  /** Precedes each step that may append or advance the watermark. */
  void detectStall() {
    long now = clock.getNowMicros();
    if (now - steppedAtMicros > minFenceTimeoutMicros) {
      stallMicros = now - steppedAtMicros;
      stallEndMicros = now;
      long lagMicros =
          clock.getSteeredMicros() - Positions.getMicros(ownLeader.stream.getWatermark());
      if (lagMicros > minFenceTimeoutMicros && member.getFaultLimit() > 0) {
        lateAtMicros = now;
        isTakeoverLikely = true;
      }
    }
    steppedAtMicros = now;
  }

  void refreshPrediction() {
    StreamReplica stream = ownLeader.stream;
    int voterCount = 1;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(clock.getNowMicros())
          && link.getEchoedMicros() >= lateAtMicros
          && link.getStreamReport(stream.stream).fences().fence().ballot()
              < stream.getPromisedBallot()) {
        voterCount++;
      }
    }
    isTakeoverLikely = voterCount < member.majority;
  }
}
