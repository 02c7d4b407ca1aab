package com.nightjar.skyway.sharding;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Creates a cluster's shard map from a sample of its plans, which may be empty. */
public final class ShardBalancer {
  /** A larger sample is resampled. */
  public static final int MAX_SAMPLE_SIZE = 200_000;

  /**
   * In a cluster of one shard. Several shards are for small machines, and get one partition each.
   */
  private static final int DEFAULT_PARTITION_COUNT = 4;

  private static final int MAX_PARTITIONS_PER_SHARD = 16;
  private static final int MAX_PERIOD_COUNT = 12;

  /** With fewer, the differences between periods would be chance. */
  private static final int MIN_PLANS_PER_PERIOD = 2_000;

  /** About 7 s of search. */
  private static final long VISITS_PER_LEVEL = 30_000_000;

  private static final long ESTIMATE_VISITS_PER_LEVEL = 8_000_000;

  /** The region of plans whose origin is unknown. No region has this name. */
  private static final String UNKNOWN_REGION = "";

  private record RegionalPlan(String region, SampledPlan plan) {}

  private final Airspace airspace;
  private final Map<String, List<SampledPlan>> plansByRegion = new LinkedHashMap<>();
  private final SplittableRandom random = new SplittableRandom(1);

  public ShardBalancer(Airspace airspace) {
    this.airspace = airspace;
  }

  /** Returns the sample of the nodes of {@code topology} that {@code usageByNode} names. */
  public static ShardBalancer fromUsages(
      Topology topology, Airspace airspace, Map<String, NodeUsage> usageByNode) {
    ShardBalancer balancer = new ShardBalancer(airspace);
    usageByNode.forEach((name, usage) -> {
      String region = topology.nodes().get(topology.findNodeIndex(name)).region();
      usage.plans().forEach(plan -> balancer.addPlan(region, plan));
    });
    return balancer;
  }

  public int countSampledPlans() {
    return plansByRegion.values().stream().mapToInt(List::size).sum();
  }

  /** Adds a plan to the sample. One without a window, a bare cancellation, has no area. */
  public void addPlan(long timeMillis, @Nullable String region, PlanId id, Plan plan) {
    if (plan.findEnclosingWindow() != null) {
      int[] zones = Zones.listPlanZones(id, plan, List.of(), airspace);
      addPlan(region, SampledPlan.create(timeMillis, id.getHomeZone(), zones, 1));
    }
  }

  /** Without a {@code region} of the topology, it counts in the one nearest to its home zone. */
  public void addPlan(@Nullable String region, SampledPlan plan) {
    String name = Objects.requireNonNullElse(region, UNKNOWN_REGION);
    List<SampledPlan> plans = plansByRegion.computeIfAbsent(name, _ -> new ArrayList<>());
    plans.add(plan);
    if (plans.size() > 2 * MAX_SAMPLE_SIZE) {
      plansByRegion.put(name, SampledPlan.resamplePlans(plans, MAX_SAMPLE_SIZE, random));
    }
  }

  /**
   * Returns a map for {@code topology}, whose machines are equally fast.
   *
   * @param partitionsPerShard the most partitions of a shard, or null for the default
   */
  public ShardMap createShardMap(Topology topology, @Nullable Integer partitionsPerShard) {
    return createShardMap(topology, partitionsPerShard, Calibration.createUniform(topology));
  }

  public ShardMap createShardMap(
      Topology topology, @Nullable Integer partitionsPerShard, Calibration calibration) {
    int shardCount = topology.getShardCount();
    int count =
        Objects.requireNonNullElse(
            partitionsPerShard, shardCount == 1 ? DEFAULT_PARTITION_COUNT : 1);
    PlanValidator.requireRange(
        "the number of partitions of a shard", count, 1, MAX_PARTITIONS_PER_SHARD);
    if (shardCount > 1 && plansByRegion.isEmpty()) {
      return MetroPartitioner.createInterleavedMap(shardCount * count, topology.regions(), airspace)
          .groupPartitions(count);
    }
    if (shardCount > 1) {
      Traffic traffic = createTraffic(topology, calibration.planRate() * count);
      double[] factors = calibration.listFactors(topology, count);
      return new ShardMapSearch(shardCount * count, airspace, traffic, factors)
          .findShardMap(VISITS_PER_LEVEL)
          .groupPartitions(count);
    }
    Map<Integer, Double> weightByZone = new HashMap<>();
    for (RegionalPlan sampled : listPlans()) {
      List<Integer> zones = sampled.plan().zones();
      double weight = sampled.plan().planCount() / zones.size();
      zones.forEach(zone -> weightByZone.merge(zone, weight, Double::sum));
    }
    return MetroPartitioner.createShardMap(count, topology.regions(), airspace, weightByZone);
  }

