package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.replaceMachine;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/**
 * A random schedule without an attestation. Members recover on new machines from the fewest voters,
 * and commit an entry. Their earlier machines then return beside the voters that were cut off and
 * beside erased members. At most f disks are old or empty.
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

  /** {@code interruptProcess} ends or pauses a process, for at least {@code interruptionMicros}. */
  void runSchedule(Consumer<SimulatedMember> interruptProcess, long interruptionMicros) {
    group.flushIntervalMicros = 10_000;
    group.appendIntervalMicros = 50_000;
    group.members.forEach(member -> member.hasRebooted = () -> false);
    group.startAllMembers();
    group.waitUntilAllCanAppend();
    group.runFor(SECOND_MICROS);

    remote.forEach(member -> group.network.isolateMember(member.index, true, true));
    List<SimulatedMember> replacements = new ArrayList<>();
    for (SimulatedMember member : earlier) {
      interruptProcess.accept(member);
      replacements.add(replaceMachine(group, member));
      commitEntry(group, replacements.getLast());
    }
    group.runFor(interruptionMicros);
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
