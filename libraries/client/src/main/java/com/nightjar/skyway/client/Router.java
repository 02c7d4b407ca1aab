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
  private final List<List<URI>> endpointsByShard = new ArrayList<>();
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
      endpoints.add(origin);
      endpoints.addAll(config.endpoints());

      endpointsByShard.add(List.copyOf(endpoints));
    }
  }

  List<URI> listEndpoints(int shard) {
    return endpointsByShard.get(shard);
  }

  /** Puts the node to which the first of {@code endpoints} steers a request before them. */
  List<URI> steerEndpoints(List<URI> endpoints, long nowMicros) {
    if (!(nodeByEndpoint.get(endpoints.getFirst()) instanceof Integer homeNode)) {
      return endpoints;
    }
    int node = steering.selectNode(homeNode, nowMicros);
    return node == homeNode
        ? endpoints
        : Stream.concat(Stream.of(endpointsByNode.get(node)), endpoints.stream())
            .distinct()
            .toList();
  }

  void recordSteering(URI endpoint, @Nullable String header, long nowMicros) {
    if (nodeByEndpoint.get(endpoint) instanceof Integer node) {
      steering.recordHeader(node, header, nowMicros);
    }
  }

  /** Returns every known address, the default ones first. */
  List<URI> listAllEndpoints() {
    return Stream.concat(
            listDefaultEndpoints().stream(), endpointsByShard.stream().flatMap(List::stream))
        .distinct()
        .toList();
  }

  /** Returns the addresses for a request that concerns no particular shard. */
  List<URI> listDefaultEndpoints() {
    return listEndpoints(defaultShard);
  }
}
