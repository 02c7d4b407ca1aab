package com.nightjar.skyway.sharding;

import java.util.BitSet;

/**
 * Estimates each node's load in each period, from the plans that its shard takes part in. The costs
 * are in cores, and include the network's. See journal/shard-map.md.
 */
final class ShardCostModel {
  /** Heartbeats, and the frames and syncs of a shard group, which hardly depend on the rate. */
  private static final double BASE_CORES = 0.3;

  /** At the home node: parsing the request, and answering it. */
  static final double REQUEST_SECONDS = 60e-6;

  /** At each node whose stream gets the entry. */
  private static final double APPEND_SECONDS = 12e-6;

  /** At every node of each shard: replicating and deciding. */
  private static final double ENTRY_SECONDS = 18e-6;

  /** At every node of each shard, for each other shard of the plan. */
  private static final double VOTE_SECONDS = 5e-6;

  /** A packet in each direction. */
  private static final double EXCHANGE_SECONDS = 2 * 65e-6;

  /** The most packets a second to one node, with parts or with votes that a client waits for. */
  private static final double MAX_PART_PACKET_RATE = 250;

  /** The most packets a second to one node with the other votes. */
  private static final double MAX_VOTE_PACKET_RATE = 42;

  /**
   * A plan that crosses waits for more nodes. With this weight, 1% more of them is as bad as 0.2%
   * more CPU.
   */
  private static final double CROSSING_WEIGHT = 3;

  private final int shardCount;
  private final int regionCount;
  private final double[] slownessByNode;

  // A row is one shard in one period.
  private final double[] commonCoresByRow;
  private final double[] ownCoresByRowAndRegion;
  private final double[] planRateByPair;
  private final double[] planRateByPairAndRegion;
  private final double[] penaltyByRow;
  private final BitSet changedRows = new BitSet();
  private double totalRate;
  private double crossingRate;

  /** {@code slownessByNode} is indexed by {@code shard * regionCount + region}. */
  ShardCostModel(int shardCount, int periodCount, double[] slownessByNode) {
    this.shardCount = shardCount;
    this.slownessByNode = slownessByNode;
    regionCount = slownessByNode.length / shardCount;
    int rowCount = periodCount * shardCount;
    commonCoresByRow = new double[rowCount];
    ownCoresByRowAndRegion = new double[rowCount * regionCount];
    planRateByPair = new double[rowCount * shardCount];
    planRateByPairAndRegion = new double[rowCount * shardCount * regionCount];
    penaltyByRow = new double[rowCount];
  }

  int getShardCount() {
    return shardCount;
  }

  /**
   * Adds {@code planRate} plans a second, which may be negative, that {@code region} submits for
   * the first {@code count} of the distinct {@code shards}. The first is their home.
   */
  void addPlans(int[] shards, int count, int region, int period, double planRate) {
    int home = period * shardCount + shards[0];
    totalRate += planRate;
    crossingRate += count > 1 ? planRate : 0;
    ownCoresByRowAndRegion[home * regionCount + region] += planRate * REQUEST_SECONDS;
    for (int index = 0; index < count; index++) {
      int row = period * shardCount + shards[index];
      changedRows.set(row);
      commonCoresByRow[row] += planRate * (ENTRY_SECONDS + (count - 1) * VOTE_SECONDS);
      ownCoresByRowAndRegion[row * regionCount + region] += planRate * APPEND_SECONDS;
      if (index > 0) {
        addPackets(home, row, region, planRate);
      }
    }
  }

  /**
   * Returns the sum of the loads to the 16th power, in which the busiest nodes dominate, raised by
   * the share of plans that cross.
   */
  double computePenalty() {
    for (int row = changedRows.nextSetBit(0); row >= 0; row = changedRows.nextSetBit(row + 1)) {
      double rowPenalty = 0;
      for (int region = 0; region < regionCount; region++) {
        double load = getRowLoad(row, region);
        double fourthPower = load * load * load * load;
        rowPenalty += fourthPower * fourthPower * fourthPower * fourthPower;
      }
      penaltyByRow[row] = rowPenalty;
    }
    changedRows.clear();
    // A running total would keep the rounding errors of far larger earlier values.
    double total = 0;
    for (double rowPenalty : penaltyByRow) {
      total += rowPenalty;
    }
    return total * StrictMath.exp(CROSSING_WEIGHT * getCrossingShare());
  }

  double getCrossingShare() {
    return totalRate == 0 ? 0 : crossingRate / totalRate;
  }

  double getLoad(int shard, int region, int period) {
    return getRowLoad(period * shardCount + shard, region);
  }

  private double getRowLoad(int row, int region) {
    return slownessByNode[row % shardCount * regionCount + region]
        * (BASE_CORES + commonCoresByRow[row] + ownCoresByRowAndRegion[row * regionCount + region]);
  }

  private void addPackets(int home, int other, int region, double planRate) {
    int pair = Math.min(home, other) * shardCount + Math.max(home, other) % shardCount;
    double voteCores = addPlanRate(planRateByPair, pair, planRate, MAX_VOTE_PACKET_RATE);
    commonCoresByRow[home] += voteCores;
    commonCoresByRow[other] += voteCores;
    double partCores =
        addPlanRate(
            planRateByPairAndRegion, pair * regionCount + region, planRate, MAX_PART_PACKET_RATE);
    ownCoresByRowAndRegion[home * regionCount + region] += partCores;
    ownCoresByRowAndRegion[other * regionCount + region] += partCores;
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
