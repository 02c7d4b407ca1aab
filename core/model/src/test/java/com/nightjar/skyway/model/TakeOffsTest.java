package com.nightjar.skyway.model;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.BASE_SECONDS;
import static com.nightjar.skyway.model.TestPlans.createWindow;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Times are seconds after the first take-off. */
class TakeOffsTest {
  /** Its first cell is held for 3 slots by two reservations. The return leg begins in slot 10. */
  private static final Plan ROUND_TRIP =
      new Plan(
          "acme",
          "order",
          1,
          55,
          false,
          List.of(
              createReservation(0, 0, 1),
              createReservation(0, 1, 3),
              createReservation(1, 2, 6),
              createReservation(1, 10, 11),
              createReservation(0, 11, 12)),
          List.of(),
          List.of());

  @ParameterizedTest
  @CsvSource({
    "-600, false",
    "179, false",
    "180, true",
    "359, true",
    "360, false",
    "571, false",
    "659, false",
    "660, true"
  })
  void takeOffPassesWhenItsLegReleasesFirstCell(int nowSeconds, boolean expectedPassed) {
    assertThat(hasPassed(ROUND_TRIP, nowSeconds)).isEqualTo(expectedPassed);
  }

  @ParameterizedTest
  @CsvSource({"0, true", "120, true", "121, false", "300, false", "900, false"})
  void delayRestoresTakeOffOnlyIfFirstCellIsReservedAgain(
      int shiftSeconds, boolean expectedPassed) {
    Plan delayed =
        Amendments.applyRequest(
            AmendRequest.ofShift(Instant.ofEpochSecond(BASE_SECONDS + 300), shiftSeconds),
            new PlanId(1, 2, 3),
            ROUND_TRIP,
            Instant.ofEpochSecond(BASE_SECONDS - 900),
            AIRSPACE);

    assertThat(hasPassed(delayed, 300)).isEqualTo(expectedPassed);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 30, 59})
  void shiftKeepsStopOfOneSlot(int shiftSeconds) {
    Plan flight =
        ROUND_TRIP.withEffects(
            List.of(createReservation(0, 0, 1), createReservation(1, 2, 3)), List.of(), List.of());
    Plan shifted =
        Amendments.applyRequest(
            AmendRequest.ofShift(Instant.ofEpochSecond(BASE_SECONDS), shiftSeconds),
            new PlanId(1, 2, 3),
            flight,
            Instant.ofEpochSecond(BASE_SECONDS - 900),
            AIRSPACE);

    assertThat(hasPassed(shifted, 120 + shiftSeconds)).isFalse();
  }

  private static boolean hasPassed(Plan flight, int nowSeconds) {
    return TakeOffs.hasPassed(
        flight, (BASE_SECONDS + nowSeconds) * Window.NANOS_PER_SECOND, AIRSPACE);
  }

  private static Reservation createReservation(int cell, int startSlot, int endSlot) {
    return new Reservation(getCells(cell), 1, createWindow(startSlot, endSlot));
  }
}
