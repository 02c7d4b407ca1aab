package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Shifts of flights whose earlier amendments resemble a shift. */
class ShiftHistoryClusterTest extends AbstractSplitFlightTest {
  @Test
  void delayAfterExtensionInAirKeepsTakeOff() throws IOException {
    Plan flight = changeWindow(createRoute(70, -300, 1), 0, 1140);
    clients.submitPlan(flight);
    Plan extension = changeWindow(flight, 0, 300);
    amendCurrentVersion(flight, "--route=" + cluster.writePlans(extension));

    amendCurrentVersion(flight, "--shift-s=600");

    assertThat(listActiveWindows(flight))
        .containsExactly(changeWindow(extension, 600, 600).findFlightWindow());
  }

  @Test
  void delayAfterReleaseInLastLegKeepsEarlierLeg() throws IOException {
    Plan route = createRoute(71, -600, 2);
    Reservation first = route.reservations().getFirst();
    Reservation last = route.reservations().getLast();
    long startSeconds = first.window().getStartSeconds();
    Plan flight =
        route.withEffects(
            List.of(
                new Reservation(
                    first.cells(), 1, Window.ofSeconds(startSeconds, startSeconds + 300)),
                new Reservation(
                    last.cells(), 1, Window.ofSeconds(startSeconds + 300, startSeconds + 1500))),
            List.of(),
            List.of());
    clients.submitPlan(flight);
    amendCurrentVersion(flight, formatReleaseOption(flight, 300));

    amendCurrentVersion(flight, "--shift-s=900");

    Window expected = Window.ofSeconds(startSeconds + 900, startSeconds + 1200);
    assertThat(
            Amendments.clipReservations(
                authority.readPlan(readCurrentId(flight)).plan().reservations(), expected))
        .contains(new Reservation(first.cells(), 1, expected));
  }

