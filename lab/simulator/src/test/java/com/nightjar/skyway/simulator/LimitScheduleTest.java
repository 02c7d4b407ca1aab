package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.Submission;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Valid requests whose size or number would stop a node that did not bound them. */
final class LimitScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(1, 2);
  private final SimulatedNode node = script.getNode(0, 0);

  @Test
  void decidesCancellationWhoseTargetsCoverMillionZones() {
    ScriptedCluster single = new ScriptedCluster(1, 1);
    SimulatedNode singleNode = single.getNode(0, 0);
    long[] cells =
        Cells.H3.getRes0Cells().stream()
            .sorted()
            .skip(20)
            .limit(10)
            .flatMap(baseCell -> Cells.H3.cellToChildren(baseCell, 6).stream())
            .mapToLong(zoneCell -> Cells.H3.cellToCenterChild(zoneCell, 9))
            .toArray();
    List<PlanId> targets = new ArrayList<>();
    for (int end = PlanSize.MAX_SMALL_PLAN_SIZE;
        end <= cells.length;
        end += PlanSize.MAX_SMALL_PLAN_SIZE) {
      Plan flight =
          single.createFlight(
              1, Arrays.copyOfRange(cells, end - PlanSize.MAX_SMALL_PLAN_SIZE, end));
      targets.add(single.awaitResult(single.sendPlan(singleNode, flight)).id());
    }

    assertThat(
            single.awaitStatus(
                single.sendPlan(singleNode, single.createPlan(1, List.of(), targets))))
        .isEqualTo(Status.ADMITTED);
  }

  @Test
  void refusesPlanThatExceedsLogEntry() {
    Plan plan = script.createPlan(1, createReservations(script.getCell(0), 600_000), List.of());

    assertThat(script.awaitError(script.sendPlan(node, plan))).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
  }

  @Test
  void pagesListingThatExceedsMessageBetweenShards() {
    List<Reservation> reservations = createReservations(script.getCell(1), 10_000);
    long byteCount = 0;
    for (int units = 1; byteCount <= MessageCategory.MAX_MESSAGE_BYTES; units++) {
      Plan plan =
          new Plan(
              "operator", "same", units, Noise.SILENT, false, reservations, List.of(), List.of());
      History.Exchange<Submission, Acknowledgement> exchange =
          script.sendPlan(script.getNode(1, 0), plan);
      script.awaitResult(exchange);
      byteCount += exchange.request.encodedPlan().content().length;
    }
    script.loop.runFor(SECOND_MICROS);

    ReadResult<PlanPage> page =
        script.awaitResult(
            script.sendQuery(
                node,
                new Query.Listing(
                    new PlanFilter.ByLabel("operator", "same"),
                    Positions.ORIGIN,
                    Long.MAX_VALUE,
                    Integer.MAX_VALUE)));

    assertThat(page.value().completeThrough())
        .isEqualTo(page.value().records().getLast().getPosition())
        .isLessThan(page.through());
  }

  @Test
  void decidesIndependentPlansBeyondMemoryLimitOfUnappliedPlans() {
    sendUndecidablePlan();
    List<Reservation> reservations = createReservations(script.getCell(0), 10_000);

    for (long byteCount = 0; byteCount < 160 << 20; ) {
      History.Exchange<Submission, Acknowledgement> exchange =
          script.sendPlan(node, script.createPlan(4, reservations, List.of()));
      assertThat(script.awaitStatus(exchange)).isEqualTo(Status.EXCLUDED);
      byteCount += exchange.request.encodedPlan().content().length;
    }
  }

  /** Plans that are stamped ahead stay in memory until the watermarks reach them. */
  @Test
  void refusesPlansOnceUnappliedPlansFillMemoryLimit() {
    List<Reservation> reservations = createReservations(script.getCell(0), 100_000);
    long session =
        Positions.createPosition(script.cluster.getUnixMicros() + 3 * SECOND_MICROS / 2, 0);

    assertThat(submitUntilOverloaded(4, reservations, session)).isGreaterThan(100 << 20);

    script.loop.runFor(3 * SECOND_MICROS);
    assertThat(script.submitPlan(node, script.createFlight(1, script.getCell(0))).verdict())
        .isNotNull();
  }

  @Test
  void refusesOnlyDependentPlansOnceTheyFillTheirMemoryLimit() {
    sendUndecidablePlan();
    List<Reservation> reservations = new ArrayList<>(createReservations(script.getCell(0), 10_000));
    reservations.add(new Reservation(CellSet.of(script.getCell(0)), 1, ScriptedCluster.WINDOW));

    assertThat(submitUntilOverloaded(3, reservations, Positions.ORIGIN)).isGreaterThan(10 << 20);

    Reservation otherLayer =
        new Reservation(CellSet.of(script.getCell(0)), 0b10, ScriptedCluster.WINDOW);
    Plan independent = script.createPlan(1, List.of(otherLayer), List.of());
    assertThat(script.awaitStatus(script.sendPlan(node, independent))).isEqualTo(Status.ADMITTED);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.loop.runFor(SECOND_MICROS);
    assertThat(script.submitPlan(node, script.createFlight(1, script.getCell(0))).verdict())
        .isNotNull();
  }

  /** The plans pass the gate before the first of them is deferred. */
  @Test
  void decidesIndependentPlansAfterBurstOfDependentOnes() {
    sendUndecidablePlan();
    List<Reservation> reservations =
        new ArrayList<>(createReservations(script.getCell(0), 100_000));
    reservations.add(new Reservation(CellSet.of(script.getCell(0)), 1, ScriptedCluster.WINDOW));
    long session =
        Positions.createPosition(script.cluster.getUnixMicros() + 3 * SECOND_MICROS / 2, 0);
    assertThat(submitUntilOverloaded(3, reservations, session)).isGreaterThan(100 << 20);
    script.loop.runFor(4 * SECOND_MICROS);

    long zoneCell = Cells.H3.cellToParent(script.getCell(0), 6);
    long otherTileCell =
        Cells.H3.cellToChildren(zoneCell, 7).stream()
            .filter(tile -> tile != Cells.H3.cellToParent(script.getCell(0), 7))
            .mapToLong(tile -> Cells.H3.cellToCenterChild(tile, 9))
            .findFirst()
            .orElseThrow();
    assertThat(node.getProcess().getStatus().isHealthy()).isTrue();
    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(1, otherTileCell))))
        .isEqualTo(Status.ADMITTED);
    assertThat(script.awaitError(script.sendPlan(node, script.createFlight(3, script.getCell(0)))))
        .isEqualTo(ErrorCode.OVERLOADED);
  }

  @Test
  void acknowledgesDependentEmergencyAndListsOtherPlansAtLimitOfDeferredPlans() {
    sendUndecidablePlan();
    List<Reservation> reservations = new ArrayList<>(createReservations(script.getCell(0), 10_000));
    Reservation contested =
        new Reservation(CellSet.of(script.getCell(0)), 1, ScriptedCluster.WINDOW);
    reservations.add(contested);
    submitUntilOverloaded(3, reservations, Positions.ORIGIN);

    Plan emergency =
        new Plan("rescue", "a", 3, Noise.SILENT, true, List.of(contested), List.of(), List.of());
    assertThat(script.awaitResult(script.sendPlan(node, emergency)).verdict()).isNull();

    Reservation otherLayer = new Reservation(contested.cells(), 0b10, contested.window());
    Plan independent =
        new Plan("other", "b", 1, Noise.SILENT, false, List.of(otherLayer), List.of(), List.of());
    script.submitPlan(node, independent);
    PlanFilter filter = new PlanFilter.ByLabel("other", "b", Zones.getCellZone(script.getCell(0)));
    ReadResult<PlanPage> page =
        script.awaitResult(
            script.sendQuery(
                node, new Query.Listing(filter, Positions.ORIGIN, Long.MAX_VALUE, 10)));
    assertThat(page.isStale()).isFalse();
    assertThat(page.value().records()).hasSize(1);
  }

  @Test
  void decidesIndependentPlanBesideManySmallPendingOnes() {
    sendUndecidablePlan();
    for (int index = 1; index <= 50_000; index++) {
      Plan dependent = script.createFlight(3, script.getCell(0));
      script.simulator.getHistory().submitPlan(node, dependent, Positions.ORIGIN, 0, _ -> {});
      if (index % 1_000 == 0) {
        script.loop.runFor(SECOND_MICROS / 20);
      }
    }
    assertThat(script.simulator.getHistory().getSubmissions().getLast().error).isNull();

    Reservation otherLayer =
        new Reservation(CellSet.of(script.getCell(0)), 0b10, ScriptedCluster.WINDOW);
    Plan independent = script.createPlan(1, List.of(otherLayer), List.of());
    assertThat(script.awaitStatus(script.sendPlan(node, independent))).isEqualTo(Status.ADMITTED);
  }

  @Test
  void refusesCrossingPlansThatWaitOutsideTheirHomeBeforeTheyStopShard() {
    ScriptedCluster three = new ScriptedCluster(1, 3);
    SimulatedNode home = three.getNode(0, 0);
    three.connectShards();
    three.getNode(2, 0).crashNode();
    three.sendPlan(
        three.getNode(1, 0),
        three.createPlan(
            1,
            List.of(
                new Reservation(CellSet.of(three.getCell(1)), 1, ScriptedCluster.WINDOW),
                createReservations(three.getCell(2), 1).getFirst()),
            List.of()));
    three.loop.runFor(SECOND_MICROS);
    List<Reservation> reservations = new ArrayList<>(createReservations(three.getCell(1), 10_000));
    reservations.add(new Reservation(CellSet.of(three.getCell(1)), 1, ScriptedCluster.WINDOW));

    // The earliest reservation decides the home. It conflicts with no other plan.
    for (int index = 0; index < 2000; index++) {
      long homeCell =
          Cells.H3.cellToChildren(Cells.H3.cellToParent(three.getCell(0), 6), 9).get(index % 343);
      Window window =
          ScriptedCluster.WINDOW.shiftWindow(-TimeUnit.MINUTES.toNanos(1 + index / 343));
      List<Reservation> route = new ArrayList<>(reservations);
      route.add(new Reservation(CellSet.of(homeCell), 1, window));
      var exchange =
          three
              .simulator
              .getHistory()
              .submitPlan(
                  home, three.createPlan(3, route, List.of()), Positions.ORIGIN, 0, _ -> {});
      three.loop.runUntil(exchange::isAnswered, 15 * SECOND_MICROS);
      if (exchange.error != null) {
        break;
      }
    }
    three.loop.runFor(2 * SECOND_MICROS);

    assertThat(three.simulator.getHistory().getSubmissions().getLast().error)
        .hasMessageContaining("several partitions");
    Reservation otherLayer =
        new Reservation(CellSet.of(three.getCell(0)), 0b10, ScriptedCluster.WINDOW);
    Plan independent = three.createPlan(1, List.of(otherLayer), List.of());
    assertThat(three.awaitStatus(three.sendPlan(home, independent))).isEqualTo(Status.ADMITTED);
  }

  /** One node gets no votes and no snapshots, and so defers the plans that its group decides. */
  @Test
  void refusesNothingForDeferralsOfOneNode() {
    ScriptedCluster three = new ScriptedCluster(3, 2);
    three.connectShards();
    SimulatedNode deferringNode = three.getNode(1, 0);
    three
        .cluster
        .getNetwork()
        .setFilter((_, receiver, category) ->
            receiver == deferringNode.getIndex()
                && category != MessageCategory.LIVE
                && category != MessageCategory.BULK);
    List<Reservation> reservations = new ArrayList<>(createReservations(three.getCell(1), 100_000));
    reservations.addAll(createReservations(three.getCell(0), 1));
    StatusRegistry registry = deferringNode.getProcess().getRegistry();
    while (registry.getOwnDeferralLevel() == MemoryLevel.NORMAL) {
      three.awaitResult(
          three.sendPlan(three.getNode(0, 1), three.createPlan(4, reservations, List.of())));
    }
    three.loop.runFor(SECOND_MICROS);

    assertThat(three.cluster.getNodes())
        .allMatch(each -> each.getProcess().getRegistry().getDeferralLevels().levels().isEmpty());
  }

  @Test
  void refusesCrossingPlansOfEveryHomeOnceTooManyWaitInOneShard() {
    ScriptedCluster four = new ScriptedCluster(1, 4);
    // It lies in no corridor, whose network would add a shard.
    long waitingCell = Cells.H3.cellToCenterChild(Cells.H3.cellToParent(four.getCell(2), 6), 9);
    Reservation contested = new Reservation(CellSet.of(waitingCell), 1, ScriptedCluster.WINDOW);
    four.connectShards();
    four.getNode(3, 0).crashNode();
    four.sendPlan(
        four.getNode(2, 0),
        four.createPlan(
            1, List.of(contested, createReservations(four.getCell(3), 1).getFirst()), List.of()));
    four.loop.runFor(SECOND_MICROS);
    List<Reservation> reservations = new ArrayList<>(createReservations(waitingCell, 10_000));
    reservations.add(contested);

    assertThat(
            IntStream.range(0, 2000)
                .anyMatch(index -> submitCrossingPlan(four, 0, index, reservations) != null))
        .isTrue();
    four.loop.runFor(2 * SECOND_MICROS);

    // With a limit for each home, four homes would fill the backlog of shard 2.
    assertThat(submitCrossingPlan(four, 1, 0, reservations))
        .hasMessageContaining("several partitions");
    Plan independent =
        four.createPlan(
            1,
            List.of(new Reservation(contested.cells(), 0b10, ScriptedCluster.WINDOW)),
            List.of());
    assertThat(four.awaitStatus(four.sendPlan(four.getNode(2, 0), independent)))
        .isEqualTo(Status.ADMITTED);
    assertThat(submitCrossingPlan(four, 1, 1, independent.reservations())).isNull();
  }

  /**
   * Returns the refusal, if any. The earliest reservation decides the home, and conflicts with no
   * other.
   */
  private static RequestException submitCrossingPlan(
      ScriptedCluster script, int homeShard, int index, List<Reservation> reservations) {
    long homeCell =
        Cells.H3
            .cellToChildren(Cells.H3.cellToParent(script.getCell(homeShard), 6), 9)
            .get(index % 343);
    Window window = ScriptedCluster.WINDOW.shiftWindow(-TimeUnit.MINUTES.toNanos(1 + index / 343));
    List<Reservation> route = new ArrayList<>(reservations);
    route.add(new Reservation(CellSet.of(homeCell), 1, window));
    var exchange =
        script
            .simulator
            .getHistory()
            .submitPlan(
                script.getNode(homeShard, 0),
                script.createPlan(3, route, List.of()),
                Positions.ORIGIN,
                0,
                _ -> {});
    script.loop.runUntil(exchange::isAnswered, 15 * SECOND_MICROS);
    return exchange.error;
  }

  @Test
  void copiesStoreLargerThanTransferWindowDespiteLostChunk() {
    ScriptedCluster group = new ScriptedCluster(3, 1);
    List<Reservation> reservations = createReservations(group.getCell(0), 10_000);
    int planCount = 0;
    for (long byteCount = 0; byteCount < 16 << 20; planCount++) {
      History.Exchange<Submission, Acknowledgement> exchange =
          group.sendPlan(group.getNode(0, 0), group.createPlan(4, reservations, List.of()));
      group.awaitResult(exchange);
      byteCount += exchange.request.encodedPlan().content().length;
    }
    group.loop.runFor(15 * SECOND_MICROS);
    SimulatedNode emptyNode = group.getNode(0, 2);
    int[] chunkCount = {0};
    group
        .cluster
        .getNetwork()
        .setFilter((_, target, category) ->
            category == MessageCategory.SNAPSHOT
                && target == emptyNode.getIndex()
                && ++chunkCount[0] == 3);

    emptyNode.replaceDisk(emptyNode.createEmptyDisk());
    emptyNode.startNode();
    group.loop.runFor(5 * SECOND_MICROS);

    assertThat(emptyNode.isServing()).isTrue();
    assertThat(group.checkPromises()).containsEntry("snapshot_plans", (long) planCount);
  }

  /** Returns the bytes of the plans that were submitted until one was refused with 429. */
  private long submitUntilOverloaded(int units, List<Reservation> reservations, long session) {
    History.Exchange<Submission, Acknowledgement> exchange;
    long byteCount = 0;
    do {
      Plan plan = script.createPlan(units, reservations, List.of());
      exchange = script.simulator.getHistory().submitPlan(node, plan, session, 0, _ -> {});
      script.loop.runUntil(exchange::isAnswered, 15 * SECOND_MICROS);
      byteCount += exchange.request.encodedPlan().content().length;
    } while (exchange.error == null && byteCount < 160 << 20);
    assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.OVERLOADED);
    return byteCount;
  }

  /** Sends a plan across both shards, and drops all votes. */
  private void sendUndecidablePlan() {
    script.connectShards();
    script.cluster.getNetwork().setFilter((_, _, category) -> category == MessageCategory.WORKER);
    script.sendPlan(node, script.createFlight(1, script.getCell(0), script.getCell(1)));
    script.sendPlan(
        script.getNode(1, 0), script.createFlight(1, script.getCell(0), script.getCell(1)));
    script.loop.runFor(SECOND_MICROS);
  }

  /** Returns overlapping reservations of one triple, which are large only in their encoding. */
  private static List<Reservation> createReservations(long cell, int count) {
    long startNanos = ScriptedCluster.WINDOW.endNanos();
    return IntStream.range(0, count)
        .mapToObj(index ->
            new Reservation(
                CellSet.of(cell),
                1,
                new Window(startNanos + 50_001L * index, startNanos + 59_999_999_999L)))
        .toList();
  }
}
