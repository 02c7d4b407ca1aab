package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.attestMembers;
import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.copyDisk;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Lost disks, first starts and the operator's statements. All times are simulated. */
class WitnessTest extends ClusterVersionsTest {
  @ParameterizedTest
  @CsvSource({"3, 2, false", "3, 2, true", "4, 3, false", "5, 3, true", "12, 7, false"})
  void waitsWhenMajorityOfDisksIsLost(int memberCount, int lostCount, boolean isCorrupt) {
    SimulatedGroup group = startGroup(memberCount);
    List<SimulatedMember> lost = group.members.subList(0, lostCount);
    List<SimulatedMember> intact = group.members.subList(lostCount, memberCount);
    intact.forEach(SimulatedMember::crashProcess);
    commitEntry(group, group.getMember(0));
    for (SimulatedMember member : lost) {
      member.crashProcess();
      member.replaceDisk(new SimulatedDisk());
      member.disk.hasLostData = isCorrupt;
    }
    group.startAllMembers();
    requireWaiting(
        group, group.members, (isCorrupt ? "corrupt" : "empty") + ": m0, m1", "skyway salvage");

    // They have fetched the other logs by now, which does not make them witnesses.
    lost.forEach(SimulatedMember::restartProcess);
    group.runFor(SECOND_MICROS);
    attestMembers(intact, OperatorStatement.CurrentDisk::new);
    assertThat(lost).noneMatch(member -> member.attestMember(OperatorStatement.CurrentDisk::new));
    assertThat(lost).noneMatch(member -> member.attestMember(OperatorStatement.NewGroup::new));
    requireWaiting(group, group.members, "too few disks hold data");
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 1", "3, 1, 2", "5, 2, 1", "5, 1, 2", "12, 5, 2", "12, 5, 7", "12, 2, 10"})
  void resumesWithoutLossOnlyAfterAttestation(int memberCount, int missingCount, int restartCount) {
    SimulatedGroup group = startGroup(memberCount);
    group.members.subList(0, missingCount).forEach(SimulatedMember::crashProcess);
    commitEntry(group, group.members.getLast());
    List<SimulatedMember> restarted =
        group.members.subList(missingCount, missingCount + restartCount);
    restarted.forEach(SimulatedMember::restartProcess);
    requireWaiting(group, restarted, "missing: m0", "skyway cluster attest");
    attestMembers(restarted, OperatorStatement.CurrentDisk::new);
    group.verifyConvergence();
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void needsMajorityOfAttestedOrVotingMembers() {
    SimulatedGroup group = startGroup(12);
    group.members.forEach(SimulatedMember::crashProcess);
    List<SimulatedMember> six = group.members.subList(0, 6);
    six.forEach(SimulatedMember::startProcess);
    group.runFor(SECOND_MICROS);
    attestMembers(six, OperatorStatement.CurrentDisk::new);
    requireWaiting(group, six, "no majority");
    // Six intact disks meet every majority, so an empty member can become the seventh.
    group.getMember(6).restartProcess(new SimulatedDisk());
    group.verifyConvergence();
  }

  @Test
  void dropsAttestationAtRestartAndRefusesLateOne() {
    SimulatedGroup group = startGroup(3);
    group.members.forEach(SimulatedMember::crashProcess);
    SimulatedMember member = group.getMember(0);
    member.startProcess();
    group.runFor(SECOND_MICROS);
    long incarnation = member.replicator.getStatus().recovery().incarnation();
    assertThat(member.replicator.submitStatement(new OperatorStatement.CurrentDisk(incarnation)))
        .isTrue();
    group.runFor(SECOND_MICROS);
    member.restartProcess();
    group.getMember(1).startProcess();
    group.runFor(SECOND_MICROS);
    assertThat(member.replicator.submitStatement(new OperatorStatement.CurrentDisk(incarnation)))
        .isFalse();
    assertThat(group.getMember(1).attestMember(OperatorStatement.CurrentDisk::new)).isTrue();
    requireWaiting(group, group.members.subList(0, 2), "skyway cluster attest");
  }

  @Test
  void startsNewGroupWithMajorityOnOperatorsStatement() {
    SimulatedGroup group = createGroup(5, 1);
    List<SimulatedMember> founders = group.members.subList(0, 3);
    founders.forEach(SimulatedMember::startProcess);
    requireWaiting(group, founders, "missing: m3, m4", "skyway cluster bootstrap");
    attestMembers(founders, OperatorStatement.NewGroup::new);
    group.verifyConvergence();
    group.startAllMembers();
    group.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void makesNoFirstStartAfterDataWasSetAside(int memberCount) {
    SimulatedGroup group = createGroup(memberCount, 1);
    group.getMember(0).disk.hasLostData = true;
    group.startAllMembers();
    requireWaiting(group, group.members, "corrupt: m0", "skyway salvage");
    assertThat(group.members)
        .noneMatch(member -> member.attestMember(OperatorStatement.NewGroup::new));
  }

  @ParameterizedTest
  @CsvSource({"1, 1", "3, 3", "3, 1"})
  void needsStatementOnceFirstStartHasExpiredForAnyMember(int memberCount, int expiredCount) {
    SimulatedGroup group = createGroup(memberCount, 1);
    group
        .members
        .subList(0, expiredCount)
        .forEach(member -> member.firstStartDeadlineMicros = group.getWallMicros());
    group.startAllMembers();
    requireWaiting(group, group.members, "data volumes", "skyway cluster bootstrap");
    attestMembers(group.members, OperatorStatement.NewGroup::new);
    group.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {-3_600, 3_600})
  void judgesFirstStartDeadlineByMedianClock(long remainingSeconds) {
    SimulatedGroup group = createGroup(3, 1);
    long remainingMicros = remainingSeconds * SECOND_MICROS;
    group.members.forEach(
        member -> member.firstStartDeadlineMicros = group.getWallMicros() + remainingMicros);
    group.getMember(0).clockErrorMicros = 2 * remainingMicros;
    group.startAllMembers();
    group.runFor(4 * SECOND_MICROS);
    assertThat(group.members)
        .extracting(SimulatedMember::isVoting)
        .containsOnly(remainingSeconds > 0);
  }

  @Test
  void waitsForRestoredStoreThatMajorityLacks() {
    SimulatedGroup group = createGroup(3, 1);
    long originPosition = group.getWallMicros() << 10;
    group.members.forEach(member -> member.originPosition = originPosition);
    group.getMember(2).disk.storedPosition = originPosition;
    List<SimulatedMember> empty = group.members.subList(0, 2);
    empty.forEach(SimulatedMember::startProcess);
    attestMembers(empty, OperatorStatement.NewGroup::new);
    requireWaiting(group, empty, "waiting for a snapshot");
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void dropsWitnessMarkOfLogThatLostItsPrefix() {
    SimulatedGroup group = startGroup(3);
    group.members.forEach(SimulatedMember::restartProcess);
    group.verifyConvergence();
    group.members.forEach(SimulatedMember::crashProcess);
    for (SimulatedMember member : group.members.subList(0, 2)) {
      member.replaceDisk(copyDisk(member));
      member.disk.truncateBefore(50);
    }
    group.startAllMembers();
    requireWaiting(group, group.members, "empty: m0, m1");
    group.members.forEach(SimulatedMember::restartProcess);
    requireWaiting(group, group.members, "empty: m0, m1");
  }
}
