package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.sharding.SampledPlan;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps a bounded sample of the plans that this node receives. A full level merges its oldest plans
 * into one of the next level, so the sample thins with age, and covers about 6 days under load. It
 * is thread-safe.
 */
public final class TrafficMeter {
  static final int LEVEL_COUNT = 8;
  static final int PLANS_PER_LEVEL = 1024;
  private static final int MERGED_PLAN_COUNT = 4;
  private static final int SAMPLES_PER_SECOND = 32;

  /** A larger plan is represented by evenly spaced zones. */
  private static final int MAX_ZONE_COUNT = 16;

  private final LongSupplier getTimeMillis;

  /** The newest level is first, and within a level the oldest plan. */
  private final List<Deque<SampledPlan>> levels =
      Stream.<Deque<SampledPlan>>generate(ArrayDeque::new).limit(LEVEL_COUNT).toList();

  /** One in this many plans is sampled. */
  private volatile int stride = 1;

  private long intervalStartMillis;
  private int intervalSampleCount;

  public TrafficMeter(LongSupplier getTimeMillis) {
    this.getTimeMillis = getTimeMillis;
  }

  /** Costs one random number unless the plan is sampled. */
  public void recordPlan(int homeZone, int[] zones) {
    int planCount = stride;
    if (ThreadLocalRandom.current().nextInt(planCount) == 0) {
      int[] keptZones =
          zones.length <= MAX_ZONE_COUNT
              ? zones
              : IntStream.range(0, MAX_ZONE_COUNT)
                  .map(index -> zones[index * (zones.length - 1) / (MAX_ZONE_COUNT - 1)])
                  .toArray();
      addSample(SampledPlan.create(getTimeMillis.getAsLong(), homeZone, keptZones, planCount));
    }
  }

  /** Returns the sampled plans from {@code startMillis} on, oldest first. */
  public synchronized List<SampledPlan> listPlans(long startMillis) {
    return levels.reversed().stream()
        .flatMap(Deque::stream)
        .filter(plan -> plan.timeMillis() >= startMillis)
        .toList();
  }

  public synchronized SampledPlan[][] copyLevels() {
    return levels.stream()
        .map(level -> level.toArray(SampledPlan[]::new))
        .toArray(SampledPlan[][]::new);
  }

  /** Adds the result of an earlier process's {@link #copyLevels}. */
  public synchronized void restoreLevels(SampledPlan[][] earlierLevels) {
    for (int index = 0; index < Math.min(LEVEL_COUNT, earlierLevels.length); index++) {
      Arrays.asList(earlierLevels[index]).reversed().forEach(levels.get(index)::addFirst);
    }
  }

  private synchronized void addSample(SampledPlan plan) {
    long elapsedMillis = plan.timeMillis() - intervalStartMillis;
    if (++intervalSampleCount > SAMPLES_PER_SECOND || Math.abs(elapsedMillis) > 1000) {
      double planRate = 1000.0 * intervalSampleCount * stride / Math.max(10, elapsedMillis);
      stride = Math.clamp(Math.round(planRate / SAMPLES_PER_SECOND), 1, 100_000);
      intervalStartMillis = plan.timeMillis();
      intervalSampleCount = 0;
    }
    levels.getFirst().addLast(plan);
    for (int index = 0; index < LEVEL_COUNT; index++) {
      Deque<SampledPlan> level = levels.get(index);
      if (level.size() > PLANS_PER_LEVEL) {
        List<SampledPlan> oldest =
            Stream.generate(level::removeFirst).limit(MERGED_PLAN_COUNT).toList();
        if (index + 1 < LEVEL_COUNT) {
          levels
              .get(index + 1)
              .addAll(SampledPlan.resamplePlans(oldest, 1, ThreadLocalRandom.current()));
        }
      }
    }
  }
}
