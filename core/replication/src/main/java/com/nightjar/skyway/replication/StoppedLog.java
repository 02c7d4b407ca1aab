package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;

/** The streams of a stopped member, as the records of its log describe them. */
public final class StoppedLog {
  final MemberState member;
  final List<StreamReplica> streams;
  private final LogReplay replay;

  /** Events are queued for it, but never delivered. */
  private static final class UnusedListener implements ReplicationListener<Long> {
    @Override
    public Long onEntrySeen(int stream, long position, byte[] payload) {
      return position;
    }

    @Override
    public void onEntryCommitted(Long handle) {}

    @Override
    public void onEntryDiscarded(Long handle) {}

    @Override
    public void onWatermark(int stream, long position) {}

    @Override
    public void onSnapshotRequired(int peer, long position) {}
  }

  public StoppedLog(int memberCount) {
    member =
        new MemberState(
            new ReplicationConfig(
                Collections.nCopies(memberCount, ""), 0, 0, 1, RecoveryConfig.DEFAULT));
    ListenerQueue events = new ListenerQueue(new UnusedListener(), member);
    ChunkPool pool = new ChunkPool();
    streams =
        IntStream.range(0, memberCount)
            .mapToObj(stream -> new StreamReplica(stream, events, pool))
            .toList();
    replay = new LogReplay(member, streams);
  }

  public void replayRecord(long sequence, ByteBuffer record) {
    replay.replayRecord(sequence, record);
  }

  public boolean isEmpty() {
    return streams.stream().allMatch(stream -> stream.log.getLastIndex() == 0);
  }

  /** Follows the last readable record. */
  public void finishReplay() {
    replay.finishReplay();
  }

  /**
   * Returns whether a recovery has ended with this log, so that it holds every vote of its member.
   */
  public boolean isWitness() {
    return replay.isWitness();
  }

  /** Returns the number of forced recoveries, of releases up to 0.3.0, that the log continues. */
  public long getEpoch() {
    return streams.stream()
        .mapToLong(stream -> Ballots.getEpoch(stream.log.getLastBallot()))
        .max()
        .orElse(0);
  }
}
