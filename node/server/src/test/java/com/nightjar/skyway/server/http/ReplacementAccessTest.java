package com.nightjar.skyway.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.security.Scope;
import java.net.http.HttpClient;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who may replace a plan, and what its owner learns of the replacement. */
@Timeout(60)
final class ReplacementAccessTest {
  private static final Plan FLIGHT = TestServer.createFlight("acme", "a", 1);

  private TestServer server;
  private TestClient acme;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = TestServer.startSecure(directory);
    acme = connectClient("acme", Scope.PLANS);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void redactsIdOfPreemptingFlightInEveryAnswer() throws Exception {
    PlanId id = acme.submitPlan(FLIGHT).id();
    TestClient authority = connectClient("faa", Scope.values());
    PlanId privateId =
        authority
            .submitPlan(
                TestServer.createFlight("faa", "rescue", 1)
                    .withEffects(FLIGHT.reservations(), List.of(), List.of(id)))
            .id();
    PlanId lateId = acme.submitPlan(TestServer.createCancellation("acme", id)).id();

    for (TestClient.Reply reply :
        List.of(
            acme.sendGet("/v1/plans/" + id),
            acme.sendGet("/v1/plans/" + id + "/clearance"),
            acme.sendGet("/v1/plans/" + id + "/explanation"),
            acme.sendGet("/v1/plans/" + lateId + "/explanation"),
            acme.sendGet("/v1/plans"),
            acme.sendPost("/v1/inquiry", TestClient.AREA),
            acme.sendPost("/v1/plans", FLIGHT),
            acme.sendPost("/v1/plans/check", FLIGHT))) {
      assertThat(reply.response().body()).contains("redacted").doesNotContain(privateId.toString());
    }
    assertThat(authority.sendGet("/v1/plans/" + id).response().body())
        .contains(privateId.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"plan", "clearance", "check"})
  void includesPrivateWithdrawalOfAmendmentInAppliedSet(String readName) throws Exception {
    PlanId id = acme.submitPlan(FLIGHT).id();
    PlanId amendmentId =
        acme.submitPlan(FLIGHT.withEffects(FLIGHT.reservations(), List.of(), List.of(id))).id();
    Plan withdrawal =
        TestServer.createFlight("faa", "rescue", 1)
            .withEffects(FLIGHT.reservations(), List.of(), List.of(amendmentId));
    // The withdrawal is saved after the read has chosen its position.
    server
        .getReplica()
        .interceptQueries((query, bound) -> {
          if (query.equals(new Query.PlanById(amendmentId)) && bound.equals(ReadBound.NONE)) {
            server.getReplica().savePlan(withdrawal);
          }
        });

    String body =
        (switch (readName) {
              case "plan" -> acme.sendGet("/v1/plans/" + id);
              case "clearance" -> acme.sendGet("/v1/plans/" + id + "/clearance");
              default -> acme.sendPost("/v1/plans/check", FLIGHT);
            })
            .response()
            .body();

    PlanId privateId = PlanCodec.encodePlan(withdrawal, TestServer.AIRSPACE).id();
    String position =
        connectClient("faa", Scope.values())
            .sendGet("/v1/plans/" + privateId)
            .parseSuccess(PlanAnswer.class)
            .position();
    JsonNode answer = ResponseJson.MAPPER.readTree(body);
    assertThat(body).contains(amendmentId.toString()).doesNotContain(privateId.toString());
    assertThat(answer.hasNonNull("current")).isFalse();
    assertThat(answer.at("/applied_set/through").asText()).isGreaterThanOrEqualTo(position);
  }

  @Test
  void listingFailsIfOwnAmendmentIsUnavailable() throws Exception {
    saveUnavailableAmendment(/* hasCopy= */ false);

    acme.sendGet("/v1/plans").assertError(503, "no majority");
    acme.sendPost("/v1/inquiry", TestClient.AREA).assertError(503, "no majority");
  }

  @Test
  void readsOwnAmendmentFromCopyWhileItsHomePartitionIsUnavailable() throws Exception {
    PlanId id = acme.submitPlan(FLIGHT).id();
    PlanId amendmentId = saveUnavailableAmendment(/* hasCopy= */ true);
    try (TestClient.Feed feed = acme.openFeed("?after=0000000000000000")) {
      assertThat(feed.readPlanEvent().plan().replacedBy()).isEqualTo(amendmentId);
    }
    PlanAnswer answer =
        acme.sendGet("/v1/plans/" + id + "?consistency=local").parseSuccess(PlanAnswer.class);
    assertThat(answer.replacedBy()).isEqualTo(amendmentId);
    assertThat(answer.current()).isEqualTo(amendmentId);
    acme.sendGet("/v1/plans/" + id).assertError(503, "no majority");
  }

  @Test
  void answersLookupNearPlanAsFullLookup() throws Exception {
    PlanId id = acme.submitPlan(FLIGHT).id();
    String target = "/v1/plans?operator=acme&reference=a";
    assertThat(acme.sendGet(target + "&near=" + id).response().body())
        .contains(id.toString())
        .isEqualTo(acme.sendGet(target).response().body());
  }

