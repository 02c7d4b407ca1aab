package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Overlapping and repeated forced recoveries. All times are simulated. */
class ForcedScheduleTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void secondRecoverySupersedesLeaderOfEpochWhoseEntriesItLacks(boolean isSurvivorRestarted) {
    SimulatedGroup group = stopWithUnequalLogs(3, false);
    SimulatedMember survivor = group.getMember(0);
    SimulatedMember erased = group.getMember(1);
    SimulatedMember leader = group.getMember(2);
    leader.replaceDisk(new SimulatedDisk());
    survivor.startProcess(true);
    group.startAllMembers();
    group.waitUntil("all vote", 5 * SECOND_MICROS, () -> erased.isVoting() && leader.isVoting());
    group.network.isolateMember(0, true, true);
    group.waitUntil("member 2 leads", 5 * SECOND_MICROS, leader::canAppend);
    group.runFor(SECOND_MICROS);

    leader.crashProcess();
    erased.crashProcess();
    erased.replaceDisk(new SimulatedDisk());
    group.network.healLinks();
    erased.startProcess(true);
    if (isSurvivorRestarted) {
      survivor.crashProcess();
      group.runFor(SECOND_MICROS);
      survivor.startProcess(true);
    }
    commitEntry(group, erased);
    leader.startProcess();

    requireWaiting(group, List.of(leader), "keep its data directory");
    leader.restartProcess(new SimulatedDisk());
    group.verifyConvergence();
  }

  @Test
  void forcedMemberWaitsForPeerWhoseRecoveryIncludesIt() {
    SimulatedGroup group = stopWithUnequalLogs(3, false);
    SimulatedMember first = group.getMember(1);
    SimulatedMember survivor = group.getMember(0);
    first.snapshotMicros = 3 * SECOND_MICROS;
    first.startProcess(true);
    group.runFor(SECOND_MICROS);
    survivor.startProcess(true);

    group.verifyConvergence();

    assertThat(getEpoch(survivor)).isOne();
  }

  /** With true, it expects the known issue overlapping-forced-recoveries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void laterOfTwoSimultaneousRecoveriesStopsIfItsFramesAreLost(boolean areFramesLost) {
    SimulatedGroup group = stopWithUnequalLogs(3, false);
    SimulatedMember later = group.getMember(0);
    SimulatedMember earlier = group.getMember(2);
    group.network.isolateMember(0, true, true);
    group.network.isolateMember(2, true, true);
    later.startProcess(true);
    earlier.startProcess(true);
    group.startAllMembers();
    group.runFor(3 * SECOND_MICROS);
    connectMembers(group, 1, 2);
    group.runFor(15_000);
    connectMembers(group, 0, 1);
    waitForNewEpoch(group, later);
    group.network.isBlocked[0][1] = areFramesLost;
    group.runFor(2 * SECOND_MICROS);
    group.network.healLinks();

    if (areFramesLost) {
      requireStopAtConflict(group);
    } else {
      commitEntry(group, later);
      assertThat(earlier.replicator.getStatus().recovery().isSuperseded()).isTrue();
    }
  }

  /** With true, it expects the known issue overlapping-forced-recoveries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answeringMemberStopsIfItFetchesFromReturnedDisk(boolean hasDiskReturned) {
    SimulatedGroup group = forceWhileMemberIsCutOff(hasDiskReturned, 2 * SECOND_MICROS);

    if (hasDiskReturned) {
      requireStopAtConflict(group);
    } else {
      group.verifyConvergence();
    }
  }

  /** With true, it expects the known issue overlapping-forced-recoveries. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void answeringMemberKeepsLostEntryIfPeersHaveDroppedConflictingOne(boolean hasDiskReturned) {
    SimulatedGroup group = forceWhileMemberIsCutOff(hasDiskReturned, 12 * SECOND_MICROS);

    if (hasDiskReturned) {
      assertThatThrownBy(group::verifyConvergence)
          .hasMessageStartingWith("equal stores is violated for 1 ");
    } else {
      group.verifyConvergence();
    }
  }

  /** Member 1 answers the forced member 4, and then reaches only member 0 for cutMicros. */
  private static SimulatedGroup forceWhileMemberIsCutOff(boolean hasDiskReturned, long cutMicros) {
    SimulatedGroup group = stopWithUnequalLogs(5, true);
    SimulatedMember survivor = group.getMember(4);
    survivor.startProcess(true);
    group.members.subList(1, 4).forEach(SimulatedMember::startProcess);
    group.runFor(1_900_000);
    group.network.isolateMember(0, true, true);
    group.network.isolateMember(1, true, true);
    connectMembers(group, 0, 1);
    waitForNewEpoch(group, survivor);
    if (hasDiskReturned) {
      group.getMember(0).startProcess();
    }
    group.runFor(cutMicros);
    group.getMember(0).crashProcess();
    group.network.healLinks();
    return group;
  }

  /**
   * Returns a stopped group in which only the first and the last member have disks. The first has
   * committed horizons that the last lacks, and with {@code hasLostEntry} a payload too.
   */
  private static SimulatedGroup stopWithUnequalLogs(int memberCount, boolean hasLostEntry) {
    SimulatedGroup group = SimulatedGroup.startGroup(memberCount);
    group.appendIntervalMicros = 0;
    group.runFor(2 * SECOND_MICROS);
    group.members.getLast().crashProcess();
    if (hasLostEntry) {
      group.checker.acceptLoss(commitEntry(group, group.getMember(0)));
    }
    group.runFor(SECOND_MICROS);
    group.members.forEach(SimulatedMember::crashProcess);
    group
        .members
        .subList(1, memberCount - 1)
        .forEach(member -> member.replaceDisk(new SimulatedDisk()));
    return group;
  }

  private static void connectMembers(SimulatedGroup group, int first, int second) {
    group.network.isBlocked[first][second] = false;
    group.network.isBlocked[second][first] = false;
  }

  private static void waitForNewEpoch(SimulatedGroup group, SimulatedMember forced) {
    group.waitUntil(
        "member " + forced.index + " starts an epoch", SECOND_MICROS, () -> getEpoch(forced) > 0);
  }

  private static long getEpoch(SimulatedMember member) {
    return Ballots.getEpoch(member.replicator.getStatus().streams().getFirst().ballot());
  }

  private static void requireStopAtConflict(SimulatedGroup group) {
    assertThatThrownBy(() -> group.runFor(4 * SECOND_MICROS))
        .isInstanceOf(IllegalStateException.class)
        .hasMessageContaining("has different committed entries");
  }
}
