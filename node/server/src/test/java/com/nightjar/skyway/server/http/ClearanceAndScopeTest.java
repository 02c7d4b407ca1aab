package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.TestServer.createCancellation;
import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.RoutingAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.server.security.Scope;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** No answer clears a withdrawn flight, and each scope grants only its own rights. */
@Timeout(60)
class ClearanceAndScopeTest {
  @TempDir private Path directory;
  private TestServer server;
  private TestClient acme;
  private TestClient authority;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startSecure(directory);
    acme = connectClient("acme", Scope.PLANS);
    authority = connectClient("faa", Scope.AUTHORITY, Scope.CONSTRAINTS);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void reportsWithdrawnFlightAsInactiveEverywhere() throws Exception {
    Plan flight = createFlight("acme", "a", 1);
    SubmitAnswer first = acme.submitPlan(flight);
    PlanId withdrawal = authority.submitPlan(createCancellation("faa", first.id())).id();

    assertThat(first.active()).isTrue();
    for (TestClient.Reply reply :
        List.of(
            acme.sendPost("/v1/plans", flight),
            acme.sendPost("/v1/plans/check", flight),
            acme.sendGet("/v1/plans/" + first.id()),
            acme.sendGet("/v1/plans/" + first.id() + "/explanation"),
            acme.sendGet("/v1/plans"),
            acme.sendGet("/v1/plans?operator=acme&reference=a"),
            authority.sendGet("/v1/plans?limit=1"))) {
      assertThat(reply.response().body())
          .contains("\"active\":false", "\"replaced_by\":\"" + withdrawal);
    }
    try (TestClient.Feed feed = acme.openFeed("?after=0000000000000000")) {
      assertThat(feed.readPlanEvent().plan().active()).isFalse();
    }
  }

  @Test
  void letsConstraintsTokenManageOnlyItsOwnConstraints() throws Exception {
    TestClient city = connectClient("acme", Scope.CONSTRAINTS);
    PlanId flight = acme.submitPlan(createFlight("acme", "a", 1)).id();
    PlanId freeze = city.submitPlan(createFreeze("acme")).id();

    assertThat(city.sendGet("/v1/plans").parseSuccess(ListingAnswer.class).plans())
        .extracting(ListedPlan::id)
        .containsExactly(freeze);
    city.sendGet("/v1/plans/" + flight).assertError(403, "scope plans");
    city.sendPost("/v1/plans", createCancellation("acme", flight)).assertError(403, "scope plans");
    assertThat(city.submitPlan(createCancellation("acme", freeze)).status())
        .isEqualTo(PlanStatus.ADMITTED);
    assertThat(city.sendGet("/v1/plans/" + freeze).parseSuccess(PlanAnswer.class).active())
        .isFalse();
  }

  @Test
  void showsConstraintsToEveryOperatorWithoutTheFlightsThatTheyWithdrew() throws Exception {
    PlanId otherOperatorFlight =
        connectClient("bolt", Scope.PLANS).submitPlan(createFlight("bolt", "b", 1)).id();
    Plan freeze = createFreeze("faa", otherOperatorFlight);
    PlanId id = authority.submitPlan(freeze).id();

    assertThat(acme.submitPlan(createFlight("acme", "a", 1)).conflict().core()).containsExactly(id);
    TestClient.Reply reply = acme.sendGet("/v1/plans/" + id);
    Plan shown = reply.parseSuccess(PlanAnswer.class).plan();
    assertThat(shown.constraints()).isEqualTo(freeze.constraints());
    assertThat(shown.reference()).isEqualTo("wildfire");
    assertThat(reply.response().body()).doesNotContain(otherOperatorFlight.toString());
  }

