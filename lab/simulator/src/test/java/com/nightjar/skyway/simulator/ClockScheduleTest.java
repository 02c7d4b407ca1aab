package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Schedules in which the service time and the position clocks of two shards move apart. */
final class ClockScheduleTest {
  private static final long HOUR_MICROS = 3600 * SECOND_MICROS;
  private static final long YEAR_MICROS = 365 * 24 * HOUR_MICROS;

  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final SimulatedNode node = script.getNode(0, 0);
  private final long cell = script.getCell(1);

  @ParameterizedTest
  @CsvSource({"2, 2, false", "2, 2, true", "3600, 2, false", "3600, 1, false", "3600, 1, true"})
  void keepsBookedSlotsWhileClocksAreYearAhead(
      int errorSeconds, int shardCount, boolean isRestarted) {
    Window window = createWindowAfter(2 * HOUR_MICROS);
    assertThat(fileFlightInBothShards(window)).isEqualTo(Status.ADMITTED);
    for (int shard = 0; shard < shardCount; shard++) {
      script.getNode(shard, 0).setLargeClockError(YEAR_MICROS);
      script.getNode(shard, 1).setLargeClockError(YEAR_MICROS);
    }
    if (isRestarted) {
      script.cluster.getNodes().forEach(SimulatedNode::restartNode);
    }
    int runSeconds = Math.min(errorSeconds, 12);
    script.loop.runFor(runSeconds * SECOND_MICROS);
    script.cluster.skipTime((errorSeconds - runSeconds) * SECOND_MICROS);
    script.cluster.getNodes().forEach(other -> other.setLargeClockError(0));
    script.loop.runFor(13 * SECOND_MICROS);

    assertThat(fileFlightInBothShards(window)).isEqualTo(Status.EXCLUDED);
    assertThat(fileFlightInBothShards(createWindowAfter(0))).isEqualTo(Status.ADMITTED);
    assertThat(listClockLags()).containsOnly(0L);
    script.checkPromises();
  }

