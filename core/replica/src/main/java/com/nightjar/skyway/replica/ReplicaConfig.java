package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replication.RecoveryConfig;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The settings of one node.
 *
 * @param startNonce a random value for each start
 * @param maxDecidingThreadCount the most threads that run partitions
 * @param indexLimitBytes the size of the index from which new reservations are refused
 */
public record ReplicaConfig(
    Topology topology,
    Airspace airspace,
    ShardMap shardMap,
    int nodeIndex,
    long startNonce,
    long flushIntervalMicros,
    int maxDecidingThreadCount,
    RecoveryConfig recovery,
    long indexLimitBytes,
    Generation generation) {
  /** Creates the settings for a cluster that has one layout for ever. */
  public ReplicaConfig(
      Topology topology,
      Airspace airspace,
      ShardMap shardMap,
      int nodeIndex,
      long startNonce,
      long flushIntervalMicros,
      int maxDecidingThreadCount,
      RecoveryConfig recovery,
      long indexLimitBytes) {
    this(
        topology,
        airspace,
        shardMap,
        nodeIndex,
        startNonce,
        flushIntervalMicros,
        maxDecidingThreadCount,
        recovery,
        indexLimitBytes,
        Generation.createFirst(""));
  }

  public int getShard() {
    return topology.getShard(nodeIndex);
  }

  public int getRegion() {
    return topology.getRegion(nodeIndex);
  }

  public int getRegionCount() {
    return topology.regions().size();
  }

  /** Returns the index of this shard's node in {@code region}. */
  public int getPeerNode(int region) {
    return topology.getNodeIndex(getShard(), region);
  }

  /** Returns the names of this shard's nodes, by region. */
  public List<String> listPeerNames() {
    return IntStream.range(0, getRegionCount())
        .mapToObj(region -> topology.nodes().get(getPeerNode(region)).name())
        .toList();
  }
}
