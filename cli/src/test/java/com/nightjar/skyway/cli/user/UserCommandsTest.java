package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.SecureCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.abort;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Runs each command against a secure cluster of two shards. Each test has its own latitude. */
class UserCommandsTest {
  private static final Path EXAMPLES = Path.of(System.getProperty("skyway.home"), "examples");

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
  void importsSubmitsReadsAndCancelsARoute() throws IOException {
    String file = cluster.writeFile(importRoute().output());
    CommandResult submission = cluster.runAs("acme", "submit", file, "--json");
    assertThat(submission.exitCode()).as(submission.toString()).isZero();
    String id = submission.parseLines().getFirst().path("id").asText();
    assertThat(cluster.runAs("acme", "submit", file).output()).startsWith("admitted").contains(id);
    assertThat(cluster.runAs("acme", "status", "--reference", "order-1842").output())
        .contains(id, "acme/order-1842");
    assertThat(cluster.runAs("rival", "occupancy", "--at", "32.785,-96.788").output())
        .contains("2 (60-90 m)");
    assertThat(cluster.runAs("rival", "occupancy", "--at", "32.785,-96.788", "--plans").output())
        .doesNotContain(id, "order-1842");
    assertThat(cluster.runAs("rival", "cancel", id).errors()).contains("another operator");

    CommandResult cancellation = cluster.runAs("acme", "cancel", "--reference", "order-1842");
    assertThat(cancellation.output()).contains("cancelled " + id);
    assertThat(cluster.runAs("acme", "cancel", id)).isEqualTo(cancellation);
    CommandResult repetition = cluster.runAs("acme", "submit", file);
    assertThat(repetition.output()).contains("NO LONGER ACTIVE");
    assertThat(repetition.exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(cluster.runAs("acme", "status", id).output()).contains("NO LONGER ACTIVE");
    assertThat(cluster.runAs("acme", "occupancy", "--at", "32.785,-96.788").output())
        .startsWith("nothing is reserved");
  }

  /** Each file is saved with a byte order mark, CRLF and no extension. */
  @ParameterizedTest
  @CsvSource({
    "route.kml,       --start +30m --speed-mps 15,           '32.70,-97.10', reserves 1 unit",
    "mission.plan,    --start +30m,                          '32.90,-97.04', reserves 1 unit",
    "volume.json,     --start +30m --ground-elevation-m 100, '32.60,-96.60', reserves 1 unit",
    "stadium.geojson, --start +30m --end +2h,                '32.747,-97.093', freezes",
    "zone-ed269.json, --start now,                           '32.847,-96.852', freezes",
    "zone-ed318.json, --start now,                           '33.20,-97.20', 'freezes layers {0, 1}'",
  })
  void importsAndSubmitsEachFormat(String name, String options, String point, String expectedEffect)
      throws IOException {
    String file =
        cluster.writeFile(
            "\uFEFF" + Files.readString(EXAMPLES.resolve(name)).replace("\n", "\r\n"));
    CommandResult plans =
        CommandResult.runCommand(
            Stream.concat(
                    Stream.of("import", file, "--operator", "authority"),
                    Stream.of(options.split(" ")))
                .toArray());

    CommandResult submission =
        cluster.runAs("authority", "submit", "--json", cluster.writeFile(plans.output()));

    assertThat(submission.exitCode()).as("%s %s", plans.errors(), submission).isZero();
    assertThat(submission.parseLines()).isNotEmpty();
    assertThat(
            cluster
                .runAs("authority", "occupancy", "--plans", "--at", point, "--end", "+2d")
                .output())
        .contains(expectedEffect);
  }

  @Test
  void acceptsEndpointWithoutScheme() throws IOException {
    CommandResult result =
        cluster.runAs(
            "acme", "cluster", "status", "--endpoint", cluster.getEndpoint(0).getAuthority());

    assertThat(result.output()).as(result.errors()).contains("seattle-0");
  }

  @Test
  void namesTheRemedyOfCommonMistakes() throws IOException {
    assertThat(
            cluster.runAs("acme", "submit", EXAMPLES.resolve("route.geojson").toString()).errors())
        .contains("skyway import");
    assertThat(
            cluster
                .runAs(
                    "acme",
                    "cluster",
                    "status",
                    "--endpoint",
                    "ftp://" + cluster.getEndpoint(0).getAuthority())
                .errors())
        .contains("expected https://HOST:PORT");
    assertThat(
            CommandResult.runCommand(
                    "cluster",
                    "status",
                    "--no-session",
                    "--endpoint",
                    cluster.getEndpoint(0).getAuthority())
                .errors())
        .contains("needs https://");
    assertThat(cluster.runAs("authority", "close-area", "--at", "0,0").errors())
        .contains("--end is required");
  }

  @Test
  void refusesAPlanThatWasImportedForAnotherAirspace() throws IOException {
    String plans =
        importRoute("--airspace", cluster.writeFile("{\"layer_height_m\": 25}")).output();
    assertThat(cluster.runAs("acme", "submit", cluster.writeFile(plans)).errors())
        .contains("airspace.layer_height_m is 25");
  }

  @Test
  void decidesAFileInOrderAndNamesTheCore() throws IOException {
    CommandResult result =
        cluster.runAs(
            "acme",
            "submit",
            "--json",
            cluster.writePlans(
                createFlight("acme", "a", 30, 2, false),
                createFlight("acme", "b", 30, 2, false),
                createFlight("acme", "c", 30, 2, false)));
    List<JsonNode> answers = result.parseLines();
    assertThat(answers)
        .extracting(answer -> answer.path("status").asText())
        .containsExactly("admitted", "admitted", "excluded");
    assertThat(answers.get(2).at("/conflict/core"))
        .containsExactly(answers.get(0).get("id"), answers.get(1).get("id"));
    assertThat(result.exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(result.errors()).contains("change its reference");
  }

  @Test
  void savesNothingInADryRunOrFromAnInvalidFile() throws IOException {
    String plan = Output.formatJson(createFlight("acme", "unsaved", 31, 1, false));
    assertThat(
            cluster
                .runAs(
                    "acme",
                    "submit",
                    "--dry-run",
                    cluster.writeFile("\uFEFF[\r\n" + plan + "\r\n]"))
                .output())
        .contains("admitted", "nothing was saved");
    assertThat(
            cluster.runAs("acme", "submit", cluster.writeFile(plan + "\n{\"units\": 0}")).errors())
        .contains("line 2", "units is 0");
    assertThat(cluster.runAs("acme", "status", "--reference", "unsaved").errors())
        .contains("has no plan");
  }

  @Test
  void escapesControlCharactersInLabels() throws IOException {
    assertThat(
            cluster
                .runAs(
                    "acme",
                    "submit",
                    cluster.writePlans(createFlight("acme", "a\033[2J\nadmitted", 33, 1, false)))
                .output())
        .hasLineCount(1)
        .doesNotContain("\033");
  }

  @Test
  void refusesMissingExpiredForeignAndWronglyScopedTokens(@TempDir Path directory)
      throws Exception {
    String file = cluster.writePlans(createFlight("acme", "denied", 34, 1, false));
    ClusterDirectory other = cluster.createForeignCluster(directory);
    String foreignToken =
        new TokenSigner(other.getSecurityFiles().getTokenSigningKey())
            .signToken("acme", Set.of(Scope.PLANS), Instant.now().plusSeconds(600));
    for (String token :
        Arrays.asList(
            null, cluster.signToken("acme", Instant.now().minusSeconds(600)), foreignToken)) {
      CommandResult result = cluster.runWithToken(token, "submit", file);
      assertThat(result.exitCode()).isOne();
      assertThat(result.errors()).containsIgnoringCase("token");
    }
    assertThat(cluster.runAs("rival", "submit", file).output())
        .contains("refused", "token's subject");
    assertThat(cluster.runAs("acme", "close-area", "--at", "34,-100", "--end", "+1h").errors())
        .contains("scope constraints");
    assertThat(
            cluster
                .runAs(
                    "acme",
                    "submit",
                    file,
                    "--ca",
                    other.getSecurityFiles().getCaCertificate().toString())
                .errors())
        .contains("check the scheme and the CA certificate");
    assertThat(cluster.runAs("acme", "status", "--reference", "denied").errors())
        .contains("has no plan");
  }

  @Test
  void closesALargeAreaAndNotifiesTheOperator() throws IOException {
    JsonNode flight =
        cluster
            .runAs(
                "closed",
                "submit",
                "--json",
                cluster.writePlans(createFlight("closed", "inside", 36.1, 1, false)))
            .parseLines()
            .getFirst();
    String id = flight.path("id").asText();
    cluster.runAs(
        "authority",
        "submit",
        cluster.writePlans(createFlight("authority", "medical", 36, 1, true)));
    List<String> closure =
        List.of("close-area", "--json", "--at", "36,-100", "--radius-m", "20000", "--end", "+1h");

    JsonNode report =
        cluster.runAs("authority", closure.toArray(String[]::new)).parseLines().getFirst();
    assertThat(report.path("freezes")).hasSize(1);
    String firstFreeze = report.at("/freezes/0").asText();
    assertThat(report.findValuesAsText("state")).containsExactly("active", "emergency");
    assertThat(
            cluster
                .runAs(
                    "closed",
                    "submit",
                    cluster.writePlans(createFlight("closed", "late", 35.9, 1, false)))
                .output())
        .contains("excluded", "freeze");
    assertThat(
            cluster
                .runAs(
                    "authority",
                    "submit",
                    cluster.writePlans(createFlight("authority", "rescue", 35.9, 1, true)))
                .exitCode())
        .isZero();

    report =
        cluster
            .runAs(
                "authority",
                Stream.concat(closure.stream(), Stream.of("--withdraw")).toArray(String[]::new))
            .parseLines()
            .getFirst();
    assertThat(report.findValuesAsText("state"))
        .containsExactly("withdrawn", "emergency", "emergency");
    // The second run's freezes replace the first's, unless both runs started in the same second.
    assertThat(report.path("other_freezes")).isEmpty();
    assertThat(
            cluster
                .runAs("authority", "status", firstFreeze, "--json")
                .parseLines()
                .getFirst()
                .path("active")
                .asBoolean())
        .isEqualTo(report.path("freezes").toString().contains(firstFreeze));
    assertThat(cluster.runAs("authority", "close-area", "--at", "36,-100", "--end", "+1h").output())
        .contains("also frozen");
    assertThat(cluster.runAs("authority", "occupancy", "--plans", "--at", "36,-100").output())
        .contains("freezes 1 cell(s)", "reserves 1 unit(s) in 1 cell(s)");
    assertThat(
            cluster
                .runAs(
                    "closed", "watch", "--after", flight.path("position").asText(), "--count", "2")
                .output())
        .containsSubsequence("CLOSES airspace of your flight " + id, "closed/late");
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("authority", 0))) {
      PlanId withdrawal = client.readPlan(PlanId.parseId(id)).replacedBy();
      long position = Positions.parsePosition("position", client.readPlan(withdrawal).position());
      String after = "--after=" + Positions.formatPosition(position - 1);
      assertThat(cluster.runAs("closed", "watch", after, "--count=1").output())
          .contains("WITHDRAWN by the authority: " + id);
    }
  }

