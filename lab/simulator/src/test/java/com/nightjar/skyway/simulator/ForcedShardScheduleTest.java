package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.SerialRule;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.storage.PlanStore;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Forced recoveries of shard 1, whose survivor in region 0 has missed plans. */
final class ForcedShardScheduleTest {
  private static final int REGION_COUNT = 3;

  private ScriptedCluster script = new ScriptedCluster(REGION_COUNT, 2);

  @ParameterizedTest
  @CsvSource({"1, false", "2, false", "1, true", "2, true"})
  void takesCrossingPlanFromOtherShard(int partitionsPerShard, boolean areBothForced) {
    script = new ScriptedCluster(REGION_COUNT, 2, partitionsPerShard, PlantedBug.NONE);
    stopSurvivor();
    Plan crossing = script.createFlight(3, script.getCell(0), script.getCell(1));
    Acknowledgement saved = submitPlan(crossing);
    script.loop.runFor(12 * SECOND_MICROS);
    eraseMajority(1);
    if (areBothForced) {
      eraseMajority(0);
      forceRecovery(0);
    }
    forceRecovery(1);

    assertThat(script.cluster.getNodes()).allMatch(SimulatedNode::isServing);
    assertThat(submitFlight(1)).isEqualTo(Status.EXCLUDED);
    assertThat(submitPlan(crossing).position()).isEqualTo(saved.position());
    script.checkPromises();
  }

  @Test
  void takesCancellationOfCrossingPlan() {
    PlanId target = submitPlan(script.createFlight(3, script.getCell(0), script.getCell(1))).id();
    stopSurvivor();
    submitPlan(script.createCancellation(target));
    submitPlan(
        script.createCancellation(submitPlan(script.createFlight(1, script.getCell(0))).id()));
    eraseMajority(1);
    forceRecovery(1);

    assertThat(submitFlight(1)).isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  @Test
  void continuesAfterRestartWithoutOption() {
    stopSurvivor();
    submitPlan(script.createFlight(3, script.getCell(0), script.getCell(1)));
    eraseMajority(1);
    Topology topology = script.cluster.getTopology();
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, category) ->
            category == MessageCategory.SNAPSHOT
                && topology.getShard(sender) != topology.getShard(receiver));
    forceRecovery(1);
    assertThat(listNodes(1)).noneMatch(SimulatedNode::isServing);

    listNodes(1).forEach(SimulatedNode::crashNode);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    listNodes(1).forEach(SimulatedNode::startNode);
    script.loop.runFor(10 * SECOND_MICROS);

