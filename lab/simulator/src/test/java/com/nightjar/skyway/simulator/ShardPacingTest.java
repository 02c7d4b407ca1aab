package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShardPacingTest {
  private static final long FLUSH_INTERVAL_MICROS = 6_000;

  @Test
  void boundsPacketsOfNodeWithManyBusyLinks() {
    ScriptedCluster script =
        new ScriptedCluster(
            new SimulationConfig(1, 3, 8, 1, FLUSH_INTERVAL_MICROS, 0, PlantedBug.NONE));
    // These cells are in all 8 shards.
    CellSet cells =
        CellSet.of(
            IntStream.range(0, 8)
                .mapToLong(index -> script.cluster.getAirspace().getCell(index / 2, index % 2 * 2))
                .toArray());
    SimulatedNode node = script.getNode(0, 0);
    long[] packetCount =
        countPackets(
            script, (sender, receiver) -> sender == node.getIndex() || receiver == node.getIndex());

    List<History.Exchange<Submission, Acknowledgement>> exchanges =
        sendPlans(script, node, _ -> cells);

    // One packet for each poll, link and direction would be 4,600.
    assertThat(packetCount[0]).isLessThan(2_500);
    assertThat(exchanges).map(script::awaitStatus).containsOnly(Status.ADMITTED);
    assertThat(script.checkPromises()).containsEntry("rejected_parts", 0L);
  }

  @Test
  void stopsProbingOtherRegionsOnceLocalNodeAnswers() {
    ScriptedCluster script =
        new ScriptedCluster(
            new SimulationConfig(1, 3, 2, 1, FLUSH_INTERVAL_MICROS, 0, PlantedBug.NONE));
    SimulatedNode node = script.getNode(0, 0);
    script.submitPlan(node, script.createFlight(1, script.getCell(1)));
    long[] packetCount =
        countPackets(
            script,
            (sender, receiver) ->
                sender == node.getIndex() && receiver == script.getNode(1, 1).getIndex());

    script.cluster.getNetwork().setCategoryDelay(MessageCategory.PROPOSAL, 150_000);
    script.loop.runFor(600_000);
    script.cluster.getNetwork().setCategoryDelay(MessageCategory.PROPOSAL, 0);
    script.loop.runFor(ScriptedCluster.SECOND_MICROS);
    long probeCount = packetCount[0];
    script.loop.runFor(ScriptedCluster.SECOND_MICROS);

    assertThat(packetCount[0]).isPositive().isEqualTo(probeCount);
  }

  @Test
  void sendsRequestsPartsAndVotesInOnePacketForEachPoll() {
    ScriptedCluster script =
        new ScriptedCluster(
            new SimulationConfig(1, 3, 2, 1, FLUSH_INTERVAL_MICROS, 0, PlantedBug.NONE));
    SimulatedNode node = script.getNode(0, 0);
    long[] packetCount =
        countPackets(
            script,
            (sender, receiver) ->
                sender == node.getIndex() && receiver == script.getNode(1, 0).getIndex());

    // Half cross the shards, and half are for the other shard.
    List<History.Exchange<Submission, Acknowledgement>> exchanges =
        sendPlans(
            script,
            node,
            index ->
                index % 2 == 0
                    ? CellSet.of(script.getCell(1))
                    : CellSet.of(script.getCell(0), script.getCell(1)));

    assertThat(packetCount[0]).isLessThan(400);
    assertThat(exchanges).map(script::awaitStatus).containsOnly(Status.ADMITTED);
    script.checkPromises();
  }

  /** The shorter interval sends batches through the workers' sockets, and the longer with polls. */
  @ParameterizedTest
  @ValueSource(longs = {2_000, FLUSH_INTERVAL_MICROS})
  void longStepOfOneWorkerDelaysNoRequestForAnother(long flushIntervalMicros) {
    ScriptedCluster script =
        new ScriptedCluster(
            new SimulationConfig(1, 3, 2, 2, flushIntervalMicros, 0, PlantedBug.NONE));
    ShardMap shardMap = script.cluster.getAirspace().getShardMap();
    // The second partition of a shard belongs to the second worker.
    long cell =
        IntStream.range(0, SmallAirspace.METRO_COUNT * 3)
            .mapToLong(index -> script.cluster.getAirspace().getCell(index / 3, index % 3))
            .filter(candidate -> shardMap.getPartition(Zones.getCellZone(candidate)) % 2 == 1)
            .findFirst()
            .orElseThrow();
    int shard = shardMap.getShard(Zones.getCellZone(cell));
    SimulatedNode node = script.getNode(shard, 0);
    node.setThreadCount(2);
    node.restartNode();
    script.simulator.startCluster();
    script.loop.runFor(2 * ScriptedCluster.SECOND_MICROS);
    script.connectShards();

    // The workers follow the protocol and disk threads.
    node.getProcess().listThreads().get(2).stallFor(100_000);
    var exchange =
        script.sendQuery(
            script.getNode(1 - shard, 0),
            new Query.Occupancy(CellSet.of(cell), ScriptedCluster.WINDOW));
    script.awaitResult(exchange);

    assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(20_000);
    script.checkPromises();
  }

  /** Returns a counter of the packets on the selected links, apart from replication frames. */
  private static long[] countPackets(
      ScriptedCluster script, BiPredicate<Integer, Integer> isCounted) {
    long[] packetCount = {0};
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, category) -> {
          if (category != MessageCategory.LIVE && isCounted.test(sender, receiver)) {
            packetCount[0]++;
          }
          return false;
        });
    return packetCount;
  }

  /** Sends 1,000 plans in a second, each for a slot of its own. */
  private static List<History.Exchange<Submission, Acknowledgement>> sendPlans(
      ScriptedCluster script, SimulatedNode node, IntFunction<CellSet> getCells) {
    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 1_000; index++) {
      long startSeconds = ScriptedCluster.WINDOW.getStartSeconds() + 60L * index;
      Reservation reservation =
          new Reservation(
              getCells.apply(index), 1, Window.ofSeconds(startSeconds, startSeconds + 60));
      exchanges.add(script.sendPlan(node, script.createPlan(1, List.of(reservation), List.of())));
      script.loop.runFor(997);
    }
    return exchanges;
  }
}
