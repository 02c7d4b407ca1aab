package com.nightjar.skyway.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Assigns each zone to a partition, and each partition to a shard. A partition's id is its index in
 * {@link #partitionShards}. Each plan needs several lookups, so the map is kept in primitive
 * arrays.
 */
public final class ShardMap {
  public static final int FIRST_VERSION = 1;
  public static final int MAX_PARTITION_COUNT = 4096;
  public static final int NO_PARTITION = -1;

  /** A hashed block is the ancestor two resolutions above a zone: about 45 km across. */
  public static final int BLOCK_BITS = 2 * Cells.DIGIT_BITS;

  /** A prefix is a cell about 300 km across, which usually lies in one range. */
  private static final int PREFIX_SHIFT = 4 * Cells.DIGIT_BITS;

  private static final int PREFIX_COUNT = 1 << 13;

  private final int version;
  private final int[] partitionShards;
  private final int[] firstZones;
  private final int[] rangePartitions;
  private final int[] networkZones;

  /** By the bits of a zone above {@link #PREFIX_SHIFT}, the range of the lowest such zone. */
  private final int[] firstRangeByPrefix;

  /**
   * Creates a map, and checks that every zone has a partition, and that every shard has one.
   *
   * @param version rises with each change of a cluster's map
   * @param partitionShards the shard of each partition, in rising order from 0 and without gaps
   * @param firstZones the first zone of each range after range 0, rising. If it is empty, blocks of
   *     neighbouring zones are spread over the partitions by hash
   * @param rangePartitions the partition of each range, or empty if range i is partition i
   * @param networkZones for each corridor network, the zone that stands for it in the ranges: a
   *     cell zone, or its own
   */
  public ShardMap(
      int version,
      List<Integer> partitionShards,
      List<Integer> firstZones,
      List<Integer> rangePartitions,
      List<Integer> networkZones) {
    int partitionCount = partitionShards.size();
    PlanValidator.requireRange("the number of partitions", partitionCount, 1, MAX_PARTITION_COUNT);
    int previousShard = -1;
    for (int shard : partitionShards) {
      PlanValidator.requireRange(
          "an element of partition_shards", shard, Math.max(0, previousShard), previousShard + 1);
      previousShard = shard;
    }
    for (int partition : rangePartitions) {
      PlanValidator.requireRange(
          "an element of range_partitions", partition, 0, partitionCount - 1);
    }
    for (int index = 1; index < firstZones.size(); index++) {
      if (firstZones.get(index) <= firstZones.get(index - 1)) {
        throw RequestException.createInvalid(
            "first_zones has %d after %d, expected rising zones",
            firstZones.get(index), firstZones.get(index - 1));
      }
    }
    int rangeCount = rangePartitions.isEmpty() ? partitionCount : rangePartitions.size();
    if (!(firstZones.isEmpty() && rangePartitions.isEmpty())
        && firstZones.size() != rangeCount - 1) {
      throw RequestException.createInvalid(
          "first_zones has %d elements, expected %d", firstZones.size(), rangeCount - 1);
    }
    this.version = version;
    this.partitionShards = convertToArray(partitionShards);
    this.firstZones = convertToArray(firstZones);
    this.rangePartitions = convertToArray(rangePartitions);
    this.networkZones = convertToArray(networkZones);
    firstRangeByPrefix = new int[firstZones.isEmpty() ? 0 : PREFIX_COUNT];
    Arrays.setAll(
        firstRangeByPrefix, prefix -> searchRange(prefix << PREFIX_SHIFT, 0, firstZones.size()));
  }

  /** Creates a map with one partition, and at most one range, for each shard. */
  public ShardMap(int shardCount, List<Integer> firstZones, List<Integer> networkZones) {
    this(
        FIRST_VERSION,
        IntStream.range(0, shardCount).boxed().toList(),
        firstZones,
        List.of(),
        networkZones);
  }

  /** Returns a map for unknown traffic. */
  public static ShardMap createHashed(int shardCount, Airspace airspace) {
    return new ShardMap(shardCount, List.of(), listNetworkZones(airspace));
  }

  /**
   * Returns the same partitions, with {@code partitionsPerShard} consecutive ones in each shard.
   */
  public ShardMap groupPartitions(int partitionsPerShard) {
    return new ShardMap(
        version,
        IntStream.range(0, getPartitionCount())
            .mapToObj(partition -> partition / partitionsPerShard)
            .toList(),
        getFirstZones(),
        getRangePartitions(),
        getNetworkZones());
  }

  public int getVersion() {
    return version;
  }

  public List<Integer> getPartitionShards() {
    return convertToList(partitionShards);
  }

  public List<Integer> getFirstZones() {
    return convertToList(firstZones);
  }

  public List<Integer> getRangePartitions() {
    return convertToList(rangePartitions);
  }

  public List<Integer> getNetworkZones() {
    return convertToList(networkZones);
  }

  public int shardCount() {
    return partitionShards[partitionShards.length - 1] + 1;
  }

  public int getPartitionCount() {
    return partitionShards.length;
  }

  /** Returns whether shard i, partition i and range i are the same zones. */
  public boolean hasDefaultPartitions() {
    return getPartitionCount() == shardCount() && rangePartitions.length == 0;
  }

  public int getPartition(int zone) {
    if (getPartitionCount() == 1) {
      return 0;
    }
    int curveZone = getCurveZone(zone, networkZones);
    if (firstZones.length == 0 && rangePartitions.length == 0) {
      return (int)
          (((curveZone >>> BLOCK_BITS) * 0x9e3779b97f4a7c15L >>> 32) % getPartitionCount());
    }
    int range = findRange(curveZone);
    return rangePartitions.length == 0 ? range : rangePartitions[range];
  }

  public int getHomePartition(PlanId id) {
    return getPartition(id.getHomeZone());
  }

  public int getPartitionShard(int partition) {
    return partitionShards[partition];
  }

  public int getShard(int zone) {
    return getPartitionShard(getPartition(zone));
  }

  public int getHomeShard(PlanId id) {
    return getShard(id.getHomeZone());
  }

  /** Returns the partitions of {@code shard}, which are consecutive. */
  public int[] listShardPartitions(int shard) {
    return IntStream.range(0, getPartitionCount())
        .filter(partition -> getPartitionShard(partition) == shard)
        .toArray();
  }

  /** Returns the sorted, distinct partitions of {@code zones}. */
  public int[] listPartitions(int[] zones) {
    if (includesAllZones(zones)) {
      return IntStream.range(0, getPartitionCount()).toArray();
    }
    int partition = findOnlyPartition(zones);
    return partition == NO_PARTITION
        ? listOwners(zones, this::getPartition)
        : new int[] {partition};
  }

  /** Returns the partition that has all of {@code zones}, or {@link #NO_PARTITION}. */
  public int findOnlyPartition(int[] zones) {
    if (zones.length == 0 || (includesAllZones(zones) && getPartitionCount() > 1)) {
      return NO_PARTITION;
    }
    int firstPartition = getPartition(zones[0]);
    for (int index = 1; index < zones.length; index++) {
      if (getPartition(zones[index]) != firstPartition) {
        return NO_PARTITION;
      }
    }
    return firstPartition;
  }

  /** Returns the sorted, distinct shards of {@code zones}. */
  public int[] listShards(int[] zones) {
    return includesAllZones(zones)
        ? IntStream.range(0, shardCount()).toArray()
        : listOwners(zones, this::getShard);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof ShardMap map && listFields().equals(map.listFields());
  }

  @Override
  public int hashCode() {
    return listFields().hashCode();
  }

  @Override
  public String toString() {
    return "ShardMap" + listFields();
  }

  private List<Object> listFields() {
    return List.of(
        version, getPartitionShards(), getFirstZones(), getRangePartitions(), getNetworkZones());
  }

  /** Returns the number of first zones at or below {@code zone}. */
  private int findRange(int zone) {
    int prefix = zone >>> PREFIX_SHIFT;
    return prefix + 1 < firstRangeByPrefix.length
        ? searchRange(zone, firstRangeByPrefix[prefix], firstRangeByPrefix[prefix + 1])
        : searchRange(zone, 0, firstZones.length);
  }

  /** A branchless binary search for a result from {@code minRange} to {@code maxRange}. */
  private int searchRange(int zone, int minRange, int maxRange) {
    int range = minRange;
    for (int count = maxRange - minRange + 1; count > 1; count -= count >>> 1) {
      int half = count >>> 1;
      range += half & (int) ((firstZones[range + half - 1] - 1L - zone) >> (Long.SIZE - 1));
    }
    return range;
  }

  private static boolean includesAllZones(int[] zones) {
    return zones.length > 0 && zones[zones.length - 1] == Zones.ALL;
  }

  private static int[] convertToArray(List<Integer> values) {
    return values.stream().mapToInt(Integer::intValue).toArray();
  }

  private static List<Integer> convertToList(int[] values) {
    return IntStream.of(values).boxed().toList();
  }

  private static int[] listOwners(int[] zones, IntUnaryOperator getOwner) {
    BitSet owners = new BitSet();
    for (int zone : zones) {
      owners.set(getOwner.applyAsInt(zone));
    }
    int[] result = new int[owners.cardinality()];
    for (int index = 0, owner = -1; index < result.length; index++) {
      owner = owners.nextSetBit(owner + 1);
      result[index] = owner;
    }
    return result;
  }

  /** An id from a client may name a network that does not exist; that zone stands for itself. */
  private static int getCurveZone(int zone, int[] networkZones) {
    return Zones.isNetworkZone(zone) && Zones.getNetworkIndex(zone) < networkZones.length
        ? networkZones[Zones.getNetworkIndex(zone)]
        : zone;
  }

  /** Locates each network at the median zone of its cells. */
  private static List<Integer> listNetworkZones(Airspace airspace) {
    List<Integer> networkZones = new ArrayList<>();
    for (AirspaceConfig.CorridorNetwork network : airspace.getConfig().corridorNetworks()) {
      int[] zones =
          network.corridors().stream()
              .flatMapToLong(corridor -> corridor.cells().stream())
              .mapToInt(Zones::getCellZone)
              .sorted()
              .toArray();
      networkZones.add(zones.length == 0 ? 0 : zones[zones.length / 2]);
    }
    return List.copyOf(networkZones);
  }
}
