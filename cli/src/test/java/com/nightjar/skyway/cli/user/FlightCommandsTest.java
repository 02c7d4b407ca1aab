package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * The commands that change, confirm and review flights, on a secure cluster of two shards. Each
 * test has its own latitude.
 */
@Timeout(180)
class FlightCommandsTest {
  private static SecureCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    List<AirspaceConfig.Corridor> corridors =
        Stream.of("a", "b", "c")
            .map(name -> new AirspaceConfig.Corridor(name, CellSet.of()))
            .toList();
    cluster =
        new SecureCluster(
            directory,
            2,
            new Airspace(
                new AirspaceConfig(
                    9,
                    4,
                    30,
                    60,
                    4,
                    2,
                    List.of(),
                    List.of(new AirspaceConfig.CorridorNetwork("net", corridors)))));
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.nodes.stopAllNodes();
  }

  @Test
  void shiftsAndReleasesFlightWithItsUnitsAndNoise() throws IOException {
    String first =
        getId(
            runCommand(
                0,
                "acme",
                "submit",
                importRoute("acme", 30, "+10m", "--units=3", "--noise-db=55")));
    Window before = readPlan(first).findFlightWindow();

    String shifted = getId(runCommand(0, "acme", "amend", first, "--shift-s=300"));

    assertThat(readPlan(shifted))
        .extracting(Plan::units, Plan::noiseDb, Plan::findFlightWindow)
        .containsExactly(3, 55, before.shiftWindow(300 * Window.NANOS_PER_SECOND));
    assertThat(getId(runCommand(0, "acme", "amend", first, "--shift-s=300"))).isEqualTo(shifted);
    assertThat(runCommand(1, "acme", "amend", first, "--shift-s=360").errors())
        .contains("the current plan is " + shifted);
    assertThat(runCommand(3, "acme", "clearance", first).output()).contains("replaced", shifted);
    assertThat(runCommand(3, "acme", "clearance", shifted).output()).contains("too_early");

    Instant end = Instant.ofEpochSecond(before.getStartSeconds() + 360);
    String released =
        getId(runCommand(0, "acme", "amend", "--reference=flight", "--release-after=" + end));

    assertThat(readPlan(released).findFlightWindow().getEndSeconds())
        .isEqualTo(end.getEpochSecond());
    assertThat(runCommand(0, "acme", "flights").parseLines())
        .extracting(flight -> flight.path("id").asText())
        .containsExactly(released);
  }

  @Test
  void airborneFlightIsToldOfClosureAndLeavesIt() throws IOException {
    JsonNode flight =
        runCommand(0, "airborne", "submit", importRoute("airborne", 31, "-1m", "--end=+10m"))
            .parseLines()
            .getFirst();
    String id = flight.path("id").asText();

    assertThat(
            runCommand(
                    0,
                    "authority",
                    "close-area",
                    "--withdraw",
                    "--at=31,-100",
                    "--radius-m=5000",
                    "--reason=Wildfire",
                    "--end=+1h")
                .output())
        .contains("\"started\"");
    assertThat(
            cluster
                .runAs(
                    "airborne", "watch", "--count=1", "--after=" + flight.path("position").asText())
                .output())
        .contains("CLOSES airspace of your flight " + id);
    assertThat(runCommand(3, "airborne", "clearance", id).output()).contains("closed", "Wildfire");
    assertThat(cluster.runAs("airborne", "occupancy", "--at=31.02,-100").output())
        .contains("CLOSED");

    String route = "--route=" + importRoute("airborne", 31.01, "now");
    runCommand(3, "airborne", "amend", id, route);
    runCommand(1, "airborne", "amend", id, route, "--exit-at=31,-100", "--exit-altitude-m=110");
    runCommand(0, "airborne", "amend", id, route, "--exit-at=31,-100", "--exit-altitude-m=45");
  }

  @Test
  void declarationTellsAuthorityAndFlightsAlreadyThere() throws IOException {
    String id = getId(runCommand(0, "late", "submit", importRoute("late", 32, "-1m", "--units=4")));
    JsonNode next =
        runCommand(0, "next", "submit", importRoute("next", 32, "+10m", "--units=4"))
            .parseLines()
            .getFirst();
    String after = "--after=" + next.path("position").asText();

    runCommand(0, "late", "declare", id, "--at=32,-100", "--radius-m=300", "--reason=Headwind");

    assertThat(cluster.runAs("next", "watch", "--count=1", after).output())
        .contains("CLOSES airspace of your flight", "Headwind")
        .doesNotContain(id, "late");
    assertThat(cluster.runAs("authority", "watch", "--count=1", after).output())
        .contains("CONTINGENCY of flight " + id);
    assertThat(runCommand(3, "third", "submit", importRoute("third", 32, "+6m")).output())
        .contains("freeze");
  }

  @Test
  void filesAlternativeOfExcludedFlightAndAnswersInquiry() throws IOException {
    String blocker =
        getId(
            runCommand(
                0,
                "first",
                "submit",
                importRoute("first", 33, "+10m", "--vertical-margin-m=0", "--units=4")));
    String file = importRoute("second", 33, "+10m", "--vertical-margin-m=0");
    runCommand(3, "second", "submit", file);

    runCommand(
        0,
        "second",
        "submit",
        cluster.writeFile(runCommand(0, "second", "alternatives", file, "--print=delay").output()));
    // Both flights take off from one cell, whatever their cruising layers.
    assertThat(runCommand(3, "second", "alternatives", file, "--print=layer").output()).isEmpty();
    runCommand(0, "first", "cancel", blocker);

    List<JsonNode> plans =
        runCommand(0, "authority", "inquiry", "--at=33,-100", "--start=-2d", "--end=+1h")
            .parseLines();
    assertThat(plans)
        .extracting(plan -> plan.path("operator").asText() + plan.has("replaced_at"))
        .containsExactly("firsttrue", "secondfalse");
    assertThat(cluster.runAs("authority", "inquiry", "--at=33,-100").output())
        .contains("cancelled by first/flight (cancellation) at 20");
  }

  @Test
  void submitDelaysFlightOnceAndReportsItsCancellation() throws IOException {
    runCommand(0, "first", "submit", importRoute("first", 37, "+10m", "--units=4"));
    String[] command = {"submit", importRoute("second", 37, "+10m"), "--max-delay-s=1800"};

    JsonNode answer = runCommand(0, "second", command).parseLines().getFirst();

    String id = answer.path("id").asText();
    assertThat(answer.path("delay_seconds").asLong()).isBetween(60L, 300L);
    assertThat(getId(runCommand(0, "second", command))).isEqualTo(id);
    runCommand(0, "second", "cancel", id);
    assertThat(runCommand(3, "second", command).output()).contains(id, "\"active\":false");
  }

  @Test
  void filesFlightInNearestFreeLayer() throws IOException {
    runCommand(
        0,
        "first",
        "submit",
        cluster.writePlans(SecureCluster.createFlight("first", "a", 36, 4, false)));
    String file = cluster.writePlans(SecureCluster.createFlight("second", "a", 36, 1, false));

    String id =
        getId(
            runCommand(
                0,
                "second",
                "submit",
                cluster.writeFile(
                    runCommand(0, "second", "alternatives", file, "--print=layer").output())));

    assertThat(readPlan(id).reservations())
        .extracting(Reservation::layerMask)
        .containsExactly(0b100L);
  }

  @Test
  void emptiesQuarantineQueue() throws IOException {
    String dismissed =
        getId(runCommand(3, "authority", "submit", writeClause("first", "a", "b", "c")));
    String revised =
        getId(runCommand(3, "authority", "submit", writeClause("second", "a", "b", "c")));
    assertThat(runCommand(0, "authority", "quarantine").parseLines()).hasSize(2);

    runCommand(0, "authority", "quarantine", dismissed, "--dismiss");
    runCommand(
        0, "authority", "quarantine", revised, "--revise=" + writeClause("narrow", "a", "b"));

    assertThat(runCommand(0, "authority", "quarantine").output()).isEmpty();
    assertThat(cluster.runAs("authority", "status", dismissed, revised).output())
        .contains("dismissed by authority", "revised as")
        .doesNotContain("awaits");
  }

  @Test
  void clientFilesCoordinatesAndAmendsTheFlight() throws IOException {
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("library", 3))) {
      Plan fields = new Plan("library", "a", 2, 50, false, List.of(), List.of(), List.of());
      Plan flight =
          client
              .convertFlight(
                  new FlightCoordinates(
                      fields,
                      ResponseJson.MAPPER.readTree(formatRoute(34)),
                      Instant.now().plusSeconds(600),
                      null,
                      45.0,
                      15.0,
                      null))
              .plan();
      PlanId id = client.submitPlan(flight).id();

      PlanId shifted =
          client
              .submitPlan(client.prepareAmendments(id).shiftFlight("a", Duration.ofMinutes(5)))
              .id();

      assertThat(client.confirmClearance(shifted).denial())
          .isEqualTo(ClearanceAnswer.Denial.TOO_EARLY);
      assertThatThrownBy(() -> client.submitPlan(flight))
          .isInstanceOfSatisfying(
              InactivePlanException.class,
              error -> assertThat(error.findCurrent()).isEqualTo(shifted));
    }
  }

  @Test
  void importFailsIfZoneStaysOpen() throws IOException {
    String zone =
        "{'type':'Feature','properties':{'type':'PROHIBITED'},'geometry':{'type':'Point','coordinates':[-100,35],'extent':{'radius':%d}}}";
    String file =
        cluster.writeFile(
            ("{'type':'FeatureCollection','features':[" + zone + "," + zone + "]}")
                .replace('\'', '"')
                .formatted(300, -1));

    CommandResult result = CommandResult.runCommand("import", file, "--operator=authority");

    assertThat(result.errors()).contains("NOT CLOSED");
    assertThat(result.exitCode()).isOne();
    assertThat(result.parseLines()).hasSize(1);
    CommandResult submission =
        runCommand(1, "authority", "submit", cluster.writeFile(result.output()));
    assertThat(submission.output()).contains("admitted");
    assertThat(submission.errors()).contains("NOT CLOSED");
  }

  private static CommandResult runCommand(
      int expectedExitCode, String operator, String... arguments) throws IOException {
    CommandResult result =
        cluster.runAs(
            operator,
            Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new));
    assertThat(result.exitCode()).as("%s", result).isEqualTo(expectedExitCode);
    return result;
  }

  private static String getId(CommandResult result) throws IOException {
    return result.parseLines().getFirst().path("id").asText();
  }

  private static Plan readPlan(String id) throws IOException {
    return ResponseJson.MAPPER
        .readValue(runCommand(0, "authority", "status", id).output(), PlanAnswer.class)
        .plan();
  }

  private static String formatRoute(double latitude) {
    return "{\"type\":\"LineString\",\"coordinates\":[[-100,"
        + latitude
        + "],[-99.985,"
        + latitude
        + "]]}";
  }

  private static String importRoute(
      String operator, double latitude, String start, String... options) throws IOException {
    Stream<String> command =
        Stream.of(
            "import",
            cluster.writeFile(formatRoute(latitude)),
            "--operator=" + operator,
            "--reference=flight",
            "--start=" + start,
            "--altitude-m=45",
            "--speed-mps=15");
    CommandResult result =
        CommandResult.runCommand(Stream.concat(command, Stream.of(options)).toArray());
    assertThat(result.exitCode()).as(result.errors()).isZero();
    return cluster.writeFile(result.output());
  }

  private static String writeClause(String reference, String... corridors) throws IOException {
    Plan flight = SecureCluster.createFlight("authority", reference, 0, 1, false);
    return cluster.writePlans(
        flight.withEffects(
            List.of(),
            List.of(
                new Constraint.CorridorConstraint(
                    flight.findFlightWindow(), true, List.of(corridors), 1)),
            List.of()));
  }
}
