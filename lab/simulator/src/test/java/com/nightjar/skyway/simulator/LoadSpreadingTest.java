package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.status.NodeLoads;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** One node's deciding thread is slow, and the other nodes have CPU time to spare. */
final class LoadSpreadingTest {
  private static final long PLAN_INTERVAL_MICROS = 5_000;

  private static final long SLOW_STEP_MICROS = 200_000;

  private ScriptedCluster script = new ScriptedCluster(3, 2);
  private final SimulatedNode slowNode = script.getNode(0, 0);
  private final SimulatedNode sibling = script.getNode(1, 0);
  private int planCount;
  private final Set<SimulatedNode> slowNodes = new HashSet<>();

  @AfterEach
  void checkPromises() {
    slowNodes.clear();
    script.checkPromises();
  }

  @Test
  void handsOffPlansThatAnotherNodeOfTheRegionReceives() {
    slowDownNode(slowNode);
    sendPlans(sibling, 800, script.getCell(0));

    assertThat(findMaxLatencyMicros(sendPlans(sibling, 200, script.getCell(0))))
        .isLessThan(SLOW_STEP_MICROS + 20_000);
  }

  @Test
  void handsOffItsOwnPlans() {
    slowDownNode(slowNode);
    sendPlans(slowNode, 800, script.getCell(0));

    assertThat(sendPlans(slowNode, 200, script.getCell(0)))
        .map(exchange -> Positions.getNodeIndex(script.awaitResult(exchange).position()))
        .doesNotContain(slowNode.getIndex());
  }

  @Test
  void handsOffVotesOnCrossingPlans() {
    long[] cells = {script.getCell(0), script.getCell(1)};
    PlanId id =
        PlanCodec.encodePlan(
                script.createFlight(1, cells), script.cluster.getAirspace().getAirspace())
            .id();
    int homeShard = script.cluster.getAirspace().getShardMap().getHomeShard(id);
    SimulatedNode voter = script.getNode(1 - homeShard, 0);
    SimulatedNode home = script.getNode(homeShard, 0);
    long usualMicros = findMaxLatencyMicros(sendPlans(home, 200, cells));
    slowDownNode(voter);
    sendPlans(home, 400, cells);

    assertThat(findMaxLatencyMicros(sendPlans(home, 400, cells))).isLessThan(usualMicros + 100_000);
  }

  @Test
  void endsSteeringAndHandoffOnceTheNodeIsFastAgain() {
    slowDownNode(slowNode);
    sendPlans(sibling, 600, script.getCell(0));
    assertThat(getLoad(slowNode).steering().sumPercent()).isGreaterThan(90);
    assertThat(getLoad(slowNode).handoff().sumPercent()).isGreaterThan(90);

    slowNodes.clear();
    sendPlans(sibling, 1_000, script.getCell(0));

    assertThat(getLoad(slowNode).steering()).isEqualTo(Steering.NONE);
    assertThat(getLoad(slowNode).handoff()).isEqualTo(Steering.NONE);
  }

  @Test
  void handsOffLittleBetweenEquallySlowRegions() {
    for (int region = 0; region < 3; region++) {
      slowDownNode(script.getNode(0, region));
    }
    sendPlans(slowNode, 600, script.getCell(0));

    assertThat(getLoad(slowNode).delayMicros()).isGreaterThan(100_000);
    assertThat(getLoad(slowNode).handoff().sumPercent()).isLessThan(10);
  }

  @Test
  void handsOffLittleToTheOnlyFastNodeOfAnOverloadedGroup() {
    slowDownNode(slowNode);
    slowDownNode(script.getNode(0, 1));
    sendPlans(sibling, 500, script.getCell(0));

    assertThat(getLoad(slowNode).handoff().sumPercent()).isLessThan(25);
  }

  @Test
  void steersFirstToTheRegionWithTheEarliestVerdict() {
    script = new ScriptedCluster(5, 1);
    for (SimulatedNode node : script.cluster.getNodes()) {
      slowDownNode(node);
      for (int count = 0; count < 1_000 && getLoad(node).steering().shares().isEmpty(); count++) {
        sendPlans(node, 1, script.getCell(0));
      }
      int target = getLoad(node).steering().shares().getFirst().node();
      slowNodes.clear();
      sendPlans(node, 1_200, script.getCell(0));

      assertThat(computeVerdictMicros(node, target))
          .isEqualTo(
              IntStream.range(0, 5)
                  .filter(region -> region != node.getIndex())
                  .mapToLong(region -> computeVerdictMicros(node, region))
                  .min()
                  .orElseThrow());
    }
  }

  @Test
  void ignoresOneStall() {
    sendPlans(slowNode, 100, script.getCell(0));
    slowNode.getProcess().listThreads().forEach(thread -> thread.stallFor(250_000));
    for (int round = 0; round < 20; round++) {
      sendPlans(slowNode, 20, script.getCell(0));
      assertThat(getLoad(slowNode).steering()).isEqualTo(Steering.NONE);
    }
  }

  @Test
  void decidesHandedOffPlansItselfOnceTheOtherNodeFails() {
    slowDownNode(slowNode);
    sendPlans(slowNode, 500, script.getCell(0));
    int target = getLoad(slowNode).handoff().shares().getFirst().node();
    List<History.Exchange<Submission, Acknowledgement>> exchanges =
        sendPlans(slowNode, 20, script.getCell(0));

    script.cluster.getNodes().get(target).crashNode();
    slowNodes.clear();

    assertThat(exchanges).map(script::awaitStatus).containsOnly(Status.ADMITTED);
  }

  /**
   * Returns half of the latency in a cluster of five regions, if {@code region} stamps the plan.
   */
  private long computeVerdictMicros(SimulatedNode node, int region) {
    SimulatedNetwork network = script.cluster.getNetwork();
    return network.getDelayMicros(node.getIndex(), region)
        + IntStream.range(0, 5)
            .mapToLong(peer -> network.getDelayMicros(region, peer))
            .sorted()
            .toArray()[2];
  }

  private void slowDownNode(SimulatedNode node) {
    slowNodes.add(node);
    // The protocol and the disk thread come first.
    SimulatedThread thread = node.getProcess().listThreads().get(2);
    thread.repeatTask(
        1_000, () -> thread.stallFor(slowNodes.contains(node) ? SLOW_STEP_MICROS : 0));
  }

  private long findMaxLatencyMicros(List<History.Exchange<Submission, Acknowledgement>> exchanges) {
    assertThat(exchanges).map(script::awaitStatus).containsOnly(Status.ADMITTED);
    return exchanges.stream()
        .mapToLong(exchange -> exchange.receiveMicros - exchange.sendMicros)
        .max()
        .orElseThrow();
  }

  private List<History.Exchange<Submission, Acknowledgement>> sendPlans(
      SimulatedNode receiver, int count, long... cells) {
    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      long startSeconds = ScriptedCluster.WINDOW.getStartSeconds() + 60L * planCount++;
      Reservation reservation =
          new Reservation(CellSet.of(cells), 1, Window.ofSeconds(startSeconds, startSeconds + 60));
      exchanges.add(
          script.sendPlan(receiver, script.createPlan(1, List.of(reservation), List.of())));
      script.loop.runFor(PLAN_INTERVAL_MICROS);
    }
    return exchanges;
  }

  private static NodeLoads.OwnLoad getLoad(SimulatedNode node) {
    return node.getProcess().getRegistry().getLoads().getOwnLoad();
  }
}
