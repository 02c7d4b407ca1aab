package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.replica.peer.ShardDirectory;
import com.nightjar.skyway.replica.status.Counter;
import com.nightjar.skyway.replica.status.Counters;
import com.nightjar.skyway.replica.status.LoadReport;
import java.util.Arrays;

/**
 * Refuses the crossing plans beyond another shard's {@link LoadReport#partPermille}, and the plans
 * of an overloaded own shard. From cluster version 6 on, {@link PartCredits} replaces it.
 */
final class PartShares {
  /**
   * Far above the delay that admission control keeps, which does not see other shards' requests.
   */
  private static final long MAX_GROUP_DELAY_MICROS = 400_000;

  /** A partition may always send this many plans a second to a shard, and as many at once. */
  private static final double MIN_RATE = 4;

  private final ShardMap shardMap;
  private final ShardDirectory directory;
  private final Counters counters;
  private final double[] creditsByShard;
  private final long[] updateMicrosByShard;

  PartShares(ShardMap shardMap, ShardDirectory directory, Counters counters) {
    this.shardMap = shardMap;
    this.directory = directory;
    this.counters = counters;
    creditsByShard = new double[shardMap.shardCount()];
    updateMicrosByShard = new long[shardMap.shardCount()];
    Arrays.fill(updateMicrosByShard, Long.MIN_VALUE / 2);
  }

  /** Takes a credit of each overloaded shard of a new plan, or raises {@link RequestException}. */
  void chargePlan(PendingPlan plan, long groupDelayMicros, long nowMicros) {
    if (shardMap.shardCount() == 1) {
      return;
    }
    if (groupDelayMicros > MAX_GROUP_DELAY_MICROS && !plan.getPriority().mayUseReserve()) {
      throw SubmissionGate.createOverloadedError();
    }
    for (int shard : shardMap.listShards(plan.submit.zones())) {
      int permille = directory.getPartPermille(shard);
      if (permille < LoadReport.ALL_PARTS && !takeCredit(plan, shard, permille, nowMicros)) {
        counters.incrementCounter(Counter.CROSSING_REFUSALS);
        throw PartCredits.createRefusal(shard);
      }
    }
  }

  private boolean takeCredit(PendingPlan plan, int shard, int permille, long nowMicros) {
    if (plan.getPriority().mayUseReserve()) {
      return true;
    }
    double credits =
        Math.min(
            MIN_RATE,
            creditsByShard[shard]
                + (double) permille / LoadReport.ALL_PARTS
                + MIN_RATE * (nowMicros - updateMicrosByShard[shard]) / 1e6);
    updateMicrosByShard[shard] = nowMicros;
    creditsByShard[shard] = credits >= 1 ? credits - 1 : credits;
    return credits >= 1;
  }
}
