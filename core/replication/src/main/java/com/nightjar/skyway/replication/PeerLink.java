package com.nightjar.skyway.replication;

import java.util.Arrays;

/**
 * What this member knows of one incarnation of one peer. A higher incarnation gets a new link,
 * which discards the votes and promises of the old one, also those already counted.
 */
final class PeerLink {
  final int peer;
  final DelayEstimator delay = new DelayEstimator();
  final LinkBacklog backlog = new LinkBacklog();
  final PayloadSender payloadSender = new PayloadSender();
  final PayloadAssembler payloadAssembler = new PayloadAssembler();
  final LagHistory lags = new LagHistory();

  /** The lags by the monotonic clocks, which a step of a position clock does not raise. */
  final LagHistory frameAges = new LagHistory();

  /** The last time at which the peer was missing from {@link PeerHealth#getLowLagMask}. */
  long lateAtMicros = Timing.DISTANT_PAST_MICROS;

  /** The lowest tail reported with the current promise. Any such tail completes the promise. */
  private final LogTail[] promiseTails;

  // Fields of the report's streams, which each poll reads from all peers.
  private final long[] tailBallots;
  private final long[] tailIndexes;
  private final long[] voteBallots;
  private final long[] voteIndexes;

  private int fencedStreamMask;
  private PeerReport report;
  private long[] incarnations;
  private ClockSample clocks = new ClockSample(0, 0, 0, 0, 0, 0, 0, 0);
  private long echoedMicros;
  private long echoAdvancedAtMicros = Timing.DISTANT_PAST_MICROS;
  private long sequence = -1;
  private long receivedAtMicros = Timing.DISTANT_PAST_MICROS;
  private long reachableUntilMicros = Timing.DISTANT_PAST_MICROS;

  PeerLink(int peer, int memberCount) {
    this.peer = peer;
    this.report = PeerReport.createEmptyReport(memberCount);
    this.incarnations = new long[memberCount];
    this.tailBallots = new long[memberCount];
    this.tailIndexes = new long[memberCount];
    this.voteBallots = new long[memberCount];
    this.voteIndexes = new long[memberCount];
    this.promiseTails = new LogTail[memberCount];
    Arrays.fill(promiseTails, LogTail.EMPTY);
  }

  /** Adopts the frame's report and clocks, and returns false if a later frame came first. */
  boolean recordFrame(Frame frame, MemberClock clock, boolean isEchoValid) {
    if (frame.sequence() <= sequence) {
      return false;
    }
    long nowMicros = clock.getNowMicros();
    long ageMicros =
        delay.hasSample() ? getLatenessMicros(nowMicros) + delay.getMinRoundTripMicros() / 2 : 0;
    // A watermark lead would move all of a congested peer's plans to the next member's links.
    boolean isQueued = isInboundCongested();
    frameAges.recordLag(nowMicros, isQueued ? 0 : ageMicros);
    // A peer that stalls while it recovers then leads its stream with a watermark lead. Its
    // position clock is not set yet.
    long lagMicros = clock.getSteeredMicros() - clocks.steeredMicros();
    // A larger difference of the clocks is a step, which the floor passes on within a round trip.
    boolean isStep =
        clock.getUncappedMicros() - clocks.steeredMicros() - ageMicros
            > QuorumFloor.MAX_LEAD_MICROS;
    lagMicros = report.isVoting() && !isStep ? lagMicros : ageMicros;
    lags.recordLag(nowMicros, isQueued ? 0 : lagMicros);
    sequence = frame.sequence();
    clocks = frame.clocks();
    incarnations = frame.incarnations();
    receivedAtMicros = nowMicros;
    if (isEchoValid && clocks.echoedMicros() > 0) {
      if (clocks.echoedMicros() > echoedMicros) {
        echoAdvancedAtMicros = nowMicros;
      }
      echoedMicros = clocks.echoedMicros();
      long roundTripMicros = nowMicros - clocks.echoedMicros() - clocks.echoDelayMicros();
      delay.addSample(nowMicros, Math.max(0, roundTripMicros), clocks.monotonicMicros());
      reachableUntilMicros =
          clocks.echoedMicros()
              + Math.min(delay.getMinRoundTripMicros(), Timing.MAX_SUSPICION_TIMEOUT_MICROS)
              + Timing.REACHABILITY_TIMEOUT_MICROS;
      payloadSender.window.releaseBatches(this);
    }
    adoptReport(frame.report());
    return true;
  }

  private void adoptReport(PeerReport next) {
    boolean wasVoting = report.isVoting();
    report = next;
    fencedStreamMask = 0;
    for (int stream = 0; stream < promiseTails.length; stream++) {
      StreamReport current = getStreamReport(stream);
      boolean isSamePromise = wasVoting && voteBallots[stream] == current.promisedBallot();
      if (!isSamePromise || promiseTails[stream].isAbove(current.tail())) {
        promiseTails[stream] = current.tail();
      }
      tailBallots[stream] = current.tail().ballot();
      tailIndexes[stream] = current.tail().index();
      voteBallots[stream] = current.promisedBallot();
      voteIndexes[stream] = report.isVoting() ? current.getVoteIndex(current.promisedBallot()) : 0;
      if (!current.fences().isEmpty()) {
        fencedStreamMask = MemberMasks.addMember(fencedStreamMask, stream);
      }
    }
  }

