package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is fixed in one generation of a cluster. Each generation has its own groups, logs and
 * stores. See journal/successor-groups.md.
 *
 * @param generation the number of layout changes before this layout
 * @param id the cluster id in generation 0, and random in the others
 * @param predecessorId null in generation 0
 * @param sessionKey the key of clients' stored sessions. It is null in generation 0, whose topology
 *     determines it
 * @param gatewayNodes the indexes of the nodes that the predecessor has too
 * @param airspace the airspace to which the replicated rule changes apply
 * @param archivedThrough the end of the archive from which every node's copy starts
 * @param preparationPositions for each earlier generation, a position that all its shards had
 *     decided before its successor existed. Null if none is known
 */
public record Layout(
    int generation,
    UUID id,
    @Nullable UUID predecessorId,
    @Nullable UUID sessionKey,
    List<Integer> gatewayNodes,
    Topology topology,
    ShardMap shardMap,
    Airspace airspace,
    long archivedThrough,
    @Nullable List<Long> preparationPositions) {

  /**
   * A derived key leaves out the addresses of all nodes but one, which tells test clusters apart.
   */
  public static UUID resolveSessionKey(@Nullable UUID inheritedKey, Topology topology) {
    if (inheritedKey != null) {
      return inheritedKey;
    }
    Topology.Node node = topology.nodes().getFirst();
    String identity =
        topology.regions().stream().map(Topology.Region::name).toList()
            + node.host()
            + ":"
            + node.apiPort();
    return UUID.nameUUIDFromBytes(identity.getBytes(StandardCharsets.UTF_8));
  }

  /** Returns an element of {@code preparationPositions}, or the origin if it is unknown. */
  public long getPreparationPosition(int earlierGeneration) {
    return preparationPositions != null && earlierGeneration < preparationPositions.size()
        ? preparationPositions.get(earlierGeneration)
        : Positions.ORIGIN;
  }

  public Optional<Topology.Node> findNode(String name) {
    return findNode(topology, name);
  }

  public boolean hasNode(String name) {
    return findNode(name).isPresent();
  }

  /** Returns whether {@code nodeNames} include a majority of every shard group. */
  public boolean hasMajorities(Set<String> nodeNames) {
    int[] counts = new int[topology.getShardCount()];
    for (Topology.Node node : topology.nodes()) {
      counts[node.shard()] += nodeNames.contains(node.name()) ? 1 : 0;
    }
    return IntStream.of(counts).allMatch(count -> count > topology.regions().size() / 2);
  }

  /** Returns this layout with the hosts and ports of the nodes that {@code source} names too. */
  public Layout withAddresses(Topology source) {
    List<Topology.Node> nodes =
        topology.nodes().stream()
            .map(node -> copyAddresses(findNode(source, node.name()).orElse(node), node))
            .toList();
    return new Layout(
        generation,
        id,
        predecessorId,
        sessionKey,
        gatewayNodes,
        new Topology(topology.regions(), nodes),
        shardMap,
        airspace,
        archivedThrough,
        preparationPositions);
  }

  /** Returns the next generation, or raises {@link RequestException} for an invalid change. */
  public Layout createSuccessor(LayoutChange change) {
    if (!change.predecessorId().equals(id) || change.id().equals(id)) {
      throw RequestException.createInvalid(
          "the change leads from layout %s to %s, but the current layout is %s",
          change.predecessorId(), change.id(), id);
    }
    Topology newTopology = change.topology();
    Airspace newAirspace = CorridorAdditions.addCorridors(airspace, change.addedCorridors());
    int networkCount = newAirspace.getConfig().corridorNetworks().size();
    if (change.shardMap().shardCount() != newTopology.getShardCount()
        || change.shardMap().getNetworkZones().size() != networkCount) {
      throw RequestException.createInvalid(
          "the shard map has %d shards and %d networks, expected %d and %d",
          change.shardMap().shardCount(),
          change.shardMap().getNetworkZones().size(),
          newTopology.getShardCount(),
          networkCount);
    }
    return new Layout(
        generation + 1,
        change.id(),
        id,
        resolveSessionKey(sessionKey, topology),
        listGatewayNodes(newTopology),
        newTopology,
        change.shardMap(),
        newAirspace,
        change.archivedThrough(),
        Stream.concat(
                IntStream.range(0, generation).mapToObj(this::getPreparationPosition),
                Stream.of(change.preparationPosition()))
            .toList());
  }

  private List<Integer> listGatewayNodes(Topology newTopology) {
    List<Integer> indexes = new ArrayList<>();
    for (int index = 0; index < newTopology.nodes().size(); index++) {
      Topology.Node node = newTopology.nodes().get(index);
      Topology.Node oldNode = findNode(node.name()).orElse(null);
      if (oldNode == null) {
        continue;
      }
      if (!copyAddresses(oldNode, node).equals(node) || !oldNode.region().equals(node.region())) {
        throw RequestException.createInvalid(
            "node %s has another region, host or port than now; give a new machine a new name, or move the node with 'skyway reconfigure addresses'",
            node.name());
      }
      indexes.add(index);
    }
    if (indexes.isEmpty()) {
      throw RequestException.createInvalid(
          "the topology keeps no node of the current one, expected at least one, through which the plans are copied");
    }
    return List.copyOf(indexes);
  }

  private static Optional<Topology.Node> findNode(Topology topology, String name) {
    return topology.nodes().stream().filter(node -> node.name().equals(name)).findFirst();
  }

  static Topology.Node copyAddresses(Topology.Node source, Topology.Node target) {
    return new Topology.Node(
        target.name(),
        target.region(),
        target.shard(),
        source.host(),
        source.peerPort(),
        source.apiPort(),
        source.grpcPort());
  }
}
