package com.nightjar.skyway.sharding;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import com.uber.h3core.LengthUnit;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * Divides the airspace into partitions whose borders lie halfway between metros, because a border
 * through conflicting plans is costly. See journal/partitions.md.
 */
final class MetroPartitioner {
  /** The centres of two metros are at least this far apart. */
  private static final double MIN_METRO_DISTANCE_KM = 250;

  private static final int MAX_METRO_COUNT = 128;

  /** Without a sample, the capacities count this many times as much as an even spread. */
  private static final double CAPACITY_WEIGHT = 3;

  /** Without a sample, the cells at this resolution around each region stand for metros. */
  private static final int AREA_RESOLUTION = 2;

  private static final int AREA_RING_COUNT = 2;

  /** Further from every metro, a border may follow large cells, which keeps the map small. */
  private static final double MAX_EXACT_DISTANCE_KM = 1_000;

  /** By resolution, a bound on the distance from a cell's centre to any of its descendants. */
  private static final double[] CELL_RADII_KM = {1_500, 570, 220};

  private static final class Metro {
    final LatLng center;

    /** It starts at 1, so that metros without a sampled plan are spread evenly. */
    double weight = 1;

    int partition;

    Metro(LatLng center) {
      this.center = center;
    }
  }

  private final Airspace airspace;
  private final List<Metro> metros = new ArrayList<>();
  private final List<Integer> firstZones = new ArrayList<>();
  private final List<Integer> rangePartitions = new ArrayList<>();

  private MetroPartitioner(Airspace airspace) {
    this.airspace = airspace;
  }

  /**
   * Returns a map with {@code maxPartitionCount} partitions, or with one for each metro if they are
   * fewer. The metros are the busiest areas of {@code weightByZone}, which may be empty, and the
   * regions.
   */
  static ShardMap createShardMap(
      int maxPartitionCount,
      List<Topology.Region> regions,
      Airspace airspace,
      Map<Integer, Double> weightByZone) {
    MetroPartitioner partitioner = new MetroPartitioner(airspace);
    partitioner.findMetros(regions, weightByZone);
    int partitionCount = Math.min(maxPartitionCount, partitioner.metros.size());
    if (partitionCount == 1) {
      return ShardMap.createHashed(1, airspace);
    }
    if (weightByZone.isEmpty()) {
      partitioner.assignByLongitude(partitionCount);
    } else {
      partitioner.assignByWeight(partitionCount);
    }
    return partitioner.buildMap(partitionCount);
  }

  /**
   * Returns a map for unknown traffic. The areas around each region, of about 300 km, go to the
   * partitions in turn, so that the region's requests reach several of its nodes. With too few
   * areas the map is hashed.
   */
  static ShardMap createInterleavedMap(
      int partitionCount, List<Topology.Region> regions, Airspace airspace) {
    MetroPartitioner partitioner = new MetroPartitioner(airspace);
    partitioner.findMetros(regions, Map.of());
    if (partitioner.metros.size() < partitionCount) {
      return ShardMap.createHashed(partitionCount, airspace);
    }
    partitioner.interleaveAreas(partitionCount);
    return partitioner.buildMap(partitionCount);
  }

  private void interleaveAreas(int partitionCount) {
    List<Metro> centers = List.copyOf(metros);
    int[] areaCounts = new int[centers.size()];
    centers.stream()
        .map(metro -> Cells.H3.latLngToCell(metro.center.lat, metro.center.lng, AREA_RESOLUTION))
        .flatMap(cell -> Cells.H3.gridDisk(cell, AREA_RING_COUNT).stream())
        .forEachOrdered(cell -> addMetro(Cells.H3.cellToLatLng(cell)));
    for (Metro metro : metros) {
      int index = centers.indexOf(findNearestMetro(centers, metro.center));
      metro.partition = (index + areaCounts[index]++) % partitionCount;
    }
  }

  private ShardMap buildMap(int partitionCount) {
    Cells.H3.getRes0Cells().stream().sorted().forEachOrdered(this::addRanges);
    return new ShardMap(
        ShardMap.FIRST_VERSION,
        Collections.nCopies(partitionCount, 0),
        List.copyOf(firstZones),
        List.copyOf(rangePartitions),
        ShardMap.createHashed(1, airspace).getNetworkZones());
  }

  private void findMetros(List<Topology.Region> regions, Map<Integer, Double> weightByZone) {
    List<Map.Entry<LatLng, Double>> points =
        weightByZone.entrySet().stream()
            .filter(entry -> !Zones.isNetworkZone(entry.getKey()))
            .sorted(
                Map.Entry.<Integer, Double>comparingByValue()
                    .reversed()
                    .thenComparing(Map.Entry.comparingByKey()))
            .map(entry -> Map.entry(getZoneCenter(entry.getKey()), entry.getValue()))
            .toList();
    points.forEach(point -> addMetro(point.getKey()));
    regions.forEach(region -> addMetro(new LatLng(region.latitude(), region.longitude())));
    points.forEach(point -> findNearestMetro(metros, point.getKey()).weight += point.getValue());
  }