  /** Returns the tail of {@link #getStreamReport}, with fewer cache misses. */
  LogTail getTail(int stream) {
    return new LogTail(tailBallots[stream], tailIndexes[stream]);
  }

  /** Returns the index through which the peer votes in {@code ballot}, or 0. */
  long getVoteIndex(int stream, long ballot) {
    return voteBallots[stream] == ballot ? voteIndexes[stream] : 0;
  }

  /** Returns the streams for which the peer reports a fence or a limit. */
  int getFencedStreamMask() {
    return fencedStreamMask;
  }

  PeerReport getReport() {
    return report;
  }

  ReplicationStatus.OwnerState getOwnerState() {
    if (sequence < 0) {
      return ReplicationStatus.OwnerState.UNKNOWN;
    }
    return report.isVoting()
        ? ReplicationStatus.OwnerState.VOTING
        : ReplicationStatus.OwnerState.RECOVERING;
  }

  /** Returns the incarnations of the frame that carried {@link #getReport}. */
  long[] getIncarnations() {
    return incarnations;
  }

  /** Returns the clocks of the frame that carried {@link #getReport}. */
  ClockSample getClockSample() {
    return clocks;
  }

  long getReceivedAtMicros() {
    return receivedAtMicros;
  }

  /** Returns a local time after which this incarnation of the peer is known to have run. */
  long getEchoedMicros() {
    return echoedMicros;
  }

  StreamReport getStreamReport(int stream) {
    return report.streams().get(stream);
  }

  LogTail getPromiseTail(int stream) {
    return promiseTails[stream];
  }

  ClockSample createClockSample(MemberClock clock, long wallMicros) {
    long now = clock.getNowMicros();
    return new ClockSample(
        now,
        wallMicros,
        clock.getSteeredMicros(),
        clock.getUncappedMicros(),
        clock.floor.getFloorMicros(),
        clock.getServiceMicros(),
        clocks.monotonicMicros(),
        sequence < 0 ? 0 : now - receivedAtMicros);
  }

  /** Returns the time until which frames are known to have passed in both directions recently. */
  long getReachableUntilMicros() {
    return reachableUntilMicros
        + (backlog.isEchoDelayed() ? Timing.CONGESTION_ALLOWANCE_MICROS : 0);
  }

  /** A peer whose late echoes advance gets the allowance of a congested link. */
  boolean isRespondingVoter(long nowMicros) {
    return isReachableVoter(nowMicros)
        || (report.isVoting()
            && nowMicros < echoAdvancedAtMicros + Timing.ECHO_PROGRESS_TIMEOUT_MICROS
            && nowMicros < reachableUntilMicros + Timing.CONGESTION_ALLOWANCE_MICROS);
  }

  boolean isReachable(long nowMicros) {
    return nowMicros < getReachableUntilMicros();
  }

  /** Returns whether the link delays the peer's frames although the peer runs. */
  boolean isInboundCongested() {
    return backlog.isInboundDelayed();
  }

  /** Returns the age of the last frame that the peer has echoed, less the round trip. */
  long getEchoLatenessMicros(long nowMicros) {
    return nowMicros - echoedMicros - delay.getMinRoundTripMicros();
  }

  boolean isReachableVoter(long nowMicros) {
    return report.isVoting() && isReachable(nowMicros);
  }

  /** Returns the age of the peer's latest frame, less the link's usual delay. */
  long getLatenessMicros(long nowMicros) {
    if (!delay.hasSample()) {
      return nowMicros - Timing.DISTANT_PAST_MICROS;
    }
    long ageMicros = nowMicros + delay.getOffsetMicros() - clocks.monotonicMicros();
    return Math.max(ageMicros - delay.getMinRoundTripMicros() / 2, nowMicros - receivedAtMicros);
  }

  /** Returns the peer's wall clock minus the local monotonic clock. */
  long getWallOffsetMicros() {
    return clocks.wallMicros() - clocks.monotonicMicros() + delay.getOffsetMicros();
  }

  /** Returns the peer's steered clock minus the local monotonic clock. */
  long getSteeredOffsetMicros() {
    return clocks.steeredMicros() - clocks.monotonicMicros() + delay.getOffsetMicros();
  }

  /** Returns the peer's uncapped position clock minus the local monotonic clock. */
  long getUncappedOffsetMicros() {
    return clocks.uncappedMicros() - clocks.monotonicMicros() + delay.getOffsetMicros();
  }

  /** Returns the peer's position clock minus this member's. It needs a recent sample. */
  long getClockLeadMicros(MemberClock clock) {
    return clock.getNowMicros() + getSteeredOffsetMicros() - clock.getSteeredMicros();
  }

  /** Returns the peer's service time minus the local monotonic clock. */
  long getServiceOffsetMicros() {
    return clocks.serviceMicros() - clocks.monotonicMicros() + delay.getOffsetMicros();
  }
}
