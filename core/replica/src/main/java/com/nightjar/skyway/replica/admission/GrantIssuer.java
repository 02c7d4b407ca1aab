package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.replica.status.Grant;
import com.nightjar.skyway.replica.status.NodeLoads;

/**
 * Computes this node's {@link Grant}. Each budget is divided among the senders, so the node's work
 * does not grow with their number. See journal/shard-credits.md.
 */
final class GrantIssuer {
  /** It is above the delay that admission control keeps, which therefore acts first. */
  private static final long MAX_UNCONGESTED_DELAY_MICROS = 75_000;

  /** The sum of the first grants, with which idle senders start. */
  private static final int FIRST_CREDIT_BUDGET = 8_192;

  private static final int MAX_BASE_CREDIT_COUNT = 64;

  /**
   * In congestion the base credits sum to the entries of this time. They level the senders' rates,
   * and keep a share for them beside the shard's own clients. A loaded node grants as many requests
   * for late votes each second.
   */
  private static final double CONGESTED_BUDGET_SECONDS = 0.05;

  private static final int MIN_CONGESTED_BUDGET = 64;
  private static final int REQUESTS_PER_SECOND = 25_000;

  /** A full shard's backlog can fall for a moment, in which all senders would use a first grant. */
  private static final long CONGESTED_TIMEOUT_MICROS = 400_000;

  /** The work of a failover would congest the node again, so it returns only after this time. */
  private static final long LOADED_TIMEOUT_MICROS = 5_000_000;

  private static final long MAX_LAG_BEHIND_MAJORITY_MICROS = 100_000;
  private static final long SAMPLE_INTERVAL_MICROS = 500_000;

  private final ReplicaConfig config;
  private final NodeLoads loads;
  private long loadedEndMicros = Long.MIN_VALUE;
  private long congestedEndMicros = Long.MIN_VALUE;
  private long sampleMicros;
  private long sampledEntryCount;
  private double entriesPerSecond;

  /** The partitions of this region that share plans with this shard. Other regions have as many. */
  private int localSenderCount = 1;

  GrantIssuer(ReplicaConfig config, NodeLoads loads, long nowMicros) {
    this.config = config;
    this.loads = loads;
    sampleMicros = nowMicros;
  }

  Grant createGrant(long ownDelayMicros, long majorityDelayMicros, long nowMicros) {
    if (nowMicros - sampleMicros >= SAMPLE_INTERVAL_MICROS) {
      sampleTraffic(nowMicros);
    }
    if (majorityDelayMicros > MAX_UNCONGESTED_DELAY_MICROS) {
      congestedEndMicros = nowMicros + CONGESTED_TIMEOUT_MICROS;
    }
    if (Math.max(ownDelayMicros, majorityDelayMicros) > MAX_UNCONGESTED_DELAY_MICROS) {
      loadedEndMicros = nowMicros + LOADED_TIMEOUT_MICROS;
    }
    boolean isCongested = nowMicros < congestedEndMicros;
    boolean isLoaded = nowMicros < loadedEndMicros;
    long congestedBudget =
        Math.max(MIN_CONGESTED_BUDGET, (long) (CONGESTED_BUDGET_SECONDS * entriesPerSecond));
    long creditBudget = isCongested ? congestedBudget : FIRST_CREDIT_BUDGET;
    long requestBudget = isLoaded ? congestedBudget : REQUESTS_PER_SECOND;
    return new Grant(
        Math.clamp(majorityDelayMicros, 0, Integer.MAX_VALUE),
        Math.clamp(
            creditBudget / localSenderCount / config.getRegionCount(), 1, MAX_BASE_CREDIT_COUNT),
        (int) (entriesPerSecond / localSenderCount / config.getRegionCount()),
        Math.clamp(requestBudget / localSenderCount, 1, REQUESTS_PER_SECOND),
        isCongested,
        isLoaded,
        ownDelayMicros - majorityDelayMicros > MAX_LAG_BEHIND_MAJORITY_MICROS);
  }

  private void sampleTraffic(long nowMicros) {
    Topology topology = config.topology();
    int senderCount = 0;
    for (int shard = 0; shard < topology.getShardCount(); shard++) {
      if (shard != config.getShard()
          && loads.findReport(topology.getNodeIndex(shard, config.getRegion()))
              instanceof NodeLoads.Received received
          && received.atMicros() >= sampleMicros) {
        senderCount += config.shardMap().listShardPartitions(shard).length;
      }
    }
    localSenderCount = Math.max(1, senderCount);
    long entryCount = loads.getEntryCount();
    entriesPerSecond = 1e6 * (entryCount - sampledEntryCount) / (nowMicros - sampleMicros);
    sampledEntryCount = entryCount;
    sampleMicros = nowMicros;
  }
}
