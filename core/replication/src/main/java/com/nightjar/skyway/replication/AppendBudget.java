package com.nightjar.skyway.replication;

import java.util.Arrays;

/**
 * Limits this member's appends to what its links carry, while every majority includes a link whose
 * {@link SendWindow} is limited. A peer decides only with every stream, so the budget then follows
 * the slowest link, except for those that are far slower than the fastest majority. While a
 * majority has spare capacity, and so can relay, it ignores all saturated links.
 */
final class AppendBudget {
  private static final int MAX_WINDOW_RATIO = 4;
  private static final long SMOOTHING_MICROS = 200_000;

  /** A budget that is always exhausted adds this to the backlog of the median link. */
  private static final long EXHAUSTED_BACKLOG_MICROS = 300_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final long[] sortBuffer;
  private long remainingBytes = Long.MAX_VALUE;
  private long backlogMicros;
  private double exhaustedShare;
  private boolean isLimited;

  AppendBudget(MemberState member, MemberClock clock, PeerGroup peers) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.sortBuffer = new long[member.memberCount];
  }

  /** Called at each flush, after the frames are sent. */
  void refreshBudget() {
    long now = clock.getNowMicros();
    double weight = Math.min(1, (double) member.flushIntervalMicros / SMOOTHING_MICROS);
    exhaustedShare += weight * ((isExhausted() ? 1 : 0) - exhaustedShare);
    remainingBytes = Long.MAX_VALUE;
    backlogMicros = 0;
    long quorumWindowBytes = findQuorumWindowBytes(now);
    isLimited = quorumWindowBytes != SendWindow.UNLIMITED_BYTES;
    if (!isLimited) {
      return;
    }
    boolean isQuorumSaturated = countUnsaturatedVoters(now) < member.majority;
    int count = 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(now)
          && (isQuorumSaturated || !link.window.isSaturated(now))
          && MAX_WINDOW_RATIO * link.window.getWindowBytes() >= quorumWindowBytes) {
        remainingBytes = Math.min(remainingBytes, link.window.getAppendBytes());
        sortBuffer[count++] = link.window.getBacklogMicros(now);
      }
    }
    // With packet loss, some link nearly always waits for a retransmission.
    Arrays.sort(sortBuffer, 0, count);
    backlogMicros =
        (count == 0 ? 0 : sortBuffer[count / 2])
            + (long) (exhaustedShare * EXHAUSTED_BACKLOG_MICROS);
  }

  void chargePayload(int byteCount) {
    remainingBytes -= LogEntry.OVERHEAD_BYTES + byteCount;
  }

  boolean isLimited() {
    return isLimited;
  }

  boolean isExhausted() {
    return remainingBytes <= 0;
  }

  /** See {@link Replicator#getLinkBacklogMicros}. */
  long getBacklogMicros() {
    return backlogMicros;
  }

  private int countUnsaturatedVoters(long now) {
    int count = 1;
    for (PeerLink link : peers.getLinks()) {
      count += link.isReachableVoter(now) && !link.window.isSaturated(now) ? 1 : 0;
    }
    return count;
  }

  private long findQuorumWindowBytes(long now) {
    int count = 0;
    sortBuffer[count++] = SendWindow.UNLIMITED_BYTES;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(now)) {
        sortBuffer[count++] = link.window.getWindowBytes();
      }
    }
    Arrays.sort(sortBuffer, 0, count);
    return sortBuffer[Math.max(0, count - member.majority)];
  }
}
