package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.attestMembers;
import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.crashAndSuspend;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Restarts while a minority is down. All times are simulated. */
class SuspensionTest extends ClusterVersionsTest {
  @ParameterizedTest
  @CsvSource({"3, 1, 1", "5, 2, 1", "5, 1, 2", "5, 2, 2", "12, 5, 2", "12, 2, 5", "12, 5, 5"})
  void resumesByProxyWithIntactOldAndEmptyDisks(
      int memberCount, int missingCount, int restartCount) {
    SimulatedGroup group = startGroup(memberCount);
    List<SimulatedDisk> oldDisks = group.members.stream().map(RecoverySteps::copyDisk).toList();
    crashAndSuspend(group, group.members.subList(0, missingCount));
    List<SimulatedMember> restarted =
        group.members.subList(missingCount, missingCount + restartCount);
    restarted.forEach(SimulatedMember::restartProcess);
    group.verifyConvergence();
    restarted.forEach(member -> member.restartProcess(oldDisks.get(member.index)));
    group.verifyConvergence();
    restarted.forEach(member -> member.restartProcess(new SimulatedDisk()));
    group.verifyConvergence();
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void restartsEveryRemainingMemberInTurn() {
    SimulatedGroup group = startGroup(5);
    crashAndSuspend(group, group.members.subList(3, 5));
    for (SimulatedMember member : group.members.subList(0, 3)) {
      member.restartProcess();
      group.verifyConvergence();
    }
  }

  @Test
  void suspendsSilentMemberOnceItRefusesConnectionsAndLetsItRecoverWithoutRestart() {
    SimulatedGroup group = startGroup(3);
    SimulatedMember isolated = group.getMember(2);
    long incarnation = isolated.replicator.getStatus().incarnation();
    group.network.isolateMember(2, true, true);
    group.runFor(60 * SECOND_MICROS);
    assertThat(listSuspended(group.getMember(0))).isEmpty();
    reportRefusals(group, 2);
    assertThat(listSuspended(group.getMember(0))).containsExactly("m2");
    assertThat(listSuspended(isolated)).isEmpty();
    group.getMember(1).restartProcess();
    commitEntry(group, group.getMember(1));
    group.network.healLinks();
    group.verifyConvergence();
    assertThat(isolated.replicator.getStatus().incarnation()).isEqualTo(incarnation + 1);
    assertThat(listSuspended(group.getMember(0))).isEmpty();
  }

  @Test
  void suspendsNobodyAfterAllMembersPause() {
    SimulatedGroup group = startGroup(5);
    // A resumption takes the next incarnation, and a suspension would lead to a new counter.
    List<Long> expectedIncarnations =
        group.members.stream()
            .map(member -> member.replicator.getStatus().recovery().incarnation() + 1)
            .toList();
    group.members.forEach(member -> member.pauseProcess((35 + member.index) * SECOND_MICROS));
    group.runFor(41 * SECOND_MICROS);
    group.verifyConvergence();
    assertThat(group.members)
        .map(member -> member.replicator.getStatus().recovery().incarnation())
        .isEqualTo(expectedIncarnations);
  }

  @Test
  void suspendsSilentMemberWithinTwoSecondsOfHandover() {
    SimulatedGroup group = startGroup(3);
    group.getMember(2).crashProcess();
    group.runFor(SECOND_MICROS / 4);
    SimulatedMember leaving = group.getMember(1);
    leaving.replicator.startHandover();
    assertThat(leaving.replicator.getStatus().recovery().isAwaitingProxies()).isTrue();
    waitForProxies(group, leaving, 2 * SECOND_MICROS);
    leaving.restartProcess();
    group.verifyConvergence();
  }

  /** Each stall of the leaving member raises the lag that it allows its peers. */
  @ParameterizedTest
  @CsvSource({"0, 0", "3, 0", "3, 300000"})
  void awaitsProxyOfMemberThatFailedJustBeforeHandover(int stallCount, long failureAgeMicros) {
    SimulatedGroup group = startGroup(3);
    SimulatedMember leaving = group.getMember(1);
    for (int count = 0; count < stallCount; count++) {
      leaving.pauseProcess(700_000);
      group.runFor(1_700_000);
    }
    group.getMember(2).crashProcess();
    group.runFor(failureAgeMicros);

    leaving.replicator.startHandover();
    waitForProxies(group, leaving, 2 * SECOND_MICROS);

    assertThat(listSuspended(group.getMember(0))).containsExactly("m2");
    leaving.restartProcess();
    group.verifyConvergence();
  }

  @Test
  void awaitsOnlyOneRoundTripAtHandoverIfAllMembersRun() {
    SimulatedGroup group = startGroup(12);
    SimulatedMember leaving = group.getMember(1);

    leaving.replicator.startHandover();
    waitForProxies(group, leaving, 200_000);

    assertThat(listSuspended(group.getMember(0))).isEmpty();
  }

  @Test
  void dropsProxyAtRestartOfItsHolder() {
    SimulatedGroup group = startGroup(3);
    crashAndSuspend(group, List.of(group.getMember(2)));
    group.getMember(0).crashProcess();
    List<SimulatedMember> others = group.members.subList(1, 3);
    others.forEach(SimulatedMember::restartProcess);
    requireWaiting(group, others, "missing: m0");
    attestMembers(others, OperatorStatement.CurrentDisk::new);
    commitEntry(group, group.getMember(2));
    group.getMember(2).crashProcess();
    group.getMember(1).restartProcess(new SimulatedDisk());
    group.getMember(0).startProcess();
    requireWaiting(group, group.members.subList(0, 2), "empty: m1", "missing: m2");
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void waitsByProxyWhenMoreThanMinorityOfDisksIsEmpty() {
    SimulatedGroup group = startGroup(5);
    crashAndSuspend(group, List.of(group.getMember(4)));
    List<SimulatedMember> erased = group.members.subList(0, 3);
    erased.forEach(member -> member.restartProcess(new SimulatedDisk()));
    requireWaiting(group, erased, "voting: m3", "empty: m0, m1, m2", "suspended: m4");
  }

  /** Two such recoveries need not meet, so a forgotten vote could count. */
  @Test
  void doesNotCountProxiesAsVoters() {
    SimulatedGroup group = startGroup(7);
    crashAndSuspend(group, group.members.subList(5, 7));
    group.network.isBlocked[3][0] = true;
    group.network.isBlocked[4][0] = true;
    group.getMember(0).restartProcess(new SimulatedDisk());
    requireWaiting(group, List.of(group.getMember(0)), "suspended: m5, m6", "missing: m3, m4");
    group.network.isBlocked[0][1] = true;
    group.network.isBlocked[2][1] = true;
    group.getMember(1).restartProcess(new SimulatedDisk());
    requireWaiting(group, group.members.subList(0, 2), "suspended: m5, m6");
    group.network.healLinks();
    group.verifyConvergence();
  }

  @Test
  void doesNotLetSuspendedMemberCompleteSideOfTooFewVoters() {
    SimulatedGroup group = startGroup(3);
    group.network.isolateMember(2, true, true);
    group.runFor(30 * SECOND_MICROS);
    reportRefusals(group, 2);
    group.getMember(1).crashProcess();
    group.network.healLinks();
    requireWaiting(group, List.of(group.getMember(2)), "voting: m0", "skyway cluster attest");
    attestMembers(List.of(group.getMember(2)), OperatorStatement.CurrentDisk::new);
    group.verifyConvergence();
  }

  private static void waitForProxies(
      SimulatedGroup group, SimulatedMember leaving, long timeoutMicros) {
    group.waitUntil(
        "each member runs or has a proxy",
        timeoutMicros,
        () -> !leaving.replicator.getStatus().recovery().isAwaitingProxies());
  }

  private static void reportRefusals(SimulatedGroup group, int peer) {
    group.members.forEach(member -> member.replicator.handleRefusedConnection(peer));
    group.runFor(2 * SECOND_MICROS);
  }

  private static List<String> listSuspended(SimulatedMember member) {
    return member.replicator.getStatus().recovery().suspendedMembers();
  }
}
