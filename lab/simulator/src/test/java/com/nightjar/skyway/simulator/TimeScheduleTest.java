package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Schedules in which hours pass, or in which clocks are far from the true time. */
final class TimeScheduleTest {
  private static final long HOUR_MICROS = 3600 * SECOND_MICROS;

  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final SimulatedNode node = script.getNode(0, 0);
  private final long cell = script.getCell(1);

  @Test
  void answersDuplicatesWithSameVerdictAfterEvictionAndRestart() {
    Plan flight = script.createFlight(1, script.getCell(0), cell);
    Acknowledgement flightAnswer = script.submitPlan(node, flight);
    Plan cancellation = script.createCancellation(flightAnswer.id());
    Acknowledgement cancellationResponse = script.submitPlan(node, cancellation);
    script.cluster.skipTime(3 * HOUR_MICROS);
    script.loop.runFor(8 * SECOND_MICROS);
    script.getNode(1, 2).crashNode();
    script.simulator.startCluster();

    for (SimulatedNode other : script.cluster.getNodes()) {
      Acknowledgement repetition = script.submitPlan(other, flight);
      assertThat(repetition)
          .usingRecursiveComparison()
          .ignoringFields("replacedBy")
          .isEqualTo(flightAnswer);
      assertThat(repetition.replacedBy()).isEqualTo(cancellationResponse.id());
      assertThat(script.submitPlan(other, cancellation)).isEqualTo(cancellationResponse);
    }
    assertThat(script.awaitError(script.sendPlan(node, script.createFlight(1, cell))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    script.checkPromises();
  }

  @Test
  void refusesReadWhoseSlotsAreEvictedAfterItWasRouted() {
    script.submitPlan(node, script.createFlight(1, cell));
    // The read waits at its shard for a session that only the skipped time reaches.
    long session = Positions.createPosition(script.cluster.getUnixMicros() + 3 * HOUR_MICROS, 0);
    script.cluster.skipWallTime(3 * HOUR_MICROS);
    script.loop.runFor(9 * SECOND_MICROS);
    History.Exchange<?, ?> read =
        script
            .simulator
            .getHistory()
            .runQuery(node, new Query.Occupancy(CellSet.of(cell), ScriptedCluster.WINDOW), session);
    script.loop.runFor(3 * SECOND_MICROS / 2);
    assertThat(read.isAnswered()).isFalse();
    node.submitStatement(new OperatorStatement.CurrentTime(script.cluster.getUnixMicros()));

    assertThat(script.awaitError(read)).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void decidesPlansAfterRestartWithAllClocksSetBack() {
    script.submitPlan(node, script.createFlight(3, cell));
    script.loop.runFor(6 * SECOND_MICROS);
    for (SimulatedNode other : script.cluster.getNodes()) {
      other.crashNode();
      other.setLargeClockError(-HOUR_MICROS / 2);
    }
    script.simulator.startCluster();
    script.loop.runFor(2 * SECOND_MICROS);

    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(1, cell))))
        .isEqualTo(Status.EXCLUDED);
    script.checkPromises();
  }

  @Test
  void neverCallsSavedPlanInvalidOnNodeWhoseHorizonEndsEarlier() {
    script.cluster.getNetwork().setFilter((_, receiver, _) -> receiver == node.getIndex());
    script.cluster.skipWallTime(120 * SECOND_MICROS);
    script.loop.runFor(14 * SECOND_MICROS);
    long endSeconds = script.cluster.getUnixMicros() / SECOND_MICROS + 30 * 86_400 - 30;
    var reservation =
        new Reservation(
            CellSet.of(script.getCell(0)), 1, Window.ofSeconds(endSeconds - 1, endSeconds));
    Plan flight = script.createPlan(1, List.of(reservation), List.of());
    assertThat(script.awaitStatus(script.sendPlan(script.getNode(0, 1), flight)))
        .isEqualTo(Status.ADMITTED);

    assertThat(script.awaitError(script.sendPlan(node, flight))).isEqualTo(ErrorCode.UNAVAILABLE);

    script.checkPromises();
  }

  @Test
  void refusesNewFlightBeyondHorizon() {
    long endSeconds = ScriptedCluster.WINDOW.getEndSeconds() + 30 * 86_400;
    var reservation =
        new Reservation(
            CellSet.of(script.getCell(0)), 1, Window.ofSeconds(endSeconds - 1, endSeconds));

    var exchange =
        script.sendPlan(
            script.getNode(0, 0), script.createPlan(1, List.of(reservation), List.of()));

    assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(exchange.error).hasMessageContaining("30 days");
  }

  @Test
  void refusesSessionFarAheadAndHonoursNearOne() {
    History history = script.simulator.getHistory();
    long farSession = Positions.createPosition(script.cluster.getUnixMicros() + HOUR_MICROS, 0);
    long nearSession =
        Positions.createPosition(script.cluster.getUnixMicros() + 4 * SECOND_MICROS, 0);

    assertThat(
            script.awaitError(
                history.submitPlan(node, script.createFlight(1, cell), farSession, 0, _ -> {})))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(
            script
                .awaitResult(
                    history.submitPlan(
                        node, script.createFlight(1, cell), nearSession, 10_000, _ -> {}))
                .position())
        .isGreaterThan(nearSession);
    assertThat(script.awaitError(history.runQuery(node, new Query.State(), Long.MAX_VALUE)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    script.checkPromises();
  }

  /** The workers resume before the sequencer, whose last report is as old as the pause. */
  @Test
  void pausedNodeDoesNotTakeCurrentAmendmentForAFutureOne() {
    Plan flight = script.createFlight(1, script.getCell(0));
    Acknowledgement saved = script.submitPlan(node, flight);
    List<SimulatedThread> threads = Objects.requireNonNull(node.getProcess()).listThreads();
    threads.forEach(thread -> thread.stallFor(5 * SECOND_MICROS));
    threads.getFirst().stallFor(5 * SECOND_MICROS + 10_000);
    script.loop.runFor(4 * SECOND_MICROS);
    Plan amendment =
        script
            .createPlan(1, flight.reservations(), List.of(saved.id()))
            .withOptions(
                flight
                    .options()
                    .withAmendment(
                        new Amendment(
                            script.cluster.getUnixMicros() * 1000, null, null, false, List.of())));

    var exchange = script.sendPlan(node, amendment);
    script.loop.runUntil(exchange::isAnswered, 15 * SECOND_MICROS);

    if (exchange.error != null) {
      assertThat(exchange.error.getCode())
          .as(exchange.error.getMessage())
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
    assertThat(script.awaitStatus(script.sendPlan(script.getNode(0, 1), amendment)))
        .isEqualTo(Status.ADMITTED);
  }
}
