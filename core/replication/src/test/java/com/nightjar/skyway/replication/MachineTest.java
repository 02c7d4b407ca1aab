package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.attestMembers;
import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.moveMember;
import static com.nightjar.skyway.replication.RecoverySteps.replaceMachine;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Which machines may recover member 0 from f + 1 voters. See {@link MachineTracker}. */
class MachineTest {
  private static final String ADVICE = "earlier process may still run on another machine";

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 4, 5, 6, 12})
  void recoversOnSameMachineAfterRebootAndWithOldOrEmptyDisk(int memberCount) {
    SimulatedGroup group = startGroup(memberCount);
    SimulatedMember member = group.getMember(0);
    SimulatedDisk oldDisk = RecoverySteps.copyDisk(member);
    isolateMinority(group);

    member.restartProcess();
    commitEntry(group, member);
    member.restartProcess(new SimulatedDisk());
    commitEntry(group, member);
    member.restartProcess(oldDisk);
    commitEntry(group, member);
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3, 5, 7})
  void recoversOnNewMachineIfAnyTwoQuorumsMeet(int memberCount) {
    SimulatedGroup group = startGroup(memberCount);
    isolateMinority(group);
    group.getMember(0).crashProcess();

    commitEntry(group, replaceMachine(group, group.getMember(0)));
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 6, 12})
  void waitsOnNewMachineForOneMoreVoter(int memberCount) {
    SimulatedGroup group = startGroup(memberCount);
    isolateMinority(group);
    group.getMember(0).crashProcess();
    SimulatedMember moved = moveMember(group, group.getMember(0));
    requireWaiting(group, List.of(moved), ADVICE);
    moved.restartProcess();
    requireWaiting(group, List.of(moved), ADVICE);

    group.network.healLinks();
    isolateMembers(group, memberCount / 2 + 2);
    commitEntry(group, moved);
    isolateMinority(group);
    moved.restartProcess(new SimulatedDisk());
    commitEntry(group, moved);
  }

  @Test
  void recoversOnNewMachineAfterStatement() {
    SimulatedGroup group = startGroup(6);
    isolateMinority(group);
    group.getMember(0).crashProcess();
    SimulatedMember replacement = replaceMachine(group, group.getMember(0));
    requireWaiting(group, List.of(replacement), ADVICE);
    assertThat(replacement.replicator.getStatus().recovery().isAwaitingOnlyProcess()).isTrue();

    attestMembers(List.of(replacement), OperatorStatement.OnlyProcess::new);
    commitEntry(group, replacement);
    replacement.restartProcess();
    commitEntry(group, replacement);
  }

  @Test
  void recoversOnNewMachineByProxies() {
    SimulatedGroup group = startGroup(6);
    isolateMinority(group);
    group.getMember(0).replicator.startHandover();
    group.runFor(2 * SECOND_MICROS);
    group.getMember(0).crashProcess();

    commitEntry(group, replaceMachine(group, group.getMember(0)));
  }

  @Test
  void waitsOnEarlierMachineAlsoAfterAllPeersHaveRebooted() {
    SimulatedGroup group = startGroup(6);
    SimulatedMember earlier = group.getMember(0);
    earlier.crashProcess();
    SimulatedMember replacement = replaceMachine(group, earlier);
    commitEntry(group, replacement);
    group.members.forEach(SimulatedMember::crashProcess);
    List<SimulatedMember> peers = List.copyOf(group.members.subList(1, 6));
    peers.forEach(SimulatedMember::startProcess);
    commitEntry(group, group.getMember(1));
    group.runFor(SECOND_MICROS);
    isolateMinority(group);

    group.members.set(0, earlier);
    earlier.startProcess();
    requireWaiting(group, List.of(earlier), ADVICE);
  }

  @Test
  void recoversFirstIncarnationWithoutMarker() {
    SimulatedGroup group = new SimulatedGroup(6, 1);
    List<SimulatedMember> founders = group.members.subList(1, 5);
    founders.forEach(SimulatedMember::startProcess);
    attestMembers(founders, OperatorStatement.NewGroup::new);
    commitEntry(group, group.getMember(1));
    group.runFor(SECOND_MICROS);
    isolateMinority(group);

    group.getMember(0).startProcess();
    commitEntry(group, group.getMember(0));
  }

  /** Expects the known issue attestation-exempts-new-machine. */
  @Test
  void recoversOnNewMachineBesideVotersThatWereOnceAttested() {
    SimulatedGroup group = new SimulatedGroup(6, 1);
    List<SimulatedMember> founders = group.members.subList(0, 4);
    founders.forEach(SimulatedMember::startProcess);
    attestMembers(founders, OperatorStatement.NewGroup::new);
    commitEntry(group, group.getMember(0));
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    isolateMinority(group);
    group.getMember(0).crashProcess();

    commitEntry(group, replaceMachine(group, group.getMember(0)));
  }

  /** Expects the known issue earlier-process-counts-as-intact-disk. */
  @ParameterizedTest
  @ValueSource(ints = {3, 4})
  void losesEntryIfEarlierProcessMeetsStoppedMemberAndEmptyDisk(int memberCount) {
    SimulatedGroup group = startGroup(memberCount);
    SimulatedMember earlier = group.getMember(0);
    RecoverySteps.crashAndSuspend(group, List.of(group.members.getLast()));
    earlier.pauseProcess(1_000 * SECOND_MICROS);
    SimulatedMember replacement = replaceMachine(group, earlier);
    commitEntry(group, replacement);
    replacement.crashProcess();
    group.getMember(1).crashProcess();
    group.getMember(1).replaceDisk(new SimulatedDisk());
    if (memberCount == 4) {
      group.network.isolateMember(2, true, true);
    }
    group.runFor(SECOND_MICROS / 2);

    group.members.set(0, earlier);
    earlier.endPause();
    group.startAllMembers();
    assertThatThrownBy(() -> group.runFor(8 * SECOND_MICROS))
        .hasMessageStartingWith("watermark superset is violated");
  }

  @Test
  void keepsMarkersOfVersion5AfterFinalization() {
    SimulatedGroup group = new SimulatedGroup(6, 1);
    group.isVersion6Active = false;
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    isolateMinority(group);
    SimulatedMember earlier = group.getMember(0);
    earlier.crashProcess();
    SimulatedMember replacement = replaceMachine(group, earlier);
    commitEntry(group, replacement);

    group.isVersion6Active = true;
    group.runFor(SECOND_MICROS);
    replacement.restartProcess();
    commitEntry(group, replacement);
    replacement.crashProcess();
    group.members.set(0, earlier);
    earlier.startProcess();
    requireWaiting(group, List.of(earlier), ADVICE);
  }

  private static SimulatedGroup startGroup(int memberCount) {
    SimulatedGroup group = new SimulatedGroup(memberCount, 1);
    group.flushIntervalMicros = 10_000;
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    return group;
  }

  /** Leaves member 0 with f + 1 peers. */
  private static void isolateMinority(SimulatedGroup group) {
    isolateMembers(group, (group.members.size() - 1) / 2 + 2);
  }

  private static void isolateMembers(SimulatedGroup group, int firstIndex) {
    for (int index = firstIndex; index < group.members.size(); index++) {
      group.network.isolateMember(index, true, true);
    }
  }
}
