package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.SecureCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.Feed;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.OperatorSettings;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.TokenIssuers;
import com.nightjar.skyway.model.TokenKeySet;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import com.nightjar.skyway.storage.DataDirectory;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands that change the configuration, on a secure cluster of two shards. */
class ConfigurationClusterTest {
  private static final String AIRSPACE =
      """
      {"corridor_networks": [{"name": "plains", "corridors": [
        {"name": "north", "cells": []}, {"name": "south", "cells": []}]}]}
      """;

  @TempDir private static Path directory;
  private static SecureCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    cluster =
        new SecureCluster(
            directory, 2, AirspaceJson.parseAirspace(AIRSPACE.getBytes(StandardCharsets.UTF_8)));
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.nodes.stopAllNodes();
  }

  @Test
  void raisesCapacityAndExplainsEachPlanByCapacityOfItsPosition() throws IOException {
    JsonNode excluded = submitPlan(createFlight("acme", "before", 30, 6, false));

    runSuccessfully("config", "airspace", "--at=30,-100", "--capacity=9", "--dry-run");
    assertStatus(createFlight("acme", "after the dry run", 30, 6, false), "excluded");
    CommandResult raise =
        runSuccessfully("config", "airspace", "--at=30,-100", "--capacity=9", "--reason=new hub");
    JsonNode admitted = submitPlan(createFlight("acme", "after", 30, 6, false));

    assertThat(raise.errors())
        .contains("skyway config airspace: all nodes have configuration version");
    assertThat(admitted.path("status").asText()).isEqualTo("admitted");
    assertThat(runSuccessfully("config", "airspace", "--at=30,-100", "--capacity=9").output())
        .startsWith("unchanged");
    assertThat(explainPlan(excluded)).contains("the capacity is 4");
    assertThat(explainPlan(submitPlan(createFlight("acme", "full", 30, 4, false))))
        .contains("the capacity is 9");
    assertThat(runSuccessfully("check-certificate", admitted.path("id").asText()).output())
        .contains("6 of 9");
    assertThat(runSuccessfully("occupancy", "--at=30,-100", "--json").output())
        .contains("\"capacity\":9");
    assertThat(runSuccessfully("config", "history").output())
        .contains("new hub", "capacity 9 in 1 cell(s)");
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("acme", 5))) {
      long cell = Cells.H3.latLngToCell(30, -100, 9);
      assertThat(client.getAirspace().getCapacity(cell)).isEqualTo(9);
      assertThat(client.readAirspace(0).getCapacity(cell)).isEqualTo(4);
    }
  }

  @Test
  void refusesLowerCapacityWithIdsOfAllFlightsOrStartsAfterThem() throws IOException {
    String first = submitPlan(createFlight("acme", "first", 31, 2, false)).path("id").asText();
    String second =
        submitPlan(createFlight("acme", "second", 31.005, 3, false)).path("id").asText();
    String fitting =
        submitPlan(createFlight("acme", "fitting", 30.995, 1, false)).path("id").asText();
    List<String> lowering =
        List.of("config", "airspace", "--at=31,-100", "--radius-m=1000", "--capacity=1");

    CommandResult refusal = cluster.runAs("authority", lowering.toArray(String[]::new));
    runSuccessfully(
        Stream.concat(lowering.stream(), Stream.of("--after-conflicts")).toArray(String[]::new));

    assertThat(refusal.exitCode()).isEqualTo(Output.EXIT_NOT_ADMITTED);
    assertThat(refusal.output()).contains(first, second, "--start 2").doesNotContain(fitting);
    assertThat(runSuccessfully("config", "show").output()).contains("scheduled by version");
    Plan early = createFlight("acme", "early", 31, 2, false);
    assertStatus(shiftFlight(early, -120), "admitted");
    assertStatus(shiftFlight(early, 3600), "excluded");
    runSuccessfully("config", "airspace", "--at=31,-100", "--radius-m=1000", "--reset-capacity");
    assertStatus(shiftFlight(early, 7200), "admitted");
  }

  @Test
  void ordersPlansByCapacityOfTheirPositions() throws IOException {
    JsonNode first = submitPlan(createFlight("acme", "first", 41.5, 3, false));
    String firstId = first.path("id").asText();
    runSuccessfully("cancel", firstId);
    JsonNode second = submitPlan(createFlight("acme", "second", 41.5, 3, false));

    runSuccessfully("config", "airspace", "--at=41.5,-100", "--capacity=12");

    assertThat(
            runSuccessfully(
                    "order",
                    "--after=" + first.path("position").asText(),
                    "--through=" + second.path("position").asText())
                .output())
        .contains("\"release\"");
  }

  @Test
  void checksCertificateByCapacityOfItsPosition() throws IOException {
    String id = submitPlan(createFlight("acme", "certified", 42.5, 3, false)).path("id").asText();

    runSuccessfully("config", "airspace", "--at=42.5,-100", "--capacity=12");

    assertThat(runSuccessfully("check-certificate", id).output()).contains("3 of 4");
  }

  @Test
  void adoptsCapacitiesOfAirspaceFile() throws IOException {
    String file;
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("acme", 0))) {
      AirspaceConfig config = client.getAirspace().getConfig();
      List<AirspaceConfig.Capacity> capacities = new ArrayList<>(config.capacities());
      capacities.add(
          new AirspaceConfig.Capacity(CellSet.of(Cells.H3.latLngToCell(37, -100, 9)), 20));
      file =
          cluster.writeFile(
              new String(
                  AirspaceJson.formatAirspace(config.withCapacities(4, capacities)),
                  StandardCharsets.UTF_8));
    }

    assertThat(runSuccessfully("config", "airspace", "--capacities-from", file).output())
        .startsWith("applied");

    assertStatus(createFlight("acme", "large", 37, 20, false), "admitted");
    assertThat(runSuccessfully("config", "airspace", "--capacities-from", file).output())
        .startsWith("unchanged");
    assertThat(
            cluster
                .runAs(
                    "authority", "config", "airspace", "--capacities-from", cluster.writeFile("{}"))
                .errors())
        .contains("in more than default_capacity");
  }

  @Test
  void retiresNetworkOnceNoConstraintNamesIt() throws IOException {
    long nowSeconds = Instant.now().getEpochSecond();
    Constraint closure =
        new Constraint.CorridorConstraint(
            Window.ofSeconds(nowSeconds, nowSeconds + 900), true, List.of("south"), 1);
    Plan plan =
        new Plan(
            "authority",
            "closure",
            1,
            Noise.UNSTATED,
            false,
            List.of(),
            List.of(closure),
            List.of());
    String id = submitPlan(plan).path("id").asText();

    assertThat(
            cluster
                .runAs("authority", "config", "airspace", "--retire-network=plains", "--dry-run")
                .output())
        .contains("refused", id);
    runSuccessfully("cancel", id);
    runSuccessfully("config", "airspace", "--retire-network=plains");

    assertThat(cluster.runAs("acme", "config", "show").output())
        .contains("retired corridors: north, south");
    assertThat(explainPlan(submitPlan(plan.withReference("retired"))))
        .contains("corridor south is retired");
    runSuccessfully("config", "airspace", "--reinstate=south");
    Constraint later = closure.withWindow(Window.ofSeconds(nowSeconds + 600, nowSeconds + 900));
    assertStatus(plan.withEffects(List.of(), List.of(later), List.of()), "admitted");
  }

  @Test
  void suspendsOperatorOnOpenConnectionAndFeed() throws Exception {
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("rogue", 4));
        Feed feed = client.openFeed(null)) {
      runSuccessfully("operator", "suspend", "rogue");

      Plan flight = createFlight("rogue", "flight", 32, 1, false);
      assertThatThrownBy(() -> client.submitPlan(flight)).hasMessageContaining("is suspended");
      assertThatThrownBy(() -> drainFeed(feed)).hasMessageContaining("is suspended");
      assertThat(cluster.runAs("acme", "config", "show", "--json").output())
          .doesNotContain("rogue");
      assertThat(runSuccessfully("operator", "suspend", "rogue").output()).startsWith("unchanged");
      runSuccessfully("operator", "resume", "rogue");
      assertThat(runSuccessfully("config", "history").output()).contains("authority/resume (");
      assertThat(client.submitPlan(flight).status()).isEqualTo(PlanStatus.ADMITTED);
    }
  }

  @Test
  void revokesOnlyEarlierTokensOfOneOperator() throws IOException {
    String leaked = cluster.signToken("leaky");
    String other = cluster.signToken("acme");

    runSuccessfully("operator", "revoke-tokens", "leaky");

    assertThat(cluster.runWithToken(leaked, "flights").errors()).contains("the token is revoked");
    assertThat(cluster.runWithToken(other, "flights").exitCode()).isZero();
    assertThat(cluster.runAs("leaky", "flights").exitCode()).isZero();
  }

  @Test
  void issuesValidTokenAfterRevocationOfItsProbeSubject() throws IOException {
    runSuccessfully("operator", "revoke-tokens", "token-clock");

    CommandResult issue =
        CommandResult.runCommand(
            "token", "--cluster", cluster.cluster.getPath(), "--operator=token-clock");

    assertThat(cluster.runWithToken(issue.output().strip(), "flights").exitCode()).isZero();
  }

  @Test
  void enforcesAndLiftsMemoryQuota() throws IOException {
    assertStatus(createFlight("greedy", "first", 33, 1, false), "admitted");
    runSuccessfully("operator", "quota", "greedy", "--memory-bytes=1", "--request-rate=100");
    Plan second = createFlight("greedy", "second", 33, 1, false);

    CommandResult refusal =
        cluster.runAs("greedy", "submit", cluster.writePlans(second), "--timeout-s=1");

    assertThat(refusal.output() + refusal.errors()).contains("its quota is 1;");
    runSuccessfully("operator", "quota", "greedy", "--memory-bytes=default");
    assertThat(runSuccessfully("config", "show").output())
        .contains("operator greedy: active, request rate 100\n");
    assertStatus(second, "admitted");
  }

  @Test
  void withdrawsAllPlansOfOperatorExceptStartedFlights() throws IOException {
    String token =
        new TokenSigner(cluster.cluster.getSecurityFiles().getTokenSigningKey())
            .signToken(
                "fleet", Set.of(Scope.PLANS, Scope.CONSTRAINTS), Instant.now().plusSeconds(600));
    Plan booked = createFlight("fleet", "booked", 34, 1, false);
    Reservation reservation = booked.reservations().getFirst();
    Plan cap =
        booked
            .withReference("cap")
            .withEffects(
                List.of(),
                List.of(new Constraint.NoiseCap(reservation.window(), reservation.cells(), 90)),
                List.of());
    String file =
        cluster.writePlans(booked, shiftFlight(booked.withReference("airborne"), -700), cap);
    assertThat(cluster.runWithToken(token, "submit", file).exitCode()).isZero();

    assertThat(listStates("--withdraw", "--dry-run"))
        .containsExactlyInAnyOrder("booked active", "airborne started", "cap active");
    assertThat(listStates("--withdraw"))
        .containsExactlyInAnyOrder("booked withdrawn", "airborne started", "cap withdrawn");
    assertThat(listStates()).containsExactly("airborne started");
  }

  @Test
  void rotatesTokenKeysWithoutFilesOnNodes() throws Exception {
    runSuccessfully("operator", "revoke-tokens", "key-rotation");
    Path copy = directory.resolve("administrator");
    DurableFiles.copyDirectory(cluster.cluster.getPath(), copy);
    SecurityFiles files = new SecurityFiles(copy);
    String oldToken = cluster.signToken("acme");
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig("acme", 2));
        Feed feed = client.openFeed(null)) {
      assertThat(
              CommandResult.runCommand("config", "token-keys", "--cluster", copy, "--no-session")
                  .output())
          .startsWith("applied");
      assertThat(cluster.runWithToken(oldToken, "flights").exitCode()).isZero();
      assertThat(
              CommandResult.runCommand(
                      "config",
                      "token-keys",
                      "--cluster",
                      copy,
                      "--no-session",
                      "--revoke-earlier",
                      "--base-version=" + client.readConfiguration().version())
                  .output())
          .startsWith("applied");

      String newToken =
          new TokenSigner(files.getTokenSigningKey())
              .signToken("acme", Set.of(Scope.PLANS), Instant.now().plusSeconds(600));
      assertThat(cluster.runWithToken(newToken, "flights").exitCode()).isZero();
      assertThat(cluster.runWithToken(oldToken, "flights").errors())
          .contains("the token is not valid");
      assertThatThrownBy(() -> drainFeed(feed)).hasMessageContaining("the token is not valid");
    } finally {
      Files.copy(
          files.getTokenSigningKey(),
          cluster.cluster.getSecurityFiles().getTokenSigningKey(),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  @Test
  void addsAndRemovesOutsideIssuers(@TempDir Path issuerDirectory) throws Exception {
    try (OutsideIssuer issuer = new OutsideIssuer(issuerDirectory)) {
      List<String> tokens =
          List.of(
              issuer.signToken(OutsideIssuer.createClaims("url", "acme")),
              issuer.signToken(OutsideIssuer.createClaims("file", "acme")));

      runSuccessfully("config", "token-issuers", cluster.writeFile(issuer.issuersJson));
      assertThat(tokens).allMatch(token -> cluster.runWithToken(token, "flights").exitCode() == 0);
      runSuccessfully("config", "token-issuers", cluster.writeFile("[]"));
      assertThat(tokens)
          .allMatch(
              token -> cluster.runWithToken(token, "flights").errors().contains("is not trusted"));
    }
  }

  @Test
  void refusesForbiddenAndUnusableChanges() throws IOException {
    String privateKey = Files.readString(cluster.cluster.getSecurityFiles().getTokenSigningKey());
    OperatorSettings suspension =
        OperatorSettings.createDefault("authority").withAccess(true, null);

    assertRefused("acme", suspension, "expected scope configuration");
    assertRefused("authority", suspension, "cannot suspend itself");
    assertRefused(
        "authority", new TokenKeySet("{\"keys\": [" + privateKey + "]}"), "has a private key");
    assertRefused("authority", new TokenKeySet("keys"), "not a JWK set");
    assertRefused(
        "authority",
        new TokenIssuers(
            List.of(new TokenIssuers.Issuer("a", "b", null, "ftp://127.0.0.1", null, List.of()))),
        "not an https:// URL");
    assertThat(
            cluster
                .runAs("authority", "operator", "suspend", "acme", "--base-version=999")
                .output())
        .contains("has changed to version");
  }

  @Test
  void omitsChangesFromListingAndCountsButKeepsThemInBackup() throws IOException {
    assertStatus(createFlight("acme", "listed", 36, 1, false), "admitted");
    runSuccessfully("config", "airspace", "--at=36,-100", "--capacity=2");
    Path file = directory.resolve("backup");

    runSuccessfully("backup", "--output", file.toString());

    try (SkywayClient client =
        SkywayClient.connect(
            cluster.createConfig("authority", 0).withConsistency(Consistency.LATEST))) {
      StateAnswer state = client.readState();
      assertThat(client.listPlans(null, 1000, false).plans())
          .hasSize((int) (state.admitted() + state.excluded()))
          .noneMatch(plan -> plan.id().isChange());
      Path restored = directory.resolve("restored");
      Path dataRoot = directory.resolve("restored-data");
      assertThat(
              CommandResult.runCommand(
                      "restore",
                      "--backup",
                      file,
                      "--cluster",
                      cluster.cluster.getPath(),
                      "--output",
                      restored,
                      "--output-data-root",
                      dataRoot)
                  .output())
          .contains(state.digest());
      ClusterDirectory successor = ClusterDirectory.open(restored);
      assertThat(successor.getAirspace().getConfig().capacities()).isEmpty();
      for (Topology.Node node : successor.getTopology().nodes()) {
        try (DataDirectory data =
                DataDirectory.open(dataRoot.resolve(node.name()), successor.createIdentity(node));
            DiskPlanStore store =
                data.openStore(
                    successor.getShardMap().listShardPartitions(node.shard())[0], _ -> {})) {
          assertThat(store.listChanges().stream().map(Configuration.Version::of))
              .isEqualTo(client.readConfiguration().toConfiguration().listVersions());
        }
      }
    }
  }

  private static void drainFeed(Feed feed) throws InterruptedException {
    CompletableFuture.delayedExecutor(60, TimeUnit.SECONDS).execute(feed::close);
    for (FeedEvent event = feed.takeEvent(); event != null; event = feed.takeEvent()) {
      assertThat(event.type()).isEqualTo(FeedEvent.Type.PROGRESS);
    }
  }

  private static void assertRefused(String operator, ConfigurationEdit edit, String message)
      throws IOException {
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig(operator, 0))) {
      Plan plan =
          new ConfigurationChange(client.readConfiguration().version(), edit)
              .toPlan(operator, "refused");
      assertThatThrownBy(() -> client.submitPlan(plan)).hasMessageContaining(message);
    }
  }

  private static List<String> listStates(String... options) throws IOException {
    return runSuccessfully(
            Stream.concat(Stream.of("operator", "plans", "fleet", "--json"), Stream.of(options))
                .toArray(String[]::new))
        .parseLines()
        .stream()
        .map(line -> line.path("reference").asText() + " " + line.path("state").asText())
        .toList();
  }

  private static Plan shiftFlight(Plan flight, long seconds) {
    Reservation reservation = flight.reservations().getFirst();
    Window window = reservation.window().shiftWindow(seconds * Window.NANOS_PER_SECOND);
    return flight.withEffects(
        List.of(new Reservation(reservation.cells(), reservation.layerMask(), window)),
        List.of(),
        List.of());
  }

  private static void assertStatus(Plan plan, String expected) throws IOException {
    assertThat(submitPlan(plan).path("status").asText()).isEqualTo(expected);
  }

  private static JsonNode submitPlan(Plan plan) throws IOException {
    return cluster
        .runAs(plan.operator(), "submit", cluster.writePlans(plan), "--json")
        .parseLines()
        .getFirst();
  }

  private static String explainPlan(JsonNode verdict) throws IOException {
    return runSuccessfully("explain", verdict.path("id").asText()).output();
  }

  private static CommandResult runSuccessfully(String... arguments) throws IOException {
    CommandResult result = cluster.runAs("authority", arguments);
    assertThat(result.exitCode()).as("%s", result).isZero();
    return result;
  }
}
