package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.copyDisk;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Forced recoveries after the loss of a majority of the disks. All times are simulated. */
class ForcedQuorumTest {
  @ParameterizedTest
  @CsvSource({"3, 1, 3", "3, 1, 2", "4, 1, 3", "5, 2, 5", "5, 1, 3", "12, 5, 12", "12, 1, 7"})
  void resumesWhenOnlySurvivorsAreForced(int memberCount, int survivorCount, int startedCount) {
    SimulatedGroup group = stopAndErase(memberCount, survivorCount);
    group.members.subList(0, survivorCount).forEach(member -> member.startProcess(true));
    group.runFor(3 * SECOND_MICROS);
    group.members.subList(survivorCount, startedCount).forEach(SimulatedMember::startProcess);
    group.verifyConvergence();
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void emptyMajorityWaitsForLateSurvivor() {
    SimulatedGroup group = stopAndErase(3, 1);
    List<SimulatedMember> empty = group.members.subList(1, 3);
    empty.forEach(member -> member.startProcess(true));
    requireWaiting(group, empty, "none of them holds data");
    group.getMember(0).startProcess(true);
    group.verifyConvergence();
  }

  @Test
  void waitsForSurvivorThatHasAnsweredAndRestarts() {
    SimulatedGroup group = stopAndErase(5, 2);
    group.members.subList(0, 2).forEach(member -> member.startProcess(true));
    group.runFor(SECOND_MICROS);
    SimulatedMember slow = group.getMember(1);
    slow.syncMicros = 60 * SECOND_MICROS;
    slow.restartProcess();
    group.members.subList(2, 5).forEach(SimulatedMember::startProcess);
    requireWaiting(group, group.members.subList(0, 1), "--force-recovery waits for m1");
    slow.syncMicros = 1_000;
    slow.restartProcess();
    group.verifyConvergence();
  }

  @Test
  void forcedVoterDoesNotCoverLaterLossOfDisk() {
    SimulatedGroup group = stopAndErase(3, 1);
    group.getMember(0).startProcess(true);
    group.startAllMembers();
    group.verifyConvergence();
    group.getMember(2).crashProcess();
    group.getMember(1).restartProcess(new SimulatedDisk());
    requireWaiting(group, group.members.subList(1, 2), "too few disks hold data");
    assertThat(group.getMember(0).replicator.getStatus().recoveryDetail()).contains("m1, m2");
  }

  @Test
  void waitsUntilSurvivorWithUnevenStoresIsForced() {
    SimulatedGroup group = stopAndErase(5, 2);
    group.getMember(0).startProcess(true);
    group.startAllMembers();
    SimulatedMember uneven = group.getMember(1);
    uneven.replicator.setHighestStoredPosition(Long.MAX_VALUE);
    requireWaiting(group, group.members.subList(0, 1), "restart m1 with --force-recovery");
    uneven.crashProcess();
    uneven.startProcess(true);
    group.verifyConvergence();
  }

  @Test
  void diskThatMissedForcedRecoveryStaysOutUnlessOriginCoversIt() {
    SimulatedGroup group = SimulatedGroup.startGroup(3);
    SimulatedMember missing = group.getMember(2);
    SimulatedDisk oldDisk = copyDisk(missing);
    group.runFor(5 * SECOND_MICROS);
    commitEntry(group, missing);
    group.members.forEach(SimulatedMember::crashProcess);
    group.members.subList(0, 2).forEach(member -> member.startProcess(true));
    group.verifyConvergence();

    for (boolean isForced : List.of(false, true)) {
      missing.startProcess(isForced);
      requireWaiting(group, List.of(missing), "keep its data directory");
      missing.crashProcess();
    }
    missing.restartProcess(oldDisk);
    group.verifyConvergence();
  }

  @Test
  void supersededDiskNeitherInterruptsVotersNorPreventsItsSuspension() {
    SimulatedGroup group = SimulatedGroup.startGroup(3);
    group.appendIntervalMicros = 0;
    group.runFor(2 * SECOND_MICROS);
    group.getMember(0).crashProcess();
    // Only member 2 learns of these incarnations.
    for (int count = 0; count < 4; count++) {
      group.getMember(1).restartProcess();
      group.runFor(SECOND_MICROS);
    }
    group.members.forEach(SimulatedMember::crashProcess);
    group.getMember(0).startProcess(true);
    group.getMember(1).restartProcess(new SimulatedDisk());
    group.verifyConvergence();

    group.getMember(2).startProcess();
    group.runFor(35 * SECOND_MICROS);
    group.getMember(1).replicator.startHandover();
    group.runFor(2 * SECOND_MICROS);

    assertThat(group.members).map(SimulatedMember::isVoting).containsExactly(true, true, false);
    assertThat(group.getMember(0).replicator.getStatus().recovery().suspendedMembers())
        .containsExactly("m2");
  }

  @Test
  void emptyMemberThatCopiedSupersededDiskStaysOut() {
    SimulatedGroup group = SimulatedGroup.startGroup(5);
    group.members.forEach(SimulatedMember::crashProcess);
    List<SimulatedMember> forced = group.members.subList(0, 3);
    forced.forEach(member -> member.startProcess(true));
    group.verifyConvergence();

    forced.forEach(member -> member.pauseProcess(3 * SECOND_MICROS));
    group.runFor(SECOND_MICROS);
    group.getMember(3).restartProcess(new SimulatedDisk());
    group.getMember(4).startProcess();

    requireWaiting(group, group.members.subList(3, 5), "start the node with a new one");
  }

  @Test
  void laterForcedRecoverySupersedesEarlierOneOfSameEpoch() {
    SimulatedGroup group = SimulatedGroup.startGroup(3);
    group.appendIntervalMicros = 0;
    group.runFor(2 * SECOND_MICROS);
    for (int survivor : new int[] {0, 2}) {
      group.members.forEach(SimulatedMember::crashProcess);
      group.runFor(SECOND_MICROS);
      group.getMember(survivor).startProcess(true);
      group.getMember(1).restartProcess(new SimulatedDisk());
      group.runFor(6 * SECOND_MICROS);
      assertThat(group.getMember(survivor).isVoting()).isTrue();
    }

    group.getMember(0).startProcess();

    requireWaiting(group, List.of(group.getMember(0)), "keep its data directory");
    assertThat(group.members).map(SimulatedMember::isVoting).containsExactly(false, true, true);
  }

  /** Returns a stopped group in which only the first {@code survivorCount} members have disks. */
  private static SimulatedGroup stopAndErase(int memberCount, int survivorCount) {
    SimulatedGroup group = SimulatedGroup.startGroup(memberCount);
    commitEntry(group, group.members.getLast());
    group.appendIntervalMicros = 0;
    group.runFor(2 * SECOND_MICROS);
    group.members.forEach(SimulatedMember::crashProcess);
    group
        .members
        .subList(survivorCount, memberCount)
        .forEach(member -> member.replaceDisk(new SimulatedDisk()));
    return group;
  }
}
