package com.nightjar.skyway.simulator;

import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.Generation;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.function.BooleanSupplier;

/** The nodes and network of one simulation. */
final class SimulatedCluster {
  /** 2027-01-06T18:00:00Z. */
  static final long START_UNIX_MICROS = 1_799_258_400_000_000L;

  static final long PROGRESS_TIMEOUT_MICROS = 40_000_000;

  private final SimulationConfig config;
  private final EventLoop loop = new EventLoop();
  private final SplittableRandom random;
  private final SplittableRandom rebootRandom;
  private final SimulatedNetwork network;
  private final List<SimulatedMachine> machines = new ArrayList<>();

  /** Every generation so far, including the deleted ones. */
  private final List<SimulatedGeneration> generations = new ArrayList<>();

  /** The {@link PlanId#hashHigh} of each plan that was sent. */
  private final Set<Long> sentHashes = new HashSet<>();

  private SimulatedGeneration generation;
  private ClusterVersion version;
  private int rebootPercent = 100;
  private long handoverCount;
  private long skippedMicros;
  private long skippedWallMicros;
  private boolean hasMajorityClockError;

  SimulatedCluster(SimulationConfig config) {
    this.config = config;
    version = config.selectVersion();
    random = new SplittableRandom(~config.seed());
    rebootRandom = new SplittableRandom(config.seed()).split();
    network = new SimulatedNetwork(loop, random);
    for (int index = 0; index < config.shardCount() * config.regionCount(); index++) {
      addMachine(index % config.regionCount());
    }
    generation =
        addGeneration(
            Generation.createFirst(new UUID(0, 0).toString()),
            new SmallAirspace(config.shardCount(), config.partitionsPerShard(), 0),
            machines);
  }

  SimulatedMachine addMachine(int region) {
    network.addRegion(region);
    machines.add(
        new SimulatedMachine(
            machines.size(), region, () -> rebootRandom.nextInt(100) < rebootPercent));
    return machines.getLast();
  }

  ClusterVersion getVersion() {
    return version;
  }

  /** Sets the active version of the running nodes, and of those that start later. */
  void setVersion(ClusterVersion newVersion) {
    version = newVersion;
    for (SimulatedNode node : getNodes()) {
      if (node.getProcess() != null) {
        node.getProcess().getRegistry().publishClusterVersion(newVersion);
      }
    }
  }

  /** Sets how many of the later starts follow a reboot. The others find their restart record. */
  void setRebootPercent(int percent) {
    rebootPercent = percent;
  }

  SimulatedGeneration addGeneration(
      Generation identity, SmallAirspace airspace, List<SimulatedMachine> members) {
    generations.add(new SimulatedGeneration(this, identity, airspace, members));
    return generations.getLast();
  }

  /** Returns the oldest generation that is not deleted. */
  SimulatedGeneration getGeneration() {
    return generation;
  }

  void setGeneration(SimulatedGeneration successor) {
    generation = successor;
    handoverCount++;
  }

  long getHandoverCount() {
    return handoverCount;
  }

  List<SimulatedGeneration> getGenerations() {
    return generations;
  }

  List<SimulatedMachine> getMachines() {
    return machines;
  }

  /** Returns the nodes of the current generation and of its successor. */
  List<SimulatedNode> listAllNodes() {
    return machines.stream()
        .flatMap(machine -> machine.getNodes().stream())
        .filter(node -> !node.getGeneration().isDeleted())
        .toList();
  }

  SimulationConfig getConfig() {
    return config;
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Returns the true time, which a correct wall clock shows. */
  long getUnixMicros() {
    return START_UNIX_MICROS + getElapsedMicros() + skippedWallMicros;
  }

  /** Returns the time that a monotonic clock has measured since the start. */
  long getElapsedMicros() {
    return loop.getNowMicros() + skippedMicros;
  }

  /** Advances every clock at once, which lets hours pass without their events. */
  void skipTime(long durationMicros) {
    skippedMicros += durationMicros;
  }

  /** Advances the true time but no monotonic clock, as when all machines are suspended. */
  void skipWallTime(long durationMicros) {
    skippedWallMicros += durationMicros;
  }

  /**
   * Sets the wall clocks of {@code wrongNodes}, which may be a majority, ahead by a signed {@code
   * errorMicros}.
   */
  void setClocksAhead(List<SimulatedNode> wrongNodes, long errorMicros) {
    wrongNodes.forEach(node -> node.setLargeClockError(errorMicros));
    hasMajorityClockError = true;
  }

  /** Records that every node has had the time to follow the corrected clocks. */
  void clearMajorityClockError() {
    hasMajorityClockError = false;
  }

  /** Returns true from {@link #setClocksAhead} until {@link #clearMajorityClockError}. */
  boolean hasMajorityClockError() {
    return hasMajorityClockError;
  }

  SplittableRandom getRandom() {
    return random;
  }

  SmallAirspace getAirspace() {
    return generation.getAirspace();
  }

  Topology getTopology() {
    return generation.getTopology();
  }

  void addSentPlan(PlanId id) {
    sentHashes.add(id.hashHigh());
  }

  Set<Long> getSentHashes() {
    return sentHashes;
  }

  SimulatedNetwork getNetwork() {
    return network;
  }

  List<SimulatedNode> getNodes() {
    return generation.getNodes();
  }

  /** Returns the shard group of {@code node}. */
  List<SimulatedNode> listGroup(SimulatedNode node) {
    return node.getGeneration()
        .listGroup(node.getGeneration().getTopology().getShard(node.getIndex()));
  }

  /** Returns the shard groups of the current generation and of its successor. */
  List<List<SimulatedNode>> listGroups() {
    return listAllNodes().stream().map(this::listGroup).distinct().toList();
  }

  SimulatedNode selectRandomNode() {
    List<SimulatedNode> nodes = listAllNodes();
    return nodes.get(random.nextInt(nodes.size()));
  }

  /** Starts every stopped node, and requires all to vote and serve. */
  void startAllNodes(long timeoutMicros) {
    listAllNodes().forEach(SimulatedNode::startNode);
    requireProgress(
        "all nodes to serve",
        timeoutMicros,
        () -> getNodes().stream().allMatch(node -> node.isServing() && node.isVoting()));
  }

  void requireProgress(String description, long timeoutMicros, BooleanSupplier condition) {
    if (!loop.runUntil(condition, timeoutMicros)) {
      throw new PromiseViolation(
          Violation.NO_PROGRESS, "timeout waiting for %s:%s", description, describeNodes());
    }
  }

  String describeNodes() {
    StringBuilder text = new StringBuilder();
    for (SimulatedNode node : listAllNodes()) {
      SimulatedProcess process = node.getProcess();
      text.append(
          "%n  node %d of %s: %s"
              .formatted(
                  node.getIndex(),
                  node.getGeneration().getId(),
                  process == null
                      ? "down"
                      : List.of(
                          process.getRegistry().getGenerationStatus(),
                          "clock=" + process.getRegistry().getClockMicros(),
                          process.getStatus())));
    }
    return text.toString();
  }
}
