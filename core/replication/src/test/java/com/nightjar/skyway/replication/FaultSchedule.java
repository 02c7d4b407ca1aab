package com.nightjar.skyway.replication;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/** Applies random faults to a group, staying within the fault model for lost disks. */
final class FaultSchedule {
  private enum Fault {
    CRASH,
    RESTART,
    START_ALL,
    POWER_LOSS,
    DISK_LOSS,
    MAJORITY_DISK_LOSS,
    REFUSED_CONNECTIONS,
    RESTART_WITH_MINORITY_DOWN,
    ATTESTATION,
    BACKUP,
    PAUSE,
    RECURRING_PAUSES,
    SILENT_OWNER,
    ISOLATE,
    ISOLATE_LEADER,
    PARTITION,
    BREAK_LINKS,
    UNRELIABLE_LINKS,
    HEAL,
    CLOCK_JUMP,
    SLOW_DISK,
    HANDOVER
  }

  private static final List<Fault> FAULTS_DURING_FENCE =
      List.of(
          Fault.RESTART,
          Fault.DISK_LOSS,
          Fault.POWER_LOSS,
          Fault.PAUSE,
          Fault.ISOLATE,
          Fault.BREAK_LINKS,
          Fault.HEAL);

  private final SimulatedGroup group;
  private final SplittableRandom random;
  private final int memberCount;
  private final List<Fault> enabledFaults = new ArrayList<>(List.of(Fault.START_ALL, Fault.HEAL));
  private final Map<Integer, SimulatedDisk> backups = new HashMap<>();

  /** Enables a random subset of the faults, so that rare combinations get enough time. */
  FaultSchedule(SimulatedGroup group) {
    this.group = group;
    this.random = group.random;
    this.memberCount = group.members.size();
    for (Fault fault : Fault.values()) {
      if (random.nextInt(fault == Fault.POWER_LOSS ? 4 : 2) == 0) {
        enabledFaults.add(fault);
      }
    }
  }

  void applyFaults(long durationMicros) {
    long endMicros = group.getNowMicros() + durationMicros;
    long maxGapMicros = 100_000L << random.nextInt(5);
    while (group.getNowMicros() < endMicros) {
      applyFault(enabledFaults.get(random.nextInt(enabledFaults.size())), selectMember());
      group.runFor(random.nextLong(maxGapMicros));
    }
  }

  void removeFaults() {
    group.network.healLinks();
    group.members.forEach(member -> member.syncMicros = 1_000);
    group.startAllMembers();
    // Every pause and handover ends within this time.
    group.runFor(3 * SimulatedGroup.SECOND_MICROS);
    group.startAllMembers();
  }

  private SimulatedMember selectMember() {
    return group.getMember(random.nextInt(memberCount));
  }

  private void applyFault(Fault fault, SimulatedMember member) {
    SimulatedNetwork network = group.network;
    switch (fault) {
      case CRASH -> member.crashProcess();
      case RESTART -> member.restartProcess();
      case START_ALL -> group.startAllMembers();
      case POWER_LOSS -> {
        group.members.forEach(SimulatedMember::crashProcess);
        group.startAllMembers();
      }
      case DISK_LOSS -> damageDisk(member);
      case MAJORITY_DISK_LOSS -> unmountMajorityOfDisks();
      case REFUSED_CONNECTIONS -> reportRefusedConnections();
      case RESTART_WITH_MINORITY_DOWN -> {
        for (int count = (memberCount - 1) / 2; count > 0; count--) {
          selectMember().crashProcess();
        }
        group.runFor(random.nextLong(SimulatedGroup.SECOND_MICROS));
        reportRefusedConnections();
        group.runFor(random.nextLong(2 * SimulatedGroup.SECOND_MICROS));
        damageDisk(member);
      }
      case ATTESTATION -> attestCurrentDisks();
      case BACKUP -> backups.put(member.index, member.disk.copyWithStore(member.disk));
      case PAUSE -> member.pauseProcess(random.nextLong(20_000L << random.nextInt(8)));
      case RECURRING_PAUSES -> pauseRepeatedly(member);
      case SILENT_OWNER -> silenceOwner(member);
      case ISOLATE -> isolateMember(member.index);
      case ISOLATE_LEADER -> {
        if (member.isRunning()) {
          isolateMember(member.replicator.getStatus().streams().getFirst().leader());
        }
      }
      case PARTITION -> partitionGroup();
      case BREAK_LINKS -> {
        for (int count = 0; count < memberCount; count++) {
          network.isBlocked[selectMember().index][selectMember().index] = true;
        }
      }
      case UNRELIABLE_LINKS -> {
        network.lossRate = random.nextDouble(0.5);
        network.duplicationRate = random.nextDouble(0.05);
        network.jitterMicros = random.nextLong(2_000L << random.nextInt(8));
      }
      case HEAL -> network.healLinks();
      case CLOCK_JUMP -> jumpClock(member);
      case SLOW_DISK -> member.syncMicros = 1 + random.nextLong(1_000L << random.nextInt(10));
      case HANDOVER -> {
        member.runTask(() -> member.replicator.startHandover());
        member.scheduleTask(
            random.nextLong(400_000), () -> group.scheduleEvent(0, member::crashProcess));
      }
    }
  }

