package com.nightjar.skyway.sharding;

import java.util.BitSet;

/**
 * Estimates each node's CPU use, in cores, from the plans that its shard takes part in. The costs
 * are those of machines with two cores. See journal/shard-map.md.
 */
final class ShardCostModel {
  /**
   * The traffic for which a map is optimized. It matters only because packets do not grow linearly.
   */
  static final double PLANS_PER_SECOND_PER_SHARD = 7_000;

  /** At the home node: parsing the request, and answering it. */
  private static final double REQUEST_SECONDS = 150e-6;

  /** At each node whose stream gets the entry. */
  private static final double APPEND_SECONDS = 35e-6;

  /** At every node of each shard: replicating and deciding. */
  private static final double ENTRY_SECONDS = 24e-6;

  /** At every node of each shard, for each other shard of the plan. */
  private static final double VOTE_SECONDS = 6e-6;

  /** A packet in each direction. */
  private static final double EXCHANGE_SECONDS = 2 * 165e-6;

  /** The most packets a second to one node, with parts or with votes that a client waits for. */
  private static final double MAX_PART_PACKET_RATE = 250;

  /** The most packets a second to one node with the other votes. */
  private static final double MAX_VOTE_PACKET_RATE = 42;

  /**
   * A plan that crosses waits for more nodes. With this weight, 1% more of them is as bad as 0.5%
   * more CPU.
   */
  private static final double CROSSING_WEIGHT = 4;

  private final int shardCount;
  private final int regionCount;
  private final double[] commonCoresByShard;
  private final double[] ownCoresByNode;
  private final double[] planRateByPair;
  private final double[] planRateByPairAndRegion;
  private final double[] penaltyByShard;
  private final BitSet changedShards = new BitSet();
  private double crossingRate;

  ShardCostModel(int shardCount, int regionCount) {
    this.shardCount = shardCount;
    this.regionCount = regionCount;
    commonCoresByShard = new double[shardCount];
    ownCoresByNode = new double[shardCount * regionCount];
    planRateByPair = new double[shardCount * shardCount];
    planRateByPairAndRegion = new double[shardCount * shardCount * regionCount];
    penaltyByShard = new double[shardCount];
  }

  /**
   * Adds {@code planRate} plans a second, which may be negative, that {@code region} submits for
   * the first {@code count} of the distinct {@code shards}. The first is their home.
   */
  void addPlans(int[] shards, int count, int region, double planRate) {
    int home = shards[0];
    crossingRate += count > 1 ? planRate : 0;
    ownCoresByNode[home * regionCount + region] += planRate * REQUEST_SECONDS;
    for (int index = 0; index < count; index++) {
      int shard = shards[index];
      changedShards.set(shard);
      commonCoresByShard[shard] += planRate * (ENTRY_SECONDS + (count - 1) * VOTE_SECONDS);
      ownCoresByNode[shard * regionCount + region] += planRate * APPEND_SECONDS;
      if (index > 0) {
        addPackets(home, shard, region, planRate);
      }
    }
  }

  /**
   * Returns the sum of the nodes' cores to the eighth power, in which the busiest nodes dominate,
   * raised by the share of plans that cross.
   */
  double computePenalty() {
    for (int shard = changedShards.nextSetBit(0);
        shard >= 0;
        shard = changedShards.nextSetBit(shard + 1)) {
      double shardPenalty = 0;
      for (int region = 0; region < regionCount; region++) {
        double square = getCores(shard, region) * getCores(shard, region);
        shardPenalty += square * square * square * square;
      }
      penaltyByShard[shard] = shardPenalty;
    }
    changedShards.clear();
    // A running total would keep the rounding errors of far larger earlier values.
    double total = 0;
    for (double shardPenalty : penaltyByShard) {
      total += shardPenalty;
    }
    return total
        * StrictMath.exp(
            CROSSING_WEIGHT * crossingRate / (PLANS_PER_SECOND_PER_SHARD * shardCount));
  }

  /** Returns a node's CPU use, without that of an idle node. */
  double getCores(int shard, int region) {
    return commonCoresByShard[shard] + ownCoresByNode[shard * regionCount + region];
  }

  private void addPackets(int home, int other, int region, double planRate) {
    int pair = Math.min(home, other) * shardCount + Math.max(home, other);
    double voteCores = addPlanRate(planRateByPair, pair, planRate, MAX_VOTE_PACKET_RATE);
    commonCoresByShard[home] += voteCores;
    commonCoresByShard[other] += voteCores;
    double partCores =
        addPlanRate(
            planRateByPairAndRegion, pair * regionCount + region, planRate, MAX_PART_PACKET_RATE);
    ownCoresByNode[home * regionCount + region] += partCores;
    ownCoresByNode[other * regionCount + region] += partCores;
  }

  /**
   * Returns the change in the cost of a link's packets, whose rate approaches {@code
   * maxPacketRate}.
   */
  private static double addPlanRate(
      double[] rates, int index, double change, double maxPacketRate) {
    double before = rates[index];
    double after = before + change;
    rates[index] = after;
    return EXCHANGE_SECONDS
        * maxPacketRate
        * (after / (after + maxPacketRate) - before / (before + maxPacketRate));
  }
}
