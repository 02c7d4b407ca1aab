package com.nightjar.skyway.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A warm-up ignores failed requests, so nothing else would notice a broken client. */
class WarmUpTrafficTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void getsStatus200ForEveryValidRequestUnlessOverloadIsSimulated(
      boolean isSecure, @TempDir Path directory) throws Exception {
    GeneratedWorkload workload =
        new GeneratedWorkload(new WorkloadConfig(Profile.HOT_HUB, 50, 1, 0));
    List<Plan> plans = workload.streamPlans(Instant.now().getEpochSecond()).toList();
    TemporaryCluster cluster =
        new TemporaryCluster(
            new TemporaryCluster.ResourceConfig(directory.resolve("warm-up"), 1),
            new TemporaryCluster.ClusterConfig(1, 1, isSecure, 2_000),
            new Airspace(workload.getAirspace()));
    WarmUpTraffic traffic = new WarmUpTraffic(cluster.getDirectory(), 1_000);
    long okCount;
    try {
      Deadline deadline = new Deadline(Duration.ofMinutes(1));
      cluster.startAllNodes(deadline);
      traffic.sendPlans(plans.iterator(), deadline);
      okCount = traffic.getOkCount();
      cluster.simulateOverload(true);
      traffic.sendPlans(plans.iterator(), deadline);
    } finally {
      traffic.stopEventLoop();
      cluster.deleteCluster();
    }
    // Four occupancy reads, and one each of a duplicate, a plan, the state and the health.
    assertThat(okCount).isEqualTo(plans.size() + 8);
    assertThat(traffic.getOkCount() - okCount).isBetween(1L, okCount * 2 / 3);
    assertThat(directory).isEmptyDirectory();
  }
}
