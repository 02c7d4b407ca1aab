package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.attestMembers;
import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.crashAndSuspend;
import static com.nightjar.skyway.replication.RecoverySteps.moveMember;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Long pauses, during which a member may move to another machine. All times are simulated. */
class PauseTest extends ClusterVersionsTest {
  private static final long PAUSE_MICROS = 30 * SECOND_MICROS;

  /** The earlier process holds the proxy of member 2, or else finds it absent. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void earlierProcessFormsNoMajorityAfterItsMemberWasMovedAndAttested(boolean holdsProxy) {
    SimulatedGroup group = startGroup(3);
    SimulatedMember earlier = group.getMember(0);
    SimulatedMember stopped = group.getMember(1);
    SimulatedMember returned = group.getMember(2);
    if (holdsProxy) {
      crashAndSuspend(group, List.of(returned));
    } else {
      returned.crashProcess();
      group.runFor(31 * SECOND_MICROS);
    }
    stopped.crashProcess();
    earlier.pauseProcess(PAUSE_MICROS);

    SimulatedMember moved = moveMember(group, earlier);
    returned.startProcess();
    group.runFor(12 * SECOND_MICROS);
    attestMembers(List.of(moved, returned), OperatorStatement.CurrentDisk::new);
    commitEntry(group, moved);
    moved.crashProcess();
    returned.crashProcess();
    group.runFor(SECOND_MICROS);

    group.members.set(0, earlier);
    stopped.startProcess();
    group.runFor(PAUSE_MICROS);
    requireWaiting(group, List.of(earlier, stopped), "missing: m2");

    returned.startProcess();
    group.verifyConvergence();
  }

  @Test
  void attestationTakesEffectOnlyOnceEarlierProcessWouldDetectItsPause() {
    SimulatedGroup group = startGroup(3);
    group.getMember(1).crashProcess();
    group.getMember(0).pauseProcess(100 * PAUSE_MICROS);
    SimulatedMember moved = moveMember(group, group.getMember(0));
    group.runFor(SECOND_MICROS);
    attestMembers(List.of(moved), OperatorStatement.CurrentDisk::new);
    group.runFor(8 * SECOND_MICROS);
    assertThat(moved.isVoting()).isFalse();
    group.verifyConvergence();
  }

  @ParameterizedTest
  @CsvSource({"3, 1, 1", "4, 1, 2", "5, 2, 2", "12, 5, 6", "1, 0, 1", "3, 0, 3", "12, 1, 11"})
  void continuesWithoutOperatorBesideVoterOrEnoughDisks(
      int memberCount, int crashedCount, int pausedCount) {
    SimulatedGroup group = startGroup(memberCount);
    group.members.reversed().subList(0, crashedCount).forEach(SimulatedMember::crashProcess);
    group.members.subList(0, pausedCount).forEach(member -> member.pauseProcess(PAUSE_MICROS));
    group.runFor(PAUSE_MICROS + SECOND_MICROS);
    assertThat(group.members.subList(0, pausedCount)).allMatch(SimulatedMember::isVoting);
    group.verifyConvergence();
  }

  @Test
  void whollyPausedMajorityContinuesWithoutOperator() {
    SimulatedGroup group = startGroup(3);
    group.getMember(2).crashProcess();
    List<SimulatedMember> paused = group.members.subList(0, 2);
    paused.forEach(member -> member.pauseProcess(PAUSE_MICROS));
    group.runFor(PAUSE_MICROS);
    group.verifyConvergence();
  }

  /** The two voters are no majority, so they could not acquire the proxies again. */
  @Test
  void keepsProxiesThroughPauseBesideVoter() {
    SimulatedGroup group = startGroup(5);
    crashAndSuspend(group, group.members.subList(3, 5));
    SimulatedMember rebooted = group.getMember(2);
    rebooted.hasRebooted = () -> true;
    rebooted.crashProcess();
    for (SimulatedMember voter : group.members.subList(0, 2)) {
      voter.pauseProcess(PAUSE_MICROS);
      group.runFor(PAUSE_MICROS + SECOND_MICROS);
    }
    rebooted.startProcess();
    group.verifyConvergence();
  }

  @Test
  void lastVoterThatPausedBesideRestartContinuesOnceAttested() {
    SimulatedGroup group = startGroup(3);
    crashAndSuspend(group, List.of(group.getMember(2)));
    group.getMember(0).pauseProcess(PAUSE_MICROS);
    group.getMember(1).restartProcess();
    group.runFor(PAUSE_MICROS);
    List<SimulatedMember> waiting = group.members.subList(0, 2);
    requireWaiting(
        group,
        waiting,
        "waiting after a pause: m0; waiting with data: m1",
        "skyway cluster attest");
    attestMembers(waiting, OperatorStatement.CurrentDisk::new);
    group.verifyConvergence();
  }

  @Test
  void whollyPausedMajorityLearnsOfItsMoveBeforeItVotes() {
    SimulatedGroup group = startGroup(3);
    SimulatedMember remaining = group.getMember(2);
    List<SimulatedMember> earlier = List.copyOf(group.members.subList(0, 2));
    earlier.forEach(member -> member.pauseProcess(PAUSE_MICROS));
    long pauseEndMicros = group.getNowMicros() + PAUSE_MICROS;
    List<SimulatedMember> moved =
        earlier.stream().map(member -> moveMember(group, member)).toList();
    commitEntry(group, moved.getFirst());
    group.runFor(SECOND_MICROS);
    moved.forEach(SimulatedMember::crashProcess);
    group.network.isolateMember(remaining.index, true, true);
    group.runFor(SECOND_MICROS);

    earlier.forEach(member -> group.members.set(member.index, member));
    group.runFor(pauseEndMicros + SECOND_MICROS - group.getNowMicros());
    assertThat(earlier).noneMatch(SimulatedMember::isVoting);
    earlier.getLast().crashProcess();
    group.network.healLinks();
    requireWaiting(group, earlier.subList(0, 1), "missing: m1");
  }

  @Override
  SimulatedGroup startGroup(int memberCount) {
    SimulatedGroup group = super.startGroup(memberCount);
    group.members.forEach(member -> member.hasRebooted = () -> false);
    return group;
  }
}
