package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static com.nightjar.skyway.simulator.ScriptedCluster.WINDOW;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What shard 0 answers while shard 1 has no majority. */
final class HealthyShardTest {
  private static final long HOUR_NANOS = TimeUnit.HOURS.toNanos(1);
  private static final Window DEFERRED_WINDOW = WINDOW.shiftWindow(5 * HOUR_NANOS);
  private static final ReadBound UNORDERED =
      new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED);

  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final History history = script.simulator.getHistory();
  private final long cell = script.getCell(0);
  private final SimulatedNode node = script.getNode(0, 0);

  @Test
  void listsCancellationAboveUnrelatedDeferredAttempt() {
    PlanId flight = script.submitPlan(node, script.createFlight(1, cell)).id();
    deferPlan(createCrossingFlight(0, DEFERRED_WINDOW));
    PlanId cancellation = script.submitPlan(node, script.createCancellation(flight)).id();
    script.loop.runFor(10 * SECOND_MICROS);

    ReadResult<PlanPage> result = readArea(WINDOW);

    assertThat(result.isStale()).isFalse();
    assertThat(result.value().records())
        .extracting(PlanRecord::getReplacedBy)
        .containsExactly(cancellation);
    assertThat(readArea(DEFERRED_WINDOW).isStale()).isTrue();
    script.checkPromises();
  }

  @Test
  void delaysLookupOfClosureOnlyForUndecidedPlanWithItsLabel() {
    script.connectShards();
    script.cluster.getNetwork().setFilter((_, _, category) -> category == MessageCategory.WORKER);
    Plan undecided = createCrossingFlight(0, DEFERRED_WINDOW);
    script.sendPlan(node, undecided);
    script.loop.runFor(50_000);
    long position =
        script.awaitResult(script.sendPlan(node, script.createFlight(1, cell))).position();
    ReadBound bound = new ReadBound(position, ReadBound.Mode.UNORDERED);
    int zone = Zones.getCellZone(cell);

    var otherLookup =
        history.runQuery(node, createListing(new PlanFilter.ByLabel("faa", "fire", zone)), bound);
    var ownLookup =
        history.runQuery(
            node,
            createListing(
                new PlanFilter.ByLabel(undecided.operator(), undecided.reference(), zone)),
            bound);

    script.awaitResult(otherLookup);
    script.awaitResult(ownLookup);
    assertThat(otherLookup.receiveMicros - otherLookup.sendMicros).isLessThan(100_000);
    assertThat(ownLookup.receiveMicros - ownLookup.sendMicros).isBetween(500_000L, 1_500_000L);
  }

  /** The node gets the plan's entry 3 s late, and the other shard's vote after a further 0.5 s. */
  @Test
  void lookupOfClosureAfterCatchUpHasVersionThatOtherReplicasHaveDecided() {
    script.connectShards();
    int nodeIndex = script.cluster.getTopology().getNodeIndex(0, 0);
    script.cluster.getNetwork().setFilter((_, receiver, _) -> receiver == nodeIndex);
    script.loop.runFor(SECOND_MICROS);
    Plan plan = createCrossingFlight(0, DEFERRED_WINDOW);
    Acknowledgement version = script.submitPlan(script.getNode(0, 1), plan);
    script.loop.runFor(3 * SECOND_MICROS);
    script
        .cluster
        .getNetwork()
        .setFilter(
            (_, receiver, category) -> receiver == nodeIndex && category == MessageCategory.WORKER);
    script.loop.runFor(2 * SECOND_MICROS / 5);
    PlanFilter filter =
        new PlanFilter.ByLabel(plan.operator(), plan.reference(), Zones.getCellZone(cell));

    var lookup =
        history.runQuery(
            node,
            createListing(filter),
            new ReadBound(version.position(), ReadBound.Mode.UNORDERED));
    script.loop.runFor(SECOND_MICROS / 10);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);

    assertThat(script.awaitResult(lookup).value().records())
        .extracting(PlanRecord::getPosition)
        .containsExactly(version.position());
  }

  @Test
  void endsListingBelowDeferredCancellationOfListedPlan() {
    PlanId flight = script.submitPlan(node, createCrossingFlight(0, WINDOW)).id();
    deferPlan(script.createCancellation(flight));
    script.loop.runFor(10 * SECOND_MICROS);

    assertThat(readArea(WINDOW).isStale()).isTrue();
    script.checkPromises();
  }

  @Test
  void listsReviewRecordAboveUnrelatedDeferredAttempt() {
    PlanId inactive = script.submitPlan(node, script.createFlight(4, cell)).id();
    deferPlan(createCrossingFlight(0, DEFERRED_WINDOW));
    Acknowledgement review = script.submitPlan(node, script.createCancellation(inactive));

    var read =
        history.runQuery(
            node,
            createListing(new PlanFilter.ByInactiveTarget(List.of(inactive))),
            ReadBound.ofExact(review.position()));

    assertThat(script.awaitResult(read).value().records())
        .extracting(PlanRecord::getPosition)
        .containsExactly(review.position());
    script.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void refusesPlanForFailedShardThatWasNotInUse(int failedCount) {
    crashNodes(failedCount);
    script.loop.runFor(15 * SECOND_MICROS);

    assertThat(script.awaitError(script.sendPlan(node, createCrossingFlight(0, WINDOW))))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(3, cell))))
        .isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  @Test
  void answersForwardedPendingPlanAtItsLongWait() {
    deferPlan(createCrossingFlight(0, WINDOW));

    var submission = sendPlan(script.getNode(1, 0), script.createFlight(1, cell), 70_000);
    script.loop.runFor(69 * SECOND_MICROS);

    assertThat(submission.isAnswered()).isFalse();
    assertThat(script.awaitResult(submission).verdict()).isNull();
  }

  @Test
  void endsEachRequestForUnconfirmedPlanAtItsOwnWait() {
    Plan flight = createCrossingFlight(0, WINDOW);
    script.connectShards();
    crashNodes(2);
    var first = sendPlan(node, flight, 20_000);
    var shorter = sendPlan(node, flight, 1000);
    var longer = sendPlan(node, flight, 60_000);

    script.loop.runFor(6 * SECOND_MICROS);
    assertThat(shorter.isAnswered()).isTrue();
    assertThat(first.isAnswered()).isFalse();
    assertThat(script.awaitError(first)).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    script.cluster.getNodes().forEach(SimulatedNode::startNode);

    assertThat(script.awaitStatus(longer)).isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  @Test
  void countsWaitForPendingTargetTowardWaitOfAmendment() {
    deferPlan(createCrossingFlight(0, WINDOW));
    long session = Positions.createPosition(script.cluster.getUnixMicros() + 3 * SECOND_MICROS, 0);
    Plan flight =
        script.createPlan(
            1, List.of(new Reservation(CellSet.of(cell), 1, DEFERRED_WINDOW)), List.of());
    PlanId target = script.awaitResult(history.submitPlan(node, flight, session, 0, _ -> {})).id();

    var amendment =
        sendPlan(
            node,
            script.createPlan(1, script.createFlight(1, cell).reservations(), List.of(target)),
            4000);

    assertThat(script.awaitResult(amendment).verdict()).isNull();
    assertThat(amendment.receiveMicros - amendment.sendMicros).isBetween(3_900_000L, 4_100_000L);
  }

  @Test
  void cancelsOldBookingAboveUndecidedChange() {
    Reservation reservation = new Reservation(CellSet.of(cell), 1, DEFERRED_WINDOW);
    PlanId flight =
        script.submitPlan(node, script.createPlan(1, List.of(reservation), List.of())).id();
    RuleEdit edit = new RuleEdit(5L, List.of(), CellSet.of(), List.of(), List.of(), null);
    deferPlan(new ConfigurationChange(0, edit).toPlan("authority", "capacity"));
    script.cluster.skipTime(TimeUnit.HOURS.toMicros(3));
    script.loop.runFor(5 * SECOND_MICROS);

    assertThat(script.awaitStatus(script.sendPlan(node, script.createCancellation(flight))))
        .isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  @Test
  void reportsExclusionByPlanWhoseHomeIsUnreachable() {
    PlanId holder = script.submitPlan(node, createCrossingFlight(1, WINDOW)).id();
    crashNodes(3);
    script.loop.runFor(2 * SECOND_MICROS);
    Plan flight = script.createFlight(1, cell);
    Airspace airspace = script.cluster.getAirspace().getAirspace();
    List<Acknowledgement> answers = new ArrayList<>();

    node.getMachine()
        .getRouter()
        .submitPlan(
            Submission.create(
                flight,
                PlanCodec.encodePlan(flight, airspace),
                airspace,
                Positions.ORIGIN,
                5000,
                false),
            ResponseHandlers.createHandler(answers::add, _ -> {}));
    script.loop.runFor(5 * SECOND_MICROS);

    assertThat(answers.getFirst().verdict()).isNotNull();
    assertThat(answers.getFirst().verdict().conflict().core()).containsExactly(holder);
    assertThat(answers.getFirst().otherOperatorFlights()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesUnorderedListingOnlyIfOtherRegionsReachMissingShard(boolean isNetworkPartition) {
    Topology topology = script.cluster.getTopology();
    if (isNetworkPartition) {
      script
          .cluster
          .getNetwork()
          .setFilter((sender, receiver, _) ->
              (topology.getRegion(sender) == 0) != (topology.getRegion(receiver) == 0)
                  && topology.getShard(sender) + topology.getShard(receiver) > 0);
    } else {
      crashNodes(2);
    }
    script.loop.runFor(10 * SECOND_MICROS);
    for (int count = 0; count < 20; count++) {
      history.runQuery(node, createListing(PlanFilter.ALL), UNORDERED);
      script.loop.runFor(SECOND_MICROS / 4);
    }

    var read = history.runQuery(node, createListing(PlanFilter.ALL), UNORDERED);

    if (isNetworkPartition) {
      assertThat(script.awaitError(read)).isEqualTo(ErrorCode.UNAVAILABLE);
    } else {
      assertThat(script.awaitResult(read).isStale()).isTrue();
    }
  }

  private ReadResult<PlanPage> readArea(Window window) {
    return script.awaitResult(
        script.sendQuery(node, createListing(new PlanFilter.InArea(CellSet.of(cell), window))));
  }

  private static Query.Listing createListing(PlanFilter filter) {
    return new Query.Listing(filter, Positions.ORIGIN, Long.MAX_VALUE, 10);
  }

  private History.Exchange<Submission, Acknowledgement> sendPlan(
      SimulatedNode receiver, Plan plan, long waitMillis) {
    return history.submitPlan(receiver, plan, Positions.ORIGIN, waitMillis, _ -> {});
  }

  /**
   * Returns a flight that fills a cell of each shard. Its earliest reservation decides its home.
   */
  private Plan createCrossingFlight(int homeShard, Window window) {
    Window otherWindow =
        window.shiftWindow((homeShard == 0 ? 1 : -1) * TimeUnit.MINUTES.toNanos(2));
    return script.createPlan(
        3,
        List.of(
            new Reservation(CellSet.of(cell), 1, window),
            new Reservation(CellSet.of(script.getCell(1)), 1, otherWindow)),
        List.of());
  }

  /** Sends {@code plan} at the moment when shard 1 loses its majority. */
  private void deferPlan(Plan plan) {
    script.connectShards();
    crashNodes(2);
    assertThat(script.awaitError(sendPlan(node, plan, 0))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
  }

  private void crashNodes(int count) {
    for (int region = 3 - count; region < 3; region++) {
      script.getNode(1, region).crashNode();
    }
  }
}
