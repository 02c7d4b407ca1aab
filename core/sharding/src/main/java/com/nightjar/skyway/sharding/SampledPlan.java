package com.nightjar.skyway.sharding;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * A plan that stands for {@code planCount} plans of its time.
 *
 * @param zones its distinct zones, with its home zone first
 */
public record SampledPlan(long timeMillis, List<Integer> zones, double planCount) {
  /** {@code zones} may include {@code homeZone}. */
  public static SampledPlan create(long timeMillis, int homeZone, int[] zones, double planCount) {
    IntStream orderedZones = IntStream.concat(IntStream.of(homeZone), Arrays.stream(zones));
    return new SampledPlan(timeMillis, orderedZones.distinct().boxed().toList(), planCount);
  }

  /**
   * Returns at most {@code maxCount} of {@code plans}, in their order, with the same expected
   * {@link #planCount} for every footprint. Each gets one of evenly spaced points, or is omitted.
   */
  public static List<SampledPlan> resamplePlans(
      List<SampledPlan> plans, int maxCount, RandomGenerator random) {
    if (plans.size() <= maxCount) {
      return plans;
    }
    double spacing = plans.stream().mapToDouble(SampledPlan::planCount).sum() / maxCount;
    double remainder = random.nextDouble() * spacing;
    List<SampledPlan> selected = new ArrayList<>();
    for (SampledPlan plan : plans) {
      remainder += plan.planCount();
      double pointCount = Math.floor(remainder / spacing);
      if (pointCount > 0) {
        remainder -= pointCount * spacing;
        selected.add(new SampledPlan(plan.timeMillis(), plan.zones(), pointCount * spacing));
      }
    }
    return selected;
  }
}
