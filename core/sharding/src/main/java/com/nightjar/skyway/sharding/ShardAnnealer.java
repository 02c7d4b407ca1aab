package com.nightjar.skyway.sharding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Moves groups of zones between shards by simulated annealing, to lower a {@link ShardCostModel}'s
 * penalty.
 */
final class ShardAnnealer {
  /** The temperature falls by this factor during a run. */
  private static final double COOLING_FACTOR = 300;

  /** The other moves go to the shard of a group that shares a plan. */
  private static final double RANDOM_TARGET_SHARE = 0.2;

  /** A {@link PlanClass} of groups, with its rate. */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record PlanFlow(int[] groups, int region, int period, double planRate) {}

  private final int shardCount;
  private final int[] shardByGroup;
  private final int[] groupCountByShard;
  private final List<List<PlanFlow>> flowsByGroup;
  private final ShardCostModel model;
  private final int[] shardBuffer;
  private final long[] lastVisitByShard;

  /**
   * The groups visited so far. It measures the work of a run, so that the result depends on no
   * clock.
   */
  private long visitCount;

  /** The annealer changes {@code shardByGroup}. Every group is in at least one of {@code flows}. */
  ShardAnnealer(ShardCostModel model, int[] shardByGroup, List<PlanFlow> flows) {
    this.model = model;
    shardCount = model.getShardCount();
    this.shardByGroup = shardByGroup;
    groupCountByShard = new int[shardCount];
    fillEmptyShards();
    shardBuffer = new int[shardCount];
    lastVisitByShard = new long[shardCount];
    flowsByGroup =
        Stream.<List<PlanFlow>>generate(ArrayList::new).limit(shardByGroup.length).toList();
    for (PlanFlow flow : flows) {
      addFlow(flow, 1);
      for (int group : flow.groups()) {
        flowsByGroup.get(group).add(flow);
      }
    }
  }

  /**
   * A move that raises the penalty by the fraction {@code startTemperature} is at first accepted
   * with probability 1/e.
   */
  void runAnnealing(double startTemperature, long maxVisitCount, RandomGenerator random) {
    double penalty = model.computePenalty();
    visitCount = 0;
    Arrays.fill(lastVisitByShard, 0);
    while (++visitCount < maxVisitCount) {
      int group = random.nextInt(shardByGroup.length);
      int source = shardByGroup[group];
      int target = chooseTarget(group, random);
      if (target == source || groupCountByShard[source] == 1) {
        continue;
      }
      moveGroup(group, target);
      double newPenalty = model.computePenalty();
      double temperature =
          startTemperature / StrictMath.pow(COOLING_FACTOR, (double) visitCount / maxVisitCount);
      if (newPenalty < penalty * (1 + temperature * random.nextExponential())) {
        penalty = newPenalty;
      } else {
        moveGroup(group, source);
      }
    }
  }

  private void fillEmptyShards() {
    for (int shard : shardByGroup) {
      groupCountByShard[shard]++;
    }
    int group = 0;
    for (int shard = 0; shard < shardCount; shard++) {
      for (; groupCountByShard[shard] == 0 && group < shardByGroup.length; group++) {
        if (groupCountByShard[shardByGroup[group]] > 1) {
          assignGroup(group, shard);
        }
      }
    }
  }

  private void assignGroup(int group, int shard) {
    groupCountByShard[shardByGroup[group]]--;
    groupCountByShard[shard]++;
    shardByGroup[group] = shard;
  }

  private int chooseTarget(int group, RandomGenerator random) {
    if (random.nextDouble() < RANDOM_TARGET_SHARE) {
      return random.nextInt(shardCount);
    }
    List<PlanFlow> flows = flowsByGroup.get(group);
    int[] neighbors = flows.get(random.nextInt(flows.size())).groups();
    return shardByGroup[neighbors[random.nextInt(neighbors.length)]];
  }

  private void moveGroup(int group, int shard) {
    for (PlanFlow flow : flowsByGroup.get(group)) {
      addFlow(flow, -1);
    }
    assignGroup(group, shard);
    for (PlanFlow flow : flowsByGroup.get(group)) {
      addFlow(flow, 1);
    }
  }

  private void addFlow(PlanFlow flow, int sign) {
    visitCount += flow.groups().length;
    int count = 0;
    for (int group : flow.groups()) {
      int shard = shardByGroup[group];
      if (lastVisitByShard[shard] != visitCount) {
        lastVisitByShard[shard] = visitCount;
        shardBuffer[count++] = shard;
      }
    }
    model.addPlans(shardBuffer, count, flow.region(), flow.period(), sign * flow.planRate());
  }
}
