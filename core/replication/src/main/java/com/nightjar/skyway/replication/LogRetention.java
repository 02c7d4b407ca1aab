package com.nightjar.skyway.replication;

import java.util.List;

/** Drops the log prefixes that the plan store covers and that peers are unlikely to ask for. */
final class LogRetention {
  private static final long MAX_RETAINED_BYTES_PER_STREAM = 32 << 20;

  /**
   * The retention of entries that a reachable peer lacks. It outlasts two of the slowest
   * checkpoints.
   */
  private static final long CATCH_UP_RETENTION_MICROS = 300_000_000;

  private static final long DROP_INTERVAL_MICROS = 50_000;
  private static final long CHECKPOINT_INTERVAL_MICROS = 1_000_000;

  private final MemberState member;
  private final MemberClock clock;
  private final PeerGroup peers;
  private final List<StreamReplica> streams;
  private final LogWriter writer;
  private long droppedAtMicros;
  private long checkpointedAtMicros;
  private boolean hasDroppedEntries;

  LogRetention(
      MemberState member,
      MemberClock clock,
      PeerGroup peers,
      List<StreamReplica> streams,
      LogWriter writer) {
    this.member = member;
    this.clock = clock;
    this.peers = peers;
    this.streams = streams;
    this.writer = writer;
  }

  /** Requires that the writer has logged every entry. */
  void dropReleasedEntries() {
    long now = clock.getNowMicros();
    if (now - droppedAtMicros < DROP_INTERVAL_MICROS) {
      return;
    }
    droppedAtMicros = now;
    for (StreamReplica stream : streams) {
      dropPrefix(stream);
    }
    if (hasDroppedEntries && now - checkpointedAtMicros >= CHECKPOINT_INTERVAL_MICROS) {
      hasDroppedEntries = false;
      checkpointedAtMicros = now;
      writer.writeCheckpoint();
    }
  }

  /** Returns the index through which every reachable peer has committed {@code stream}. */
  private long findPeerCommitIndex(StreamReplica stream) {
    long commitIndex = Long.MAX_VALUE;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachable(clock.getNowMicros())) {
        commitIndex = Math.min(commitIndex, link.getStreamReport(stream.stream).commitIndex());
      }
    }
    return commitIndex;
  }

  private void dropPrefix(StreamReplica stream) {
    long peerCommitIndex = findPeerCommitIndex(stream);
    StreamLog log = stream.log;
    long index = log.getBase().index();
    PackedEntries entries = log.getPackedEntries();
    while (index < stream.getCommitIndex()) {
      long position = entries.getPosition(index + 1);
      boolean isCovered =
          entries.getKind(index + 1) != EntryKind.PAYLOAD || position <= member.releasedPosition;
      long retentionMicros =
          index < peerCommitIndex ? Timing.RETENTION_MICROS : CATCH_UP_RETENTION_MICROS;
      boolean isExpired =
          position <= Positions.getPositionBefore(clock.getSteeredMicros() - retentionMicros)
              || entries.getByteCountAfter(index) > MAX_RETAINED_BYTES_PER_STREAM;
      if (!isCovered || !isExpired) {
        break;
      }
      index++;
    }
    if (index > log.getBase().index()) {
      log.dropThrough(index);
      hasDroppedEntries = true;
    }
  }
}
