package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Brings the local logs up to date, by fetching entries or by asking for a snapshot. */
final class CatchUp {
  private static final long SNAPSHOT_REPEAT_MICROS = 500_000;
  private static final long SNAPSHOT_PEER_TIMEOUT_MICROS = 30_000_000;

  /** About as many plans as the partitions may hold unapplied. */
  static final long MAX_LOG_BYTES_DURING_SNAPSHOT = 64 << 20;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final ListenerQueue events;
  private final ReplicationListener<?> listener;
  private final List<StreamFetcher> fetchers = new ArrayList<>();

  /** For each stream, an offered base that waits for the plan store to cover it. */
  private final @Nullable LogBase[] offeredBases;

  private int snapshotPeer = -1;
  private long snapshotPeerSinceMicros;
  private long snapshotRequestedAtMicros = Timing.DISTANT_PAST_MICROS;

  CatchUp(
      MemberState member,
      MemberClock clock,
      PeerGroup peers,
      PeerHealth health,
      List<StreamReplica> streams,
      ListenerQueue events,
      ReplicationListener<?> listener) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.events = events;
    this.listener = listener;
    this.offeredBases = new LogBase[member.memberCount];
    for (StreamReplica stream : streams) {
      fetchers.add(new StreamFetcher(stream, clock, peers, health));
    }
  }

  List<StreamFetcher> getFetchers() {
    return fetchers;
  }

  /** Returns whether an election of this member would have to wait for a catch-up. */
  boolean isOutdated(int stream) {
    return fetchers.get(stream).isOutdated();
  }

  boolean isAnyStreamLagging() {
    return fetchers.stream().anyMatch(StreamFetcher::isLagging);
  }

  /**
   * Returns whether the logs must not grow until a snapshot has arrived. No entry is applied or
   * dropped before then. Without a peer that has the snapshot, only entries can help.
   */
  boolean isLogFull() {
    if (snapshotPeer < 0) {
      return false;
    }
    long byteCount = 0;
    for (StreamFetcher fetcher : fetchers) {
      StreamLog log = fetcher.stream.log;
      byteCount += log.getPackedEntries().getByteCountAfter(log.getBase().index());
    }
    return byteCount > MAX_LOG_BYTES_DURING_SNAPSHOT;
  }

  void acceptFetchedSegment(Segment segment) {
    StreamFetcher fetcher = fetchers.get(segment.stream());
    LogTail previousTail = fetcher.stream.log.getTail();
    long previousCommitIndex = fetcher.stream.getCommitIndex();
    fetcher.stream.acceptSegment(segment);
    if (!fetcher.stream.log.getTail().equals(previousTail)
        || fetcher.stream.getCommitIndex() > previousCommitIndex) {
      fetcher.recordProgress();
    }
  }

  void acceptOffer(BaseOffer offer) {
    offeredBases[offer.stream()] = offer.base();
    installOfferedBases();
  }

  /** Installs each offered base that the plan store covers, and forgets the obsolete ones. */
  void installOfferedBases() {
    for (StreamFetcher fetcher : fetchers) {
      StreamReplica stream = fetcher.stream;
      LogBase base = offeredBases[stream.stream];
      if (base == null) {
        continue;
      }
      if (stream.log.containsEntry(base.index(), base.ballot())) {
        stream.commitThrough(base.index());
      } else if (base.index() > stream.getCommitIndex()
          && base.maxPayloadPosition() <= member.releasedPosition) {
        stream.installBase(base);
      }
      if (base.index() <= stream.getCommitIndex()) {
        offeredBases[stream.stream] = null;
        fetcher.recordProgress();
      }
    }
  }

  /** Asks the listener for a snapshot, repeatedly, while the plan store lacks dropped entries. */
  void requestSnapshot() {
    long requiredPosition = events.getRequiredPosition();
    for (LogBase base : offeredBases) {
      if (base != null) {
        requiredPosition = Math.max(requiredPosition, base.maxPayloadPosition());
      }
    }
    long now = clock.getNowMicros();
    if (requiredPosition <= member.releasedPosition) {
      snapshotPeer = -1;
    } else if (now - snapshotRequestedAtMicros >= SNAPSHOT_REPEAT_MICROS) {
      selectSnapshotPeer(requiredPosition, now);
      if (snapshotPeer >= 0) {
        snapshotRequestedAtMicros = now;
        // The peer's log starts well below its store, so this position stays reachable for a while.
        long position = peers.getLink(snapshotPeer).getReport().releasedPosition();
        listener.onSnapshotRequired(snapshotPeer, position);
      }
    }
  }

  private void selectSnapshotPeer(long requiredPosition, long now) {
    int candidateMask = 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachable(now) && link.getReport().releasedPosition() >= requiredPosition) {
        candidateMask = MemberMasks.addMember(candidateMask, link.peer);
      }
    }
    if (snapshotPeer >= 0 && MemberMasks.containsMember(candidateMask, snapshotPeer)) {
      int otherMask = candidateMask & ~MemberMasks.addMember(0, snapshotPeer);
      if (otherMask == 0 || now - snapshotPeerSinceMicros < SNAPSHOT_PEER_TIMEOUT_MICROS) {
        return;
      }
      candidateMask = otherMask;
    }
    snapshotPeer = peers.findNearestPeer(candidateMask);
    snapshotPeerSinceMicros = now;
  }
}
