package com.nightjar.skyway.storage;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.ShardMap;
import java.util.Locale;
import java.util.Set;
import java.util.UUID;

/** The node that owns a data directory, and the shard map that selects the plans in it. */
public record NodeIdentity(UUID clusterId, String nodeName, int shard, ShardMap shardMap) {
  int getFirstPartition() {
    return shardMap.listShardPartitions(shard)[0];
  }

  String getStoreName(int partition) {
    return partition == getFirstPartition() ? "store" : "store-" + partition;
  }

  StateIdentity createLogIdentity(Set<String> format1Fingerprints) {
    return new StateIdentity(
        clusterId, shard, getFirstPartition(), "the log of node " + nodeName, format1Fingerprints);
  }

  StateIdentity createStoreIdentity(int partition, Set<String> format1Fingerprints) {
    return new StateIdentity(
        clusterId, shard, partition, "the store of partition " + partition, format1Fingerprints);
  }

  /** Returns text that differs between shard maps that may assign a zone differently. */
  String formatShardMap() {
    BinaryWriter writer = new BinaryWriter(256);
    if (!shardMap.hasDefaultPartitions()) {
      writer.writeList(shardMap.getPartitionShards(), (owner, output) -> output.writeVarint(owner));
      writer.writeList(shardMap.getRangePartitions(), (owner, output) -> output.writeVarint(owner));
    }
    if (shardMap.getPartitionCount() > 1) {
      writer.writeList(shardMap.getFirstZones(), (zone, output) -> output.writeVarint(zone));
      writer.writeList(shardMap.getNetworkZones(), (zone, output) -> output.writeVarint(zone));
    }

    return String.format(
        Locale.ROOT,
        "%d/%d/%08x",
        shard,
        shardMap.shardCount(),
        DurableFiles.computeChecksum(writer.toByteArray()));
  }
}
