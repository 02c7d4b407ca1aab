package com.nightjar.skyway.replication;

import java.util.List;

/** Decides which streams need another leader. A wrong decision costs time, never safety. */
final class FailureDetector {
  /** Lets a member that was itself paused read its queued frames before it suspects anyone. */
  private static final long CONFIRMATION_MICROS = 8_000;

  private static final long MIN_ELECTION_TIMEOUT_MICROS = 250_000;
  private static final int MAX_BACKOFF_SHIFT = 3;

  /** If a bare majority needs this member, a longer stall lets the seals and horizons expire. */
  private static final long MAX_COVERED_STALL_MICROS = 250_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final List<StreamReplica> streams;
  private final LaggingPeers laggingPeers;
  private final long[] observedBallots;
  private final long[] ballotSinceMicros;
  private final long[] lateSinceMicros;

  private int suspectMask;
  private int lateMask;
  private long refreshedAtMicros;
  private long stallEndMicros = Timing.DISTANT_PAST_MICROS;

  FailureDetector(
      MemberState member,
      MemberClock clock,
      PeerGroup peers,
      PeerHealth health,
      List<StreamReplica> streams) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.health = health;
    this.streams = streams;
    this.laggingPeers = new LaggingPeers(peers, streams);
    this.observedBallots = new long[member.memberCount];
    this.ballotSinceMicros = new long[member.memberCount];
    this.lateSinceMicros = new long[member.memberCount];
  }

  void refreshSuspicion() {
    long now = clock.getNowMicros();
    int previousSuspectMask = suspectMask;
    int previousLateMask = lateMask;
    suspectMask = 0;
    lateMask = 0;
    stallEndMicros = now - refreshedAtMicros > MAX_COVERED_STALL_MICROS ? now : stallEndMicros;
    refreshedAtMicros = now;
    laggingPeers.sampleCommits(now);

    for (StreamReplica stream : streams) {
      int index = stream.stream;
      if (observedBallots[index] != stream.getPromisedBallot() || !member.isVoting) {
        observedBallots[index] = stream.getPromisedBallot();
        ballotSinceMicros[index] = now;
      }
      if (member.isVoting && (isLeaderLate(stream) || isBlockedByFences(stream))) {
        lateMask = MemberMasks.addMember(lateMask, index);
        if (!MemberMasks.containsMember(previousLateMask, index)) {
          lateSinceMicros[index] = now;
        } else if (now - lateSinceMicros[index] >= CONFIRMATION_MICROS) {
          suspectMask = MemberMasks.addMember(suspectMask, index);
        }
      }
    }
    if (suspectMask != previousSuspectMask) {
      member.changeCount++;
    }
  }

  /** Returns whether this member suspects the ballot that it currently reports for the stream. */
  boolean isSuspected(StreamReplica stream) {
    return MemberMasks.containsMember(suspectMask, stream.stream)
        && observedBallots[stream.stream] == stream.getPromisedBallot()
        && stream.getDurableReport().promisedBallot() == stream.getPromisedBallot();
  }

  boolean isSuspectedByMajority(StreamReplica stream) {
    if (!isSuspected(stream)) {
      return false;
    }
    int count = 1;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachable(clock.getNowMicros())
          && !laggingPeers.isLagging(link, stream.stream)
          && MemberMasks.containsMember(link.getReport().suspectMask(), stream.stream)
          && link.getStreamReport(stream.stream).promisedBallot() == stream.getPromisedBallot()) {
        count++;
      }
    }
    return count >= member.majority;
  }

  boolean isLiveForMajority() {
    int count = 1;
    for (PeerLink link : peers.getLinks()) {
      if (health.isLive(link.peer)
          && MemberMasks.containsMember(link.getReport().livePeerMask(), member.memberIndex)) {
        count++;
      }
    }
    return count >= member.majority;
  }

  /** Returns whether the owner leads the stream, and has been silent long enough for a fence. */
  boolean isOwnerSilent(StreamReplica stream) {
    int silentMask = health.getSilentMask();
    PeerLink link = peers.getLink(stream.stream);
    // With more silent peers than may fail, this member is the one that was paused or is cut off.
    // The fences of lagging peers cannot form a limit with those of the others.
    return MemberMasks.containsMember(silentMask, stream.stream)
        && stream.getLeader() == stream.stream
        && getWatermarkLagMicros(stream)
            > link.delay.getMinRoundTripMicros() / 2 + health.getFenceTimeoutMicros()
        && Integer.bitCount(silentMask | laggingPeers.findLaggingMask(stream.stream))
            <= member.getFaultLimit();
  }

  /** Returns whether the promised ballot has a limit, or too few voters without a fence. */
  private boolean isBlockedByFences(StreamReplica stream) {
    if (stream.getFences().isEmpty() && !peers.hasFences(stream.stream)) {
      return false;
    }
    long ballot = stream.getPromisedBallot();
    int voterCount = 1;
    int fenceCount = stream.getFences().fence().ballot() == ballot ? 1 : 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(clock.getNowMicros())
          && !laggingPeers.isLagging(link, stream.stream)) {
        voterCount++;
        fenceCount +=
            link.getStreamReport(stream.stream).fences().fence().ballot() == ballot ? 1 : 0;
      }
    }
    return stream.isLimited()
        || (ballot != 0 && fenceCount > 0 && voterCount - fenceCount < member.majority);
  }

  /** Returns the position clock of {@code peer} minus this member's, or 0 unless it is live. */
  private long getClockLeadMicros(int peer) {
    PeerLink link = peers.getLink(peer);
    return link.delay.hasSample() && health.isLive(peer) ? link.getClockLeadMicros(clock) : 0;
  }

  private long getWatermarkLagMicros(StreamReplica stream) {
    // A live leader whose clock is behind this member's is slow to steer, not late. The last clock
    // sample of a silent leader may precede a step, and would then hide any lag below that step.
    long clockMicros =
        clock.getSteeredMicros() + Math.min(0, getClockLeadMicros(stream.getLeader()));
    return clockMicros - Positions.getMicros(stream.getWatermark());
  }

  private boolean isLeaderLate(StreamReplica stream) {
    int leader = stream.getLeader();
    PeerLink link = peers.getLink(leader);
    if (leader == member.memberIndex ? member.isLeaving : link.getReport().isLeaving()) {
      return true;
    }
    long now = clock.getNowMicros();

    // Slow disks delay every leader's horizons, so an election would not help.
    long syncAllowanceMicros = health.isLive(leader) ? 2 * health.getExcessSyncMicros() : 0;
    // No fence replaces a surrogate, so its election must end before its last seal expires.
    boolean isSurrogateSilent = leader != stream.stream && !health.isLive(leader);
    if (!isSurrogateSilent
        && getWatermarkLagMicros(stream)
            <= health.getAllowedLagMicros(leader) + syncAllowanceMicros) {
      return false;
    }
    // The leader may have waited for this member's vote.
    long voteMicros = health.getSuspicionTimeoutMicros() + 2 * health.getQuorumRoundTripMicros();
    if (health.isLive(leader) && now - stallEndMicros < voteMicros) {
      return false;
    }
    boolean isElectionRunning =
        now - ballotSinceMicros[stream.stream] < getElectionTimeoutMicros(stream);
    boolean isStarting = stream.getWatermark() == 0;
    return !(isElectionRunning && (health.isLive(leader) || isStarting));
  }

  /** Returns a timeout that doubles with each round that committed nothing. */
  private long getElectionTimeoutMicros(StreamReplica stream) {
    long failedRoundCount =
        Ballots.getRound(stream.getPromisedBallot())
            - Ballots.getRound(stream.getCommittedBallot())
            - 1;
    return (MIN_ELECTION_TIMEOUT_MICROS
            + 4 * (health.getQuorumRoundTripMicros() + health.getExcessSyncMicros()))
        << Math.clamp(failedRoundCount, 0, MAX_BACKOFF_SHIFT);
  }
}
