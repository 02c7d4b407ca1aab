package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.MemoryLevels;
import com.nightjar.skyway.replica.status.StatusRegistry;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the shards that refuse plans for lack of disk space: those whose nodes with space are no
 * majority. A minority that fills up only loses itself. See journal/node-health.md.
 */
public final class DiskLimit {
  private static final long ANNOUNCEMENT_TIMEOUT_MICROS = 2_000_000;

  private final ReplicaConfig config;
  private final Topology topology;
  private final StatusRegistry registry;
  private final LevelExchange exchange;

  public DiskLimit(ReplicaConfig config, StatusRegistry registry, Outbox outbox) {
    this.config = config;
    this.topology = config.topology();
    this.registry = registry;
    exchange =
        new LevelExchange(
            config, registry, outbox, ANNOUNCEMENT_TIMEOUT_MICROS, PeerMessage.DiskReport::new);
  }

  public LevelExchange getExchange() {
    return exchange;
  }

  /** Announces and publishes the levels. Called periodically. */
  public void updateLevels(long nowMicros) {
    MemoryLevel ownLevel = registry.getOwnDiskLevel();
    exchange.recordLevel(config.nodeIndex(), ownLevel);
    List<MemoryLevels.NodeLevel> levels = new ArrayList<>(exchange.listLevels());
    levels.removeIf(level -> level.node().shard() == config.getShard());
    MemoryLevels.NodeLevel groupLevel = findGroupLevel();
    if (groupLevel != null) {
      levels.addFirst(groupLevel);
    }
    registry.publishDiskLevels(new MemoryLevels(levels));
    // A node that is cut off from its group cannot speak for it.
    exchange.announceLevels(
        ownLevel,
        groupLevel != null && registry.hasMajority() ? groupLevel.level() : MemoryLevel.NORMAL,
        nowMicros);
  }

  /**
   * Returns the highest level that no majority of the running nodes is below, with a node at it.
   */
  private MemoryLevels.@Nullable NodeLevel findGroupLevel() {
    List<ReplicationStatus.StreamStatus> streams = registry.getReport().replication().streams();
    return IntStream.range(0, streams.size())
        .filter(region -> streams.get(region).isOwnerTimely())
        .map(config::getPeerNode)
        .mapToObj(nodeIndex ->
            new MemoryLevels.NodeLevel(
                topology.nodes().get(nodeIndex), exchange.getLevel(nodeIndex)))
        .sorted(Comparator.comparing(MemoryLevels.NodeLevel::level))
        .limit(config.getRegionCount() / 2 + 1)
        .filter(level -> level.level() != MemoryLevel.NORMAL)
        .max(Comparator.comparing(MemoryLevels.NodeLevel::level))
        .orElse(null);
  }
}
