package com.nightjar.skyway.replication;

import java.util.Arrays;

/** Counts the durable votes and promises of this member and of its peers' current incarnations. */
final class VoteCounter {
  private final MemberState member;
  private final PeerGroup peers;
  private final long[] voteIndexes;

  VoteCounter(MemberState member, PeerGroup peers) {
    this.member = member;
    this.peers = peers;
    this.voteIndexes = new long[member.memberCount];
  }

  /** Commits what a peer's new report allows. */
  void applyReport(StreamReplica stream, StreamReport report) {
    StreamLog log = stream.log;
    // Two logs that end in the same ballot are both prefixes of that leader's log.
    if (report.tail().ballot() == log.getLastBallot()) {
      stream.commitThrough(Math.min(report.commitIndex(), log.getLastIndex()));
      if (report.tail().index() > stream.getCommitIndex()) {
        countVotes(stream);
      }
    }
  }

  /**
   * Commits through the index that a majority holds in the ballot of the log's last entry. A vote
   * ends at an entry of its own ballot, so entries of older ballots commit only below such an
   * entry.
   */
  void countVotes(StreamReplica stream) {
    long commitIndex = stream.getCommitIndex();
    if (commitIndex == stream.log.getLastIndex()) {
      return;
    }
    long ballot = stream.log.getLastBallot();
    int count = 0;
    for (int voter = 0; voter < member.memberCount; voter++) {
      long index =
          voter == member.memberIndex
              ? getVoterReport(stream, voter).getVoteIndex(ballot)
              : peers.getLink(voter).getVoteIndex(stream.stream, ballot);
      if (index > commitIndex) {
        voteIndexes[count++] = index;
      }
    }
    if (count >= member.majority) {
      Arrays.sort(voteIndexes, 0, count);
      stream.commitThrough(
          Math.min(voteIndexes[count - member.majority], stream.log.getLastIndex()));
    }
  }

  /** Returns whether a majority has promised {@code ballot} with logs no higher than the local. */
  boolean isElected(StreamReplica stream, long ballot) {
    if (getVoterReport(stream, member.memberIndex).promisedBallot() != ballot) {
      return false;
    }
    LogTail tail = stream.log.getTail();
    int count = 1;
    for (PeerLink link : peers.getLinks()) {
      if (link.peer != member.memberIndex
          && getVoterReport(stream, link.peer).promisedBallot() == ballot
          && !link.getPromiseTail(stream.stream).isAbove(tail)) {
        count++;
      }
    }
    return count >= member.majority;
  }

  /** Returns how much of the local log the leader of {@code ballot} keeps, once it is elected. */
  long findInheritedIndex(StreamReplica stream, long ballot) {
    long index = stream.log.getLastIndex();
    for (int voter = 0; voter < member.memberCount; voter++) {
      StreamReport report = getVoterReport(stream, voter);
      CommitLimit limit = report.fences().limit();
      if (report.promisedBallot() == ballot && limit.ballot() == stream.log.getLastBallot()) {
        index = Math.min(index, limit.index());
      }
    }
    return index;
  }

  /** Returns the lowest index at or below which a majority has fenced {@code ballot}, or 0. */
  long findFencedIndex(StreamReplica stream, long ballot) {
    if (!hasReportedFences(stream)) {
      return 0;
    }
    long lowestIndex = 0;
    for (int voter = 0; voter < member.memberCount; voter++) {
      Fence highest = getVoterReport(stream, voter).fences().fence();
      if (highest.ballot() == ballot
          && (lowestIndex == 0 || highest.index() < lowestIndex)
          && countFencesThrough(stream, highest) >= member.majority) {
        lowestIndex = highest.index();
      }
    }
    return lowestIndex;
  }

  /** Returns the lowest index at or below which a majority has limited {@code ballot}, or 0. */
  long findLimitedIndex(StreamReplica stream, long ballot) {
    if (!hasReportedFences(stream)) {
      return 0;
    }
    int count = 0;
    for (int voter = 0; voter < member.memberCount; voter++) {
      CommitLimit limit = getVoterReport(stream, voter).fences().limit();
      if (limit.ballot() == ballot && !limit.isInherited()) {
        voteIndexes[count++] = limit.index();
      }
    }
    if (count < member.majority) {
      return 0;
    }
    Arrays.sort(voteIndexes, 0, count);
    return voteIndexes[member.majority - 1];
  }

  private boolean hasReportedFences(StreamReplica stream) {
    return peers.hasFences(stream.stream) || !stream.getDurableReport().fences().isEmpty();
  }

  private int countFencesThrough(StreamReplica stream, Fence highest) {
    int count = 0;
    for (int voter = 0; voter < member.memberCount; voter++) {
      Fence fence = getVoterReport(stream, voter).fences().fence();
      if (fence.ballot() == highest.ballot()
          && !fence.isInherited()
          && fence.index() <= highest.index()
          && Math.abs(highest.position() - fence.position()) <= Fence.POSITION_SPAN) {
        count++;
      }
    }
    return count;
  }

  private StreamReport getVoterReport(StreamReplica stream, int voter) {
    if (voter == member.memberIndex) {
      return member.isVoting ? stream.getDurableReport() : StreamReport.EMPTY;
    }
    PeerReport report = peers.getLink(voter).getReport();
    return report.isVoting() ? report.streams().get(stream.stream) : StreamReport.EMPTY;
  }
}
