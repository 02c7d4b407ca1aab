package com.nightjar.skyway.replication;

import java.util.List;

/**
 * How often a member works between two flushes. The slowest verdicts are those of the members with
 * the longest quorum round trip, so those and their critical voters poll more often, and members
 * with slack use larger batches. See journal/frame-pacing.md and journal/link-cost.md.
 *
 * @param frameMicros the time between two polls for frames, which divides the flush interval
 * @param commitMicros the time between two batches of the member's own commits
 */
public record PollIntervals(long frameMicros, long commitMicros) {
  /** The intervals of a member that has not started. */
  static final PollIntervals UNKNOWN = createUniform(2_000);

  private static final int UNIFORM_POLL_COUNT = 2;
  private static final int MAX_LEADER_POLL_COUNT = 3;
  private static final int MAX_VOTER_POLL_COUNT = 2;

  /** A verdict waits for several polls, so each may take only this part of its slack. */
  private static final int SLACK_DIVISOR = 8;

  /** From a slack of this many flush intervals on, commits wait for the flush. */
  private static final int BATCHING_SLACK_FACTOR = 3;

  /** A peer's round trip to its quorum, and to this member. */
  record PeerDelays(long quorumRoundTripMicros, long roundTripMicros) {}

  static PollIntervals createUniform(long flushIntervalMicros) {
    long intervalMicros = Math.ceilDiv(flushIntervalMicros, UNIFORM_POLL_COUNT);
    return new PollIntervals(intervalMicros, intervalMicros);
  }

  static PollIntervals computeIntervals(
      long flushIntervalMicros, long quorumRoundTripMicros, List<PeerDelays> peers) {
    long slowestMicros = quorumRoundTripMicros;
    long sumMicros = quorumRoundTripMicros;
    for (PeerDelays peer : peers) {
      slowestMicros = Math.max(slowestMicros, peer.quorumRoundTripMicros());
      sumMicros += peer.quorumRoundTripMicros();
    }
    if (slowestMicros - sumMicros / (peers.size() + 1) < flushIntervalMicros) {
      // All members are critical, so none would save what the others spend.
      return createUniform(flushIntervalMicros);
    }
    long slackMicros = slowestMicros - quorumRoundTripMicros;
    long pollCount = countPolls(flushIntervalMicros, MAX_LEADER_POLL_COUNT, slackMicros);
    for (PeerDelays peer : peers) {
      long voteSlackMicros =
          slowestMicros
              - peer.quorumRoundTripMicros()
              + Math.abs(peer.quorumRoundTripMicros() - peer.roundTripMicros());
      pollCount =
          Math.max(
              pollCount, countPolls(flushIntervalMicros, MAX_VOTER_POLL_COUNT, voteSlackMicros));
    }
    long frameMicros = Math.ceilDiv(flushIntervalMicros, pollCount);
    boolean hasSlack = slackMicros >= BATCHING_SLACK_FACTOR * flushIntervalMicros;
    return new PollIntervals(frameMicros, hasSlack ? flushIntervalMicros : frameMicros);
  }

  private static long countPolls(long flushIntervalMicros, int maxCount, long slackMicros) {
    double intervalMicros =
        (double) flushIntervalMicros / maxCount + (double) slackMicros / SLACK_DIVISOR;
    return Math.max(1, Math.round(flushIntervalMicros / intervalMicros));
  }
}
