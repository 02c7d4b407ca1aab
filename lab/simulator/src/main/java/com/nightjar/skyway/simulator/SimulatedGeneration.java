package com.nightjar.skyway.simulator;

import com.nightjar.skyway.link.LinkState;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replication.RecoveryConfig;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** One layout of a simulated cluster, with a node on each of its machines. */
final class SimulatedGeneration {
  private final SimulatedCluster cluster;
  private final Generation identity;
  private final SmallAirspace airspace;
  private final Topology topology;
  private final DurabilityChecker durability;
  private final SimulatedLinks links;
  private final List<SimulatedNode> nodes = new ArrayList<>();
  private boolean isDeleted;

  /** {@code machines} are in the order of the node indexes. */
  SimulatedGeneration(
      SimulatedCluster cluster,
      Generation identity,
      SmallAirspace airspace,
      List<SimulatedMachine> machines) {
    this.cluster = cluster;
    this.identity = identity;
    this.airspace = airspace;
    links = new SimulatedLinks(cluster.getLoop(), cluster.getNetwork());
    topology =
        createTopology(
            machines.stream().map(SimulatedMachine::getRegion).distinct().toList(),
            airspace.getShardMap().shardCount());
    durability = new DurabilityChecker(topology.regions().size(), cluster.getSentHashes());
    for (SimulatedMachine machine : machines) {
      nodes.add(new SimulatedNode(cluster, this, machine, nodes.size()));
    }
    nodes.forEach(node -> node.getMachine().addNode(node));
  }

  String getId() {
    return identity.id();
  }

  Generation getIdentity() {
    return identity;
  }

  SmallAirspace getAirspace() {
    return airspace;
  }

  Topology getTopology() {
    return topology;
  }

  /** Returns the layout with the machines' names, which a change of their shard does not alter. */
  Layout createLayout() {
    List<Topology.Node> members = new ArrayList<>();
    for (Topology.Node node : topology.nodes()) {
      members.add(
          new Topology.Node(
              nodes.get(members.size()).getMachine().getName(),
              node.region(),
              node.shard(),
              node.host(),
              node.peerPort(),
              node.apiPort(),
              0));
    }
    return new Layout(
        cluster.getGenerations().indexOf(this),
        UUID.fromString(identity.id()),
        identity.predecessorId() == null ? null : UUID.fromString(identity.predecessorId()),
        null,
        identity.gatewayNodes(),
        new Topology(topology.regions(), members),
        airspace.getShardMap(),
        airspace.getAirspace(),
        identity.archivedThrough(),
        null);
  }

  /**
   * Records that some machine has deleted this generation. The others follow when they hear of it.
   */
  void markDeleted() {
    isDeleted = true;
  }

  boolean isDeleted() {
    return isDeleted;
  }

  DurabilityChecker getDurability() {
    return durability;
  }

  List<SimulatedNode> getNodes() {
    return nodes;
  }

  List<SimulatedNode> listGroup(int shard) {
    return nodes.stream().filter(node -> topology.getShard(node.getIndex()) == shard).toList();
  }

  ReplicaConfig createReplicaConfig(int nodeIndex, int threadCount, long indexLimitBytes) {
    return new ReplicaConfig(
        topology,
        airspace.getAirspace(),
        airspace.getShardMap(),
        nodeIndex,
        cluster.getRandom().nextLong(),
        cluster.getConfig().flushIntervalMicros(),
        threadCount,
        RecoveryConfig.DEFAULT,
        indexLimitBytes,
        identity);
  }

  LinkState getLinkState(int sender, int receiver) {
    return links.getLinkState(sender, receiver);
  }

  void sendMessage(int sender, int receiver, MessageCategory category, ByteBuffer message) {
    if (cluster.getConfig().hasPacketLinks()
        && topology.getShard(sender) == topology.getShard(receiver)
        && links.offerMessage(nodes.get(sender), nodes.get(receiver), category, message)) {
      return;
    }
    cluster
        .getNetwork()
        .sendMessage(
            nodes.get(sender).getMachine(),
            nodes.get(receiver).getMachine(),
            category,
            message,
            bytes -> deliverMessage(sender, receiver, category, bytes));
  }

  private void deliverMessage(int sender, int receiver, MessageCategory category, byte[] message) {
    SimulatedProcess process = nodes.get(receiver).getProcess();
    if (process != null) {
      process.deliverMessage(sender, category, message);
    } else if (category == MessageCategory.LIVE) {
      nodes.get(sender).reportRefusedConnection(receiver);
    }
  }

  private static Topology createTopology(List<Integer> regionNumbers, int shardCount) {
    List<Topology.Region> regions = new ArrayList<>();
    List<Topology.Node> nodes = new ArrayList<>();
    for (int region : regionNumbers) {
      String name = "region-" + region;
      regions.add(new Topology.Region(name, 30 + region % 3 * 7, -120 + 4 * region));
      for (int shard = 0; shard < shardCount; shard++) {
        nodes.add(
            new Topology.Node(
                name + "-" + shard, name, shard, name, 7000 + shard, 8000 + shard, 0));
      }
    }
    return new Topology(regions, nodes);
  }
}
