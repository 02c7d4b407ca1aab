package com.nightjar.skyway.bench.workload;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Zones;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Balances shards by the traffic in a workload file. */
public final class SampleBalancer {
  private static final int MAX_OPERATION_COUNT = 200_000;

  private SampleBalancer() {}

  /** Reads the first operations of {@code file}. Each plan's weight is split among its zones. */
  public static ShardMap createShardMap(Path file, Airspace airspace, int shardCount)
      throws IOException {
    Map<Integer, Double> weightByZone = new HashMap<>();
    int maxOperationCount = shardCount == 1 ? 0 : MAX_OPERATION_COUNT;
    try (Workload workload = WorkloadFiles.openOperations(file, airspace.getConfig())) {
      for (int index = 0; index < maxOperationCount; index++) {
        Operation operation = workload.readOperation();
        if (operation == null) {
          break;
        }
        if (operation instanceof Operation.Submit submit
            && submit.plan().findEnclosingWindow() != null) {
          addPlanWeight(submit.plan(), airspace, weightByZone);
        }
      }
    }
    return ShardMap.createBalanced(shardCount, airspace, weightByZone);
  }

  private static void addPlanWeight(Plan plan, Airspace airspace, Map<Integer, Double> weights) {
    PlanId id = PlanCodec.encodePlan(plan, airspace).id();
    int[] zones = Zones.listPlanZones(id, plan, List.of(), airspace);
    for (int zone : zones) {
      weights.merge(zone, 1.0 / zones.length, Double::sum);
    }
  }
}
