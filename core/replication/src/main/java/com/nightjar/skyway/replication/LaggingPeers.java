package com.nightjar.skyway.replication;

import java.util.Arrays;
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
  private final LogTail[] sampledCommits;
  private final LogTail[] expectedTails;
  private long sampledAtMicros = Timing.DISTANT_PAST_MICROS;

  LaggingPeers(PeerGroup peers, List<StreamReplica> streams) {
    this.peers = peers;
    this.streams = streams;
    sampledCommits = new LogTail[streams.size()];
    Arrays.fill(sampledCommits, LogTail.EMPTY);
    expectedTails = sampledCommits.clone();
  }

  /** Called at each flush. */
  void sampleCommits(long nowMicros) {
    if (nowMicros - sampledAtMicros >= SAMPLE_INTERVAL_MICROS) {
      sampledAtMicros = nowMicros;
      for (StreamReplica stream : streams) {
        expectedTails[stream.stream] = sampledCommits[stream.stream];
        sampledCommits[stream.stream] =
            new LogTail(stream.getCommittedBallot(), stream.getCommitIndex());
      }
    }
  }

  boolean isLagging(PeerLink link, int stream) {
    return expectedTails[stream].isAbove(link.getTail(stream));
  }

  /** Returns the voters that lag in {@code stream}. */
  int findLaggingMask(int stream) {
    int mask = 0;
    for (PeerLink link : peers.getLinks()) {
      if (link.getReport().isVoting() && isLagging(link, stream)) {
        mask = MemberMasks.addMember(mask, link.peer);
      }
    }
    return mask;
  }
}
