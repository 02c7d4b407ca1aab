package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.LongFunction;

/** The steps that the schedules of recovery share. */
final class RecoverySteps {
  private RecoverySteps() {}

  /** Requires that none of {@code waiting} votes, and that each reports {@code expectedTexts}. */
  static void requireWaiting(
      SimulatedGroup group, List<SimulatedMember> waiting, String... expectedTexts) {
    group.runFor(4 * SECOND_MICROS);
    for (SimulatedMember member : waiting) {
      assertThat(member.isVoting()).isFalse();
      assertThat(member.replicator.getStatus().recoveryDetail()).contains(expectedTexts);
    }
  }

  static SimulatedEntry commitEntry(SimulatedGroup group, SimulatedMember member) {
    group.waitUntil("the member can append", 10 * SECOND_MICROS, member::canAppend);
    SimulatedEntry entry = member.appendEntry(0, group.payloadBytes);
    group.waitUntil(
        "the entry commits", 10 * SECOND_MICROS, () -> group.checker.isCommitted(entry));
    return entry;
  }

  /** Crashes {@code stopped}, whose ports then refuse connections, and waits for their proxies. */
  static void crashAndSuspend(SimulatedGroup group, List<SimulatedMember> stopped) {
    stopped.forEach(SimulatedMember::crashProcess);
    group.runFor(SECOND_MICROS / 2);
    reportRefusedConnections(group);
    group.runFor(2 * SECOND_MICROS);
  }

  static void reportRefusedConnections(SimulatedGroup group) {
    for (SimulatedMember member : group.members) {
      group.members.stream()
          .filter(peer -> !peer.isRunning())
          .forEach(
              peer -> member.runTask(() -> member.replicator.handleRefusedConnection(peer.index)));
    }
  }

  static void attestMembers(
      List<SimulatedMember> members, LongFunction<OperatorStatement> createStatement) {
    assertThat(members).allMatch(member -> member.attestMember(createStatement));
  }

  /** Starts the member on a new machine with a current copy of its disk, which gets its frames. */
  static SimulatedMember moveMember(SimulatedGroup group, SimulatedMember earlier) {
    SimulatedMember moved = new SimulatedMember(group, earlier.index);
    moved.disk = copyDisk(earlier);
    group.members.set(earlier.index, moved);
    moved.startProcess();
    return moved;
  }

  /** Starts the member on a new machine with an empty disk, which gets its frames. */
  static SimulatedMember replaceMachine(SimulatedGroup group, SimulatedMember earlier) {
    SimulatedMember replacement = new SimulatedMember(group, earlier.index);
    group.members.set(earlier.index, replacement);
    replacement.startProcess();
    return replacement;
  }

  static SimulatedDisk copyDisk(SimulatedMember member) {
    return member.disk.copyWithStore(member.disk);
  }
}
