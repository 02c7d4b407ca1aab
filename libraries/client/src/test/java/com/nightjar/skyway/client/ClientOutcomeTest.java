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
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicBoolean;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A call reports what happened to its plan, completely and within its timeout. */
@Timeout(60)
class ClientOutcomeTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(4);
  private static final String POSITION = Positions.formatPosition(5);
  private static final Plan FLIGHT =
      parsePlan(
          """
          {"operator": "acme", "reference": "a", "reservations": [{"cells": ["8926cb91287ffff"],
           "layers": [1], "start": "2027-01-01T00:00:00Z", "end": "2027-01-01T00:01:00Z"}]}
          """);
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
