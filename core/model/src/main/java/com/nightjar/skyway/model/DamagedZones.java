package com.nightjar.skyway.model;

import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Replaces the set of zones in which a salvage may have lost plans. They serve no clearance and no
 * new ordinary flight. No verdict depends on the set.
 *
 * @param partitionSets whole partitions of the salvaged clusters
 * @param zones further zones, in rising order
 * @param replacedPlans lost plans of which a later version is kept. They are never filed again,
 *     also after a release
 */
public record DamagedZones(
    List<PartitionSet> partitionSets, List<Integer> zones, List<PlanId> replacedPlans)
    implements ConfigurationEdit {
  public static final DamagedZones NONE = new DamagedZones(List.of(), List.of(), List.of());

  /** It keeps one change below the size limit of a request. */
  public static final int MAX_REPLACED_PLAN_COUNT = 10_000;

  /** The zones that {@code shardMap} assigns to one of {@code partitions}. */
  public record PartitionSet(ShardMap shardMap, List<Integer> partitions) {
    public PartitionSet {
      Objects.requireNonNull(shardMap, "shard_map is missing");
      partitions = List.copyOf(partitions);
    }

    private static PartitionSet readFrom(BinaryReader reader) {
      return new PartitionSet(
          new ShardMap(
              reader.readInt(),
              readIntegers(reader),
              readIntegers(reader),
              readIntegers(reader),
              readIntegers(reader)),
          readIntegers(reader));
    }

    private void writeTo(BinaryWriter writer) {
      writer.writeVarint(shardMap.getVersion());
      writeIntegers(shardMap.getPartitionShards(), writer);
      writeIntegers(shardMap.getFirstZones(), writer);
      writeIntegers(shardMap.getRangePartitions(), writer);
      writeIntegers(shardMap.getNetworkZones(), writer);
      writeIntegers(partitions, writer);
    }
  }

  /** An omitted list is empty. */
  public DamagedZones(
      @Nullable List<PartitionSet> partitionSets,
      @Nullable List<Integer> zones,
      @Nullable List<PlanId> replacedPlans) {
    this.partitionSets = partitionSets == null ? List.of() : List.copyOf(partitionSets);
    this.zones = zones == null ? List.of() : List.copyOf(new TreeSet<>(zones));
    this.replacedPlans = replacedPlans == null ? List.of() : List.copyOf(replacedPlans);
  }

  static DamagedZones readFrom(BinaryReader reader) {
    return new DamagedZones(
        reader.readList(PartitionSet::readFrom),
        readIntegers(reader),
        reader.readList(PlanId::readFrom));
  }

  public boolean containsZone(int zone) {
    return Collections.binarySearch(zones, zone) >= 0
        || partitionSets.stream()
            .anyMatch(set -> set.partitions().contains(set.shardMap().getPartition(zone)));
  }

  /** Returns the zones of both, with the {@link #replacedPlans} of {@code other}. */
  public DamagedZones addZones(DamagedZones other) {
    return new DamagedZones(
        Stream.concat(partitionSets.stream(), other.partitionSets.stream()).distinct().toList(),
        Stream.concat(zones.stream(), other.zones.stream()).toList(),
        other.replacedPlans);
  }

  /** Returns one or more edits with these zones, which together have all {@link #replacedPlans}. */
  public List<DamagedZones> splitReplacedPlans() {
    return replacedPlans.isEmpty()
        ? List.of(this)
        : replacedPlans.stream()
            .gather(Gatherers.windowFixed(MAX_REPLACED_PLAN_COUNT))
            .map(ids -> new DamagedZones(partitionSets, zones, ids))
            .toList();
  }

  @Override
  public void writeTo(BinaryWriter writer) {
    writeIntegers(zones, writer.writeList(partitionSets, PartitionSet::writeTo));
    writer.writeList(replacedPlans, PlanId::writeTo);
  }

  @Override
  public void validateEdit(Airspace airspace) {
    zones.forEach(zone -> PlanValidator.requireRange("an element of zones", zone, 0, Zones.ALL));
    for (PartitionSet set : partitionSets) {
      PlanValidator.requireRange(
          "shard_map.version", set.shardMap().getVersion(), 0, Integer.MAX_VALUE);
    }
  }

  private static List<Integer> readIntegers(BinaryReader reader) {
    return reader.readList(_ -> (int) reader.readSignedVarint());
  }

  private static void writeIntegers(List<Integer> values, BinaryWriter writer) {
    writer.writeList(values, (value, _) -> writer.writeSignedVarint(value));
  }
}
