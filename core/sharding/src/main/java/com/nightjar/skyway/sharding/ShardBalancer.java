package com.nightjar.skyway.sharding;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates a cluster's shard map from a sample of its plans, which may be empty. */
public final class ShardBalancer {
  /**
   * In a cluster of one shard. Several shards are for small machines, and get one partition each.
   */
  private static final int DEFAULT_PARTITION_COUNT = 4;

  private static final int MAX_PARTITIONS_PER_SHARD = 16;

  private final Airspace airspace;

  /** A footprint is a plan's distinct zones, with its home zone first. */
  private final Map<List<Integer>, Integer> planCountByFootprint = new LinkedHashMap<>();

  public ShardBalancer(Airspace airspace) {
    this.airspace = airspace;
  }

  /** Adds a plan to the sample. One without a window, a bare cancellation, has no area. */
  public void addPlan(PlanId id, Plan plan) {
    if (plan.findEnclosingWindow() != null) {
      IntStream zones = Arrays.stream(Zones.listPlanZones(id, plan, List.of(), airspace));
      planCountByFootprint.merge(
          IntStream.concat(IntStream.of(id.getHomeZone()), zones).boxed().distinct().toList(),
          1,
          Integer::sum);
    }
  }

  /**
   * Returns a map for {@code topology}.
   *
   * @param partitionsPerShard the most partitions of a shard, or null for the default
   */
  public ShardMap createShardMap(Topology topology, @Nullable Integer partitionsPerShard) {
    int shardCount = topology.getShardCount();
    int count =
        Objects.requireNonNullElse(
            partitionsPerShard, shardCount == 1 ? DEFAULT_PARTITION_COUNT : 1);
    PlanValidator.requireRange(
        "the number of partitions of a shard", count, 1, MAX_PARTITIONS_PER_SHARD);
    if (shardCount > 1 && planCountByFootprint.isEmpty()) {
      return MetroPartitioner.createInterleavedMap(shardCount * count, topology.regions(), airspace)
          .groupPartitions(count);
    }
    if (shardCount > 1) {
      return new ShardMapSearch(shardCount * count, topology, airspace, planCountByFootprint)
          .findShardMap()
          .groupPartitions(count);
    }
    Map<Integer, Double> weightByZone = new HashMap<>();
    planCountByFootprint.forEach((zones, planCount) ->
        zones.forEach(
            zone -> weightByZone.merge(zone, (double) planCount / zones.size(), Double::sum)));
    return MetroPartitioner.createShardMap(count, topology.regions(), airspace, weightByZone);
  }

  /** Returns the nodes by their estimated CPU use for the sample, from the highest on. */
  public List<Topology.Node> rankNodes(Topology topology, ShardMap map) {
    ShardCostModel model =
        new ShardMapSearch(map.shardCount(), topology, airspace, planCountByFootprint)
            .createCostModel(map);
    Comparator<Integer> byCores =
        Comparator.comparingDouble(
            node -> model.getCores(topology.getShard(node), topology.getRegion(node)));
    return IntStream.range(0, topology.nodes().size())
        .boxed()
        .sorted(byCores.reversed())
        .map(topology.nodes()::get)
        .toList();
  }
}
