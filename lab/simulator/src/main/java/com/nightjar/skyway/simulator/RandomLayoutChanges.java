package com.nightjar.skyway.simulator;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** Changes the regions, shards, partitions and corridors at random, one change after another. */
final class RandomLayoutChanges {
  /** A successor that is not ready by then, as with a clock lag, is abandoned. */
  private static final long PREPARATION_TIMEOUT_MICROS = 8_000_000;

  private final SimulatedCluster cluster;
  private final History history;
  private final SplittableRandom random;
  private @Nullable LayoutChange change;
  private boolean isStopped;

  RandomLayoutChanges(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    random = cluster.getRandom();
  }

  /**
   * Starts changes until {@link #finishChanges}. Half of the first ones are prepared without
   * faults, so that the faults meet their handover.
   */
  void startChanges() {
    scheduleChange();
    if (random.nextBoolean()) {
      cluster
          .getLoop()
          .runUntil(() -> change != null && change.isReady(), PREPARATION_TIMEOUT_MICROS);
    }
  }

  /** Starts no further change. */
  void stopChanges() {
    isStopped = true;
  }

  /** Requires the change in progress to end. */
  void finishChanges() {
    stopChanges();
    cluster.requireProgress(
        "the layout change", SimulatedCluster.PROGRESS_TIMEOUT_MICROS, this::isIdle);
  }

  private boolean isIdle() {
    return change == null || change.isFinished();
  }

  private void scheduleChange() {
    if (!isStopped) {
      if (isIdle()) {
        startChange();
      }
      cluster.getLoop().scheduleTask(random.nextLong(1_000_000), this::scheduleChange);
    }
  }

  private void startChange() {
    List<Integer> regions = drawRegions();
    int shardCount = random.nextInt(1, regions.size() > 5 ? 3 : 5);
    List<SimulatedMachine> machines = LayoutChange.selectMachines(cluster, regions, shardCount);
    if (machines.stream().filter(SimulatedMachine::hasLargeClockError).count()
        > (regions.size() - 1) / 2) {
      return;
    }
    Collections.rotate(machines, regions.size() * random.nextInt(shardCount));
    SmallAirspace airspace =
        new SmallAirspace(
            shardCount,
            random.nextInt(1, shardCount == 1 ? 5 : 3),
            cluster.getAirspace().getExtensionCount() + random.nextInt(2));
    LayoutChange started = new LayoutChange(cluster, history, airspace, machines);
    if (random.nextInt(6) == 0) {
      started.setDecision(LayoutChange.Decision.BOTH);
    }
    cluster
        .getLoop()
        .scheduleTask(
            PREPARATION_TIMEOUT_MICROS,
            () -> {
              if (!started.isReady()) {
                started.setDecision(LayoutChange.Decision.ABANDON);
              }
            });
    change = started;
  }

  private List<Integer> drawRegions() {
    List<Integer> regions =
        new ArrayList<>(
            cluster.getNodes().stream()
                .map(node -> node.getMachine().getRegion())
                .distinct()
                .toList());
    if (regions.size() > 1 && random.nextInt(3) == 0) {
      regions.remove(random.nextInt(regions.size()));
    }
    for (int count = random.nextInt(-3, 3); count > 0; count--) {
      regions.add(random.nextInt(regions.size() + 1), Collections.max(regions) + 1);
    }
    return regions;
  }
}
