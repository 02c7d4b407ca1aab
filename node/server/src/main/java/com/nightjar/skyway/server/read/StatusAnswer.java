package com.nightjar.skyway.server.read;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.membership.VersionReport;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.server.transport.CongestionControl;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A {@link NodeStatus} as the API shows it.
 *
 * @param serving whether the node can get a plan decided
 * @param lagMicros how far {@code through} is behind this node's clock, or null at the origin
 */
public record StatusAnswer(
    String node,
    String region,
    int shard,
    boolean serving,
    String detail,
    String through,
    String freedThrough,
    @Nullable Long lagMicros,
    long configurationVersion,
    VersionReport clusterVersion,
    int waitingRequestCount,
    MemoryLevel diskLevel,
    boolean bbrAvailable,
    Map<String, Integer> datagramBytesByPeer,
    ReplicationStatus replication,
    EngineStatistics engine,
    Map<String, Long> counters,
    Latency verdictLatency) {

  /** The times from the receipt of a plan to the answer with its verdict, since the start. */
  public record Latency(long count, double totalMillis, List<Bucket> buckets) {}

  /** The number of times that are at most {@code maxMillis}. */
  public record Bucket(double maxMillis, long count) {}

  public static StatusAnswer of(
      Topology.Node node,
      NodeStatus status,
      long configurationVersion,
      Map<String, Integer> datagramBytesByPeer,
      VersionReport clusterVersion,
      Map<String, Long> counters,
      Latency verdictLatency) {
    long lagMicros = status.getLagMicros(ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now()));
    return new StatusAnswer(
        node.name(),
        node.region(),
        node.shard(),
        status.isHealthy(),
        status.healthProblem(),
        Positions.formatPosition(status.through()),
        Positions.formatPosition(status.freedThrough()),
        status.through() == Positions.ORIGIN ? null : Long.valueOf(Math.max(0, lagMicros)),
        configurationVersion,
        clusterVersion,
        status.waitingRequestCount(),
        status.memory().ownDiskLevel(),
        CongestionControl.isBbrAvailable(),
        datagramBytesByPeer,
        status.replication(),
        status.engine(),
        counters,
        verdictLatency);
  }
}
