package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.nio.file.Path;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * What {@code skyway node} is told.
 *
 * @param listenAddress the local address of all ports, or null for the node's host in the topology
 * @param maxDecidingThreadCount the most threads that run partitions
 * @param isTemporary the node's cluster ends with this process, so it needs no restart record
 * @param linkDelays artificial delays between regions, or null
 * @param logger receives the node's start, stop and changes of condition
 */
public record NodeSettings(
    ClusterDirectory cluster,
    String nodeName,
    Path dataDirectory,
    @Nullable String listenAddress,
    IntToLongFunction flushMicrosByShardCount,
    int maxDecidingThreadCount,
    boolean isTemporary,
    @Nullable RoundTripMatrix linkDelays,
    Logger logger) {}
