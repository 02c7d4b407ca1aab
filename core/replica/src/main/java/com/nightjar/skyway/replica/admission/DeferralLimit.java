package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.MemoryLevels;
import com.nightjar.skyway.replica.status.StatusRegistry;

/**
 * Finds the shards in which too many plans across partitions are deferred. Such plans can have
 * their homes in any number of other shards, none of which sees their sum. A node that catches up
 * also defers plans that its group has decided, so the level is that of the majority.
 */
public final class DeferralLimit {
  private static final long ANNOUNCEMENT_TIMEOUT_MICROS = 2_000_000;

  private final int nodeIndex;
  private final StatusRegistry registry;
  private final LevelExchange exchange;

  public DeferralLimit(ReplicaConfig config, StatusRegistry registry, Outbox outbox) {
    nodeIndex = config.nodeIndex();
    this.registry = registry;
    exchange =
        new LevelExchange(
            config, registry, outbox, ANNOUNCEMENT_TIMEOUT_MICROS, PeerMessage.DeferralReport::new);
  }

  public LevelExchange getExchange() {
    return exchange;
  }

  /** Announces and publishes the levels. Called periodically. */
  public void updateLevels(long nowMicros) {
    MemoryLevel ownLevel = registry.getOwnDeferralLevel();
    if (registry.isVersionActive(ClusterVersion.V6)) {
      registry.publishDeferralLevels(exchange.exchangeByMajority(ownLevel, nowMicros));
      return;
    }
    // Release 0.4.0 takes any node's level for that of its group.
    MemoryLevel level =
        registry.hasMajority() && !registry.hasPartition(partition -> !partition.isActive())
            ? ownLevel
            : MemoryLevel.NORMAL;
    exchange.recordLevel(nodeIndex, level);
    registry.publishDeferralLevels(new MemoryLevels(exchange.listLevels()));
    exchange.announceLevels(MemoryLevel.NORMAL, level, nowMicros);
  }
}
