package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;

/**
 * Sends shard 0 independent flights whose homes are the other shards, 1,000 a second. At a cost
 * factor of 100 their parts need about one thread.
 */
final class ShardLoad {
  static final long PLAN_INTERVAL_MICROS = 1_000;

  final ScriptedCluster script;
  final List<SimulatedNode> partNodes;

  /** The nodes that stamp the flights, in turn. At first it has one. */
  final List<SimulatedNode> senders = new ArrayList<>();

  private final long[] cellByShard;
  private long startSeconds = ScriptedCluster.WINDOW.getStartSeconds();
  private int planCount;

  ShardLoad(int regionCount, int shardCount, ClusterVersion version) {
    script = new ScriptedCluster(regionCount, shardCount);
    script.cluster.setVersion(version);
    // The nodes count as loaded for some seconds after their start.
    script.loop.runFor(5 * SECOND_MICROS);
    cellByShard = findCells(script.cluster.getAirspace().getShardMap());
    partNodes = script.cluster.listGroup(script.getNode(0, 0));
    senders.add(script.getNode(Math.min(1, shardCount - 1), 0));
    for (SimulatedNode node : script.cluster.getNodes()) {
      script.sendPlan(node, createCrossingFlight(node));
    }
    script.loop.runFor(SECOND_MICROS / 2);
  }

  ShardLoad(int regionCount, int shardCount) {
    this(regionCount, shardCount, ClusterVersion.LATEST);
  }

  /** Returns a cell of each shard that lies in no corridor. */
  private static long[] findCells(ShardMap shardMap) {
    long[] cells = new long[shardMap.shardCount()];
    for (int index = 0; index < 2_000; index++) {
      long cell = Cells.H3.latLngToCell(30.5 + index / 50 * 0.4, -122.5 + index % 50, 9);
      cells[shardMap.getShard(Zones.getCellZone(cell))] = cell;
    }
    assertThat(cells).doesNotContain(0);
    return cells;
  }

  static void setCostFactor(List<SimulatedNode> nodes, long costFactor) {
    for (SimulatedNode node : nodes) {
      node.getProcess().boundSteps();
      node.getProcess().setCpuCostFactor(costFactor);
    }
  }

  static long getLatencyMicros(History.Exchange<?, ?> exchange) {
    return exchange.receiveMicros - exchange.sendMicros;
  }

  static void assertVerdictWithin(
      History.Exchange<Submission, Acknowledgement> exchange, long limitMicros) {
    assertThat(exchange.error).isNull();
    assertThat(Objects.requireNonNull(Objects.requireNonNull(exchange.result).verdict()).status())
        .isEqualTo(Status.ADMITTED);
    assertThat(getLatencyMicros(exchange)).isLessThan(limitMicros);
  }

  void useAllSenders() {
    senders.clear();
    script.cluster.getNodes().stream()
        .filter(node -> !partNodes.contains(node))
        .forEach(senders::add);
  }

  /** The first of {@code shards} has the earliest reservation, and so is the flight's home. */
  Plan createFlight(int... shards) {
    return script.createPlan(
        1, Arrays.stream(shards).mapToObj(this::createReservation).toList(), List.of());
  }

  Plan createLocalFlight(SimulatedNode home) {
    return createFlight(getShard(home));
  }

  Plan createCrossingFlight(SimulatedNode home) {
    return createFlight(getShard(home), 0);
  }

  Plan createCrossingFlight(SimulatedNode home, String operator, boolean isEmergency) {
    return copyFlight(createCrossingFlight(home), operator, isEmergency);
  }

  static Plan copyFlight(Plan flight, String operator, boolean isEmergency) {
    return new Plan(
        operator,
        flight.reference(),
        flight.units(),
        flight.noiseDb(),
        isEmergency,
        flight.reservations(),
        List.of(),
        List.of());
  }

  List<History.Exchange<Submission, Acknowledgement>> sendPlans(int count) {
    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      SimulatedNode sender = senders.get(planCount++ % senders.size());
      exchanges.add(script.sendPlan(sender, createCrossingFlight(sender)));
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
    assertThat(exchanges).allSatisfy(exchange -> assertVerdictWithin(exchange, 2 * SECOND_MICROS));
    script.checkPromises();
  }

  /** Sums a counter over the running nodes. */
  long sumCounter(String name) {
    return script.cluster.getNodes().stream()
        .filter(node -> node.getProcess() != null)
        .mapToLong(node -> node.getProcess().getStatus().counters().getOrDefault(name, 0L))
        .sum();
  }

  private int getShard(SimulatedNode node) {
    return script.cluster.getTopology().getShard(node.getIndex());
  }

  private Reservation createReservation(int shard) {
    startSeconds += 60;
    return new Reservation(
        CellSet.of(cellByShard[shard]), 1, Window.ofSeconds(startSeconds, startSeconds + 60));
  }
}
