package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.ResponseHandlers;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Withdrawals race with the reads of clearances, while a fault spans many flights' deadlines. */
final class WithdrawalScheduleTest {
  private static final int FLIGHT_COUNT = 120;
  private static final long RUN_MICROS = 60 * SECOND_MICROS;
  private static final long HOUR_MICROS = 3600 * SECOND_MICROS;

  enum Fault {
    ISOLATED_NODES,
    SHARD_OUTAGE,
    SLOW_MINORITY_CLOCK,
    FAST_MINORITY_CLOCK,
    FAST_MAJORITY_CLOCKS,
    SLOW_MAJORITY_CLOCKS,
    LAGGING_POSITIONS
  }

  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final Set<PlanId> clearedIds = new HashSet<>();

  @ParameterizedTest
  @EnumSource
  void noFlightIsBothClearedAndWithdrawn(Fault fault) {
    long stepMicros = fault == Fault.LAGGING_POSITIONS ? HOUR_MICROS : 0;
    script.connectShards();
    List<PlanId> ids =
        IntStream.range(0, FLIGHT_COUNT)
            .mapToObj(index ->
                scheduleFlight(
                    index, 3 * SECOND_MICROS + index * RUN_MICROS / FLIGHT_COUNT, stepMicros))
            .toList();

    script.loop.runFor(5 * SECOND_MICROS);
    injectFault(fault);
    script.loop.runFor(25 * SECOND_MICROS);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.cluster.getMachines().forEach(SimulatedMachine::correctClock);
    script.loop.runFor(RUN_MICROS);

    List<PlanId> withdrawnIds = ids.stream().filter(this::readIsWithdrawn).toList();
    assertThat(withdrawnIds).isNotEmpty();
    assertThat(clearedIds).isNotEmpty().doesNotContainAnyElementsOf(withdrawnIds);
    script.checkPromises();
  }

  private void injectFault(Fault fault) {
    List<SimulatedNode> minority = List.of(script.getNode(0, 0), script.getNode(1, 0));
    List<SimulatedNode> majority =
        script.cluster.getNodes().stream().filter(node -> !minority.contains(node)).toList();
    List<Integer> shardIndexes =
        script.cluster.listGroup(script.getNode(1, 0)).stream()
            .map(SimulatedNode::getIndex)
            .toList();
    long errorMicros = 20 * SECOND_MICROS;
    switch (fault) {
      case ISOLATED_NODES -> script.cluster.getNetwork().setFilter((_, _, _) -> true);
      case SHARD_OUTAGE ->
          script.cluster.getNetwork().setFilter((sender, _, _) -> shardIndexes.contains(sender));
      case SLOW_MINORITY_CLOCK -> minority.forEach(node -> node.setLargeClockError(-errorMicros));
      case FAST_MINORITY_CLOCK -> minority.forEach(node -> node.setLargeClockError(errorMicros));
      case FAST_MAJORITY_CLOCKS -> script.cluster.setClocksAhead(majority, errorMicros);
      case SLOW_MAJORITY_CLOCKS -> script.cluster.setClocksAhead(majority, -errorMicros);
      case LAGGING_POSITIONS -> script.cluster.skipWallTime(HOUR_MICROS);
    }
  }

  /**
   * Files a flight whose deadline comes after {@code delayMicros} and a step of the clocks by
   * {@code stepMicros}. Every other withdrawal also replaces a flight in shard 1.
   */
  private PlanId scheduleFlight(int index, long delayMicros, long stepMicros) {
    long deadlineMicros = script.cluster.getUnixMicros() + delayMicros + stepMicros;
    PlanId id = sendFlight(0, index, deadlineMicros);
    List<PlanId> targets =
        index % 2 == 0 ? List.of(id) : List.of(id, sendFlight(1, index, deadlineMicros));
    Plan withdrawal =
        script
            .createPlan(1, List.of(), targets)
            .withOptions(Plan.Options.DEFAULT.rejectStartedTargets(List.of()));
    SplittableRandom random = script.cluster.getRandom();
    script.loop.scheduleTask(
        delayMicros + random.nextLong(-SECOND_MICROS, SECOND_MICROS),
        () -> script.sendPlan(script.cluster.selectRandomNode(), withdrawal));
    for (long offsetMillis : List.of(-1500L, -500L, -50L, 0L, 50L, 500L, 2000L, 12_000L)) {
      script.loop.scheduleTask(
          delayMicros + offsetMillis * 1000, () -> requestClearance(id, deadlineMicros));
    }
    return id;
  }

  private PlanId sendFlight(int shard, int index, long deadlineMicros) {
    long cell =
        Cells.H3.cellToChildren(Cells.H3.cellToParent(script.getCell(shard), 6), 9).get(index);
    long startNanos = deadlineMicros * 1000 + FlightStarts.CLEARANCE_LEAD.toNanos();
    Window window = new Window(startNanos, startNanos + 600 * Window.NANOS_PER_SECOND);
    Plan flight =
        script.createPlan(1, List.of(new Reservation(CellSet.of(cell), 1, window)), List.of());
    return script.sendPlan(script.getNode(shard, 0), flight).request.encodedPlan().id();
  }

  /** Applies the replica's part of the server's rule, which also waits for the service time. */
  private void requestClearance(PlanId id, long deadlineMicros) {
    ReplicaService replica = new SimulatedService(script.cluster.selectRandomNode().getProcess());
    replica.runQuery(
        new Query.PlanById(id),
        new ReadBound(Positions.ORIGIN, ReadBound.Mode.LATEST),
        ResponseHandlers.createHandler(
            result -> {
              if (result.value().replacedBy() == null
                  && replica.coversAllAttempts(result.through(), deadlineMicros)) {
                clearedIds.add(id);
              }
            },
            _ -> {}));
  }

  private boolean readIsWithdrawn(PlanId id) {
    return script
            .awaitResult(script.sendQuery(script.getNode(0, 0), new Query.PlanById(id)))
            .value()
            .replacedBy()
        != null;
  }
}
