package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.CELLS;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.createFlight;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The limits of plans that concern a flight that has started, and the helpers that build them. */
class AirborneFlightTest {
  private static final PlanId ID = new PlanId(0, 0, 1);
  private static final Plan FLIGHT = createRoute(2, 0, 0, 90);

  @Test
  void newFlightMustBeFiledBeforeItsEndAndWithinAnHourOfItsStart() {
    assertThat(FilingDeadline.of(FLIGHT).unixMicros()).isEqualTo(getNanos(60) / 1000);

    FilingDeadline deadline = FilingDeadline.of(createRoute(1, 0, 0, 3));
    assertThat(deadline.unixMicros()).isEqualTo(getNanos(3) / 1000);
    assertThat(deadline.createError()).hasMessageContaining("has wholly ended");
  }

  @ParameterizedTest
  @CsvSource({"2, 0, 100, 100", "1, 0, 200, 150", "3, 0, 100, 60", "2, 1, 100, 60", "2, 1, 10, 10"})
  void onlyWhatAmendmentAddsHasAgeLimit(int units, int cellIndex, int endSlot, int expectedSlot) {
    assertThat(
            FilingDeadline.of(createRoute(units, cellIndex, 0, endSlot), List.of(FLIGHT), AIRSPACE)
                .unixMicros())
        .isEqualTo(getNanos(expectedSlot) / 1000);
  }

  @Test
  void amendmentThatAddsNothingHasNoDeadline() {
    assertThat(FilingDeadline.of(createRoute(2, 0, 0, 10), List.of(FLIGHT), AIRSPACE))
        .isEqualTo(FilingDeadline.NONE);
  }

  @Test
  void withdrawalThatSparesStartedFlightsExpiresAtTheirClearanceTime() {
    EncodedPlan target = PlanCodec.encodePlan(FLIGHT, AIRSPACE);
    assertThat(
            FilingDeadline.NONE
                .limitToFlightStart(target, getNanos(9))
                .limitToFlightStart(target, getNanos(5))
                .limitToFlightStart(target, getNanos(7))
                .unixMicros())
        .isEqualTo(getNanos(5) / 1000 - 30_000_000);
  }

  @ParameterizedTest
  @CsvSource({"-31, 20", "-30, 5", "0, 5", "180, 5"})
  void amendmentContinuesFlightOnlyIfFiledAfterItsClearanceTime(
      long offsetSeconds, int expectedStartSlot) {
    PlanId amendmentId = new PlanId(0, 0, 2);
    FlightStarts starts = new FlightStarts(getNanos(10));
    starts.addFlight(
        amendmentId,
        addTarget(createRoute(1, 0, 20, 30)),
        getNanos(5) / 1000 + offsetSeconds * 1_000_000);

    assertThat(starts.findNextTarget()).isEqualTo(ID);
    starts.addTarget(createRoute(1, 0, 5, 15), 0);

    assertThat(starts.findNextTarget()).isNull();
    assertThat(starts.findStartNanos(amendmentId)).isEqualTo(getNanos(expectedStartSlot));
  }

  @ParameterizedTest
  @CsvSource({"4, 20", "10, 5", "20, 20"})
  void amendmentRecordsStartOnlyIfItsTargetAloneShowsIt(int filedSlot, int expectedStartSlot) {
    EncodedPlan target = PlanCodec.encodePlan(createRoute(1, 0, 5, 25), AIRSPACE);
    EncodedPlan amendment = PlanCodec.encodePlan(addTarget(createRoute(1, 0, 20, 30)), AIRSPACE);
    DecidedPlan decided =
        new DecidedPlan(new EncodedPlan(ID, target.content()), 1, Verdict.ADMITTED, Evidence.EMPTY);

    EncodedPlan saved =
        FlightStarts.annotatePlan(amendment, List.of(decided), getNanos(filedSlot) / 1000);

    assertThat(saved.id()).isEqualTo(amendment.id());
    assertThat(saved.decodePlan().findFlightStartNanos()).isEqualTo(getNanos(expectedStartSlot));
  }

  @Test
  void flightWithManyEarlierVersionsHasNotStarted() {
    Plan version = addTarget(createRoute(1, 0, 20, 30));
    FlightStarts starts = new FlightStarts(getNanos(10));
    starts.addFlightForDeadline(ID, version, getNanos(9) / 1000);

    for (int index = 0; index < 2000; index++) {
      assertThat(starts.findNextTarget()).isNotNull();
      starts.addTarget(version, getNanos(9) / 1000);
    }

    assertThat(starts.findStartNanos(ID)).isEqualTo(getNanos(20));
  }