  @Test
  void withdrawsMoreFlightsThanOnePlanHoldsDespiteRacingCancellations() throws IOException {
    try (SkywayClient operator = SkywayClient.connect(cluster.createConfig("acme", 1));
        SkywayClient authority = SkywayClient.connect(cluster.createConfig("authority", 0))) {
      List<Plan> flights =
          IntStream.range(0, 300)
              .mapToObj(
                  index -> createFlight("acme", "fleet-" + index, 38 + index * 0.002, 1, false))
              .toList();
      assertThat(
              cluster
                  .runAs(
                      "acme",
                      "submit",
                      "--concurrency",
                      "16",
                      cluster.writePlans(flights.toArray(Plan[]::new)))
                  .exitCode())
          .isZero();
      CellSet cells =
          CellSet.of(
              flights.stream()
                  .mapToLong(flight -> flight.reservations().getFirst().cells().getCell(0))
                  .toArray());
      AreaClosure closure =
          new AreaClosure(
              authority,
              "authority",
              "race",
              cells,
              flights.getFirst().findEnclosingWindow(),
              Permits.NONE);
      List<PlanId> freezes = List.of(closure.freezeArea("").id());
      List<ListedPlan> listed =
          closure.listActivePlans().stream().filter(closure::reservesAreaWithoutPermit).toList();
      List<PlanId> cancelled = Stream.of(3, 200, 299).map(index -> listed.get(index).id()).toList();
      assertThat(operator.submitPlan(Plan.ofCancellation("acme", "race", cancelled)).status())
          .isEqualTo(PlanStatus.ADMITTED);

      assertThat(closure.createWithdrawals().withdrawFlights(listed))
          .hasSize(300)
          .allSatisfy((id, state) ->
              assertThat(state)
                  .isEqualTo(
                      cancelled.contains(id)
                          ? Withdrawals.FlightState.REPLACED
                          : Withdrawals.FlightState.WITHDRAWN));
      assertThat(closure.listActivePlans()).noneMatch(closure::reservesAreaWithoutPermit);
      authority.submitPlan(Plan.ofCancellation("authority", "reopen", freezes));
      assertThat(closure.freezeArea("").id()).isNotIn(freezes);
    }
  }

