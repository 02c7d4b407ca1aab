package com.nightjar.skyway.replication;

import java.util.List;

/**
 * Separates the histories that the forced recoveries of releases up to 0.3.0 created. Each raised
 * the epoch of all ballots, so a disk of a lower epoch may hold entries that the group has lost.
 */
final class Epochs {
  private Epochs() {}

  /**
   * Returns whether a member with {@code streams} may act on {@code frame}.
   *
   * @throws IllegalStateException if the member has promised only ballots of a lower epoch
   */
  static boolean acceptFrame(List<StreamReplica> streams, Frame frame) {
    long ownBallot = 0;
    for (StreamReplica stream : streams) {
      ownBallot = Math.max(ownBallot, stream.getPromisedBallot());
    }
    long peerEpoch = Ballots.getEpoch(findHighestBallot(frame));
    if (ownBallot != 0 && Ballots.getEpoch(ownBallot) < peerEpoch) {
      throw new IllegalStateException(
          "an earlier release forced the recovery of the group without this disk, which may hold"
              + " the last copy of acknowledged plans: keep its data directory, and start the node"
              + " with a new one");
    }
    return Ballots.getEpoch(ownBallot) <= peerEpoch;
  }

  private static long findHighestBallot(Frame frame) {
    long ballot = 0;
    for (StreamReport stream : frame.report().streams()) {
      ballot = Math.max(ballot, stream.promisedBallot());
    }
    for (Segment segment : frame.segments()) {
      ballot = Math.max(ballot, segment.sourceBallot());
    }
    for (BaseOffer offer : frame.offers()) {
      ballot = Math.max(ballot, offer.base().ballot());
    }
    return ballot;
  }
}
