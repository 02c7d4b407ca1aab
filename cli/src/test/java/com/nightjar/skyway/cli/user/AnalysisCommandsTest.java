package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.CommandResult.runCommand;
import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.createConstraintPlan;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.analysis.order.PartialOrder;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.cli.dev.TestPorts;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.PlainJWT;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the commands against three node processes. */
class AnalysisCommandsTest {
  private static final List<URI> ENDPOINTS = new ArrayList<>();

  /** A noise cap, then three flights of which the last is excluded. */
  private static final List<SubmitAnswer> ANSWERS = new ArrayList<>();

  @TempDir static Path directory;
  private static LocalCluster cluster;

  @BeforeAll
  static void startCluster() throws Exception {
    Topology topology =
        LocalCluster.createTopology(
            ReferenceNetwork.REGIONS.subList(0, 3), 1, TestPorts.findFirstPort(3));
    topology.nodes().forEach(node -> ENDPOINTS.add(ClientConfig.createEndpoint(node, false)));
    ClusterDirectory configuration =
        ClusterDirectory.create(
            directory.resolve("cluster"),
            topology,
            AIRSPACE,
            ShardMap.createHashed(1, AIRSPACE),
            false);
    cluster = new LocalCluster(configuration, directory, List.of());
    cluster.startAllNodes();
    cluster.waitUntilHealthy();
    long startSeconds = Instant.now().getEpochSecond() + 600;
    Window window = Window.ofSeconds(startSeconds, startSeconds + 1);
    List<Reservation> reservations = List.of(new Reservation(getCells(0), 1, window));
    try (SkywayClient client =
        SkywayClient.connect(
            ClientConfig.of(ENDPOINTS).withSessionFile(directory.resolve("session")))) {
      ANSWERS.add(
          client.submitPlan(
              createConstraintPlan("cap", new Constraint.NoiseCap(window, getCells(0), 61))));
      for (String reference : List.of("a", "b", "c")) {
        ANSWERS.add(
            client.submitPlan(
                new Plan("acme", reference, 1, 57, false, reservations, List.of(), List.of())));
      }
    }
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.stopAllNodes();
  }

  @Test
  void explainsExclusionAndCertificate() throws IOException {
    CommandResult exclusion = runOnNode(0, "explain", ANSWERS.getLast().id().toString());
    assertThat(exclusion.errors()).isEmpty();
    assertThat(exclusion.output())
        .contains("3 flights make 61.8 dB, the cap is 61", ANSWERS.getFirst().id().toString());
    String output = runOnNode(0, "explain", "--json", ANSWERS.get(1).id().toString()).output();
    JsonNode json = ResponseJson.MAPPER.readTree(output);
    assertThat(json.at("/certificate/worst_case_units").asLong()).isPositive();
    assertThat(json.at("/applied_set/through").asText()).isNotEmpty();
  }

  @Test
  void exportsSameOrderFromEveryReplica() throws IOException {
    List<String> outputs =
        IntStream.range(0, 3).mapToObj(index -> runOnNode(index, "order").output()).toList();
    assertThat(outputs).containsOnly(outputs.getFirst());
    PartialOrder order = ResponseJson.MAPPER.readValue(outputs.getFirst(), PartialOrder.class);
    assertThat(order.plans()).hasSize(4);
    assertThat(order.edges()).hasSize(3).allMatch(edge -> edge.to().equals(ANSWERS.get(3).id()));
  }

  @Test
  void exportsRangeAndReportsTruncation() {
    CommandResult dot =
        runOnNode(0, "order", "--format=dot", "--after=" + ANSWERS.get(1).position());
    assertThat(dot.output()).startsWith("digraph").contains("earlier").containsOnlyOnce("\"core\"");
    CommandResult limited = runOnNode(0, "order", "--limit=2");
    assertThat(limited.errors()).contains("--after " + ANSWERS.get(1).position());
    assertThat(runOnNode(0, "order", "--through=" + ANSWERS.get(1).position()))
        .isEqualTo(new CommandResult(0, limited.output(), ""));
    assertThat(runOnNode(0, "order", "--after=yesterday").errors())
        .contains("--after is \"yesterday\"");
  }

  @Test
  void refusesOrderWithOperatorToken() {
    String token =
        new PlainJWT(new JWTClaimsSet.Builder().claim("scope", "plans").build()).serialize();
    assertThat(runOnNode(0, "order", "--token=" + token).errors())
        .contains("lacks scope authority");
  }

  @Test
  void printsCertificatesWithoutCluster() throws IOException {
    assertThat(runCommand("certificates").output())
        .containsPattern("reserve +freeze +when_disjoint");
    String output = runCommand("certificates", "--json").output();
    assertThat(ResponseJson.MAPPER.readTree(output).get("certificates")).hasSize(21);
  }

  /** The session file makes every node reflect the submitted plans. */
  private static CommandResult runOnNode(int nodeIndex, String... arguments) {
    List<String> allArguments = new ArrayList<>(List.of(arguments));
    allArguments.addAll(
        List.of(
            "--endpoint=" + ENDPOINTS.get(nodeIndex),
            "--no-discovery",
            "--session-file=" + directory.resolve("session")));
    return runCommand(allArguments.toArray());
  }
}