  @Test
  void preemptsOnlyTheFlightsInTheWayAndOnlyOnce() throws IOException {
    List<JsonNode> flights =
        cluster
            .runAs(
                "acme",
                "submit",
                "--json",
                cluster.writePlans(
                    createFlight("acme", "large", 40, 3, false),
                    createFlight("acme", "small", 40, 1, false)))
            .parseLines();
    String file = cluster.writePlans(createFlight("authority", "organ", 40, 2, true));
    assertThat(cluster.runAs("authority", "submit", file).exitCode())
        .isEqualTo(Output.EXIT_NOT_ADMITTED);

    JsonNode check =
        cluster
            .runAs("authority", "submit", "--preempt", "--dry-run", "--json", file)
            .parseLines()
            .getFirst();
    JsonNode answer =
        cluster.runAs("authority", "submit", "--preempt", "--json", file).parseLines().getFirst();
    assertThat(answer.path("status").asText()).isEqualTo("admitted");
    assertThat(answer.path("replaces"))
        .containsExactly(flights.getFirst().get("id"))
        .isEqualTo(check.path("replaces"));
    assertThat(
            cluster
                .runAs("authority", "submit", "--preempt", "--json", file)
                .parseLines()
                .getFirst()
                .get("id"))
        .isEqualTo(answer.get("id"));

    // Only replacing the first emergency would make room, so nothing is replaced.
    assertThat(
            cluster
                .runAs(
                    "authority",
                    "submit",
                    "--preempt",
                    cluster.writePlans(createFlight("authority", "second", 40, 3, true)))
                .exitCode())
        .isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(cluster.runAs("acme", "status", "--reference", "small").output())
        .startsWith("admitted")
        .doesNotContain("NO LONGER ACTIVE");
  }

