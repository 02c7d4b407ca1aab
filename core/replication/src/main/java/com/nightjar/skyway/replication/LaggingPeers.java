package com.nightjar.skyway.replication;

import java.util.List;

/**
 * Finds the peers that lack entries which committed some time ago, as after a partition. Such a
 * peer sends timely frames, but cannot vote for a new entry, and every watermark is late for it.
 */
final class LaggingPeers {
  /** Exceeds the time that an entry and its report take on a working link. */
  private static final long SAMPLE_INTERVAL_MICROS = 1_000_000;

  private final PeerGroup peers;
  private final List<StreamReplica> streams;
  private final long[] sampledCommitIndexes;
  private final long[] expectedIndexes;
  private long sampledAtMicros = Timing.DISTANT_PAST_MICROS;

  LaggingPeers(PeerGroup peers, List<StreamReplica> streams) {
    this.peers = peers;
    this.streams = streams;
    sampledCommitIndexes = new long[streams.size()];
    expectedIndexes = new long[streams.size()];
  }

  /** Called at each flush. */
  void sampleCommitIndexes(long nowMicros) {
    if (nowMicros - sampledAtMicros >= SAMPLE_INTERVAL_MICROS) {
      sampledAtMicros = nowMicros;
      for (StreamReplica stream : streams) {
        expectedIndexes[stream.stream] = sampledCommitIndexes[stream.stream];
        sampledCommitIndexes[stream.stream] = stream.getCommitIndex();
      }
    }
  }

  boolean isLagging(PeerLink link, int stream) {
    return link.getTail(stream).index() < expectedIndexes[stream];
  }

  /** Returns the reachable voters that lag in {@code stream}. */
  int findLaggingMask(int stream, long nowMicros) {
    int mask = 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.isReachableVoter(nowMicros) && isLagging(link, stream)) {
        mask = MemberMasks.addMember(mask, link.peer);
      }
    }
    return mask;
  }
}