  @Test
  void releaseThatLeavesOnlyFreezeKeepsLabelsPrivate() throws Exception {
    TestClient owner = connectClient("acme", Scope.PLANS, Scope.CONSTRAINTS);
    Plan flight =
        FLIGHT
            .withReference("secret")
            .withEffects(
                FLIGHT.reservations(),
                List.of(new Constraint.Freeze(TestServer.WINDOW, CellSet.of(TestServer.CELL))),
                List.of());
    Instant asOf = Instant.ofEpochSecond(TestServer.WINDOW.getStartSeconds() - 600);
    Plan release =
        Amendments.applyRequest(
            AmendRequest.ofRelease(asOf, asOf),
            owner.submitPlan(flight).id(),
            flight,
            asOf,
            TestServer.AIRSPACE);
    PlanId releaseId = owner.submitPlan(release).id();
    TestClient bolt = connectClient("bolt", Scope.PLANS);

    for (TestClient.Reply reply :
        List.of(
            bolt.sendPost("/v1/active-plans", TestClient.AREA),
            bolt.sendPost("/v1/occupancy", TestClient.AREA),
            bolt.sendPost("/v1/plans/check", TestServer.createFlight("bolt", "b", 1)))) {
      assertThat(reply.response().body())
          .contains("redacted")
          .doesNotContain("acme", "secret", releaseId.toString());
    }
  }

  @Test
  void redactsCurrentFlightWithoutScopePlans() throws Exception {
    TestClient constrainer = connectClient("acme", Scope.CONSTRAINTS);
    Plan freeze =
        FLIGHT.withEffects(
            List.of(),
            List.of(new Constraint.Freeze(TestServer.WINDOW, CellSet.of(TestServer.CELL))),
            List.of());
    PlanId id = constrainer.submitPlan(freeze).id();
    PlanId flightId =
        connectClient("acme", Scope.PLANS, Scope.CONSTRAINTS)
            .submitPlan(FLIGHT.withEffects(FLIGHT.reservations(), List.of(), List.of(id)))
            .id();

    for (TestClient.Reply reply :
        List.of(
            constrainer.sendGet("/v1/plans/" + id),
            constrainer.sendPost("/v1/plans", freeze),
            constrainer.sendPost("/v1/plans/check", freeze),
            constrainer.sendPost("/v1/plans", TestServer.createCancellation("acme", id)))) {
      assertThat(reply.response().body())
          .contains("\"current\":\"redacted\"")
          .doesNotContain(flightId.toString());
    }
    assertThat(acme.sendGet("/v1/plans/" + id).parseSuccess(PlanAnswer.class).current())
        .isEqualTo(flightId);
  }

  @Test
  void replacesConstraintsOnlyWithTheirScope() throws Exception {
    TestClient constrainer = connectClient("acme", Scope.CONSTRAINTS);
    Plan freeze =
        FLIGHT.withEffects(
            List.of(),
            List.of(new Constraint.Freeze(TestServer.WINDOW, CellSet.of(TestServer.CELL))),
            List.of());
    Plan cancellation = TestServer.createCancellation("acme", constrainer.submitPlan(freeze).id());

    acme.sendPost("/v1/plans/check", cancellation).assertError(403, "scope constraints");
    acme.sendPost("/v1/plans", cancellation).assertError(403, "scope constraints");
    assertThat(constrainer.submitPlan(cancellation).status()).isEqualTo(PlanStatus.ADMITTED);
  }

  @Test
  void tellsReplicaWhichVersionAuthorizedPlan() throws Exception {
    CompletableFuture<Long> version = new CompletableFuture<>();
    server
        .getReplica()
        .interceptSubmissions(submission -> version.complete(submission.authorizedVersion()));

    acme.submitPlan(FLIGHT);

    assertThat(version).isCompletedWithValue(0L);
  }

  /** Amends {@link #FLIGHT}, and fails each later lookup of the amendment by its id. */
  private PlanId saveUnavailableAmendment(boolean hasCopy) throws Exception {
    PlanId id = acme.submitPlan(FLIGHT).id();
    PlanId amendmentId =
        acme.submitPlan(FLIGHT.withEffects(FLIGHT.reservations(), List.of(), List.of(id))).id();
    server
        .getReplica()
        .interceptQueries((query, bound) -> {
          if (query.equals(new Query.PlanById(amendmentId))
              && !(hasCopy && bound.mode() == ReadBound.Mode.UNORDERED)) {
            throw new RequestException(ErrorCode.UNAVAILABLE, "no majority");
          }
        });
    return amendmentId;
  }

  private TestClient connectClient(String operator, Scope... scopes) throws Exception {
    return TestClient.connect(server, HttpClient.Version.HTTP_2)
        .withToken(server.signToken(operator, scopes));
  }
}