  /** By this clock the amendment itself has started, but the stamping node's may be right. */
  @Test
  void fastClockDoesNotHideEarlierStartFromDeadline() {
    FlightStarts starts = new FlightStarts(getNanos(25));
    starts.addFlightForDeadline(ID, addTarget(createRoute(1, 0, 20, 30)), getNanos(9) / 1000);

    assertThat(starts.findNextTarget()).isEqualTo(ID);
    starts.addTarget(createRoute(1, 0, 5, 15), 0);

    assertThat(starts.findStartNanos(ID)).isEqualTo(getNanos(5));
  }

  @Test
  void shiftAndReleaseKeepUnitsAndNoiseAndOmitPassedSlots() {
    Amendments amendments = createAmendments(FLIGHT, 70);

    assertThat(
            amendments
                .shiftFlight("route", Duration.ofMinutes(5))
                .withOptions(Plan.Options.DEFAULT))
        .isEqualTo(addTarget(createRoute(2, 0, 70, 95)));
    assertThat(amendments.releaseRemainder("route", getTime(72)).withOptions(Plan.Options.DEFAULT))
        .isEqualTo(addTarget(createRoute(2, 0, 70, 72)));
    assertThat(amendments.releaseRemainder("route", getTime(70)).reservations()).isEmpty();
    assertThatThrownBy(() -> amendments.shiftFlight("route", Duration.ofMinutes(-20)))
        .hasMessageContaining("wholly ended");
  }

  /** Expects the known issue long-delay-frees-airborne-route. */
  @Test
  void delayAboveTimeFlownReservesNothingUntilNewTakeOff() {
    assertThat(
            createAmendments(FLIGHT, 2)
                .shiftFlight("route", Duration.ofMinutes(5))
                .findFlightStartNanos())
        .isEqualTo(getNanos(5));
  }

  @Test
  void amendmentOfSilentFlightStatesLowestNoise() {
    Plan silent =
        createFlight("route", 0, 1, Noise.UNSTATED)
            .withOptions(new Plan.Options(RuleVersion.V1, null, null, false));

    assertThat(
            createAmendments(silent, 0)
                .releaseRemainder("route", getTime(1))
                .getCountedNoiseDb(AIRSPACE))
        .isZero();
  }

  @Test
  void amendmentOmitsPassedSlotsOfConstraints() {
    Plan flight =
        FLIGHT.withEffects(
            FLIGHT.reservations(),
            List.of(
                new Constraint.Freeze(createWindow(0, 90), getCells(1)),
                new Constraint.Freeze(createWindow(0, 5), getCells(2))),
            List.of());

    Plan amendment = createAmendments(flight, 70).releaseRemainder("route", getTime(72));

    assertThat(amendment.constraints())
        .containsExactly(new Constraint.Freeze(createWindow(70, 90), getCells(1)));
    assertThat(FilingDeadline.of(amendment, List.of(flight), AIRSPACE).unixMicros())
        .isGreaterThan(getNanos(72) / 1000);
  }

  @Test
  void refusesIdsThatCouldNotBeReadBack() {
    List<PlanId> ids = List.of(PlanId.parseId("0".repeat(48)));

    for (PlanAnnotations annotations :
        List.of(
            PlanAnnotations.NONE.withFlightParts(ids),
            PlanAnnotations.NONE.withPreemptionTargets(ids))) {
      assertThatThrownBy(
              () -> PlanValidator.validatePlan(FLIGHT.withAnnotations(annotations), AIRSPACE))
          .hasMessageContaining("only zeros");
    }
  }

  @Test
  void recordCoversSlotsFromAdmissionToReplacement() {
    Replacement replacement =
        new Replacement(ID, Positions.createPosition(1, 0), getNanos(7) / 1000);

    assertThat(Amendments.getRecordWindow(getNanos(2) / 1000 + 1, replacement, AIRSPACE))
        .isEqualTo(createWindow(2, 8));
  }

