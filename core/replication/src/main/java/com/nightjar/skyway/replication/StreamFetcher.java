package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Fetches the entries of one stream from a peer whose log is ahead. This one mechanism repairs lost
 * frames, completes a candidate's log and catches up after a restart. One request is in flight at a
 * time, which is the flow control.
 */
final class StreamFetcher {
  /** Lets frames that are merely reordered arrive. */
  private static final long FETCH_DELAY_MICROS = 6_000;

  private static final long LAG_LIMIT_MICROS = 200_000;
  private static final long MIN_TIMEOUT_MICROS = 25_000;

  /** A large response queues behind those of the other streams, and a retry would add to them. */
  private static final long BULK_TIMEOUT_MICROS = 500_000;

  private static final int BULK_ENTRY_COUNT = 1_000;
  private static final int MAX_BACKOFF_SHIFT = 5;
  private static final long MAX_TIMEOUT_MICROS = 4_000_000;

  final StreamReplica stream;

  private final MemberClock clock;
  private final PeerGroup peers;
  private final PeerHealth health;

  /** The highest tail that a peer reported when this log was first found to be behind. */
  private @Nullable LogTail targetTail;

  private long behindSinceMicros;
  private int requestedPeer = -1;
  private long timeoutAtMicros;
  private int failedPeerMask;
  private int failureCount;

  StreamFetcher(StreamReplica stream, MemberClock clock, PeerGroup peers, PeerHealth health) {
    this.stream = stream;
    this.clock = clock;
    this.peers = peers;
    this.health = health;
  }

  boolean isLagging() {
    return targetTail != null && clock.getNowMicros() - behindSinceMicros > LAG_LIMIT_MICROS;
  }

  /** Returns whether this log lags, or is behind and has had no watermark for a long time. */
  boolean isOutdated() {
    long lagMicros = clock.getSteeredMicros() - Positions.getMicros(stream.getWatermark());
    return isLagging() || (targetTail != null && lagMicros > Timing.MAX_SUSPICION_TIMEOUT_MICROS);
  }

  /** Returns the peer that should get a request now, or -1. */
  int selectSource(boolean canRequest) {
    long now = clock.getNowMicros();
    int aheadMask = findPeersAhead(now);
    if (aheadMask == 0) {
      recordProgress();
      return -1;
    }
    if (requestedPeer >= 0 && now >= timeoutAtMicros) {
      failedPeerMask = MemberMasks.addMember(failedPeerMask, requestedPeer);
      failureCount++;
      requestedPeer = -1;
    }
    if (requestedPeer >= 0
        || !canRequest
        || now - behindSinceMicros < getFetchDelayMicros(aheadMask)) {
      return -1;
    }
    if ((aheadMask & ~failedPeerMask) == 0) {
      failedPeerMask = 0;
    }
    int candidateMask = aheadMask & ~failedPeerMask;
    int lowLagMask = candidateMask & health.getLowLagMask();
    requestedPeer = peers.findNearestPeer(lowLagMask != 0 ? lowLagMask : candidateMask);
    long roundTripMicros = peers.getLink(requestedPeer).delay.getSmoothedRoundTripMicros();
    long missingCount =
        peers.getLink(requestedPeer).getStreamReport(stream.stream).tail().index()
            - stream.log.getLastIndex();
    long timeoutMicros =
        missingCount > BULK_ENTRY_COUNT || peers.getLink(requestedPeer).isInboundCongested()
            ? BULK_TIMEOUT_MICROS
            : MIN_TIMEOUT_MICROS;
    // A first retry usually follows a lost frame, so only every second failure doubles the timeout.
    timeoutAtMicros =
        now
            + roundTripMicros
            + Math.min(
                timeoutMicros << Math.min(failureCount / 2, MAX_BACKOFF_SHIFT), MAX_TIMEOUT_MICROS);
    return requestedPeer;
  }

  /** Allows the next request. A response that changed nothing is left to time out instead. */
  void recordProgress() {
    requestedPeer = -1;
    failedPeerMask = 0;
    failureCount = 0;
  }

  FetchRequest createRequest() {
    StreamLog log = stream.log;
    List<LogTail> tails = new ArrayList<>();
    long index = log.getLastIndex();
    while (index > stream.getCommitIndex() && tails.size() < FetchRequest.MAX_TAIL_COUNT) {
      long ballot = log.getBallot(index);
      tails.add(new LogTail(ballot, index));
      index = log.findLastIndex(ballot - 1);
    }
    return new FetchRequest(stream.stream, stream.getCommitIndex(), tails);
  }

  private long getFetchDelayMicros(int aheadMask) {
    // The entries are probably in a queue, and a second copy would lengthen it.
    if (peers.getLink(stream.getLeader()).isInboundCongested()
        && health.isLive(stream.getLeader())
        && !stream.hasGap()) {
      boolean hasPromptSource = (aheadMask & health.getLowLagMask()) != 0;
      return hasPromptSource ? BULK_TIMEOUT_MICROS : 3 * BULK_TIMEOUT_MICROS;
    }
    boolean isPushExpected =
        MemberMasks.containsMember(health.getLowLagMask(), stream.getLeader()) && !stream.hasGap();
    return FETCH_DELAY_MICROS + (isPushExpected ? Timing.MAX_HEARTBEAT_INTERVAL_MICROS : 0);
  }

  /** Returns the reachable peers with a higher tail, and updates the target. */
  private int findPeersAhead(long now) {
    LogTail ownTail = stream.log.getTail();
    LogTail highestTail = ownTail;
    int aheadMask = 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.getTail(stream.stream).isAbove(ownTail) && link.isReachable(now)) {
        LogTail tail = link.getTail(stream.stream);
        aheadMask = MemberMasks.addMember(aheadMask, link.peer);
        highestTail = tail.isAbove(highestTail) ? tail : highestTail;
      }
    }
    if (aheadMask == 0) {
      targetTail = null;
    } else if (targetTail == null || !targetTail.isAbove(ownTail)) {
      targetTail = highestTail;
      behindSinceMicros = now;
    }
    return aheadMask;
  }
}
