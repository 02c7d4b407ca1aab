package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.attestMembers;
import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.copyDisk;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A bare majority founds a group, and loses disks before the other members have joined. */
class UnusedDiskTest {
  @ParameterizedTest
  @CsvSource({"3, 1", "5, 1", "5, 2", "12, 2", "12, 5"})
  void continuesIfNoWitnessKnowsEarlierIncarnation(int memberCount, int erasedCount) {
    SimulatedGroup group = foundGroup(memberCount, 1);
    eraseDisks(group.members.subList(0, erasedCount));
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void waitsBeforeVersion6() {
    SimulatedGroup group = foundGroup(3, 1);
    group.isVersion6Active = false;
    eraseDisks(group.members.subList(0, 1));
    group.startAllMembers();
    requireWaiting(group, List.of(group.getMember(2)), "waiting with an unused disk: m2");
  }

  /**
   * The known issue unused-disk-needs-attestation. Member 1 answers a process of member 2, and
   * cannot know whether that process then votes and commits with member 0.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsIfWitnessHasAnsweredEarlierIncarnation(boolean hasHiddenCommit) {
    SimulatedGroup group = foundGroup(3, 1);
    SimulatedMember erased = group.getMember(0);
    SimulatedMember unused = group.getMember(2);
    group.network.isolateMember(erased.index, true, true);
    unused.startProcess();
    group.runFor(2 * SECOND_MICROS);
    SimulatedDisk copy = copyDisk(unused);
    group.network.healLinks();
    group.network.isolateMember(1, true, true);
    if (hasHiddenCommit) {
      commitEntry(group, unused);
    }
    eraseDisks(List.of(erased));
    unused.crashProcess();
    group.runFor(SECOND_MICROS);
    group.network.healLinks();
    unused.replaceDisk(copy);
    group.startAllMembers();

    requireWaiting(group, List.of(erased, unused), "waiting with an unused disk: m2");
    attestMembers(List.of(unused), OperatorStatement.CurrentDisk::new);
    if (hasHiddenCommit) {
      assertThatThrownBy(group::verifyConvergence).hasMessageContaining("is violated");
    } else {
      group.verifyConvergence();
    }
  }

  /**
   * The other members join while some founders are cut off. They then get copies of their unused
   * disks, and the founders that they committed with are erased. So over f disks are bad.
   */
  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 12})
  void losesNoEntryToCopiesOfUnusedDisks(int memberCount) {
    int majority = memberCount / 2 + 1;
    for (long seed = 0; seed < (memberCount == 12 ? 5 : 30); seed++) {
      SimulatedGroup group = foundGroup(memberCount, seed);
      List<SimulatedMember> founders = new ArrayList<>(group.members.subList(0, majority));
      Collections.shuffle(founders, group.random);
      int erasedCount = 2 * majority - memberCount;
      List<SimulatedMember> isolated = founders.subList(erasedCount, majority);
      List<SimulatedMember> late = group.members.subList(majority, memberCount);

      // Of an even group, one founder need not learn of the late members.
      if (memberCount % 2 == 0 && group.random.nextBoolean()) {
        group.network.isolateMember(isolated.getFirst().index, true, true);
      }
      Map<SimulatedMember, SimulatedDisk> copies = new HashMap<>();
      for (SimulatedMember member : late) {
        member.startProcess();
        group.runFor(group.random.nextLong(20_000));
        copies.put(member, copyDisk(member));
      }
      group.waitUntil(
          "the late members vote",
          10 * SECOND_MICROS,
          () -> late.stream().allMatch(SimulatedMember::isVoting));
      isolated.forEach(member -> group.network.isolateMember(member.index, true, true));
      commitEntry(group, late.getFirst());

      eraseDisks(founders.subList(0, erasedCount));
      late.forEach(SimulatedMember::crashProcess);
      late.forEach(member -> member.replaceDisk(copies.get(member)));
      group.runFor(SECOND_MICROS);
      group.network.healLinks();
      group.startAllMembers();
      group.runFor(4 * SECOND_MICROS);
    }
  }

  private static void eraseDisks(List<SimulatedMember> members) {
    for (SimulatedMember member : members) {
      member.crashProcess();
      member.replaceDisk(new SimulatedDisk());
    }
  }

  private static SimulatedGroup foundGroup(int memberCount, long seed) {
    SimulatedGroup group = new SimulatedGroup(memberCount, seed);
    group.flushIntervalMicros = 10_000;
    group.members.forEach(member -> member.disk.isUnused = true);
    List<SimulatedMember> founders = group.members.subList(0, memberCount / 2 + 1);
    founders.forEach(SimulatedMember::startProcess);
    group.runFor(SECOND_MICROS);
    attestMembers(founders, OperatorStatement.NewGroup::new);
    commitEntry(group, founders.getFirst());
    group.appendIntervalMicros = 50_000;
    group.waitUntilAllCanAppend();
    return group;
  }
}
