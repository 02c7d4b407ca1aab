package com.nightjar.skyway.simulator;

import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Runs one seed: faults under load, a repair, in half of the seeds one of the {@link
 * RecoveryScenarios}, and then the checks of progress and of each promise. A {@link
 * LastingFaultRun} follows.
 */
public final class Simulator {
  /** Positions that are further ahead would soon evict the slots of current plans. */
  private static final long MAX_POSITION_LEAD_MICROS = 600_000_000;

  /** One seed in this many changes the layout among its faults. */
  private static final int LAYOUT_SEED_DIVISOR = 4;

  /**
   * The seeds use these shares of reboots in turn. Their count is coprime with the other divisors.
   */
  private static final List<Integer> REBOOT_PERCENTS = List.of(100, 0, 100, 50, 100, 20, 0);

  /** What a passing seed did. Equal configurations give equal results. */
  public record Result(StateSummary summary, long eventCount, Map<String, Long> counters) {}

  private final SimulatedCluster cluster;
  private final History history;
  private final EventLoop loop;

  Simulator(SimulationConfig config) {
    cluster = new SimulatedCluster(config);
    history = new History(cluster);
    loop = cluster.getLoop();
  }

  /** Raises {@link PromiseViolation}, or a replica's own exception, if the seed fails. */
  public static Result runSimulation(SimulationConfig config) {
    Result result = runTransientFaults(config);
    Result lastingResult = new LastingFaultRun(config).runFaults();
    Map<String, Long> counters = new TreeMap<>(result.counters());
    lastingResult.counters().forEach((name, value) -> counters.merge(name, value, Long::sum));
    return new Result(result.summary(), result.eventCount() + lastingResult.eventCount(), counters);
  }

  /** Returns a serving cluster with the seed's share of reboots, new machines and thread counts. */
  static Simulator startRandomCluster(SimulationConfig config) {
    Simulator simulator = new Simulator(config);
    simulator.cluster.setRebootPercent(getRebootPercent(config));
    if (Math.floorMod(config.seed(), 5) == 0) {
      simulator.cluster.getMachines().forEach(SimulatedMachine::enableReplacement);
    }
    for (SimulatedNode node : simulator.cluster.getNodes()) {
      node.setThreadCount(1 + simulator.cluster.getRandom().nextInt(config.partitionsPerShard()));
    }
    simulator.startCluster();
    return simulator;
  }

  private static int getRebootPercent(SimulationConfig config) {
    return REBOOT_PERCENTS.get(Math.floorMod(config.seed(), REBOOT_PERCENTS.size()));
  }

  private static Result runTransientFaults(SimulationConfig config) {
    Simulator simulator = startRandomCluster(config);
    RandomClients clients = new RandomClients(simulator.cluster, simulator.history);
    RandomFaults faults = new RandomFaults(simulator.cluster);
    RecoveryScenarios scenarios =
        new RecoveryScenarios(simulator.cluster, simulator::requireVerdicts);
    clients.sendOperations();
    RandomLayoutChanges layouts = new RandomLayoutChanges(simulator.cluster, simulator.history);
    if (config.seed() % LAYOUT_SEED_DIVISOR == 1) {
      layouts.startChanges();
    }
    faults.scheduleFault();
    simulator.loop.runFor(config.faultMicros());
    faults.repairAllFaults();
    layouts.finishChanges();
    if (simulator.cluster.getGenerations().size() > 1) {
      scenarios = new RecoveryScenarios(simulator.cluster, simulator::requireVerdicts);
    }
    boolean hasRandomScenario = simulator.cluster.getRandom().nextBoolean();
    if (hasRandomScenario || getRebootPercent(config) == 0) {
      faults.waitForEndOfStalls();
      simulator.startCluster();
      simulator.requireVerdicts();
      if (hasRandomScenario) {
        scenarios.runRandomScenario();
      } else {
        scenarios.restartMajorityWithinOneBoot();
      }
    }
    clients.stopClients();
    return simulator.finishSimulation();
  }

  SimulatedCluster getCluster() {
    return cluster;
  }

  History getHistory() {
    return history;
  }

  void startCluster() {
    cluster.startAllNodes(SimulatedCluster.PROGRESS_TIMEOUT_MICROS);
  }

  /**
   * Requires a verdict through every node and the same listing from each, then checks the history.
   */
  Result finishSimulation() {
    startCluster();
    requireVerdicts();
    history.abandonOpenRequests();
    long pendingPosition = waitForPendingPlans();
    long session =
        history.getSubmissions().stream()
            .mapToLong(exchange -> exchange.result == null ? 0 : exchange.result.session())
            .reduce(pendingPosition, Math::max);
    requireOnEachNode(
        "its state", node -> history.runQuery(node, new Query.State(), session), _ -> true);
    // Reading last makes this listing cover every position that an earlier read reflects.
    long latest =
        history.getReads().stream()
            .mapToLong(read -> read.result == null ? 0 : read.result.through())
            .max()
            .orElseThrow();
    List<DecidedPlan> listing = new ArrayList<>();
    ReadResult<PlanPage> page = null;
    while (page == null || page.value().completeThrough() < page.through()) {
      Query.Listing query =
          new Query.Listing(
              page == null ? Positions.ORIGIN : page.value().completeThrough(), Integer.MAX_VALUE);
      page =
          requireOnEachNode("its listing", node -> history.runQuery(node, query, latest), _ -> true)
              .stream()
              .max(Comparator.comparingLong(ReadResult::through))
              .orElseThrow();
      page.value().records().forEach(record -> listing.add(record.decided()));
    }
    long leadMicros = Positions.getMicros(page.through()) - cluster.getUnixMicros();
    if (leadMicros > MAX_POSITION_LEAD_MICROS) {
      throw new PromiseViolation(
          Violation.NO_PROGRESS, "positions are %d us ahead of the true time", leadMicros);
    }
    Airspace airspace = cluster.getAirspace().getAirspace();
    HistoryAdapter.verifyHistory(history, airspace, listing);
    new ValidationChecker(history, airspace, listing).checkSubmissions();
    new QueryChecker(history, airspace, listing).checkQueries();
    return createResult(listing);
  }

