package com.nightjar.skyway.replication;

/** Decides whether this member can append, and which stream decides a new entry soonest here. */
final class AppendPolicy {
  private static final long MAX_UNCOMMITTED_BYTES = 16 << 20;
  private static final long MAX_FORWARD_OVERDUE_MICROS = 150_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final StreamLeader ownLeader;
  private final LogWriter writer;
  private final AppendBudget budget;

  AppendPolicy(
      MemberState member,
      MemberClock clock,
      PeerGroup peers,
      PeerHealth health,
      StreamLeader ownLeader,
      LogWriter writer,
      AppendBudget budget) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.health = health;
    this.ownLeader = ownLeader;
    this.writer = writer;
    this.budget = budget;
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
    return canAppend() ? Math.clamp(leadMicros, 0, LinkReport.NO_APPEND - 1) : LinkReport.NO_APPEND;
  }

  /** See {@link Replicator#selectAppendingMember}. */
  int selectAppendingMember(boolean mayAppendLocally) {
    long ownLeadMicros = mayAppendLocally ? getAppendLeadMicros() : LinkReport.NO_APPEND;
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
          && health.isLive(link.peer)
          && canForward(link, ownLeadMicros < LinkReport.NO_APPEND)) {
        // A peer whose frames are overdue has probably stalled or failed.
        boolean isPrompt = MemberMasks.containsMember(health.getLowLagMask(), link.peer);
        long verdictMicros =
            link.delay.getMinRoundTripMicros() / 2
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

  /** A forwarded proposal also returns as an entry, so it avoids a link that may be filling. */
  private boolean canForward(PeerLink link, boolean canAppendLocally) {
    SendWindow window = link.window;
    long overdueMicros = window.getOverdueMicros(clock.getNowMicros());
    if (canAppendLocally || (isOwnStreamOpen() && budget.isExhausted())) {
      return !window.isLimited() && overdueMicros < MAX_FORWARD_OVERDUE_MICROS;
    }
    return window.getPushBytes(clock) > 0 && overdueMicros < Timing.REACHABILITY_TIMEOUT_MICROS;
  }

  /** Returns the time from an append until this member has the commit and every watermark. */
  private long estimateVerdictMicros(long leadMicros, long quorumRoundTripMicros) {
    return Math.max(
        leadMicros + health.getMaxDelayMicros(),
        (quorumRoundTripMicros + health.getQuorumRoundTripMicros()) / 2);
  }
}
