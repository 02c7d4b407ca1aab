package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.message.SequencerMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Schedules within one shard that give a wrong answer under a simpler design. */
final class ReplicaScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(5, 1);
  private final long cell = script.getCell(0);

  @Test
  void ordersCancellationFromOtherRegionAgainstHigherPlans() {
    PlanId target = script.submitPlan(script.getNode(0, 0), script.createFlight(3, cell)).id();
    History.Exchange<Submission, Acknowledgement> cancellation =
        script.sendPlan(script.getNode(0, 4), script.createCancellation(target));
    List<History.Exchange<Submission, Acknowledgement>> flights = new ArrayList<>();
    for (int index = 0; index < 30; index++) {
      flights.add(script.sendPlan(script.getNode(0, 0), script.createFlight(3, cell)));
      script.loop.runFor(10_000);
    }

    assertThat(script.awaitStatus(cancellation)).isEqualTo(Status.ADMITTED);
    assertThat(flights.stream().map(script::awaitStatus).filter(Status.ADMITTED::equals))
        .hasSize(1);
    script.checkPromises();
  }

  @Test
  void stampsCancellationAboveTargetThatIsStampedAhead() {
    long session = Positions.createPosition(script.cluster.getUnixMicros() + SECOND_MICROS, 0);
    Acknowledgement target =
        script.awaitResult(
            script
                .simulator
                .getHistory()
                .submitPlan(
                    script.getNode(0, 0), script.createFlight(1, cell), session, 0, _ -> {}));
    assertThat(target.verdict()).isNull();

    assertThat(
            script.awaitStatus(
                script.sendPlan(script.getNode(0, 0), script.createCancellation(target.id()))))
        .isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  @Test
  void answersUnknownOutcomeWhenSurrogateMayCommitTheTail() {
    script.submitPlan(script.getNode(0, 0), script.createFlight(1, cell));
    script.loop.runFor(SECOND_MICROS);
    History.Exchange<Submission, Acknowledgement> exchange =
        script.sendPlan(script.getNode(0, 0), script.createFlight(1, cell));
    script.loop.runFor(5_000);
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 0 || receiver == 0);
    script.loop.runFor(3 * SECOND_MICROS);
    History.Exchange<Submission, Acknowledgement> refused =
        script.sendPlan(script.getNode(0, 0), script.createFlight(1, cell));
    script.loop.runFor(SECOND_MICROS);

    assertThat(exchange.error.getCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(refused.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(readState(1, Positions.ORIGIN).admittedCount()).isEqualTo(2);
    assertThat(readState(0, Positions.ORIGIN).admittedCount()).isEqualTo(1);
    script.checkPromises();
  }

  @Test
  void refusesSessionReadAtOnceAfterLongQuorumLoss() {
    script.cluster.getNetwork().setFilter((sender, receiver, _) -> sender == 4 || receiver == 4);
    script.loop.runFor(2 * SECOND_MICROS);
    Acknowledgement answer = script.submitPlan(script.getNode(0, 0), script.createFlight(1, cell));
    History.Exchange<?, ?> read =
        script
            .simulator
            .getHistory()
            .runQuery(script.getNode(0, 4), new Query.State(), answer.session());
    script.loop.runFor(20_000);

    assertThat(read.error.getCode()).isEqualTo(ErrorCode.UNAVAILABLE);
    script.checkPromises();
  }

  /** etcd issue 20418 and Ratis pull request 1311: a paused node answers below the session. */
  @Test
  void waitsForSessionAfterPause() {
    script
        .getNode(0, 4)
        .getProcess()
        .listThreads()
        .forEach(thread -> thread.stallFor(3 * SECOND_MICROS));
    Acknowledgement answer = script.submitPlan(script.getNode(0, 0), script.createFlight(1, cell));

    assertThat(readState(4, answer.session()).admittedCount()).isEqualTo(1);
    script.checkPromises();
  }

  /** etcd issues 14370 and 13766: an answer or an applied index gets ahead of the durable data. */
  @Test
  void keepsAcknowledgedPlansOfSingleNodeThroughPowerCuts() {
    ScriptedCluster single = new ScriptedCluster(1, 1);
    List<Status> statuses = new ArrayList<>();
    for (int index = 0; index < 4; index++) {
      History.Exchange<Submission, Acknowledgement> exchange =
          single
              .simulator
              .getHistory()
              .submitPlan(
                  single.getNode(0, 0),
                  single.createFlight(1, cell),
                  Positions.ORIGIN,
                  10_000,
                  _ -> single.getNode(0, 0).crashNode());
      statuses.add(single.awaitStatus(exchange));
      single.simulator.startCluster();
    }

    assertThat(statuses)
        .containsExactly(Status.ADMITTED, Status.ADMITTED, Status.ADMITTED, Status.EXCLUDED);
    single.checkPromises();
  }

  @Test
  void stopsServingAfterDivergence() {
    ScriptedCluster diverging = new ScriptedCluster(5, 1, 1, PlantedBug.CORRUPT_VERDICT);
    diverging.submitPlan(diverging.getNode(0, 1), diverging.createFlight(1, cell));
    diverging.loop.runFor(5 * SECOND_MICROS);

    assertThat(diverging.getNode(0, 0).getProcess().getStatus().detail()).startsWith("diverged");
    assertThat(diverging.cluster.getNodes())
        .map(SimulatedNode::isServing)
        .containsExactly(false, true, true, true, true);
    assertThat(diverging.getNode(0, 1).getProcess().getRegistry().listDifferingNodes())
        .containsExactly("region-0-0");

    diverging.getNode(0, 0).crashNode();
    diverging.getNode(0, 4).crashNode();
    diverging.getNode(0, 0).startNode();
    for (int step = 0; step < 50; step++) {
      diverging.loop.runFor(SECOND_MICROS / 10);
      assertThat(diverging.getNode(0, 0).isServing()).isFalse();
    }
    assertThat(diverging.getNode(0, 0).getProcess().getStatus().detail()).startsWith("diverged");
  }

  @Test
  void forwardsPlanOfNodeThatDoesNotLeadItsStream() {
    script.getNode(0, 0).getProcess().postToSequencer(new SequencerMessage.StartHandover());
    script.loop.runFor(SECOND_MICROS);

    assertThat(
            script.awaitStatus(script.sendPlan(script.getNode(0, 0), script.createFlight(1, cell))))
        .isEqualTo(Status.ADMITTED);
    assertThat(script.checkPromises().get("forwarded_plans")).isPositive();
  }

  @Test
  void dropsMalformedMessagesOfEveryCategory() {
    SimulatedProcess process = script.getNode(0, 0).getProcess();
    for (MessageCategory category : MessageCategory.values()) {
      process.deliverMessage(1, category, new byte[] {1, 2, 3});
    }
    script.loop.runFor(SECOND_MICROS);

    assertThat(script.checkPromises().get("malformed_messages"))
        .isEqualTo(MessageCategory.values().length);
  }

  private StateSummary readState(int region, long session) {
    return script
        .awaitResult(
            script
                .simulator
                .getHistory()
                .runQuery(script.getNode(0, region), new Query.State(), session))
        .value();
  }
}
