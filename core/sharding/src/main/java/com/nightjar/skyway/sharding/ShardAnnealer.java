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

  /**
   * Plans that one region submits for the same distinct groups. The first group has their home
   * zone.
   */
  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record PlanClass(int[] groups, int region, double planRate) {}

  private final int shardCount;
  private final int[] shardByGroup;
  private final int[] groupCountByShard;
  private final List<List<PlanClass>> classesByGroup;
  private final ShardCostModel model;
  private final int[] shardBuffer;
  private final long[] lastVisitByShard;

  /**
   * The groups visited so far. It measures the work of a run, so that the result depends on no
   * clock.
   */
  private long visitCount;

  /**
   * The annealer changes {@code shardByGroup}. Every group is in at least one of {@code classes}.
   */
  ShardAnnealer(int shardCount, int regionCount, int[] shardByGroup, List<PlanClass> classes) {
    this.shardCount = shardCount;
    this.shardByGroup = shardByGroup;
    groupCountByShard = new int[shardCount];
    fillEmptyShards();
    model = new ShardCostModel(shardCount, regionCount);
    shardBuffer = new int[shardCount];
    lastVisitByShard = new long[shardCount];
    classesByGroup =
        Stream.<List<PlanClass>>generate(ArrayList::new).limit(shardByGroup.length).toList();
    for (PlanClass plans : classes) {
      addPlans(plans, 1);
      for (int group : plans.groups()) {
        classesByGroup.get(group).add(plans);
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
    List<PlanClass> classes = classesByGroup.get(group);
    int[] neighbors = classes.get(random.nextInt(classes.size())).groups();
    return shardByGroup[neighbors[random.nextInt(neighbors.length)]];
  }

  private void moveGroup(int group, int shard) {
    for (PlanClass plans : classesByGroup.get(group)) {
      addPlans(plans, -1);
    }
    assignGroup(group, shard);
    for (PlanClass plans : classesByGroup.get(group)) {
      addPlans(plans, 1);
    }
  }

  private void addPlans(PlanClass plans, int sign) {
    visitCount += plans.groups().length;
    int count = 0;
    for (int group : plans.groups()) {
      int shard = shardByGroup[group];
      if (lastVisitByShard[shard] != visitCount) {
        lastVisitByShard[shard] = visitCount;
        shardBuffer[count++] = shard;
      }
    }
    model.addPlans(shardBuffer, count, plans.region(), sign * plans.planRate());
  }
}
