package com.nightjar.skyway.replication;

/**
 * Tracks the machine on which each member runs, by its <i>machine incarnation</i>: the incarnation
 * with which the member first recovered there. Members exchange and store these like incarnations.
 *
 * <p>If the {@link MachineMarker} holds the highest one, no earlier process can still vote: those
 * of this machine have released the marker, and those of other machines were superseded before it
 * was written. Any other process takes its own incarnation as a new machine incarnation.
 */
final class MachineTracker {
  private final MemberState member;
  private MachineMarker marker = MachineMarker.createInMemory();
  private long storedIncarnation;

  MachineTracker(MemberState member) {
    this.member = member;
  }

  void setMarker(MachineMarker newMarker) {
    marker = newMarker;
  }

  /** Runs after the replay of the log, and before the process takes its first incarnation. */
  void loadMarker() {
    storedIncarnation = marker.readIncarnation();
    member.ownMachineIncarnation = storedIncarnation;
    member.isOnlyProcess = storedIncarnation != 0;
    raiseIncarnation(member.memberIndex, storedIncarnation);
  }

  /** Adopts the higher values of a frame, which has none unless its sender tracks machines. */
  void mergeIncarnations(long[] machineIncarnations) {
    for (int index = 0; index < machineIncarnations.length; index++) {
      raiseIncarnation(index, machineIncarnations[index]);
    }
  }

  /** Returns whether another machine may have recovered, so that this recovery must restart. */
  boolean isMachineSuperseded() {
    return !member.hasRecoveryQuorum && !member.hasLatestMachine();
  }

  /** Stores the machine incarnation once a recovery quorum knows it. */
  void updateMarker() {
    if (!member.hasRecoveryQuorum) {
      return;
    }
    // The quorum did not know the other machine, so that one has not finished a recovery.
    if (!member.hasLatestMachine()) {
      member.takeMachineIncarnation();
    }
    member.isOnlyProcess = true;
    if (storedIncarnation != member.ownMachineIncarnation) {
      storedIncarnation = member.ownMachineIncarnation;
      marker.storeIncarnation(storedIncarnation);
    }
  }

  private void raiseIncarnation(int index, long incarnation) {
    member.machineIncarnations[index] = Math.max(member.machineIncarnations[index], incarnation);
  }
}
