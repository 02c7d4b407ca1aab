package com.nightjar.skyway.sharding;

import com.nightjar.skyway.model.Topology;
import java.util.Map;

/**
 * Scales the cost model to one cluster.
 *
 * @param planRate the plans a second of all regions
 * @param slownessByNode by name, a node's cost of the same work relative to the usual one. Absent
 *     is 1
 */
public record Calibration(double planRate, Map<String, Double> slownessByNode) {
  /** The rate without a measurement. It matters only because packets do not grow linearly. */
  private static final double PLANS_PER_SECOND_PER_SHARD = 7_000;

  public static Calibration createUniform(Topology topology) {
    return new Calibration(PLANS_PER_SECOND_PER_SHARD * topology.getShardCount(), Map.of());
  }

  /** Returns each partition's slowness in each region, as {@link ShardCostModel} takes it. */
  double[] listFactors(Topology topology, int partitionsPerShard) {
    int regionCount = topology.regions().size();
    double[] factors = new double[topology.nodes().size() * partitionsPerShard];
    for (int index = 0; index < factors.length; index++) {
      int node =
          topology.getNodeIndex(index / regionCount / partitionsPerShard, index % regionCount);
      factors[index] = slownessByNode.getOrDefault(topology.nodes().get(node).name(), 1.0);
    }
    return factors;
  }
}
