package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What a flight in the air can do in a secure cluster of two shards. Each test has its own
 * latitude.
 */
class AirborneClusterTest {
  private static SecureCluster cluster;
  private static SkywayClient acme;
  private static SkywayClient otherOperatorClient;
  private static SkywayClient authority;

  private final long nowSeconds = Instant.now().getEpochSecond();

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 2);
    acme = SkywayClient.connect(cluster.createConfig("acme", 0));
    otherOperatorClient = SkywayClient.connect(cluster.createConfig("rival", 1));
    authority = SkywayClient.connect(cluster.createConfig("authority", 4));
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    List.of(acme, otherOperatorClient, authority).forEach(SkywayClient::close);
    cluster.nodes.stopAllNodes();
  }

  @Test
  void startedFlightSurvivesWithdrawalAndThenLandsOrLeaves() throws IOException {
    Plan flight = createFlight("acme", "a", 30, -120, 600);
    PlanId id = submitAdmitted(acme, flight);
    submitAdmitted(acme, createFlight("acme", "later", 30, 900, 1000));

    CommandResult closure =
        cluster.runAs(
            "authority",
            "close-area",
            "--json",
            "--withdraw",
            "--at",
            "30,-100",
            "--radius-m",
            "2000",
            "--end",
            "+1h");
    assertThat(closure.parseLines().getFirst().findValuesAsText("state"))
        .containsExactly("started", "withdrawn");

    Plan landing =
        createAmendments(id, flight)
            .releaseRemainder("land", Instant.ofEpochSecond(nowSeconds + 200));
    Amendments amendments = createAmendments(submitAdmitted(acme, landing), landing);
    List<Reservation> route = createFlight("acme", "route", 30.01, 0, 300).reservations();
    assertThat(findFailedRule(acme, amendments.replaceReservations("divert", route)))
        .isEqualTo(Rule.FREEZE);

    // The freeze may start in a later slot than the test.
    FreezeExit exit =
        new FreezeExit(getCells(30).getCell(0), 1, Instant.EPOCH.until(Instant.now()).toNanos());
    FreezeExit foreignExit = new FreezeExit(getCells(30.01).getCell(0), 1, exit.timeNanos());
    assertThatThrownBy(() -> acme.submitPlan(amendments.leaveFreeze("exit", foreignExit, route)))
        .hasMessageContaining("expected a triple");
    // The exit passes the freeze only from its own slot on.
    Plan leaving =
        amendments.leaveFreeze(
            "exit",
            exit,
            Amendments.clipReservations(route, acme.getAirspace().alignWindow(exit.getWindow())));
    PlanId leavingId = submitAdmitted(acme, leaving);
    assertThat(acme.readPlan(leavingId).plan()).isEqualTo(leaving);
    assertThatThrownBy(
            () -> acme.submitPlan(flight.withEffects(route, List.of(), List.of(leavingId))))
        .hasMessageContaining("the same exit");
  }

  /**
   * In {@code steps}, E files the exit or amends it, C files the closure over the aircraft or
   * amends it, and S files a smaller version of it.
   */
  @ParameterizedTest
  @CsvSource({
    "38.0, EC, -240",
    "38.1, EC, 0",
    "38.2, SEC, -240",
    "38.3, ECECC, -60",
    "38.4, CEEC, -240"
  })
  void currentPositionPassesClosureOverAircraftAndNoOther(
      double latitude, String steps, int closureStartSeconds) {
    CellSet present = getCells(latitude + 0.01);
    CellSet next = getCells(latitude + 0.02);
    CellSet beside = getCells(latitude + 0.03);
    Window window = createWindow(closureStartSeconds, 3600);
    Plan flight = createFlight("acme", steps, latitude, -240, 600);
    List<Reservation> held = List.of(flight.reservations().getFirst(), createLeg(present));
    PlanId id = submitAdmitted(acme, flight.withEffects(held, List.of(), List.of()));
    submitFreeze(window, beside, List.of());
    Instant now = Instant.ofEpochSecond(nowSeconds);
    FreezeExit exit =
        new FreezeExit(getCells(latitude).getCell(0), 1, createWindow(-180, 0).startNanos());
    List<PlanId> closureIds = List.of();
    for (int step : steps.chars().toArray()) {
      if (step == 'E') {
        id = acme.amendPlan(id, AmendRequest.ofDiversion(now, held).withExit(exit)).id();
      } else {
        closureIds =
            List.of(
                submitFreeze(
                    window,
                    step == 'S' ? next : CellSet.of(present.getCell(0), next.getCell(0)),
                    closureIds));
      }
    }
    FreezeExit currentExit =
        exit.withCurrent(
            new FreezeExit.Position(present.getCell(0), 1, createWindow(0, 1).startNanos()));
    AmendRequest diversion =
        AmendRequest.ofDiversion(now, List.of(createLeg(present), createLeg(next)));
    Plan forged =
        acme.prepareAmendments(acme.readPlan(id), now)
            .leaveFreeze("forged", currentExit, List.of(createLeg(present), createLeg(beside)))
            .withAnnotations(PlanAnnotations.NONE.withExitFreezeWindows(List.of(window)));

    assertThat(acme.findAlternatives(forged, Duration.ZERO).delay()).isNull();
    assertThat(acme.checkPlan(forged).conflict().rule()).isEqualTo(Rule.FREEZE);
    assertThat(findFailedRule(acme, forged)).isEqualTo(Rule.FREEZE);
    assertThat(acme.amendPlan(id, diversion).conflict().rule()).isEqualTo(Rule.FREEZE);
    assertThat(acme.amendPlan(id, diversion.withExit(currentExit)).active()).isTrue();
  }

  @Test
  void commandStatesLaterPositionOfExitAsCurrent() throws IOException {
    PlanId id = submitAdmitted(acme, createFlight("acme", "two closures", 37.5, -120, 600));
    for (double latitude : List.of(37.5, 37.51)) {
      CellSet cells =
          CellSet.of(getCells(latitude).getCell(0), getCells(latitude + 0.01).getCell(0));
      submitFreeze(createWindow(0, 3600), cells, List.of());
      String route =
          cluster.writePlans(
              createFlight("acme", "route", latitude, 0, 1)
                  .withEffects(List.of(createLeg(cells)), List.of(), List.of()));

      CommandResult result =
          cluster.runAs(
              "acme",
              "amend",
              "--reference=two closures",
              "--route=" + route,
              "--exit-at=" + latitude + ",-100",
              "--exit-altitude-m=45");

      assertThat(result.exitCode()).as("%s", result).isZero();
    }
    assertThat(acme.readPlan(acme.readPlan(id).current()).plan().options().exit().listPositions())
        .extracting(FreezeExit.Position::cell)
        .containsExactly(getCells(37.5).getCell(0), getCells(37.51).getCell(0));
  }

  @Test
  void exitPassesNoAmendmentOfOlderFreezeBesideItsPosition() {
    long origin = getCells(37.9).getCell(0);
    long neighbor = getCells(37.91).getCell(0);
    long target = getCells(37.92).getCell(0);
    Window window = createWindow(-120, 300);
    List<Reservation> held = List.of(new Reservation(CellSet.of(origin, neighbor), 0b10, window));
    Plan flight = createFlight("acme", "a", 37.9, 0, 1).withEffects(held, List.of(), List.of());
    PlanId id = submitAdmitted(acme, flight);
    Constraint freeze = new Constraint.Freeze(window, CellSet.of(neighbor, target));
    Plan closure =
        createFlight("authority", "older", 37.9, 0, 1)
            .withEffects(List.of(), List.of(freeze), List.of());
    PlanId closureId = submitAdmitted(authority, closure);
    FreezeExit exit = new FreezeExit(origin, 1, createWindow(0, 1).startNanos());
    Plan leaving = createAmendments(id, flight).leaveFreeze("exit", exit, held);
    Amendments amendments = createAmendments(submitAdmitted(acme, leaving), leaving);
    submitAdmitted(
        authority,
        closure.withEffects(
            List.of(), List.of(freeze.withWindow(createWindow(-120, 600))), List.of(closureId)));

    Plan diversion =
        amendments.leaveFreeze(
            "diversion",
            exit,
            List.of(new Reservation(CellSet.of(origin, target), 0b10, createWindow(0, 300))));

    assertThat(acme.submitPlan(diversion).status()).isEqualTo(PlanStatus.EXCLUDED);
  }

  @Test
  void repeatedExitPassesNoOlderFreezeBesideItsPosition() {
    long origin = getCells(37.6).getCell(0);
    long neighbor = getCells(37.61).getCell(0);
    long target = getCells(37.62).getCell(0);
    Window window = createWindow(-120, 300);
    List<Reservation> held = List.of(new Reservation(CellSet.of(origin, neighbor), 0b10, window));
    Plan flight = createFlight("acme", "a", 37.6, 0, 1).withEffects(held, List.of(), List.of());
    PlanId id = submitAdmitted(acme, flight);
    submitAdmitted(
        authority,
        createFlight("authority", "older", 37.6, 0, 1)
            .withEffects(
                List.of(),
                List.of(new Constraint.Freeze(window, CellSet.of(neighbor, target))),
                List.of()));
    FreezeExit exit = new FreezeExit(origin, 1, createWindow(0, 1).startNanos());
    Plan leaving = createAmendments(id, flight).leaveFreeze("exit", exit, held);

    Plan diversion =
        createAmendments(submitAdmitted(acme, leaving), leaving)
            .leaveFreeze(
                "diversion",
                exit,
                List.of(new Reservation(CellSet.of(origin, target), 0b10, createWindow(0, 300))));

    assertThat(acme.submitPlan(diversion).status()).isEqualTo(PlanStatus.EXCLUDED);
  }

  @Test
  void contingencyKeepsNewPlansOutOfFullCell() {
    PlanId flight = submitAdmitted(acme, createFlight("acme", "a", 31, -120, 100));
    PlanId otherOperatorFlight =
        submitAdmitted(otherOperatorClient, createFlight("rival", "b", 31.005, -60, 120));
    Constraint.Freeze freeze = new Constraint.Freeze(createWindow(0, 600), getCells(31.005));
    Plan declaration = Contingencies.createDeclaration("acme", "stray", flight, freeze);

    PlanId id = submitAdmitted(acme, declaration);

    assertThat(findFailedRule(otherOperatorClient, createFlight("rival", "c", 31.005, 300, 400)))
        .isEqualTo(Rule.FREEZE);
    assertThat(otherOperatorClient.readPlan(otherOperatorFlight).active()).isTrue();
    assertThatThrownBy(() ->
            otherOperatorClient.submitPlan(
                Contingencies.createDeclaration("rival", "stray", flight, freeze)))
        .hasMessageContaining("another operator's plan");
    assertThatThrownBy(() -> acme.submitPlan(declaration.withOptions(Plan.Options.DEFAULT)))
        .hasMessageContaining("scope constraints");

    PlanId cancellation =
        submitAdmitted(acme, Plan.ofCancellation("acme", "landed", List.of(flight)));
    assertThat(acme.submitPlan(declaration).id()).isEqualTo(id);
    assertThatThrownBy(() -> acme.submitPlan(declaration.withReference("again")))
        .hasMessageContaining("replaced by " + cancellation);
  }

  @Test
  void withdrawnFlightCanStillDeclareContingency() {
    SubmitAnswer flight = acme.submitPlan(createFlight("acme", "a", 32, -120, 100));
    submitAdmitted(authority, createFlight("authority", "session", 32, 900, 1000));
    submitAdmitted(authority, Plan.ofCancellation("authority", "w", List.of(flight.id())));
    submitAdmitted(acme, createFlight("acme", "session", 32, 2000, 2100));
    assertThat(acme.readPlan(flight.id()).active()).isFalse();

    submitAdmitted(
        acme,
        Contingencies.createDeclaration(
            "acme",
            "stray",
            flight.id(),
            new Constraint.Freeze(createWindow(0, 600), getCells(32))));
  }

  @Test
  void extendsFlightThatBeganOverAnHourAgo() throws InterruptedException {
    PlanId id = submitAdmitted(acme, createFlight("acme", "a", 33, -3585, 120));
    Plan longer = createFlight("acme", "longer", 33, -3585, 600);
    Thread.sleep(Instant.now().until(Instant.ofEpochSecond(nowSeconds + 16)));

    assertThatThrownBy(() -> acme.submitPlan(longer)).hasMessageContaining("1 hour ago");
    Plan extension = longer.withEffects(longer.reservations(), List.of(), List.of(id));
    assertThat(acme.checkPlan(extension).status()).isEqualTo(PlanStatus.ADMITTED);
    submitAdmitted(acme, extension);
  }

  @Test
  void refusesFlightThatHasEnded() {
    Plan flight = createFlight("acme", "a", 34, -600, -10);

    assertThatThrownBy(() -> acme.submitPlan(flight)).hasMessageContaining("has wholly ended");
    assertThatThrownBy(() -> acme.checkPlan(flight)).hasMessageContaining("has wholly ended");
  }

  @Test
  void dryRunRepeatsVerdictOfFlightThatHasEnded() throws InterruptedException {
    Plan flight = createFlight("acme", "a", 37, -60, 15);
    submitAdmitted(acme, flight);
    Thread.sleep(Instant.now().until(Instant.ofEpochSecond(nowSeconds + 16)));

    assertThat(acme.checkPlan(flight).status()).isEqualTo(PlanStatus.ADMITTED);
  }

  @Test
  void dryRunRepeatsVerdictOfFlightThatStartedOverOneHourAgo() throws InterruptedException {
    Plan flight = createFlight("acme", "long", 37.2, -3585, 600);
    submitAdmitted(acme, flight);
    Thread.sleep(Instant.now().until(Instant.ofEpochSecond(nowSeconds + 16)));

    assertThat(acme.checkPlan(flight).active()).isTrue();
  }

  @Test
  void standingWeeklyNoiseCapBindsDefaultNoiseAtTheHorizon() {
    long offsetSeconds = 29 * 86_400;
    DayOfWeek day =
        Instant.ofEpochSecond(nowSeconds + offsetSeconds)
            .atZone(ZoneId.of("Asia/Tokyo"))
            .getDayOfWeek();
    WeeklySchedule schedule =
        WeeklySchedule.of(
            "Asia/Tokyo", List.of(new WeeklySchedule.Period(day, 0, WeeklySchedule.DAY_SECONDS)));
    Constraint.Terms terms =
        new Constraint.Terms(
            Window.createOpenEnded(createWindow(0, 1).startNanos()), schedule, "hospital");
    Plan cap =
        createFlight("authority", "cap", 35, 0, 1)
            .withEffects(
                List.of(), List.of(new Constraint.NoiseCap(terms, getCells(35), 45)), List.of());
    PlanId id = submitAdmitted(authority, cap);

    assertThat(
            findFailedRule(acme, createFlight("acme", "a", 35, offsetSeconds, offsetSeconds + 1)))
        .isEqualTo(Rule.NOISE);
    submitAdmitted(acme, createFlight("acme", "b", 35, 26 * 86_400, 26 * 86_400 + 1));
    assertThat(acme.readPlan(id).plan().constraints()).isEqualTo(cap.constraints());
  }

  /** Returns a flight that fills layer 1 of one cell. */
  private Plan createFlight(
      String operator,
      String reference,
      double latitude,
      long startOffsetSeconds,
      long endOffsetSeconds) {
    Reservation reservation =
        new Reservation(
            getCells(latitude), 0b10, createWindow(startOffsetSeconds, endOffsetSeconds));
    return new Plan(
        operator, reference, 4, Noise.UNSTATED, false, List.of(reservation), List.of(), List.of());
  }

  private Reservation createLeg(CellSet cells) {
    return new Reservation(cells, 0b10, createWindow(0, 240));
  }

  private PlanId submitFreeze(Window window, CellSet cells, List<PlanId> targets) {
    return submitAdmitted(
        authority,
        createFlight("authority", "closure", 0, 0, 1)
            .withEffects(List.of(), List.of(new Constraint.Freeze(window, cells)), targets));
  }

  private Window createWindow(long startOffsetSeconds, long endOffsetSeconds) {
    return Window.ofSeconds(nowSeconds + startOffsetSeconds, nowSeconds + endOffsetSeconds);
  }

  private Amendments createAmendments(PlanId id, Plan flight) {
    return new Amendments(
        id, flight, Instant.EPOCH, Instant.ofEpochSecond(nowSeconds), acme.getAirspace());
  }

  private static CellSet getCells(double latitude) {
    return CellSet.of(Cells.H3.latLngToCell(latitude, -100, 9));
  }

  private static PlanId submitAdmitted(SkywayClient client, Plan plan) {
    SubmitAnswer answer = client.submitPlan(plan);
    assertThat(answer.status()).as("%s", answer).isEqualTo(PlanStatus.ADMITTED);
    return answer.id();
  }

  private static Rule findFailedRule(SkywayClient client, Plan plan) {
    return client.submitPlan(plan).conflict().rule();
  }
}
