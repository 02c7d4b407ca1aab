package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.moveMember;
import static com.nightjar.skyway.replication.RecoverySteps.replaceMachine;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * The random schedule that a {@link Resumption} must survive. Up to f members of a bare majority
 * move to new machines, and that majority is attested and commits an entry. Their earlier machines
 * then return beside the missing members, all with valid restart records and without that entry.
 */
final class MoveSchedule {
  private final SimulatedGroup group;
  private final SplittableRandom random;
  private final List<SimulatedMember> earlier;
  private final List<SimulatedMember> unmoved;
  private final List<SimulatedMember> missing;

  /** In an even group, a member with a new machine and an empty disk can complete the majority. */
  private final List<SimulatedMember> replaced;

  MoveSchedule(SimulatedGroup group) {
    this.group = group;
    random = group.random;
    List<SimulatedMember> members = new ArrayList<>(group.members);
    Collections.shuffle(members, random);
    int majority = members.size() / 2 + 1;
    int faultLimit = members.size() - majority;
    int replacedCount = members.size() % 2 == 0 ? random.nextInt(2) : 0;
    int movedCount = 1 + random.nextInt(faultLimit - replacedCount);
    earlier = members.subList(0, movedCount);
    unmoved = members.subList(movedCount, majority - replacedCount);
    replaced = members.subList(majority - replacedCount, majority);
    missing = members.subList(majority - replacedCount, members.size());
  }

  void runSchedule() {
    group.flushIntervalMicros = 10_000;
    group.appendIntervalMicros = 50_000;
    group.members.forEach(member -> member.hasRebooted = () -> false);
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    restartSomeMembers(group.members);
    group.runFor(random.nextLong(4 * SECOND_MICROS));

    List<SimulatedMember> moved = new ArrayList<>(moveMembers());
    attestAndCommit(moved);
    moved.forEach(SimulatedMember::crashProcess);
    returnEarlierMachines();

    earlier.forEach(SimulatedMember::crashProcess);
    replaced.forEach(SimulatedMember::crashProcess);
    moved.forEach(member -> group.members.set(member.index, member));
    group.network.healLinks();
    group.startAllMembers();
    group.verifyConvergence();
  }

  private List<SimulatedMember> moveMembers() {
    missing.forEach(member -> group.network.isolateMember(member.index, true, true));
    for (SimulatedMember member : earlier) {
      if (random.nextBoolean()) {
        member.crashProcess();
      } else {
        member.pauseProcess(1_000 * SECOND_MICROS);
      }
    }
    restartSomeMembers(unmoved);
    return earlier.stream().map(member -> moveMember(group, member)).toList();
  }

  /** The missing members stop only at the statement, so they can still be continuous later. */
  private void attestAndCommit(List<SimulatedMember> moved) {
    group.runFor(SECOND_MICROS + random.nextLong(12 * SECOND_MICROS));
    missing.forEach(SimulatedMember::crashProcess);
    for (SimulatedMember member : group.members) {
      if (member.isRunning() && !member.isVoting()) {
        member.attestMember(OperatorStatement.CurrentDisk::new);
      }
    }
    for (SimulatedMember member : replaced) {
      group.network.healLinks();
      moved.add(replaceMachine(group, member));
    }
    group.waitUntilAllCanAppend();
    commitEntry(group, moved.getFirst());
  }

  private void returnEarlierMachines() {
    unmoved.forEach(SimulatedMember::crashProcess);
    // The frames in flight would supersede the earlier processes.
    group.runFor(SECOND_MICROS / 2);
    group.network.healLinks();
    List<SimulatedMember> returning = new ArrayList<>(earlier);
    returning.addAll(missing);
    returning.forEach(member -> group.members.set(member.index, member));
    for (SimulatedMember member : returning) {
      if (member.isRunning()) {
        member.endPause();
      } else {
        member.startProcess();
      }
    }
    for (int round = 0; round < 2; round++) {
      group.runFor(random.nextLong(SECOND_MICROS, 5 * SECOND_MICROS));
      restartSomeMembers(returning);
    }
    group.runFor(5 * SECOND_MICROS);
  }

  private void restartSomeMembers(List<SimulatedMember> members) {
    members.stream().filter(_ -> random.nextBoolean()).forEach(SimulatedMember::restartProcess);
  }
}
