package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One shard sends another 1,000 parts a second, from soon after the nodes' start. At a cost factor
 * of 100 they need one thread. This is the workload that showed the faults of release 0.4.0.
 */
final class OverloadOnsetTest {
  private static final long PLAN_INTERVAL_MICROS = 1_000;

  @ParameterizedTest
  @CsvSource({"3, 125", "3, 300", "6, 200"})
  void decidesNearCapacityAndRefusesExcess(int regionCount, int costFactor) {
    CrossingLoad load = new CrossingLoad(regionCount);
    setCostFactor(load.partNodes, costFactor);

    var exchanges = load.sendPlans(6_000);
    load.awaitResponses(exchanges);

    assertThat(exchanges)
        .filteredOn(exchange -> exchange.error != null)
        .isNotEmpty()
        .allSatisfy(exchange -> {
          assertThat(Objects.requireNonNull(exchange.error).getCode())
              .isEqualTo(ErrorCode.OVERLOADED);
          assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(SECOND_MICROS);
        });
    assertThat(exchanges)
        .filteredOn(exchange -> exchange.error == null)
        .hasSizeGreaterThan(exchanges.size() * 95 / costFactor)
        .allSatisfy(exchange -> assertVerdictWithin(exchange, SECOND_MICROS));
    assertThat(load.home.getProcess().getStatus().counters().get("vote_requests")).isLessThan(100);
    setCostFactor(load.partNodes, 0);
    load.script.loop.runFor(SECOND_MICROS / 2);
    load.assertAllDecided(load.sendPlans(200));
  }

  @Test
  void refusesOnlyWith429AfterSuddenEightfoldOverload() {
    CrossingLoad load = new CrossingLoad(3);
    setCostFactor(load.partNodes, 800);

    var exchanges = load.sendPlans(3_000);

    load.awaitResponses(exchanges);

    assertThat(exchanges)
        .allMatch(History.Exchange::isAnswered)
        .filteredOn(exchange -> exchange.error != null)
        .isNotEmpty()
        .allSatisfy(exchange -> {
          assertThat(Objects.requireNonNull(exchange.error).getCode())
              .isEqualTo(ErrorCode.OVERLOADED);
          assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(SECOND_MICROS);
        });
    setCostFactor(load.partNodes, 0);
    load.script.loop.runFor(5 * SECOND_MICROS);
    load.assertAllDecided(load.sendPlans(200));
  }

  @Test
  void decidesOtherShardsPlansAndCancellationsDuringOverload() {
    CrossingLoad load = new CrossingLoad(3);
    var flights = load.sendPlans(20);
    load.awaitResponses(flights);
    setCostFactor(load.partNodes, 200);
    load.sendPlans(1_500);

    List<History.Exchange<Submission, Acknowledgement>> localPlans = new ArrayList<>();
    List<History.Exchange<Submission, Acknowledgement>> cancellations = new ArrayList<>();
    for (var flight : flights) {
      localPlans.add(load.script.sendPlan(load.home, load.createFlight(load.homeCell)));
      PlanId id = Objects.requireNonNull(flight.result).id();
      cancellations.add(load.script.sendPlan(load.home, load.script.createCancellation(id)));
      load.sendPlans(50);
    }

    setCostFactor(load.partNodes, 0);
    load.assertAllDecided(cancellations);
    assertThat(localPlans).allSatisfy(exchange -> assertVerdictWithin(exchange, 125_000));
  }

  @ParameterizedTest
  @ValueSource(longs = {150_000, 400_000, 800_000})
  void refusesNothingAfterStallOfWholeGroup(long stallMicros) {
    CrossingLoad load = new CrossingLoad(3);
    setCostFactor(load.partNodes, 20);
    var exchanges = load.sendPlans(500);

    for (SimulatedNode node : load.partNodes) {
      node.getProcess().listThreads().forEach(thread -> thread.stallFor(stallMicros));
    }
    exchanges.addAll(load.sendPlans(3_000));

    load.awaitResponses(exchanges);
    assertThat(exchanges)
        .noneMatch(
            exchange -> exchange.error != null && exchange.error.getCode() == ErrorCode.OVERLOADED);
    load.script.checkPromises();
  }

  @Test
  void refusesNothingForOneSlowNode() {
    CrossingLoad load = new CrossingLoad(3);
    List<SimulatedNode> slowNodes = load.partNodes.subList(0, 1);
    setCostFactor(slowNodes, 150);

    var exchanges = load.sendPlans(3_000);

    setCostFactor(slowNodes, 0);
    load.assertAllDecided(exchanges);
  }

  private static void setCostFactor(List<SimulatedNode> nodes, long costFactor) {
    for (SimulatedNode node : nodes) {
      node.getProcess().boundSteps();
      node.getProcess().setCpuCostFactor(costFactor);
    }
  }

  private static void assertVerdictWithin(
      History.Exchange<Submission, Acknowledgement> exchange, long limitMicros) {
    assertThat(exchange.error).isNull();
    assertThat(Objects.requireNonNull(Objects.requireNonNull(exchange.result).verdict()).status())
        .isEqualTo(Status.ADMITTED);
    assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(limitMicros);
  }

  /** Independent flights across both shards, which the first region's node of their home stamps. */
  private static final class CrossingLoad {
    final ScriptedCluster script;
    final SimulatedNode home;
    final long homeCell;
    final List<SimulatedNode> partNodes;
    private final long[] cells;
    private long startSeconds = ScriptedCluster.WINDOW.getStartSeconds();

    CrossingLoad(int regionCount) {
      script = new ScriptedCluster(regionCount, 2);
      cells = new long[] {script.getCell(0), script.getCell(1)};
      SmallAirspace airspace = script.cluster.getAirspace();
      PlanId id = PlanCodec.encodePlan(script.createFlight(1, cells), airspace.getAirspace()).id();
      int homeShard = airspace.getShardMap().getHomeShard(id);
      home = script.getNode(homeShard, 0);
      homeCell = cells[homeShard];
      partNodes = script.cluster.listGroup(script.getNode(1 - homeShard, 0));
      script.connectShards();
    }

    Plan createFlight(long... flightCells) {
      Window window = Window.ofSeconds(startSeconds, startSeconds + 60);
      startSeconds += 60;
      return script.createPlan(
          1, List.of(new Reservation(CellSet.of(flightCells), 1, window)), List.of());
    }

    List<History.Exchange<Submission, Acknowledgement>> sendPlans(int count) {
      List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
      for (int index = 0; index < count; index++) {
        exchanges.add(script.sendPlan(home, createFlight(cells)));
        script.loop.runFor(PLAN_INTERVAL_MICROS);
      }
      return exchanges;
    }

    void awaitResponses(List<History.Exchange<Submission, Acknowledgement>> exchanges) {
      script.loop.runUntil(
          () -> exchanges.stream().allMatch(History.Exchange::isAnswered), 15 * SECOND_MICROS);
    }

    /** It also checks every promise, which ends the simulation. */
    void assertAllDecided(List<History.Exchange<Submission, Acknowledgement>> exchanges) {
      awaitResponses(exchanges);
      assertThat(exchanges)
          .allSatisfy(exchange -> assertVerdictWithin(exchange, 2 * SECOND_MICROS));
      script.checkPromises();
    }
  }
}