    assertThat(submitFlight(1)).isEqualTo(Status.EXCLUDED);
    script.checkPromises();
  }

  @Test
  void resentTargetStaysActiveInCopiedStore() {
    stopSurvivor();
    Plan target = script.createFlight(2, script.getCell(1));
    List<Reservation> reservations =
        script.createFlight(1, script.getCell(0), script.getCell(1)).reservations();
    submitPlan(script.createPlan(1, reservations, List.of(submitPlan(target).id())));
    eraseMajority(1);
    forceRecovery(1);
    submitPlan(target);
    script.loop.runFor(20 * SECOND_MICROS);
    SimulatedNode rebuilt = script.getNode(1, 2);
    rebuilt.replaceDisk(rebuilt.createEmptyDisk());
    rebuilt.startNode();
    script.loop.runFor(5 * SECOND_MICROS);

    assertThat(submitFlight(1)).isEqualTo(Status.EXCLUDED);
  }

  @Test
  void takesAmendmentOfLostFlightUnderFreeze() {
    stopSurvivor();
    PlanId target = submitPlan(script.createFlight(1, script.getCell(1))).id();
    Window later =
        Window.ofSeconds(
            ScriptedCluster.WINDOW.getEndSeconds() + 600,
            ScriptedCluster.WINDOW.getEndSeconds() + 660);
    List<Constraint> freezes =
        List.of(
            new Constraint.Freeze(later, CellSet.of(script.getCell(0))),
            new Constraint.Freeze(ScriptedCluster.WINDOW, CellSet.of(script.getCell(1))));
    submitPlan(
        script.createPlan(1, List.of(), List.of()).withEffects(List.of(), freezes, List.of()));
    List<Reservation> reservations =
        script.createFlight(1, script.getCell(0), script.getCell(1)).reservations();
    submitPlan(script.createPlan(1, reservations, List.of(target)));
    eraseMajority(1);
    forceRecovery(1);

    assertThat(listNodes(1)).allMatch(SimulatedNode::isServing);
  }

  @Test
  void takesCrossingPlanThatReplicaOfOwnRegionHasDeferred() {
    stopSurvivor();
    withholdVotes(script.getNode(0, 2));
    long position =
        submitPlan(script.createFlight(3, script.getCell(0), script.getCell(1))).position();
    script.loop.runFor(5 * SECOND_MICROS);
    eraseMajority(1);
    forceRecovery(1);

    assertThat(countStoresWithPlan(1, position)).isEqualTo(REGION_COUNT);
  }

  @Test
  void doesNotTakePlanWhoseTargetIsStoredOnlyForItsOwnTarget() {
    PlanId first = submitPlan(script.createFlight(1, script.getCell(1))).id();
    PlanId moved = submitPlan(createAmendmentInShard0(first)).id();
    stopSurvivor();
    long position = submitPlan(createAmendmentInShard0(moved)).position();
    eraseMajority(1);
    forceRecovery(1);

    assertThat(countStoresWithPlan(1, position)).isZero();
    script.checkPromises();
  }

  /** With two partitions, it expects the known issue forced-recovery-diverges-replicas. */
  @ParameterizedTest
  @CsvSource({"1, 3", "2, 2"})
  void lateReplicaLearnsVerdictOfAmendmentOfLostFlight(int partitionsPerShard, int expectedCount) {
    script = new ScriptedCluster(REGION_COUNT, 2, partitionsPerShard, PlantedBug.NONE);
    SmallAirspace airspace = script.cluster.getAirspace();
    ShardMap shardMap = airspace.getShardMap();
    // The flight starts in the last partition, which is thus its home.
    List<Reservation> route =
        IntStream.range(0, SmallAirspace.METRO_COUNT)
            .mapToObj(metro -> airspace.getCell(metro, 0))
            .filter(cell -> shardMap.getShard(Zones.getCellZone(cell)) == 1)
            .map(cell -> {
              long endSeconds =
                  ScriptedCluster.WINDOW.getEndSeconds()
                      - 60L * shardMap.getPartition(Zones.getCellZone(cell));
              return new Reservation(
                  CellSet.of(cell), 1, Window.ofSeconds(endSeconds - 1, endSeconds));
            })
            .toList();
    stopSurvivor();
    PlanId target = submitPlan(script.createPlan(1, route, List.of())).id();
    withholdVotes(script.getNode(0, 2));
    long position = submitPlan(createAmendmentInShard0(target)).position();
    script.loop.runFor(5 * SECOND_MICROS);
    eraseMajority(1);
    forceRecovery(1);
    if (partitionsPerShard > 1) {
      // The thread of the home partition answers last.
      listNodes(1).forEach(node -> node.getProcess().listThreads().get(3).stallFor(SECOND_MICROS));
    }
    Topology topology = script.cluster.getTopology();
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, category) ->
            !category.isForSequencer()
                && topology.getShard(sender) == 0
                && topology.getShard(receiver) == 0);
    script.loop.runFor(3 * SECOND_MICROS);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.loop.runFor(3 * SECOND_MICROS);

    assertThat(countStoresWithPlan(0, position)).isEqualTo(expectedCount);
  }

  @Test
  void waitsForOtherShard() {
    stopSurvivor();
    submitPlan(script.createFlight(3, script.getCell(0), script.getCell(1)));
    eraseMajority(1);
    listNodes(0).forEach(SimulatedNode::crashNode);
    forceRecovery(1);
    assertThat(readSurvivorDetail()).contains("other shard");

    listNodes(0).forEach(SimulatedNode::startNode);
    script.loop.runFor(10 * SECOND_MICROS);

    assertThat(submitFlight(1)).isEqualTo(submitFlight(0));
  }

  @Test
  void doesNotServeIfCrossingPlanRestsOnLostCancellation() {
    PlanId target = submitPlan(script.createFlight(3, script.getCell(1))).id();
    stopSurvivor();
    submitPlan(script.createCancellation(target));
    PlanId crossing = submitPlan(script.createFlight(3, script.getCell(0), script.getCell(1))).id();
    eraseMajority(1);
    forceRecovery(1);

    assertThat(listNodes(1)).noneMatch(SimulatedNode::isServing);
    assertThat(readSurvivorDetail()).contains(crossing.toString(), "restore a backup");
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void shardsAgreeAfterLossUnderLoad(int seed) {
    script =
        new ScriptedCluster(
            new SimulationConfig(
                seed, REGION_COUNT, 2 + seed % 2, 1 + seed / 2 % 2, 2000, 0, PlantedBug.NONE));
    SplittableRandom random = script.cluster.getRandom();
    RandomClients clients = new RandomClients(script.cluster, script.simulator.getHistory());
    for (int count = 0; count < 4; count++) {
      clients.sendOperations();
    }
    script.loop.runFor(random.nextLong(6 * SECOND_MICROS));
    script.getNode(1, 0).crashNode();
    script.loop.runFor(random.nextLong((2 * SECOND_MICROS) >> (seed % 5 * 2)));
    clients.stopClients();
    eraseMajority(1);
    if (seed % 3 == 0) {
      eraseMajority(0);
      forceRecovery(0);
    }
    forceRecovery(1);

    if (!script.cluster.describeNodes().contains("rests on a plan that the forced recovery lost")) {
      assertStoresAgree();
      assertThat(script.cluster.getNodes()).allMatch(SimulatedNode::isServing);
    }
  }

  static IntStream listSeeds() {
    return IntStream.range(0, Integer.getInteger("forced.seeds", 12));
  }

  /** Each plan is in every store that it touches, and each admission satisfies the serial rule. */
  private void assertStoresAgree() {
    Airspace airspace = script.cluster.getAirspace().getAirspace();
    ShardMap shardMap = script.cluster.getAirspace().getShardMap();
    Map<Long, DecidedPlan> plansByPosition = new TreeMap<>();
    for (int partition = 0; partition < shardMap.getPartitionCount(); partition++) {
      for (SimulatedNode node : listNodes(shardMap.getPartitionShard(partition))) {
        PlanStore store = node.getDisk().getStore(partition);
        assertThat(store.getDeferredAttempts().listAttemptsAbove(Positions.ORIGIN)).isEmpty();
        store.scanPlans(
            Positions.ORIGIN,
            Long.MAX_VALUE,
            plan -> {
              plansByPosition.put(plan.position(), plan);
              return true;
            });
      }
    }
    SerialRule rule = new SerialRule(airspace);
    Map<PlanId, EncodedPlan> plansById = new HashMap<>();
    for (DecidedPlan decided : plansByPosition.values()) {
      Plan plan = decided.plan().decodePlan();
      assertThat(plansById.put(decided.getId(), decided.plan())).isNull();
      List<EncodedPlan> targets =
          plan.replaces().stream().map(plansById::get).filter(Objects::nonNull).toList();
      for (int partition :
          shardMap.listPartitions(Zones.listPlanZones(decided.getId(), plan, targets, airspace))) {
        assertThat(listNodes(shardMap.getPartitionShard(partition)))
            .map(node -> node.getDisk().getStore(partition).findPlanAtPosition(decided.position()))
            .map(stored -> stored == null ? null : stored.verdict())
            .allMatch(decided.verdict()::equals, decided.toString());
      }
      if (decided.verdict().status() == Status.ADMITTED) {
        Plan remainder = selectTargets(plan, rule::isActive);
        assertThat(rule.applyPlan(decided.getId(), remainder, decided.position()))
            .isEqualTo(Verdict.ADMITTED);
      }
    }
  }

  private static Plan selectTargets(Plan plan, Predicate<PlanId> filter) {
    return new Plan(
        plan.operator(),
        plan.reference(),
        plan.units(),
        plan.noiseDb(),
        plan.isEmergency(),
        plan.reservations(),
        plan.constraints(),
        plan.replaces().stream().filter(filter).toList(),
        plan.options());
  }

  private List<SimulatedNode> listNodes(int shard) {
    return IntStream.range(0, REGION_COUNT)
        .mapToObj(region -> script.getNode(shard, region))
        .toList();
  }

  /** Lets {@code node} replicate and answer a forced shard, but learn no vote or verdict. */
  private void withholdVotes(SimulatedNode node) {
    Topology topology = script.cluster.getTopology();
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, category) ->
            receiver == node.getIndex()
                && !category.isForSequencer()
                && (category != MessageCategory.SNAPSHOT || topology.getShard(sender) == 0));
  }

  private Plan createAmendmentInShard0(PlanId target) {
    return script.createPlan(
        1, script.createFlight(1, script.getCell(0)).reservations(), List.of(target));
  }

  private long countStoresWithPlan(int shard, long position) {
    return IntStream.of(script.cluster.getAirspace().getShardMap().listShardPartitions(shard))
        .boxed()
        .flatMap(
            partition -> listNodes(shard).stream().map(node -> node.getDisk().getStore(partition)))
        .filter(store -> store.findPlanAtPosition(position) != null)
        .count();
  }

  private String readSurvivorDetail() {
    return script.getNode(1, 0).getProcess().getStatus().detail();
  }

  private Acknowledgement submitPlan(Plan plan) {
    Acknowledgement answer = script.submitPlan(script.getNode(0, 1), plan);
    assertThat(answer.verdict().status()).isEqualTo(Status.ADMITTED);
    return answer;
  }

  private Status submitFlight(int shard) {
    return script.awaitStatus(
        script.sendPlan(script.getNode(shard, 2), script.createFlight(1, script.getCell(shard))));
  }

  private void stopSurvivor() {
    script.getNode(1, 0).crashNode();
    script.loop.runFor(3 * SECOND_MICROS);
  }

  private void eraseMajority(int shard) {
    listNodes(shard).forEach(SimulatedNode::crashNode);
    listNodes(shard)
        .subList(1, REGION_COUNT)
        .forEach(node -> {
          node.replaceDisk(node.createEmptyDisk());
          // The other shards report that this one has run.
          node.setLostData(true);
        });
  }

  private void forceRecovery(int shard) {
    // Unlike a connection, the simulated network delivers messages to a later process.
    script.loop.runFor(SECOND_MICROS);
    script.getNode(shard, 0).startNode(true);
    listNodes(shard).forEach(SimulatedNode::startNode);
    script.loop.runFor(12 * SECOND_MICROS);
  }
}