  @ParameterizedTest
  @CsvSource({
    "1, 0, 5, expected a triple",
    "0, 1, 5, expected a triple",
    "0, 0, -1, expected a triple",
    "0, 0, 6, 30 seconds ahead"
  })
  void exitMustStartWhereFlightIsAirborne(int cellIndex, int layer, int slot, String message) {
    assertThatThrownBy(
            () -> fileExit(FLIGHT, new FreezeExit(CELLS.get(cellIndex), layer, getNanos(slot)), 5))
        .hasMessageContaining(message);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void exitCannotBeProlonged(boolean isEmergency) {
    Plan flight =
        new Plan("acme", "route", 2, 55, isEmergency, FLIGHT.reservations(), List.of(), List.of());
    Plan leaving = fileExit(flight, new FreezeExit(CELLS.getFirst(), 0, getNanos(5)), 5);
    FreezeExit later = new FreezeExit(CELLS.getFirst(), 0, getNanos(14));

    assertThat(fileExit(leaving, leaving.options().exit(), 14).options().exit())
        .isEqualTo(leaving.options().exit());
    assertThatThrownBy(() -> fileExit(leaving, later, 24)).hasMessageContaining("the same exit");
    assertThatThrownBy(() -> fileExit(leaving, null, 24)).hasMessageContaining("the same exit");
    assertThat(fileExit(leaving, null, 25).options().exit()).isNull();
  }

  @Test
  void contingencyMayFollowFlightForAnHour() {
    assertThatCode(() -> fileContingency(getRing(6), 149, 164, 149)).doesNotThrowAnyException();
  }

  /**
   * The earlier version reserves the declared cell from slot 0 to 90; the amendment is far away.
   */
  @ParameterizedTest
  @CsvSource({"10, 20, true", "10, 69, true", "10, 70, false", "-1, 20, false"})
  void contingencyMayLieOnVersionThatWasFlownInTheLastHour(
      int amendedSlot, int nowSlot, boolean expectedNear) {
    Plan declaration =
        Contingencies.createDeclaration(
            "acme",
            "stray",
            ID,
            new Constraint.Freeze(createWindow(nowSlot, nowSlot + 15), getCells(0)));
    Reservation distant = new Reservation(getRing(20), 1, createWindow(10, 90));
    Plan amendment = FLIGHT.withEffects(List.of(distant), List.of(), List.of(ID));
    RecentRoute route =
        new RecentRoute(declaration, amendment, getNanos(amendedSlot) / 1000, getNanos(nowSlot));

    if (route.findNextTarget() != null) {
      route.addTarget(FLIGHT, 0);
    }

    assertThat(route.findNextTarget()).isNull();
    assertThat(route.findDistantCell() == null).isEqualTo(expectedNear);
  }

  @ParameterizedTest
  @CsvSource({
    "0, 0, 5, -1, a flight that has started",
    "0, 5, 21, 5, 15 minutes",
    "0, 11, 15, 5, 5 minutes ahead",
    "7, 5, 10, 5, 6 cells",
    "0, 150, 151, 150, 60 minutes",
    "11, 5, 10, 5, limit of 64"
  })
  void contingencyIsBounded(int distance, int startSlot, int endSlot, int nowSlot, String message) {
    assertThatThrownBy(() -> fileContingency(getRing(distance), startSlot, endSlot, nowSlot))
        .hasMessageContaining(message);
  }

  @Test
  void contingencyIsOnlyOneFreeze() {
    Plan.Options options = new Plan.Options(RuleVersion.DEFAULT, null, ID, false);
    Plan cap =
        createConstraintPlan("c", new Constraint.NoiseCap(createWindow(0, 1), getCells(0), 0))
            .withOptions(options);

    assertThatThrownBy(() -> PlanValidator.validatePlan(cap, AIRSPACE))
        .hasMessageContaining("one constraint, a freeze");
  }

  private static void fileContingency(CellSet cells, int startSlot, int endSlot, int nowSlot) {
    Plan plan =
        Contingencies.createDeclaration(
            "acme", "stray", ID, new Constraint.Freeze(createWindow(startSlot, endSlot), cells));
    PlanValidator.validatePlan(plan, AIRSPACE);
    FlightStarts starts = new FlightStarts(getNanos(nowSlot));
    starts.addFlight(ID, FLIGHT, 0);
    Contingencies.validateFlight(
        plan,
        new RecentRoute(plan, FLIGHT, 0, getNanos(nowSlot)),
        starts.hasStarted(ID),
        getNanos(nowSlot));
  }

  private static CellSet getRing(int distance) {
    return CellSet.of(
        Cells.H3.gridRingUnsafe(CELLS.getFirst(), distance).stream()
            .mapToLong(Long::longValue)
            .toArray());
  }

  private static Plan fileExit(Plan flight, FreezeExit exit, int nowSlot) {
    Plan plan =
        createAmendments(flight, nowSlot)
            .replaceReservations("exit", flight.reservations())
            .withOptions(new Plan.Options(RuleVersion.DEFAULT, exit, null, false));
    FreezeExit.validateExit(plan, List.of(flight), getNanos(nowSlot), AIRSPACE);
    return plan;
  }

  private static Amendments createAmendments(Plan flight, int nowSlot) {
    return new Amendments(ID, flight, Instant.EPOCH, getTime(nowSlot).plusSeconds(1), AIRSPACE);
  }

  private static Plan addTarget(Plan plan) {
    return plan.withEffects(plan.reservations(), List.of(), List.of(ID));
  }

  private static Plan createRoute(int units, int cellIndex, int startSlot, int endSlot) {
    Reservation reservation =
        new Reservation(getCells(cellIndex), 1, createWindow(startSlot, endSlot));
    return createFlight("route", 0, units, 55)
        .withEffects(List.of(reservation), List.of(), List.of());
  }

  private static long getNanos(int slot) {
    return createWindow(slot, slot).startNanos();
  }

  private static Instant getTime(int slot) {
    return Instant.EPOCH.plusNanos(getNanos(slot));
  }
}
