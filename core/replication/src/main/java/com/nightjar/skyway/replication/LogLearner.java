package com.nightjar.skyway.replication;

import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The commits and watermarks that the logs of a stopped group prove. It holds no election, so it
 * knows only what a member could have learned from the others' last reports.
 */
public final class LogLearner {
  /** Receives a payload entry of one log. */
  public interface EntryVisitor {
    void visitEntry(long position, byte[] payload, boolean isCommitted);
  }

  private final int memberCount;
  private final List<StoppedLog> logs;
  private final int voterCount;

  /**
   * Combines {@code logs}, which continue one history.
   *
   * @param voters those of {@code logs} that are the latest, undamaged witnesses of distinct
   *     members
   */
  public LogLearner(int memberCount, List<StoppedLog> logs, List<StoppedLog> voters) {
    this.memberCount = memberCount;
    this.logs = List.copyOf(logs);
    voterCount = voters.size();
    for (int stream = 0; stream < memberCount; stream++) {
      List<StreamReplica> replicas = listReplicas(logs, stream);
      for (StreamReplica source : replicas) {
        long commitIndex =
            Math.max(source.getCommitIndex(), countVotes(source.log, listReplicas(voters, stream)));
        // A log that shares an entry with the committed prefix shares all that precedes it.
        for (long index = commitIndex; index > 0 && index >= source.log.getBase().index(); ) {
          LogTail committed = new LogTail(source.log.getBallot(index), index);
          replicas.forEach(
              replica -> replica.commitThrough(replica.log.findCommonIndex(committed)));
          index = source.log.findLastIndex(committed.ballot() - 1);
        }
      }
    }
  }

  /** Returns whether every majority includes a voter, so that no committed entry is missing. */
  public boolean hasQuorum() {
    return voterCount >= Math.ceilDiv(memberCount, 2);
  }

  /**
   * Returns the position through which the logs continue a store that ends at {@code
   * storedPosition}. Each entry between the two that ever commits is visited as committed.
   */
  public long findClosedPosition(long storedPosition) {
    return IntStream.range(0, memberCount)
        .mapToLong(stream -> findWatermark(stream, storedPosition))
        .min()
        .orElseThrow();
  }

  /** Returns whether no log has dropped an entry that the other logs and such a store lack. */
  public boolean continuesStore(long storedPosition) {
    return IntStream.range(0, memberCount)
        .allMatch(stream -> {
          long watermark = findWatermark(stream, storedPosition);
          return logs.stream().allMatch(log -> getRequiredPosition(log, stream) <= watermark);
        });
  }

  /** Visits each payload entry once for every log that holds it. */
  public void visitEntries(EntryVisitor visitor) {
    for (StoppedLog log : logs) {
      for (StreamReplica replica : log.streams) {
        for (long index = replica.log.getBase().index() + 1;
            index <= replica.log.getLastIndex();
            index++) {
          LogEntry entry = replica.log.getEntry(index);
          if (entry.kind == EntryKind.PAYLOAD) {
            visitor.visitEntry(entry.position, entry.payload, index <= replica.getCommitIndex());
          }
        }
      }
    }
  }

  private long findWatermark(int stream, long storedPosition) {
    long watermark = storedPosition;
    for (StoppedLog log :
        logs.stream()
            .sorted(Comparator.comparingLong(other -> getRequiredPosition(other, stream)))
            .toList()) {
      if (getRequiredPosition(log, stream) <= watermark) {
        watermark = Math.max(watermark, log.streams.get(stream).getWatermark());
      }
    }
    return watermark;
  }

  /**
   * Returns the index of {@code log} that a majority holds in the ballot of its last entry, or 0.
   */
  private long countVotes(StreamLog log, List<StreamReplica> voters) {
    return voters.stream()
        .map(voter ->
            new StreamReport(voter.getPromisedBallot(), voter.log.getTail(), 0, voter.getFences()))
        .map(report -> Math.min(report.getVoteIndex(log.getLastBallot()), log.getLastIndex()))
        .sorted(Comparator.reverseOrder())
        .skip(memberCount / 2)
        .findFirst()
        .orElse(0L);
  }

  private static long getRequiredPosition(StoppedLog log, int stream) {
    return Math.max(
        log.member.originPosition, log.streams.get(stream).log.getBase().maxPayloadPosition());
  }

  private static List<StreamReplica> listReplicas(List<StoppedLog> logs, int stream) {
    return logs.stream().map(log -> log.streams.get(stream)).toList();
  }
}
