package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster, and flights of several plans for it. Each test has its own latitude and operator. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class AbstractSplitFlightTest {
  /** A part reserves 4 layers of this many cells for 25 slots, which is the limit of triples. */
  private static final int CELL_COUNT = 100;

  static final int PART_SECONDS = 25 * 60;

  SecureCluster cluster;
  OperatorClients clients;
  SkywayClient authority;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 1);
    clients = new OperatorClients(cluster);
    authority = clients.getClient("authority");
  }

  @AfterAll
  void stopCluster() throws InterruptedException {
    clients.close();
    cluster.nodes.stopAllNodes();
  }

  PlanId fileInFirstCell(Reservation area, Window window, boolean isEmergency) {
    Reservation reservation = new Reservation(CellSet.of(area.cells().getCell(0)), 1, window);
    return clients
        .submitPlan(
            new Plan(
                "acme",
                "order",
                2,
                Noise.UNSTATED,
                isEmergency,
                List.of(reservation),
                List.of(),
                List.of()))
        .id();
  }

  PlanId delayFlight(PlanId id) {
    return clients
        .submitPlan(authority.prepareAmendments(id).shiftFlight("survey", Duration.ofMinutes(5)))
        .id();
  }

  void assertWithdrawalRefused(PlanId id) {
    assertThatThrownBy(() ->
            clients.submitPlan(
                CancelCommand.createCancellation("authority", "withdrawal", List.of(id))
                    .withOptions(new Plan.Options(RuleVersion.CURRENT, null, null, true))))
        .hasMessageContaining("which started");
  }

  void runAllWithdrawals(Plan part) throws IOException {
    Plan emergency = createObstacle(part, true);
    String cell = Cells.formatCell(emergency.reservations().getFirst().cells().getCell(0));
    assertThat(
            cluster
                .runAs("authority", "submit", "--preempt", cluster.writePlans(emergency))
                .exitCode())
        .isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(
            cluster
                .runAs("authority", "close-area", "--withdraw", "--cells=" + cell, "--end=+3h")
                .output())
        .contains("started")
        .doesNotContain("withdrawn");
    for (String option : List.of("--dry-run", "--withdraw")) {
      assertThat(
              cluster
                  .runAs("authority", "operator", "plans", part.operator(), option)
                  .output()
                  .lines())
          .isNotEmpty()
          .allMatch(line -> line.startsWith("started"));
    }
  }

  CommandResult refusePart(List<Plan> parts, int partIndex, ErrorCode code, String... options)
      throws IOException {
    return clients
        .createProxy(
            parts.getFirst().operator(),
            plan -> {
              if (plan.reservations().equals(parts.get(partIndex).reservations())) {
                throw SubmissionProxy.createFailure(code);
              }
            })
        .runCommand(
            Stream.concat(Stream.of("submit", writeParts(parts)), Stream.of(options))
                .toArray(String[]::new));
  }

  CommandResult runSubmit(List<Plan> parts) throws IOException {
    return cluster.runWithToken(
        clients.signToken(parts.getFirst().operator()), "submit", writeParts(parts));
  }

  String writeParts(List<Plan> parts) throws IOException {
    return cluster.writePlans(parts.toArray(Plan[]::new));
  }

  List<Plan> createParts(
      int latitude, long startOffsetSeconds, int partCount, boolean isEmergency) {
    CellSet cells =
        CellSet.of(
            Cells.H3.gridDisk(Cells.H3.latLngToCell(latitude, -100, 9), 6).stream()
                .limit(CELL_COUNT)
                .mapToLong(Long::longValue)
                .toArray());
    long startSeconds = Instant.now().getEpochSecond() / 60 * 60 + startOffsetSeconds;
    return LongStream.range(0, partCount)
        .mapToObj(index ->
            Window.ofSeconds(
                startSeconds + index * PART_SECONDS, startSeconds + (index + 1) * PART_SECONDS))
        .map(window ->
            new Plan(
                "operator-" + latitude,
                "survey",
                1,
                Noise.UNSTATED,
                isEmergency,
                List.of(new Reservation(cells, 0b1111, window)),
                List.of(),
                List.of()))
        .toList();
  }

  /** Returns a flight that fills one triple of {@code part}. */
  Plan createObstacle(Plan part, boolean isEmergency) {
    Reservation reservation = part.reservations().getFirst();
    long endSeconds = reservation.window().getEndSeconds();
    Reservation triple =
        new Reservation(
            CellSet.of(reservation.cells().getCell(0)),
            1,
            Window.ofSeconds(endSeconds - 60, endSeconds));
    return new Plan(
        "authority",
        "obstacle",
        4,
        Noise.UNSTATED,
        isEmergency,
        List.of(triple),
        List.of(),
        List.of());
  }

  void freezeLastSlot(Plan part) {
    Reservation triple = createObstacle(part, false).reservations().getFirst();
    Constraint freeze =
        new Constraint.Freeze(
            new Constraint.Terms(triple.window(), null, "fire"),
            triple.cells(),
            Constraint.Freeze.ALL_LAYERS);
    clients.submitPlan(
        createObstacle(part, false).withEffects(List.of(), List.of(freeze), List.of()));
  }

  /** Returns two full parts and a short one, as 0.2.0 imports them. */
  List<Plan> createUnlinkedParts(int latitude, long startOffsetSeconds) {
    List<Plan> parts = createParts(latitude, startOffsetSeconds, 3, false);
    return List.of(parts.get(0), parts.get(1), shortenPart(parts.get(2)));
  }

  Plan shortenPart(Plan part) {
    long startSeconds = part.findFlightWindow().getStartSeconds();
    return part.withEffects(
        Amendments.clipReservations(
            part.reservations(), Window.ofSeconds(startSeconds, startSeconds + 120)),
        List.of(),
        List.of());
  }

  void amendCurrentVersion(Plan part, String option) throws IOException {
    CommandResult result =
        cluster.runAs(part.operator(), "amend", readCurrentId(part).toString(), option);
    assertThat(result.exitCode()).as("%s", result).isZero();
  }

  PlanId readCurrentId(Plan part) {
    PlanId id = authority.computePlanId(part);
    return Objects.requireNonNullElse(authority.readPlan(id).current(), id);
  }

  static String formatReleaseOption(Plan part, long releasedSeconds) {
    return "--release-after="
        + Instant.ofEpochSecond(part.findFlightWindow().getEndSeconds() - releasedSeconds);
  }

  List<Window> listActiveWindows(Plan label) {
    return clients.listActiveIds(label).stream()
        .map(id -> authority.readPlan(id).plan().findFlightWindow())
        .filter(Objects::nonNull)
        .toList();
  }

  /** Returns a flight that fills layer 0 of another cell in each slot. */
  static Plan createRoute(int latitude, long startOffsetSeconds, int slotCount) {
    long startSeconds = Instant.now().getEpochSecond() / 60 * 60 + startOffsetSeconds;
    List<Reservation> route =
        LongStream.range(0, slotCount)
            .mapToObj(slot ->
                new Reservation(
                    CellSet.of(Cells.H3.latLngToCell(latitude, -100 + slot / 100.0, 9)),
                    1,
                    Window.ofSeconds(startSeconds + 60 * slot, startSeconds + 60 * slot + 60)))
            .toList();
    return new Plan(
        "operator-" + latitude, "route", 4, Noise.UNSTATED, false, route, List.of(), List.of());
  }
}