  @Test
  void limitsMonitorReadAndEmergencyScopes() throws Exception {
    PlanId flight = acme.submitPlan(createFlight("acme", "a", 1)).id();
    TestClient monitor = connectClient("x", Scope.MONITOR);
    TestClient reader = connectClient("x", Scope.READ);
    TestClient ambulance = connectClient("x", Scope.EMERGENCY, Scope.CONSTRAINTS);

    assertThat(monitor.sendGet("/metrics").getStatus()).isEqualTo(200);
    assertThat(reader.sendGet("/v1/plans/" + flight).getStatus()).isEqualTo(200);
    assertThat(ambulance.sendPost("/v1/plans", TestServer.createFullPlan("x")).getStatus())
        .isEqualTo(200);
    for (TestClient client : List.of(monitor, reader)) {
      client.sendPost("/v1/plans", createFlight("x", "a", 1)).assertError(403, "scope plans");
    }
    for (TestClient client : List.of(monitor, ambulance)) {
      client.sendGet("/v1/plans/" + flight).assertError(403, "scope");
    }
    for (TestClient client : List.of(monitor, reader, ambulance)) {
      assertThat(client.sendPost("/v1/plans", createCancellation("x", flight)).getStatus())
          .isEqualTo(403);
    }
  }

  @Test
  void routesEachCellOfTheRequest() throws Exception {
    assertThat(
            acme.sendPost(
                    "/v1/routing", encodeJson("{'cells': ['8926cb91287ffff', '8926cb91287ffff']}"))
                .parseSuccess(RoutingAnswer.class)
                .shards())
        .containsExactly(0, 0);
    acme.sendPost("/v1/routing", encodeJson("{'cells': ['8826cb9129fffff']}"))
        .assertError(400, "resolution");
  }

  private TestClient connectClient(String operator, Scope... scopes) throws Exception {
    return TestClient.connect(server, HttpClient.Version.HTTP_2)
        .withToken(server.signToken(operator, scopes));
  }

  private static byte[] encodeJson(String text) {
    return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }

  private static Plan createFreeze(String operator, PlanId... targets) {
    return new Plan(
        operator,
        "wildfire",
        1,
        Noise.SILENT,
        false,
        List.of(),
        List.of(new Constraint.Freeze(TestServer.WINDOW, CellSet.of(TestServer.CELL))),
        List.of(targets));
  }

  @Test
  void reportsNoActiveOrAbsentPlanWithoutMajority() throws Exception {
    PlanId flight = acme.submitPlan(createFlight("acme", "a", 1)).id();
    try (TestClient.Feed feed = acme.openFeed("")) {
      server.getReplica().loseMajority();

      assertThat(feed.lines().lines())
          .anyMatch(line -> line.contains("lost touch with a majority"));
    }
    for (String path :
        List.of(
            "/v1/plans/" + flight + "?",
            "/v1/plans/" + flight + "/explanation?",
            "/v1/plans?",
            "/v1/plans?operator=acme&reference=absent&")) {
      acme.sendGet(path).assertError(503, "majority");
      acme.sendGet(path + "consistency=latest").assertError(503, "majority");
      assertThat(acme.sendGet(path + "consistency=local").getStatus()).isEqualTo(200);
    }
    acme.sendGet("/v1/plans/" + new PlanId(1, 2, 3)).assertError(503, "majority");
    acme.sendGet("/v1/feed").assertError(503, "majority");
    acme.sendPost("/v1/active-plans", TestClient.AREA).assertError(503, "majority");
    acme.sendPost("/v1/plans/check", createFlight("acme", "a", 1)).assertError(503, "majority");
    acme.sendPost("/v1/plans/check", createCancellation("acme", new PlanId(1, 2, 3)))
        .assertError(503, "majority");
    assertThat(acme.sendPost("/v1/occupancy", TestClient.AREA).getStatus()).isEqualTo(200);
  }

