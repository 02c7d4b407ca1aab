package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ReviewAnswer;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Reviews of quarantined plans on real nodes. Each test has its own latitude and operator. */
@Timeout(180)
class ReviewClusterTest {
  private static final List<String> CORRIDORS = List.of("a", "b", "c");

  private static SecureCluster cluster;
  private static OperatorClients clients;
  private static SkywayClient authority;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws Exception {
    List<AirspaceConfig.Corridor> corridors =
        CORRIDORS.stream().map(name -> new AirspaceConfig.Corridor(name, CellSet.of())).toList();
    cluster =
        new SecureCluster(
            directory,
            1,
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
    clients = new OperatorClients(cluster);
    authority = clients.getClient("authority");
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    clients.close();
    cluster.nodes.stopAllNodes();
  }

  @Test
  void revisionAboveQuotaSavesNothing() throws IOException {
    PlanId entryId = quarantinePlan("limited");
    clients.submitPlan(SecureCluster.createFlight("limited", "earlier", 30, 1, false));
    assertThat(
            cluster
                .runAs("authority", "operator", "quota", "limited", "--memory-bytes=1")
                .exitCode())
        .isZero();
    Plan revision = SecureCluster.createFlight("limited", "revision", 30, 1, false);
    String digest = readDigest();

    assertThatThrownBy(() ->
            authority.callNode(
                cluster.cluster.getTopology().nodes().getFirst(),
                "/v1/plans/" + entryId + "/review",
                ResponseJson.formatResponse(Map.of("action", "revise", "plan", revision)),
                ReviewAnswer.class))
        .hasMessageContaining("its quota is");

    assertThat(readDigest()).isEqualTo(digest);
    assertThat(authority.reviewPlan(entryId, null).review().revision()).isNull();
  }

  @Test
  void concurrentReviewsBookOneRevision() {
    PlanId entryId = quarantinePlan("raced");
    List<Plan> revisions =
        IntStream.range(31, 35)
            .mapToObj(
                latitude -> SecureCluster.createFlight("raced", "revision", latitude, 1, false))
            .toList();

    List<CompletableFuture<String>> outcomes =
        revisions.stream()
            .map(revision ->
                authority
                    .callAsync(
                        () -> authority.reviewPlan(entryId, revision).revision().id().toString())
                    .exceptionally(Throwable::getMessage))
            .toList();

    List<String> winners =
        outcomes.stream()
            .map(CompletableFuture::join)
            .filter(outcome -> !outcome.contains("already revised"))
            .toList();
    assertThat(winners).hasSize(1);
    assertThat(clients.listActiveIds(revisions.getFirst()))
        .containsExactly(PlanId.parseId(winners.getFirst()));
  }

  @Test
  void recordWithoutRevisionKeepsEntryAndYieldsToLaterReview() {
    PlanId entryId = quarantinePlan("interrupted");
    PlanId unsavedId =
        authority.computePlanId(SecureCluster.createFlight("interrupted", "unsaved", 36, 1, false));
    clients.submitPlan(
        Plan.ofCancellation("authority", "revised as " + unsavedId, List.of(entryId)));

    assertThat(authority.listQuarantineQueue()).extracting(ListedPlan::id).contains(entryId);
    assertThat(
            authority
                .reviewPlan(
                    entryId, SecureCluster.createFlight("interrupted", "revision", 36, 1, false))
                .revision()
                .active())
        .isTrue();
    assertThat(authority.listQuarantineQueue()).extracting(ListedPlan::id).doesNotContain(entryId);
  }

  @Test
  void excludedAmendmentKeepsEntry() {
    PlanId entryId = quarantinePlan("amender");
    Plan flight = SecureCluster.createFlight("amender", "amendment", 37, 1, false);

    clients.submitPlan(flight.withEffects(flight.reservations(), List.of(), List.of(entryId)));

    assertThat(clients.getClient("amender").listQuarantineQueue())
        .extracting(ListedPlan::id)
        .contains(entryId);
  }

  @Test
  void cancellationByReusedReferenceDismissesLaterEntry() throws IOException {
    clients.submitPlan(SecureCluster.createFlight("reuser", "entry", 38, 1, false));
    assertThat(
            cluster
                .runWithToken(signOwnerToken("reuser"), "cancel", "--reference=entry")
                .exitCode())
        .isZero();
    quarantinePlan("reuser");

    CommandResult dismissal =
        cluster.runWithToken(signOwnerToken("reuser"), "cancel", "--reference=entry");

    assertThat(
            clients
                .getClient("reuser")
                .readJson("/v1/quarantine?consistency=latest", ListingAnswer.class)
                .plans())
        .extracting(ListedPlan::operator)
        .doesNotContain("reuser");
    assertThat(cluster.runWithToken(signOwnerToken("reuser"), "cancel", "--reference=entry"))
        .isEqualTo(dismissal);
  }

  @Test
  void repeatedCancellationByReferenceIgnoresEarlierEntry() throws IOException {
    clients.submitPlan(SecureCluster.createFlight("repeater", "entry", 39, 1, false));
    quarantinePlan("repeater");
    CommandResult first =
        cluster.runWithToken(signOwnerToken("repeater"), "cancel", "--reference=entry");

    assertThat(first.exitCode()).isZero();
    assertThat(cluster.runWithToken(signOwnerToken("repeater"), "cancel", "--reference=entry"))
        .isEqualTo(first);
  }

  private static String readDigest() {
    return authority.readJson("/v1/state?consistency=latest", StateAnswer.class).digest();
  }

  private static PlanId quarantinePlan(String operator) {
    Plan flight = SecureCluster.createFlight(operator, "entry", 0, 1, false);
    SubmitAnswer answer =
        clients.submitPlan(
            flight.withEffects(
                List.of(),
                List.of(
                    new Constraint.CorridorConstraint(
                        flight.findFlightWindow(), true, CORRIDORS, 1)),
                List.of()));
    assertThat(answer.status()).isEqualTo(PlanStatus.QUARANTINED);
    return answer.id();
  }

  private static String signOwnerToken(String operator) throws IOException {
    return new TokenSigner(cluster.cluster.getSecurityFiles().getTokenSigningKey())
        .signToken(
            operator, Set.of(Scope.PLANS, Scope.CONSTRAINTS), Instant.now().plusSeconds(600));
  }
}
