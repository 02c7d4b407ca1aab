package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static com.nightjar.skyway.simulator.ScriptedCluster.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** One node of shard 0 has a smaller heap than all others. */
final class MemoryScheduleTest {
  private static final long DAY_SECONDS = 86_400;
  private static final long BURST_LIMIT_BYTES = 2 << 20;

  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final SimulatedNode node = script.getNode(0, 0);
  private final SimulatedNode smallNode = script.getNode(0, 2);
  private final long cell = script.getCell(0);
  private final Plan flight = script.createFlight(1, cell);
  private final Acknowledgement flightAnswer = script.submitPlan(node, flight);

  @Test
  void refusesReservationsInFullShardAtEveryNode() {
    limitIndexToPercent(97);
    long otherCell = script.getCell(1);
    boolean[] homeShards = new boolean[2];

    for (SimulatedNode other : script.cluster.getNodes()) {
      assertRefused(other, script.createFlight(1, cell));
      assertThat(script.submitPlan(other, script.createFlight(1, otherCell)).verdict()).isNotNull();
      for (Plan plan :
          List.of(createSharedFlight(cell, otherCell), createSharedFlight(otherCell, cell))) {
        int homeZone = assertRefused(other, plan).getHomeZone();
        homeShards[script.cluster.getAirspace().getShardMap().getShard(homeZone)] = true;
      }
    }

    assertThat(homeShards).containsOnly(true);
    assertThat(getStatus(node).counters().get("memory_refusals")).isPositive();
    checkPromises();
  }

  @Test
  void servesReadsDuplicatesAndReservePlansWhenFull() {
    limitIndexToPercent(97);
    List<Constraint> freeze = List.of(new Constraint.Freeze(WINDOW, CellSet.of(cell)));

    assertThat(getStatus(node).memory().level()).isEqualTo(MemoryLevel.FULL);
    assertThat(script.submitPlan(smallNode, flight)).isEqualTo(flightAnswer);
    assertThat(
            script
                .awaitResult(
                    script.sendQuery(smallNode, new Query.Occupancy(CellSet.of(cell), WINDOW)))
                .value()
                .entries())
        .isNotEmpty();
    for (Plan plan :
        List.of(
            script.createCancellation(flightAnswer.id()),
            new Plan("authority", "a", 1, Noise.SILENT, false, List.of(), freeze, List.of()),
            new Plan(
                "authority",
                "b",
                1,
                Noise.SILENT,
                true,
                flight.reservations(),
                List.of(),
                List.of()))) {
      assertThat(script.awaitStatus(script.sendPlan(node, plan))).isEqualTo(Status.ADMITTED);
    }
    checkPromises();
  }

  @Test
  void refusesCancellationsOnceReserveIsUsed() {
    limitIndexToPercent(90);

    assertRefused(node, script.createCancellation(flightAnswer.id()));
    assertThat(script.submitPlan(node, flight)).isEqualTo(flightAnswer);
    checkPromises();
  }

  @Test
  void acceptsPlansAfterRestartWithLargerHeap() {
    limitIndexToPercent(97);
    Plan plan = script.createFlight(1, cell);
    assertRefused(node, plan);

    limitIndexToPercent(1000);
    script.loop.runFor(10 * SECOND_MICROS);

    assertThat(script.awaitStatus(script.sendPlan(node, plan))).isEqualTo(Status.ADMITTED);
    checkPromises();
  }

  @Test
  void refusesReservationsAtPeerThatHasJustRestarted() {
    limitIndexToPercent(97);

    for (int restart = 0; restart < 5; restart++) {
      node.crashNode();
      script.loop.runFor(1_230_000);
      script.cluster.startAllNodes(5 * SECOND_MICROS);
      assertThat(getStatus(node).memory().level()).isEqualTo(MemoryLevel.FULL);
    }
  }

