package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.List;
import org.junit.jupiter.api.Test;

final class LargeReadScheduleTest {
  @Test
  void refusesLargeReadWhoseSlotsAreEvictedWhileItWaitsForVerdict() {
    ScriptedCluster script = new ScriptedCluster(1, 2);
    SimulatedNode node = script.getNode(0, 0);
    long cell = script.getCell(0);
    // The service time takes this step after 10 s, and the positions after the statement.
    script.cluster.skipWallTime(3 * 3_600 * SECOND_MICROS);
    script.loop.runFor(9 * SECOND_MICROS);
    script.cluster.getNetwork().setFilter((_, _, category) -> category == MessageCategory.WORKER);
    Plan crossing = script.createFlight(1, cell, script.getCell(1));
    script.sendPlan(node, crossing);
    script.loop.runFor(SECOND_MICROS / 4);
    long startSeconds = ScriptedCluster.WINDOW.getStartSeconds();
    Query.Occupancy day =
        new Query.Occupancy(
            CellSet.of(cell), Window.ofSeconds(startSeconds, startSeconds + 86_400));
    History.Exchange<?, ?> read =
        script
            .simulator
            .getHistory()
            .runQuery(node, day, Positions.createPosition(script.cluster.getUnixMicros(), 0));
    script.loop.runFor(SECOND_MICROS / 4);

    assertThat(read.isAnswered()).isFalse();

    script.loop.runFor(SECOND_MICROS);
    node.submitStatement(new OperatorStatement.CurrentTime(script.cluster.getUnixMicros()));
    script.loop.runFor(2 * SECOND_MICROS);

    script.cluster.getNetwork().setFilter((_, _, _) -> false);

    assertThat(script.awaitError(read)).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void largeDryRunOfPendingPlanReportsItsVerdict() {
    ScriptedCluster script = new ScriptedCluster(1, 2);
    SimulatedNode node = script.getNode(0, 0);
    long startSeconds = ScriptedCluster.WINDOW.getStartSeconds();
    Reservation reservation =
        new Reservation(
            CellSet.of(script.getCell(0), script.getCell(1)),
            1,
            Window.ofSeconds(startSeconds, startSeconds + 3600));
    script.connectShards();
    script.cluster.getNetwork().setFilter((_, _, category) -> category == MessageCategory.WORKER);
    Plan flight = script.createPlan(3, List.of(reservation), List.of());
    History.Exchange<Submission, Acknowledgement> submission = script.sendPlan(node, flight);
    script.loop.runFor(SECOND_MICROS / 4);

    History.Exchange<?, ReadResult<Verdict>> dryRun =
        script
            .simulator
            .getHistory()
            .runQuery(
                node,
                new Query.DryRun(
                    submission.request.encodedPlan(),
                    List.of(Zones.getCellZone(script.getCell(0)))),
                Positions.createPosition(script.cluster.getUnixMicros(), 0));
    script.loop.runFor(SECOND_MICROS / 4);
    assertThat(dryRun.isAnswered()).isFalse();
    script.cluster.getNetwork().setFilter((_, _, _) -> false);

    assertThat(script.awaitStatus(submission)).isEqualTo(Status.ADMITTED);
    assertThat(script.awaitResult(dryRun).value()).isEqualTo(Verdict.ADMITTED);
  }
}
