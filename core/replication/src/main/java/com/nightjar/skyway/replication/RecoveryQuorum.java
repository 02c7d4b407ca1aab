package com.nightjar.skyway.replication;

import java.util.List;

/**
 * A set of answers together with the recovering member's own disk, and the rules by which such a
 * set proves that it holds every committed entry. docs/protocol.md has the arguments.
 */
final class RecoveryQuorum {
  private final MemberState member;

  /**
   * The first unused member to vote would be known to f + 1 of the others, and so to one of the
   * witnesses that complete a majority with the unused members.
   */
  private final boolean hasUnusedDiskQuorum;

  /**
   * The fewest peers that must learn of this incarnation. Two halves of an even group need not
   * meet, so an earlier process that still votes could help the other half to recover a member.
   */
  private final int minPeerCount;

  private int answerMask;
  private int voterMask;
  private int attestedMask;
  private int witnessMask;
  private int unusedMask;
  private int lostDataMask;
  private int proxyMask;
  private int resumedMask;
  private int continuousMask;
  private int pausedMask;
  private int absentMask;
  private boolean isFirstStartBlocked;
  private boolean hasFirstStartExpired;

  RecoveryQuorum(MemberState member, List<RecoveryResponse> answers) {
    this.member = member;
    absentMask = member.absentMask;
    continuousMask = member.isContinuous ? MemberMasks.addMember(0, member.memberIndex) : 0;
    addMember(member.memberIndex, false, member.createRecoveryReport());
    int firstIncarnationMask = member.isWitnessDurable ? member.firstIncarnationMask : -1;
    int newcomerMask = -1;
    for (RecoveryResponse answer : answers) {
      if (answer.report.isVoting()) {
        newcomerMask &= answer.getFirstIncarnationMask(member);
      }
      if (answer.report.recovery().isWitness()) {
        firstIncarnationMask &= answer.getFirstIncarnationMask(member);
      }
      addMember(answer.link.peer, answer.report.isVoting(), answer.report.recovery());
      proxyMask |= answer.getProxyMask(member);
      // An absence ends without a new incarnation, so one member's view of it may be outdated.
      absentMask &= answer.getAbsentMask(member);
      if (answer.report.isResumed()) {
        resumedMask = MemberMasks.addMember(resumedMask, answer.link.peer);
      }
      if (answer.report.isContinuous()) {
        continuousMask = MemberMasks.addMember(continuousMask, answer.link.peer);
      }
    }
    // Unused disks alone make no first start.
    unusedMask = witnessMask == 0 ? 0 : unusedMask;
    // Any copy from before a layout change looks unused. The witnesses or the operator rule it out.
    hasUnusedDiskQuorum =
        member.isVersion6Active
            && getMissingMask() == 0
            && voterMask != 0
            && Integer.bitCount(witnessMask | (unusedMask & firstIncarnationMask))
                >= member.majority;
    witnessMask |= unusedMask & attestedMask;
    // One of f + 1 voters would know any earlier incarnation that has voted.
    boolean hasNeverVoted =
        hasVotingHalf() && MemberMasks.containsMember(newcomerMask, member.memberIndex);
    minPeerCount =
        member.isTrackingMachines() && !member.isOnlyProcess && !hasNeverVoted
            ? Math.min(member.majority, member.memberCount - 1)
            : 0;
  }

  /** Returns whether the voting peers share a member, other than this one, with every majority. */
  boolean hasVoterQuorum() {
    return hasVotingHalf() && Integer.bitCount(voterMask) >= minPeerCount;
  }

  /** See {@link RecoveryStatus#isAwaitingOnlyProcess}. */
  boolean isAwaitingOnlyProcess() {
    return hasVotingHalf() && !hasVoterQuorum();
  }

  private boolean hasVotingHalf() {
    return Integer.bitCount(voterMask) > member.getFaultLimit();
  }

  /**
   * Returns whether this member was only paused, and a voter has answered. After an attestation,
   * every voter knows the incarnations that supersede the earlier processes.
   *
   * <p>A recovery may still have superseded this process. As a voter it is harmless only in an odd
   * group, where the f + 1 voters of any later recovery include one that knows its successor.
   */
  boolean hasVoterAfterPause() {
    return member.wasPausedAsVoter
        && voterMask != 0
        && (member.memberCount % 2 == 1 || !member.isVersion6Active || hasResumedMajority());
  }

