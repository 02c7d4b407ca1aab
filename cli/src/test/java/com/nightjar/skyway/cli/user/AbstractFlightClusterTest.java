package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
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
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A cluster, and flights for it. Each test has its own latitude and operator. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
abstract class AbstractFlightClusterTest {
  SecureCluster cluster;
  OperatorClients clients;
  SkywayClient authority;

  @BeforeAll
  void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 1);
    // A call to one node has one attempt, and a busy machine's first import takes over 5 s.
    clients = new OperatorClients(cluster, Duration.ofSeconds(20));
    authority = clients.getClient("authority");
  }

  @AfterAll
  void stopCluster() throws InterruptedException {
    clients.close();
    cluster.nodes.stopAllNodes();
  }

  PlanId delayFlight(PlanId id) {
    return clients
        .submitPlan(authority.prepareAmendments(id).shiftFlight("survey", Duration.ofMinutes(5)))
        .id();
  }

  void assertWithdrawalRefused(PlanId id) {
    assertThatThrownBy(() ->
            clients.submitPlan(
                Plan.ofCancellation("authority", "withdrawal", List.of(id))
                    .withOptions(new Plan.Options(RuleVersion.DEFAULT, null, null, true))))
        .hasMessageContaining("which started");
  }

  void runAllWithdrawals(Plan survey) throws IOException {
    Plan emergency = createObstacle(survey, true);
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
                  .runAs("authority", "operator", "plans", survey.operator(), option)
                  .output()
                  .lines())
          .isNotEmpty()
          .allMatch(line -> line.startsWith("started"));
    }
  }

  /** Returns a flight in 4 layers of 91 cells for 25 minutes. */
  static Plan createSurvey(int latitude, long startOffsetSeconds) {
    long startSeconds = Instant.now().getEpochSecond() / 60 * 60 + startOffsetSeconds;
    Reservation area =
        new Reservation(
            createDisk(latitude, 5),
            0b1111,
            Window.ofSeconds(startSeconds, startSeconds + 25 * 60));
    return new Plan(
        "operator-" + latitude,
        "survey",
        1,
        Noise.UNSTATED,
        false,
        List.of(area),
        List.of(),
        List.of());
  }

  static CellSet createDisk(int latitude, int ringCount) {
    return CellSet.of(
        Cells.H3.gridDisk(Cells.H3.latLngToCell(latitude, -100, 9), ringCount).stream()
            .mapToLong(Long::longValue)
            .toArray());
  }

  /** Returns a flight that fills one triple of {@code survey}. */
  Plan createObstacle(Plan survey, boolean isEmergency) {
    Reservation reservation = survey.reservations().getFirst();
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

  Plan shortenFlight(Plan survey) {
    long startSeconds = survey.findFlightWindow().getStartSeconds();
    return survey.withEffects(
        Amendments.clipReservations(
            survey.reservations(), Window.ofSeconds(startSeconds, startSeconds + 120)),
        List.of(),
        List.of());
  }

  PlanId readCurrentId(Plan survey) {
    PlanId id = authority.computePlanId(survey);
    return Objects.requireNonNullElse(authority.readPlan(id).current(), id);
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

  static FeedEvent takePlanEvent(Feed feed) throws InterruptedException {
    FeedEvent event = feed.takeEvent();
    return event.plan() == null ? takePlanEvent(feed) : event;
  }
}
