package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Changes and alternatives leave no gap in what a flight holds. */
class AmendmentClusterTest extends AbstractSplitFlightTest {
  @Test
  void twoShiftsOfAirborneFlightEqualTheirSum() throws IOException {
    Plan flight = createRoute(20, -600, 20);
    PlanId id = clients.submitPlan(flight).id();
    Plan expected = authority.prepareAmendments(id).shiftFlight("route", Duration.ofSeconds(480));

    for (int count = 0; count < 2; count++) {
      assertThat(
              cluster
                  .runAs(flight.operator(), "amend", "--reference=route", "--shift-s=240")
                  .exitCode())
          .isZero();
    }

    Window remainder =
        authority
            .getAirspace()
            .alignWindow(
                Window.ofSeconds(
                    authority.readServiceTime().getEpochSecond() + 10,
                    expected.findFlightWindow().getEndSeconds()));
    assertThat(authority.readPlan(authority.readPlan(id).current()).plan().reservations())
        .containsAll(Amendments.clipReservations(expected.reservations(), remainder));
  }

  @ParameterizedTest
  @CsvSource({"21, 600", "22, -600"})
  void shiftMovesEveryPartOnce(int latitude, int shiftSeconds) throws IOException {
    List<Plan> parts = createParts(latitude, 1800, 3, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    AtomicInteger submissionCount = new AtomicInteger();
    SubmissionProxy proxy =
        clients.createProxy(
            parts.getFirst().operator(),
            _ -> {
              if (submissionCount.incrementAndGet() == 2) {
                throw SubmissionProxy.createFailure(ErrorCode.UNAVAILABLE);
              }
            });
    String[] command = {
      "amend", authority.computePlanId(parts.getFirst()).toString(), "--shift-s=" + shiftSeconds
    };

    assertThat(proxy.runCommand(command).exitCode()).isEqualTo(Output.EXIT_UNDECIDED);
    assertThat(proxy.runCommand(command).exitCode()).isZero();
    assertThat(proxy.runCommand(command).exitCode()).isZero();

    assertThat(listActiveWindows(parts.getFirst()))
        .containsExactlyInAnyOrderElementsOf(
            parts.stream()
                .map(part ->
                    part.findFlightWindow().shiftWindow(shiftSeconds * Window.NANOS_PER_SECOND))
                .toList());
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void excludedShiftLeavesEveryPartAsItWas(boolean isRace) throws IOException {
    int latitude = isRace ? 23 : 24;
    List<Plan> parts = createParts(latitude, 1800, 3, false);
    Plan elsewhere = createParts(latitude + 10, 1800, 3, false).get(1);
    List<Plan> route =
        List.of(
            parts.getFirst(),
            parts.get(1).withEffects(elsewhere.reservations(), List.of(), List.of()));
    assertThat(runSubmit(route).exitCode()).isZero();
    Plan obstacle = createObstacle(shortenPart(parts.get(1)), false);
    if (!isRace) {
      clients.submitPlan(obstacle);
    }

    CommandResult result =
        clients
            .createProxy(parts.getFirst().operator(), _ -> clients.submitPlan(obstacle))
            .runCommand(
                "amend", authority.computePlanId(route.getLast()).toString(), "--shift-s=600");

    assertThat(result.exitCode()).as("%s", result).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(listActiveWindows(parts.getFirst()))
        .containsExactlyInAnyOrderElementsOf(route.stream().map(Plan::findFlightWindow).toList());
  }

  @Test
  void releaseFreesLaterParts() throws IOException {
    List<Plan> parts = createParts(25, -60, 3, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan first = parts.getFirst();

    assertThat(
            cluster
                .runAs(
                    first.operator(),
                    "amend",
                    authority.computePlanId(first).toString(),
                    "--release-after=+5m")
                .exitCode())
        .isZero();

    assertThat(listActiveWindows(first)).hasSize(1);
  }

  @Test
  void releaseCancelsPartInAnotherZone() throws IOException {
    Plan first = createParts(55, 1800, 1, false).getFirst();
    Plan last =
        first.withEffects(
            createParts(56, 1800, 2, false).getLast().reservations(), List.of(), List.of());
    assertThat(runSubmit(List.of(first, last)).exitCode()).isZero();

    amendCurrentVersion(first, formatReleaseOption(first, 600));

    assertThat(listActiveWindows(first)).hasSize(1);
  }

  @Test
  void partWithExitIsShiftedWithItsFlight() throws IOException {
    List<Plan> parts = createParts(28, -60, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan first = parts.getFirst();
    FreezeExit exit =
        new FreezeExit(
            first.reservations().getFirst().cells().getCell(0),
            0,
            Instant.EPOCH.until(authority.readServiceTime()).toNanos());
    PlanId id =
        clients
            .submitPlan(
                authority
                    .prepareAmendments(authority.computePlanId(first))
                    .leaveFreeze("survey", exit, first.reservations()))
            .id();

    assertThat(cluster.runAs(first.operator(), "amend", id.toString(), "--shift-s=60").exitCode())
        .isZero();

    assertThat(listActiveWindows(first))
        .contains(parts.getLast().findFlightWindow().shiftWindow(60 * Window.NANOS_PER_SECOND));
  }

  @Test
  void changesAndClearanceIgnoreOtherFlightWithSameReference() throws IOException {
    List<Plan> parts = createParts(29, -60, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan other =
        parts
            .getFirst()
            .withEffects(createRoute(30, -300, 30).reservations(), List.of(), List.of());
    PlanId otherId = clients.submitPlan(other).id();
    PlanId id =
        clients
            .submitPlan(
                authority
                    .prepareAmendments(authority.computePlanId(parts.getLast()))
                    .shiftFlight("survey", Duration.ofMinutes(1)))
            .id();
    freezeLastSlot(other.withEffects(other.reservations().reversed(), List.of(), List.of()));

    assertThat(authority.confirmClearance(id).denial()).isEqualTo(ClearanceAnswer.Denial.TOO_EARLY);
    assertThat(
            cluster
                .runAs(other.operator(), "amend", id.toString(), "--release-after=+3m")
                .exitCode())
        .isZero();
    assertThat(authority.readPlan(otherId).active()).isTrue();
  }

  /** No file records the run that has shifted the last part. */
  @ParameterizedTest
  @CsvSource({
    "40, 0, true, false",
    "41, 1, true, false",
    "42, 0, false, false",
    "51, 1, false, false",
    "60, 0, true, true",
    "61, 1, true, true",
    "62, 0, false, true",
    "63, 1, false, true"
  })
  void repetitionCompletesInterruptedShift(
      int latitude, int namedIndex, boolean isLinked, boolean statesTotal) throws IOException {
    List<Plan> parts = createParts(latitude, 1800, 2, false);
    (isLinked ? FlightParts.linkParts(parts, authority.getAirspace()) : parts)
        .forEach(clients::submitPlan);
    PlanId lastId = authority.computePlanId(parts.getLast());
    if (statesTotal) {
      long shiftNanos = 300 * Window.NANOS_PER_SECOND;
      clients.submitPlan(
          authority.prepareAmendments(lastId).shiftPart("survey", shiftNanos, shiftNanos));
    } else {
      delayFlight(lastId);
    }
    Plan named = parts.get(namedIndex);
    PlanId id = authority.computePlanId(named);

    for (long totalSeconds : List.of(300, 600)) {
      assertThat(
              cluster.runAs(named.operator(), "amend", id.toString(), "--shift-s=300").exitCode())
          .isZero();

      assertThat(listActiveWindows(named))
          .containsExactlyInAnyOrderElementsOf(
              parts.stream()
                  .map(part ->
                      part.findFlightWindow().shiftWindow(totalSeconds * Window.NANOS_PER_SECOND))
                  .toList());
      id = authority.readPlan(id).current();
    }
  }

  @Test
  void shiftKeepsSeparateDelayOfOnePart() throws IOException {
    List<Plan> parts = createParts(52, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    delayFlight(authority.computePlanId(parts.getLast()));

    assertShiftMovesEveryPart(parts.getFirst(), 120);
  }

  @Test
  void shiftAfterCompleteShiftByAnotherClientMovesEveryPart() throws IOException {
    List<Plan> parts = createParts(64, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    parts.forEach(part -> delayFlight(authority.computePlanId(part)));

    assertShiftMovesEveryPart(parts.getFirst(), 300);
  }

  /** The advance of the last part resembles the first step of the requested shift. */
  @Test
  void shiftOpensNoGapBetweenOverlappingParts() throws IOException {
    List<Plan> parts = createParts(67, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan first = parts.getFirst();
    clients.submitPlan(
        authority
            .prepareAmendments(readCurrentId(first))
            .releaseRemainder(
                "survey", Instant.ofEpochSecond(first.findFlightWindow().getEndSeconds() - 180)));
    clients.submitPlan(
        authority
            .prepareAmendments(readCurrentId(parts.getLast()))
            .shiftFlight("survey", Duration.ofSeconds(-300)));

    assertShiftMovesEveryPart(first, -300);
  }

  @ParameterizedTest
  @CsvSource({"68, 0", "69, 1"})
  void contiguousPartsWithDifferentTotalsMoveTogether(int latitude, int recordedIndex)
      throws IOException {
    List<Plan> parts = createParts(latitude, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    long shiftNanos = 300 * Window.NANOS_PER_SECOND;
    clients.submitPlan(
        authority
            .prepareAmendments(readCurrentId(parts.get(recordedIndex)))
            .shiftPart("survey", shiftNanos, shiftNanos));
    delayFlight(readCurrentId(parts.get(1 - recordedIndex)));

    assertShiftMovesEveryPart(parts.getFirst(), 120);
  }

  @Test
  void completionOfAnotherClientsShiftCanBeRepeated() throws IOException {
    List<Plan> parts = createParts(65, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    delayFlight(authority.computePlanId(parts.getLast()));

    for (Plan part : List.of(parts.getLast(), parts.getFirst(), parts.getLast())) {
      CommandResult result =
          cluster.runAs(
              part.operator(), "amend", authority.computePlanId(part).toString(), "--shift-s=300");
      assertThat(result.exitCode()).as("%s", result).isZero();
    }

    assertThat(listActiveWindows(parts.getFirst()))
        .containsExactlyInAnyOrderElementsOf(
            parts.stream()
                .map(part -> part.findFlightWindow().shiftWindow(300 * Window.NANOS_PER_SECOND))
                .toList());
  }

  @Test
  void unsplitFlightRecordsNoTotal() throws IOException {
    Plan flight = createRoute(66, 1800, 5);
    clients.submitPlan(flight);

    for (String option : List.of("--shift-s=60", formatReleaseOption(flight, 60))) {
      amendCurrentVersion(flight, option);
      assertThat(
              authority
                  .readPlan(readCurrentId(flight))
                  .plan()
                  .options()
                  .annotations()
                  .totalShiftNanos())
          .isNull();
    }
  }

  @Test
  void shiftOfEachPartByIdMovesFlightOnce() throws IOException {
    List<Plan> parts = createParts(54, -1200, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    amendCurrentVersion(parts.getLast(), "--shift-s=-900");

    for (PlanId id : parts.reversed().stream().map(this::readCurrentId).toList()) {
      cluster.runAs(parts.getFirst().operator(), "amend", id.toString(), "--shift-s=60");
    }

    assertThat(
            authority
                .readPlan(readCurrentId(parts.getLast()))
                .plan()
                .findFlightWindow()
                .getEndSeconds())
        .isEqualTo(parts.getLast().findFlightWindow().getEndSeconds() - 840);
  }

  @Test
  void shiftMovesConstraintsOfFlight() throws IOException {
    Plan route = createRoute(53, 1800, 1);
    Reservation leg = route.reservations().getFirst();
    Plan flight =
        route.withEffects(
            route.reservations(),
            List.of(new Constraint.Freeze(leg.window(), leg.cells())),
            List.of());
    PlanId id = clients.submitPlan(flight).id();

    assertThat(
            cluster
                .runWithToken(
                    clients.signToken(flight.operator()), "amend", id.toString(), "--shift-s=600")
                .exitCode())
        .isZero();

    assertThat(authority.readPlan(readCurrentId(flight)).plan().constraints())
        .extracting(Constraint::window)
        .containsExactly(leg.window().shiftWindow(600 * Window.NANOS_PER_SECOND));
  }

  @Test
  void shiftThatClosureExcludesChangesNoPart() throws IOException {
    List<Plan> parts = createParts(43, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    List<PlanId> ids = clients.listActiveIds(parts.getFirst());
    freezeLastSlot(shortenPart(parts.getLast()));

    assertThat(
            cluster
                .runAs(
                    parts.getFirst().operator(),
                    "amend",
                    ids.getFirst().toString(),
                    "--shift-s=600")
                .exitCode())
        .isEqualTo(Output.EXIT_NOT_ADMITTED);

    assertThat(clients.listActiveIds(parts.getFirst())).isEqualTo(ids);
  }

  @Test
  void shiftPastClosureMovesEveryPart() throws IOException {
    List<Plan> parts =
        createParts(45, 1800, 2, false).stream()
            .map(part ->
                new Plan(
                    part.operator(),
                    part.reference(),
                    3,
                    Noise.UNSTATED,
                    false,
                    part.reservations(),
                    List.of(),
                    List.of()))
            .toList();
    assertThat(runSubmit(parts).exitCode()).isZero();
    freezeLastSlot(shortenPart(parts.getFirst()));

    assertShiftMovesEveryPart(parts.getFirst(), 600);
  }

  @Test
  void repeatedReleaseKeepsPartThatWasDelayedSince() throws IOException {
    List<Plan> parts = createParts(46, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    Plan first = parts.getFirst();
    String[] release = {
      "amend", authority.computePlanId(parts.getLast()).toString(), formatReleaseOption(first, 600)
    };
    assertThat(cluster.runAs(first.operator(), release).exitCode()).isZero();
    amendCurrentVersion(first, "--shift-s=1800");
    List<Window> expected = listActiveWindows(first);

    assertThat(cluster.runAs(first.operator(), release).exitCode()).isZero();

    assertThat(listActiveWindows(first)).hasSize(1).isEqualTo(expected);
  }

  @Test
  void releaseOfFullPlanKeepsNextFlightWithSameReference() throws IOException {
    List<Plan> flights = createParts(47, 1800, 2, false);
    clients.submitPlan(flights.getFirst());
    PlanId nextId = clients.submitPlan(shortenPart(flights.getLast())).id();

    amendCurrentVersion(flights.getFirst(), formatReleaseOption(flights.getFirst(), 600));

    assertThat(authority.readPlan(nextId).active()).isTrue();
  }

  @Test
  void clearanceOfAmendedPartIgnoresOtherSplitFlight() throws IOException {
    List<Plan> parts = createParts(48, 1800, 2, false);
    List<Plan> otherParts =
        parts.stream()
            .map(part -> {
              Reservation area = part.reservations().getFirst();
              Window window = area.window().shiftWindow(600 * Window.NANOS_PER_SECOND);
              return part.withEffects(
                  List.of(new Reservation(area.cells(), area.layerMask(), window)),
                  List.of(),
                  List.of());
            })
            .toList();
    assertThat(runSubmit(List.of(parts.getFirst(), shortenPart(parts.getLast()))).exitCode())
        .isZero();
    assertThat(runSubmit(otherParts).exitCode()).isZero();
    amendCurrentVersion(parts.getFirst(), "--shift-s=600");

    freezeLastSlot(otherParts.getLast());

    assertThat(authority.confirmClearance(readCurrentId(parts.getFirst())).denial())
        .isNotEqualTo(ClearanceAnswer.Denial.CLOSED);
  }

  @ParameterizedTest
  @CsvSource({"49, 0, -600", "50, 1, 600"})
  void shiftAfterReleaseOfSameDurationMovesEveryPart(int latitude, int namedIndex, int shiftSeconds)
      throws IOException {
    List<Plan> parts = createParts(latitude, 1800, 2, false);
    assertThat(runSubmit(parts).exitCode()).isZero();
    amendCurrentVersion(parts.getLast(), formatReleaseOption(parts.getLast(), 600));

    assertShiftMovesEveryPart(parts.get(namedIndex), shiftSeconds);
    assertShiftMovesEveryPart(parts.get(namedIndex), shiftSeconds);
  }

  @Test
  void partThatHasEndedGetsEveryDelayOfItsFlight() throws Exception {
    Plan label = createRoute(44, 0, 1);
    long borderSeconds = authority.readServiceTime().getEpochSecond() + 10;
    List<Plan> parts =
        Stream.of(
                Window.ofSeconds(borderSeconds - 900, borderSeconds),
                Window.ofSeconds(borderSeconds, borderSeconds + 900))
            .map(window ->
                label.withEffects(
                    List.of(new Reservation(label.reservations().getFirst().cells(), 1, window)),
                    List.of(),
                    List.of()))
            .map(part ->
                new Plan(
                    part.operator(),
                    part.reference(),
                    1,
                    Noise.UNSTATED,
                    false,
                    part.reservations(),
                    List.of(),
                    List.of()))
            .toList();
    List<PlanId> ids =
        FlightParts.linkParts(parts, authority.getAirspace()).stream()
            .map(part -> clients.submitPlan(part).id())
            .toList();
    Thread.sleep(Duration.ofSeconds(12));
    assertThat(
            cluster
                .runAs(label.operator(), "amend", ids.getLast().toString(), "--shift-s=1")
                .exitCode())
        .isZero();
    String currentId = authority.readPlan(ids.getLast()).current().toString();

    for (int run = 0; run < 2; run++) {
      assertThat(cluster.runAs(label.operator(), "amend", currentId, "--shift-s=300").exitCode())
          .isZero();
    }

    assertThat(listActiveWindows(label))
        .extracting(Window::getEndSeconds)
        .containsExactlyInAnyOrder(borderSeconds + 301, borderSeconds + 1201);
  }

  @Test
  void alternativesOfAirborneFlightKeepItsPresentCells() {
    Plan flight = createRoute(26, -600, 20);
    Reservation hover =
        new Reservation(flight.reservations().getFirst().cells(), 0b100, flight.findFlightWindow());
    PlanId id = clients.submitPlan(flight.withEffects(List.of(hover), List.of(), List.of())).id();
    long nowSeconds = authority.readServiceTime().getEpochSecond();
    Reservation next =
        new Reservation(
            flight.reservations().getLast().cells(),
            0b100,
            Window.ofSeconds(nowSeconds, nowSeconds + 300));
    clients.submitPlan(flight.withEffects(List.of(next), List.of(), List.of()));

    AlternativesAnswer answer =
        clients
            .getClient(flight.operator())
            .findAlternatives(
                flight.withEffects(List.of(next), List.of(), List.of(id)), Duration.ofMinutes(10));

    assertThat(List.of(answer.delay(), answer.layer()))
        .allSatisfy(alternative ->
            assertThat(alternative.plan().reservations())
                .anyMatch(reservation ->
                    reservation.cells().equals(hover.cells())
                        && reservation.layerMask() == hover.layerMask()
                        && reservation.window().getEndSeconds()
                            >= nowSeconds + alternative.delaySeconds()));
  }

  @Test
  void layerAlternativeOfLowFlightKeepsItsTakeOff() {
    Plan flight = createRoute(27, 600, 3);
    SkywayClient client = clients.getClient(flight.operator());
    clients.submitPlan(
        flight.withEffects(flight.reservations().subList(1, 2), List.of(), List.of()));
    assertThat(client.findAlternatives(flight, Duration.ZERO).layer().layerOffset()).isOne();

    clients.submitPlan(
        flight.withEffects(flight.reservations().subList(0, 1), List.of(), List.of()));

    assertThat(client.findAlternatives(flight, Duration.ZERO).layer()).isNull();
  }

  private void assertShiftMovesEveryPart(Plan part, int shiftSeconds) throws IOException {
    List<Window> expected =
        listActiveWindows(part).stream()
            .map(window -> window.shiftWindow(shiftSeconds * Window.NANOS_PER_SECOND))
            .toList();
    amendCurrentVersion(part, "--shift-s=" + shiftSeconds);
    assertThat(listActiveWindows(part)).hasSize(2).containsExactlyInAnyOrderElementsOf(expected);
  }
}
