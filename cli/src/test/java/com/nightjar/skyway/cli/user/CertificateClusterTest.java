package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.model.TestPlans.AIRSPACE;
import static com.nightjar.skyway.model.TestPlans.getCells;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.analysis.CertificateAnswer;
import com.nightjar.skyway.analysis.order.PartialOrder;
import com.nightjar.skyway.analysis.order.PlanOrder;
import com.nightjar.skyway.analysis.order.PlanOrderAnswer;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Certificates, parts of the partial order and active plans, from a secure cluster of two shards.
 */
class CertificateClusterTest {
  private static final long START_SECONDS = Instant.now().getEpochSecond() + 3600;
  private static SecureCluster cluster;
  private static SkywayClient authority;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    cluster = new SecureCluster(directory, 2, AIRSPACE);
    authority = SkywayClient.connect(cluster.createConfig("authority", 0));
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    authority.close();
    cluster.nodes.stopAllNodes();
  }

  @Test
  void readOnlyTokenAcceptsOnlyTheIssuedCertificate() throws IOException {
    PlanId first = authority.submitPlan(createFlight("authority", "a", 10, 1)).id();
    SubmitAnswer second = authority.submitPlan(createFlight("authority", "b", 10, 2));
    CommandResult result = checkCertificate(second.id());
    assertThat(result.exitCode()).as(result.errors()).isZero();
    ObjectNode certificate = (ObjectNode) result.parseLines().getFirst().get("certificate");
    assertThat(certificate.at("/figures/0/load").asInt()).isEqualTo(3);
    assertThat(
            checkCertificate(second.id(), "--file=" + cluster.writeFile(result.output()))
                .exitCode())
        .isZero();

    String lastFrontier =
        Positions.formatPosition(Positions.parsePosition("position", second.position()) - 1);
    Map<String, String> textByDefect =
        Map.of(
            "worst_case_units is",
                certificate.deepCopy().put("worst_case_units", 1_000_000_000).toString(),
            "frontier is", certificate.deepCopy().put("frontier", lastFrontier).toString(),
            "id is", checkCertificate(first).output(),
            "expected a certificate", "");
    for (Map.Entry<String, String> entry : textByDefect.entrySet()) {
      CommandResult refusal =
          checkCertificate(second.id(), "--file=" + cluster.writeFile(entry.getValue()));
      assertThat(refusal.exitCode()).isOne();
      assertThat(refusal.errors()).contains(entry.getKey());
    }
  }

  @Test
  void everyRegionServesSameOrderOfQuarantineAndOfReuse() throws IOException {
    PlanId link = authority.submitPlan(createClause("link", 1, "n0", "n1", "n2", "n3")).id();
    SubmitAnswer quarantined = authority.submitPlan(createClause("q", 1, "n3", "n4"));
    PlanId flight = authority.submitPlan(createFlight("authority", "a", 11, 4)).id();
    PlanId release =
        authority.submitPlan(Plan.ofCancellation("authority", "c", List.of(flight))).id();
    PlanId reuse = authority.submitPlan(createFlight("authority", "b", 11, 4)).id();

    for (int nodeIndex = 0; nodeIndex < 6; nodeIndex++) {
      try (SkywayClient client =
          SkywayClient.connect(cluster.createConfig("authority", nodeIndex))) {
        assertThat(readOrder(client, quarantined.id()).hyperedge().core()).containsExactly(link);
        assertThat(readOrder(client, reuse).after())
            .containsExactly(new PlanOrder.Predecessor(release, PartialOrder.Reason.RELEASE));
      }
    }
  }

  @Test
  void operatorLearnsNoOtherOperatorFlight() throws IOException {
    PlanId otherOperatorFlight = authority.submitPlan(createFlight("authority", "a", 12, 3)).id();
    try (SkywayClient acme = SkywayClient.connect(cluster.createConfig("acme", 0))) {
      PlanId excluded = acme.submitPlan(createFlight("acme", "b", 12, 2)).id();
      PlanId admitted = acme.submitPlan(createFlight("acme", "c", 12, 1)).id();

      assertThat(readOrder(acme, excluded).after())
          .extracting(PlanOrder.Predecessor::id)
          .containsExactly(PlanId.REDACTED);
      assertThat(
              acme.readJson("/v1/plans/" + admitted + "/certificate", CertificateAnswer.class)
                  .related())
          .isNull();
      assertThatThrownBy(() -> readOrder(acme, otherOperatorFlight))
          .isInstanceOf(RequestException.class);
    }
  }

  @Test
  void activePlansIncludeConstraintOfCorridorThroughArea() throws IOException {
    PlanId first = authority.submitPlan(createFlight("authority", "before", 0, 1)).id();
    PlanId clause = authority.submitPlan(createClause("south", 1, "s0", "s1")).id();
    PlanId last = authority.submitPlan(createFlight("authority", "after", 0, 1)).id();
    Window window = Window.ofSeconds(START_SECONDS, START_SECONDS + 60);

    assertThat(authority.listActivePlans(getCells(0), window))
        .extracting(ListedPlan::id)
        .containsExactly(first, clause, last);
    assertThat(authority.listActivePlans(getCells(0), window, AreaSelection.CELLS))
        .extracting(ListedPlan::id)
        .containsExactly(first, last);
    assertThat(authority.listActivePlans(getCells(0), window, AreaSelection.CONSTRAINTS))
        .extracting(ListedPlan::id)
        .containsExactly(clause);
  }

  private static PlanOrder readOrder(SkywayClient client, PlanId id) {
    return client
        .readJson("/v1/plans/" + id + "/order?consistency=latest", PlanOrderAnswer.class)
        .order();
  }

  private static CommandResult checkCertificate(PlanId id, String... options) throws IOException {
    String token =
        new TokenSigner(cluster.cluster.getSecurityFiles().getTokenSigningKey())
            .signToken("auditor", Set.of(Scope.READ), Instant.now().plusSeconds(3600));
    Stream<String> command =
        Stream.of(
            "check-certificate",
            id.toString(),
            "--json",
            "--endpoint=" + cluster.getEndpoint(0),
            "--no-discovery");
    return cluster.runWithToken(
        token, Stream.concat(command, Stream.of(options)).toArray(String[]::new));
  }

  private static Plan createFlight(String operator, String reference, int cellIndex, int units) {
    Reservation reservation =
        new Reservation(
            getCells(cellIndex), 1, Window.ofSeconds(START_SECONDS, START_SECONDS + 60));
    return new Plan(
        operator, reference, units, 60, false, List.of(reservation), List.of(), List.of());
  }

  private static Plan createClause(String reference, int atLeast, String... corridors) {
    Window window = Window.ofSeconds(START_SECONDS, Window.OPEN_END_SECONDS);
    return createFlight("authority", reference, 0, 1)
        .withEffects(
            List.of(),
            List.of(new Constraint.CorridorConstraint(window, false, List.of(corridors), atLeast)),
            List.of());
  }
}