  /** Gives the member a watermark lead. */
  private void pauseRepeatedly(SimulatedMember member) {
    long pauseMicros = random.nextLong(600_000);
    for (int count = 0; count < 3; count++) {
      group.scheduleEvent(count * 1_500_000L, () -> member.pauseProcess(pauseMicros));
    }
    group.runFor(1_500_000);
  }

  /**
   * Delays the frames of an owner that keeps appending, so that they arrive around the fences, the
   * limits and the election. Further faults follow within a few message delays.
   */
  private void silenceOwner(SimulatedMember owner) {
    group.network.healLinks();
    group.startAllMembers();
    group.runFor(random.nextLong(2 * SimulatedGroup.SECOND_MICROS));
    long stepMicros = 20_000 + group.network.delayMicros[0][memberCount / 2];
    long[] delaysMicros = random.longs(memberCount, 50_000, 150_000 + 5 * stepMicros).toArray();
    group.network.extraDelayMicros = (from, to) -> from == owner.index ? delaysMicros[to] : 0;
    for (int step = 0; step < 8; step++) {
      if (owner.canAppend()) {
        owner.appendEntry(0, group.payloadBytes);
      }
      group.runFor(step == 0 ? 60_000 : random.nextLong(2 * stepMicros));
      if (random.nextInt(4) == 0) {
        applyFault(
            FAULTS_DURING_FENCE.get(random.nextInt(FAULTS_DURING_FENCE.size())), selectMember());
      }
    }
    group.network.extraDelayMicros = (_, _) -> 0;
  }

  private void isolateMember(int member) {
    int direction = random.nextInt(3);
    group.network.isolateMember(member, direction != 0, direction != 1);
  }

  private void partitionGroup() {
    int sideMask = random.nextInt();
    boolean isOneWay = random.nextInt(4) == 0;
    for (int from = 0; from < memberCount; from++) {
      for (int to = 0; to < memberCount; to++) {
        boolean fromSide = MemberMasks.containsMember(sideMask, from);
        group.network.isBlocked[from][to] =
            fromSide != MemberMasks.containsMember(sideMask, to) && (fromSide || !isOneWay);
      }
    }
  }

  /** Only member 0 is ever hours off, since a majority of such clocks would delay progress. */
  private void jumpClock(SimulatedMember member) {
    boolean isLarge = member.index == 0 && memberCount >= 5;
    long rangeMicros = isLarge ? 10_000 * SimulatedGroup.SECOND_MICROS : 1_000_000;
    member.clockErrorMicros = random.nextLong(-rangeMicros, rangeMicros);
  }

  /** Reports running peers too, so that those that are cut off or paused are suspended soon. */
  private void reportRefusedConnections() {
    for (SimulatedMember member : group.members) {
      group.members.forEach(
          peer -> member.runTask(() -> member.replicator.handleRefusedConnection(peer.index)));
    }
  }

  /** Makes a true statement, for which every member that does not answer must be stopped. */
  private void attestCurrentDisks() {
    group.network.healLinks();
    group.runFor(3 * SimulatedGroup.SECOND_MICROS);
    for (SimulatedMember member : group.members) {
      if (member.isRunning() && !member.isVoting() && !member.isDamaged) {
        member.attestMember(OperatorStatement.CurrentDisk::new);
      }
    }
  }

  /** Runs a majority on empty disks, and then returns the disks of those that still wait. */
  private void unmountMajorityOfDisks() {
    if (group.members.stream().anyMatch(member -> member.isDamaged)) {
      return;
    }
    Map<SimulatedMember, SimulatedDisk> disks = new LinkedHashMap<>();
    while (disks.size() <= memberCount / 2) {
      SimulatedMember member = selectMember();
      member.crashProcess();
      disks.put(member, member.disk);
    }
    for (SimulatedMember member : disks.keySet()) {
      SimulatedDisk emptyDisk = new SimulatedDisk();
      // A group whose every used disk is erased cannot be told from a new one.
      emptyDisk.hasLostData =
          memberCount < 3 || group.checker.getCommittedCount() == 0 || random.nextBoolean();
      member.restartProcess(emptyDisk);
    }
    group.runFor(random.nextLong(3 * SimulatedGroup.SECOND_MICROS));
    disks.forEach((member, disk) -> {
      if (member.isDamaged) {
        member.restartProcess(disk);
      }
    });
  }

  private void damageDisk(SimulatedMember member) {
    long damagedCount = group.members.stream().filter(other -> other.isDamaged).count();
    if (damagedCount + (member.isDamaged ? 0 : 1) > (memberCount - 1) / 2) {
      return;
    }
    member.crashProcess();
    SimulatedDisk old = backups.getOrDefault(member.index, new SimulatedDisk());
    member.replaceDisk(
        switch (random.nextInt(5)) {
          case 0 -> new SimulatedDisk();
          case 1 -> old.copyWithStore(member.disk);
          case 2 -> member.disk.copyWithStore(old);
          case 3 -> cutLogTail(member.disk.copyWithStore(member.disk));
          default -> old.copyWithStore(old);
        });
    member.startProcess();
  }

  private SimulatedDisk cutLogTail(SimulatedDisk disk) {
    for (int count = random.nextInt(disk.records.size() + 1); count > 0; count--) {
      disk.records.removeLast();
    }
    disk.recountEntries();
    return disk;
  }
}
