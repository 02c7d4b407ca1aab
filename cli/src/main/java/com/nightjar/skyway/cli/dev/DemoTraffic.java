package com.nightjar.skyway.cli.dev;

import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.io.PrintWriter;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;

/** Sends the plans of a light rush, so that the console has traffic to show. */
final class DemoTraffic {
  static final WorkloadConfig WORKLOAD = new WorkloadConfig(Profile.LOCAL_RUSH, 200, 120, 1);

  private static final int PLANS_PER_REPORT = 5 * WORKLOAD.ratePerSecond();

  private DemoTraffic() {}

  /** Sends the plans to the regions in turn, and prints their outcomes every 5 seconds. */
  static void sendTraffic(ClusterDirectory cluster, PrintWriter output)
      throws InterruptedException {
    output.printf(
        "%nRunning traffic: %d plans a second for about %d s%n",
        WORKLOAD.ratePerSecond(), WORKLOAD.durationSeconds());
    Airspace airspace = cluster.getAirspace();
    long baseSeconds =
        airspace.getSlotStartSeconds(airspace.getStartSlot(Instant.now().getEpochSecond()));
    Iterator<List<Plan>> batches =
        new GeneratedWorkload(WORKLOAD)
            .streamPlans(baseSeconds, airspace)
            .gather(Gatherers.windowFixed(PLANS_PER_REPORT))
            .iterator();
    List<SkywayClient> clients = new ArrayList<>();
    try {
      for (Topology.Node node : cluster.getTopology().nodes()) {
        if (node.shard() == 0) {
          clients.add(
              SkywayClient.connect(
                  ClientConfig.of(List.of(ClientConfig.createEndpoint(node, false)))));
        }
      }
      while (batches.hasNext()) {
        output.printf("  %s%n", sendPlans(batches.next(), clients));
      }
    } finally {
      clients.forEach(SkywayClient::close);
    }
  }

  /** Returns the number of plans with each status, or {@code failed}. */
  private static Map<String, Long> sendPlans(List<Plan> plans, List<SkywayClient> clients)
      throws InterruptedException {
    Map<PlanId, CompletableFuture<String>> outcomeById = new HashMap<>();
    for (Plan plan : plans) {
      Thread.sleep(1000 / WORKLOAD.ratePerSecond());
      SkywayClient client = clients.get(outcomeById.size() % clients.size());
      // A replacement is refused until its targets are saved.
      plan.replaces().stream()
          .map(outcomeById::get)
          .filter(Objects::nonNull)
          .forEach(CompletableFuture::join);
      clients.forEach(other -> client.getSession().advanceToken(other.getSession().getToken()));
      outcomeById.put(
          client.computePlanId(plan),
          client
              .submitPlanAsync(plan)
              .handle((answer, error) -> error == null ? answer.status().getApiName() : "failed"));
    }
    return outcomeById.values().stream()
        .collect(
            Collectors.groupingBy(CompletableFuture::join, TreeMap::new, Collectors.counting()));
  }
}