  @Test
  void acceptsPlansAfterFullNodeStops() {
    limitIndexToPercent(97);
    smallNode.crashNode();
    script.loop.runFor(8 * SECOND_MICROS);
    assertRefused(node, script.createFlight(1, cell));

    script.loop.runFor(3 * SECOND_MICROS);

    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(1, cell))))
        .isEqualTo(Status.ADMITTED);
  }

  @Test
  void refusesReservationsBehindBrokenLinkUntilFullNodeStops() {
    limitIndexToPercent(97);
    Set<Integer> link = Set.of(node.getIndex(), smallNode.getIndex());
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, _) -> link.contains(sender) && link.contains(receiver));
    script.loop.runFor(15 * SECOND_MICROS);

    assertRefused(node, script.createFlight(1, cell));

    smallNode.crashNode();
    script.loop.runFor(11 * SECOND_MICROS);
    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(1, cell))))
        .isEqualTo(Status.ADMITTED);
  }

  @Test
  void keepsIndexNearLimitInBurstOfLargePlans() {
    script.cluster.getNodes().forEach(other -> restartWithLimit(other, BURST_LIMIT_BYTES));

    for (int index = 0; index < 1500; index++) {
      script.sendPlan(script.getNode(0, index % 3), createRecurringBooking(index, List.of()));
    }
    script.loop.runFor(5 * SECOND_MICROS);

    assertThat(getStatus(smallNode).engine().livePlanCount()).isGreaterThan(3);
    assertThat(getStatus(smallNode).engine().indexBytes()).isLessThan(BURST_LIMIT_BYTES);
  }

  /** The plans are stamped ahead, so the small node indexes none before the last is sent. */
  @Test
  void countsLargePlansOfLargerNodeBeforeTheyAreIndexed() {
    restartWithLimit(smallNode, BURST_LIMIT_BYTES);
    long session =
        Positions.createPosition(script.cluster.getUnixMicros() + 3 * SECOND_MICROS / 2, 0);

    for (int index = 0; index < 100; index++) {
      script
          .simulator
          .getHistory()
          .submitPlan(node, createRecurringBooking(index, List.of()), session, 10_000, _ -> {});
      script.loop.runFor(10_000);
    }

    assertRefused(node, createRecurringBooking(0, List.of()));
  }

  @Test
  void countsFootprintsOfDeferredPlans() {
    script.connectShards();
    script.cluster.getNetwork().setFilter((_, _, category) -> category == MessageCategory.WORKER);
    for (int shard = 0; shard < 2; shard++) {
      script.sendPlan(script.getNode(shard, 0), script.createFlight(1, cell, script.getCell(1)));
    }
    script.loop.runFor(SECOND_MICROS);
    List<Reservation> contested = flight.reservations();

    // Each holds 600 buckets, but has only about 6 KB.
    for (int index = 0; index < 400; index++) {
      script.sendPlan(node, createRecurringBooking(index, contested));
      script.loop.runFor(20_000);
    }

    assertThat(script.awaitError(script.sendPlan(node, createRecurringBooking(0, contested))))
        .isEqualTo(ErrorCode.OVERLOADED);
    Plan dependent = createRecurringBooking(0, contested);
    for (Plan other :
        List.of(
            new Plan("other", "flight", 2, Noise.SILENT, false, contested, List.of(), List.of()),
            new Plan(
                "other",
                "booking",
                2,
                Noise.SILENT,
                false,
                dependent.reservations(),
                List.of(),
                List.of()))) {
      assertThat(
              script
                  .awaitResult(
                      script
                          .simulator
                          .getHistory()
                          .submitPlan(node, other, Positions.ORIGIN, 0, _ -> {}))
                  .verdict())
          .isNull();
    }
    Plan independent =
        script.createPlan(1, List.of(new Reservation(CellSet.of(cell), 0b10, WINDOW)), List.of());
    assertThat(script.awaitStatus(script.sendPlan(node, independent))).isEqualTo(Status.ADMITTED);
  }

  /** Reserves one slot in each of 600 hours. No two of 120 consecutive indexes conflict. */
  private Plan createRecurringBooking(int index, List<Reservation> otherReservations) {
    List<Reservation> reservations = new ArrayList<>(otherReservations);
    for (int hour = 1; hour <= 600; hour++) {
      reservations.add(
          new Reservation(
              CellSet.of(cell),
              1L << index / 60 % 2,
              WINDOW.shiftWindow(TimeUnit.MINUTES.toNanos(60L * hour + index % 60))));
    }
    return script.createPlan(otherReservations.isEmpty() ? 1 : 2, reservations, List.of());
  }

  private void restartWithLimit(SimulatedNode target, long limitBytes) {
    target.setIndexLimit(limitBytes);
    target.crashNode();
    script.simulator.startCluster();
    script.loop.runFor(SECOND_MICROS);
  }

  @Test
  void reusesMemoryAfterSlotsExpire() {
    limitIndexToPercent(400);
    int firstCount = fillMemory(0);
    long indexBytes = getStatus(smallNode).engine().indexBytes();

    for (int round = 1; round <= 3; round++) {
      script.cluster.skipTime(29 * DAY_SECONDS * SECOND_MICROS);
      script.loop.runFor(15 * SECOND_MICROS);
      assertThat(fillMemory(round * 29 * DAY_SECONDS)).isBetween(firstCount / 2, 2 * firstCount);
    }

    assertThat(firstCount).isGreaterThan(5);
    assertThat(getStatus(smallNode).engine().indexBytes()).isLessThan(indexBytes + indexBytes / 16);
    checkPromises();
  }

  @Test
  void acceptsReservationsAfterConstraintInEmptiedIndex() {
    limitIndexToPercent(400);
    int firstCount = fillMemory(0);
    script.cluster.skipTime(29 * DAY_SECONDS * SECOND_MICROS);
    script.loop.runFor(15 * SECOND_MICROS);
    long startSeconds = SimulatedCluster.START_UNIX_MICROS / SECOND_MICROS + 58 * DAY_SECONDS;
    Constraint freeze =
        new Constraint.Freeze(Window.ofSeconds(startSeconds, startSeconds + 60), CellSet.of(cell));

    assertThat(
            script.awaitStatus(
                script.sendPlan(
                    node,
                    new Plan(
                        "authority",
                        "a",
                        1,
                        Noise.SILENT,
                        false,
                        List.of(),
                        List.of(freeze),
                        List.of()))))
        .isEqualTo(Status.ADMITTED);
    script.loop.runFor(SECOND_MICROS);
    assertThat(fillMemory(29 * DAY_SECONDS)).isGreaterThan(firstCount / 2);
  }

  /** Files consecutive flights of four hours until one is refused, and returns their number. */
  private int fillMemory(long offsetSeconds) {
    long startSeconds = SimulatedCluster.START_UNIX_MICROS / SECOND_MICROS + offsetSeconds + 3600;
    for (int count = 0; ; count++, startSeconds += DAY_SECONDS / 6) {
      Window window = Window.ofSeconds(startSeconds, startSeconds + DAY_SECONDS / 6);
      History.Exchange<Submission, Acknowledgement> exchange =
          script.sendPlan(
              node,
              script.createPlan(
                  1, List.of(new Reservation(CellSet.of(cell), 1, window)), List.of()));
      script.loop.runUntil(exchange::isAnswered, 15 * SECOND_MICROS);
      if (exchange.error != null) {
        assertThat(exchange.error).hasMessageContaining("memory");
        return count;
      }
      script.loop.runFor(SECOND_MICROS / 4);
    }
  }

  /** Restarts the small node with a limit relative to the size of its index after a restart. */
  private void limitIndexToPercent(int percent) {
    script.loop.runFor(6 * SECOND_MICROS);
    restartSmallNode();
    smallNode.setIndexLimit(getStatus(smallNode).engine().indexBytes() * percent / 100);
    restartSmallNode();
  }

  /** The check files new plans, so it needs memory. */
  private void checkPromises() {
    smallNode.setIndexLimit(1 << 30);
    restartSmallNode();
    script.loop.runFor(10 * SECOND_MICROS);
    script.checkPromises();
  }

  private void restartSmallNode() {
    smallNode.crashNode();
    script.simulator.startCluster();
    script.loop.runFor(SECOND_MICROS);
  }

  private Plan createSharedFlight(long firstCell, long secondCell) {
    Window laterWindow = new Window(WINDOW.endNanos(), 2 * WINDOW.endNanos() - WINDOW.startNanos());
    return script.createPlan(
        1,
        List.of(
            new Reservation(CellSet.of(firstCell), 1, WINDOW),
            new Reservation(CellSet.of(secondCell), 1, laterWindow)),
        List.of());
  }

  private PlanId assertRefused(SimulatedNode target, Plan plan) {
    History.Exchange<Submission, Acknowledgement> exchange = script.sendPlan(target, plan);
    assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.OVERLOADED);
    assertThat(exchange.error).hasMessageContaining("memory");
    return exchange.request.encodedPlan().id();
  }

  private static NodeStatus getStatus(SimulatedNode target) {
    return Objects.requireNonNull(target.getProcess()).getStatus();
  }
}