  private void requireVerdicts() {
    RandomPlans plans = new RandomPlans(cluster);
    long nowSeconds = cluster.getUnixMicros() / 1_000_000;
    // A probe in a random cell must not occupy the slot that scripted tests book.
    long startSeconds = nowSeconds + (cluster.getConfig().faultMicros() == 0 ? 86_400 : 600);
    Window window = Window.ofSeconds(startSeconds, startSeconds + 1);
    requireOnEachNode(
        "a verdict", node -> submitProbe(node, plans, window), answer -> answer.verdict() != null);
  }

  /**
   * Waits until the plans that a read has found pending are so no longer, and returns their highest
   * position. One that is stamped ahead would otherwise lie above the final listing.
   */
  private long waitForPendingPlans() {
    List<Query.PlanById> queries =
        history.getReads().stream()
            .filter(read ->
                read.result != null
                    && read.result.value() instanceof PlanState state
                    && state.isPending())
            .map(read -> (Query.PlanById) read.request)
            .toList();
    long position = Positions.ORIGIN;
    for (Query.PlanById query : queries) {
      for (ReadResult<PlanState> result :
          requireOnEachNode(
              "the verdict of " + query.id(),
              node -> history.runQuery(node, query, Positions.ORIGIN),
              read -> !read.value().isPending())) {
        DecidedPlan plan = result.value().decided();
        position = Math.max(position, plan == null ? Positions.ORIGIN : plan.position());
      }
    }
    return position;
  }

  private History.Exchange<Submission, Acknowledgement> submitProbe(
      SimulatedNode node, RandomPlans plans, Window window) {
    Reservation reservation = new Reservation(plans.createCells(node.getIndex()), 1, window);
    Plan probe =
        new Plan(
            "probe",
            "node-" + node.getIndex(),
            1,
            Noise.UNSTATED,
            false,
            List.of(reservation),
            List.of(),
            List.of());
    return history.submitPlan(node, probe, Positions.ORIGIN, 2000, _ -> {});
  }

  /**
   * Repeats a request on each running node until its result is accepted, and returns the results.
   */
  private <T> List<T> requireOnEachNode(
      String description,
      Function<SimulatedNode, History.Exchange<?, T>> sendRequest,
      Predicate<T> isAccepted) {
    return requireOnNodes(
        cluster.getNodes().stream().filter(node -> node.getProcess() != null).toList(),
        description,
        sendRequest,
        isAccepted);
  }

  <T> List<T> requireOnNodes(
      List<SimulatedNode> requiredNodes,
      String description,
      Function<SimulatedNode, History.Exchange<?, T>> sendRequest,
      Predicate<T> isAccepted) {
    long deadlineMicros = loop.getNowMicros() + SimulatedCluster.PROGRESS_TIMEOUT_MICROS;
    List<T> results = new ArrayList<>();
    List<SimulatedNode> nodes = requiredNodes;
    while (!nodes.isEmpty()) {
      long handoverCount = cluster.getHandoverCount();
      List<History.Exchange<?, T>> exchanges = nodes.stream().map(sendRequest).toList();
      // A deleted generation answers none of its open requests.
      loop.runUntil(
          () ->
              exchanges.stream().allMatch(History.Exchange::isAnswered)
                  || cluster.getHandoverCount() > handoverCount,
          deadlineMicros - loop.getNowMicros());
      List<SimulatedNode> failedNodes = new ArrayList<>();
      for (int index = 0; index < nodes.size(); index++) {
        T result = exchanges.get(index).result;
        if (result != null && isAccepted.test(result)) {
          results.add(result);
        } else if (loop.getNowMicros() < deadlineMicros) {
          failedNodes.add(nodes.get(index));
        } else {
          throw new PromiseViolation(
              Violation.NO_PROGRESS,
              "node %d did not give %s (%s):%s",
              nodes.get(index).getIndex(),
              description,
              String.valueOf(exchanges.get(index).error),
              cluster.describeNodes());
        }
      }
      // A layout change may have removed a machine meanwhile.
      failedNodes.removeIf(node -> node.getMachine().getNodes().isEmpty());
      nodes = failedNodes;
      loop.runFor(nodes.isEmpty() ? 0 : 200_000);
    }
    return results;
  }

  private Result createResult(List<DecidedPlan> listing) {
    StateSummary summary = StateSummary.EMPTY;
    for (DecidedPlan plan : listing) {
      summary = summary.addPlan(plan, plan.plan().decodePlan().replaces());
    }
    Map<String, Long> counters = new TreeMap<>();
    for (SimulatedNode node : cluster.getNodes()) {
      Objects.requireNonNull(node.getProcess())
          .getStatus()
          .counters()
          .forEach((name, value) -> counters.merge(name, value, Long::sum));
    }
    counters.put("started_layout_changes", cluster.getGenerations().size() - 1L);
    counters.put("finished_layout_changes", cluster.getHandoverCount());
    return new Result(summary, loop.getEventCount(), counters);
  }
}
