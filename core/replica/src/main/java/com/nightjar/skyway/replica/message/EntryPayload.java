package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replication.Replicators;
import java.util.Arrays;
import java.util.BitSet;

/**
 * What a log entry holds besides its position.
 *
 * @param zones the result of {@link #selectZones} for the plan's whole footprint
 * @param partNodes for a plan that crosses shards, the owner of the stream of each part; else empty
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the arrays.
public record EntryPayload(EncodedPlan plan, int[] zones, int[] partNodes) {
  private static final int VERSION = 1;

  /** Exceeds the size of the version, the id, the lengths and the part nodes. */
  private static final int MAX_FIXED_BYTES = 4096;

  /**
   * Keeps one of the sorted {@code zones} for each partition, and all network zones, which is all
   * that an entry needs. The targets of one cancellation can cover millions of zones.
   */
  public static int[] selectZones(int[] zones, ShardMap shardMap) {
    int[] selected = new int[zones.length];
    int count = 0;
    BitSet partitions = new BitSet();
    for (int zone : zones) {
      int partition = shardMap.getPartition(zone);
      if (!partitions.get(partition) || Zones.isNetworkZone(zone)) {
        partitions.set(partition);
        selected[count++] = zone;
      }
    }
    return Arrays.copyOf(selected, count);
  }

  /** Raises {@link RequestException} unless the log takes an entry with these fields. */
  public static void validateSize(EncodedPlan plan, int[] zones) {
    PlanValidator.requireLimit(
        "bytes in its log entry",
        MAX_FIXED_BYTES + plan.content().length + (long) Integer.BYTES * zones.length,
        Replicators.MAX_PAYLOAD_BYTES);
  }

  /** Returns whether the plan's entry travels to the peers before it gets a position. */
  public static boolean needsStaging(EncodedPlan plan) {
    return plan.content().length > Replicators.MAX_UNSTAGED_BYTES;
  }

  public static EntryPayload readFrom(BinaryReader reader) {
    long version = reader.readVarint();
    if (version != VERSION) {
      throw new MalformedDataException(
          "entry version is %d, expected %d".formatted(version, VERSION));
    }
    return new EntryPayload(EncodedPlan.readFrom(reader), reader.readInts(), reader.readInts());
  }

  public void writeTo(BinaryWriter writer) {
    plan.writeTo(writer.writeVarint(VERSION));
    writer.writeInts(zones).writeInts(partNodes);
  }

  public boolean crossesShards() {
    return partNodes.length > 0;
  }
}
