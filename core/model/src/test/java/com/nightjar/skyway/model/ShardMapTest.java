package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ShardMapTest {

  @Test
  void findsTheRangeOfEachZoneForEveryRangeCount() {
    for (int rangeCount = 2; rangeCount <= 40; rangeCount++) {
      List<Integer> firstZones =
          IntStream.range(1, rangeCount).mapToObj(range -> 3 * range).toList();
      ShardMap rangeMap = new ShardMap(rangeCount, firstZones, List.of());
      for (int zone = 0; zone < 3 * rangeCount; zone++) {
        assertThat(rangeMap.getPartition(zone)).isEqualTo(zone / 3);
      }
    }
  }

  @Test
  void findsTheRangeOfZonesBesideBordersOfRangesAndPrefixes() {
    List<Integer> firstZones =
        List.of(5, 4095, 4096, 4097, 12_288, 20_000, (1 << 25) - 4096, (1 << 25) - 1);
    ShardMap rangeMap = new ShardMap(firstZones.size() + 1, firstZones, List.of());
    IntStream.concat(IntStream.range(0, 30_000), IntStream.range((1 << 25) - 10_000, 1 << 25))
        .forEach(zone ->
            assertThat(rangeMap.getPartition(zone))
                .isEqualTo(firstZones.stream().filter(first -> first <= zone).count()));
  }

  @Test
  void spreadsZonesByHashWithoutSample() {
    ShardMap map = ShardMap.createHashed(8, AIRSPACE);
    Stream<Integer> zones =
        Cells.H3.gridDisk(Cells.H3.cellToParent(CELLS.getFirst(), 4), 30).stream()
            .map(block -> Zones.getCellZone(Cells.H3.cellToCenterChild(block, 9)));
    assertThat(countZones(map, zones)).hasSize(8).allMatch(count -> count > 280 && count < 420);
  }

  @Test
  void assignsNetworkToShardOfItsCells() {
    ShardMap map = ShardMap.createHashed(83, AIRSPACE);
    int[] zones = {Zones.getCellZone(CELLS.getFirst()), Zones.getNetworkZone(1)};
    assertThat(map.listShards(zones)).containsExactly(map.getShard(zones[0]));
    assertThat(map.getHomeShard(new PlanId(-1, 0, 0))).isBetween(0, 82);
  }

  @Test
  void rejectsInvalidFields() {
    assertThatThrownBy(() -> new ShardMap(3, List.of(5), List.of()))
        .hasMessageContaining("first_zones has 1");
    assertThatThrownBy(() -> new ShardMap(3, List.of(5, 5), List.of()))
        .hasMessageContaining("first_zones has 5 after 5");
    assertThatThrownBy(() -> new ShardMap(0, List.of(), List.of()))
        .hasMessageContaining("the number of partitions is 0");
  }

  private static Collection<Long> countZones(ShardMap map, Stream<Integer> zones) {
    return zones.collect(Collectors.groupingBy(map::getShard, Collectors.counting())).values();
  }
}
