package com.nightjar.skyway.client;

import static com.nightjar.skyway.client.MockCluster.writeError;
import static com.nightjar.skyway.client.MockCluster.writeJson;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A call reports what happened to its plan, completely and within its timeout. */
@Timeout(60)
class ClientOutcomeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final String POSITION = Positions.formatPosition(5);
  private static final String FLIGHT_JSON =
      """
      {"operator": "acme", "reference": "a", "reservations": [{"cells": ["8926cb91287ffff"],
       "layers": [1], "start": "2027-01-01T00:00:00Z", "end": "2027-01-01T00:01:00Z"}]}
      """;
  private static final Plan FLIGHT = parsePlan(FLIGHT_JSON);
  private static final Plan CLOSURE =
      parsePlan(
          """
          {"operator": "acme", "reference": "a", "constraints": [{"type": "corridor_closure",
           "corridors": ["north"], "start": "2027-01-01T00:00:00Z"}]}
          """);

  @AutoClose private MockCluster cluster;
  @AutoClose private SkywayClient client;

  @BeforeEach
  void connectClient() throws IOException {
    cluster = new MockCluster();
    client = SkywayClient.connect(cluster.createConfig().withTimeouts(TIMEOUT, TIMEOUT));
  }

  @ParameterizedTest
  @ValueSource(ints = {404, 408, 503})
  void reportsUnknownOutcomeAfterErrorOfGateway(int statusCode) {
    cluster.responder = (_, exchange) -> writeJson(exchange, statusCode, "reset".getBytes(UTF_8));
    assertFailure(() -> client.submitPlan(FLIGHT), ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsNoAbsenceAfterErrorOfGateway() {
    cluster.responder = (_, exchange) -> writeJson(exchange, 404, "no route".getBytes(UTF_8));
    assertFailure(() -> client.readPlan(new PlanId(1, 2, 3)), ErrorCode.UNAVAILABLE);
  }

  @Test
  void keepsLostSessionUntilLossIsReported() {
    client.getSession().advanceToken(POSITION);
    cluster.responder =
        (request, exchange) -> {
          if (cluster.requests.size() == 1) {
            writeError(exchange, ErrorCode.OUTCOME_UNKNOWN);
          } else {
            answerAfterRestore(request, exchange, PlanStatus.ADMITTED);
          }
        };
    assertFailure(() -> client.submitPlan(FLIGHT), ErrorCode.OUTCOME_UNKNOWN);
    assertFailure(() -> client.submitPlan(FLIGHT), ErrorCode.HISTORY_LOST);
    assertThat(client.submitPlan(FLIGHT).status()).isEqualTo(PlanStatus.ADMITTED);
  }

  @Test
  void reportsLossOfPendingPlan() {
    cluster.responder =
        (request, exchange) -> answerAfterRestore(request, exchange, PlanStatus.PENDING);
    assertFailure(() -> client.submitPlan(FLIGHT), ErrorCode.HISTORY_LOST);
  }

  @Test
  void resendsDelayedFlightUntilItHasVerdict() {
    SubmitAnswer verdict =
        new SubmitAnswer(new PlanId(1, 2, 3), PlanStatus.ADMITTED, POSITION, POSITION, null);
    cluster.responder =
        (_, exchange) -> {
          if (cluster.requests.size() == 1) {
            writeError(exchange, ErrorCode.OUTCOME_UNKNOWN);
          } else {
            writeJson(exchange, 200, new FlightAnswer(verdict, FLIGHT, List.of()));
          }
        };

    assertThat(client.submitFlight(FLIGHT, Duration.ZERO).verdict()).isEqualTo(verdict);
    assertThat(cluster.requests)
        .extracting(MockCluster.Request::target)
        .containsExactly("/v1/flights?max_delay_seconds=0", "/v1/flights?max_delay_seconds=0");
  }

  @Test
  void countsWaitForPermitAndVerdictTowardTimeout() {
    cluster.responder =
        (request, exchange) -> {
          if (cluster.requests.size() == 1) {
            Thread.sleep(TIMEOUT.minusSeconds(1));
            writeResponse(exchange, PlanStatus.ADMITTED);
          } else if (request.body().isEmpty()) {
            new CountDownLatch(1).await();
          } else {
            writeResponse(exchange, PlanStatus.PENDING);
          }
        };
    try (SkywayClient limitedClient =
        SkywayClient.connect(
            cluster.createConfig().withTimeouts(TIMEOUT, TIMEOUT).withMaxInFlightCount(1))) {
      var _ = limitedClient.submitPlanAsync(FLIGHT);
      assertThat(
              limitedClient.callAsync(() -> limitedClient.submitPlan(FLIGHT)).handle((_, _) -> 0))
          .succeedsWithin(TIMEOUT.plusMillis(2_500));
    }
  }

  @Test
  void findsPlansOnEveryPage() {
    List<Map<String, String>> plans = List.of(Map.of("position", POSITION));
    cluster.responder =
        (request, exchange) ->
            writeJson(
                exchange,
                200,
                request.target().contains("after=")
                    ? Map.of("plans", plans)
                    : Map.of("plans", plans, "next_after", POSITION));
    assertThat(client.findPlans("acme", "a")).hasSize(2);
  }

  @Test
  void acceptsCorridorThatSuccessorClusterAdded() {
    String airspace =
        """
        {"corridor_networks": [
          {"name": "dallas", "corridors": [{"name": "north", "cells": ["8926cb91287ffff"]}]}]}
        """;
    cluster.airspace = AirspaceJson.parseAirspace(airspace.getBytes(UTF_8)).getConfig();
    cluster.responder = (_, exchange) -> writeResponse(exchange, PlanStatus.ADMITTED);
    assertThat(client.submitPlan(CLOSURE).status()).isEqualTo(PlanStatus.ADMITTED);
  }

  @Test
  void acceptsCorridorThatItsNodeLacks() {
    String airspace =
        """
        {"corridor_networks": [
          {"name": "dallas", "corridors": [{"name": "north", "cells": ["8926cb91287ffff"]}]}]}
        """;
    cluster.latestAirspace = AirspaceJson.parseAirspace(airspace.getBytes(UTF_8)).getConfig();
    cluster.responder = (_, exchange) -> writeResponse(exchange, PlanStatus.ADMITTED);
    assertThat(client.submitPlan(CLOSURE).status()).isEqualTo(PlanStatus.ADMITTED);
  }

  @ParameterizedTest
  @CsvSource({
    "false, unauthenticated, UNAUTHENTICATED",
    "true, unauthenticated, OUTCOME_UNKNOWN",
    "false, unavailable, FORBIDDEN",
    "true, unavailable, OUTCOME_UNKNOWN",
    "false, outcome_unknown, OUTCOME_UNKNOWN"
  })
  void reportsFlightOfBatchAsRefusedOnlyIfEveryAttemptWas(
      boolean isFirstAnswerLost, String resultCode, ErrorCode expectedCode) {
    cluster.responder =
        (request, exchange) -> {
          if (!request.target().contains("batch")) {
            writeError(exchange, ErrorCode.FORBIDDEN);
          } else if (!isFirstAnswerLost || cluster.requests.size() > 1) {
            ErrorAnswer result = new ErrorAnswer(new ErrorAnswer.Detail(resultCode, "scripted"));
            writeJson(exchange, 200, Map.of("results", List.of(result)));
          }
        };
    assertThat(client.submitFlights(List.of(FLIGHT), Duration.ZERO).getFirst().exceptionNow())
        .hasFieldOrPropertyWithValue("code", expectedCode);
  }

  @Test
  void sharesOneTimeoutAmongBatchesThatFail() {
    cluster.responder = (_, _) -> new CountDownLatch(1).await();
    // Flights with one reference are sent in separate batches.
    assertThat(client.submitFlights(List.of(FLIGHT, FLIGHT, FLIGHT), Duration.ZERO))
        .extracting(outcome -> ((RequestException) outcome.exceptionNow()).getCode())
        .containsExactly(ErrorCode.OUTCOME_UNKNOWN, ErrorCode.UNAVAILABLE, ErrorCode.UNAVAILABLE);
  }

  @Test
  void listsCrossedClosuresOfEmergencyThatWasPending() {
    PlanId id = new PlanId(1, 2, 3);
    Plan emergency = createEmergency();
    cluster.responder =
        (request, exchange) -> {
          Map<String, Object> answer =
              new HashMap<>(
                  Map.of("id", id, "status", "admitted", "active", true, "session", POSITION));
          if (cluster.requests.size() == 1) {
            answer.put("status", "pending");
          } else if (request.body().isEmpty()) {
            answer.put("plan", emergency);
          } else {
            answer.put("closed", List.of(Map.of("plan", new PlanId(4, 5, 6))));
          }
          writeJson(exchange, 200, answer);
        };
    assertThat(client.submitPlan(emergency).closed()).hasSize(1);
  }

  @Test
  void stalledPlansDelayNeitherOtherShardNorEmergency() {
    Plan otherShardFlight = createFlightOfOtherShard();
    CountDownLatch endOfOutage = new CountDownLatch(1);
    cluster.responder =
        (request, exchange) -> {
          if (request.body().contains("stalled")) {
            endOfOutage.await();
          }
          writeResponse(exchange, PlanStatus.ADMITTED);
        };
    Duration timeout = Duration.ofSeconds(30);
    cluster.healthStatus = 200;
    try (SkywayClient limitedClient =
        SkywayClient.connect(
            cluster.createConfig().withTimeouts(timeout, timeout).withMaxInFlightCount(1))) {
      var stalled = limitedClient.submitPlanAsync(FLIGHT.withReference("stalled"));
      limitedClient.submitPlan(otherShardFlight);
      limitedClient.submitPlan(createEmergency());
      assertThat(stalled).isNotDone();
      endOfOutage.countDown();
    }
  }

  @Test
  void refusedCrossingPlansLeaveTheirHomeShardItsQueueAndNode() throws InterruptedException {
    String otherCell =
        Cells.formatCell(createFlightOfOtherShard().reservations().getFirst().cells().getCell(0));
    Plan crossingFlight =
        parsePlan(FLIGHT_JSON.replace("8926cb91287ffff", "8926cb91287ffff\", \"" + otherCell))
            .withReference("crossing");
    Plan flight =
        createFlightOfShard(cluster.shardMap.getHomeShard(client.computePlanId(crossingFlight)));
    AtomicBoolean hasOutageEnded = new AtomicBoolean();
    cluster.healthStatus = 200;
    cluster.responder =
        (request, exchange) -> {
          if (request.body().contains("crossing") && !hasOutageEnded.get()) {
            MockCluster.writeError(exchange, ErrorCode.UNAVAILABLE);
          } else {
            writeResponse(exchange, PlanStatus.ADMITTED);
          }
        };
    Duration timeout = Duration.ofSeconds(30);
    try (SkywayClient limitedClient =
        SkywayClient.connect(
            cluster.createConfig().withTimeouts(timeout, timeout).withMaxInFlightCount(1))) {
      var crossing = limitedClient.submitPlanAsync(crossingFlight);
      while (cluster.requests.size() < 2) {
        Thread.sleep(1);
      }
      limitedClient.submitPlan(flight);
      assertThat(crossing).isNotDone();
      hasOutageEnded.set(true);
    }

    assertThat(cluster.requests)
        .filteredOn(request -> !request.body().contains("crossing"))
        .singleElement()
        .matches(request -> request.node().startsWith("home"));
  }

  @Test
  void sendsFewRequestsOfFailedShardToConfiguredNodeOfOtherShard() {
    Plan flight = createFlightOfShard(1);
    MockCluster.REGIONS.forEach(region -> cluster.stopNode(region + "-1"));
    cluster.responder = (_, exchange) -> MockCluster.writeError(exchange, ErrorCode.UNAVAILABLE);
    long startNanos = System.nanoTime();

    IntStream.range(0, 20)
        .mapToObj(index -> client.submitPlanAsync(flight.withReference("flight-" + index)))
        .toList()
        .forEach(answer -> assertThatThrownBy(answer::join));

    assertThat((long) cluster.requests.size())
        .isLessThanOrEqualTo(1 + Duration.ofNanos(System.nanoTime() - startNanos).toSeconds() / 5);
  }

  @Test
  void sendsAllRequestsThroughConfiguredNodeIfOnlyThatReachesTheShard() {
    Plan flight = createFlightOfShard(1);
    MockCluster.REGIONS.forEach(region -> cluster.stopNode(region + "-1"));
    cluster.responder = (_, exchange) -> writeResponse(exchange, PlanStatus.ADMITTED);

    try (SkywayClient defaultClient = SkywayClient.connect(cluster.createConfig())) {
      IntStream.range(0, 20)
          .mapToObj(index -> defaultClient.submitPlanAsync(flight.withReference("flight-" + index)))
          .toList()
          .forEach(CompletableFuture::join);
    }

    assertThat(cluster.requests).extracting(MockCluster.Request::node).containsOnly("home-0");
  }

  /** The budgets' clock stands still, so a retry that finds no budget waits until its timeout. */
  @Test
  void retriesWhileOtherShardHasUsedUpItsBudget() {
    Set<String> refusedTargets = ConcurrentHashMap.newKeySet();
    cluster.responder =
        (request, exchange) -> {
          if (refusedTargets.add(request.target())) {
            MockCluster.writeError(exchange, ErrorCode.OVERLOADED);
          } else {
            MockCluster.writeJson(exchange, 200, Map.of());
          }
        };
    int burstCount = 32;
    ClientConfig config = cluster.createConfig().withMaxInFlightCount(burstCount);

    try (HttpTransport transport = new HttpTransport(config);
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      RequestSender sender = new RequestSender(config, transport, () -> 0);
      for (int shard = 0; shard < 2; shard++) {
        Destination destination = new Destination(shard, config.endpoints(), List.of());
        IntStream.range(0, burstCount)
            .mapToObj(index -> new ApiRequest("/%d/%d".formatted(destination.shard(), index), null))
            .map(request ->
                CompletableFuture.runAsync(
                    () -> sender.sendRequest(destination, request), executor))
            .toList()
            .forEach(CompletableFuture::join);
      }
    }

    assertThat(cluster.requests).hasSize(4 * burstCount);
  }

  @Test
  void keepsNodeThatAnswersProbesWhenTimeoutEnds() {
    cluster.healthStatus = 200;
    cluster.responder =
        (request, exchange) -> {
          if (request.body().contains("queued")) {
            new CountDownLatch(1).await();
          }
          writeResponse(exchange, PlanStatus.ADMITTED);
        };
    assertFailure(
        () -> client.submitPlan(FLIGHT.withReference("queued")), ErrorCode.OUTCOME_UNKNOWN);
    client.submitPlan(FLIGHT);
    assertThat(cluster.requests)
        .extracting(MockCluster.Request::node)
        .allMatch(node -> node.startsWith("home"));
  }

  @Test
  void deliversReopeningThatRepeatsEarlyClosure() throws InterruptedException {
    String events =
        """
        data: {"type":"closure","position":"%1$s","plan":{"position":"%2$s"},"covered":["%4$s"]}

        data: {"type":"closure","position":"%2$s","plan":{"position":"%2$s"},"covered":["%4$s"],"reopened":["%5$s"]}

        data: {"type":"progress","position":"%3$s"}
        """
            .formatted(
                POSITION,
                Positions.formatPosition(7),
                Positions.formatPosition(8),
                new PlanId(1, 2, 3),
                new PlanId(4, 5, 6));
    cluster.responder = (_, exchange) -> writeEvent(exchange, events);
    try (Feed feed = client.openFeed(POSITION)) {
      assertThat(List.of(feed.takeEvent(), feed.takeEvent()))
          .extracting(FeedEvent::reopened)
          .containsExactly(null, List.of(new PlanId(4, 5, 6)));
    }
  }

  @Test
  void deliversEventWhoseTransferOutlastsIdleTimeout() throws InterruptedException {
    cluster.responder =
        (_, exchange) -> {
          exchange.sendResponseHeaders(200, 0);
          String event = "data: {\"type\":\"progress\",\"position\":\"" + POSITION + "\"}\n\n";
          for (byte character : event.getBytes(UTF_8)) {
            exchange.getResponseBody().write(character);
            exchange.getResponseBody().flush();
            Thread.sleep(TIMEOUT.plusSeconds(1).dividedBy(event.length()));
          }
        };
    try (Feed feed = client.openFeed(null)) {
      assertThat(feed.takeEvent().position()).isEqualTo(POSITION);
    }
  }

  @Test
  void callsNoCorridorUnknownWithoutAnswerOfCluster() {
    cluster.close();
    assertFailure(() -> client.submitPlan(CLOSURE), ErrorCode.UNAVAILABLE);
  }

  @Test
  void movesFeedToNodeOfOtherShard() throws InterruptedException {
    MockCluster.REGIONS.forEach(region -> cluster.stopNode(region + "-0"));
    cluster.responder =
        (_, exchange) ->
            writeEvent(exchange, "data: {\"type\":\"progress\",\"position\":\"" + POSITION + "\"}");
    try (Feed feed = client.openFeed(null)) {
      assertThat(feed.takeEvent().position()).isEqualTo(POSITION);
    }
  }

  @Test
  void reportsErrorThatEndsFeedAtEveryNode() {
    cluster.responder =
        (_, exchange) ->
            writeEvent(
                exchange,
                "event: error\ndata: {\"error\":{\"code\":\"unavailable\",\"message\":\"stalled\"}}");
    try (Feed feed = client.openFeed(POSITION)) {
      assertThatThrownBy(feed::takeEvent)
          .isInstanceOf(RequestException.class)
          .hasMessageContaining("stalled");
    }
    assertThat(cluster.requests.stream().map(MockCluster.Request::node).distinct()).hasSize(6);
  }

  @Test
  void reportsErrorThatFollowsProgressEventAtEveryNode() {
    cluster.responder =
        (_, exchange) ->
            writeEvent(
                exchange,
                """
                data: {"type":"progress","position":"%s"}

                event: error
                data: {"error":{"code":"unavailable","message":"stalled"}}\
                """
                    .formatted(POSITION));
    try (Feed feed = client.openFeed(POSITION)) {
      assertThatThrownBy(feed::takeEvent)
          .isInstanceOf(RequestException.class)
          .hasMessageContaining("stalled");
    }
    assertThat(cluster.requests.stream().map(MockCluster.Request::node).distinct()).hasSize(6);
  }

  @Test
  void deliversEarlyWithdrawalOnceAcrossConnections() throws InterruptedException {
    String planPosition = Positions.formatPosition(7);
    String withdrawal =
        """
        data: {"type":"replacement","position":"%%s","plan":{"position":"%s"},"replaced":["%s"]}

        """
            .formatted(planPosition, new PlanId(1, 2, 3));
    AtomicBoolean isFirst = new AtomicBoolean(true);
    cluster.responder =
        (_, exchange) ->
            writeEvent(
                exchange,
                withdrawal.formatted(POSITION)
                    + (isFirst.getAndSet(false)
                        ? ""
                        : withdrawal.formatted(planPosition)
                            + "data: {\"type\":\"progress\",\"position\":\"%s\"}"
                                .formatted(Positions.formatPosition(8))));
    try (Feed feed = client.openFeed(POSITION)) {
      assertThat(List.of(feed.takeEvent().type(), feed.takeEvent().type()))
          .containsExactly(FeedEvent.Type.REPLACEMENT, FeedEvent.Type.PROGRESS);
    }
    assertThat(client.getSession().getToken()).isEqualTo(planPosition);
  }

  @Test
  void repeatsEarlyWithdrawalAfterVerdictOfItsFlight() throws InterruptedException {
    String events =
        """
        data: {"type":"replacement","position":"%1$s","plan":{"position":"%3$s"},"replaced":["%5$s"]}

        data: {"type":"verdict","position":"%2$s","plan":{"id":"%5$s","position":"%2$s"}}

        data: {"type":"replacement","position":"%3$s","plan":{"position":"%3$s"},"replaced":["%5$s"]}

        data: {"type":"progress","position":"%4$s"}
        """
            .formatted(
                POSITION,
                Positions.formatPosition(7),
                Positions.formatPosition(8),
                Positions.formatPosition(9),
                new PlanId(1, 2, 3));
    cluster.responder = (_, exchange) -> writeEvent(exchange, events);
    try (Feed feed = client.openFeed(POSITION)) {
      assertThat(List.of(feed.takeEvent(), feed.takeEvent(), feed.takeEvent()))
          .extracting(FeedEvent::type)
          .containsExactly(
              FeedEvent.Type.REPLACEMENT, FeedEvent.Type.VERDICT, FeedEvent.Type.REPLACEMENT);
    }
  }

  @Test
  void readsServiceTimeOnlyFromNodeThatVotes() {
    cluster.responder =
        (request, exchange) -> {
          boolean isVoting = request.node().equals("far-1");
          String time = isVoting ? "2027-01-01T00:00:00Z" : "2027-01-01T00:20:00Z";
          writeJson(exchange, 200, Map.of("voting", isVoting, "service_time", time));
        };
    assertThat(client.readServiceTime()).isEqualTo("2027-01-01T00:00:00Z");
  }

  @Test
  void asksOneEndpointAgainUntilVotingNodeAnswers() {
    cluster.responder =
        (_, exchange) ->
            writeJson(
                exchange,
                200,
                Map.of(
                    "voting", cluster.requests.size() > 2, "service_time", "2027-01-01T00:00:00Z"));
    try (SkywayClient balanced =
        SkywayClient.connect(cluster.createConfig().withDiscovery(false))) {
      assertThat(balanced.readServiceTime()).isEqualTo("2027-01-01T00:00:00Z");
    }
  }

  @Test
  void movesFeedAfterSilenceAsLongAsTimeout() throws InterruptedException {
    cluster.responder =
        (request, exchange) -> {
          if (request.node().equals("home-0")) {
            exchange.sendResponseHeaders(200, 0);
            exchange.getResponseBody().flush();
            new CountDownLatch(1).await();
          }
          writeEvent(exchange, "data: {\"type\":\"progress\",\"position\":\"" + POSITION + "\"}");
        };
    try (Feed feed = client.openFeed(null)) {
      assertThat(feed.takeEvent().position()).isEqualTo(POSITION);
    }
  }

  @Test
  void sendsSessionThatAnotherProcessStored(@TempDir Path directory) {
    ClientConfig config = cluster.createConfig().withSessionFile(directory.resolve("sessions"));
    cluster.responder =
        (request, exchange) -> answerAfterRestore(request, exchange, PlanStatus.ADMITTED);
    try (SkywayClient dispatcher = SkywayClient.connect(config);
        SkywayClient command = SkywayClient.connect(config)) {
      command.submitPlan(FLIGHT);
      assertFailure(() -> dispatcher.submitPlan(FLIGHT), ErrorCode.HISTORY_LOST);
    }
  }

  private Plan createFlightOfShard(int shard) {
    return cluster.shardMap.getShard(client.computePlanId(FLIGHT).getHomeZone()) == shard
        ? FLIGHT
        : createFlightOfOtherShard();
  }

  private Plan createFlightOfOtherShard() {
    ToIntFunction<Plan> getShard =
        plan -> cluster.shardMap.getShard(client.computePlanId(plan).getHomeZone());
    return IntStream.range(0, 60)
        .mapToObj(latitude -> Cells.formatCell(Cells.H3.latLngToCell(latitude, -100, 9)))
        .map(cell -> parsePlan(FLIGHT_JSON.replace("8926cb91287ffff", cell)))
        .filter(plan -> getShard.applyAsInt(plan) != getShard.applyAsInt(FLIGHT))
        .findFirst()
        .orElseThrow();
  }

  private static Plan createEmergency() {
    return parsePlan(FLIGHT_JSON.replace("\"operator\"", "\"emergency\": true, \"operator\""));
  }

  private static void assertFailure(ThrowingCallable call, ErrorCode expectedCode) {
    assertThatThrownBy(call).hasFieldOrPropertyWithValue("code", expectedCode);
  }

  private static void answerAfterRestore(
      MockCluster.Request request, HttpExchange exchange, PlanStatus status) throws IOException {
    if (request.session() == null) {
      writeResponse(exchange, status);
    } else {
      writeJson(
          exchange,
          503,
          ErrorAnswer.of(new RequestException(ErrorCode.HISTORY_LOST, "Skyway-Session is lost")));
    }
  }

  private static void writeResponse(HttpExchange exchange, PlanStatus status) throws IOException {
    writeJson(
        exchange, 200, new SubmitAnswer(new PlanId(1, 2, 3), status, POSITION, POSITION, null));
  }

  private static void writeEvent(HttpExchange exchange, String event) throws IOException {
    writeJson(exchange, 200, (event + "\n\n").getBytes(UTF_8));
  }

  private static Plan parsePlan(String json) {
    return new PlanReader(AirspaceConfig.DEFAULT).parsePlan(json.getBytes(UTF_8));
  }
}
