package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ReplacementRights;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ResponseHandlers;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node's deciding threads stall, and its other threads run. */
final class HandoffScheduleTest {
  private static final long STALL_MICROS = 1_300_000;
  private static final long ONSET_MICROS = 350_000;
  private static final ReplacementRights OWN_RIGHTS = new ReplacementRights("operator", true, true);

  private final ScriptedCluster script = new ScriptedCluster(3, 1, 2, PlantedBug.NONE);
  private final SimulatedNode node = script.getNode(0, 0);
  private long stallEndMicros;

  @AfterEach
  void checkPromises() {
    script.checkPromises();
  }

  @Test
  void answersFlightAndItsCancellationDuringStall() {
    stallDecidingThreads(node);
    Acknowledgement flight = script.awaitResult(script.sendPlan(node, createFlight(1)));
    var cancellation = script.sendPlan(node, script.createCancellation(flight.id()));

    assertThat(script.awaitStatus(cancellation)).isEqualTo(Status.ADMITTED);
    assertThat(cancellation.receiveMicros).isLessThan(stallEndMicros);
    assertThat(countHandoffs()).isEqualTo(2);
  }

  @Test
  void marksFlightsOfOtherOperatorsInCore() {
    Acknowledgement other = script.submitPlan(node, createOtherOperatorFlight());
    stallDecidingThreads(node);
    var exclusion = sendPlan(createFlight(1), Positions.ORIGIN, Long.MAX_VALUE);

    assertThat(script.awaitResult(exclusion).otherOperatorFlights()).containsExactly(other.id());
    assertThat(exclusion.receiveMicros).isLessThan(stallEndMicros);
  }

  @Test
  void refusesToReplacePlanOfOtherOperator() {
    Acknowledgement other = script.submitPlan(node, createOtherOperatorFlight());
    stallDecidingThreads(node);
    // The history's checker expects callers that may replace any plan.
    List<Object> outcomes = new ArrayList<>();
    getProcess(node)
        .getService()
        .submitPlan(
            createSubmission(
                script.createCancellation(other.id()), Positions.ORIGIN, Long.MAX_VALUE),
            ResponseHandlers.createHandler(outcomes::add, error -> outcomes.add(error.getCode())));
    script.loop.runFor(2 * SECOND_MICROS);

    assertThat(outcomes).containsExactly(ErrorCode.FORBIDDEN);
    assertThat(countHandoffs()).isEqualTo(1);
  }

  @Test
  void stampsAboveSession() {
    stallDecidingThreads(node);
    long session = getPositionAfter(300_000);
    var flight = sendPlan(createFlight(1), session, Long.MAX_VALUE);

    assertThat(script.awaitResult(flight).position()).isGreaterThan(session);
    assertThat(flight.receiveMicros).isLessThan(stallEndMicros);
  }

  @Test
  void savesNothingAfterDeadline() {
    stallDecidingThreads(node);
    // A message between two regions takes at least 20 ms.
    var late = sendPlan(createFlight(3), Positions.ORIGIN, getPositionAfter(10_000));

    assertThat(script.awaitError(late)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(script.awaitStatus(script.sendPlan(node, createFlight(3))))
        .isEqualTo(Status.ADMITTED);
  }

  @Test
  void repeatsVerdictWhoseResponseIsLost() {
    stallDecidingThreads(node);
    script
        .cluster
        .getNetwork()
        .setFilter((_, receiver, category) ->
            receiver == node.getIndex() && category == MessageCategory.WORKER);
    var flight = sendPlan(createFlight(1), Positions.ORIGIN, getPositionAfter(200_000));
    script.loop.runUntil(flight::isAnswered, 10 * SECOND_MICROS);

    // The deadline passes before this node can file the plan, and the other has saved it.
    assertThat(countHandoffs()).isEqualTo(1);
    assertThat(flight.result != null || script.awaitError(flight) == ErrorCode.OUTCOME_UNKNOWN)
        .isTrue();
  }

  @Test
  void handsOffNothingBeforeClusterVersion6() {
    script.cluster.setVersion(ClusterVersion.V5);
    stallDecidingThreads(node);
    script.awaitResult(script.sendPlan(node, createFlight(1)));

    assertThat(countHandoffs()).isZero();
  }

  @Test
  void handsOffNothingWhileAllRegionsStall() {
    stallDecidingThreads(node, script.getNode(0, 1), script.getNode(0, 2));
    script.awaitResult(script.sendPlan(node, createFlight(1)));

    assertThat(countHandoffs()).isZero();
  }

  private void stallDecidingThreads(SimulatedNode... nodes) {
    stallEndMicros = script.loop.getNowMicros() + STALL_MICROS;
    for (SimulatedNode stalled : nodes) {
      // The protocol and the disk thread come first.
      getProcess(stalled)
          .listThreads()
          .subList(2, 4)
          .forEach(thread -> thread.stallFor(STALL_MICROS));
    }
    script.loop.runFor(ONSET_MICROS);
  }

  private Plan createFlight(int units) {
    return script.createFlight(units, script.getCell(0));
  }

  private Plan createOtherOperatorFlight() {
    Plan plan = createFlight(3);
    return new Plan(
        "other", "other", 3, Noise.SILENT, false, plan.reservations(), List.of(), List.of());
  }

  private History.Exchange<Submission, Acknowledgement> sendPlan(
      Plan plan, long session, long until) {
    return script
        .simulator
        .getHistory()
        .sendSubmission(node, createSubmission(plan, session, until), _ -> {});
  }

  private Submission createSubmission(Plan plan, long session, long until) {
    Airspace airspace = script.cluster.getAirspace().getAirspace();
    return Submission.create(
        plan,
        PlanCodec.encodePlan(plan, airspace),
        airspace,
        session,
        10_000,
        OWN_RIGHTS,
        until,
        Submission.ANY_VERSION);
  }

  private long getPositionAfter(long micros) {
    return Positions.createPosition(getProcess(node).getRegistry().getClockMicros() + micros, 0);
  }

  private long countHandoffs() {
    script.loop.runFor(SECOND_MICROS);
    return getProcess(node).getStatus().counters().getOrDefault("handed_off_plans", 0L);
  }

  private static SimulatedProcess getProcess(SimulatedNode node) {
    return Objects.requireNonNull(node.getProcess());
  }
}
