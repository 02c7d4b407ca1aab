package com.nightjar.skyway.replication;

import java.util.Arrays;

/**
 * Derives from the round-trip times how long entries, votes and watermarks may wait, so that they
 * share packets and syncs. A commit waits for one vote, that of the farthest member of the nearest
 * majority. Every other link has <i>slack</i>. See journal/frame-pacing.md.
 */
final class FramePacer {
  private final MemberState member;
  private final PeerGroup peers;
  private final PeerHealth health;
  private final long[] sortBuffer;

  /** The quorum round trip while the peers that have a watermark lead are stalled. */
  private long fallbackRoundTripMicros;

  /**
   * A delay that leaves this member's commits well ahead of those of the group's slowest member.
   */
  private long toleranceMicros;

  FramePacer(MemberState member, PeerGroup peers, PeerHealth health) {
    this.member = member;
    this.peers = peers;
    this.health = health;
    this.sortBuffer = new long[member.memberCount];
  }

  void refreshSlack() {
    long ownMicros = health.getQuorumRoundTripMicros();
    long slowestMicros = ownMicros;
    int count = 0;
    for (PeerLink link : peers.getLinks()) {
      LinkReport report = link.getReport().link();
      if (health.isLive(link.peer)
          && link.peer != member.memberIndex
          && report.appendLeadMicros() <= member.flushIntervalMicros) {
        sortBuffer[count++] = link.delay.getMinRoundTripMicros();
        slowestMicros = Math.max(slowestMicros, report.quorumRoundTripMicros());
      }
    }
    Arrays.sort(sortBuffer, 0, count);
    int neededCount = member.majority - 1;
    fallbackRoundTripMicros =
        neededCount > 0 && count >= neededCount ? sortBuffer[neededCount - 1] : ownMicros;
    toleranceMicros =
        Math.clamp(
            (slowestMicros - ownMicros - member.flushIntervalMicros) / 3,
            0,
            2 * member.flushIntervalMicros);
  }

  /** Returns the time between two frames to {@code peer} while entries for it wait. */
  long getEntryIntervalMicros(int peer) {
    return Math.min(
        member.pollIntervalMicros + getSlackMicros(peer) - getMinVoteDelayMicros(peer),
        getBusyIntervalMicros(peer));
  }

  /** Returns the time between two frames to {@code peer} while it lacks votes on other streams. */
  long getBusyIntervalMicros(int peer) {
    return Math.min(
        peers.getLink(peer).getReport().link().frameIntervalMicros(), member.deferralMicros);
  }

  long getHeartbeatIntervalMicros(int peer) {
    return Math.clamp(
        peers.getLink(peer).getReport().link().frameIntervalMicros(),
        Timing.MIN_HEARTBEAT_INTERVAL_MICROS,
        Timing.MAX_HEARTBEAT_INTERVAL_MICROS);
  }

  /** Returns how long this member's vote on a new entry of {@code leader} may wait. */
  long getVoteDelayMicros(int leader) {
    long delayMicros =
        leader == member.memberIndex
            ? health.getQuorumRoundTripMicros() / 2
            : peers.getLink(leader).getReport().link().voteDelayMicros();
    return Math.min(delayMicros, member.deferralMicros);
  }

  /**
   * Returns the {@link LinkReport#voteDelayMicros} of a frame that follows the previous one after
   * {@code gapMicros}. The vote gets the slack that the entries have not used. With a fixed share,
   * the entries in a frame that is sent early for a vote would cause another early frame.
   */
  long getRequestedVoteDelayMicros(int peer, long gapMicros) {
    long usedMicros = Math.max(0, gapMicros - member.pollIntervalMicros);
    return Math.max(getMinVoteDelayMicros(peer), getSlackMicros(peer) - usedMicros);
  }

  /** See {@link LinkReport#frameIntervalMicros}. */
  long getRequestedFrameIntervalMicros(int peer) {
    long delayMicros = peers.getLink(peer).delay.getMinRoundTripMicros() / 2;
    return Math.max(
        member.flushIntervalMicros,
        computeSlackMicros(health.getQuorumRoundTripMicros() - delayMicros));
  }

  private long getMinVoteDelayMicros(int peer) {
    return getSlackMicros(peer) / 3;
  }

  /**
   * A nearer peer's vote is early. A farther one's matters only if another is that much late. Each
   * peer between the two quorum round trips completes the majority when some of the others stall.
   */
  private long getSlackMicros(int peer) {
    long roundTripMicros = peers.getLink(peer).delay.getMinRoundTripMicros();
    long marginMicros =
        Math.max(
            health.getQuorumRoundTripMicros() - roundTripMicros,
            roundTripMicros - fallbackRoundTripMicros);
    return computeSlackMicros(Math.max(0, marginMicros));
  }

  /** Leaves a third of {@code marginMicros} to absorb jitter. */
  private long computeSlackMicros(long marginMicros) {
    return toleranceMicros + marginMicros * 2 / 3;
  }
}
