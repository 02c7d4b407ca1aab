package com.nightjar.skyway.sharding;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Scales the cost model to one cluster.
 *
 * @param planRate the plans a second of all regions
 * @param slownessByNode by name, a node's utilization by the same work, relative to the median
 *     node's. It is 1 for an absent node
 */
public record Calibration(double planRate, Map<String, Double> slownessByNode) {
  /** The least rate for which a map is optimized. At a low one, any map would do. */
  private static final double PLANS_PER_SECOND_PER_SHARD = 7_000;

  /** A lower ratio of measured to modelled cores is within the model's error. */
  private static final double MIN_SLOWNESS = 1.3;

  /** A slower node has a fault that no map should follow. */
  private static final double MAX_SLOWNESS = 3;

  public static Calibration createUniform(Topology topology) {
    return new Calibration(PLANS_PER_SECOND_PER_SHARD * topology.getShardCount(), Map.of());
  }

  /** Compares the nodes' last minute, in {@code usageByNode}, with the model of their work. */
  public static Calibration measure(
      Topology topology, ShardMap map, Airspace airspace, Map<String, NodeUsage> usageByNode) {
    if (usageByNode.isEmpty()) {
      return createUniform(topology);
    }
    double planRate = usageByNode.values().stream().mapToDouble(NodeUsage::computePlanRate).sum();
    List<Double> modelledCores =
        ShardBalancer.fromUsages(topology, airspace, usageByNode)
            .estimateLoad(topology, map, new Calibration(planRate, Map.of()))
            .meanLoads();
    double[] foreignRates = computeForeignRates(topology, map, usageByNode);
    Map<String, Double> ratioByNode = new HashMap<>();
    usageByNode.forEach((name, usage) -> {
      int node = topology.findNodeIndex(name);
      double cores = modelledCores.get(node) + ShardCostModel.REQUEST_SECONDS * foreignRates[node];
      if (!usage.isStarting()) {
        ratioByNode.put(name, usage.busyCores() / cores);
      }
    });
    double usualRatio = ratioByNode.isEmpty() ? 1 : findMedian(ratioByNode.values());
    double usualProcessorCount =
        findMedian(usageByNode.values().stream().map(NodeUsage::processorCount).toList());
    Map<String, Double> slownessByNode = new TreeMap<>();
    usageByNode.forEach((name, usage) -> {
      double ratio = ratioByNode.getOrDefault(name, 0.0) / usualRatio;
      double slowness = ratio >= MIN_SLOWNESS ? Math.min(ratio, MAX_SLOWNESS) : 1;
      slownessByNode.put(name, slowness * usualProcessorCount / usage.processorCount());
    });
    return new Calibration(Math.max(planRate, createUniform(topology).planRate()), slownessByNode);
  }

  public double getSlowness(String nodeName) {
    return slownessByNode.getOrDefault(nodeName, 1.0);
  }

  /** Returns each partition's slowness in each region, as {@link ShardCostModel} takes it. */
  double[] listFactors(Topology topology, int partitionsPerShard) {
    int regionCount = topology.regions().size();
    double[] factors = new double[topology.nodes().size() * partitionsPerShard];
    for (int index = 0; index < factors.length; index++) {
      int node =
          topology.getNodeIndex(index / regionCount / partitionsPerShard, index % regionCount);
      factors[index] = getSlowness(topology.nodes().get(node).name());
    }
    return factors;
  }

  /**
   * Returns the plans a second that each node receives for other nodes, less those that others
   * receive for it. The model takes every request to go to its home node.
   */
  private static double[] computeForeignRates(
      Topology topology, ShardMap map, Map<String, NodeUsage> usageByNode) {
    double[] rates = new double[topology.nodes().size()];
    usageByNode.forEach((name, usage) -> {
      int receiver = topology.findNodeIndex(name);
      for (SampledPlan plan : usage.plans()) {
        int homeShard = map.getShard(plan.zones().getFirst());
        double rate = plan.planCount() / Math.max(1, usage.sampleSeconds());
        rates[receiver] += rate;
        rates[topology.getNodeIndex(homeShard, topology.getRegion(receiver))] -= rate;
      }
    });
    return rates;
  }

  private static double findMedian(Collection<? extends Number> values) {
    double[] sorted = values.stream().mapToDouble(Number::doubleValue).sorted().toArray();
    return sorted[(sorted.length - 1) / 2];
  }
}
