package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Topology;
import java.util.Objects;
import java.util.function.BiPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Single links fail, while their ends stay connected to the other nodes. */
final class PartialPartitionScheduleTest {
  private static final int REGION_COUNT = 5;
  private static final int SHARD_COUNT = 3;

  @Test
  void replacesSilentLeaderWhoseLastClockSamplePrecedesStep() {
    ScriptedCluster script = new ScriptedCluster(REGION_COUNT, 1);
    SimulatedNetwork network = script.cluster.getNetwork();
    script.submitPlan(script.getNode(0, 0), script.createFlight(3, script.getCell(0)));
    // The leader is a surrogate, because a fence of a silent owner would also cause an election.
    network.setFilter((sender, receiver, _) -> sender == 0 || receiver == 0);
    script.loop.runFor(2 * SECOND_MICROS);
    var status = Objects.requireNonNull(script.getNode(0, 1).getProcess()).getStatus();
    int leader = status.replication().streams().getFirst().leader();
    int[] followers = IntStream.range(1, REGION_COUNT).filter(node -> node != leader).toArray();
    // One follower receives the watermarks after the step only through a relay.
    network.changeCut(leader, followers[0], 1);
    script.cluster.setClocksAhead(script.cluster.getNodes(), 120 * SECOND_MICROS);
    script.loop.runFor(15 * SECOND_MICROS);
    network.changeCut(leader, followers[0], -1);
    network.setFilter((sender, _, _) -> sender == 0 || sender == leader);
    script.loop.runFor(2 * SECOND_MICROS);

    for (int region : followers) {
      var conflictingPlan =
          script.sendPlan(script.getNode(0, region), script.createFlight(1, script.getCell(0)));
      assertThat(script.awaitStatus(conflictingPlan)).isEqualTo(Status.EXCLUDED);
      assertThat(conflictingPlan.receiveMicros - conflictingPlan.sendMicros)
          .isLessThan(SECOND_MICROS);
    }
    script.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void failsOverFromHomeNodeThatLacksAnotherShardOfPlan(int disconnectedCount) {
    ScriptedCluster script = new ScriptedCluster(REGION_COUNT, SHARD_COUNT);
    Plan plan = createCrossingPlan(script);
    SimulatedNode caller = disconnectHomeNodes(script, plan, disconnectedCount);

    var exchange = script.sendPlan(caller, plan);

    assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
    assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(SECOND_MICROS);
    script.checkPromises();
  }

  @Test
  void refusesPlanOnceEveryHomeNodeHasRefusedIt() {
    ScriptedCluster script = new ScriptedCluster(REGION_COUNT, SHARD_COUNT);
    Plan plan = createCrossingPlan(script);
    SimulatedNode caller = disconnectHomeNodes(script, plan, REGION_COUNT);

    var exchange = script.sendPlan(caller, plan);

    assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(SECOND_MICROS);
    script.checkPromises();
  }

  private static Plan createCrossingPlan(ScriptedCluster script) {
    return script.createFlight(
        1, IntStream.range(0, SHARD_COUNT).mapToLong(script::getCell).toArray());
  }

  /**
   * Disconnects a second shard from the {@code nodeCount} nodes of the home shard of {@code plan}
   * that are nearest to region 0. Returns the third shard's node in region 0.
   */
  private static SimulatedNode disconnectHomeNodes(
      ScriptedCluster script, Plan plan, int nodeCount) {
    Topology topology = script.cluster.getTopology();
    SmallAirspace airspace = script.cluster.getAirspace();
    ShardMap shardMap = airspace.getShardMap();
    int homeShard =
        shardMap.getPartitionShard(
            shardMap.getHomePartition(PlanCodec.encodePlan(plan, airspace.getAirspace()).id()));
    var regions = topology.listRegionsByDistance(0).subList(0, nodeCount);
    BiPredicate<Integer, Integer> isCut =
        (first, second) ->
            topology.getShard(first) == homeShard
                && regions.contains(topology.getRegion(first))
                && topology.getShard(second) == (homeShard + 1) % SHARD_COUNT;
    script.connectShards();
    script
        .cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) -> isCut.test(sender, receiver) || isCut.test(receiver, sender));
    script.loop.runFor(3 * SECOND_MICROS);
    return script.getNode((homeShard + 2) % SHARD_COUNT, 0);
  }
}