  @Test
  void delayAfterRecordedShiftKeepsTakeOff() throws IOException {
    List<Plan> parts = createParts(72, -900, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan first = parts.getFirst();
    PlanId id = authority.computePlanId(first);
    delayFlight(id);
    assertThat(cluster.runAs(first.operator(), "amend", id.toString(), "--shift-s=300").exitCode())
        .isZero();

    amendCurrentVersion(first, "--shift-s=900");

    assertShiftedParts(parts, 1200);
  }

  @Test
  void extensionInAirIsNotTakenForBegunDelay() throws IOException {
    List<Plan> parts = createParts(73, -900, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan extension = changeWindow(parts.getFirst(), 900, 300);
    amendCurrentVersion(parts.getFirst(), "--route=" + cluster.writePlans(extension));

    amendCurrentVersion(parts.getLast(), "--shift-s=300");

    assertThat(listActiveWindows(extension))
        .extracting(Window::endNanos)
        .contains(changeWindow(extension, 0, 300).findFlightWindow().endNanos());
  }

  /** Another client shifts the parts with {@code shiftedIndexes}, in that order. */
  @ParameterizedTest
  @CsvSource({
    "74, false, -300, 01",
    "75, true, -300, 01",
    "76, false, 300, 210",
    "77, true, 300, 210",
    "78, false, 300, 21"
  })
  void overlapOfShiftLengthIsKept(
      int latitude, boolean isExtension, int shiftSeconds, String shiftedIndexes)
      throws IOException {
    List<Plan> parts = submitShortParts(latitude);
    List<Plan> resized = new ArrayList<>(parts);
    int resizedIndex = isExtension ? 0 : 1;
    resized.set(
        resizedIndex,
        changeWindow(parts.get(resizedIndex), isExtension ? 0 : -300, isExtension ? 300 : 0));
    amendCurrentVersion(
        parts.get(resizedIndex), "--route=" + cluster.writePlans(resized.get(resizedIndex)));
    String namedId = readCurrentId(parts.getFirst()).toString();
    shiftedIndexes.chars().forEach(digit -> shiftOnePart(parts.get(digit - '0'), shiftSeconds));

    CommandResult result =
        cluster.runAs(parts.getFirst().operator(), "amend", namedId, "--shift-s=" + shiftSeconds);

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertShiftedParts(resized, shiftSeconds);
  }

  /** Each part has had one advance, but only that of the first belongs to the requested shift. */
  @Test
  void completionThatWouldLeaveGapIsRefused() throws IOException {
    List<Plan> parts = submitShortParts(79);
    Plan first = parts.getFirst();
    amendCurrentVersion(first, "--route=" + cluster.writePlans(changeWindow(first, 0, -180)));
    String namedId = readCurrentId(first).toString();
    List.of(1, 2, 0).forEach(index -> shiftOnePart(parts.get(index), -300));

    CommandResult result = cluster.runAs(first.operator(), "amend", namedId, "--shift-s=-300");

    assertThat(result.exitCode()).as("%s", result).isOne();
    assertThat(result.errors()).contains("gap", readCurrentId(parts.get(1)).toString());
  }

  @Test
  void shiftAboveTripleLimitAmendsNoPart() throws IOException {
    List<Plan> parts = createUnlinkedParts(66, 1800);
    assertThat(runSubmit(parts).exitCode()).isZero();
    List<PlanId> ids = parts.stream().map(this::readCurrentId).toList();

    CommandResult result =
        cluster.runAs(
            parts.getFirst().operator(), "amend", ids.getFirst().toString(), "--shift-s=90");

    assertThat(result.exitCode()).as("%s", result).isOne();
    assertThat(parts.stream().map(this::readCurrentId)).isEqualTo(ids);
    assertThat(result.errors()).contains("limit of 10000", "multiple of the slot length, 60 s");
    amendCurrentVersion(parts.getFirst(), "--shift-s=120");
    assertShiftedParts(parts, 120);
  }

  @Test
  void completionKeepsGapOfResizeBetweenShiftedParts() throws IOException {
    List<Plan> parts = submitShortParts(67);
    Plan shortened = changeWindow(parts.get(1), 0, -60);
    amendCurrentVersion(parts.get(1), "--route=" + cluster.writePlans(shortened));
    List.of(1, 2).forEach(index -> shiftOnePart(parts.get(index), 300));

    amendCurrentVersion(parts.getFirst(), "--shift-s=300");

    assertShiftedParts(List.of(parts.getFirst(), shortened, parts.getLast()), 300);
  }

  @Test
  void partReroutedAfterShiftIsNotShiftedAgain() throws IOException {
    List<Plan> parts = submitShortParts(68);
    Plan first = parts.getFirst();
    shiftOnePart(first, 300);
    Reservation shifted = changeWindow(first, 300, 300).reservations().getFirst();
    Plan route =
        first.withEffects(
            List.of(new Reservation(shifted.cells(), 1, shifted.window())), List.of(), List.of());
    amendCurrentVersion(first, "--route=" + cluster.writePlans(route));

    amendCurrentVersion(parts.get(1), "--shift-s=300");

    assertShiftedParts(parts, 300);
  }

  @Test
  void partExtendedInAirIsNotShiftedAgain() throws IOException {
    Plan route = createRoute(69, 0, 3);
    List<Plan> legs =
        route.reservations().stream()
            .sorted(Comparator.comparingLong(leg -> leg.window().startNanos()))
            .map(leg -> route.withEffects(List.of(leg), List.of(), List.of()))
            .toList();
    Plan first =
        joinLegs(changeWindow(legs.get(0), -420, 240), changeWindow(legs.get(1), 240, 360));
    Plan last = changeWindow(legs.get(2), 360, 900);
    FlightParts.linkParts(List.of(first, last), authority.getAirspace())
        .forEach(clients::submitPlan);
    Plan extended =
        joinLegs(changeWindow(legs.get(0), 0, 240), changeWindow(legs.get(1), 240, 420));
    amendCurrentVersion(first, "--route=" + cluster.writePlans(extended));
    String namedId = readCurrentId(last).toString();
    shiftOnePart(last, 300);
    Plan delayed = joinLegs(changeWindow(legs.get(0), 0, 540), changeWindow(legs.get(1), 540, 720));
    amendCurrentVersion(first, "--route=" + cluster.writePlans(delayed));
    List<Window> expected = listActiveWindows(route);

    CommandResult result = cluster.runAs(route.operator(), "amend", namedId, "--shift-s=300");

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertThat(listActiveWindows(route)).containsExactlyInAnyOrderElementsOf(expected);
  }

  @Test
  void partWithRestoredTakeOffIsNotShiftedAgain() throws IOException {
    List<Plan> parts = submitShortParts(65);
    parts.forEach(part -> shiftOnePart(part, -1980));
    parts.reversed().forEach(part -> shiftOnePart(part, 420));
    shiftOnePart(parts.getFirst(), 420);

    amendCurrentVersion(parts.get(1), "--shift-s=420");

    assertShiftedParts(parts, -1980 + 2 * 420);
  }

  @Test
  void completionMovesPartsAfterShortenedPart() throws IOException {
    List<Plan> parts = submitShortParts(64);
    Plan first = parts.getFirst();
    Plan shortened = changeWindow(first, 0, -60);
    amendCurrentVersion(first, "--route=" + cluster.writePlans(shortened));
    String namedId = readCurrentId(first).toString();
    shiftOnePart(first, 300);

    CommandResult result = cluster.runAs(first.operator(), "amend", namedId, "--shift-s=300");

    assertThat(result.exitCode()).as("%s", result).isZero();
    assertShiftedParts(List.of(shortened, parts.get(1), parts.getLast()), 300);
  }

  private static Plan joinLegs(Plan first, Plan last) {
    return first.withEffects(
        List.of(first.reservations().getFirst(), last.reservations().getFirst()),
        List.of(),
        List.of());
  }

  /** Submits three linked parts of 10 minutes. */
  private List<Plan> submitShortParts(int latitude) {
    Plan first = changeWindow(createParts(latitude, 1800, 1, false).getFirst(), 0, -900);
    List<Plan> parts =
        Stream.of(0, 600, 1200).map(seconds -> changeWindow(first, seconds, seconds)).toList();
    FlightParts.linkParts(parts, authority.getAirspace()).forEach(clients::submitPlan);
    return parts;
  }

  private void shiftOnePart(Plan part, int shiftSeconds) {
    clients.submitPlan(
        authority
            .prepareAmendments(readCurrentId(part))
            .shiftFlight(part.reference(), Duration.ofSeconds(shiftSeconds)));
  }

  private void assertShiftedParts(List<Plan> parts, int shiftSeconds) {
    assertThat(listActiveWindows(parts.getFirst()))
        .containsExactlyInAnyOrderElementsOf(
            parts.stream()
                .map(part -> changeWindow(part, shiftSeconds, shiftSeconds).findFlightWindow())
                .toList());
  }

  /** Moves the start and the end of the one reservation of {@code plan}. */
  private static Plan changeWindow(Plan plan, long startChangeSeconds, long endChangeSeconds) {
    Reservation reservation = plan.reservations().getFirst();
    Window window =
        Window.ofSeconds(
            reservation.window().getStartSeconds() + startChangeSeconds,
            reservation.window().getEndSeconds() + endChangeSeconds);
    return plan.withEffects(
        List.of(new Reservation(reservation.cells(), reservation.layerMask(), window)),
        List.of(),
        List.of());
  }
}
