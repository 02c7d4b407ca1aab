package com.nightjar.skyway.replica.peer;

import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.status.NodeLoads;
import java.util.BitSet;

/**
 * Limits the probes that open a connection to another shard's node in another region. Each costs
 * both nodes a TLS handshake, and an overload makes all nodes want them at once. The burst suffices
 * for all regions of one shard. See journal/bug-first-overload-opens-all-connections.md.
 */
final class ConnectionBudget {
  private static final long TOKEN_INTERVAL_MICROS = 500_000;

  private final ReplicaConfig config;
  private final NodeLoads loads;
  private final BitSet contactedNodes = new BitSet();

  /** The time at which the bucket has all its tokens again. */
  private long refillMicros = Long.MIN_VALUE;

  ConnectionBudget(ReplicaConfig config, NodeLoads loads) {
    this.config = config;
    this.loads = loads;
  }

  /** Returns whether a probe of {@code node} needs no token. */
  boolean hasConnection(int node) {
    return config.topology().getRegion(node) == config.getRegion()
        || config.topology().getShard(node) == config.getShard()
        || contactedNodes.get(node)
        || loads.findReport(node) != null;
  }

  void recordConnection(int node) {
    contactedNodes.set(node);
  }

  /**
   * Returns whether a further connection may be opened now.
   *
   * @param isShardBusy if true, there is no burst, because all senders would direct theirs at the
   *     nodes of that shard
   */
  boolean tryTakeToken(boolean isShardBusy, long nowMicros) {
    int burstCount = isShardBusy ? 1 : config.getRegionCount() - 1;
    if (refillMicros > nowMicros + (burstCount - 1) * TOKEN_INTERVAL_MICROS) {
      return false;
    }
    refillMicros = Math.max(refillMicros, nowMicros) + TOKEN_INTERVAL_MICROS;
    return true;
  }
}
