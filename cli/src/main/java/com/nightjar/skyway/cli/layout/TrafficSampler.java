package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.sharding.ShardBalancer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Samples a running cluster's recent plans, in pages that are spread evenly over time. */
final class TrafficSampler {
  private static final Duration PERIOD = Duration.ofDays(7);
  private static final int PAGE_COUNT = 50;
  private static final int PAGE_SIZE = 1000;

  private TrafficSampler() {}

  static ShardBalancer sampleTraffic(SkywayClient client, Airspace airspace, long archivedThrough) {
    ShardBalancer balancer = new ShardBalancer(airspace);
    long endMicros =
        parseMicros(client.readJson("/v1/state", StateAnswer.class).appliedSet().through());
    long startMicros = Math.max(0, endMicros - TimeUnit.MICROSECONDS.convert(PERIOD));
    for (int remainingCount = PAGE_COUNT;
        remainingCount > 0 && startMicros < endMicros;
        remainingCount--) {
      String after =
          Positions.formatPosition(
              client
                  .getCluster()
                  .skipLostRanges(
                      Math.max(archivedThrough, Positions.createPosition(startMicros, 0))));
      List<ListedPlan> plans = client.listPlans(after, PAGE_SIZE, true).plans();
      if (plans.isEmpty()) {
        break;
      }
      plans.forEach(plan ->
          balancer.addPlan(
              parseMicros(plan.position()) / 1000,
              null,
              plan.id(),
              Objects.requireNonNull(plan.plan())));
      long pageEndMicros = parseMicros(plans.getLast().position()) + 1;
      startMicros = pageEndMicros + (endMicros - pageEndMicros) / remainingCount;
    }
    return balancer;
  }

  private static long parseMicros(String position) {
    return Positions.getMicros(Positions.parsePosition("position", position));
  }
}
