package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.BASE_SECONDS;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createCancellation;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Times are seconds after the take-off of {@link #FLIGHT}, which spends 2 slots in each of 10
 * cells.
 */
class AmendmentsTest {
  private static final Plan FLIGHT =
      new Plan(
          "acme",
          "order",
          2,
          55,
          false,
          IntStream.range(0, 10)
              .mapToObj(index -> createLeg(index, 2 * index, 2 * index + 2))
              .toList(),
          List.of(),
          List.of());
  private static final FreezeExit EXIT = new FreezeExit(CELLS.get(5), 0, getNanos(630));

  /** A resend after an upgrade must find its plan, so these ids never change. */
  @Test
  void requestsKeepTheirIds() {
    List<Reservation> route = List.of(createLeg(12, 9, 15));
    assertThat(
            Stream.of(
                    AmendRequest.ofShift(getTime(-600), 90),
                    AmendRequest.ofShift(getTime(630).plusNanos(1), -90),
                    AmendRequest.ofRelease(getTime(630), getTime(700)),
                    AmendRequest.ofRelease(getTime(630), getTime(0)).withReference("landed"),
                    AmendRequest.ofDiversion(getTime(630), route)
                        .withExit(EXIT.withCurrent(createPosition(6, 640))),
                    createAirborneDiversion(630, 13))
                .map(request -> computeId(applyRequest(FLIGHT, request)).toString()))
        .containsExactly(
            "c0b607e1ac4d97220584a061e79a31040d3f3db7061b9285",
            "c0b607e1ac4d9722b8c2919aaf6a39aac3dd48aa24a1f4de",
            "c0b607e1ac4d9722c5fb98198f6a8829510b8a9b0401f326",
            "b364529b2c4d9722caee1cc4f22495144b42ea8f31646b69",
            "c0b607e1ac4d9722a63c6c4da7ca84e3d922ba51482fae3e",
            "c0b607e1ac4d972277894432f77f28f46ee844f6fb35fcfd");
  }

  @Test
  void shiftsInTheAirEqualTheirSum() {
    Plan plan = FLIGHT;
    for (long shiftSeconds : List.of(-250L, 1L, 400L, 89L)) {
      plan = applyRequest(plan, AmendRequest.ofShift(getTime(630), shiftSeconds));
    }

    Plan expected = applyRequest(FLIGHT, AmendRequest.ofShift(getTime(630), 240));
    assertThat(plan.reservations())
        .isEqualTo(expected.reservations())
        .startsWith(createLeg(3, 10, 12));
    assertThat(Amendment.listRoute(plan)).hasSameSizeAs(FLIGHT.reservations());
  }

  @Test
  void delayAfterReleaseRestoresPassedLegsAndKeepsEarlierEnd() {
    Plan released = applyRequest(FLIGHT, AmendRequest.ofRelease(getTime(630), getTime(660)));

    assertThat(applyRequest(released, AmendRequest.ofShift(getTime(640), 120)).reservations())
        .containsExactly(createLeg(4, 10, 12), createLeg(5, 12, 13));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void routeThatBeginsInTheAirIsDelayedOnlyByTheTimeFlown(boolean recordsAmendment) {
    Plan diverted =
        applyRequest(
            FLIGHT, AmendRequest.ofDiversion(getTime(630), List.of(createLeg(12, 10, 15))));
    Plan version = recordsAmendment ? diverted : diverted.withOptions(Plan.Options.DEFAULT);

    assertThat(applyRequest(version, AmendRequest.ofShift(getTime(720), 120)).reservations())
        .containsExactly(createLeg(12, 12, 17));
    assertThatThrownBy(() -> applyRequest(version, AmendRequest.ofShift(getTime(720), 121)))
        .hasMessageContaining("divert it instead");
  }

  @Test
  void copiedAmendmentDoesNotRestoreRouteOfOtherPlan() {
    Plan shifted = applyRequest(FLIGHT, AmendRequest.ofShift(getTime(630), 60));
    Plan edited =
        shifted.withEffects(List.of(createLeg(12, 10, 15)), List.of(), shifted.replaces());

    assertThat(
            applyRequest(edited, AmendRequest.ofRelease(getTime(640), getTime(720))).reservations())
        .containsExactly(createLeg(12, 10, 12));
  }

  @Test
  void diversionInTheAirKeepsPresentRouteForOneMinuteAfterFirstSlotOfNewOne() {
    assertThat(applyRequest(FLIGHT, createAirborneDiversion(630, 13)).reservations())
        .containsExactly(
            createLeg(5, 10, 12),
            createLeg(6, 12, 14),
            createLeg(12, 13, 18),
            createLeg(7, 14, 15));
    assertThatThrownBy(() -> applyRequest(FLIGHT, createAirborneDiversion(630, 21)))
        .hasMessageContaining("expected a time during flight");
    assertThatThrownBy(() -> applyRequest(FLIGHT, createAirborneDiversion(-600, 0)))
        .hasMessageContaining("expected a time during flight");
  }

  @Test
  void refusesPartOfSplitFlightAndPlanWithoutReservations() {
    AmendRequest request = AmendRequest.ofShift(getTime(0), 60);
    PlanId id = computeId(FLIGHT);

    assertThatThrownBy(() ->
            applyRequest(
                FLIGHT.withAnnotations(PlanAnnotations.NONE.withFlightParts(List.of(id))), request))
        .hasMessageContaining("merge-parts");
    assertThatThrownBy(() -> applyRequest(createCancellation("a", id), request))
        .hasMessageContaining("expected a flight");
  }

  @ParameterizedTest
  @CsvSource({
    "true, 9, 1100, within 30 seconds",
    "true, 5, 699, within 30 seconds",
    "true, 12, 730, expected a triple",
    "false, 6, 730, expected a triple"
  })
  void currentPositionMustBeReservedNowByVersionWithThatExit(
      boolean hasExit, int cellIndex, int seconds, String message) {
    Plan target =
        hasExit
            ? applyRequest(FLIGHT, AmendRequest.ofShift(getTime(630), 0).withExit(EXIT))
            : FLIGHT;
    Plan plan =
        applyRequest(
            target,
            AmendRequest.ofShift(getTime(730), 0)
                .withExit(EXIT.withCurrent(createPosition(cellIndex, seconds))));

    assertThatThrownBy(
            () -> FreezeExit.validateExit(plan, List.of(target), getNanos(730), AIRSPACE))
        .hasMessageContaining("exit.current")
        .hasMessageContaining(message);
  }

  @Test
  void amendmentInheritsExitWithoutCurrentPosition() {
    Plan leaving =
        applyRequest(
            FLIGHT,
            AmendRequest.ofShift(getTime(730), 0)
                .withExit(EXIT.withCurrent(createPosition(6, 730))));

    assertThat(
            applyRequest(leaving, AmendRequest.ofRelease(getTime(900), getTime(960)))
                .options()
                .exit())
        .isEqualTo(EXIT);
  }

  @Test
  void originalIdFollowsAmendedFlightOnly() {
    DecidedPlan preempted = decidePlan(FLIGHT.withReference("preempted"), 1);
    DecidedPlan first = decidePlan(FLIGHT, 2);
    DecidedPlan overstay =
        decidePlan(
            Contingencies.createDeclaration(
                "acme",
                "overstay",
                first.getId(),
                new Constraint.Freeze(createWindow(0, 1), getCells(0))),
            3);
    DecidedPlan second = decidePlan(FLIGHT, 4, first);
    Plan emergency =
        new Plan(
            "acme",
            "medevac",
            1,
            55,
            true,
            FLIGHT.reservations(),
            List.of(),
            List.of(second.getId()));

    assertThat(
            List.of(
                first,
                second,
                decidePlan(FLIGHT, 5, overstay, second),
                decidePlan(createCancellation("a"), 5, second),
                decidePlan(
                    PreemptionPlans.createPlan(emergency, 0, List.of(preempted.getId())),
                    5,
                    preempted,
                    second)))
        .extracting(plan -> OriginalIds.getOriginalId(plan.plan()))
        .containsOnly(first.getId());
    assertThat(
            List.of(
                decidePlan(TestPlans.createConstraintPlan("withdrawal"), 5, second),
                decidePlan(FLIGHT, 5, overstay)))
        .allMatch(plan -> OriginalIds.getOriginalId(plan.plan()).equals(plan.getId()));
    assertThat(PlanCodec.encodeSavedPlan(second.plan().decodePlan(), AIRSPACE))
        .isEqualTo(second.plan())
        .extracting(EncodedPlan::content)
        .isEqualTo(second.plan().content());
  }

  private static DecidedPlan decidePlan(Plan plan, long position, DecidedPlan... targets) {
    EncodedPlan encoded =
        PlanCodec.encodePlan(
            plan.withEffects(
                plan.reservations(),
                plan.constraints(),
                Stream.of(targets).map(DecidedPlan::getId).toList()),
            AIRSPACE);
    return new DecidedPlan(
        OriginalIds.annotatePlan(encoded, List.of(targets)),
        position,
        Verdict.ADMITTED,
        Evidence.EMPTY);
  }

  /** Returns the amendment as it is read back. {@code version} was filed at 630 s. */
  private static Plan applyRequest(Plan version, AmendRequest request) {
    Plan plan =
        Amendments.applyRequest(request, computeId(version), version, getTime(630), AIRSPACE);
    PlanValidator.validatePlan(plan, AIRSPACE);
    return PlanCodec.encodePlan(plan, AIRSPACE).decodePlan();
  }

  private static AmendRequest createAirborneDiversion(int asOfSeconds, int startSlot) {
    return new AmendRequest(
        getTime(asOfSeconds),
        new AmendRequest.Diversion(
            List.of(createLeg(12, startSlot, startSlot + 5)), /* startsInAir= */ true),
        null,
        null);
  }

  private static FreezeExit.Position createPosition(int cellIndex, int seconds) {
    return new FreezeExit.Position(CELLS.get(cellIndex), 0, getNanos(seconds));
  }

  private static Reservation createLeg(int cellIndex, int startSlot, int endSlot) {
    return new Reservation(getCells(cellIndex), 1, createWindow(startSlot, endSlot));
  }

  private static PlanId computeId(Plan plan) {
    return PlanCodec.encodePlan(plan, AIRSPACE).id();
  }

  private static Instant getTime(int seconds) {
    return Instant.ofEpochSecond(BASE_SECONDS + seconds);
  }

  private static long getNanos(int seconds) {
    return (BASE_SECONDS + seconds) * Window.NANOS_PER_SECOND;
  }
}
