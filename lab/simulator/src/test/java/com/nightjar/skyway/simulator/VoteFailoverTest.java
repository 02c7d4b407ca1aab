package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ShardLoad.assertVerdictWithin;
import static com.nightjar.skyway.simulator.ShardLoad.setCostFactor;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Positions;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** How the other shards get the votes of a failed or lagging node. See {@link ShardLoad}. */
final class VoteFailoverTest {
  @Test
  void asksFailedNodesShardOnlyForVotesThatClientsAwait() {
    ShardLoad load = new ShardLoad(3, 2);
    load.partNodes.get(1).crashNode();
    load.sendPlans(1_000);
    long requestCount = load.sumCounter("vote_requests");

    var exchanges = load.sendPlans(1_000);

    assertThat(load.sumCounter("vote_requests")).isEqualTo(requestCount);
    assertThat(getLagMicros(load, load.script.getNode(1, 1))).isLessThan(250_000);
    load.assertAllDecided(exchanges);
  }

  /** The nodes of shard 1 in regions 0 and 1 each lack a vote, and may ask each other. */
  @Test
  void decidesWithoutTimeoutWhenReplicasLackVotesOfDifferentShards() {
    ShardLoad load = new ShardLoad(3, 3);
    load.script.cluster.getNetwork().useReferenceDelays();
    load.script.getNode(0, 0).crashNode();
    load.script.getNode(2, 1).crashNode();
    SimulatedNode home = load.script.getNode(1, 2);
    long maxLagMicros = 0;

    for (int index = 0; index < 400; index++) {
      load.script.sendPlan(home, load.createFlight(1, 0, 2));
      load.script.loop.runFor(10_000);
      for (SimulatedNode node : load.script.cluster.listGroup(home)) {
        maxLagMicros = index < 300 ? 0 : Math.max(maxLagMicros, getLagMicros(load, node));
      }
    }

    assertThat(maxLagMicros).isLessThan(150_000);
    load.script.checkPromises();
  }

  @Test
  void spreadsPartsOfFailedNodeOverLoadedRegions() {
    ShardLoad load = new ShardLoad(5, 5);
    load.senders.clear();
    for (int shard = 1; shard < 5; shard++) {
      load.senders.add(load.script.getNode(shard, 0));
    }
    setCostFactor(load.partNodes, 150);
    load.partNodes.getFirst().crashNode();
    load.sendPlans(2_000);
    long[] startIndexes = listCommittedIndexes(load);

    load.sendPlans(1_000);

    long[] endIndexes = listCommittedIndexes(load);
    // A majority keeps the pace, and the remaining node may lag.
    assertThat(IntStream.range(1, 5))
        .filteredOn(region -> endIndexes[region] - startIndexes[region] > 100)
        .hasSizeGreaterThanOrEqualTo(3);
  }

  @Test
  void laggingNodeDelaysNoOtherShard() {
    ShardLoad load = new ShardLoad(3, 2);
    SimulatedNode laggingNode = load.partNodes.get(1);
    setCostFactor(List.of(laggingNode), 200);
    load.sendPlans(2_000);
    SimulatedNode neighbor = load.script.getNode(1, 1);
    long deferredCount = load.sumCounter("deferred_attempts");

    var exchanges = load.sendPlans(500);

    assertThat(getLagMicros(load, neighbor)).isLessThan(250_000);
    assertThat(load.sumCounter("deferred_attempts")).isEqualTo(deferredCount);
    setCostFactor(List.of(laggingNode), 0);
    load.awaitResponses(exchanges);
    assertThat(exchanges).allSatisfy(exchange -> assertVerdictWithin(exchange, 150_000));
    load.script.checkPromises();
  }

  private static long[] listCommittedIndexes(ShardLoad load) {
    return load.partNodes.getLast().getProcess().getReplicationStatus().streams().stream()
        .mapToLong(stream -> stream.committedIndex())
        .toArray();
  }

  private static long getLagMicros(ShardLoad load, SimulatedNode node) {
    return load.script.cluster.getUnixMicros()
        - Positions.getMicros(
            node.getProcess().getRegistry().getMinimum(progress -> progress.appliedPosition()));
  }
}
