package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.RecoverySteps.attestMembers;
import static com.nightjar.skyway.replication.RecoverySteps.commitEntry;
import static com.nightjar.skyway.replication.RecoverySteps.copyDisk;
import static com.nightjar.skyway.replication.RecoverySteps.crashAndSuspend;
import static com.nightjar.skyway.replication.RecoverySteps.requireWaiting;
import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Partitions, and restarts within one boot. All times are simulated. */
class ResumptionTest {
  private static final long ABSENCE_MICROS = 31 * SECOND_MICROS;

  private final SimulatedGroup group = startGroup(3);
  private final SimulatedMember first = group.getMember(0);
  private final SimulatedMember second = group.getMember(1);
  private final SimulatedMember third = group.getMember(2);

  @Test
  void completesMajorityAfterLongPartition() {
    group.network.isolateMember(0, true, true);
    group.runFor(60 * SECOND_MICROS);
    second.crashProcess();
    group.network.healLinks();
    group.verifyConvergence();
  }

  @ParameterizedTest
  @CsvSource({
    "3, true",
    "4, true",
    "5, true",
    "12, true",
    "3, false",
    "4, false",
    "5, false",
    "12, false"
  })
  void resumesEachMemberBesideAbsentMinority(int memberCount, boolean isVersion6) {
    SimulatedGroup sized = startGroup(memberCount);
    sized.isVersion6Active = isVersion6;
    int majority = memberCount / 2 + 1;
    sized.members.subList(majority, memberCount).forEach(SimulatedMember::crashProcess);
    sized.runFor(ABSENCE_MICROS);
    sized.members.subList(1, majority).forEach(SimulatedMember::restartProcess);
    sized.verifyConvergence();
    sized.getMember(0).restartProcess();
    sized.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 12})
  void resumesBesideOneVoterWhenAllOthersFailTogether(int memberCount) {
    SimulatedGroup sized = startGroup(memberCount);
    sized.members.subList(1, memberCount).forEach(SimulatedMember::crashProcess);
    sized.runFor(2 * Resumption.MAX_PAUSE_MICROS);
    sized.members.subList(1, memberCount / 2 + 1).forEach(SimulatedMember::startProcess);
    sized.verifyConvergence();
  }

  /** One of the resumed members may be an earlier machine. See {@link ReplacementSchedule}. */
  @Test
  void waitsIfMajorityNeedsRebootedMember() {
    SimulatedGroup sized = startGroup(12);
    sized.members.subList(1, 12).forEach(SimulatedMember::crashProcess);
    sized.runFor(2 * Resumption.MAX_PAUSE_MICROS);
    sized.getMember(1).hasRebooted = () -> true;
    sized.members.subList(1, 7).forEach(SimulatedMember::startProcess);
    requireWaiting(sized, sized.members.subList(1, 7), "skyway cluster attest");
  }

  /** Each stall ends the bare majority for a moment. */
  @Test
  void resumesAfterRepeatedStallsBesideSilentMember() {
    third.crashProcess();
    for (int count = 0; count < 4; count++) {
      second.pauseProcess(SECOND_MICROS);
      group.runFor(20 * SECOND_MICROS);
    }
    first.crashProcess();
    group.runFor(2 * Resumption.MAX_PAUSE_MICROS);
    first.startProcess();
    group.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(ints = {3, 4, 5, 12})
  void resumesWithoutVoterAfterShortFullStop(int memberCount) {
    SimulatedGroup sized = startGroup(memberCount);
    sized.members.forEach(SimulatedMember::crashProcess);
    sized.runFor(9 * SECOND_MICROS);
    sized.members.subList(0, memberCount / 2 + 1).forEach(SimulatedMember::startProcess);
    sized.verifyConvergence();
  }

  @Test
  void staysContinuousThroughLongWaitAndFurtherShortRestarts() {
    group.members.forEach(member -> group.network.isolateMember(member.index, true, true));
    for (int count = 0; count < 3; count++) {
      group.runFor(2 * Resumption.MAX_PAUSE_MICROS);
      group.members.forEach(SimulatedMember::crashProcess);
      group.runFor(9 * SECOND_MICROS);
      List.of(first, second).forEach(SimulatedMember::startProcess);
    }
    group.network.healLinks();
    group.verifyConvergence();
  }

  @Test
  void waitsAfterShortFullStopBeforeVersion6() {
    group.isVersion6Active = false;
    third.crashProcess();
    List.of(first, second).forEach(SimulatedMember::restartProcess);
    requireWaiting(group, List.of(first, second), "skyway cluster attest");
    group.isVersion6Active = true;
    group.verifyConvergence();
  }

  /** Two wall clocks cannot show which of them is wrong, but the restart record can. */
  @Test
  void keepsServiceTimeThroughFullStopBesideWrongClock() {
    second.clockErrorMicros = 86_400 * SECOND_MICROS;
    group.runFor(SECOND_MICROS);
    third.crashProcess();
    List.of(first, second).forEach(SimulatedMember::restartProcess);
    group.verifyConvergence();
    assertThat(second.replicator.getServiceMicros())
        .isCloseTo(group.getWallMicros(), within(SECOND_MICROS));
  }

  @Test
  void resumesAfterCrashesAtEachStepOfResumption() {
    third.crashProcess();
    group.runFor(ABSENCE_MICROS);
    for (long delayMicros = 100; delayMicros < 4 * SECOND_MICROS; delayMicros += delayMicros / 4) {
      first.restartProcess();
      group.runFor(delayMicros);
    }
    group.verifyConvergence();
  }

  @Test
  void raisesReportedIncarnationAtEachKindOfStart() {
    for (boolean hasRebooted : List.of(false, true, false, false, true)) {
      long previous = first.replicator.getStatus().incarnation();
      first.hasRebooted = () -> hasRebooted;
      first.restartProcess();
      group.waitUntilAllCanAppend();
      assertThat(first.replicator.getStatus().incarnation()).isEqualTo(previous + 1);
    }
  }

  @Test
  void repeatsNoResidueWhenOldDiskHasLostCountOfResumptions() {
    SimulatedDisk oldDisk = copyDisk(first);
    int initialResidue = first.replicator.getStatus().recovery().getIncarnationResidue();
    first.restartProcess();
    group.waitUntilAllCanAppend();
    int resumedResidue = first.replicator.getStatus().recovery().getIncarnationResidue();
    first.restartProcess(oldDisk);
    group.waitUntilAllCanAppend();
    int lastResidue = first.replicator.getStatus().recovery().getIncarnationResidue();
    assertThat(List.of(initialResidue, resumedResidue, lastResidue)).doesNotHaveDuplicates();
  }

  @Test
  void resumesBesideVoterThatHasJustResumed() {
    third.crashProcess();
    group.runFor(ABSENCE_MICROS);
    first.restartProcess();
    group.waitUntil("the member votes", 10 * SECOND_MICROS, first::isVoting);
    second.restartProcess();
    group.verifyConvergence();
  }

  @Test
  void waitsAfterRebootUntilAttested() {
    third.crashProcess();
    first.hasRebooted = () -> true;
    List<SimulatedMember> restarted = List.of(first, second);
    restarted.forEach(SimulatedMember::restartProcess);
    requireWaiting(group, restarted, "skyway cluster attest");
    attestMembers(restarted, OperatorStatement.CurrentDisk::new);
    group.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsWithOldOrEmptyDiskHoweverOftenItRestarts(boolean isEmpty) {
    SimulatedDisk disk = isEmpty ? new SimulatedDisk() : copyDisk(first);
    crashFirstBesideAbsentMember();
    for (int count = 0; count < 3; count++) {
      first.restartProcess(disk);
      requireWaiting(group, List.of(first), "missing: m1");
    }
    group.startAllMembers();
    group.verifyConvergence();
  }

  @Test
  void waitsWithLongerLogOfEarlierProcess() {
    SimulatedDisk oldDisk = copyDisk(first);
    group.runFor(3 * ABSENCE_MICROS);
    SimulatedDisk longerDisk = first.disk;
    first.restartProcess(oldDisk);
    group.waitUntilAllCanAppend();
    crashFirstBesideAbsentMember();
    assertThat(longerDisk.getLastSequence()).isGreaterThan(first.disk.getLastSequence());
    first.restartProcess(longerDisk);
    requireWaiting(group, List.of(first), "missing: m1");
  }

  /** The next process ran on another machine, or this one was reverted with its memory. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsWithOldDiskAndItsOwnRecord(boolean hasMovedToOtherMachine) {
    first.crashProcess();
    SimulatedDisk oldDisk = copyDisk(first);
    RestartRecord oldRecord = first.restartRecord;
    first.restartRecord = hasMovedToOtherMachine ? RestartRecord.NONE : oldRecord;
    first.startProcess();
    group.verifyConvergence();
    crashFirstBesideAbsentMember();
    first.restartRecord = oldRecord;
    first.restartProcess(oldDisk);
    requireWaiting(group, List.of(first), "missing: m1");
    group.startAllMembers();
    group.verifyConvergence();
  }

  /** The same frames would arrive if the third member had continued with a copy of the second. */
  @Test
  void waitsWithVoterThatHadNoMajorityWhileMemberWasMissing() {
    first.crashProcess();
    group.runFor(SECOND_MICROS);
    group.network.isolateMember(2, true, true);
    second.pauseProcess(ABSENCE_MICROS);
    group.runFor(ABSENCE_MICROS);
    first.startProcess();
    group.runFor(ABSENCE_MICROS);
    requireWaiting(group, List.of(first), "missing: m2");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void waitsOnlyBeforeVersion6IfItHadHeardMemberThatVoterStillFindsAbsent(boolean isVersion6) {
    group.isVersion6Active = isVersion6;
    group.network.isolateMember(2, true, true);
    group.runFor(ABSENCE_MICROS);
    group.network.healLinks();
    group.network.isolateMember(1, true, true);
    commitEntry(group, third);
    first.crashProcess();
    third.crashProcess();
    group.runFor(SECOND_MICROS);
    group.network.healLinks();
    first.startProcess();
    if (isVersion6) {
      group.verifyConvergence();
    } else {
      requireWaiting(group, List.of(first), "missing: m2");
    }
  }

  @Test
  void waitsOnEarlierMachineWithMemberThatMissedAttestation() {
    group.members.subList(0, 2).forEach(SimulatedMember::crashProcess);
    SimulatedDisk oldDisk = copyDisk(second);
    RestartRecord oldRecord = second.restartRecord;
    second.restartRecord = RestartRecord.NONE;
    second.startProcess();
    group.runFor(SECOND_MICROS);
    attestMembers(List.of(second), OperatorStatement.CurrentDisk::new);
    commitEntry(group, second);

    third.crashProcess();
    second.crashProcess();
    group.runFor(SECOND_MICROS);
    second.restartRecord = oldRecord;
    second.restartProcess(oldDisk);
    first.startProcess();
    requireWaiting(group, List.of(first, second), "missing: m2");
    group.startAllMembers();
    group.verifyConvergence();
  }

  /** The holder of its proxy could otherwise let an empty disk recover without its later votes. */
  @Test
  void waitsIfSuspended() {
    crashAndSuspend(group, List.of(first));
    second.crashProcess();
    first.startProcess();
    requireWaiting(group, List.of(first), "skyway cluster attest");
  }

  /** Leaves only the third member running, for which the second is absent. */
  private void crashFirstBesideAbsentMember() {
    second.crashProcess();
    group.runFor(ABSENCE_MICROS);
    commitEntry(group, first);
    first.crashProcess();
    group.runFor(SECOND_MICROS);
  }

  private static SimulatedGroup startGroup(int memberCount) {
    SimulatedGroup started = SimulatedGroup.startGroup(memberCount);
    started.members.forEach(member -> member.hasRebooted = () -> false);
    return started;
  }
}
