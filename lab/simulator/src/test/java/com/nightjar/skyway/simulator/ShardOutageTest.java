package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.Query;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Shard 1 has no majority, while a plan that crosses into it is undecided in shard 0. */
final class ShardOutageTest {
  private static final Window OTHER_WINDOW =
      Window.ofSeconds(
          ScriptedCluster.WINDOW.getStartSeconds() + 600,
          ScriptedCluster.WINDOW.getStartSeconds() + 660);

  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final long cell = script.getCell(0);
  private final SimulatedNode node = script.getNode(0, 0);

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void servesIndependentPlansAcrossRestart(boolean isPartCommitted, boolean isDiskLost) {
    PlanId holder = script.submitPlan(node, script.createFlight(1, cell)).id();
    startOutage(isPartCommitted);
    Acknowledgement dependent =
        script.awaitResult(script.sendPlan(node, script.createFlight(1, cell)));
    assertThat(dependent.verdict()).isNull();

    // The dependent plan is below the cancellation, so the holder still counts for it.
    assertThat(script.awaitStatus(script.sendPlan(node, script.createCancellation(holder))))
        .isEqualTo(Status.ADMITTED);
    checkIndependentPlan(node, 1);
    script.loop.runFor(15 * SECOND_MICROS);

    SimulatedNode restarted = script.getNode(0, 2);
    if (isDiskLost) {
      restarted.replaceDisk(restarted.createEmptyDisk());
    }
    restarted.crashNode();
    restarted.startNode();
    script.loop.runFor(5 * SECOND_MICROS);
    checkIndependentPlan(restarted, 2);
    assertThat(restarted.getProcess().getStatus().healthProblem()).isEmpty();
    assertThat(
            script
                .awaitResult(script.sendQuery(restarted, new Query.PlanById(dependent.id())))
                .value()
                .isPending())
        .isTrue();
    // A node copies plans only if its peers have released their logs above the undecided plan.
    assertThat(restarted.getProcess().getStatus().counters().getOrDefault("snapshot_plans", 0L))
        .isEqualTo(isDiskLost ? 3 : 0);

    script.checkPromises();
    PlanState state = readWithSession(restarted, new Query.PlanById(dependent.id()), dependent);
    assertThat(state.decided().verdict().status())
        .isEqualTo(isPartCommitted ? Status.EXCLUDED : Status.ADMITTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void stopsNodeThatDivergesDuringOutage(boolean hasFurtherDeferrals) {
    ScriptedCluster diverging = new ScriptedCluster(3, 2, 1, PlantedBug.CORRUPT_VERDICT);
    SimulatedNode correctNode = diverging.getNode(0, 1);
    startOutage(diverging, true);
    diverging.submitPlan(
        correctNode,
        diverging.createPlan(
            1, List.of(new Reservation(CellSet.of(cell), 1, OTHER_WINDOW)), List.of()));
    for (int step = 0; step < 20; step++) {
      if (hasFurtherDeferrals) {
        diverging.sendPlan(correctNode, diverging.createFlight(2, cell));
      }
      diverging.loop.runFor(SECOND_MICROS / 2);
    }

    assertThat(diverging.getNode(0, 0).getProcess().getStatus().detail()).startsWith("diverged");
    assertThat(diverging.cluster.listGroup(correctNode))
        .map(SimulatedNode::isServing)
        .containsExactly(false, true, true);
  }

  @Test
  void refusesExpiredPlanUnlessItsOwnAttemptIsDeferred() {
    startOutage(true);
    Plan dependent = script.createFlight(2, cell);
    assertThat(script.awaitResult(script.sendPlan(node, dependent)).verdict()).isNull();
    script.loop.runFor(
        ScriptedCluster.WINDOW.getEndSeconds() * SECOND_MICROS
            - SimulatedCluster.START_UNIX_MICROS);

    assertThat(script.awaitError(script.sendPlan(node, script.createFlight(1, cell))))
        .isEqualTo(ErrorCode.INVALID_REQUEST);
    assertThat(script.awaitError(script.sendPlan(script.getNode(0, 1), dependent)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    script.checkPromises();
  }

  @Test
  void requestsFewSnapshotsWhilePeersDeferTheSameAttempts() {
    startOutage(true);
    int[] messageCount = {0};
    script
        .cluster
        .getNetwork()
        .setFilter((_, _, category) -> {
          messageCount[0] += category == MessageCategory.SNAPSHOT ? 1 : 0;
          return false;
        });

    for (int index = 0; index < 100; index++) {
      script.sendPlan(node, script.createFlight(2, cell));
      script.loop.runFor(SECOND_MICROS / 10);
    }

    assertThat(messageCount[0]).isLessThan(200);
  }

  @Test
  void takesDeferredVerdictFromItsGroupWhenOtherShardStaysUnreachable() {
    startOutage(true);
    Acknowledgement dependent =
        script.awaitResult(script.sendPlan(node, script.createFlight(1, cell)));
    Topology topology = script.cluster.getTopology();
    script
        .cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) -> receiver == node.getIndex() && topology.getShard(sender) == 1);

    script.cluster.getNodes().forEach(SimulatedNode::startNode);
    script.loop.runFor(10 * SECOND_MICROS);

    assertThat(node.getProcess().getStatus().through()).isGreaterThan(dependent.session());
    script.checkPromises();
  }

  /**
   * Sends a plan of 2 units across both shards, and crashes shard 1 before any vote is delivered.
   */
  private void startOutage(boolean isPartCommitted) {
    startOutage(script, isPartCommitted);
  }

  private static void startOutage(ScriptedCluster script, boolean isPartCommitted) {
    script.connectShards();
    script
        .cluster
        .getNetwork()
        .setFilter((_, _, category) ->
            category == MessageCategory.WORKER
                || (category == MessageCategory.PROPOSAL && !isPartCommitted));
    script.sendPlan(
        script.getNode(0, 0), script.createFlight(2, script.getCell(0), script.getCell(1)));
    script.loop.runFor(SECOND_MICROS / 4);
    for (int region = 0; region < 3; region++) {
      script.getNode(1, region).crashNode();
    }
    script.loop.runFor(SECOND_MICROS / 4);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
  }

  private void checkIndependentPlan(SimulatedNode receiver, long expectedUnits) {
    Reservation reservation = new Reservation(CellSet.of(cell), 1, OTHER_WINDOW);
    Acknowledgement answer =
        script.submitPlan(receiver, script.createPlan(1, List.of(reservation), List.of()));

    assertThat(answer.verdict()).isEqualTo(Verdict.ADMITTED);
    assertThat(readWithSession(receiver, new Query.PlanById(answer.id()), answer).decided())
        .isNotNull();
    assertThat(
            readWithSession(receiver, new Query.Occupancy(CellSet.of(cell), OTHER_WINDOW), answer)
                .entries())
        .extracting(OccupancyEntry::units)
        .containsExactly(expectedUnits);
  }

  private <T> T readWithSession(SimulatedNode receiver, Query<T> query, Acknowledgement answer) {
    return script
        .awaitResult(script.simulator.getHistory().runQuery(receiver, query, answer.session()))
        .value();
  }
}