  /** Returns the nodes' loads for the sample under {@code map}. */
  public LoadEstimate estimateLoad(Topology topology, ShardMap map, Calibration calibration) {
    Traffic traffic = createTraffic(topology, calibration.planRate());
    ShardCostModel model =
        new ShardCostModel(
            map.shardCount(), traffic.periodCount(), calibration.listFactors(topology, 1));
    traffic
        .planRateByClass()
        .forEach((plans, rate) -> {
          int[] shards = plans.units().stream().mapToInt(map::getShard).distinct().toArray();
          model.addPlans(shards, shards.length, plans.region(), plans.period(), rate);
        });
    List<DoubleSummaryStatistics> loads =
        IntStream.range(0, topology.nodes().size())
            .mapToObj(node ->
                IntStream.range(0, traffic.periodCount())
                    .mapToDouble(period ->
                        model.getLoad(topology.getShard(node), topology.getRegion(node), period))
                    .summaryStatistics())
            .toList();
    return new LoadEstimate(
        loads.stream().map(DoubleSummaryStatistics::getAverage).toList(),
        loads.stream().map(DoubleSummaryStatistics::getMax).toList(),
        model.getCrossingShare());
  }

  /**
   * Returns the share of the highest load under {@code map} that a new map would remove. Half of
   * the sample finds that map and the other half judges both, so chance does not count as a gain.
   */
  public double estimateRebalanceGain(Topology topology, ShardMap map, Calibration calibration) {
    List<ShardBalancer> halves = List.of(new ShardBalancer(airspace), new ShardBalancer(airspace));
    listPlans()
        .forEach(
            sampled -> halves.get(random.nextInt(2)).addPlan(sampled.region(), sampled.plan()));
    ShardMap newMap =
        new ShardMapSearch(
                map.shardCount(),
                airspace,
                halves.getFirst().createTraffic(topology, calibration.planRate()),
                calibration.listFactors(topology, 1))
            .findShardMap(ESTIMATE_VISITS_PER_LEVEL);
    double newLoad = halves.getLast().estimateLoad(topology, newMap, calibration).getHighestLoad();
    double oldLoad = halves.getLast().estimateLoad(topology, map, calibration).getHighestLoad();
    return Math.max(0, 1 - newLoad / oldLoad);
  }

  private List<RegionalPlan> listPlans() {
    List<RegionalPlan> all = new ArrayList<>();
    plansByRegion.forEach(
        (region, plans) -> plans.forEach(plan -> all.add(new RegionalPlan(region, plan))));
    all.sort(Comparator.comparingLong(sampled -> sampled.plan().timeMillis()));
    return all;
  }

  /** Returns the sample with {@code planRate} plans a second in each period. */
  private Traffic createTraffic(Topology topology, double planRate) {
    List<RegionalPlan> plans = listPlans();
    int periodCount = Math.clamp(plans.size() / MIN_PLANS_PER_PERIOD, 1, MAX_PERIOD_COUNT);
    double periodPlanCount =
        plans.stream().mapToDouble(sampled -> sampled.plan().planCount()).sum() / periodCount;
    List<String> regionNames = topology.regions().stream().map(Topology.Region::name).toList();
    List<Integer> networkZones = ShardMap.createHashed(1, airspace).getNetworkZones();
    Map<Integer, Integer> regionByZone = new HashMap<>();
    Map<PlanClass, Double> planRateByClass = new LinkedHashMap<>();
    double earlierPlanCount = 0;
    for (RegionalPlan sampled : plans) {
      SampledPlan plan = sampled.plan();
      int region = regionNames.indexOf(sampled.region());
      if (region < 0) {
        region =
            regionByZone.computeIfAbsent(
                plan.zones().getFirst(), zone -> findNearestRegion(zone, networkZones, topology));
      }
      int period = Math.min(periodCount - 1, (int) (earlierPlanCount / periodPlanCount));
      planRateByClass.merge(
          new PlanClass(plan.zones(), region, period),
          planRate * plan.planCount() / periodPlanCount,
          Double::sum);
      earlierPlanCount += plan.planCount();
    }
    return new Traffic(planRateByClass, periodCount);
  }

  private int findNearestRegion(int zone, List<Integer> networkZones, Topology topology) {
    int cellZone = Zones.isNetworkZone(zone) ? networkZones.get(Zones.getNetworkIndex(zone)) : zone;
    return topology.findNearestRegion(
        Cells.H3.cellToLatLng(Zones.getZoneCell(cellZone, airspace.getCellResolution())));
  }
}
