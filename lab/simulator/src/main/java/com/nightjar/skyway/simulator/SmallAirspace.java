package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** A few cells with little capacity, in distant metros, so that plans conflict and cross shards. */
final class SmallAirspace {
  static final int METRO_COUNT = 4;
  static final int CELLS_PER_METRO = 3;
  private static final int CORRIDORS_PER_NETWORK = 5;

  /** The first metros have a corridor network each. */
  static final int NETWORK_COUNT = 2;

  private final long[][] cellsByMetro = new long[METRO_COUNT][];
  private final int extensionCount;
  private final Airspace airspace;
  private final ShardMap shardMap;

  /** Each extension adds a corridor to every network, and a network while a metro has none. */
  SmallAirspace(int shardCount, int partitionsPerShard, int extensionCount) {
    this.extensionCount = extensionCount;
    Map<Integer, Double> weightByZone = new TreeMap<>();
    List<AirspaceConfig.CorridorNetwork> networks = new ArrayList<>();
    for (int metro = 0; metro < METRO_COUNT; metro++) {
      long center = Cells.H3.latLngToCell(33 + 3 * metro, -118 + 11 * metro, 9);
      long neighbor = Cells.H3.gridRing(center, 1).getFirst();
      long suburb = Cells.H3.latLngToCell(33.2 + 3 * metro, -118 + 11 * metro, 9);
      cellsByMetro[metro] = new long[] {center, neighbor, suburb};
      weightByZone.put(Zones.getCellZone(center), 2.0);
      weightByZone.put(Zones.getCellZone(suburb), 1.0);
      if (metro < getNetworkCount()) {
        networks.add(createNetwork(metro));
      }
    }
    airspace =
        new Airspace(
            new AirspaceConfig(
                9,
                2,
                30,
                60,
                3,
                3,
                List.of(new AirspaceConfig.Capacity(CellSet.of(cellsByMetro[0][0]), 7)),
                networks));
    shardMap =
        createBalancedMap(shardCount * partitionsPerShard, airspace, weightByZone)
            .groupPartitions(partitionsPerShard);
  }

  /** Cuts the curve of zones into ranges of nearly equal weight. */
  private static ShardMap createBalancedMap(
      int shardCount, Airspace airspace, Map<Integer, Double> weightByZone) {
    ShardMap hashedMap = ShardMap.createHashed(shardCount, airspace);
    if (weightByZone.size() < shardCount) {
      return hashedMap;
    }
    List<Integer> firstZones = new ArrayList<>();
    double remainingWeight = weightByZone.values().stream().mapToDouble(Double::doubleValue).sum();
    int remainingZoneCount = weightByZone.size();
    double shardWeight = 0;
    for (Map.Entry<Integer, Double> entry : weightByZone.entrySet()) {
      int openShardCount = shardCount - firstZones.size();
      boolean isShardFull = shardWeight + entry.getValue() / 2 > remainingWeight / openShardCount;
      if (openShardCount > 1
          && remainingZoneCount < weightByZone.size()
          && (isShardFull || remainingZoneCount < openShardCount)) {
        firstZones.add(entry.getKey());
        remainingWeight -= shardWeight;
        shardWeight = 0;
      }
      shardWeight += entry.getValue();
      remainingZoneCount--;
    }
    return new ShardMap(shardCount, List.copyOf(firstZones), hashedMap.getNetworkZones());
  }

  Airspace getAirspace() {
    return airspace;
  }

  ShardMap getShardMap() {
    return shardMap;
  }

  int getExtensionCount() {
    return extensionCount;
  }

  int getNetworkCount() {
    return Math.min(METRO_COUNT, NETWORK_COUNT + extensionCount);
  }

  int getCorridorsPerNetwork() {
    return CORRIDORS_PER_NETWORK + extensionCount;
  }

  long getCell(int metro, int index) {
    return cellsByMetro[metro][index];
  }

  static String getCorridorName(int network, int index) {
    return "corridor-" + network + "-" + index;
  }

  private AirspaceConfig.CorridorNetwork createNetwork(int metro) {
    return new AirspaceConfig.CorridorNetwork(
        "network-" + metro,
        IntStream.range(0, getCorridorsPerNetwork())
            .mapToObj(index ->
                new AirspaceConfig.Corridor(
                    getCorridorName(metro, index), CellSet.of(cellsByMetro[metro][1 + index % 2])))
            .toList());
  }
}
