package com.nightjar.skyway.replication;

import java.util.List;

/**
 * Keeps a disk out of a history that a forced recovery has continued without it. Such a disk is
 * <i>superseded</i>: it may hold entries that the group has lost. Its member ignores all frames and
 * sends none, so that the disk stays as it is and affects no peer.
 */
final class EpochGuard {
  private final MemberState member;
  private final List<StreamReplica> streams;

  EpochGuard(MemberState member, List<StreamReplica> streams) {
    this.member = member;
    this.streams = streams;
  }

  /** Returns whether the member may act on {@code frame}. */
  boolean acceptFrame(int peer, Frame frame) {
    long ownBallot = findOwnBallot();
    RecoveryReport report = frame.report().recovery();
    ForcedRecovery own = member.forcedRecovery.includeBallot(ownBallot);
    ForcedRecovery other = report.forcedRecovery().includeBallot(findHighestBallot(frame));
    if (own.isAfter(other)) {
      // The sender adopts the epoch from this member's frames, unless it is superseded.
      return false;
    }
    if (other.isAfter(own) && ownBallot != 0) {
      // Only the forced member's frames show an inclusion, so a later frame can reverse this.
      member.isSuperseded =
          !isIncluded(frame)
              && !(other.epoch() == own.epoch() + 1
                  && (endsAtOrigin(frame) || isCopyOfSurvivor(other)));
    } else if (!own.isAfter(other) && frame.report().isVoting()) {
      member.forcedMask = MemberMasks.removeMember(member.forcedMask, peer);
    }
    return !member.isSuperseded;
  }

  private boolean isIncluded(Frame frame) {
    return frame.incarnations()[member.memberIndex] == member.ownIncarnation
        && MemberMasks.containsMember(frame.report().recovery().forcedMask(), member.memberIndex);
  }

  /** Returns whether the store from which the new history starts covers this whole disk. */
  private boolean endsAtOrigin(Frame frame) {
    long position = Math.max(member.releasedPosition, member.highestStoredPosition);
    for (StreamReplica stream : streams) {
      position = Math.max(position, stream.findMaxPosition());
    }
    return position <= frame.report().originPosition();
  }

  /** Returns whether this disk has only fetched the very logs that {@code recovery} continued. */
  private boolean isCopyOfSurvivor(ForcedRecovery recovery) {
    long storedPosition = Math.max(member.releasedPosition, member.highestStoredPosition);
    return !member.isWitness
        && ForcedRecovery.hashTails(streams) == recovery.tailHash()
        && streams.stream().allMatch(stream -> storedPosition <= stream.findMaxPosition());
  }

  private long findOwnBallot() {
    long ballot = 0;
    for (StreamReplica stream : streams) {
      ballot = Math.max(ballot, stream.getPromisedBallot());
    }
    return ballot;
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
