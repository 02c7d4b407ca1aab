package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.attestMembers;
import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.copyDisk;
import static com.nightjar.skyway.replication.RecoverySteps.replaceMachine;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * A random schedule without an attested disk. Members start on other machines beside the fewest
 * voters, and commit an entry if they recover. Their earlier machines then return beside the voters
 * that were cut off and beside erased members. At most f disks are old or empty.
 */
final class ReplacementSchedule {
  private final SimulatedGroup group;
  private final List<SimulatedMember> earlier;
  private final List<SimulatedMember> erased;
  private final List<SimulatedMember> holders;
  private final List<SimulatedMember> remote;

  ReplacementSchedule(SimulatedGroup group) {
    this.group = group;
    List<SimulatedMember> members = new ArrayList<>(group.members);
    Collections.shuffle(members, group.random);
    int faultLimit = (members.size() - 1) / 2;
    int earlierCount = 1 + group.random.nextInt(faultLimit - 1);
    int damagedCount = group.random.nextInt(earlierCount + 1, faultLimit + 1);
    earlier = members.subList(0, earlierCount);
    erased = members.subList(earlierCount, damagedCount);
    holders = members.subList(damagedCount, faultLimit + 2);
    remote = members.subList(faultLimit + 2, members.size());
  }

  /**
   * {@code interruptProcess} ends or pauses a process, for at least {@link
   * Resumption#MAX_PAUSE_MICROS}. The operator states that it is stopped.
   */
  void runWithStatements(Consumer<SimulatedMember> interruptProcess) {
    startGroup();
    remote.forEach(member -> group.network.isolateMember(member.index, true, true));
    List<SimulatedMember> replacements = new ArrayList<>();
    for (SimulatedMember member : earlier) {
      interruptProcess.accept(member);
      replacements.add(replaceMachine(group, member));
      group.runFor(SECOND_MICROS);
      attestMembers(List.of(replacements.getLast()), OperatorStatement.OnlyProcess::new);
      commitEntry(group, replacements.getLast());
    }
    group.runFor(Resumption.MAX_PAUSE_MICROS);
    returnEarlierMachines(replacements);
  }

  /**
   * The earlier processes keep voting, as behind a partition. A replacement has an empty disk, a
   * copy of the disk, or the disk and the marker with which its machine once ran the member.
   */
  void runWithVotingProcesses() {
    startGroup();
    List<SimulatedMember> replacements = new ArrayList<>();
    for (int index = 0; index < earlier.size(); index++) {
      SimulatedMember member = earlier.get(index);
      if (group.random.nextBoolean()) {
        replacements.add(new SimulatedMember(group, member.index));
        replacements.getLast().disk =
            group.random.nextBoolean() ? new SimulatedDisk() : copyDisk(member);
      } else {
        member.crashProcess();
        member.hasRebooted = group.random::nextBoolean;
        replacements.add(member);
        earlier.set(index, replaceMachine(group, member));
        group.waitUntilAllCanAppend();
      }
    }

    remote.forEach(member -> group.network.isolateMember(member.index, true, true));
    long[] pausedAtMicros = new long[earlier.size()];
    for (int index = 0; index < earlier.size(); index++) {
      SimulatedMember replacement = replacements.get(index);
      pausedAtMicros[index] = group.getNowMicros();
      earlier.get(index).pauseProcess(1_000 * SECOND_MICROS);
      group.members.set(replacement.index, replacement);
      startWithFailures(replacement);
      group.runFor(4 * SECOND_MICROS);
      if (group.members.size() % 2 == 1 || replacement.isVoting()) {
        commitEntry(group, replacement);
      }
    }
    // A process whose clock has stopped too detects no pause.
    for (int index = 0; index < earlier.size(); index++) {
      earlier.get(index).monotonicErrorMicros -= group.getNowMicros() - pausedAtMicros[index];
    }
    returnEarlierMachines(replacements);
  }

  /** Starts that no peer hears can raise the incarnation above every one that the peers know. */
  private void startWithFailures(SimulatedMember member) {
    group.network.isolateMember(member.index, true, true);
    for (int count = group.random.nextInt(4); count > 0; count--) {
      member.startProcess();
      group.runFor(SECOND_MICROS / 10);
      member.crashProcess();
    }
    group.network.healLinks();
    remote.forEach(peer -> group.network.isolateMember(peer.index, true, true));
    member.startProcess();
  }

  private void startGroup() {
    group.flushIntervalMicros = 10_000;
    group.appendIntervalMicros = 50_000;
    group.members.forEach(member -> member.hasRebooted = () -> false);
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    group.runFor(SECOND_MICROS);
  }

  private void returnEarlierMachines(List<SimulatedMember> replacements) {
    replacements.forEach(SimulatedMember::crashProcess);
    erased.forEach(SimulatedMember::crashProcess);
    erased.forEach(member -> member.replaceDisk(new SimulatedDisk()));
    group.network.healLinks();
    holders.forEach(member -> group.network.isolateMember(member.index, true, true));
    // The frames in flight would supersede the earlier processes.
    group.runFor(SECOND_MICROS / 2);

    earlier.forEach(member -> group.members.set(member.index, member));
    earlier.forEach(SimulatedMember::endPause);
    group.startAllMembers();
    group.runFor(8 * SECOND_MICROS);

    group.network.healLinks();
    group.verifyConvergence();
  }
}