  @Test
  void decidesPlansAcrossShardsAfterYearOfDowntime() {
    Plan flight = script.createFlight(1, script.getCell(0), cell);
    Acknowledgement answer = script.submitPlan(node, flight);
    script.cluster.getNodes().forEach(SimulatedNode::crashNode);
    script.cluster.skipTime(YEAR_MICROS);
    script.cluster.listGroup(node).forEach(SimulatedNode::startNode);
    script.loop.runFor(8 * SECOND_MICROS);
    script.simulator.startCluster();
    script.loop.runFor(13 * SECOND_MICROS);

    assertThat(listClockLags().stream().distinct())
        .singleElement()
        .matches(lag -> lag > YEAR_MICROS - HOUR_MICROS);
    Window window = createWindowAfter(29 * 24 * HOUR_MICROS);
    assertThat(fileFlightInBothShards(window)).isEqualTo(Status.ADMITTED);
    assertThat(script.submitPlan(node, flight)).isEqualTo(answer);
    assertThat(script.awaitError(script.sendPlan(node, script.createFlight(1, cell))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);

    confirmTime();
    assertThat(listClockLags()).containsOnly(0L);
    assertThat(fileFlightInBothShards(window)).isEqualTo(Status.EXCLUDED);
    script.checkPromises();
  }

  @Test
  void recordsTrueFilingTimesWhilePositionsLag() {
    Window window = createWindowAfter(3 * HOUR_MICROS);
    long beforeMicros = script.cluster.getUnixMicros();
    fileFlightInBothShards(window);
    script.cluster.getNodes().forEach(SimulatedNode::crashNode);
    script.cluster.skipTime(HOUR_MICROS);
    script.simulator.startCluster();
    script.loop.runFor(13 * SECOND_MICROS);
    assertThat(listClockLags()).doesNotContain(0L);
    PlanId flight = findPlanFiledAt(node, beforeMicros).decided().getId();

    long laggingMicros = script.cluster.getUnixMicros();
    Acknowledgement cancellation = script.submitPlan(node, script.createCancellation(flight));
    confirmTime();
    long afterMicros = script.cluster.getUnixMicros();
    fileFlightInBothShards(window);
    script.cluster.getNodes().forEach(SimulatedNode::restartNode);
    script.simulator.startCluster();
    script.loop.runFor(3 * SECOND_MICROS);

    Set<Long> filingTimes = new HashSet<>();
    for (SimulatedNode reader : script.cluster.getNodes()) {
      DecidedPlan plan = findPlanFiledAt(reader, laggingMicros).decided();
      assertThat(plan.position()).isEqualTo(cancellation.position());
      assertThat(plan.evidence().decisionDelayMillis()).isBetween(1L, 10_000L);
      filingTimes.add(plan.getFiledMicros());
      filingTimes.add(
          Objects.requireNonNull(findPlanFiledAt(reader, beforeMicros).replacement())
              .getFiledMicros());
      assertThat(findPlanFiledAt(reader, afterMicros).decided().plan().clockOffsetMicros())
          .isZero();
      assertThat(listPlansFiledAt(reader, Positions.getMicros(plan.position()))).isEmpty();
    }
    assertThat(filingTimes).hasSize(1);
    script.checkPromises();
  }

  @Test
  void recordsTrueFilingTimeWhilePositionsAreAhead() {
    script.cluster.setClocksAhead(script.cluster.getNodes(), 120 * SECOND_MICROS);
    script.loop.runFor(13 * SECOND_MICROS);
    script.cluster.getNodes().forEach(other -> other.setLargeClockError(0));
    script.loop.runFor(13 * SECOND_MICROS);

    long filedMicros = script.cluster.getUnixMicros();
    fileFlightInBothShards(createWindowAfter(HOUR_MICROS));
    script.loop.runFor(SECOND_MICROS);

    DecidedPlan plan = findPlanFiledAt(node, filedMicros).decided();
    assertThat(Positions.getMicros(plan.position()))
        .isGreaterThan(filedMicros + 60 * SECOND_MICROS);
    assertThat(plan.evidence().decisionDelayMillis()).isBetween(2L, 500L);
  }

  /** The flight is valid, but no position before its deadline remains. */
  @Test
  void doesNotCallFlightEndedWhileOnlyPositionsHavePassedIt() {
    movePositionsAhead(script.cluster.getNodes());

    assertThat(readRefusal(createWindowAfter(0))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readRefusal(createWindowAfter(-62 * SECOND_MICROS)))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  /** Expects the known issue clock-lead-refuses-flights. The clocks of shard 1 were never wrong. */
  @Test
  void refusesImminentFlightInOtherShardAfterClocksOfOneShardWereAhead() {
    movePositionsAhead(script.cluster.listGroup(node));
    Reservation reservation = new Reservation(CellSet.of(cell), 1, createWindowAfter(0));
    Plan flight = script.createPlan(1, List.of(reservation), List.of());

    assertThat(script.awaitError(script.sendPlan(script.getNode(1, 0), flight)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void decidesCrossingPlanAfterClocksOfOneShardWereAhead() {
    movePositionsAhead(script.cluster.listGroup(node));

    script.cluster.getNodes().forEach(script::assertTimelyVerdict);
    script.checkPromises();
  }

  @Test
  void doesNotRefuseUnseenAcknowledgedPlanAsEndedRightAfterStep() {
    Plan flight = script.createFlight(1, script.getCell(0));
    script.cluster.skipWallTime(YEAR_MICROS);
    script.loop.runFor(9_700_000);
    script.cluster.getNetwork().setFilter((_, receiver, _) -> receiver == node.getIndex());
    var submission = script.sendPlan(script.getNode(0, 1), flight);
    script.loop.runFor(SECOND_MICROS / 2);
    assertThat(listClockLags()).doesNotContain(0L);

    assertThat(script.awaitError(script.sendPlan(node, flight))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(script.awaitStatus(submission)).isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  @Test
  void steersPositionsOfShardsTowardEachOther() {
    SimulatedNode other = script.getNode(1, 0);
    script.cluster.listGroup(other).forEach(member -> member.setClockError(80_000));
    script.loop.runFor(2 * SECOND_MICROS);

    var first = script.sendPlan(node, script.createFlight(1, script.getCell(0)));
    var second = script.sendPlan(other, script.createFlight(1, cell));
    assertThat(Positions.getMicros(script.awaitResult(second).position()))
        .isCloseTo(Positions.getMicros(script.awaitResult(first).position()), within(10_000L));
  }

  @ParameterizedTest
  @CsvSource({"2100", "3000", "8000", "45000"})
  void savesCrossingPlanFromShardWhoseClocksAreBehind(long skewMillis) {
    script.cluster.setClocksAhead(
        script.cluster.listGroup(script.getNode(1, 0)), 1000 * skewMillis);
    script.loop.runFor(15 * SECOND_MICROS);

    for (int homeShard = 0; homeShard < 2; homeShard++) {
      List<Reservation> route =
          List.of(
              new Reservation(
                  CellSet.of(script.getCell(homeShard)), 1, createWindowAfter(HOUR_MICROS)),
              new Reservation(
                  CellSet.of(script.getCell(1 - homeShard)),
                  1,
                  createWindowAfter(2 * HOUR_MICROS)));
      var submission =
          script
              .simulator
              .getHistory()
              .submitPlan(
                  node,
                  script.createPlan(1, route, List.of()),
                  Positions.ORIGIN,
                  skewMillis + 2000,
                  _ -> {});
      script.loop.runFor(1000 * skewMillis);
      assertThat(script.awaitStatus(submission)).isEqualTo(Status.ADMITTED);
    }
  }

  @Test
  void takesPlansAsSoonAsItServesAfterRestartOfAllNodes() {
    script.cluster.getNodes().forEach(SimulatedNode::restartNode);
    script.loop.runUntil(node::isServing, 10 * SECOND_MICROS);

    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(1, script.getCell(0)))))
        .isEqualTo(Status.ADMITTED);
  }

  /** Sets the clocks 4 minutes ahead until the service time follows, and then corrects them. */
  private void movePositionsAhead(List<SimulatedNode> nodes) {
    script.cluster.setClocksAhead(nodes, 240 * SECOND_MICROS);
    script.loop.runFor(11 * SECOND_MICROS);
    nodes.forEach(other -> other.setLargeClockError(0));
    script.loop.runFor(11 * SECOND_MICROS);
  }

  private ErrorCode readRefusal(Window window) {
    Reservation reservation = new Reservation(CellSet.of(cell), 1, window);
    return script.awaitError(
        script.sendPlan(node, script.createPlan(1, List.of(reservation), List.of())));
  }

  private PlanRecord findPlanFiledAt(SimulatedNode reader, long unixMicros) {
    return assertThat(listPlansFiledAt(reader, unixMicros)).singleElement().actual();
  }

  /** Lists the plans filed within half a second of {@code unixMicros}. */
  private List<PlanRecord> listPlansFiledAt(SimulatedNode reader, long unixMicros) {
    Window window =
        new Window(
            1000 * (unixMicros - SECOND_MICROS / 2), 1000 * (unixMicros + SECOND_MICROS / 2));
    Query.Listing listing =
        new Query.Listing(
            new PlanFilter.ByFields(null, null, null, window),
            Positions.ORIGIN,
            Long.MAX_VALUE,
            10);
    return script.awaitResult(script.sendQuery(reader, listing)).value().records();
  }

  private void confirmTime() {
    node.submitStatement(new OperatorStatement.CurrentTime(script.cluster.getUnixMicros()));
    script.loop.runFor(3 * SECOND_MICROS / 2);
  }

  private List<Long> listClockLags() {
    return script.cluster.getNodes().stream()
        .map(other ->
            Objects.requireNonNull(other.getProcess()).getStatus().replication().clockLagMicros())
        .toList();
  }

  private Window createWindowAfter(long delayMicros) {
    long startSeconds = (script.cluster.getUnixMicros() + delayMicros) / SECOND_MICROS;
    return Window.ofSeconds(startSeconds, startSeconds + 60);
  }

  private Status fileFlightInBothShards(Window window) {
    Reservation reservation = new Reservation(CellSet.of(script.getCell(0), cell), 1, window);
    return script.awaitStatus(
        script.sendPlan(node, script.createPlan(3, List.of(reservation), List.of())));
  }
}
