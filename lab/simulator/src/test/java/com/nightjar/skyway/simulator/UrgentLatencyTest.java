package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static com.nightjar.skyway.simulator.ShardLoad.assertVerdictWithin;
import static com.nightjar.skyway.simulator.ShardLoad.getLatencyMicros;
import static com.nightjar.skyway.simulator.ShardLoad.setCostFactor;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Urgent requests for shard 0, which is full. See {@link ShardLoad}. */
final class UrgentLatencyTest {
  private static final long TARGET_MICROS = 300_000;

  private final ShardLoad load = new ShardLoad(3, 3);
  private final SimulatedNode receiver = load.script.getNode(1, 1);

  /** The detour to another region takes about 110 ms here. */
  @Test
  void passesPlansOnPastLaggingNode() {
    createLaggingNode();

    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      Plan emergency = ShardLoad.copyFlight(load.createFlight(0), "rescue", true);
      exchanges.add(load.script.sendPlan(receiver, emergency));
      load.sendPlans(250);
    }
    load.awaitResponses(exchanges);

    assertThat(exchanges).allSatisfy(exchange -> assertVerdictWithin(exchange, 500_000));
    finishSimulation();
  }

  @Test
  void readsClosuresPastLaggingNode() {
    createLaggingNode();

    List<History.Exchange<?, ?>> exchanges = new ArrayList<>();
    for (int index = 0; index < 8; index++) {
      Plan flight = load.createCrossingFlight(receiver);
      Query.ActivePlans query =
          new Query.ActivePlans(
              PlanParts.listCells(flight),
              Objects.requireNonNull(flight.findFlightWindow()),
              AreaSelection.CONSTRAINTS);
      long session = Positions.createPosition(load.script.cluster.getUnixMicros() - 60_000, 0);
      exchanges.add(load.script.simulator.getHistory().runQuery(receiver, query, session));
      load.sendPlans(250);
    }
    load.script.loop.runFor(2 * SECOND_MICROS);

    assertThat(exchanges)
        .allSatisfy(exchange -> {
          assertThat(exchange.result).isNotNull();
          assertThat(getLatencyMicros(exchange)).isLessThan(TARGET_MICROS);
        });
    finishSimulation();
  }

  /**
   * Expects the known issue urgent-plans-wait-for-backlog: entries are decided in their order, and
   * the credits of the first moment of an overload form a backlog. No verdict should be late.
   */
  @Test
  void delaysEmergenciesBehindBacklogOfMajority() {
    load.useAllSenders();
    load.sendPlans(1_000);
    setCostFactor(load.partNodes, 200);

    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 40; index++) {
      load.sendPlans(50);
      exchanges.add(
          load.script.sendPlan(receiver, load.createCrossingFlight(receiver, "rescue", true)));
    }
    load.awaitResponses(exchanges);

    assertThat(exchanges)
        .allSatisfy(exchange -> assertVerdictWithin(exchange, SECOND_MICROS))
        .anyMatch(exchange -> getLatencyMicros(exchange) > TARGET_MICROS);
  }

  /** Leaves the receiver's region with a node that is about 0.7 s behind, and still healthy. */
  private void createLaggingNode() {
    load.useAllSenders();
    load.script.loop.runFor(3 * SECOND_MICROS);
    load.sendPlans(1_000);
    setCostFactor(load.partNodes, 150);
    setCostFactor(List.of(load.partNodes.get(1)), 190);
    load.sendPlans(2_000);
  }

  private void finishSimulation() {
    setCostFactor(load.partNodes, 0);
    load.script.checkPromises();
  }
}
