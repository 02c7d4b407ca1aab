package com.nightjar.skyway.simulator;

import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.SplittableRandom;

/**
 * Makes a majority of the clocks wrong by minutes, and checks validation after their correction.
 */
final class MajorityClockErrors {
  private static final long SECOND_MICROS = 1_000_000;
  private static final long MINUTE_MICROS = 60 * SECOND_MICROS;

  /** The service time follows after 10 s, but may first complete an earlier step. */
  private static final long MAX_SETTLING_MICROS = 20 * SECOND_MICROS;

  private static final long MAX_FOLLOWED_MICROS = 10 * MINUTE_MICROS;

  /** The most that a session may lead the position clock. */
  private static final long MAX_SKEW_MICROS = 5 * SECOND_MICROS;

  /** The ends of valid flights, from just above the checker's tolerance to the booking horizon. */
  private static final List<Long> VALID_END_OFFSETS_SECONDS =
      List.of(20L, 100L, 1000L, 30 * 86_400L - 20);

  private final SimulatedCluster cluster;
  private final EventLoop loop;
  private final SplittableRandom random;
  private final ProbePlans probes;

  MajorityClockErrors(SimulatedCluster cluster, ProbePlans probes) {
    this.cluster = cluster;
    this.probes = probes;
    loop = cluster.getLoop();
    random = cluster.getRandom();
  }

  /**
   * Moves most clocks of one group, or of all, by 0.5 to 32 minutes in either direction. It returns
   * shortly before or after the service time follows them.
   */
  void injectError() {
    long minErrorMicros = MINUTE_MICROS / 2 << random.nextInt(6);
    long errorMicros = random.nextLong(minErrorMicros, 2 * minErrorMicros);
    int regionCount = cluster.getTopology().regions().size();
    List<Integer> regions =
        random
            .ints(0, regionCount)
            .distinct()
            .limit(random.nextInt(regionCount / 2, regionCount) + 1)
            .boxed()
            .toList();
    List<SimulatedNode> nodes =
        random.nextBoolean()
            ? cluster.getNodes()
            : cluster
                .getGeneration()
                .listGroup(random.nextInt(cluster.getTopology().getShardCount()));
    cluster.setClocksAhead(
        nodes.stream()
            .filter(node -> regions.contains(cluster.getTopology().getRegion(node.getIndex())))
            .toList(),
        random.nextInt(3) == 0 ? -errorMicros : errorMicros);
    loop.runFor(random.nextLong(6 * SECOND_MICROS, 13 * SECOND_MICROS));
  }

  /** Corrects the clocks that could move the service time beyond the window of a probe. */
  void correctErrorsOfHours() {
    if (cluster.hasMajorityClockError()) {
      cluster.getMachines().stream()
          .filter(machine -> Math.abs(machine.getClockErrorMicros()) > 45 * MINUTE_MICROS)
          .forEach(machine -> machine.setLargeClockError(0));
    }
  }

  /** Corrects all clocks. {@link ValidationChecker} judges every later 400 by the true time. */
  void correctClocks() {
    cluster.getMachines().forEach(SimulatedMachine::correctClock);
    cluster.requireProgress(
        "all nodes to vote",
        SimulatedCluster.PROGRESS_TIMEOUT_MICROS,
        () -> cluster.getNodes().stream().allMatch(SimulatedNode::isVoting));
    waitForServiceTime(cluster.listAllNodes());
    cluster.clearMajorityClockError();
  }

  /**
   * Corrects the clocks of {@code nodes} if they keep the shards further apart than one follows
   * another, and returns whether it did. The README states that limit.
   */
  boolean correctDistantShards(List<SimulatedNode> nodes) {
    LongSummaryStatistics clocks =
        listVoterRegistries(nodes).stream()
            .mapToLong(StatusRegistry::getClockMicros)
            .summaryStatistics();
    if (!cluster.hasMajorityClockError()
        || clocks.getMax() - clocks.getMin() <= MAX_FOLLOWED_MICROS) {
      return false;
    }
    nodes.forEach(node -> node.getMachine().correctClock());
    waitForServiceTime(nodes);
    return true;
  }

  /** Files flights that a remaining error would make invalid, and requires 400 for an ended one. */
  void checkValidation() {
    for (int metro = 0; metro < SmallAirspace.METRO_COUNT; metro++) {
      CellSet cells = CellSet.of(cluster.getAirspace().getCell(metro, 0));
      VALID_END_OFFSETS_SECONDS.forEach(
          offsetSeconds -> probes.submitFlight(cluster.selectRandomNode(), cells, offsetSeconds));
      requireRefusal(cells);
    }
    loop.runFor(SECOND_MICROS);
  }

  /** Returns after {@link #MAX_SETTLING_MICROS} even if a service time is still wrong. */
  private void waitForServiceTime(List<SimulatedNode> nodes) {
    loop.runFor(SECOND_MICROS);
    loop.runUntil(
        () ->
            listVoterRegistries(nodes).stream()
                .map(registry -> registry.getReport().replication().serviceMicros())
                .allMatch(micros -> Math.abs(micros - cluster.getUnixMicros()) < MAX_SKEW_MICROS),
        MAX_SETTLING_MICROS);
  }

  private static List<StatusRegistry> listVoterRegistries(List<SimulatedNode> nodes) {
    return nodes.stream()
        .filter(SimulatedNode::isVoting)
        .map(node -> Objects.requireNonNull(node.getProcess()).getRegistry())
        .toList();
  }

  private void requireRefusal(CellSet cells) {
    long deadlineMicros = loop.getNowMicros() + SimulatedCluster.PROGRESS_TIMEOUT_MICROS;
    while (true) {
      History.Exchange<?, ?> exchange = probes.submitFlight(cluster.selectRandomNode(), cells, -20);
      loop.runUntil(exchange::isAnswered, 15 * SECOND_MICROS);
      if (exchange.error != null && exchange.error.getCode() == ErrorCode.INVALID_REQUEST) {
        return;
      }
      PromiseViolation.requirePromise(
          exchange.result == null && loop.getNowMicros() < deadlineMicros,
          Violation.WRONG_VALIDATION,
          "a flight that ended 20 s ago got %s, expected 400",
          String.valueOf(exchange.result == null ? exchange.error : exchange.result));
      loop.runFor(SECOND_MICROS / 5);
    }
  }
}
