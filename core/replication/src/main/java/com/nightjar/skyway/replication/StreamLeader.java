package com.nightjar.skyway.replication;

/**
 * This member's role in one stream: follower, candidate or leader. A follower becomes a candidate
 * in {@link #startElection}, and a leader when a majority has promised. Either becomes a follower
 * again as soon as the member promises a higher ballot or starts another incarnation.
 */
final class StreamLeader {

  final StreamReplica stream;

  private final MemberState member;
  private final MemberClock clock;
  private long ballot = -1;
  private long incarnation;
  private boolean isElected;

  /** This ballot appends payloads only above this position. */
  private long closedPosition;

  private long horizonPosition;
  private long horizonAtMicros;

  StreamLeader(StreamReplica stream, MemberState member, MemberClock clock) {
    this.stream = stream;
    this.member = member;
    this.clock = clock;
  }

  boolean isCandidateOrLeader() {
    return ballot == stream.getPromisedBallot() && incarnation == member.ownIncarnation;
  }

  boolean isLeader() {
    return isElected && isCandidateOrLeader();
  }

  /** Promises a new ballot. Peers that see the promise in a report adopt it. */
  void startElection(int priority) {
    ballot = Ballots.createNextBallot(stream.getPromisedBallot(), priority, member.memberIndex);
    incarnation = member.ownIncarnation;
    isElected = false;
    stream.raisePromise(ballot);
  }

  /** Finishes an election, renews the horizon and advances the watermark. */
  void advanceStream(VoteCounter votes, boolean canRenewHorizon) {
    if (!isCandidateOrLeader()) {
      return;
    }
    if (!isElected) {
      if (votes.isElected(stream, ballot)) {
        isElected = true;
        // One log record holds the truncation and the first entry.
        stream.truncateAfter(votes.findInheritedIndex(stream, ballot));
        closedPosition = stream.findMaxPosition();
        horizonPosition = closedPosition;
        appendHorizon();
      }
      return;
    }
    long intervalMicros =
        isSealing() ? Timing.SEAL_INTERVAL_MICROS : Timing.HORIZON_INTERVAL_MICROS;
    if (canRenewHorizon && clock.getNowMicros() - horizonAtMicros >= intervalMicros) {
      appendHorizon();
    }
    advanceWatermark();
  }

  void advanceWatermark() {
    // A horizon inherited from another ballot does not bind the ballots after this one.
    if (isLeader() && stream.getCommittedBallot() == ballot) {
      long watermark = Math.min(getClockPosition(getLeadMicros()), stream.getCommittedHorizon());
      closedPosition = Math.max(closedPosition, watermark);
      stream.raiseWatermark(watermark);
    }
  }

  long getLowestAppendPosition() {
    long storedPosition = Math.max(member.originPosition, member.releasedPosition);
    return Math.max(Math.max(closedPosition, stream.getWatermark()), storedPosition) + 1;
  }

  LogEntry appendPayload(long position, byte[] payload) {
    LogEntry entry = new LogEntry(ballot, EntryKind.PAYLOAD, position, payload);
    stream.appendEntry(entry);
    return entry;
  }

  /** Returns whether this ballot appends no more payloads. */
  private boolean isSealing() {
    return stream.stream != member.memberIndex || member.isLeaving;
  }

  private void appendHorizon() {
    horizonAtMicros = clock.getNowMicros();
    if (isSealing()) {
      stream.appendEntry(LogEntry.createSeal(ballot, getClockPosition(Timing.SEAL_LEAD_MICROS)));
      return;
    }
    horizonPosition =
        Math.max(
            horizonPosition + 1, getClockPosition(Timing.HORIZON_LEAD_MICROS + getLeadMicros()));
    long watermark = getClockPosition(0);
    closedPosition = Math.max(closedPosition, watermark);
    stream.appendEntry(LogEntry.createHorizon(ballot, horizonPosition, watermark));
  }

  private long getLeadMicros() {
    return stream.stream == member.memberIndex ? member.watermarkLeadMicros : 0;
  }

  private long getClockPosition(long leadMicros) {
    return Positions.getPositionBefore(clock.getSteeredMicros() + leadMicros);
  }
}
