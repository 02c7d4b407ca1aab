package com.nightjar.skyway.server.service;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.Map;

/** A {@link NodeStatus} as the API shows it. */
public record StatusAnswer(
    String node,
    String region,
    int shard,
    boolean serving,
    String detail,
    String through,
    int waitingRequestCount,
    ReplicationStatus replication,
    EngineStatistics engine,
    Map<String, Long> counters) {

  public static StatusAnswer of(Topology.Node node, NodeStatus status) {
    return new StatusAnswer(
        node.name(),
        node.region(),
        node.shard(),
        status.isServing(),
        status.detail(),
        Positions.formatPosition(status.through()),
        status.waitingRequestCount(),
        status.replication(),
        status.engine(),
        status.counters());
  }
}
