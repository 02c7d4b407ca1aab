package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.engine.EngineStatistics;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.peer.Outbox;
import com.nightjar.skyway.replica.status.MemoryLevels;
import com.nightjar.skyway.replica.status.StatusRegistry;

/**
 * Finds out which nodes are short of memory, so that plans that they would index are refused. A
 * committed entry cannot be refused, so a node above its limit announces that to the nodes that
 * admit plans for it. See journal/memory-limit.md.
 */
public final class MemoryLimit {
  /** A stopped node limits the others for this long. */
  private static final long ANNOUNCEMENT_TIMEOUT_MICROS = 10_000_000;

  /** The reserve above the limit is this fraction of it. */
  private static final int RESERVE_DIVISOR = 16;

  private final ReplicaConfig config;
  private final StatusRegistry registry;
  private final LevelExchange exchange;
  private final IndexThreshold limit;
  private final IndexThreshold reserveLimit;

  public MemoryLimit(ReplicaConfig config, StatusRegistry registry, Outbox outbox) {
    this.config = config;
    this.registry = registry;
    exchange =
        new LevelExchange(
            config, registry, outbox, ANNOUNCEMENT_TIMEOUT_MICROS, PeerMessage.MemoryReport::new);
    long limitBytes = config.indexLimitBytes();
    limit = new IndexThreshold(limitBytes);
    reserveLimit = new IndexThreshold(Math.addExact(limitBytes, limitBytes / RESERVE_DIVISOR));
  }

  public LevelExchange getExchange() {
    return exchange;
  }

  /** Measures the indexes of all partitions, and announces. Called periodically. */
  public void updateLevels(long nowMicros) {
    MemoryLevel ownLevel = measureLevel();
    exchange.recordLevel(config.nodeIndex(), ownLevel);
    MemoryLevels levels = new MemoryLevels(exchange.listLevels());
    registry.publishMemoryLevels(levels);
    MemoryLevels.NodeLevel highest = levels.findHighestLevel(config.getShard());
    exchange.announceLevels(
        ownLevel, highest == null ? MemoryLevel.NORMAL : highest.level(), nowMicros);
  }

  /** A node that does not serve limits nobody, or one with a far too small heap would stop all. */
  private MemoryLevel measureLevel() {
    EngineStatistics statistics = registry.getEngineStatistics();
    boolean isFull = recordStatistics(limit, statistics);
    boolean isExhausted = recordStatistics(reserveLimit, statistics);
    if (!registry.isServing() || !(isFull || isExhausted)) {
      return MemoryLevel.NORMAL;
    }
    return isExhausted ? MemoryLevel.EXHAUSTED : MemoryLevel.FULL;
  }

  /**
   * Returns whether the index reaches {@code threshold}, with undecided plans and another
   * generation.
   */
  private boolean recordStatistics(IndexThreshold threshold, EngineStatistics statistics) {
    return threshold.recordSize(statistics.indexBytes(), statistics.freeBytes())
        || statistics.undecidedBytes() + registry.getOtherIndexBytes()
            > threshold.getHeadroomBytes(statistics.indexBytes(), statistics.freeBytes());
  }
}