  /** Returns whether any rule holds. All but {@link #hasVoterQuorum} need confirmed answers. */
  boolean isComplete(boolean hasPromise) {
    return hasAttestedQuorum()
        || hasDiskQuorum()
        || hasUnusedDiskQuorum
        || hasProxyQuorum()
        || (!hasPromise
            && !member.isSuccessor
            && !isFirstStartBlocked
            && !hasFirstStartExpired
            && lostDataMask == 0
            && getMissingMask() == 0);
  }

  /**
   * Returns whether this member has resumed, and the answers rule out that another machine has
   * replaced it. A majority of voting or resumed members would know of a recovery. Of an
   * attestation, any voter would know, and so would a continuous majority, because an attested
   * member's earlier machine is not continuous. A majority that was only paused needs neither,
   * because none of its processes has stopped.
   */
  boolean hasResumedQuorum() {
    // The stricter rule of release 0.4.0 is the only use of absences.
    boolean isAttestationExcluded =
        member.isVersion6Active
            ? voterMask != 0 || Integer.bitCount(continuousMask) >= member.majority
            : voterMask != 0 && (getMissingMask() & ~(absentMask | proxyMask)) == 0;
    return member.isResumed
        && ((isAttestationExcluded && hasResumedMajority())
            || (member.wasPausedAsVoter && Integer.bitCount(pausedMask) >= member.majority));
  }

  private boolean hasResumedMajority() {
    return 1 + Integer.bitCount(voterMask | resumedMask) >= member.majority;
  }

  boolean hasFirstStartExpired() {
    return hasFirstStartExpired;
  }

  boolean hasMajority() {
    return Integer.bitCount(answerMask) >= member.majority;
  }

  /** Returns whether the witnesses and unused disks share a member with every majority. */
  boolean hasEnoughAttestableDisks() {
    return Integer.bitCount(witnessMask | unusedMask) > member.getFaultLimit();
  }

  int getVoterMask() {
    return voterMask;
  }

  int getWaitingWitnessMask() {
    return witnessMask & ~voterMask & ~pausedMask;
  }

  int getPausedMask() {
    return pausedMask;
  }

  int getEmptyMask() {
    return answerMask & ~witnessMask;
  }

  int getUnattestedUnusedMask() {
    return unusedMask & ~witnessMask;
  }

  int getLostDataMask() {
    return lostDataMask;
  }

  int getMissingMask() {
    return MemberMasks.createFullMask(member.memberCount) & ~answerMask;
  }

  int getProxyMask() {
    return proxyMask;
  }

  /** An attestation also states that the earlier machines are stopped. */
  private boolean hasAttestedQuorum() {
    int requiredCount = member.isAttested ? member.majority : member.getFaultLimit() + 1;
    return attestedMask != 0 && Integer.bitCount(voterMask | attestedMask) >= requiredCount;
  }

  private boolean hasDiskQuorum() {
    return Integer.bitCount(answerMask) >= Replicators.getRequiredDiskCount(member.memberCount)
        && Integer.bitCount(answerMask) - 1 >= minPeerCount
        && Integer.bitCount(witnessMask) > member.getFaultLimit();
  }

  private boolean hasProxyQuorum() {
    return proxyMask != 0
        && (getMissingMask() & ~proxyMask) == 0
        && Integer.bitCount(getEmptyMask()) <= member.getFaultLimit();
  }

  private void addMember(int index, boolean isVoting, RecoveryReport report) {
    int bit = MemberMasks.addMember(0, index);
    answerMask |= bit;
    voterMask |= isVoting ? bit : 0;
    attestedMask |= report.isAttested() ? bit : 0;
    pausedMask |= report.wasPausedAsVoter() ? bit : 0;
    witnessMask |= report.isWitness() ? bit : 0;
    unusedMask |= report.isUnused() ? bit : 0;
    lostDataMask |= report.hasLostData() && !report.isUnused() ? bit : 0;
    isFirstStartBlocked |= report.isFirstStartBlocked();
    hasFirstStartExpired |= report.hasFirstStartExpired();
  }
}