  @Test
  void sendsWithdrawalEarlyDuringOutageOfAnotherShard() throws Exception {
    PlanId flight = acme.submitPlan(createFlight("acme", "a", 1)).id();
    server.getReplica().stallListings(/* hasStableMajority= */ true);
    server.getReplica().savePlan(createCancellation("faa", flight));
    try (TestClient.Feed feed = acme.openFeed("")) {
      FeedEvent event = feed.readPlanEvent();

      assertThat(event.replaced()).containsExactly(flight);
      assertThat(event.position()).isLessThan(event.plan().position());
      server.getReplica().resumeListings();
      try (TestClient.Feed resumed = acme.openFeed("?after=" + event.position())) {
        assertThat(resumed.readPlanEvent().position()).isEqualTo(event.plan().position());
      }
    }
  }

  @Test
  void sendsWithdrawalOnlyInOrderAfterOwnOutage() throws Exception {
    PlanId flight = acme.submitPlan(createFlight("acme", "a", 1)).id();
    server.getReplica().stallListings(/* hasStableMajority= */ false);
    server.getReplica().savePlan(createCancellation("faa", flight));
    try (TestClient.Feed feed = acme.openFeed("")) {
      // The second progress event follows at least one poll of the stale listing.
      assertThat(List.of(feed.readEvent().type(), feed.readEvent().type()))
          .containsOnly(FeedEvent.Type.PROGRESS);
      server.getReplica().resumeListings();
      FeedEvent event = feed.readPlanEvent();

      assertThat(event.replaced()).containsExactly(flight);
      assertThat(event.position()).isEqualTo(event.plan().position());
    }
  }

  @Test
  void reopeningByAnotherOperatorsFlightHidesThatFlight() throws Exception {
    acme.submitPlan(createFlight("acme", "a", 1));
    SubmitAnswer freeze = authority.submitPlan(createFreeze("faa"));
    Plan flight = createFlight("faa", "secret", 1);
    server
        .getReplica()
        .savePlan(flight.withEffects(flight.reservations(), List.of(), List.of(freeze.id())));

    try (TestClient.Feed feed = acme.openFeed("?after=" + freeze.position())) {
      FeedEvent event = feed.readPlanEvent();

      assertThat(event.reopened()).containsExactly(freeze.id());
      assertThat(event.plan().id()).isEqualTo(PlanId.REDACTED);
      assertThat(event.toString()).doesNotContain("secret");
    }
  }

  @Test
  void tellsEachOperatorOfItsFlightsUnderNewFreeze() throws Exception {
    PlanId flight = acme.submitPlan(createFlight("acme", "a", 1)).id();
    PlanId otherOperatorFlight =
        connectClient("bolt", Scope.PLANS).submitPlan(createFlight("bolt", "b", 1)).id();
    try (TestClient.Feed feed = acme.openFeed("");
        TestClient.Feed authorityFeed = authority.openFeed("")) {
      PlanId freeze = authority.submitPlan(createFreeze("faa")).id();

      FeedEvent event = feed.readPlanEvent();
      assertThat(event.type()).isEqualTo(FeedEvent.Type.CLOSURE);
      assertThat(event.covered()).containsExactly(flight);
      assertThat(event.plan().plan().constraints()).isEqualTo(createFreeze("faa").constraints());
      assertThat(authorityFeed.readPlanEvent().covered())
          .containsExactly(flight, otherOperatorFlight);
      assertThat(
              acme.sendPost("/v1/occupancy", TestClient.AREA)
                  .parseSuccess(OccupancyAnswer.class)
                  .closed())
          .containsExactly(
              new ClosedArea(
                  freeze,
                  List.of(Cells.formatCell(TestServer.CELL)),
                  List.of(0, 1, 2, 3),
                  Instant.ofEpochSecond(TestServer.WINDOW.getStartSeconds()),
                  Instant.ofEpochSecond(TestServer.WINDOW.getEndSeconds()),
                  "",
                  /* exempt= */ false,
                  /* bindsEmergencies= */ false));
    }
  }

  @Test
  void namesAppliedSetThatLacksUnknownPlan() throws Exception {
    for (String suffix : List.of("", "/explanation")) {
      assertThat(acme.sendGet("/v1/plans/" + new PlanId(1, 2, 3) + suffix).response().body())
          .contains("not_found", "applied_set");
    }
  }
}
