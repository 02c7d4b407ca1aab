package com.nightjar.skyway.server.http;

import static com.nightjar.skyway.server.http.TestServer.createCancellation;
import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ClusterAnswer;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.StateAnswer;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.configuration.GridAnswer;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.service.ApiServices;
import com.uber.h3core.util.LatLng;
import java.io.IOException;
import java.net.Socket;
import java.net.http.HttpClient;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class HttpApiTest {
  private TestServer server;
  private TestClient client;

  @BeforeEach
  void startServer() throws Exception {
    server = TestServer.startInsecure();
    client = TestClient.connect(server, HttpClient.Version.HTTP_1_1);
  }

  @AfterEach
  void stopServer() {
    server.close();
  }

  @Test
  void reportsVerdictsConflictsAndReplacements() throws Exception {
    SubmitAnswer first = client.submitPlan(createFlight("acme", "a", 3));
    SubmitAnswer second = client.submitPlan(createFlight("bolt", "b", 2));
    SubmitAnswer cancellation = client.submitPlan(createCancellation("acme", first.id()));

    assertThat(first.status()).isEqualTo(PlanStatus.ADMITTED);
    assertThat(second.conflict())
        .isEqualTo(
            new ConflictAnswer(
                Rule.CAPACITY,
                "8926cb91287ffff",
                0,
                null,
                Instant.parse("2027-01-15T08:00:00Z"),
                null,
                List.of(first.id())));
    PlanAnswer read = client.sendGet("/v1/plans/" + first.id()).parseSuccess(PlanAnswer.class);
    assertThat(read.plan()).isEqualTo(createFlight("acme", "a", 3));
    assertThat(read.position()).isEqualTo(first.position());
    assertThat(read.replacedBy()).isEqualTo(cancellation.id());
    StateAnswer state = client.sendGet("/v1/state").parseSuccess(StateAnswer.class);
    assertThat(List.of(state.admitted(), state.excluded(), state.quarantined()))
        .containsExactly(2L, 1L, 0L);
    JsonNode explanation =
        client.sendGet("/v1/plans/" + second.id() + "/explanation").parseSuccess(JsonNode.class);
    assertThat(explanation.get("summary").asText()).contains("2 flights need 5 units");
  }

  @Test
  void returnsEveryFieldOfPlan() throws Exception {
    Plan plan = TestServer.createFullPlan("acme");
    server.getReplica().savePlan(plan);
    PlanId id = client.submitPlan(plan).id();

    Plan returned = client.sendGet("/v1/plans/" + id).parseSuccess(PlanAnswer.class).plan();

    assertThat(returned).usingRecursiveComparison().ignoringCollectionOrder().isEqualTo(plan);
  }

  @Test
  void answers202WithoutPositionWhilePending() throws Exception {
    TestClient.Reply reply = client.sendPost("/v1/plans?wait_ms=0", createFlight("acme", "a", 1));

    assertThat(reply.getStatus()).isEqualTo(202);
    assertThat(reply.parseBody(JsonNode.class).fieldNames())
        .toIterable()
        .containsExactly("id", "status", "session");
  }

  @Test
  void countsWaitFromArrivalOfRequest() {
    long arrivalNanos = System.nanoTime() - TimeUnit.SECONDS.toNanos(2);
    var context = new RequestContext(Caller.UNRESTRICTED, 0, Runnable::run, arrivalNanos);

    try (ApiServices services = server.createServices()) {
      var status =
          services
              .plans()
              .submitPlan(context, createFlight("acme", "a", 1), 1000, SubmitAnswer::status);

      assertThat(status.join()).isEqualTo(PlanStatus.PENDING);
    }
  }

  @Test
  void namesAppliedSetForUnknownPlan() throws Exception {
    TestClient.Reply reply = client.sendGet("/v1/plans/" + new PlanId(1, 2, 3));

    reply.assertError(404, "no plan has id");
    assertThat(reply.parseBody(JsonNode.class).at("/applied_set/through").asText())
        .isEqualTo(Positions.formatPosition(100));
  }

  @Test
  void passesSessionToReplica() throws Exception {
    client.withHeader("Skyway-Session", Positions.formatPosition(77)).sendGet("/v1/state");

    assertThat(server.getReplica().getLastSession()).isEqualTo(77);
    client
        .withHeader("Skyway-Session", "later")
        .sendGet("/v1/state")
        .assertError(400, "Skyway-Session is \"later\"");
  }

  @Test
  void dryRunSavesNothing() throws Exception {
    CheckAnswer answer =
        client
            .sendPost("/v1/plans/check", createFlight("acme", "a", 5))
            .parseSuccess(CheckAnswer.class);

    assertThat(answer.status()).isEqualTo(PlanStatus.EXCLUDED);
    assertThat(answer.saved()).isFalse();
    assertThat(server.getReplica().getSubmissionCount()).isZero();
    client
        .sendPost("/v1/plans/check", createCancellation("acme", answer.id()))
        .assertError(404, answer.id().toString());
  }

  @Test
  void pagesAndFiltersListing() throws Exception {
    List<PlanId> ids = new ArrayList<>();
    for (int index = 0; index < 7; index++) {
      ids.add(client.submitPlan(createFlight("a&b c", "order;" + index, 1)).id());
    }

    ListingAnswer firstPage = client.sendGet("/v1/plans?limit=5").parseSuccess(ListingAnswer.class);
    ListingAnswer lastPage =
        client
            .sendGet("/v1/plans?limit=5&include=plan&after=" + firstPage.nextAfter())
            .parseSuccess(ListingAnswer.class);

    assertThat(firstPage.plans()).extracting(ListedPlan::id).isEqualTo(ids.subList(0, 5));
    assertThat(firstPage.plans()).extracting(ListedPlan::plan).containsOnlyNulls();
    assertThat(lastPage.plans())
        .extracting(plan -> plan.toDecidedPlan(TestServer.AIRSPACE).getId())
        .isEqualTo(ids.subList(5, 7));
    assertThat(lastPage.nextAfter()).isNull();
    assertThat(listIds(client.sendGet("/v1/plans?status=excluded&limit=2")))
        .isEqualTo(ids.subList(4, 6));
    assertThat(listIds(client.sendGet("/v1/plans?operator=a%26b+c&reference=order;3")))
        .containsExactly(ids.get(3));
    assertThat(
            listIds(
                client.sendPost(
                    "/v1/active-plans?after=" + firstPage.plans().get(1).position(),
                    TestClient.AREA)))
        .isEqualTo(ids.subList(2, 4));
  }

  @Test
  void filtersAcrossSeveralPagesOfReplica() throws Exception {
    for (int index = 0; index < 4100; index++) {
      Plan plan = createFlight("acme", "r" + index, index == 4050 ? 1 : 5);
      server.getReplica().savePlan(plan);
    }

    assertThat(
            client.sendGet("/v1/plans?status=admitted").parseSuccess(ListingAnswer.class).plans())
        .extracting(ListedPlan::reference)
        .containsExactly("r4050");
    try (TestClient.Feed feed = client.openFeed("?after=" + Positions.formatPosition(0))) {
      for (int index = 0; index < 4100; index++) {
        assertThat(feed.readPlanEvent().plan().reference()).isEqualTo("r" + index);
      }
    }
  }

  @Test
  void readsOccupancy() throws Exception {
    client.submitPlan(createFlight("acme", "a", 3));

    assertThat(
            client
                .sendPost("/v1/occupancy", TestClient.AREA)
                .parseSuccess(OccupancyAnswer.class)
                .entries())
        .containsExactly(
            new OccupancyAnswer.Entry(
                "8926cb91287ffff", 0, Instant.parse("2027-01-15T08:00:00Z"), 3, 4));
  }

  @Test
  void resumesFeedAfterEarlyWithdrawal() throws Exception {
    SubmitAnswer flight = client.submitPlan(createFlight("acme", "a", 1));
    server.getReplica().stallListings(/* hasStableMajority= */ true);
    client.submitPlan(createCancellation("faa", flight.id()));
    FeedEvent early;
    try (TestClient.Feed feed = client.openFeed("?after=" + flight.position())) {
      early = feed.readPlanEvent();
    }

    try (TestClient.Feed feed = client.openFeed("?after=" + early.getId())) {
      assertThat(feed.readPlanEvent()).isEqualTo(early);
      assertThat(List.of(feed.readEvent(), feed.readEvent()))
          .allMatch(event -> event.plan() == null && event.getId().equals(early.getId()));
    }
  }

  @Test
  void resumesFeedWithoutGapOrRepetition() throws Exception {
    client.submitPlan(createFlight("acme", "before", 1));
    FeedEvent first;
    try (TestClient.Feed feed = client.openFeed("")) {
      assertThat(feed.readEvent().type()).isEqualTo(FeedEvent.Type.PROGRESS);
      client.submitPlan(createFlight("acme", "line\n\ndata: {}", 1));
      first = feed.readPlanEvent();
    }
    SubmitAnswer missed = client.submitPlan(createCancellation("acme", first.plan().id()));

    assertThat(first.plan().reference()).isEqualTo("line\n\ndata: {}");
    try (TestClient.Feed feed =
        client
            .withHeader("Last-Event-ID", first.position())
            .openFeed("?after=" + Positions.formatPosition(0))) {
      FeedEvent event = feed.readPlanEvent();
      assertThat(event.plan().id()).isEqualTo(missed.id());
      assertThat(event.replaced()).containsExactly(first.plan().id());
      server.getReplica().setFailure(new RequestException(ErrorCode.UNAVAILABLE, "recovering"));
      assertThat(feed.lines().lines()).contains("event: error");
    }
  }

  @ParameterizedTest
  @CsvSource({"OVERLOADED, 429, 1", "UNAVAILABLE, 503, 1", "OUTCOME_UNKNOWN, 504,"})
  void reportsFailuresOfReplica(ErrorCode code, int expectedStatus, String expectedRetryAfter)
      throws Exception {
    server.getReplica().setFailure(new RequestException(code, "no majority"));

    TestClient.Reply reply = client.sendPost("/v1/plans", createFlight("acme", "a", 1));

    reply.assertError(expectedStatus, "no majority");
    assertThat(reply.getHeader("retry-after")).isEqualTo(expectedRetryAfter);
    client.sendGet("/v1/health").assertError(503, "no majority");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "/v1/plans?limit=10001 | 400 | limit is 10001",
        "/v1/plans?limit=ten | 400 | limit is \"ten\"",
        "/v1/plans?limt=1 | 400 | limt is an unknown query parameter",
        "/v1/plans?limit=1&limit=2 | 400 | limit is repeated",
        "/v1/plans?after=x | 400 | after is \"x\"",
        "/v1/plans?status=pending | 400 | status is \"pending\"",
        "/v1/plans?reference=a | 400 | operator and reference together",
        "/v1/plans/000000000000000000000000000000000000000000000000 | 404 | no plan has id 0000",
        "/v1/plans/unknown | 404 | no plan has id \"unknown\"",
        "/v1/grid | 400 | center is \"\"",
        "/v1/grid?center=91,0 | 400 | center is \"91,0\"",
        "/v1/grid?center=8826cb9129fffff | 400 | resolution 9",
        "/v1/grid?center=0,0&rings=58 | 400 | rings is 58",
        "/v2/plans | 404 | no endpoint",
        "/v1/occupancy | 405 | expected POST",
        "/console/../skyway-openapi.yaml | 404 | no file",
        "/console/%2e%2e/console/index.html | 404 | no file",
      })
  void refusesInvalidTarget(String target, int expectedStatus, String expectedText)
      throws Exception {
    client.sendGet(target).assertError(expectedStatus, expectedText);
  }

  @Test
  void refusesInvalidPlansBeforeReplica() throws Exception {
    Reservation longReservation =
        new Reservation(
            CellSet.of(TestServer.CELL),
            1,
            Window.ofSeconds(1_800_000_000, 1_800_000_000 + 60 * 1_000_001));
    Plan oversized =
        new Plan("acme", "a", 1, 0, false, List.of(longReservation), List.of(), List.of());

    client
        .sendPost("/v1/plans", "{\"operater\": 1}".getBytes(StandardCharsets.UTF_8))
        .assertError(400, "operater is an unknown field");
    client.sendPost("/v1/plans", oversized).assertError(413, "1000000 (cell, layer, slot) triples");
    client.sendPost("/v1/plans", new byte[(1 << 20) + 1]).assertError(413, "1 MiB");
    client
        .withHeader("Sec-Fetch-Site", "cross-site")
        .sendPost("/v1/plans", createFlight("acme", "a", 1))
        .assertError(403, "cross-site");
    assertThat(server.getReplica().getSubmissionCount()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "site.test:8000,, 403",
    "127.0.0.1.site.test,, 403",
    "site.test, Via: 1.1 proxy, 200",
    "localhost:8000,, 200",
    "127.0.0.1:8000,, 200",
    "[::1]:8000,, 200"
  })
  void insecureLoopbackNodeRefusesHostOfAnotherSite(String host, String header, int expectedStatus)
      throws Exception {
    try (Socket socket =
        new Socket("127.0.0.1", client.createRequest("/").build().uri().getPort())) {
      String request =
          "GET /v1/state HTTP/1.1\r\nHost: %s\r\n%s\r\n"
              .formatted(host, header == null ? "" : header + "\r\n");
      socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
      assertThat(new String(socket.getInputStream().readNBytes(12), StandardCharsets.US_ASCII))
          .isEqualTo("HTTP/1.1 " + expectedStatus);
    }
  }

  @Test
  void acceptsBodyOfExactlyTheLimit() throws Exception {
    byte[] plan = PlanWriter.DEFAULT.formatPlan(createFlight("acme", "a", 1));
    byte[] body = Arrays.copyOf(plan, 1 << 20);
    Arrays.fill(body, plan.length, body.length, (byte) ' ');

    // More than the node's budget in all, which fails if a request keeps its share.
    for (int index = 0; index < 140; index++) {
      assertThat(client.sendPost("/v1/plans", body).getStatus()).isEqualTo(200);
    }
  }

  @Test
  void describesNodeAndCluster() throws Exception {
    assertThat(client.sendGet("/v1/health").getStatus()).isEqualTo(200);
    assertThat(
            AirspaceJson.parseAirspace(
                    client
                        .sendGet("/v1/airspace")
                        .response()
                        .body()
                        .getBytes(StandardCharsets.UTF_8))
                .getConfig())
        .isEqualTo(TestServer.AIRSPACE.getConfig());
    assertThat(client.sendGet("/v1/cluster").parseSuccess(ClusterAnswer.class).topology().nodes())
        .containsExactly(server.getNode());
    assertThat(
            client
                .sendGet("/v1/status")
                .parseSuccess(JsonNode.class)
                .at("/replication/has_majority")
                .asBoolean())
        .isTrue();
    assertThat(client.sendGet("/metrics").response().body())
        .contains("skyway_http_responses_total{status=\"200\"} 4");
    assertThat(client.sendGet("/").getHeader("location")).isEqualTo("/console/");
  }

  @Test
  void servesConsoleFileWithSecurityPolicy() throws Exception {
    TestClient.Reply reply = client.sendGet("/console/test-fixture.css");

    assertThat(reply.response().body()).isEqualTo("p { margin: 0; }\n");
    assertThat(reply.getHeader("content-type")).startsWith("text/css");
    assertThat(reply.getHeader("content-security-policy")).startsWith("default-src 'none'");
  }

  @Test
  void describesTheCellsAroundCoordinates() throws Exception {
    LatLng center = Cells.H3.cellToLatLng(TestServer.CELL);
    GridAnswer grid =
        client
            .sendGet("/v1/grid?rings=57&center=" + center.lat + "," + center.lng)
            .parseSuccess(GridAnswer.class);

    assertThat(grid.center().cell()).isEqualTo(Cells.formatCell(TestServer.CELL));
    assertThat(grid.center().boundary())
        .hasSize(6)
        .allSatisfy(vertex -> assertThat(vertex.getFirst()).isCloseTo(center.lng, within(0.003)));
    assertThat(grid.cells()).hasSize(9919).contains(grid.center());
  }

  @Test
  void openApiFileDeclaresExactlyTheRoutesAndTheirParameters() {
    assertThat(OpenApiDocument.ROOT.findValues("operationId")).hasSameSizeAs(Route.ALL);
    for (Route route : Route.ALL) {
      JsonNode operation = OpenApiDocument.getOperation(route);
      assertThat(operation.has("operationId")).as(route.name()).isTrue();
      assertThat(
              operation
                  .path("parameters")
                  .valueStream()
                  .map(OpenApiDocument::resolveReference)
                  .filter(parameter -> parameter.get("in").asText().equals("query"))
                  .map(parameter -> parameter.get("name").asText()))
          .containsExactlyInAnyOrderElementsOf(route.getParameterNames());
    }
    OpenApiDocument.assertMatchesSchema(
        "/components/schemas/Area", new String(TestClient.AREA, StandardCharsets.UTF_8));
    assertThatThrownBy(() -> OpenApiDocument.assertResponseMatches("GET", "/v1/state", 200, "{}"))
        .isInstanceOf(AssertionError.class);
  }

  private static List<PlanId> listIds(TestClient.Reply reply) throws IOException {
    return reply.parseSuccess(ListingAnswer.class).plans().stream().map(ListedPlan::id).toList();
  }
}
