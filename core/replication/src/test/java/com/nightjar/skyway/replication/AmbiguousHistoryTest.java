package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.attestMembers;
import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.copyDisk;
import static com.nightjar.skyway.replication.RecoverySteps.crashAndSuspend;
import static com.nightjar.skyway.replication.RecoverySteps.moveMember;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The waits of the known issue majority-waits-for-attestation. Each test has two histories that
 * leave members 0 and 1 with the same state. If they continue, one history loses an entry.
 */
class AmbiguousHistoryTest {
  /** The time in which the histories differ. Members 0 and 1 observe nothing of it. */
  private static final long HIDDEN_MICROS = 20 * SECOND_MICROS;

  private record MemberView(
      long lastSequence,
      ByteBuffer lastRecord,
      long storedPosition,
      RestartRecord record,
      boolean isRunning) {}

  /** Member 1 may have committed with member 2, and then got an old copy of its disk. */
  @Test
  void rebootedMemberCannotProveThatItsDiskIsCurrent() {
    compareHistories(
        (group, hasHiddenCommit) -> {
          SimulatedMember rebooted = group.getMember(1);
          group.network.isolateMember(0, true, true);
          rebooted.crashProcess();
          SimulatedDisk disk = copyDisk(rebooted);
          runHidden(
              group,
              hasHiddenCommit,
              () -> {
                rebooted.startProcess();
                commitEntry(group, rebooted);
                rebooted.crashProcess();
              });
          rebooted.restartRecord = RestartRecord.NONE;
          rebooted.disk = disk;
        },
        AmbiguousHistoryTest::attestAndConverge);
  }

  /** Member 0 may have been moved, and attested together with member 2. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void interruptedMemberCannotProveThatNoOtherMachineReplacedIt(boolean isPaused) {
    compareHistories(
        (group, hasHiddenCommit) -> {
          SimulatedMember earlier = group.getMember(0);
          group.getMember(1).crashProcess();
          if (isPaused) {
            earlier.pauseProcess(HIDDEN_MICROS);
          } else {
            earlier.crashProcess();
          }
          runHidden(
              group,
              hasHiddenCommit,
              () -> {
                SimulatedMember moved = moveMember(group, earlier);
                group.runFor(11 * SECOND_MICROS);
                attestMembers(List.of(moved), OperatorStatement.CurrentDisk::new);
                commitEntry(group, moved);
                moved.crashProcess();
              });
          group.members.set(0, earlier);
        },
        AmbiguousHistoryTest::attestAndConverge);
  }

  /**
   * Member 0 holds the proxy of member 2 and is cut off, and member 1 loses its disk. If the
   * suspended member could complete a majority before that, the proxy would hide its commit.
   */
  @Test
  void holderOfProxyCannotKnowThatSuspendedMemberHasContinued() {
    compareHistories(
        (group, hasHiddenCommit) -> {
          List<SimulatedMember> suspended = List.of(group.getMember(2));
          crashAndSuspend(group, suspended);
          group.network.isolateMember(0, true, true);
          runHidden(
              group,
              hasHiddenCommit,
              () -> {
                group.startAllMembers();
                requireWaiting(group, suspended, "voting: m1", "skyway cluster attest");
                attestMembers(suspended, OperatorStatement.CurrentDisk::new);
                group.runFor(7 * SECOND_MICROS);
                commitEntry(group, group.getMember(1));
              });
          group.getMember(1).crashProcess();
          group.getMember(1).restartRecord = RestartRecord.NONE;
          group.getMember(1).replaceDisk(new SimulatedDisk());
        },
        SimulatedGroup::verifyConvergence);
  }

  private static void compareHistories(
      BiConsumer<SimulatedGroup, Boolean> applyHistory, Consumer<SimulatedGroup> continueGroup) {
    SimulatedGroup harmless = runHistory(applyHistory, false);
    SimulatedGroup harmful = runHistory(applyHistory, true);
    assertThat(listViews(harmful)).isEqualTo(listViews(harmless));

    continueGroup.accept(reconnectMajority(harmless));
    assertThatThrownBy(() -> continueGroup.accept(reconnectMajority(harmful)))
        .hasMessageStartingWith("watermark superset is violated");
  }

  private static SimulatedGroup runHistory(
      BiConsumer<SimulatedGroup, Boolean> applyHistory, boolean hasHiddenCommit) {
    SimulatedGroup group = SimulatedGroup.startGroup(3);
    group.members.forEach(member -> member.hasRebooted = () -> false);
    applyHistory.accept(group, hasHiddenCommit);
    return group;
  }

  private static void runHidden(SimulatedGroup group, boolean hasHiddenCommit, Runnable commit) {
    long endMicros = group.getNowMicros() + HIDDEN_MICROS - 1;
    group.appendIntervalMicros = 0;
    if (hasHiddenCommit) {
      commit.run();
    }
    group.getMember(2).crashProcess();
    group.runFor(endMicros - group.getNowMicros());
  }

  private static List<MemberView> listViews(SimulatedGroup group) {
    return group.members.subList(0, 2).stream()
        .map(member ->
            new MemberView(
                member.disk.getLastSequence(),
                ByteBuffer.wrap(
                    member.disk.records.isEmpty()
                        ? new byte[0]
                        : member.disk.records.getLast().bytes()),
                member.disk.storedPosition,
                member.restartRecord,
                member.isRunning()))
        .toList();
  }

  private static SimulatedGroup reconnectMajority(SimulatedGroup group) {
    group.network.healLinks();
    group.members.subList(0, 2).stream()
        .filter(member -> !member.isRunning())
        .forEach(SimulatedMember::startProcess);
    return group;
  }

  private static void attestAndConverge(SimulatedGroup group) {
    group.runFor(40 * SECOND_MICROS);
    List<SimulatedMember> waiting =
        group.members.subList(0, 2).stream().filter(member -> !member.isVoting()).toList();
    assertThat(waiting).isNotEmpty();
    requireWaiting(group, waiting, "skyway cluster attest");
    attestMembers(waiting, OperatorStatement.CurrentDisk::new);
    group.verifyConvergence();
  }
}
