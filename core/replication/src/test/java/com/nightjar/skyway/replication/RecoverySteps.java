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

  /** Crashes {@code stopped}, and waits until every other member holds their proxies. */
  static void crashAndSuspend(SimulatedGroup group, List<SimulatedMember> stopped) {
    stopped.forEach(SimulatedMember::crashProcess);
    handOverAndRestart(
        group, group.members.stream().filter(SimulatedMember::isRunning).skip(1).toList());
  }

  /** Restarts {@code leaving} as SIGTERM does, which suspends silent members if few voters stay. */
  static void handOverAndRestart(SimulatedGroup group, List<SimulatedMember> leaving) {
    leaving.forEach(member -> member.runTask(() -> member.replicator.startHandover()));
    group.runFor(2 * SECOND_MICROS);
    leaving.forEach(SimulatedMember::restartProcess);
    group.runFor(2 * SECOND_MICROS);
  }

  static void attestMembers(
      List<SimulatedMember> members, LongFunction<OperatorStatement> createStatement) {
    assertThat(members).allMatch(member -> member.attestMember(createStatement));
  }

  static SimulatedDisk copyDisk(SimulatedMember member) {
    return member.disk.copyWithStore(member.disk);
  }
}
