package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.StatusRegistry;

/**
 * Finds the shards that refuse plans for lack of disk space: those whose nodes with space are no
 * majority. A minority that fills up only loses itself. See journal/node-health.md.
 */
public final class DiskLimit {
  private static final long ANNOUNCEMENT_TIMEOUT_MICROS = 2_000_000;

  private final StatusRegistry registry;
  private final LevelExchange exchange;

  public DiskLimit(ReplicaConfig config, StatusRegistry registry, Outbox outbox) {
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
    registry.publishDiskLevels(exchange.exchangeByMajority(registry.getOwnDiskLevel(), nowMicros));
  }
}
