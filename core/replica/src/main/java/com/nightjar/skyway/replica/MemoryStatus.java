package com.nightjar.skyway.replica;

/**
 * The state of a node's memory limit.
 *
 * @param indexLimitBytes this node's {@link ReplicaConfig#indexLimitBytes}
 * @param level the highest level in the shard group
 * @param limitingNode the name of a node of the group that has {@code level}
 * @param ownDiskLevel which new plans this node's own disk has space for
 */
public record MemoryStatus(
    long indexLimitBytes, MemoryLevel level, String limitingNode, MemoryLevel ownDiskLevel) {}
