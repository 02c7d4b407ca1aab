package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.sharding.ShardBalancer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;

/** Balances shards by the traffic in a workload file. */
public final class SampleBalancer {
  /** About 200,000 deliveries. */
  private static final double SAMPLE_BYTES = 200e6;

  private SampleBalancer() {}

  /** Reads operations from all of {@code file}, because the demand moves during a workload. */
  public static ShardBalancer readSample(Path file, Airspace airspace) throws IOException {
    ShardBalancer balancer = new ShardBalancer(airspace);
    double selectedShare = SAMPLE_BYTES / (double) Files.size(file);
    SplittableRandom random = new SplittableRandom(1);
    WorkloadFiles.visitOperations(
        file,
        airspace.getConfig(),
        line -> random.nextDouble() < selectedShare && !line.isBlank(),
        operation -> {
          if (operation instanceof Operation.Submit submit
              && submit.plan().findEnclosingWindow() != null) {
            PlanId id = PlanCodec.encodePlan(submit.plan(), airspace).id();
            balancer.addPlan(submit.atMicros() / 1000, submit.region(), id, submit.plan());
          }
        });
    return balancer;
  }
}
