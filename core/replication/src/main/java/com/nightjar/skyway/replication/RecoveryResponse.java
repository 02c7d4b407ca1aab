package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.List;

/**
 * The lowest state that one incarnation of a peer has reported from some frame on. It is
 * <i>satisfied</i> once the local durable promises and tails are at least as high.
 */
final class RecoveryResponse {
  final PeerLink link;

  /** The report of the first frame. */
  final PeerReport report;

  private final long[] incarnations;
  private final List<LogTail> tails = new ArrayList<>();
  private long satisfiedAtMicros = Long.MAX_VALUE;

  RecoveryResponse(PeerLink link) {
    this.link = link;
    this.report = link.getReport();
    this.incarnations = link.getIncarnations();
    report.streams().forEach(stream -> tails.add(stream.tail()));
  }

  /** Returns whether the peer still has the incarnation that answered. */
  @SuppressWarnings("ReferenceEquality") // Each incarnation has its own link.
  boolean isCurrent(PeerGroup peers) {
    return peers.getLink(link.peer) == link;
  }

  /** Follows the link's latest report, as a tail that the peer has truncated may exist nowhere. */
  void lowerTails() {
    for (int stream = 0; stream < tails.size(); stream++) {
      tails.set(stream, tails.get(stream).getLowerTail(link.getStreamReport(stream).tail()));
    }
  }

  /** Returns the members for whose latest known incarnation this answer holds a proxy. */
  int getProxyMask(MemberState member) {
    return member.selectCurrentMembers(report.recovery().proxyMask(), incarnations);
  }

  /** Returns the members whose latest known incarnation the sender has found absent. */
  int getAbsentMask(MemberState member) {
    return member.selectCurrentMembers(report.absentMask(), incarnations);
  }

  /** Returns the members whose latest known incarnation is the first that the sender has known. */
  int getFirstIncarnationMask(MemberState member) {
    return member.selectCurrentMembers(report.firstIncarnationMask(), incarnations);
  }

  /** Compares the answer with the durable state, and returns whether it is satisfied. */
  boolean refreshSatisfaction(List<StreamReplica> streams, long nowMicros) {
    boolean isSatisfied = streams.stream().allMatch(this::isSatisfiedBy);
    satisfiedAtMicros = isSatisfied ? Math.min(satisfiedAtMicros, nowMicros) : Long.MAX_VALUE;
    return isSatisfied;
  }

  /** Returns since when the answer has been satisfied, or {@link Long#MAX_VALUE}. */
  long getSatisfiedAtMicros() {
    return satisfiedAtMicros;
  }

  /** Returns whether the answer was satisfied at {@code micros}, and its sender ran afterwards. */
  boolean isConfirmedAt(long micros) {
    return satisfiedAtMicros <= micros && micros < link.getEchoedMicros();
  }

  private boolean isSatisfiedBy(StreamReplica stream) {
    StreamReport durable = stream.getDurableReport();
    return report.streams().get(stream.stream).promisedBallot() <= durable.promisedBallot()
        && !tails.get(stream.stream).isAbove(durable.tail());
  }
}
