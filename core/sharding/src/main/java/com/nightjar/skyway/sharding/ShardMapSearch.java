package com.nightjar.skyway.sharding;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;

/**
 * Searches for the map whose busiest nodes use the least CPU for a sample of plans. It anneals
 * large groups of zones first, and then ever smaller ones. A shard may get areas of several
 * regions, so that several of its nodes receive requests. See journal/shard-map.md.
 */
final class ShardMapSearch {
  /** For each level, the most plans of a group, as a share of the plans of one shard. */
  private static final double[] GROUP_SHARES = {0.5, 0.15, 0.05, 0.015, 0.005};

  /** The start temperature of a level, for each share of all plans that a group may have. */
  private static final double TEMPERATURE_FACTOR = 0.5;

  /** It ends the search of a small sample early. */
  private static final long MAX_VISITS_PER_FLOW = 10_000;

  private final int shardCount;
  private final Traffic traffic;
  private final double[] slownessByNode;
  private final TreeMap<Integer, Double> planRateByZone = new TreeMap<>();
  private final TreeMap<Integer, Integer> shardByZone = new TreeMap<>();
  private final ShardMap hashedMap;
  private final double totalRate;

  /** See {@link ShardCostModel} for {@code slownessByNode}. */
  ShardMapSearch(int shardCount, Airspace airspace, Traffic traffic, double[] slownessByNode) {
    this.shardCount = shardCount;
    this.traffic = traffic;
    this.slownessByNode = slownessByNode;
    hashedMap = ShardMap.createHashed(shardCount, airspace);
    totalRate = traffic.planRateByClass().values().stream().mapToDouble(Double::doubleValue).sum();
    traffic
        .planRateByClass()
        .forEach((plans, rate) ->
            plans.units().forEach(zone -> planRateByZone.merge(zone, rate, Double::sum)));
  }

  /**
   * Returns a map with one partition for each shard. It is hashed if the sample has too few zones.
   * {@code maxVisitsPerLevel} bounds the work.
   */
  ShardMap findShardMap(long maxVisitsPerLevel) {
    if (planRateByZone.size() < shardCount) {
      return hashedMap;
    }
    planRateByZone.keySet().forEach(zone -> shardByZone.put(zone, hashedMap.getShard(zone)));
    SplittableRandom random = new SplittableRandom(1);
    for (double groupShare : GROUP_SHARES) {
      annealLevel(groupShare / shardCount, maxVisitsPerLevel, random);
    }
    return createShardMap();
  }

  private void annealLevel(double maxGroupShare, long maxVisitCount, RandomGenerator random) {
    List<List<Integer>> groups = new ArrayList<>();
    addGroups(List.copyOf(planRateByZone.keySet()), 1, maxGroupShare * totalRate, groups);
    Map<Integer, Integer> groupByZone = new HashMap<>();
    int[] shardByGroup = new int[groups.size()];
    for (int group = 0; group < groups.size(); group++) {
      shardByGroup[group] = Objects.requireNonNull(shardByZone.get(groups.get(group).getFirst()));
      for (int zone : groups.get(group)) {
        groupByZone.put(zone, group);
      }
    }
    List<ShardAnnealer.PlanFlow> flows = listFlows(groupByZone);
    ShardCostModel model = new ShardCostModel(shardCount, traffic.periodCount(), slownessByNode);
    new ShardAnnealer(model, shardByGroup, flows)
        .runAnnealing(
            TEMPERATURE_FACTOR * maxGroupShare,
            Math.min(maxVisitCount, MAX_VISITS_PER_FLOW * flows.size()),
            random);
    groupByZone.forEach((zone, group) -> shardByZone.put(zone, shardByGroup[group]));
  }

  /**
   * Groups {@code zones} by their ancestors at {@code resolution}, and divides the groups that are
   * too busy.
   */
  private void addGroups(
      List<Integer> zones, int resolution, double maxPlanRate, List<List<Integer>> groups) {
    for (List<Integer> group :
        zones.stream()
            .collect(
                Collectors.groupingBy(
                    zone -> Zones.getAncestorZone(zone, resolution),
                    TreeMap::new,
                    Collectors.toList()))
            .values()) {
      if (group.size() > 1
          && group.stream().mapToDouble(zone -> planRateByZone.getOrDefault(zone, 0.0)).sum()
              > maxPlanRate) {
        addGroups(group, resolution + 1, maxPlanRate, groups);
      } else {
        groups.add(group);
      }
    }
  }

  private List<ShardAnnealer.PlanFlow> listFlows(Map<Integer, Integer> groupByZone) {
    Map<PlanClass, Double> planRateByClass = new LinkedHashMap<>();
    traffic
        .planRateByClass()
        .forEach((plans, rate) -> {
          List<Integer> groups =
              plans.units().stream()
                  .map(zone -> groupByZone.getOrDefault(zone, 0))
                  .distinct()
                  .toList();
          planRateByClass.merge(
              new PlanClass(groups, plans.region(), plans.period()), rate, Double::sum);
        });
    List<ShardAnnealer.PlanFlow> flows = new ArrayList<>();
    planRateByClass.forEach((plans, rate) ->
        flows.add(
            new ShardAnnealer.PlanFlow(
                plans.units().stream().mapToInt(Integer::intValue).toArray(),
                plans.region(),
                plans.period(),
                rate)));
    return flows;
  }

  private ShardMap createShardMap() {
    List<Integer> firstZones = new ArrayList<>();
    List<Integer> rangeShards = new ArrayList<>();
    List<Integer> networkZones = new ArrayList<>(hashedMap.getNetworkZones());
    shardByZone.forEach((zone, shard) -> {
      if (Zones.isNetworkZone(zone)) {
        networkZones.set(Zones.getNetworkIndex(zone), zone);
      }
      if (rangeShards.isEmpty()) {
        rangeShards.add(shard);
      } else if (!rangeShards.getLast().equals(shard)) {
        firstZones.add(findBorder(Objects.requireNonNull(shardByZone.lowerKey(zone)), zone));
        rangeShards.add(shard);
      }
    });
    if (Set.copyOf(rangeShards).size() < shardCount) {
      return hashedMap;
    }
    return new ShardMap(
        ShardMap.FIRST_VERSION,
        hashedMap.getPartitionShards(),
        List.copyOf(firstZones),
        List.copyOf(rangeShards),
        List.copyOf(networkZones));
  }

  /**
   * Returns the start of the largest cell that has {@code zone} but not {@code lowerZone}, so that
   * unsampled zones join their neighbours.
   */
  private static int findBorder(int lowerZone, int zone) {
    int resolution = 0;
    while (Zones.getAncestorZone(zone, resolution) <= lowerZone) {
      resolution++;
    }
    return Zones.getAncestorZone(zone, resolution);
  }
}
