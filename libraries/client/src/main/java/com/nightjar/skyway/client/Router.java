package com.nightjar.skyway.client;

import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.api.SteeringTable;
import com.nightjar.skyway.model.Topology;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Lists the addresses that can serve a shard, in order of preference. */
final class Router {
  private final List<Destination> destinationByShard = new ArrayList<>();
  private final int defaultShard;

  /** Empty without discovery, because the topology's addresses may then be unreachable. */
  private final List<URI> endpointsByNode = new ArrayList<>();

  private final Map<URI, Integer> nodeByEndpoint = new HashMap<>();
  private final SteeringTable steering;

  /** {@code origin} is the address at which {@code cluster.node()} answered. */
  Router(ClientConfig config, URI origin, ClusterAnswer cluster) {
    Topology topology = cluster.topology();
    int originIndex = topology.findNodeIndex(cluster.node());
    defaultShard = topology.getShard(originIndex);
    steering = new SteeringTable(topology.nodes().size());
    for (int index = 0; config.isDiscoveryEnabled() && index < topology.nodes().size(); index++) {
      endpointsByNode.add(
          index == originIndex
              ? origin
              : ClientConfig.createEndpoint(
                  topology.nodes().get(index), origin.getScheme().equals("https")));
      nodeByEndpoint.put(endpointsByNode.getLast(), index);
    }
    List<Integer> regions =
        config.isDiscoveryEnabled()
            ? topology.listRegionsByDistance(topology.getRegion(originIndex))
            : List.of();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      Set<URI> endpoints = new LinkedHashSet<>();
      for (int region : regions) {
        endpoints.add(endpointsByNode.get(topology.getNodeIndex(shard, region)));
      }
      // Any node takes any request, so the configured addresses serve every shard.
      List<URI> fallbacks =
          Stream.concat(Stream.of(origin), config.endpoints().stream())
              .distinct()
              .filter(endpoint -> !endpoints.contains(endpoint))
              .toList();
      destinationByShard.add(
          endpoints.isEmpty()
              ? new Destination(shard, fallbacks, List.of())
              : new Destination(shard, List.copyOf(endpoints), fallbacks));
    }
  }

  Destination findDestination(int shard) {
    return destinationByShard.get(shard);
  }

  /** Puts the node to which the first endpoint steers a request before the others. */
  Destination steerDestination(Destination destination, long nowMicros) {
    List<URI> endpoints = destination.endpoints();
    if (!(nodeByEndpoint.get(endpoints.getFirst()) instanceof Integer homeNode)) {
      return destination;
    }
    int node = steering.selectNode(homeNode, nowMicros);
    return node == homeNode
        ? destination
        : new Destination(
            destination.shard(),
            destination.otherShards(),
            Stream.concat(Stream.of(endpointsByNode.get(node)), endpoints.stream())
                .distinct()
                .toList(),
            destination.fallbacks());
  }

  void recordSteering(URI endpoint, @Nullable String header, long nowMicros) {
    if (nodeByEndpoint.get(endpoint) instanceof Integer node) {
      steering.recordHeader(node, header, nowMicros);
    }
  }

  /** Returns every known address, the default ones first. */
  List<URI> listAllEndpoints() {
    return Stream.concat(Stream.of(findDefaultDestination()), destinationByShard.stream())
        .flatMap(destination -> destination.listAllEndpoints().stream())
        .distinct()
        .toList();
  }

  /** Returns the addresses for a request that concerns no particular shard. */
  Destination findDefaultDestination() {
    return findDestination(defaultShard);
  }
}
