package com.nightjar.skyway.server.salvage;

import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Groups the zones that share their partition in every layout, and so have the same sources. */
final class ZoneClasses {
  /** The zones of one hashed block of a {@link ShardMap} are this many consecutive ones. */
  private static final int BLOCK_ZONE_COUNT = 1 << ShardMap.BLOCK_BITS;

  private final List<Layout> layouts;
  private final Map<List<Integer>, Integer> representativeByPartitions = new LinkedHashMap<>();

  ZoneClasses(List<Layout> layouts) {
    this.layouts = layouts;
    addZone(0);
    for (Layout layout : layouts) {
      ShardMap map = layout.shardMap();
      map.getFirstZones().forEach(this::addZone);
      if (map.getFirstZones().isEmpty() && map.getPartitionCount() > 1) {
        for (int zone = 0; !Zones.isNetworkZone(zone); zone += BLOCK_ZONE_COUNT) {
          addZone(zone);
        }
      }
      IntStream.range(0, map.getNetworkZones().size())
          .map(Zones::getNetworkZone)
          .forEach(this::addZone);
    }
  }

  /** Returns a value that is equal for the zones of one class. */
  List<Integer> listPartitions(int zone) {
    List<Integer> partitions = new ArrayList<>(layouts.size());
    layouts.forEach(layout -> partitions.add(layout.shardMap().getPartition(zone)));
    return partitions;
  }

  /** Returns one zone of each class. */
  IntStream streamRepresentatives() {
    return representativeByPartitions.values().stream().mapToInt(Integer::intValue);
  }

  /** Returns {@code zones}, with the representatives instead of {@link Zones#ALL}. */
  IntStream expandZones(int[] zones) {
    return IntStream.of(zones)
        .flatMap(zone -> zone == Zones.ALL ? streamRepresentatives() : IntStream.of(zone));
  }

  private void addZone(int zone) {
    representativeByPartitions.putIfAbsent(listPartitions(zone), zone);
  }
}
