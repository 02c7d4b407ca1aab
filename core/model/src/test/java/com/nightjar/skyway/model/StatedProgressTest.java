package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.BASE_SECONDS;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are seconds after the take-off of a flight that spends 1 slot in each of 10 cells. */
class StatedProgressTest {
  private static final DecidedPlan FLIGHT =
      savePlan(
          new Plan("acme", "order", 1, 55, false, createRoute(0, 0), List.of(), List.of()), -900);

  @ParameterizedTest
  @CsvSource({
    "-600, -300, -600, true",
    "-600, -300, -241, true",
    "-600, -300, -240, false",
    "-60, -300, -60, false",
    "-10, -300, -10, false",
    "1, -300, 1, false",
    "120, -120, 120, true",
    "120, -121, 120, false",
    "1, -120, 120, false",
    "120, 900, 200, true"
  })
  void advanceKeepsTakeOffOrIsWithinTimeFlown(
      int asOf, int shiftSeconds, int filed, boolean expectedSupport) {
    Plan plan = applyRequest(FLIGHT, AmendRequest.ofShift(getTime(asOf), shiftSeconds));

    assertThat(isSupported(plan, FLIGHT, filed)).isEqualTo(expectedSupport);
  }

  @Test
  void repeatedAdvancesShareTheTimeFlown() {
    DecidedPlan version =
        savePlan(applyRequest(FLIGHT, AmendRequest.ofShift(getTime(100), -100)), 100);

    assertThat(List.of(-10, -11))
        .map(seconds -> applyRequest(version, AmendRequest.ofShift(getTime(110), seconds)))
        .map(plan -> isSupported(plan, version, 110))
        .containsExactly(true, false);
  }

  @ParameterizedTest
  @CsvSource({
    "-600, 0, -10, false, -541, true",
    "-600, 0, -10, false, -540, false",
    "-600, 0, -12, false, -600, false",
    "1, 0, -1, false, 1, false",
    "300, 0, 0, false, 300, true",
    "300, 1, 0, false, 300, false",
    "300, 1, 3, false, 300, false",
    "300, 1, 3, true, 300, false",
    "300, 1, 4, true, 300, true",
    "60, 5, 1, true, 179, true",
    "60, 5, 1, true, 180, false"
  })
  void diversionCountsAsFlownOnlyWhatTheFlightHeld(
      int asOf, int cell, int slot, boolean startsInAir, int filed, boolean expectedSupport) {
    AmendRequest.Change change = new AmendRequest.Diversion(createRoute(cell, slot), startsInAir);
    Plan plan = applyRequest(FLIGHT, new AmendRequest(getTime(asOf), change, null, null));

    assertThat(isSupported(plan, FLIGHT, filed)).isEqualTo(expectedSupport);
  }

  @Test
  void remainderOfRouteIsNotSavedAsTakeOff() {
    Plan plan =
        applyRequest(
            FLIGHT, AmendRequest.ofDiversion(getTime(-10), createRoute(0, 0).subList(3, 10)));

    assertThat(isSupported(plan, FLIGHT, 179)).isTrue();
    assertThat(isSupported(plan, FLIGHT, 181)).isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {-600, 100})
  void copiedAmendmentIsRefusedOnceItsRouteHasBegun(int asOf) {
    for (AmendRequest request :
        List.of(
            AmendRequest.ofShift(getTime(asOf), 0),
            AmendRequest.ofRelease(getTime(asOf), getTime(540)),
            AmendRequest.ofDiversion(getTime(asOf), createRoute(0, 0)))) {
      Plan amended = applyRequest(FLIGHT, request);
      DecidedPlan version = savePlan(amended, asOf);
      Plan edited =
          amended.withEffects(createRoute(0, 0).subList(5, 9), List.of(), List.of(version.getId()));

      assertThat(isSupported(amended, FLIGHT, asOf)).isTrue();
      assertThat(isSupported(edited, version, 300)).as("%s", request).isFalse();
    }
  }

  @Test
  void repetitionOfTargetsRequestCannotFollowClearance() {
    AmendRequest request = AmendRequest.ofShift(getTime(-600), 300);
    DecidedPlan version = savePlan(applyRequest(FLIGHT, request), -600);

    assertThat(isSupported(applyRequest(version, request), version, 270)).isTrue();
    assertThat(isSupported(applyRequest(version, request), version, 271)).isFalse();
  }

  /** The return leg begins at 900, so it can be cleared after 870. */
  @ParameterizedTest
  @CsvSource({"700, 870, true", "700, 871, false", "100, 871, false", "870, 880, true"})
  void changeCannotFollowClearanceOfLaterLeg(int asOf, int filed, boolean expectedSupport) {
    List<Reservation> legs =
        Stream.concat(createRoute(0, 0).stream(), createRoute(0, 15).stream()).toList();
    DecidedPlan roundTrip =
        savePlan(FLIGHT.plan().decodePlan().withEffects(legs, List.of(), List.of()), -900);

    for (AmendRequest request :
        List.of(
            AmendRequest.ofShift(getTime(asOf), 180),
            AmendRequest.ofDiversion(getTime(asOf), createRoute(1, 18)))) {
      assertThat(isSupported(applyRequest(roundTrip, request), roundTrip, filed))
          .as("%s", request)
          .isEqualTo(expectedSupport);
    }
  }

  @Test
  void releaseMayPrecedeTheAsOfOfItsTarget() {
    DecidedPlan version =
        savePlan(applyRequest(FLIGHT, AmendRequest.ofShift(getTime(130), 0)), 130);
    Plan release = applyRequest(version, AmendRequest.ofRelease(getTime(110), getTime(110)));
    List<Plan> targets = List.of(version.plan().decodePlan());
    Plan forged = release.withEffects(createRoute(5, -8), List.of(), release.replaces());

    assertThat(isSupported(release, version, 140)).isTrue();
    assertThat(FilingDeadline.of(release, targets, AIRSPACE).unixMicros())
        .isEqualTo(getMicros(3660));
    assertThat(FilingDeadline.of(forged, targets, AIRSPACE).unixMicros()).isEqualTo(getMicros(120));
  }

  private static boolean isSupported(Plan plan, DecidedPlan target, int filedSeconds) {
    return getMicros(filedSeconds)
        <= StatedProgress.findDeadline(plan, List.of(target), AIRSPACE).unixMicros();
  }

  private static Plan applyRequest(DecidedPlan version, AmendRequest request) {
    Instant filedAt = Instant.ofEpochMilli(version.getFiledMicros() / 1000);
    Plan plan =
        Amendments.applyRequest(
            request, version.getId(), version.plan().decodePlan(), filedAt, AIRSPACE);
    return PlanCodec.encodePlan(plan, AIRSPACE).decodePlan();
  }

  private static DecidedPlan savePlan(Plan plan, int filedSeconds) {
    return new DecidedPlan(
        PlanCodec.encodePlan(plan, AIRSPACE),
        Positions.createPosition(getMicros(filedSeconds), 0),
        Verdict.ADMITTED,
        Evidence.EMPTY);
  }

  private static List<Reservation> createRoute(int firstCell, int firstSlot) {
    return IntStream.range(0, 10)
        .mapToObj(index ->
            new Reservation(
                getCells(firstCell + index),
                1,
                createWindow(firstSlot + index, firstSlot + index + 1)))
        .toList();
  }

  private static Instant getTime(int seconds) {
    return Instant.ofEpochSecond(BASE_SECONDS + seconds);
  }

  private static long getMicros(int seconds) {
    return (BASE_SECONDS + seconds) * 1_000_000;
  }
}
