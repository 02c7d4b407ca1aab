package com.nightjar.skyway.replication;

import static com.nightjar.skyway.replication.SimulatedGroup.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Wrong clocks on a majority, and long downtimes. All times are simulated. */
class ClockTest extends ClusterVersionsTest {
  private static final long MINUTE_MICROS = 60 * SECOND_MICROS;
  private static final long YEAR_MICROS = 365 * 24 * 60 * MINUTE_MICROS;
  private static final long TOLERANCE_MICROS = 10_000;

  private SimulatedGroup group;
  private List<SimulatedMember> majority;

  @BeforeEach
  void startDefaultGroup() {
    group = startGroup(3);
    majority = group.members.subList(0, 2);
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MICROS, MINUTE_MICROS, -YEAR_MICROS})
  void ignoresErrorsThatLastUnderTenSeconds(long errorMicros) {
    for (int count = 0; count < 2; count++) {
      setErrorAndRun(majority, errorMicros, 9);
      requireErrors(0, 0);
      setErrorAndRun(majority, 0, 1);
    }
    group.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MICROS, -YEAR_MICROS})
  void disputesServiceTimeOfWrongMajorityOnly(long errorMicros) {
    setErrorAndRun(majority.subList(0, 1), errorMicros, 12);
    assertThat(group.members).noneMatch(member -> member.replicator.isServiceTimeDisputed());

    setErrorAndRun(majority, errorMicros, 12);
    assertThat(group.members).allMatch(member -> member.replicator.isServiceTimeDisputed());

    setErrorAndRun(majority, 0, 12);
    assertThat(group.members).noneMatch(member -> member.replicator.isServiceTimeDisputed());
  }

  @Test
  void keepsServiceTimeUndisputedByOneSlowClockWhilePositionsLag() {
    setErrorAndRun(group.members, 60 * MINUTE_MICROS, 12);

    setErrorAndRun(majority.subList(0, 1), 50 * MINUTE_MICROS, 12);

    assertThat(group.members).noneMatch(member -> member.replicator.isServiceTimeDisputed());
  }

  @Test
  void stepsOnlyAsFarAsErrorHasLasted() {
    setErrorAndRun(majority, 2 * SECOND_MICROS, 9);
    setErrorAndRun(majority, YEAR_MICROS, 3);
    requireErrors(2 * SECOND_MICROS, 2 * SECOND_MICROS);
  }

  @Test
  void movesOnlyServiceTimeDuringErrorOfOneHour() {
    group.appendIntervalMicros = 0;
    group.flushIntervalMicros = Timing.MAX_FLUSH_INTERVAL_MICROS;
    restartAllMembers();
    setErrorAndRun(majority, YEAR_MICROS, 3_600);
    requireErrors(YEAR_MICROS, 0);
    assertThat(submitCurrentTime(group.getWallMicros())).isFalse();
    setErrorAndRun(majority, 0, 11);
    requireErrors(0, 0);
    group.verifyConvergence();
  }

  @Test
  void keepsPositionsThroughRestartWithWrongClocks() {
    setErrorAndRun(majority, YEAR_MICROS, 0);
    restartAllMembers();
    setErrorAndRun(majority, 0, 11);
    requireErrors(0, 0);
    group.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MICROS, -10 * MINUTE_MICROS})
  void attestedMajorityWaitsUntilItsClocksAgree(long errorMicros) {
    group.members.forEach(SimulatedMember::crashProcess);
    group.getMember(1).clockErrorMicros = errorMicros;
    majority.forEach(SimulatedMember::startProcess);
    group.runFor(SECOND_MICROS);
    RecoverySteps.attestMembers(majority, OperatorStatement.CurrentDisk::new);
    RecoverySteps.requireWaiting(group, majority, "correct the clocks");
    setErrorAndRun(majority, 0, 1);
    group.verifyConvergence();
  }

  @ParameterizedTest
  @ValueSource(longs = {YEAR_MICROS, -10 * MINUTE_MICROS, MINUTE_MICROS})
  void attestedMajorityUsesClockNearestToStatedTime(long errorMicros) {
    group.members.forEach(SimulatedMember::crashProcess);
    group.getMember(0).clockErrorMicros = errorMicros;
    majority.forEach(SimulatedMember::startProcess);
    group.runFor(SECOND_MICROS);
    RecoverySteps.attestMembers(majority, OperatorStatement.CurrentDisk::new);
    submitCurrentTime(group.getWallMicros() + YEAR_MICROS / 2);
    RecoverySteps.requireWaiting(group, majority, "confirm-time");

    submitCurrentTime(group.getWallMicros() - 20 * SECOND_MICROS);

    group.verifyConvergence();
    group.runFor(15 * SECOND_MICROS);
    for (SimulatedMember member : majority) {
      assertThat(member.replicator.getClockMicros())
          .isCloseTo(group.getWallMicros(), within(TOLERANCE_MICROS));
    }
  }

  @Test
  void attestedMajorityIgnoresClockThatIsBehindItsLog() {
    group.members.forEach(SimulatedMember::crashProcess);
    group.getMember(1).clockErrorMicros = -YEAR_MICROS;
    majority.forEach(SimulatedMember::startProcess);
    group.runFor(SECOND_MICROS);
    RecoverySteps.attestMembers(majority, OperatorStatement.CurrentDisk::new);
    group.verifyConvergence();
    group.runFor(15 * SECOND_MICROS);
    for (SimulatedMember member : majority) {
      assertThat(member.replicator.getServiceMicros())
          .isCloseTo(group.getWallMicros(), within(TOLERANCE_MICROS));
    }
  }

  @Test
  void waitsWhileClocksThatAreNotBehindLogDisagree() {
    SimulatedGroup larger = startGroup(5);
    larger.members.forEach(SimulatedMember::crashProcess);
    larger.getMember(1).clockErrorMicros = -YEAR_MICROS;
    larger.getMember(2).clockErrorMicros = -MINUTE_MICROS;
    List<SimulatedMember> started = larger.members.subList(0, 3);
    started.forEach(SimulatedMember::startProcess);
    larger.runFor(SECOND_MICROS);
    RecoverySteps.attestMembers(started, OperatorStatement.CurrentDisk::new);
    RecoverySteps.requireWaiting(larger, started, "correct the clocks");
  }

  @Test
  void wrongMinorityDoesNotSetPositionsOfNewGroup() {
    SimulatedGroup newGroup = createGroup(5, 1);
    List<SimulatedMember> founders = newGroup.members.subList(0, 3);
    founders.subList(1, 3).forEach(member -> member.clockErrorMicros = YEAR_MICROS);
    founders.forEach(SimulatedMember::startProcess);
    newGroup.runFor(SECOND_MICROS);
    RecoverySteps.attestMembers(founders, OperatorStatement.NewGroup::new);
    newGroup.runFor(4 * SECOND_MICROS);
    newGroup.startAllMembers();
    newGroup.verifyConvergence();
    assertThat(founders.getFirst().replicator.getClockMicros())
        .isCloseTo(newGroup.getWallMicros(), within(SECOND_MICROS));
  }

  @Test
  void ignoresDriftOfOneClockWhileAnotherMemberIsDown() {
    group.getMember(2).crashProcess();
    group.runFor(3 * SECOND_MICROS);
    for (int step = 0; step < 60; step++) {
      group.getMember(1).clockErrorMicros -= 50_000;
      group.runFor(SECOND_MICROS / 2);
    }
    for (SimulatedMember member : majority) {
      assertThat(member.replicator.getServiceMicros())
          .isCloseTo(group.getWallMicros(), within(150_000L));
    }
  }

  @Test
  void keepsPositionsThroughAttestationWithWrongClocks() {
    group.members.forEach(SimulatedMember::crashProcess);
    setErrorAndRun(majority, YEAR_MICROS, 0);
    majority.forEach(SimulatedMember::startProcess);
    group.runFor(SECOND_MICROS);
    majority.forEach(member -> member.attestMember(OperatorStatement.CurrentDisk::new));
    group.verifyConvergence();
    group.getMember(2).restartProcess(new SimulatedDisk());
    setErrorAndRun(majority, 0, 11);
    requireErrors(0, 0);
    group.verifyConvergence();
  }

  @Test
  void servesWithCommonLagAfterYearOfDowntimeUntilOperatorStatesTime() {
    long downtimeMicros = YEAR_MICROS + 456_789;
    setErrorAndRun(group.members, downtimeMicros, 0);
    restartAllMembers();
    group.getMember(1).restartProcess(new SimulatedDisk());
    group.verifyConvergence();
    long lagMicros = group.getMember(0).replicator.getStatus().clockLagMicros();
    assertThat(lagMicros).isCloseTo(YEAR_MICROS, within(2 * SECOND_MICROS));
    requireErrors(downtimeMicros, downtimeMicros - lagMicros);

    assertThat(submitCurrentTime(group.getWallMicros() + YEAR_MICROS)).isTrue();
    group.runFor(SECOND_MICROS / 2);
    requireErrors(downtimeMicros, downtimeMicros);
    group.verifyConvergence();
  }

  @Test
  void hasNoLagAfterDowntimeWithinBudget() {
    setErrorAndRun(group.members, 4 * MINUTE_MICROS, 0);
    restartAllMembers();
    requireErrors(4 * MINUTE_MICROS, 4 * MINUTE_MICROS);
  }

  @Test
  void boundsSumOfStepsAndReturnsAtHalfSpeed() {
    setErrorAndRun(majority, 3 * MINUTE_MICROS, 11);
    setErrorAndRun(majority, 6 * MINUTE_MICROS, 11);
    requireErrors(6 * MINUTE_MICROS, 3 * MINUTE_MICROS);
    setErrorAndRun(majority, 0, 11);
    Replicator replicator = group.getMember(2).replicator;
    long startMicros = replicator.getClockMicros();
    group.runFor(4 * SECOND_MICROS);
    assertThat(replicator.getClockMicros() - startMicros)
        .isCloseTo(2 * SECOND_MICROS, within(TOLERANCE_MICROS));
    group.verifyConvergence();
  }

  /** The monotonic clock of a suspended machine stops, and its wall clock is set on resumption. */
  @Test
  void rejoinsClocksOfVotersSoonAfterMonotonicClockStops() {
    SimulatedMember member = group.getMember(2);
    group.network.isolateMember(2, true, true);
    group.runFor(SECOND_MICROS);
    member.pauseProcess(20 * SECOND_MICROS);
    member.monotonicErrorMicros = -20 * SECOND_MICROS;
    group.runFor(20 * SECOND_MICROS);
    group.network.healLinks();
    group.runFor(4 * SECOND_MICROS);
    requireErrors(0, 0);
    group.verifyConvergence();
  }

  @Test
  void spendsNoBudgetOnJitter() {
    PositionClock clock = new PositionClock();
    clock.startClock(0, 0);
    long nowMicros = 0;
    while (nowMicros < 60 * MINUTE_MICROS) {
      nowMicros += 2_000;
      clock.steerClock(nowMicros, nowMicros % 4_000 / 2, 0);
    }
    clock.steerClock(nowMicros, 4 * MINUTE_MICROS, 0);
    assertThat(clock.getOffsetMicros(nowMicros)).isEqualTo(4 * MINUTE_MICROS);
  }

  private void restartAllMembers() {
    group.members.forEach(SimulatedMember::restartProcess);
    group.verifyConvergence();
  }

  private boolean submitCurrentTime(long micros) {
    return group.getMember(0).replicator.submitStatement(new OperatorStatement.CurrentTime(micros));
  }

  private void setErrorAndRun(List<SimulatedMember> members, long errorMicros, int seconds) {
    members.forEach(member -> member.clockErrorMicros = errorMicros);
    group.runFor(seconds * SECOND_MICROS);
  }

  /** Requires that every member's two clocks differ from the simulation's time by these errors. */
  private void requireErrors(long serviceErrorMicros, long positionErrorMicros) {
    for (SimulatedMember member : group.members) {
      ReplicationStatus status = member.replicator.getStatus();
      assertThat(status.serviceMicros() - group.getWallMicros())
          .isCloseTo(serviceErrorMicros, within(TOLERANCE_MICROS));
      assertThat(member.replicator.getClockMicros() - group.getWallMicros())
          .isCloseTo(positionErrorMicros, within(TOLERANCE_MICROS));
      assertThat(status.clockLagMicros()).isEqualTo(serviceErrorMicros - positionErrorMicros);
    }
  }
}
