package com.nightjar.skyway.replication;

import java.util.List;

/**
 * What an operator needs to know of one member to resume its group.
 *
 * @param incarnation identifies the current recovery in an {@link OperatorStatement}
 * @param isWitness the member has finished a recovery with this disk
 * @param isUnused the member has never voted, with any disk
 * @param hasRun the member knows of a ballot or of lost data, so its group has run before
 * @param suspendedMembers the names of the members that must recover before their votes count again
 * @param knownIncarnations the highest known incarnation of each member
 * @param isAwaitingProxies a member is unreachable, or has echoed no frame since {@link
 *     Replicator#startHandover}, and no peer holds its proxy, so a restart of this member might
 *     have to wait for it
 * @param isFounder this process took part in the first start of its group
 * @param isAwaitingOnlyProcess the member runs on a new machine, and its voting peers suffice only
 *     with {@link OperatorStatement.OnlyProcess}
 */
public record RecoveryStatus(
    long incarnation,
    boolean isWitness,
    boolean isUnused,
    boolean hasRun,
    List<String> suspendedMembers,
    List<Long> knownIncarnations,
    boolean isAwaitingProxies,
    boolean isFounder,
    boolean isAwaitingOnlyProcess) {
  public static final RecoveryStatus UNKNOWN =
      new RecoveryStatus(0, false, false, false, List.of(), List.of(), false, false, false);

  /** Returns whether the disk, unless it is an old copy, has all votes in a group that has run. */
  public boolean hasAllVotes() {
    return isWitness || (isUnused && hasRun);
  }

  /** Returns whether an element of {@link #knownIncarnations} is a suspension. */
  public static boolean isSuspension(long incarnation) {
    return MemberState.isSuspension(incarnation);
  }

  public static final int INCARNATION_RESIDUE_COUNT = 32;

  /**
   * Returns a number below {@link #INCARNATION_RESIDUE_COUNT} that differs among 8 successive
   * counters, and among 4 successive resumptions of one. No lost disk can make it repeat.
   */
  public int getIncarnationResidue() {
    return Math.floorMod(incarnation >>> MemberState.NONCE_BITS, 8)
        + 8 * Math.floorMod(incarnation, 4);
  }
}
