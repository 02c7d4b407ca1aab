package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static com.nightjar.skyway.simulator.ShardLoad.assertVerdictWithin;
import static com.nightjar.skyway.simulator.ShardLoad.getLatencyMicros;
import static com.nightjar.skyway.simulator.ShardLoad.setCostFactor;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** See {@link ShardLoad}. */
final class OverloadedShardTest {
  /** At version 6, plans first wait as for a stall, so only later refusals come at once. */
  @ParameterizedTest
  @CsvSource({
    "3, 125, V5, 0",
    "3, 300, V5, 0",
    "6, 200, V5, 0",
    "3, 125, V6, 4000",
    "3, 300, V6, 1000",
    "6, 200, V6, 1500"
  })
  void decidesNearCapacityAndRefusesExcessAtOnce(
      int regionCount, int costFactor, ClusterVersion version, int onsetPlanCount) {
    ShardLoad load = new ShardLoad(regionCount, 2, version);
    setCostFactor(load.partNodes, costFactor);

    var exchanges = load.sendPlans(6_000);
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, SECOND_MICROS);
    assertThat(exchanges.subList(onsetPlanCount, exchanges.size()))
        .filteredOn(exchange -> exchange.error != null && getLatencyMicros(exchange) >= 10_000)
        .hasSizeLessThanOrEqualTo(version == ClusterVersion.V5 ? 0 : 20);
    assertVerdicts(exchanges, exchanges.size() * 95 / costFactor, SECOND_MICROS);
    assertThat(load.sumCounter("vote_requests")).isLessThan(100);
    assertRecovery(load);
  }

  @Test
  void refusesOnlyWith429AfterSuddenEightfoldOverload() {
    ShardLoad load = new ShardLoad(3, 2);
    setCostFactor(load.partNodes, 800);

    var exchanges = load.sendPlans(3_000);
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, SECOND_MICROS);
    assertVerdicts(exchanges, exchanges.size() * 90 / 800, 3 * SECOND_MICROS / 2);
    assertRecovery(load);
  }

  @Test
  void refusesOnlyWith429AfterSuddenLossOfCpuTime() {
    ShardLoad load = new ShardLoad(3, 2);
    load.sendPlans(1_000);
    setCostFactor(load.partNodes, 600);

    var exchanges = load.sendPlans(3_000);
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, SECOND_MICROS);
    assertVerdicts(exchanges, exchanges.size() * 80 / 600, 3 * SECOND_MICROS / 2);
    assertRecovery(load);
  }

  @ParameterizedTest
  @CsvSource({"3, 2, 1500", "3, 2, 2500", "3, 12, 800", "5, 4, 1500"})
  void refusesOnlyWith429WhileWholeShardIsSecondsBehind(
      int regionCount, int shardCount, int costFactor) {
    ShardLoad load = new ShardLoad(regionCount, shardCount);
    if (shardCount > 2) {
      load.useAllSenders();
    }
    load.sendPlans(1_000);
    setCostFactor(load.partNodes, costFactor);

    var exchanges = load.sendPlans(3_000);
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, SECOND_MICROS);
    setCostFactor(load.partNodes, 0);
    load.script.loop.runFor(5 * SECOND_MICROS);
    load.assertAllDecided(load.sendPlans(200));
  }

  /** Expects the known issue overloaded-shard-collapses. Each error should be an early 429. */
  @Test
  void leavesOutcomesUnknownAfterSuddenFiftyfoldLossOfCpuTime() {
    ShardLoad load = new ShardLoad(3, 2);
    load.sendPlans(1_000);
    setCostFactor(load.partNodes, 5_000);

    var exchanges = load.sendPlans(1_000);
    load.awaitResponses(exchanges);

    assertThat(exchanges)
        .anyMatch(exchange ->
            exchange.error != null && exchange.error.getCode() == ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void refusesOnlyOrdinaryPlansWhileSingleShardIsSecondsBehind() {
    ShardLoad load = new ShardLoad(3, 1);
    SimulatedNode home = load.partNodes.getFirst();
    setCostFactor(load.partNodes, 200);

    List<History.Exchange<Submission, Acknowledgement>> flights = new ArrayList<>();
    List<History.Exchange<Submission, Acknowledgement>> emergencies = new ArrayList<>();
    for (int index = 0; index < 60; index++) {
      flights.addAll(load.sendPlans(100));
      emergencies.add(load.script.sendPlan(home, load.createCrossingFlight(home, "rescue", true)));
    }
    load.awaitResponses(flights);
    load.awaitResponses(emergencies);

    // Without admission control, a burst of these costly entries is a step of a second.
    assertOnlyRefusalsWithin(flights, 2 * SECOND_MICROS);
    assertThat(emergencies)
        .allSatisfy(exchange -> assertVerdictWithin(exchange, 6 * SECOND_MICROS));
  }

  /** The receiving node repeats its call to the home node every second. */
  @Test
  void refusesPassedOnPlansWith429AfterLongWait() {
    ShardLoad load = new ShardLoad(3, 3);
    SimulatedNode home = load.senders.getFirst();
    setCostFactor(load.partNodes, 800);

    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 1_500; index++) {
      exchanges.add(
          load.script.sendPlan(
              load.script.getNode(2, 0), load.createCrossingFlight(home, "large", true)));
      load.script.loop.runFor(ShardLoad.PLAN_INTERVAL_MICROS);
    }
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, 5 * SECOND_MICROS);
  }

  @Test
  void decidesPassedOnPlanAfterStallOfAllDecidingThreadsOfItsHome() {
    ShardLoad load = new ShardLoad(3, 2);
    Plan flight = load.createLocalFlight(load.partNodes.getFirst());
    for (SimulatedNode node : load.partNodes) {
      // The first two threads run the protocol and the disk.
      node.getProcess().listThreads().stream().skip(2).forEach(thread -> thread.stallFor(800_000));
    }

    load.assertAllDecided(List.of(load.script.sendPlan(load.senders.getFirst(), flight)));
  }

  @Test
  void refusesPassedOnPlanOnceOverloadedNodeHasRefusedItsCopyToo() {
    ShardLoad load = new ShardLoad(3, 3);
    SimulatedNode home = load.senders.getFirst();
    load.partNodes.forEach(SimulatedNode::crashNode);
    setCostFactor(load.script.cluster.listGroup(home), 130);
    for (int index = 0; index < 2_000; index++) {
      load.script.sendPlan(load.script.getNode(2, 0), load.createLocalFlight(home));
      load.script.loop.runFor(ShardLoad.PLAN_INTERVAL_MICROS);
    }
    home.getProcess().listThreads().stream().skip(2).forEach(thread -> thread.stallFor(900_000));

    var exchange = load.script.sendPlan(load.script.getNode(2, 0), load.createCrossingFlight(home));

    assertThat(load.script.awaitError(exchange)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  /** Its clients are faster at another region. */
  @Test
  void answers503IfOnlyThisNodeIsSecondsBehind() {
    ShardLoad load = new ShardLoad(3, 1);
    setCostFactor(load.senders, 1_500);

    var exchanges = load.sendPlans(4_000);

    assertThat(exchanges)
        .filteredOn(exchange -> exchange.error != null)
        .extracting(exchange -> Objects.requireNonNull(exchange.error).getCode())
        .contains(ErrorCode.UNAVAILABLE)
        .doesNotContain(ErrorCode.OVERLOADED);
  }

  /**
   * Expects the known issue starved-nodes-refuse: a slow minority limits nobody, so it falls behind
   * while the majority just keeps up. Each error should be a 429.
   */
  @Test
  void answers503AtSlowestNodeWhileAllLackCpuTime() {
    ShardLoad load = new ShardLoad(3, 1);
    load.senders.clear();
    load.senders.addAll(load.partNodes);
    load.sendPlans(1_000);
    setCostFactor(load.partNodes, 70);
    setCostFactor(load.partNodes.subList(0, 1), 1_500);

    var exchanges = load.sendPlans(6_000);
    load.awaitResponses(exchanges);

    assertThat(exchanges)
        .anyMatch(exchange ->
            exchange.error != null && exchange.error.getCode() == ErrorCode.UNAVAILABLE);
  }

  /** With 12 shards, the small operator's node also stamps a share of the other's plans. */
  @ParameterizedTest
  @CsvSource({"2, 200, 50, 500000", "2, 800, 100, 2500000", "12, 200, 250, 700000"})
  void decidesAllPlansOfSmallOperator(
      int shardCount, int costFactor, int intervalPlanCount, long limitMicros) {
    ShardLoad load = new ShardLoad(3, shardCount);
    if (shardCount > 2) {
      load.useAllSenders();
    }
    SimulatedNode home = load.senders.getFirst();
    load.sendPlans(1_000);
    setCostFactor(load.partNodes, costFactor);

    List<History.Exchange<Submission, Acknowledgement>> excess = new ArrayList<>();
    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    while (excess.size() < 5_000) {
      excess.addAll(load.sendPlans(intervalPlanCount));
      exchanges.add(load.script.sendPlan(home, load.createCrossingFlight(home, "small", false)));
    }
    load.awaitResponses(excess);
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(excess, SECOND_MICROS);
    assertThat(exchanges).allSatisfy(exchange -> assertVerdictWithin(exchange, limitMicros));
  }

  @Test
  void dividesCapacityEquallyBetweenLargeOperators() {
    ShardLoad load = new ShardLoad(3, 2);
    SimulatedNode home = load.senders.getFirst();
    setCostFactor(load.partNodes, 400);
    load.sendPlans(2_000);

    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 800; index++) {
      load.sendPlans(5);
      exchanges.add(load.script.sendPlan(home, load.createCrossingFlight(home, "medium", false)));
    }
    load.awaitResponses(exchanges);

    // The shard decides 1,000 plans in these 4 s.
    assertVerdicts(exchanges, 400, SECOND_MICROS);
  }

  @Test
  void decidesOtherOperatorsPlansWhileEmergenciesExhaustReserve() {
    ShardLoad load = new ShardLoad(3, 2);
    SimulatedNode home = load.senders.getFirst();
    setCostFactor(load.partNodes, 200);

    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 4_000; index++) {
      load.script.sendPlan(home, load.createCrossingFlight(home, "large", true));
      if (index % 100 == 0) {
        exchanges.add(
            load.script.sendPlan(home, load.createCrossingFlight(home, "small", index % 200 == 0)));
      }
      load.script.loop.runFor(ShardLoad.PLAN_INTERVAL_MICROS);
    }
    load.awaitResponses(exchanges);

    assertThat(exchanges).allSatisfy(exchange -> assertVerdictWithin(exchange, 2 * SECOND_MICROS));
  }

  @ParameterizedTest
  @CsvSource({"3, 12", "7, 4"})
  void sharesCapacityAmongManySenders(int regionCount, int shardCount) {
    ShardLoad load = new ShardLoad(regionCount, shardCount);
    load.useAllSenders();
    setCostFactor(load.partNodes, 200);
    load.sendPlans(2_000);

    var exchanges = load.sendPlans(3_000);
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, SECOND_MICROS);
    assertVerdicts(exchanges, exchanges.size() * 90 / 200, 600_000);
    int[] verdictCounts = new int[load.senders.size()];
    for (int index = 0; index < exchanges.size(); index++) {
      verdictCounts[index % verdictCounts.length] += exchanges.get(index).error == null ? 1 : 0;
    }
    assertThat(Arrays.stream(verdictCounts))
        .allMatch(count -> count > exchanges.size() / 4 / verdictCounts.length);
    assertRecovery(load);
  }

  /** The failed nodes' regions must get their votes without more work for the other nodes. */
  @ParameterizedTest
  @CsvSource({"3, 12, 1", "5, 4, 2"})
  void decidesNearCapacityWithSilentMinority(int regionCount, int shardCount, int silentCount) {
    ShardLoad load = new ShardLoad(regionCount, shardCount);
    load.useAllSenders();
    setCostFactor(load.partNodes, 150);
    var exchanges = load.sendPlans(1_000);

    load.partNodes.subList(0, silentCount).forEach(SimulatedNode::crashNode);
    exchanges.addAll(load.sendPlans(2_000));
    long requestCount = load.sumCounter("vote_requests");
    var laterExchanges = load.sendPlans(3_000);
    exchanges.addAll(laterExchanges);
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, SECOND_MICROS);
    assertVerdicts(laterExchanges, laterExchanges.size() / 2, SECOND_MICROS);
    assertThat(load.sumCounter("vote_requests") - requestCount).isLessThan(300);
    assertRecovery(load);
  }

  @ParameterizedTest
  @CsvSource({"3, 12", "5, 4"})
  void decidesAllPlansSoonAfterCrashInNearlyFullShard(int regionCount, int shardCount) {
    ShardLoad load = new ShardLoad(regionCount, shardCount);
    load.useAllSenders();
    setCostFactor(load.partNodes, 70);
    load.sendPlans(1_000);

    load.partNodes.getFirst().crashNode();
    var earlyExchanges = load.sendPlans(2_500);
    var exchanges = load.sendPlans(1_000);

    load.assertAllDecided(exchanges);
    assertVerdicts(earlyExchanges, earlyExchanges.size() * 3 / 4, SECOND_MICROS);
  }

  @Test
  void leaksNoCreditsWhenGrantsAreLost() {
    ShardLoad load = new ShardLoad(3, 2);
    setCostFactor(load.partNodes, 200);
    load.sendPlans(1_500);
    int sender = load.senders.getFirst().getIndex();
    load.script
        .cluster
        .getNetwork()
        .setFilter((source, receiver, _) ->
            receiver == sender
                && load.script.cluster.getTopology().getShard(source) == 0
                && load.script.loop.getNowMicros() / 100_000 % 2 == 0);
    load.sendPlans(2_000);
    load.script.cluster.getNetwork().setFilter((_, _, _) -> false);
    load.sendPlans(1_500);

    var exchanges = load.sendPlans(2_000);
    load.awaitResponses(exchanges);

    assertVerdicts(exchanges, exchanges.size() * 90 / 200, SECOND_MICROS);
    assertRecovery(load);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void decidesNearCapacityAfterRestart(int restartedShard) {
    ShardLoad load = new ShardLoad(3, 2);
    setCostFactor(load.partNodes, 200);
    load.sendPlans(1_500);

    load.script.getNode(restartedShard, 0).restartNode();
    load.sendPlans(3_000);
    setCostFactor(load.partNodes, 200);
    load.sendPlans(1_500);
    var exchanges = load.sendPlans(2_000);
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, SECOND_MICROS);
    assertVerdicts(exchanges, exchanges.size() * 90 / 200, SECOND_MICROS);
    assertRecovery(load);
  }

  @Test
  void stampsFewPlansForSilentShard() {
    ShardLoad load = new ShardLoad(3, 2);
    load.sendPlans(1_000);

    load.partNodes.forEach(SimulatedNode::crashNode);
    var exchanges = load.sendPlans(1_500);
    load.awaitResponses(exchanges);

    assertThat(exchanges)
        .filteredOn(
            exchange -> Objects.requireNonNull(exchange.error).getCode() != ErrorCode.UNAVAILABLE)
        .hasSizeLessThan(250);
  }

  @Test
  void keepsLimitingWhenVersionIsFinalizedDuringOverload() {
    ShardLoad load = new ShardLoad(3, 2, ClusterVersion.V5);
    setCostFactor(load.partNodes, 200);
    var exchanges = load.sendPlans(2_000);

    for (SimulatedNode node : load.script.cluster.getNodes()) {
      node.getProcess().getRegistry().publishClusterVersion(ClusterVersion.V6);
      exchanges.addAll(load.sendPlans(100));
    }
    exchanges.addAll(load.sendPlans(2_000));
    load.awaitResponses(exchanges);

    assertOnlyRefusalsWithin(exchanges, SECOND_MICROS);
    assertVerdicts(exchanges, exchanges.size() * 90 / 200, 3 * SECOND_MICROS / 2);
    assertRecovery(load);
  }

  @ParameterizedTest
  @EnumSource(names = {"V5", "V6"})
  void decidesOtherShardsPlansAndCancellationsDuringOverload(ClusterVersion version) {
    ShardLoad load = new ShardLoad(3, 2, version);
    SimulatedNode home = load.senders.getFirst();
    var flights = load.sendPlans(20);
    load.awaitResponses(flights);
    setCostFactor(load.partNodes, 200);
    load.sendPlans(1_500);

    List<History.Exchange<Submission, Acknowledgement>> localPlans = new ArrayList<>();
    List<History.Exchange<Submission, Acknowledgement>> cancellations = new ArrayList<>();
    for (var flight : flights) {
      localPlans.add(load.script.sendPlan(home, load.createLocalFlight(home)));
      cancellations.add(load.script.sendPlan(home, createCancellation(load, flight)));
      load.sendPlans(50);
    }

    setCostFactor(load.partNodes, 0);
    load.assertAllDecided(cancellations);
    assertThat(localPlans).allSatisfy(exchange -> assertVerdictWithin(exchange, 125_000));
  }

  /** The other shard's nodes pass on the flights, so no admission control sees them. */
  @ParameterizedTest
  @EnumSource(names = {"V5", "V6"})
  void decidesCancellationsOfShardThatItsOwnFlightsOverload(ClusterVersion version) {
    ShardLoad load = new ShardLoad(3, 2, version);
    SimulatedNode receiver = load.senders.getFirst();
    SimulatedNode home = load.partNodes.getFirst();
    List<History.Exchange<Submission, Acknowledgement>> flights = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      flights.add(load.script.sendPlan(receiver, load.createLocalFlight(home)));
    }
    load.awaitResponses(flights);
    setCostFactor(load.partNodes, 200);

    List<History.Exchange<Submission, Acknowledgement>> excess = new ArrayList<>();
    List<History.Exchange<Submission, Acknowledgement>> cancellations = new ArrayList<>();
    for (var flight : flights) {
      for (int index = 0; index < 150; index++) {
        excess.add(load.script.sendPlan(receiver, load.createLocalFlight(home)));
        load.script.loop.runFor(ShardLoad.PLAN_INTERVAL_MICROS);
      }
      cancellations.add(load.script.sendPlan(receiver, createCancellation(load, flight)));
    }

    setCostFactor(load.partNodes, 0);
    load.awaitResponses(excess);
    assertThat(excess)
        .anyMatch(
            exchange -> exchange.error != null && exchange.error.getCode() == ErrorCode.OVERLOADED);
    load.assertAllDecided(cancellations);
  }

  @ParameterizedTest
  @CsvSource({"150000, V5", "400000, V5", "800000, V5", "150000, V6", "400000, V6", "800000, V6"})
  void refusesNothingAfterStallOfWholeGroup(long stallMicros, ClusterVersion version) {
    ShardLoad load = new ShardLoad(3, 2, version);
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

  @ParameterizedTest
  @EnumSource(names = {"V5", "V6"})
  void refusesNothingForOneSlowNode(ClusterVersion version) {
    ShardLoad load = new ShardLoad(3, 2, version);
    List<SimulatedNode> slowNodes = load.partNodes.subList(0, 1);
    setCostFactor(slowNodes, 150);

    var exchanges = load.sendPlans(3_000);

    setCostFactor(slowNodes, 0);
    load.assertAllDecided(exchanges);
  }

  @Test
  void decidesBurstOfIdleSenderPromptly() {
    ShardLoad load = new ShardLoad(3, 2);
    SimulatedNode home = load.senders.getFirst();
    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();

    for (int index = 0; index < 3_000; index++) {
      exchanges.add(load.script.sendPlan(home, load.createCrossingFlight(home)));
    }

    load.awaitResponses(exchanges);
    assertThat(exchanges.subList(0, 64))
        .allSatisfy(exchange -> assertVerdictWithin(exchange, 125_000));
    assertThat(exchanges).allSatisfy(exchange -> assertVerdictWithin(exchange, 400_000));
  }

  private static Plan createCancellation(
      ShardLoad load, History.Exchange<Submission, Acknowledgement> flight) {
    PlanId id = Objects.requireNonNull(flight.result).id();
    return load.script.createCancellation(id);
  }

  private static void assertOnlyRefusalsWithin(
      List<History.Exchange<Submission, Acknowledgement>> exchanges, long limitMicros) {
    assertThat(exchanges)
        .filteredOn(exchange -> exchange.error != null)
        .isNotEmpty()
        .allSatisfy(exchange -> {
          assertThat(Objects.requireNonNull(exchange.error).getCode())
              .isEqualTo(ErrorCode.OVERLOADED);
          assertThat(getLatencyMicros(exchange)).isLessThan(limitMicros);
        });
  }

  private static void assertVerdicts(
      List<History.Exchange<Submission, Acknowledgement>> exchanges,
      int minCount,
      long limitMicros) {
    assertThat(exchanges.stream().filter(exchange -> exchange.error == null).count())
        .isGreaterThan(minCount);
    exchanges.stream()
        .filter(exchange -> exchange.error == null)
        .forEach(exchange -> assertVerdictWithin(exchange, limitMicros));
  }

  private static void assertRecovery(ShardLoad load) {
    setCostFactor(load.partNodes.stream().filter(node -> node.getProcess() != null).toList(), 0);
    load.script.loop.runFor(SECOND_MICROS / 2);
    load.assertAllDecided(load.sendPlans(200));
  }
}
