package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ReplacementRights;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.Submission;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node of shard 0 gets requests for shard 1, some or all of whose nodes have failed. */
final class ShardFailoverTest {
  private static final int REGION_COUNT = 9;

  private final ScriptedCluster script = new ScriptedCluster(REGION_COUNT, 2);
  private final SimulatedNode node = script.getNode(0, 0);
  private final long remoteCell = script.getCell(1);

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void failsOverInTimeThatDoesNotDependOnFailedRegionCount(int failedCount) {
    script.submitPlan(node, script.createFlight(1, remoteCell));
    crashNearestNodes(failedCount);

    History.Exchange<Submission, Acknowledgement> exchange =
        script.sendPlan(node, script.createFlight(1, remoteCell));

    assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
    assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(600_000);
    script.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(ints = {5, REGION_COUNT})
  void refusesPlansForShardWithoutMajorityBeforeStampingThem(int failedCount) {
    script.submitPlan(node, script.createFlight(1, remoteCell));
    crashNearestNodes(failedCount);
    script.loop.runFor(ScriptedCluster.SECOND_MICROS);
    Plan crossing = script.createFlight(1, script.getCell(0), remoteCell);

    for (Plan plan : List.of(script.createFlight(1, remoteCell), crossing)) {
      History.Exchange<Submission, Acknowledgement> exchange = script.sendPlan(node, plan);
      assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(130_000);
    }

    // The check fails if a refused plan is saved once the shard is back.
    script.checkPromises();
  }

  @Test
  void failsOverFromNodeThatSendsButDoesNotReceive() {
    script.connectShards();
    SimulatedNode neighbor = script.getNode(1, 0);
    script
        .cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) -> sender == node.getIndex() && receiver == neighbor.getIndex());
    script.loop.runFor(3 * ScriptedCluster.SECOND_MICROS);

    var exchange = script.sendPlan(node, script.createFlight(1, remoteCell));

    assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
    assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(600_000);
    script.checkPromises();
  }

  @Test
  void endsRequestInFlightOnceItsShardIsUnreachable() {
    script.connectShards();
    crashNearestNodes(REGION_COUNT);

    History.Exchange<Submission, Acknowledgement> exchange =
        script.sendPlan(node, script.createFlight(1, remoteCell));

    assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(exchange.receiveMicros - exchange.sendMicros)
        .isLessThan(ScriptedCluster.SECOND_MICROS);
  }

  @ParameterizedTest
  @ValueSource(ints = {5, REGION_COUNT})
  void refusesPlanForFailedShardThatNodeHasNotUsedRecently(int failedCount) {
    script.connectShards();
    crashNearestNodes(failedCount);
    script.loop.runFor(12 * ScriptedCluster.SECOND_MICROS);

    var exchange = script.sendPlan(node, script.createFlight(1, remoteCell));

    assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(exchange.receiveMicros - exchange.sendMicros)
        .isLessThan(ScriptedCluster.SECOND_MICROS);
    script.checkPromises();
  }

  @Test
  void refusesExpiredRequestThatItsShardDoesNotAnswer() {
    crashNearestNodes(REGION_COUNT);
    Plan plan = script.createFlight(1, remoteCell);
    Airspace airspace = script.cluster.getAirspace().getAirspace();
    Submission submission =
        Submission.create(
            plan,
            PlanCodec.encodePlan(plan, airspace),
            airspace,
            Positions.ORIGIN,
            10_000,
            new ReplacementRights(null, true, true),
            Submission.EXPIRED_POSITION,
            Submission.ANY_VERSION);

    var exchange = script.simulator.getHistory().sendSubmission(node, submission, _ -> {});

    assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void readsWithoutSessionWhileOtherShardHasNoMajority() {
    script.submitPlan(node, script.createFlight(1, script.getCell(0), remoteCell));
    for (int region = 1; region < REGION_COUNT; region++) {
      script.getNode(1, region).crashNode();
    }
    script.loop.runFor(5 * ScriptedCluster.SECOND_MICROS);

    for (SimulatedNode reader : List.of(node, script.getNode(1, 0))) {
      assertThat(
              script
                  .awaitResult(script.sendQuery(reader, new Query.State()))
                  .value()
                  .admittedCount())
          .isOne();
      Query.Listing listing = new Query.Listing(Positions.ORIGIN, 10);
      assertThat(script.awaitResult(script.sendQuery(reader, listing)).value().records())
          .hasSize(1);
      Query.Occupancy area =
          new Query.Occupancy(CellSet.of(script.getCell(0), remoteCell), ScriptedCluster.WINDOW);
      assertThat(script.awaitResult(script.sendQuery(reader, area)).value().entries()).hasSize(2);
    }
    script.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsAreaWithoutSessionAfterHealthyShardHasDiscardedCommonPosition(boolean isRestarted) {
    long localCell = script.getCell(0);
    RuleEdit edit = new RuleEdit(5L, List.of(), CellSet.of(), List.of(), List.of(), null);
    script.submitPlan(node, new ConfigurationChange(0, edit).toPlan("authority", "capacity"));
    Acknowledgement crossing =
        script.submitPlan(node, script.createFlight(1, localCell, remoteCell));
    Acknowledgement local = script.submitPlan(node, script.createFlight(2, localCell));
    for (int region = 1; region < REGION_COUNT; region++) {
      script.getNode(1, region).crashNode();
    }
    script.loop.runFor(2 * ScriptedCluster.SECOND_MICROS);
    script.submitPlan(node, script.createCancellation(local.id()));
    script.loop.runFor(12 * ScriptedCluster.SECOND_MICROS);
    if (isRestarted) {
      node.restartNode();
      script.loop.runUntil(node::isServing, 10 * ScriptedCluster.SECOND_MICROS);
    }

    CellSet cells = CellSet.of(localCell, remoteCell);
    var occupancy =
        script.awaitResult(
            script.sendQuery(node, new Query.Occupancy(cells, ScriptedCluster.WINDOW)));
    var active =
        script.awaitResult(
            script.sendQuery(
                node, new Query.ActivePlans(cells, ScriptedCluster.WINDOW, AreaSelection.CELLS)));

    assertThat(occupancy.value().entries())
        .extracting(OccupancyEntry::units)
        .containsExactlyInAnyOrder(3L, 1L);
    assertThat(occupancy.value().entries()).extracting(OccupancyEntry::capacity).containsOnly(5L);
    assertThat(active.value()).containsExactly(crossing.position(), local.position());
    assertThat(active.isStale()).isTrue();
    script.checkPromises();
  }

  private void crashNearestNodes(int count) {
    script
        .cluster
        .getTopology()
        .listRegionsByDistance(0)
        .subList(0, count)
        .forEach(region -> script.getNode(1, region).crashNode());
  }
}
