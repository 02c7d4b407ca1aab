package com.nightjar.skyway.replication;

/** Decides whether this member can append, and which stream decides a new entry soonest here. */
final class AppendPolicy {
  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;
  private static final long MAX_FORWARD_OVERDUE_MICROS = 150_000;

  /** How long an entry waits for the takeover that discards it. */
  private static final long TAKEOVER_MICROS = 300_000;

  /** How long a member may take to read the frames that arrived during its stall. */
  private static final long FRAME_BACKLOG_MICROS = 10_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final StreamLeader ownLeader;
  private final LogWriter writer;
  private final AppendBudget budget;
  private final TakeoverPredictor takeovers;
  private int forwardTarget;
  private int livePeerMask;
  private int promptPeerMask;
  private int silentPeerMask;

  AppendPolicy(
      MemberState member,
      MemberClock clock,
      PeerGroup peers,
      PeerHealth health,
      StreamLeader ownLeader,
      LogWriter writer,
      AppendBudget budget,
      TakeoverPredictor takeovers) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.health = health;
    this.ownLeader = ownLeader;
    this.writer = writer;
    this.budget = budget;
    this.takeovers = takeovers;
  }

  /** Adopts the peers' health, unless this member's own stall makes them all seem late. */
  void refreshTargets() {
    if (takeovers.getStallMicrosAfter(clock.getNowMicros() - FRAME_BACKLOG_MICROS) == 0) {
      livePeerMask = health.getLivePeerMask();
      promptPeerMask = health.getLowLagMask();
      silentPeerMask = health.getSilentMask();
    }
  }

  /** See {@link Replicator#isPeerSilent}. */
  boolean isPeerSilent(int peer) {
    return MemberMasks.containsMember(silentPeerMask, peer)
        && Integer.bitCount(silentPeerMask) <= member.getFaultLimit();
  }

  boolean isOwnStreamOpen() {
    return ownLeader.isLeader() && !member.isLeaving;
  }

  boolean canAppend() {
    return isOwnStreamOpen()
        && !ownLeader.stream.isLimited()
        && health.hasMajority()
        && !writer.isBacklogFull()
        && !budget.isExhausted()
        && ownLeader.stream.getUncommittedBytes() < MAX_UNCOMMITTED_BYTES;
  }

  /** See {@link LinkReport#appendLeadMicros}. */
  long getAppendLeadMicros() {
    long leadMicros =
        Positions.getMicros(ownLeader.getLowestAppendPosition()) - clock.getSteeredMicros();
    long minMicros = takeovers.isTakeoverLikely() ? TAKEOVER_MICROS : 0;
    return canAppend()
        ? Math.clamp(leadMicros, minMicros, LinkReport.NO_APPEND - 1)
        : LinkReport.NO_APPEND;
  }

  /** See {@link LinkReport#hasLinkBacklog}. */
  boolean hasLinkBacklog() {
    return budget.getMaxBacklogMicros() > LinkBacklog.FORWARD_MICROS / 2;
  }

  /** See {@link Replicator#selectAppendingMember}. */
  int selectAppendingMember(boolean mayAppendLocally) {
    long ownLeadMicros = mayAppendLocally ? getAppendLeadMicros() : LinkReport.NO_APPEND;
    if (budget.getMaxBacklogMicros() > LinkBacklog.FORWARD_MICROS) {
      int peer = selectNextForwardTarget();
      if (peer >= 0) {
        return peer;
      }
    }
    if (ownLeadMicros <= member.flushIntervalMicros) {
      return member.memberIndex;
    }
    int selected = ownLeadMicros < LinkReport.NO_APPEND ? member.memberIndex : -1;
    long lowestMicros =
        selected < 0
            ? Long.MAX_VALUE
            : estimateVerdictMicros(ownLeadMicros, health.getQuorumRoundTripMicros());
    for (PeerLink link : peers.getLinks()) {
      LinkReport report = link.getReport().link();
      if (report.appendLeadMicros() < LinkReport.NO_APPEND
          && MemberMasks.containsMember(livePeerMask, link.peer)
          && canForward(link, ownLeadMicros < LinkReport.NO_APPEND)) {
        // A peer whose frames are overdue has probably stalled or failed.
        boolean isPrompt = MemberMasks.containsMember(promptPeerMask, link.peer);
        long verdictMicros =
            link.delay.getMinRoundTripMicros() / 2
                + link.backlog.getMicros()
                + (report.hasLinkBacklog() ? Timing.CONGESTION_ALLOWANCE_MICROS : 0)
                + (isPrompt ? member.flushIntervalMicros : health.getSuspicionTimeoutMicros())
                + estimateVerdictMicros(report.appendLeadMicros(), report.quorumRoundTripMicros());
        if (verdictMicros < lowestMicros) {
          selected = link.peer;
          lowestMicros = verdictMicros;
        }
      }
    }
    return health.hasMajority() ? selected : -1;
  }

  /**
   * An entry takes all of its member's links, and a forwarded plan only one. The peers take turns,
   * because the capacity of their links is unknown until it is exceeded. Returns -1 if none has
   * any.
   */
  private int selectNextForwardTarget() {
    for (int count = 0; count < member.memberCount && health.hasMajority(); count++) {
      forwardTarget = (forwardTarget + 1) % member.memberCount;
      PeerLink link = peers.getLink(forwardTarget);
      if (link.getReport().link().appendLeadMicros() <= member.flushIntervalMicros
          && health.isLive(link.peer)
          && canForward(link, /* canAppendLocally= */ true)) {
        return forwardTarget;
      }
    }
    return -1;
  }

  /** A forwarded proposal also returns as an entry, so it avoids a link that may be filling. */
  private boolean canForward(PeerLink link, boolean canAppendLocally) {
    long latenessMicros =
        link.getEchoLatenessMicros(clock.getNowMicros())
            - link.backlog.getMicros()
            - takeovers.getStallMicrosAfter(link.getEchoedMicros());
    if (link.backlog.getAppendBytes() <= 0) {
      return false;
    }
    return canAppendLocally || (isOwnStreamOpen() && budget.isExhausted())
        ? !link.getReport().link().hasLinkBacklog() && latenessMicros < MAX_FORWARD_OVERDUE_MICROS
        : latenessMicros < Timing.REACHABILITY_TIMEOUT_MICROS + LinkBacklog.MAX_APPEND_MICROS;
  }

  /** Returns the time from an append until this member has the commit and every watermark. */
  private long estimateVerdictMicros(long leadMicros, long quorumRoundTripMicros) {
    return Math.max(
        leadMicros + health.getMaxDelayMicros(),
        (quorumRoundTripMicros + health.getQuorumRoundTripMicros()) / 2);
  }
}
