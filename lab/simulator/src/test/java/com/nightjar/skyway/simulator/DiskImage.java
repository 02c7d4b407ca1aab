package com.nightjar.skyway.simulator;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.LogListener;
import com.nightjar.skyway.storage.PlanStore;
import com.nightjar.skyway.storage.WriteAheadLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.UUID;

/**
 * A simulated machine's disk as a power cut would leave it, which can be written as a real data
 * directory.
 *
 * @param layouts what the machine knew at that time
 */
record DiskImage(
    String nodeName, ClusterLayouts layouts, Map<SimulatedNode, SimulatedDisk> disksByNode) {
  private static final class FailingLogListener implements LogListener {
    @Override
    public void onSynced(long sequence) {}

    @Override
    public void onFailure(IOException exception) {
      throw new UncheckedIOException(exception);
    }
  }

  static DiskImage capture(SimulatedCluster cluster, SimulatedMachine machine) {
    Map<SimulatedNode, SimulatedDisk> disks = new LinkedHashMap<>();
    machine
        .getNodes()
        .forEach(node -> disks.put(node, node.getDisk().copyDurableState(cluster.getRandom())));
    boolean isOutcomeUnknown =
        machine.getNodes().stream().anyMatch(node -> node.getGeneration().isDeleted());
    return new DiskImage(
        getNodeName(machine),
        isOutcomeUnknown ? createChangingLayouts(cluster) : createLayouts(cluster),
        disks);
  }

  /** Returns the layouts of a machine that has not received the outcome of the last change. */
  private static ClusterLayouts createChangingLayouts(SimulatedCluster cluster) {
    SimulatedGeneration successor = cluster.getGenerations().getLast();
    SimulatedGeneration predecessor =
        cluster.getGenerations().stream()
            .filter(other -> other.getId().equals(successor.getIdentity().predecessorId()))
            .findFirst()
            .orElseThrow();
    return new ClusterLayouts(
        UUID.fromString(cluster.getGenerations().getFirst().getId()),
        createLayout(cluster, predecessor),
        createLayout(cluster, successor),
        Set.of());
  }

  static String getNodeName(SimulatedMachine machine) {
    return "machine-" + machine.getIndex();
  }

  static ClusterLayouts createLayouts(SimulatedCluster cluster) {
    SimulatedGeneration last = cluster.getGenerations().getLast();
    boolean hasSuccessor =
        !last.equals(cluster.getGeneration())
            && cluster.listAllNodes().contains(last.getNodes().getFirst());
    return new ClusterLayouts(
        UUID.fromString(cluster.getGenerations().getFirst().getId()),
        createLayout(cluster, cluster.getGeneration()),
        hasSuccessor ? createLayout(cluster, last) : null,
        Set.of());
  }

  static Layout createLayout(SimulatedCluster cluster, SimulatedGeneration generation) {
    Topology topology = generation.getTopology();
    List<Topology.Node> nodes = new ArrayList<>();
    for (SimulatedNode node : generation.getNodes()) {
      String name = getNodeName(node.getMachine());
      Topology.Node simulated = topology.nodes().get(node.getIndex());
      nodes.add(
          new Topology.Node(name, simulated.region(), simulated.shard(), name, 7000, 8000, 0));
    }
    Layout predecessor =
        cluster.getGenerations().stream()
            .filter(other -> other.getId().equals(generation.getIdentity().predecessorId()))
            .map(other -> createLayout(cluster, other))
            .findFirst()
            .orElse(null);
    return new Layout(
        predecessor == null ? 0 : predecessor.generation() + 1,
        UUID.fromString(generation.getId()),
        predecessor == null ? null : predecessor.id(),
        predecessor == null
            ? null
            : Layout.resolveSessionKey(predecessor.sessionKey(), predecessor.topology()),
        generation.getIdentity().gatewayNodes(),
        new Topology(topology.regions(), nodes),
        generation.getAirspace().getShardMap(),
        generation.getAirspace().getAirspace(),
        generation.getIdentity().archivedThrough(),
        null);
  }

  /** Returns this disk as if it had written no checkpoint since {@code earlier}. */
  DiskImage withStoresOf(DiskImage earlier) {
    Map<SimulatedNode, SimulatedDisk> disks = new LinkedHashMap<>(disksByNode);
    disks.replaceAll((node, disk) ->
        disk.copyWithStoreOf(
            Objects.requireNonNull(earlier.disksByNode.get(node)), new SplittableRandom(0)));
    return new DiskImage(nodeName, layouts, disks);
  }

  /** Returns the plans in the stores. */
  List<DecidedPlan> listPlans() {
    List<DecidedPlan> plans = new ArrayList<>();
    disksByNode.forEach((node, disk) -> {
      for (int partition : listPartitions(node)) {
        disk.getStore(partition).scanPlans(Positions.ORIGIN, Long.MAX_VALUE, plans::add);
      }
    });
    return plans;
  }

  void writeDirectory(Path root) throws IOException {
    NodeDirectory directory = new NodeDirectory(root);
    directory.writeDataLayouts(layouts);
    for (Map.Entry<SimulatedNode, SimulatedDisk> entry : disksByNode.entrySet()) {
      UUID id = UUID.fromString(entry.getKey().getGeneration().getId());
      Layout layout =
          layouts.listLayouts().stream()
              .filter(known -> known.id().equals(id))
              .findFirst()
              .orElseThrow();
      try (DataDirectory data =
          DataDirectory.open(
              directory.getGenerationPath(layout),
              ClusterDirectory.createIdentity(layout, layout.findNode(nodeName).orElseThrow()))) {
        writeLog(entry.getValue(), data);
        for (int partition : listPartitions(entry.getKey())) {
          try (DiskPlanStore store = data.openStore(partition, _ -> {})) {
            copyStore(entry.getValue().getStore(partition), store);
          }
        }
      }
    }
  }

  private static int[] listPartitions(SimulatedNode node) {
    SimulatedGeneration generation = node.getGeneration();
    return generation
        .getAirspace()
        .getShardMap()
        .listShardPartitions(generation.getTopology().getShard(node.getIndex()));
  }

  private static void writeLog(SimulatedDisk disk, DataDirectory data) throws IOException {
    Deque<byte[]> records = new ArrayDeque<>();
    disk.visitRecords(0, disk.getLastSequence(), records::addFirst);
    try (WriteAheadLog log =
        WriteAheadLog.open(
            data.getLogDirectory(),
            data.getLogIdentity(),
            (_, _) -> {},
            new FailingLogListener())) {
      records.forEach(record -> log.appendRecord(ByteBuffer.wrap(record)));
    }
  }

  private static void copyStore(PlanStore source, PlanStore target) {
    target.setBase(source.getBase());
    List<PlanRecord> stubs = new ArrayList<>();
    source.scanStubs(Positions.ORIGIN, Long.MAX_VALUE, stubs::add);
    stubs.forEach(target::addStub);
    List<DecidedPlan> plans = new ArrayList<>();
    source.scanPlans(Positions.ORIGIN, Long.MAX_VALUE, plans::add);
    plans.forEach(target::appendPlan);
    source
        .getDeferredAttempts()
        .listAttemptsAbove(Positions.ORIGIN)
        .forEach(target.getDeferredAttempts()::addAttempt);
    target.advanceThrough(source.getDurableAppendPosition());
  }
}
