package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.Submission;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A started simulation without random faults, for tests that script a schedule. */
final class ScriptedCluster {
  static final long SECOND_MICROS = 1_000_000;
  static final Window WINDOW =
      Window.ofSeconds(
          SimulatedCluster.START_UNIX_MICROS / SECOND_MICROS + 600,
          SimulatedCluster.START_UNIX_MICROS / SECOND_MICROS + 660);

  final Simulator simulator;
  final SimulatedCluster cluster;
  final EventLoop loop;
  private int planCount;

  ScriptedCluster(int regionCount, int shardCount, int partitionsPerShard, PlantedBug bug) {
    this(new SimulationConfig(1, regionCount, shardCount, partitionsPerShard, 2000, 0, bug));
  }

  ScriptedCluster(SimulationConfig config) {
    this(config, _ -> {});
  }

  ScriptedCluster(SimulationConfig config, Consumer<SimulatedNetwork> configureNetwork) {
    simulator = new Simulator(config);
    cluster = simulator.getCluster();
    loop = cluster.getLoop();
    configureNetwork.accept(cluster.getNetwork());
    simulator.startCluster();
    loop.runFor(3 * SECOND_MICROS);
  }

  ScriptedCluster(int regionCount, int shardCount) {
    this(regionCount, shardCount, 1, PlantedBug.NONE);
  }

  SimulatedNode getNode(int shard, int region) {
    return cluster.getNodes().get(cluster.getTopology().getNodeIndex(shard, region));
  }

  /** Returns a cell of capacity 3 in {@code shard}. */
  long getCell(int shard) {
    SmallAirspace airspace = cluster.getAirspace();
    return IntStream.range(SmallAirspace.NETWORK_COUNT - 1, SmallAirspace.METRO_COUNT + 1)
        .mapToLong(metro -> airspace.getCell(metro % SmallAirspace.METRO_COUNT, 2))
        .filter(cell -> airspace.getShardMap().getShard(Zones.getCellZone(cell)) == shard)
        .findFirst()
        .orElseThrow();
  }

  Plan createFlight(int units, long... cells) {
    return createPlan(units, List.of(new Reservation(CellSet.of(cells), 1, WINDOW)), List.of());
  }

  Plan createCancellation(PlanId target) {
    return createPlan(1, List.of(), List.of(target));
  }

  <T> History.Exchange<Query<T>, ReadResult<T>> sendQuery(SimulatedNode node, Query<T> query) {
    return simulator.getHistory().runQuery(node, query, Positions.ORIGIN);
  }

  ErrorCode awaitError(History.Exchange<?, ?> exchange) {
    loop.runUntil(exchange::isAnswered, 15 * SECOND_MICROS);
    return Objects.requireNonNull(exchange.error, "no error").getCode();
  }

  History.Exchange<Submission, Acknowledgement> sendPlan(SimulatedNode node, Plan plan) {
    return simulator.getHistory().submitPlan(node, plan, Positions.ORIGIN, 10_000, _ -> {});
  }

  <T> T awaitResult(History.Exchange<?, T> exchange) {
    loop.runUntil(exchange::isAnswered, 15 * SECOND_MICROS);
    assertThat(exchange.error).isNull();
    return Objects.requireNonNull(exchange.result, "no answer");
  }

  Status awaitStatus(History.Exchange<Submission, Acknowledgement> exchange) {
    return Objects.requireNonNull(awaitResult(exchange).verdict(), "pending").status();
  }

  /** Requires a verdict within 2 s for a new plan that touches every shard. */
  void assertTimelyVerdict(SimulatedNode node) {
    long[] cells =
        IntStream.range(0, cluster.getTopology().getShardCount())
            .mapToLong(this::getCell)
            .toArray();
    var submission = sendPlan(node, createFlight(1, cells));
    assertThat(awaitStatus(submission)).isIn(Status.ADMITTED, Status.EXCLUDED);
    assertThat(submission.receiveMicros - submission.sendMicros).isLessThan(2 * SECOND_MICROS);
  }

  /** Files a plan, and waits until every region has had time to decide it. */
  Acknowledgement submitPlan(SimulatedNode node, Plan plan) {
    Acknowledgement answer = awaitResult(sendPlan(node, plan));
    loop.runFor(SECOND_MICROS / 4);
    return answer;
  }

  /**
   * Lets each node hear from the other shards, so that it stamps the next crossing plan at once.
   */
  void connectShards() {
    for (SimulatedNode node : cluster.getNodes()) {
      for (int shard = 0; shard < cluster.getTopology().getShardCount(); shard++) {
        sendQuery(node, new Query.Occupancy(CellSet.of(getCell(shard)), WINDOW));
      }
    }
    loop.runFor(SECOND_MICROS / 4);
  }

  /** Removes the message filter and checks every promise. Returns the nodes' summed counters. */
  Map<String, Long> checkPromises() {
    cluster.getNetwork().setFilter((_, _, _) -> false);
    return simulator.finishSimulation().counters();
  }

  Plan createPlan(int units, List<Reservation> reservations, List<PlanId> replaces) {
    return new Plan(
        "operator",
        "plan-" + planCount++,
        units,
        Noise.SILENT,
        false,
        reservations,
        List.of(),
        replaces);
  }
}
