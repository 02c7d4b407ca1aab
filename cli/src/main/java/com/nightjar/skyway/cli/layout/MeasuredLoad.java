package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.sharding.Calibration;
import com.nightjar.skyway.sharding.NodeUsage;
import com.nightjar.skyway.sharding.ShardBalancer;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * The last minute's usage of the nodes that answer, and their samples of earlier traffic.
 *
 * @param usageByNode by name
 */
record MeasuredLoad(SkywayClient client, Topology topology, Map<String, NodeUsage> usageByNode) {
  static final int DEFAULT_TRAFFIC_MINUTES = 24 * 60;

  /** Enough for each node's share of the work, though not for a map. */
  private static final int RECENT_SAMPLE_SIZE = 20_000;

  /** Asks {@code nodes}, which belong to {@code topology}. */
  static MeasuredLoad readLoad(SkywayClient client, Topology topology, List<Topology.Node> nodes) {
    Duration duration = Duration.ofSeconds(NodeUsage.MEASURED_SECONDS);
    return new MeasuredLoad(
        client, topology, readUsages(client, nodes, duration, RECENT_SAMPLE_SIZE));
  }

  Calibration computeCalibration(ShardMap map, Airspace airspace) {
    return Calibration.measure(topology, map, airspace, usageByNode);
  }

  ShardBalancer sampleTraffic(Duration duration, int maxPlanCount, Airspace airspace) {
    List<Topology.Node> nodes =
        topology.nodes().stream().filter(node -> usageByNode.containsKey(node.name())).toList();
    return ShardBalancer.fromUsages(
        topology, airspace, readUsages(client, nodes, duration, maxPlanCount));
  }

  /** Omits the nodes that are down, run an older release, or refuse the token. */
  private static Map<String, NodeUsage> readUsages(
      SkywayClient client, List<Topology.Node> nodes, Duration duration, int maxPlanCount) {
    String path =
        "/v1/cluster/usage?seconds=%d&limit=%d"
            .formatted(duration.toSeconds(), Math.ceilDiv(maxPlanCount, Math.max(1, nodes.size())));
    return LayoutCalls.callNodes(
        nodes, node -> client.callNode(node, path, null, NodeUsage.class), _ -> true);
  }
}
