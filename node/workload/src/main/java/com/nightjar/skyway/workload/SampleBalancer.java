package com.nightjar.skyway.workload;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.sharding.ShardBalancer;
import java.io.IOException;
import java.nio.file.Path;

/** Balances shards by the traffic in a workload file. */
public final class SampleBalancer {
  private static final int MAX_OPERATION_COUNT = 200_000;

  private SampleBalancer() {}

  /** Reads the first operations of {@code file}. */
  public static ShardBalancer readSample(Path file, Airspace airspace) throws IOException {
    ShardBalancer balancer = new ShardBalancer(airspace);

    try (Workload workload = WorkloadFiles.openOperations(file, airspace.getConfig())) {
      for (int index = 0; index < MAX_OPERATION_COUNT; index++) {
        Operation operation = workload.readOperation();
        if (operation == null) {
          break;
        }
        if (operation instanceof Operation.Submit submit
            && submit.plan().findEnclosingWindow() != null) {
          balancer.addPlan(PlanCodec.encodePlan(submit.plan(), airspace).id(), submit.plan());
        }
      }
    }
    return balancer;
  }
}
