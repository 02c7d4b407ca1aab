package com.nightjar.skyway.client;

import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.model.Topology;
import java.net.URI;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** Lists the addresses that can serve a shard, in order of preference. */
final class Router {
  private final List<List<URI>> endpointsByShard = new ArrayList<>();
  private final int defaultShard;

  /** {@code origin} is the address at which {@code cluster.node()} answered. */
  Router(ClientConfig config, URI origin, ClusterAnswer cluster) {
    Topology topology = cluster.topology();
    int originIndex = topology.findNodeIndex(cluster.node());
    defaultShard = topology.getShard(originIndex);
    List<Integer> regions =
        config.isDiscoveryEnabled()
            ? topology.listRegionsByDistance(topology.getRegion(originIndex))
            : List.of();
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      Set<URI> endpoints = new LinkedHashSet<>();
      for (int region : regions) {
        int index = topology.getNodeIndex(shard, region);
        endpoints.add(
            index == originIndex
                ? origin
                : ClientConfig.createEndpoint(
                    topology.nodes().get(index), origin.getScheme().equals("https")));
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
