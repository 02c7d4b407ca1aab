package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/** One client for each region, which files, resends and reads at random. */
final class RandomClients {
  private static final int MAX_ATTEMPT_COUNT = 4;

  private final SimulatedCluster cluster;
  private final History history;
  private final SplittableRandom random;
  private final RandomPlans plans;
  private final long[] sessionByClient;
  private final List<PlanId> acknowledgedIds = new ArrayList<>();
  private final Map<PlanId, Long> sessionById = new HashMap<>();
  private final List<Plan> sentPlans = new ArrayList<>();
  private final boolean hasFutureSessions;
  private final @Nullable RandomChanges changes;
  private boolean isStopped;

  RandomClients(SimulatedCluster cluster, History history) {
    this.cluster = cluster;
    this.history = history;
    random = cluster.getRandom();
    plans = new RandomPlans(cluster);
    hasFutureSessions = random.nextInt(6) == 0;
    changes = random.nextBoolean() ? new RandomChanges(cluster, plans) : null;
    sessionByClient = new long[cluster.getConfig().regionCount()];
  }

  /** Sends a burst of operations, and schedules the next until {@link #stopClients}. */
  void sendOperations() {
    if (isStopped) {
      return;
    }
    for (int count = random.nextInt(8) == 0 ? 12 : 1; count > 0; count--) {
      int client = random.nextInt(sessionByClient.length);
      int kind = random.nextInt(100);
      if (kind >= 94 && changes != null) {
        sendChange(client, changes);
      } else if (kind < 20) {
        sendRead(client);
      } else if (kind < 25 && !sentPlans.isEmpty()) {
        sendPlan(
            client, sentPlans.get(random.nextInt(sentPlans.size())), cluster.selectRandomNode(), 1);
      } else if (kind < 27 && hasFutureSessions) {
        long session =
            Positions.createPosition(cluster.getUnixMicros() + random.nextLong(7_000_000), 0);
        history.submitPlan(
            selectLocalNode(client), plans.createPlan(client, List.of()), session, 2000, _ -> {});
      } else {
        Plan plan = plans.createPlan(client, acknowledgedIds);
        sentPlans.add(plan);
        sendPlan(client, plan, selectLocalNode(client), 1);
        if (kind < 35) {
          sendPlan(client, plan, cluster.selectRandomNode(), 1);
        }
      }
    }
    cluster.getLoop().scheduleTask(random.nextLong(100_000), this::sendOperations);
  }

  void stopClients() {
    isStopped = true;
  }

  private void sendPlan(int client, Plan plan, SimulatedNode node, int attemptNumber) {
    long session = sessionByClient[client];
    for (PlanId target : plan.replaces()) {
      session = Math.max(session, sessionById.getOrDefault(target, Positions.ORIGIN));
    }
    history.submitPlan(
        node,
        plan,
        session,
        random.nextInt(4) == 0 ? 0 : 2000,
        exchange -> {
          Acknowledgement acknowledgement = exchange.result;
          if (acknowledgement != null) {
            sessionByClient[client] = Math.max(sessionByClient[client], acknowledgement.session());
            if (!acknowledgement.id().isChange()
                && sessionById.putIfAbsent(acknowledgement.id(), acknowledgement.session())
                    == null) {
              acknowledgedIds.add(acknowledgement.id());
            }
          } else if (attemptNumber < MAX_ATTEMPT_COUNT && !isStopped && random.nextBoolean()) {
            sendPlan(client, plan, cluster.selectRandomNode(), attemptNumber + 1);
          }
        });
  }

  /**
   * Checks a change, or files it, at times with a copy or a conflicting change of the same base
   * version.
   */
  private void sendChange(int client, RandomChanges source) {
    SimulatedNode node = cluster.selectRandomNode();
    long baseVersion = history.readConfiguration(node).getVersion();
    Plan change = source.createChange(client, baseVersion);
    EncodedPlan encoded = PlanCodec.encodePlan(change, cluster.getAirspace().getAirspace());
    int choice = random.nextInt(7);
    if (choice < 2) {
      Query<?> query =
          choice == 0 && change.options().change() instanceof ConfigurationChange(_, RuleEdit _)
              ? new Query.Violations(encoded)
              : new Query.DryRun(encoded);
      history.runQuery(node, query, sessionByClient[client]);
      return;
    }
    sentPlans.add(change);
    sendPlan(client, change, node, 1);
    if (choice < 4) {
      sendPlan(
          client,
          choice == 2 ? change : source.createChange(client, baseVersion),
          cluster.selectRandomNode(),
          1);
    }
  }

  private void sendRead(int client) {
    Query<?> query =
        switch (random.nextInt(10)) {
          case 0 -> new Query.State();
          case 1 ->
              new Query.Listing(
                  random.nextBoolean()
                      ? Positions.ORIGIN
                      : sessionByClient[random.nextInt(sessionByClient.length)],
                  random.nextInt(1, 200));
          case 2 ->
              new Query.DryRun(
                  PlanCodec.encodePlan(
                      plans.createPlan(client, acknowledgedIds),
                      cluster.getAirspace().getAirspace()));
          case 3 ->
              acknowledgedIds.isEmpty()
                  ? new Query.State()
                  : new Query.PlanById(
                      acknowledgedIds.get(
                          Math.max(0, acknowledgedIds.size() - random.nextInt(1, 10))));
          case 4, 5 ->
              sentPlans.isEmpty()
                  ? new Query.State()
                  : new Query.PlanById(
                      PlanCodec.encodePlan(selectRecentPlan(), cluster.getAirspace().getAirspace())
                          .id());
          case 6 ->
              sentPlans.isEmpty()
                  ? new Query.State()
                  : new Query.Listing(
                      random.nextBoolean()
                          ? new PlanFilter.ByLabel("operator", selectRecentPlan().reference())
                          : new PlanFilter.InArea(plans.createCells(client), plans.createWindow(8)),
                      Positions.ORIGIN,
                      Long.MAX_VALUE,
                      100);
          case 7 ->
              new Query.ActivePlans(
                  plans.createCells(client), createReadWindow(), AreaSelection.CELLS);
          default -> new Query.Occupancy(plans.createCells(client), createReadWindow());
        };
    if (query instanceof Query.PlanById(PlanId id) && id.hashLow() % 3 == 0) {
      query = new Query.StoredPlan(id);
    }
    history.runQuery(
        cluster.selectRandomNode(),
        query,
        new ReadBound(
            random.nextBoolean() ? sessionByClient[client] : Positions.ORIGIN,
            random.nextInt(4) == 0 ? ReadBound.Mode.LATEST : ReadBound.Mode.AT_LEAST));
  }

  /** Returns a window that is sometimes so long that the read runs in slices. */
  private Window createReadWindow() {
    Window window = plans.createWindow(8);
    return random.nextBoolean()
        ? window
        : Window.ofSeconds(window.getStartSeconds(), window.getEndSeconds() + 86_400);
  }

  /** Picks a plan that is often still in flight, and may never be saved. */
  private Plan selectRecentPlan() {
    return sentPlans.get(Math.max(0, sentPlans.size() - random.nextInt(1, 10)));
  }

  private SimulatedNode selectLocalNode(int region) {
    Topology topology = cluster.getTopology();
    int shard = random.nextInt(topology.getShardCount());
    return cluster.getNodes().get(topology.getNodeIndex(shard, region % topology.regions().size()));
  }
}
