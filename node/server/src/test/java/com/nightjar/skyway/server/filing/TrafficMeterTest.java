package com.nightjar.skyway.server.filing;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.sharding.SampledPlan;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TrafficMeterTest {
  private long timeMillis;
  private final TrafficMeter meter = new TrafficMeter(() -> timeMillis);

  /** The tolerances are at least five standard deviations. */
  @Test
  void boundedSampleCountsOldAndRecentTraffic() {
    recordPlans(1, 500, 7200);
    long surgeStartMillis = timeMillis;
    recordPlans(2, 20_000, 120);

    assertThat(meter.listPlans(0).size())
        .isBetween(
            TrafficMeter.PLANS_PER_LEVEL, TrafficMeter.LEVEL_COUNT * TrafficMeter.PLANS_PER_LEVEL);
    assertThat(countPlans(1, 0)).isCloseTo(500.0 * 7200, withinPercentage(5));
    assertThat(countPlans(2, surgeStartMillis)).isCloseTo(20_000.0 * 120, withinPercentage(10));
    assertThat(countPlans(2, timeMillis - 60_000)).isCloseTo(20_000.0 * 60, withinPercentage(15));
    assertThat(countPlans(1, surgeStartMillis + 1)).isZero();
  }

  @Test
  void samplesEveryPlanSoonAfterSurge() {
    recordPlans(1, 20_000, 10);
    recordPlans(2, 10, 1800);

    assertThat(meter.listPlans(timeMillis - 10_000))
        .hasSize(101)
        .allMatch(plan -> plan.planCount() == 1);
  }

  @Test
  void keepsHomeFirstAndLastZoneOfLargePlan() {
    meter.recordPlan(700, IntStream.range(0, 1500).toArray());

    assertThat(meter.listPlans(0).getFirst().zones()).hasSize(17).startsWith(700, 0).endsWith(1499);
  }

  @Test
  void restoredSamplePrecedesNewPlans() throws Exception {
    recordPlans(1, 100, 100);
    byte[] saved = ResponseJson.formatResponse(meter.copyLevels());
    TrafficMeter restarted = new TrafficMeter(() -> timeMillis + 1000);
    restarted.recordPlan(2, new int[] {2});

    restarted.restoreLevels(ResponseJson.MAPPER.readValue(saved, SampledPlan[][].class));

    assertThat(restarted.listPlans(0))
        .hasSize(meter.listPlans(0).size() + 1)
        .startsWith(meter.listPlans(0).toArray(SampledPlan[]::new));
  }

  private void recordPlans(int zone, int planRate, int seconds) {
    long startMillis = timeMillis;
    int[] zones = {zone};
    for (long index = 1; index <= (long) planRate * seconds; index++) {
      timeMillis = startMillis + 1000 * index / planRate;
      meter.recordPlan(zone, zones);
    }
  }

  private double countPlans(int zone, long startMillis) {
    return meter.listPlans(startMillis).stream()
        .filter(plan -> plan.zones().contains(zone))
        .mapToDouble(SampledPlan::planCount)
        .sum();
  }
}
