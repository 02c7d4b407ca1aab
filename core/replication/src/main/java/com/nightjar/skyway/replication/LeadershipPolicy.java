package com.nightjar.skyway.replication;

import java.util.List;

/** Decides when this member takes over another member's stream, or takes its own back. */
final class LeadershipPolicy {
  private static final long PRIORITY_STEP_MICROS = 2_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerHealth health;
  private final FailureDetector detector;
  private final CatchUp catchUp;
  private boolean isFailbackEnabled = true;
  private long unfitAtMicros;
  private long evaluatedAtMicros;

  LeadershipPolicy(
      MemberState member,
      MemberClock clock,
      PeerHealth health,
      FailureDetector detector,
      CatchUp catchUp) {
    this.member = member;
    this.clock = clock;
    this.health = health;
    this.detector = detector;
    this.catchUp = catchUp;
  }

  void setFailbackEnabled(boolean isEnabled) {
    isFailbackEnabled = isEnabled;
  }

  void startElections(List<StreamLeader> leaders) {
    for (StreamLeader leader : leaders) {
      StreamReplica stream = leader.stream;
      if (leader.isCandidateOrLeader() || member.isLeaving || !health.hasMajority()) {
        continue;
      }
      if (stream.stream == member.memberIndex && shouldLeadOwnStream(stream)) {
        leader.startElection(Ballots.OWNER_PRIORITY);
      } else if (detector.isSuspectedByMajority(stream) && !catchUp.isOutdated(stream.stream)) {
        leader.startElection(getSurrogatePriority(leaders.get(member.memberIndex)));
      }
    }
  }

  private boolean shouldLeadOwnStream(StreamReplica stream) {
    long now = clock.getNowMicros();
    boolean isFit = detector.isLiveForMajority() && !catchUp.isAnyStreamLagging();
    boolean hasEvaluationGap =
        now - evaluatedAtMicros
            > Timing.MAX_SUSPICION_TIMEOUT_MICROS / 4 + member.flushIntervalMicros;
    evaluatedAtMicros = now;
    if (!isFit || hasEvaluationGap) {
      unfitAtMicros = now;
    }
    if (stream.getLeader() == member.memberIndex) {
      return isFit;
    }
    // Interrupting a surrogate's election would restart the wait for a watermark.
    boolean isSettled = stream.getCommittedBallot() == stream.getPromisedBallot();
    return ((isSettled && isFailbackEnabled) || detector.isSuspected(stream))
        && now - unfitAtMicros >= Timing.HAND_BACK_DELAY_MICROS;
  }

  /**
   * Every member that sees the suspicion stands, and the one nearest to a majority wins. One that
   * is rejoining or has a watermark lead may stall, so it ranks last.
   */
  private int getSurrogatePriority(StreamLeader ownLeader) {
    if (!ownLeader.isLeader() || member.watermarkLeadMicros > 0) {
      return 0;
    }
    long steps = health.getQuorumRoundTripMicros() / PRIORITY_STEP_MICROS;
    return (int) Math.max(0, Ballots.OWNER_PRIORITY - 1 - steps);
  }
}