  private void addMetro(LatLng center) {
    if (metros.size() < MAX_METRO_COUNT
        && metros.stream()
            .allMatch(metro -> getDistanceKm(metro, center) >= MIN_METRO_DISTANCE_KM)) {
      metros.add(new Metro(center));
    }
  }

  /**
   * Neighbours share a partition, so that few borders can cross an unknown city between two
   * regions.
   */
  private void assignByLongitude(int partitionCount) {
    metros.sort(Comparator.comparingDouble(metro -> metro.center.lng));
    addCapacityWeights();
    // By the number of partitions and of the metros in them: the least sum of squared weights, and
    // the first metro of the last partition.
    double[][] costs = new double[partitionCount + 1][metros.size() + 1];
    int[][] startIndexes = new int[partitionCount + 1][metros.size() + 1];
    Arrays.stream(costs).forEach(row -> Arrays.fill(row, Double.POSITIVE_INFINITY));
    costs[0][0] = 0;
    for (int count = 1; count <= partitionCount; count++) {
      for (int end = 1; end <= metros.size(); end++) {
        double weight = 0;
        for (int start = end - 1; start >= 0; start--) {
          weight += metros.get(start).weight;
          if (costs[count - 1][start] + weight * weight < costs[count][end]) {
            costs[count][end] = costs[count - 1][start] + weight * weight;
            startIndexes[count][end] = start;
          }
        }
      }
    }
    int end = metros.size();
    for (int count = partitionCount; count > 0; count--) {
      for (Metro metro : metros.subList(startIndexes[count][end], end)) {
        metro.partition = count - 1;
      }
      end = startIndexes[count][end];
    }
  }

  /** Estimates the traffic by the capacity above the default, which is given to busy hubs. */
  private void addCapacityWeights() {
    Map<Integer, Double> surplusByZone = new TreeMap<>();
    for (AirspaceConfig.Capacity entry : airspace.getConfig().capacities()) {
      double surplus = entry.capacity() - airspace.getConfig().defaultCapacity();
      if (surplus > 0) {
        entry.cells().stream()
            .forEach(cell -> surplusByZone.merge(Zones.getCellZone(cell), surplus, Double::sum));
      }
    }
    double totalSurplus = surplusByZone.values().stream().mapToDouble(Double::doubleValue).sum();
    surplusByZone.forEach((zone, surplus) ->
        findNearestMetro(metros, getZoneCenter(zone)).weight +=
            CAPACITY_WEIGHT * metros.size() * surplus / totalSurplus);
  }

  private LatLng getZoneCenter(int zone) {
    return Cells.H3.cellToLatLng(Zones.getZoneCell(zone, airspace.getCellResolution()));
  }

  /** Gives each metro, from the busiest on, to the partition with the least weight. */
  private void assignByWeight(int partitionCount) {
    double[] weights = new double[partitionCount];
    metros.sort(Comparator.comparingDouble(metro -> -metro.weight));
    for (Metro metro : metros) {
      metro.partition =
          IntStream.range(0, partitionCount)
              .boxed()
              .min(Comparator.comparingDouble(partition -> weights[partition]))
              .orElseThrow();
      weights[metro.partition] += metro.weight;
    }
  }

  /** Assigns the zones of {@code cell}, in the order of the curve. */
  private void addRanges(long cell) {
    LatLng center = Cells.H3.cellToLatLng(cell);
    Metro nearest = findNearestMetro(metros, center);
    int resolution = Cells.getResolution(cell);
    if (resolution
            < Math.min(CELL_RADII_KM.length, Zones.getZoneResolution(airspace.getCellResolution()))
        && mayContainBorder(center, CELL_RADII_KM[resolution], nearest)) {
      Cells.H3.cellToChildren(cell, resolution + 1).stream()
          .sorted()
          .forEachOrdered(this::addRanges);
    } else if (rangePartitions.isEmpty()) {
      rangePartitions.add(nearest.partition);
    } else if (rangePartitions.getLast() != nearest.partition) {
      firstZones.add(
          Zones.getCellZone(Cells.H3.cellToCenterChild(cell, airspace.getCellResolution())));
      rangePartitions.add(nearest.partition);
    }
  }

  private boolean mayContainBorder(LatLng center, double radiusKm, Metro nearest) {
    double distanceKm = getDistanceKm(nearest, center);
    return distanceKm < MAX_EXACT_DISTANCE_KM + radiusKm
        && metros.stream()
            .anyMatch(other ->
                other.partition != nearest.partition
                    && getDistanceKm(other, center) < distanceKm + 2 * radiusKm);
  }

  private static Metro findNearestMetro(List<Metro> metros, LatLng point) {
    return Collections.min(
        metros, Comparator.comparingDouble(metro -> getDistanceKm(metro, point)));
  }

  private static double getDistanceKm(Metro metro, LatLng point) {
    return Cells.H3.greatCircleDistance(metro.center, point, LengthUnit.km);
  }
}
