package com.nightjar.skyway.simulator;

import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Outages with a required outcome: the cluster must wait, or must resume before the outage ends.
 * Each starts from a serving cluster under load, and leaves the rest of the repair to the caller.
 */
final class RecoveryScenarios {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long HOUR_MICROS = 3_600 * SECOND_MICROS;
  private static final long YEAR_MICROS = 365 * 24 * HOUR_MICROS;

  enum Scenario {
    MAJORITY_OF_DISKS_LOST,
    RESTARTS_WITH_MINORITY_DOWN,
    ATTESTATION,
    MAJORITY_OF_CLOCKS_AHEAD,
    LONG_DOWNTIME
  }

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final Runnable requireVerdicts;
  private final List<SimulatedDisk> oldDisks;
  private final int regionCount;
  private final int majority;

  /** {@code requireVerdicts} fails unless every running node decides a plan. */
  RecoveryScenarios(SimulatedCluster cluster, Runnable requireVerdicts) {
    this.cluster = cluster;
    this.requireVerdicts = requireVerdicts;
    loop = cluster.getLoop();
    random = cluster.getRandom();
    oldDisks =
        cluster.getNodes().stream().map(node -> node.getDisk().copyDurableState(random)).toList();
    regionCount = cluster.getTopology().regions().size();
    majority = regionCount / 2 + 1;
  }

  void runRandomScenario() {
    List<SimulatedNode> group = new ArrayList<>(cluster.listGroup(cluster.selectRandomNode()));
    Collections.shuffle(group, random);
    List<SimulatedNode> larger = group.subList(0, random.nextInt(majority, regionCount + 1));
    List<SimulatedNode> smaller = group.subList(larger.size(), regionCount);
    switch (Scenario.values()[random.nextInt(Scenario.values().length)]) {
      case MAJORITY_OF_DISKS_LOST -> loseDisks(larger);
      case RESTARTS_WITH_MINORITY_DOWN -> restartWithMinorityDown(larger, smaller);
      case ATTESTATION -> restartAndAttest(larger, smaller);
      case MAJORITY_OF_CLOCKS_AHEAD ->
          setClocksAhead(random.nextBoolean() ? larger : cluster.getNodes());
      case LONG_DOWNTIME -> restartAfterDowntime();
    }
  }

  /** Kills and starts all but one node beside an absent minority. None may reboot. */
  void restartMajorityWithinOneBoot() {
    List<SimulatedNode> group = new ArrayList<>(cluster.listGroup(cluster.selectRandomNode()));
    Collections.shuffle(group, random);
    List<SimulatedNode> absent = group.subList(majority, regionCount);
    // An absence takes longer than the rest of a seed.
    if (absent.isEmpty() || random.nextInt(cluster.getNodes().size()) >= 3) {
      return;
    }
    changeCuts(absent, 1);
    loop.runFor(SECOND_MICROS);
    absent.forEach(SimulatedNode::crashNode);
    loop.runFor(32 * SECOND_MICROS);
    List<SimulatedNode> restarted = group.subList(0, random.nextInt(1, majority));
    for (SimulatedNode node : restarted) {
      node.crashNode();
      loop.runFor(random.nextLong(2 * SECOND_MICROS >> random.nextInt(8)));
    }
    restarted.forEach(SimulatedNode::startNode);
    requireVerdicts.run();
    changeCuts(absent, -1);
  }

  private void changeCuts(List<SimulatedNode> isolated, int difference) {
    for (SimulatedNode node : isolated) {
      for (SimulatedMachine machine : cluster.getMachines()) {
        cluster
            .getNetwork()
            .changeCut(node.getMachine().getIndex(), machine.getIndex(), difference);
        cluster
            .getNetwork()
            .changeCut(machine.getIndex(), node.getMachine().getIndex(), difference);
      }
    }
  }

  /** Returns the disks at the end, so that every acknowledged plan must still be there. */
  private void loseDisks(List<SimulatedNode> nodes) {
    nodes.forEach(SimulatedNode::crashNode);
    List<SimulatedDisk> disks = nodes.stream().map(SimulatedNode::getDisk).toList();
    for (SimulatedNode node : nodes) {
      node.replaceDisk(node.createEmptyDisk());
      // A group whose every disk is erased cannot be told from a new one.
      node.setLostData(nodes.size() == regionCount || random.nextBoolean());
    }
    for (int start = 0; start < 2; start++) {
      nodes.forEach(SimulatedNode::restartNode);
      if (loop.runUntil(
          () -> nodes.stream().anyMatch(SimulatedNode::isVoting), 2 * SECOND_MICROS)) {
        throw new PromiseViolation(
            Violation.LOST_PLAN,
            "a group votes without a majority of its disks:%s",
            cluster.describeNodes());
      }
    }
    for (int index = 0; index < nodes.size(); index++) {
      nodes.get(index).replaceDisk(disks.get(index));
    }
  }

  private void restartWithMinorityDown(List<SimulatedNode> running, List<SimulatedNode> stopped) {
    stopped.forEach(SimulatedNode::crashNode);
    loop.runFor(SECOND_MICROS);
    cluster.requireProgress(
        "the proxies of the stopped nodes",
        3 * SECOND_MICROS,
        () -> running.stream().noneMatch(node -> node.getRecoveryStatus().isAwaitingProxies()));
    loop.runFor(SECOND_MICROS);
    for (SimulatedNode node : running.subList(0, random.nextInt(regionCount - majority + 1))) {
      switch (random.nextInt(3)) {
        case 0 -> node.replaceDisk(node.createEmptyDisk());
        case 1 -> node.replaceDisk(oldDisks.get(node.getIndex()));
        default -> node.crashNode();
      }
      node.startNode();
    }
    requireVerdicts.run();
  }

  private void restartAndAttest(List<SimulatedNode> running, List<SimulatedNode> stopped) {
    stopped.forEach(SimulatedNode::crashNode);
    loop.runFor(random.nextLong(2 * SECOND_MICROS));
    List<SimulatedNode> restarted = running.subList(0, 1 + random.nextInt(running.size()));
    restarted.forEach(SimulatedNode::restartNode);
    loop.runFor(SECOND_MICROS);
    for (SimulatedNode node : restarted) {
      node.submitStatement(
          new OperatorStatement.CurrentDisk(node.getRecoveryStatus().incarnation()));
    }
    requireVerdicts.run();
  }

  private void setClocksAhead(List<SimulatedNode> nodes) {
    long errorMicros = random.nextLong(YEAR_MICROS / 12, YEAR_MICROS);
    cluster.setClocksAhead(nodes, errorMicros);
    if (random.nextInt(3) == 0) {
      cluster.getNodes().forEach(SimulatedNode::restartNode);
    }
    if (random.nextBoolean()) {
      loop.runFor(11 * SECOND_MICROS);
      cluster.skipTime(HOUR_MICROS);
    }
    loop.runFor(2 * SECOND_MICROS);
    nodes.forEach(node -> node.setLargeClockError(0));
  }

  private void restartAfterDowntime() {
    cluster.getNodes().forEach(SimulatedNode::crashNode);
    cluster.skipTime(random.nextLong(YEAR_MICROS >> random.nextInt(20)));
    for (SimulatedNode node : cluster.getNodes()) {
      node.startNode();
      loop.runFor(random.nextLong(SECOND_MICROS / 4));
    }
    requireVerdicts.run();
    loop.runFor(SECOND_MICROS);
    if (random.nextBoolean()) {
      cluster
          .selectRandomNode()
          .submitStatement(new OperatorStatement.CurrentTime(cluster.getUnixMicros()));
    }
  }
}
