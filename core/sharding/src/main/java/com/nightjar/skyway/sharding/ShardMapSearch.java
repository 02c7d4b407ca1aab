package com.nightjar.skyway.sharding;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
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

  private static final long MAX_VISITS_PER_LEVEL = 30_000_000;

  /** It ends the search of a small sample early. */
  private static final long MAX_VISITS_PER_CLASS = 10_000;

  private final int shardCount;
  private final Topology topology;
  private final Airspace airspace;
  private final Map<List<Integer>, Integer> planCountByFootprint;
  private final TreeMap<Integer, Integer> planCountByZone = new TreeMap<>();
  private final Map<Integer, Integer> regionByZone = new HashMap<>();
  private final TreeMap<Integer, Integer> shardByZone = new TreeMap<>();
  private final ShardMap hashedMap;
  private final int planCount;

  /** A footprint is a plan's distinct zones, with its home zone first. */
  ShardMapSearch(
      int shardCount,
      Topology topology,
      Airspace airspace,
      Map<List<Integer>, Integer> planCountByFootprint) {
    this.shardCount = shardCount;
    this.topology = topology;
    this.airspace = airspace;
    this.planCountByFootprint = planCountByFootprint;
    hashedMap = ShardMap.createHashed(shardCount, airspace);
    planCount = planCountByFootprint.values().stream().mapToInt(Integer::intValue).sum();
    planCountByFootprint.forEach(
        (zones, count) -> zones.forEach(zone -> planCountByZone.merge(zone, count, Integer::sum)));
  }

  /**
   * Returns a map with one partition for each shard. It is hashed if the sample has too few zones.
   */
  ShardMap findShardMap() {
    if (planCountByZone.size() < shardCount) {
      return hashedMap;
    }
    planCountByZone.keySet().forEach(zone -> shardByZone.put(zone, hashedMap.getShard(zone)));
    SplittableRandom random = new SplittableRandom(1);
    for (double groupShare : GROUP_SHARES) {
      annealLevel(groupShare / shardCount, random);
    }
    return createShardMap();
  }

  /** Returns the cost of the sample under {@code map}. */
  ShardCostModel createCostModel(ShardMap map) {
    ShardCostModel model = new ShardCostModel(shardCount, topology.regions().size());
    planCountByFootprint.forEach((zones, count) -> {
      int[] shards = zones.stream().mapToInt(map::getShard).distinct().toArray();
      model.addPlans(
          shards, shards.length, findNearestRegion(zones.getFirst()), getPlanRate(count));
    });
    return model;
  }

  private double getPlanRate(int sampledCount) {
    return ShardCostModel.PLANS_PER_SECOND_PER_SHARD * shardCount / planCount * sampledCount;
  }

  private void annealLevel(double maxGroupShare, RandomGenerator random) {
    List<List<Integer>> groups = new ArrayList<>();
    addGroups(List.copyOf(planCountByZone.keySet()), 1, maxGroupShare * planCount, groups);
    Map<Integer, Integer> groupByZone = new HashMap<>();
    int[] shardByGroup = new int[groups.size()];
    for (int group = 0; group < groups.size(); group++) {
      shardByGroup[group] = Objects.requireNonNull(shardByZone.get(groups.get(group).getFirst()));
      for (int zone : groups.get(group)) {
        groupByZone.put(zone, group);
      }
    }
    List<ShardAnnealer.PlanClass> classes = listPlanClasses(groupByZone);
    new ShardAnnealer(shardCount, topology.regions().size(), shardByGroup, classes)
        .runAnnealing(
            TEMPERATURE_FACTOR * maxGroupShare,
            Math.min(MAX_VISITS_PER_LEVEL, MAX_VISITS_PER_CLASS * classes.size()),
            random);
    groupByZone.forEach((zone, group) -> shardByZone.put(zone, shardByGroup[group]));
  }

  /**
   * Groups {@code zones} by their ancestors at {@code resolution}, and divides the groups that are
   * too busy.
   */
  private void addGroups(
      List<Integer> zones, int resolution, double maxPlanCount, List<List<Integer>> groups) {
    for (List<Integer> group :
        zones.stream()
            .collect(
                Collectors.groupingBy(
                    zone -> Zones.getAncestorZone(zone, resolution),
                    TreeMap::new,
                    Collectors.toList()))
            .values()) {
      if (group.size() > 1
          && group.stream().mapToInt(zone -> planCountByZone.getOrDefault(zone, 0)).sum()
              > maxPlanCount) {
        addGroups(group, resolution + 1, maxPlanCount, groups);
      } else {
        groups.add(group);
      }
    }
  }

  private List<ShardAnnealer.PlanClass> listPlanClasses(Map<Integer, Integer> groupByZone) {
    record Key(List<Integer> groups, int region) {}

    Map<Key, Integer> planCountByKey = new LinkedHashMap<>();
    planCountByFootprint.forEach((zones, count) ->
        planCountByKey.merge(
            new Key(
                zones.stream().map(zone -> groupByZone.getOrDefault(zone, 0)).distinct().toList(),
                regionByZone.computeIfAbsent(zones.getFirst(), this::findNearestRegion)),
            count,
            Integer::sum));

    return planCountByKey.entrySet().stream()
        .map(entry ->
            new ShardAnnealer.PlanClass(
                entry.getKey().groups().stream().mapToInt(Integer::intValue).toArray(),
                entry.getKey().region(),
                getPlanRate(entry.getValue())))
        .toList();
  }

  /** Most plans are submitted in the region nearest to their home zone. */
  private int findNearestRegion(int zone) {
    int cellZone =
        Zones.isNetworkZone(zone)
            ? hashedMap.networkZones().get(Zones.getNetworkIndex(zone))
            : zone;
    return topology.findNearestRegion(
        Cells.H3.cellToLatLng(Zones.getZoneCell(cellZone, airspace.getCellResolution())));
  }

  private ShardMap createShardMap() {
    List<Integer> firstZones = new ArrayList<>();
    List<Integer> rangeShards = new ArrayList<>();
    List<Integer> networkZones = new ArrayList<>(hashedMap.networkZones());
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
        hashedMap.partitionShards(),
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