  @Test
  void runsTheJavaScriptExample() throws Exception {
    ProcessBuilder builder =
        new ProcessBuilder("node", EXAMPLES.resolve("file-flight.mjs").toString())
            .redirectErrorStream(true);
    builder
        .environment()
        .putAll(
            Map.of(
                "SKYWAY_ENDPOINT",
                cluster.getEndpoint(0).toString(),
                "SKYWAY_TOKEN",
                cluster.signToken("acme"),
                "NODE_EXTRA_CA_CERTS",
                cluster.cluster.getSecurityFiles().getCaCertificate().toString()));
    Process process;
    try {
      process = builder.start();
    } catch (IOException error) {
      process = abort("Node is not installed; .ci/run installs it");
    }
    assertThat(new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .containsPattern("flight \\w+: admitted")
        .contains("cleared for take-off", "layer 2: 1 of 4")
        .containsPattern("cancellation \\w+: admitted");
    assertThat(process.waitFor()).isZero();
  }

  private static CommandResult importRoute(String... extraArguments) {
    return CommandResult.runCommand(
        Stream.concat(
                Stream.of(
                    "import",
                    EXAMPLES.resolve("route.geojson").toString(),
                    "--operator",
                    "acme",
                    "--start",
                    "+30m",
                    "--altitude-m",
                    "70",
                    "--speed-mps",
                    "15"),
                Stream.of(extraArguments))
            .toArray());
  }
}
