package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.ClusterVersion;
import java.util.SplittableRandom;

/**
 * The shape of one simulation.
 *
 * @param faultMicros for how long clients send while faults occur
 */
public record SimulationConfig(
    long seed,
    int regionCount,
    int shardCount,
    int partitionsPerShard,
    long flushIntervalMicros,
    long faultMicros,
    PlantedBug bug) {

  /**
   * Derives the shape from the seed. Small clusters are likelier, as they run far more schedules.
   */
  public static SimulationConfig createRandom(long seed, PlantedBug bug) {
    SplittableRandom random = new SplittableRandom(seed);
    int[] regionCounts = {1, 2, 3, 3, 3, 3, 3, 3, 4, 5, 5, 5, 5, 5, 7, 12};
    int regionCount = regionCounts[random.nextInt(regionCounts.length)];
    int shardCount = random.nextBoolean() ? 1 : random.nextInt(2, regionCount > 5 ? 3 : 5);
    return new SimulationConfig(
        seed,
        regionCount,
        shardCount,
        random.nextInt(1, shardCount == 1 ? 5 : 3),
        drawFlushIntervalMicros(random, shardCount),
        random.nextInt(8) == 0 ? 20_000_000 : 6_000_000,
        bug);
  }

  /**
   * Returns whether faults act on the packets of {@link SimulatedLinks}. In most seeds they act on
   * whole messages, which is harder on the protocols.
   */
  boolean hasPacketLinks() {
    return faultMicros > 0 && seed % 8 == 5;
  }

  /** Some seeds run as a cluster does between an upgrade and its finalization. */
  ClusterVersion selectVersion() {
    return faultMicros > 0 && seed % 8 == 6 ? ClusterVersion.V5 : ClusterVersion.LATEST;
  }

  /** Returns the same shape with an independent random stream. */
  SimulationConfig splitSeed() {
    return new SimulationConfig(
        new SplittableRandom(~seed).split().nextLong(Long.MAX_VALUE),
        regionCount,
        shardCount,
        partitionsPerShard,
        flushIntervalMicros,
        faultMicros,
        bug);
  }

  /** Mostly draws a node's default, and otherwise that for one processor or any other value. */
  private static long drawFlushIntervalMicros(SplittableRandom random, int shardCount) {
    return switch (random.nextInt(8)) {
      case 0 -> 6_000;
      case 1, 2 -> random.nextLong(500, 20_000);
      default -> shardCount == 1 ? 2_000 : 4_000;
    };
  }
}
