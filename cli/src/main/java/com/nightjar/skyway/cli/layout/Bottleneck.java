package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.sharding.Calibration;
import com.nightjar.skyway.sharding.NodeUsage;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * The node that used the highest share of its capacity in the last minute.
 *
 * @param slowness see {@link Calibration#slownessByNode}
 * @param rebalanceGain the share of the highest load that a new shard map would remove, or null if
 *     the cluster has one shard or is far from its capacity
 */
public record Bottleneck(
    String node,
    double utilization,
    double medianUtilization,
    double planRate,
    double slowness,
    @Nullable Double rebalanceGain) {
  /** Below it, the search for a map is not worth its seconds. */
  private static final double HIGH_UTILIZATION = 0.5;

  /** A rebalance copies the whole history, and an estimate errs by a few percent. */
  private static final double MIN_USEFUL_GAIN = 0.1;

  private static final int SAMPLE_SIZE = 60_000;

  /** Returns null if none of {@code nodes} reports its usage. */
  public static @Nullable Bottleneck findBottleneck(
      SkywayClient client, List<Topology.Node> nodes) {
    ClusterAnswer cluster = client.getCluster();
    MeasuredLoad load = MeasuredLoad.readLoad(client, cluster.topology(), nodes);
    List<Map.Entry<String, NodeUsage>> usages =
        load.usageByNode().entrySet().stream()
            .sorted(Comparator.comparingDouble(entry -> entry.getValue().computeUtilization()))
            .toList();
    if (usages.isEmpty()) {
      return null;
    }
    NodeUsage busiest = usages.getLast().getValue();
    Calibration calibration = load.computeCalibration(cluster.shardMap(), client.getAirspace());
    Double gain = null;
    if (cluster.topology().getShardCount() > 1
        && busiest.computeUtilization() >= HIGH_UTILIZATION) {
      gain =
          load.sampleTraffic(
                  Duration.ofMinutes(MeasuredLoad.DEFAULT_TRAFFIC_MINUTES),
                  SAMPLE_SIZE,
                  client.getAirspace())
              .estimateRebalanceGain(cluster.topology(), cluster.shardMap(), calibration);
    }
    return new Bottleneck(
        usages.getLast().getKey(),
        busiest.computeUtilization(),
        usages.get((usages.size() - 1) / 2).getValue().computeUtilization(),
        busiest.computePlanRate(),
        calibration.getSlowness(usages.getLast().getKey()),
        gain);
  }

  public List<String> describeBottleneck() {
    String cause =
        slowness > 1 ? "; it is %.1f times as slow as the median node".formatted(slowness) : "";
    return List.of(
        "bottleneck: %s uses %.0f%% of its capacity for %.0f plans/s, and the median node %.0f%%%s"
            .formatted(node, 100 * utilization, planRate, 100 * medianUtilization, cause),
        describeRemedy());
  }

  private String describeRemedy() {
    if (utilization < HIGH_UTILIZATION) {
      return "no rebalance is needed";
    }
    if (rebalanceGain == null) {
      return "a rebalance needs several shards; add processors or shards";
    }
    return rebalanceGain >= MIN_USEFUL_GAIN
        ? "'skyway layout change --rebalance' would lower the highest load by about %.0f%%"
            .formatted(100 * rebalanceGain)
        : "a rebalance would gain under %.0f%%; add processors or shards"
            .formatted(100 * MIN_USEFUL_GAIN);
  }
}
