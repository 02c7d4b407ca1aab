package com.nightjar.skyway.warmup;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.io.IOException;
import java.security.GeneralSecurityException;
import java.time.Instant;
import java.util.List;

/**
 * A generated workload on a new temporary cluster. It is sent one part after another. A part covers
 * few hubs, so even the first one fills its airspace and has exclusions and cancellations.
 *
 * @param operationCount of all parts together
 */
record Round(
    TemporaryCluster.ClusterConfig config,
    Profile profile,
    int operationCount,
    int maxPlansPerSecond) {
  /** Runs after each part. */
  interface PartListener {
    /** Returns whether to send the next part. */
    boolean handlePart(int sentPartCount, TemporaryCluster cluster)
        throws IOException, InterruptedException;
  }

  static final int PART_COUNT = 12;
  private static final int MAX_RESENT_COUNT = 3_000;
  private static final int WORKLOAD_SECONDS = 30;

  /** Ends early at the deadline. Returns the number of answers with status 200. */
  long runRound(
      TemporaryCluster.ResourceConfig resourceConfig,
      long seed,
      Deadline deadline,
      PartListener listener)
      throws IOException, GeneralSecurityException, InterruptedException {
    Airspace airspace = new Airspace(createWorkload(seed, 0).getAirspace());
    TemporaryCluster cluster = new TemporaryCluster(resourceConfig, config, airspace);
    WarmUpTraffic traffic = new WarmUpTraffic(cluster.getDirectory(), maxPlansPerSecond);
    try {
      cluster.startAllNodes(deadline);
      long baseSeconds = Instant.now().getEpochSecond();
      int sentPartCount = 0;
      do {
        // Part 0 has the incidents, which cold code would be slow to decide. It comes second.
        int partIndex = Math.floorMod(sentPartCount++ - 1, PART_COUNT);
        List<Plan> plans =
            createWorkload(seed, partIndex).streamPlans(baseSeconds, airspace).toList();
        traffic.sendPlans(plans.iterator(), deadline);
        // A surge leaves the compiler no CPU time. A refused resend deprives no plan of its target.
        cluster.simulateOverload(true);
        traffic.sendPlans(plans.stream().limit(MAX_RESENT_COUNT).iterator(), deadline);
        cluster.simulateOverload(false);
      } while (sentPartCount < PART_COUNT
          && deadline.hasTimeLeft()
          && listener.handlePart(sentPartCount, cluster));
      return traffic.getOkCount();
    } finally {
      traffic.stopEventLoop();
      cluster.deleteCluster();
    }
  }

  private GeneratedWorkload createWorkload(long seed, int partIndex) {
    return new GeneratedWorkload(
        new WorkloadConfig(
            profile,
            operationCount / WORKLOAD_SECONDS,
            WORKLOAD_SECONDS,
            seed,
            WorkloadConfig.DEFAULT_REMOTE_SHARE,
            ReferenceNetwork.REGIONS,
            new Part(partIndex, PART_COUNT)));
  }
}
