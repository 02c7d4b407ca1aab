package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.SecureCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Submits large flights and standing zones to a secure cluster. Each test has its own latitude. */
class ImportedPlansTest {
  private static SecureCluster cluster;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 2);
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.nodes.stopAllNodes();
  }

  @Test
  void admitsExcludesAndCancelsALargeFlightAsOnePlan() throws IOException {
    String plan = importRoute("whole", 31);
    assertThat(plan.lines()).hasSize(1);
    assertThat(cluster.runAs("acme", "submit", cluster.writeFile(plan)).exitCode()).isZero();
    assertThat(
            cluster
                .runAs("rival", "submit", cluster.writeFile(plan.replace("acme", "rival")))
                .exitCode())
        .isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(cluster.runAs("acme", "cancel", "--reference", "whole").exitCode()).isZero();
    assertThat(readPlans("whole")).singleElement().matches(flight -> flight.has("replaced_by"));
  }

  @Test
  void judgesSmallFlightsWithOneReferenceSeparately() throws IOException {
    String file =
        cluster.writePlans(
            createFlight("acme", "shared", 33, 3, false),
            createFlight("acme", "shared", 33, 2, false));
    cluster.runAs("acme", "submit", file);
    assertThat(readPlans("shared"))
        .noneMatch(part -> part.has("replaced_by"))
        .extracting(part -> part.path("status").asText())
        .containsExactly("admitted", "excluded");
  }

  @Test
  void keepsTheLayersOfAStandingZoneClosedAtTheHorizon() throws IOException {
    String zone =
        cluster.writeFile(
            """
            {"type": "Feature", "properties": {"type": "PROHIBITED", "upper": 30, "upperReference": "AGL"},
             "geometry": {"type": "Point", "coordinates": [-100, 34], "extent": {"radius": 300}}}
            """);
    CommandResult closure =
        cluster.runAs(
            "authority",
            "submit",
            cluster.writeFile(
                CommandResult.runCommand("import", zone, "--operator=authority").output()));
    assertThat(closure.exitCode()).as(closure.toString()).isZero();
    assertThat(submitAtHorizon(15)).startsWith("excluded").contains("freeze");
    assertThat(submitAtHorizon(45)).startsWith("admitted");
  }

  /** Crosses 34, -100 in the last five minutes of the 30 days for which a flight can be filed. */
  private static String submitAtHorizon(int altitudeMeters) throws IOException {
    String route =
        cluster.writeFile("{\"type\":\"LineString\",\"coordinates\":[[-100.01,34],[-99.99,34]]}");
    Instant start = Instant.now().plus(Duration.ofDays(30).minusMinutes(4));
    String plans =
        CommandResult.runCommand(
                "import",
                route,
                "--operator=acme",
                "--start=" + start,
                "--speed-mps=50",
                "--altitude-m=" + altitudeMeters)
            .output();
    return cluster.runAs("acme", "submit", cluster.writeFile(plans)).output();
  }

  private static List<JsonNode> readPlans(String reference) throws IOException {
    return cluster.runAs("acme", "status", "--json", "--reference", reference).parseLines();
  }

  private static String importRoute(String reference, int latitude) throws IOException {
    String file =
        cluster.writeFile(
            "{\"type\":\"LineString\",\"coordinates\":[[-100.4,%1$d],[-100,%1$d]]}"
                .formatted(latitude));
    return CommandResult.runCommand(
            "import",
            file,
            "--operator=acme",
            "--reference=" + reference,
            "--start=+10m",
            "--end=+3h",
            "--altitude-m=45",
            "--units=3")
        .output();
  }
}
