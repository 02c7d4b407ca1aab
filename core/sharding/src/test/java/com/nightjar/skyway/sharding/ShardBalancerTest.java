package com.nightjar.skyway.sharding;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.TestPlans;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ShardBalancerTest {
  private final ShardBalancer balancer = new ShardBalancer(AIRSPACE);

  /** One cell in each of four zones, in the order of the curve. */
  private final List<Long> cells =
      Cells.H3.cellToChildren(Cells.H3.latLngToCell(10, 10, 5), 6).stream()
          .map(zone -> Cells.H3.cellToCenterChild(zone, Cells.getResolution(CELLS.getFirst())))
          .sorted()
          .limit(4)
          .toList();

  @Test
  void givesBusyZoneItsOwnShard() {
    addPlans(30, cells.get(0));
    addPlans(20, cells.get(1), cells.get(2));
    addPlans(10, cells.get(3));

    ShardMap map = balancer.createShardMap(createTopology(1, 2), null);

    int busyShard = map.getShard(Zones.getCellZone(cells.getFirst()));
    assertThat(cells)
        .map(cell -> map.getShard(Zones.getCellZone(cell)) == busyShard)
        .containsExactly(true, false, false, false);
  }

  /** With one metro for each shard, one node of each shard would get all of its requests. */
  @Test
  void spreadsEachRegionsRequestsOverShardsWithoutDividingRoutes() {
    List<List<int[]>> routesByRegion = new ArrayList<>();
    for (Topology.Region region : ReferenceNetwork.REGIONS.subList(0, 2)) {

      routesByRegion.add(new ArrayList<>());
      for (long area : Cells.H3.gridRing(Cells.H3.cellToParent(getCenterCell(region), 4), 1)) {
        long[] route =
            Cells.H3.cellToChildren(area, 6).subList(0, 2).stream()
                .mapToLong(zone -> Cells.H3.cellToCenterChild(zone, AIRSPACE.getCellResolution()))
                .toArray();
        addPlans(10, route);
        routesByRegion.getLast().add(Zones.listCellZones(CellSet.of(route)));
      }
    }

    ShardMap map = balancer.createShardMap(createTopology(2, 2), null);

    for (List<int[]> routes : routesByRegion) {
      assertThat(routes.stream().flatMapToInt(zones -> Arrays.stream(map.listShards(zones))))
          .containsExactlyInAnyOrder(0, 0, 0, 1, 1, 1);
    }
  }

  @Test
  void usesHashedMapWithoutSampleIfRegionsAreFew() {
    assertThat(balancer.createShardMap(createTopology(1, 3), null))
        .isEqualTo(ShardMap.createHashed(3, AIRSPACE));
  }

  @Test
  void keepsEachRegionsMetroInOnePartitionWithoutSample() {
    ShardMap map =
        new ShardBalancer(new Airspace(AIRSPACE.getConfig().withCapacities(4, List.of())))
            .createShardMap(createTopology(12, 1), null);

    List<Integer> partitions = new ArrayList<>();
    for (Topology.Region region : ReferenceNetwork.REGIONS) {
      int[] zones = listZonesAround(region, 10);
      assertThat(map.listPartitions(zones)).as(region.name()).hasSize(1);
      partitions.add(map.getPartition(zones[0]));
    }
    assertThat(partitions).containsExactly(0, 0, 0, 1, 1, 1, 2, 2, 2, 3, 3, 3);
    assertThat(map.shardCount()).isOne();
    assertThat(map.getFirstZones()).hasSizeLessThan(1_000);
  }

  @Test
  void givesMetroWithMostCapacityItsOwnPartitionWithoutSample() {
    long hub = getCenterCell(ReferenceNetwork.REGIONS.get(5));
    Airspace airspace =
        new Airspace(
            AIRSPACE
                .getConfig()
                .withCapacities(4, List.of(new AirspaceConfig.Capacity(CellSet.of(hub), 40))));

    ShardMap map = new ShardBalancer(airspace).createShardMap(createTopology(12, 1), null);

    assertThat(ReferenceNetwork.REGIONS)
        .map(region -> map.getPartition(Zones.getCellZone(getCenterCell(region))))
        .contains(0, 1, 2, 3)
        .containsOnlyOnce(map.getPartition(Zones.getCellZone(hub)));
  }

  @Test
  void spreadsAreasAroundRegionOverShardsWithoutDividingItsMetro() {
    ShardMap map = balancer.createShardMap(createTopology(12, 4), null);

    for (Topology.Region region : ReferenceNetwork.REGIONS) {
      assertThat(map.listShards(listZonesAround(region, 10))).as(region.name()).hasSize(1);
      assertThat(map.listShards(listZonesAround(region, 80)))
          .as(region.name())
          .hasSizeGreaterThanOrEqualTo(3);
    }
  }

  @Test
  void estimatesNodeWithRequestsAboveItsPeerAndOtherShard() {
    long busyCell = getCenterCell(ReferenceNetwork.REGIONS.get(1));
    addPlans(100, busyCell);
    addPlans(1, getCenterCell(ReferenceNetwork.REGIONS.getFirst()));
    Topology topology = createTopology(2, 2);
    ShardMap map = balancer.createShardMap(topology, null);
    int shard = map.getShard(Zones.getCellZone(busyCell));

    List<Double> loads =
        balancer.estimateLoad(topology, map, Calibration.createUniform(topology)).meanLoads();

    assertThat(
            List.of(
                loads.get(topology.getNodeIndex(1 - shard, 0)),
                loads.get(topology.getNodeIndex(shard, 0)),
                loads.get(topology.getNodeIndex(shard, 1))))
        .isSorted()
        .doesNotHaveDuplicates();
  }

  /** On average, any two zones have half of the plans. */
  @Test
  void separatesZonesThatAreBusyAtTheSameTime() {
    for (List<Integer> pair : List.of(List.of(0, 1), List.of(0, 2), List.of(0, 3))) {
      ShardBalancer periodBalancer = new ShardBalancer(AIRSPACE);
      for (int index = 0; index < 4 * 6_000; index++) {
        int timeMillis = index + (pair.contains(index % 4) ? 0 : 100_000);
        periodBalancer.addPlan(null, new SampledPlan(timeMillis, List.of(getZone(index % 4)), 1));
      }

      ShardMap map = periodBalancer.createShardMap(createTopology(1, 2), null);

      assertThat(pair).map(index -> map.getShard(getZone(index))).containsExactlyInAnyOrder(0, 1);
    }
  }

  @Test
  void givesSlowNodeLessTraffic() {
    cells.forEach(cell -> addPlans(10, cell));
    Topology topology = createTopology(1, 2);

    for (int slowShard = 0; slowShard < 2; slowShard++) {
      Calibration calibration = new Calibration(40_000, Map.of("seattle" + slowShard, 2.5));
      ShardMap map = balancer.createShardMap(topology, null, calibration);

      assertThat(cells)
          .map(cell -> map.getShard(Zones.getCellZone(cell)))
          .containsOnlyOnce(slowShard);
    }
  }

  /** Node 0 receives all plans, also those of the other shards, and is therefore the busiest. */
  @Test
  void findsSlowAndSmallNodesButNotBusyOnes() {
    Topology topology = createTopology(1, 4);
    ShardMap map =
        new ShardMap(
            4,
            List.of(getZone(1), getZone(2), getZone(3)),
            ShardMap.createHashed(1, AIRSPACE).getNetworkZones());
    List<SampledPlan> plans =
        IntStream.range(0, 4)
            .mapToObj(index -> new SampledPlan(0, List.of(getZone(index)), 60 * 2_000))
            .toList();

    Calibration calibration =
        Calibration.measure(
            topology,
            map,
            AIRSPACE,
            Map.of(
                "seattle0", new NodeUsage(4, 0.84, 0.5, 60, plans, /* isStarting= */ false),
                "seattle1", new NodeUsage(4, 0.36, 0.2, 60, List.of(), /* isStarting= */ false),
                "seattle2", new NodeUsage(4, 0.72, 0.4, 60, List.of(), /* isStarting= */ false),
                "seattle3", new NodeUsage(2, 0.36, 0.2, 60, List.of(), /* isStarting= */ false)));

    assertThat(topology.nodes())
        .map(node -> Math.round(10 * calibration.getSlowness(node.name())))
        .containsExactly(10L, 10L, 20L, 20L);
  }

  @Test
  void takesNoStartingNodeForASlowOne() {
    Topology topology = createTopology(1, 2);
    ShardMap map = ShardMap.createHashed(2, AIRSPACE);

    for (boolean isFirstStarting : List.of(false, true)) {
      Map<String, NodeUsage> usageByNode =
          Map.of(
              "seattle0", new NodeUsage(4, 0.3, 0.2, 60, List.of(), isFirstStarting),
              "seattle1", new NodeUsage(4, 0.9, 0.4, 5, List.of(), /* isStarting= */ true));

      assertThat(Calibration.measure(topology, map, AIRSPACE, usageByNode).getSlowness("seattle1"))
          .isOne();
    }
  }

  /** Reads or a catch-up can keep a node busy while hardly any plan arrives. */
  @Test
  void estimatesNoGainWithoutTraffic() {
    Topology topology = createTopology(1, 2);
    ShardMap map = ShardMap.createHashed(2, AIRSPACE);

    for (int planCount = 0; planCount < 2; planCount++) {
      assertThat(balancer.estimateRebalanceGain(topology, map, Calibration.createUniform(topology)))
          .isBetween(0.0, 0.01);
      addPlans(1, cells.getFirst());
    }
  }

  @Test
  void estimatesGainOnlyForMapThatDoesNotSuitTraffic() {
    Topology topology = createTopology(1, 2);
    Calibration calibration = Calibration.createUniform(topology);
    cells.forEach(cell -> addPlans(900, cell));
    ShardMap unevenMap =
        new ShardMap(2, List.of(getZone(0)), ShardMap.createHashed(1, AIRSPACE).getNetworkZones());

    assertThat(balancer.estimateRebalanceGain(topology, unevenMap, calibration))
        .isBetween(0.35, 0.41);
    assertThat(
            balancer.estimateRebalanceGain(
                topology, balancer.createShardMap(topology, null), calibration))
        .isLessThan(0.05);
  }

  @Test
  void countsPlansInTheRegionThatSentThem() {
    Topology topology = createTopology(2, 1);
    int zone = Zones.getCellZone(getCenterCell(ReferenceNetwork.REGIONS.getFirst()));
    balancer.addPlan("san-francisco", new SampledPlan(0, List.of(zone), 1));

    List<Double> loads =
        balancer
            .estimateLoad(
                topology, ShardMap.createHashed(1, AIRSPACE), Calibration.createUniform(topology))
            .meanLoads();

    assertThat(loads.get(1)).isGreaterThan(loads.get(0));
  }

  @Test
  void resamplingKeepsEachFootprintsPlanCount() {
    List<SampledPlan> plans =
        IntStream.range(0, 30_000)
            .mapToObj(
                index -> new SampledPlan(index, List.of(index / 10_000), 1 + index / 10_000 * 4))
            .toList();

    List<SampledPlan> selected = SampledPlan.resamplePlans(plans, 150, new SplittableRandom(1));

    assertThat(selected).hasSize(150).allMatch(plan -> plan.planCount() == 1_000);
    assertThat(selected).filteredOn(plan -> plan.zones().getFirst() == 0).hasSize(10);
    assertThat(selected).filteredOn(plan -> plan.zones().getFirst() == 2).hasSize(90);
  }

  @Test
  void givesBusiestMetroItsOwnPartition() {
    List<Long> centers =
        ReferenceNetwork.REGIONS.subList(0, 4).stream()
            .map(ShardBalancerTest::getCenterCell)
            .toList();
    centers.forEach(center -> addPlans(10, center));
    addPlans(30, centers.get(2));

    ShardMap map = balancer.createShardMap(createTopology(1, 1), 2);

    assertThat(centers)
        .map(cell -> map.getPartition(Zones.getCellZone(cell)))
        .containsExactly(1, 1, 0, 1);
  }

  @Test
  void doesNotDivideOnlyMetro() {
    assertThat(balancer.createShardMap(createTopology(1, 1), 4).getPartitionCount()).isOne();
  }

  /** A ring is about 6 km wide. */
  private static int[] listZonesAround(Topology.Region region, int ringCount) {
    return Cells.H3.gridDisk(Cells.H3.cellToParent(getCenterCell(region), 6), ringCount).stream()
        .mapToInt(zone ->
            Zones.getCellZone(Cells.H3.cellToCenterChild(zone, AIRSPACE.getCellResolution())))
        .toArray();
  }

  private static long getCenterCell(Topology.Region region) {
    return Cells.H3.latLngToCell(
        region.latitude(), region.longitude(), AIRSPACE.getCellResolution());
  }

  private static Topology createTopology(int regionCount, int shardCount) {
    List<Topology.Region> regions = ReferenceNetwork.REGIONS.subList(0, regionCount);
    List<Topology.Node> nodes = new ArrayList<>();
    for (Topology.Region region : regions) {
      for (int shard = 0; shard < shardCount; shard++) {
        String name = region.name() + shard;
        nodes.add(new Topology.Node(name, region.name(), shard, name, 7000, 8000, 0));
      }
    }
    return new Topology(regions, nodes);
  }

  private int getZone(int cellIndex) {
    return Zones.getCellZone(cells.get(cellIndex));
  }

  private void addPlans(int planCount, long... planCells) {
    Reservation reservation =
        new Reservation(CellSet.of(planCells), 1, TestPlans.createWindow(0, 1));
    Plan plan =
        new Plan(
            "operator",
            "flight",
            1,
            Noise.SILENT,
            false,
            List.of(reservation),
            List.of(),
            List.of());
    for (int index = 0; index < planCount; index++) {
      balancer.addPlan(0, null, PlanCodec.encodePlan(plan, AIRSPACE).id(), plan);
    }
  }
}
