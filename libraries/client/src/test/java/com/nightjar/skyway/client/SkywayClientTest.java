package com.nightjar.skyway.client;

import static com.nightjar.skyway.client.MockCluster.writeError;
import static com.nightjar.skyway.client.MockCluster.writeJson;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FeedEvent;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.sun.net.httpserver.HttpExchange;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Scripts the failures that a real cluster cannot produce on demand. */
class SkywayClientTest {
  private static final PlanId ID = new PlanId(1, 2, 3);

  private MockCluster cluster;
  private Plan plan;

  @BeforeEach
  void startCluster() throws IOException {
    cluster = new MockCluster();
    cluster.responder = (_, exchange) -> writeAdmission(exchange, 5);
    long cell =
        IntStream.range(0, 60)
            .mapToLong(latitude -> Cells.H3.latLngToCell(latitude, -90, 9))
            .filter(candidate -> cluster.shardMap.getShard(Zones.getCellZone(candidate)) == 1)
            .findFirst()
            .orElseThrow();
    plan =
        new Plan(
            "acme",
            "a",
            1,
            Noise.SILENT,
            false,
            List.of(new Reservation(CellSet.of(cell), 1, Window.ofSeconds(60, 120))),
            List.of(),
            List.of());
  }

  @AfterEach
  void stopCluster() {
    cluster.close();
  }

  @Test
  void routesToTheHomeShardThenToTheNearestRegion() {
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig())) {
      client.submitPlan(plan);
      cluster.stopNode("home-1");
      client.submitPlan(plan);
      cluster.stopNode("near-1");
      client.submitPlan(plan);
      cluster.stopNode("far-1");
      client.submitPlan(plan);
    }
    assertThat(listNodes()).containsExactly("home-1", "near-1", "far-1", "home-0");
  }

  @Test
  void followsTheSteeringOfTheHomeNodeUntilTheNamedNodeFails() {
    cluster.responder =
        (request, exchange) -> {
          if (request.node().equals("home-1")) {
            // These shares of home-0 add up to all requests.
            exchange.getResponseHeaders().add("Skyway-Steer", "0=50,0=50");
          }
          writeAdmission(exchange, 5);
        };
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig())) {
      client.submitPlan(plan);
      client.submitPlan(plan);
      cluster.stopNode("home-0");
      client.submitPlan(plan);
    }
    assertThat(listNodes()).containsExactly("home-1", "home-0", "home-1");
  }

  @Test
  void usesOnlyTheEndpointsWithoutDiscovery() {
    submitPlan(cluster.createConfig().withDiscovery(false));
    assertThat(listNodes()).containsExactly("home-0");
  }

  @Test
  void resendsTheSamePlanAfterAnUnknownOutcomeAndAvoidsThoseNodes() {
    cluster.responder =
        (request, exchange) -> {
          switch (request.node()) {
            case "home-1" -> new CountDownLatch(1).await();
            case "near-1" -> writeError(exchange, ErrorCode.OUTCOME_UNKNOWN);
            default -> writeAdmission(exchange, 5);
          }
        };
    try (SkywayClient client =
        SkywayClient.connect(
            cluster.createConfig().withTimeouts(Duration.ofSeconds(30), Duration.ofSeconds(2)))) {
      assertThat(client.submitPlan(plan).status()).isEqualTo(PlanStatus.ADMITTED);
      client.submitPlan(plan);
    }
    assertThat(listNodes()).containsExactly("home-1", "near-1", "far-1", "far-1");
    assertThat(cluster.requests.stream().map(MockCluster.Request::body).distinct()).hasSize(1);
  }

  @Test
  void neverReportsARefusalAfterAnAttemptThatMayHaveBeenSaved() {
    cluster.responder =
        (request, exchange) ->
            writeError(
                exchange,
                request.node().equals("home-1")
                    ? ErrorCode.OUTCOME_UNKNOWN
                    : ErrorCode.UNAUTHENTICATED);
    assertFailure(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void reportsARefusalWhenEveryAttemptWasRefused() {
    cluster.responder =
        (_, exchange) -> {
          exchange.getResponseHeaders().set("Retry-After", "3600");
          writeError(exchange, ErrorCode.UNAVAILABLE);
        };
    assertFailure(ErrorCode.UNAVAILABLE);
    assertThat(listNodes()).containsExactly("home-1", "near-1", "far-1", "home-0");
  }

  @Test
  void doesNotRepeatAForbiddenRequest() {
    cluster.responder = (_, exchange) -> writeError(exchange, ErrorCode.FORBIDDEN);
    assertFailure(ErrorCode.FORBIDDEN);
    assertThat(cluster.requests).hasSize(1);
  }

  @Test
  void retriesAnOverloadedNodeWithoutFailover() {
    cluster.responder =
        (_, exchange) -> {
          if (cluster.requests.size() < 3) {
            writeError(exchange, ErrorCode.OVERLOADED);
          } else {
            writeAdmission(exchange, 5);
          }
        };
    submitPlan(cluster.createConfig());
    assertThat(listNodes()).containsExactly("home-1", "home-1", "home-1");
  }

  @Test
  void readsTheVerdictOfAPendingPlanWithItsSession() {
    String position = Positions.formatPosition(9);
    cluster.responder =
        (request, exchange) -> {
          if (request.body().isEmpty()) {
            writeJson(
                exchange,
                200,
                new PlanAnswer(
                    ID,
                    ID,
                    PlanStatus.QUARANTINED,
                    null,
                    position,
                    null,
                    null,
                    position,
                    null,
                    plan,
                    null,
                    null,
                    null,
                    null,
                    AppliedSet.of(9)));
          } else {
            writeJson(
                exchange, 202, new SubmitAnswer(ID, PlanStatus.PENDING, null, position, null));
          }
        };
    assertThat(submitPlan(cluster.createConfig()).status()).isEqualTo(PlanStatus.QUARANTINED);
    assertThat(cluster.requests)
        .extracting(MockCluster.Request::session)
        .containsExactly(null, position);
  }

  @Test
  void keepsTheGreatestSessionOfEachClusterInAFile(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("state/sessions");
    submitPlan(cluster.createConfig().withSessionFile(file));
    cluster.responder = (_, exchange) -> writeAdmission(exchange, 3);
    submitPlan(cluster.createConfig().withSessionFile(file));
    submitPlan(cluster.createConfig().withSessionFile(file));
    assertThat(cluster.requests)
        .extracting(MockCluster.Request::session)
        .containsExactly(null, Positions.formatPosition(5), Positions.formatPosition(5));
    try (MockCluster other = new MockCluster();
        SkywayClient client = SkywayClient.connect(other.createConfig().withSessionFile(file))) {
      assertThat(client.getSession().getToken()).isEmpty();
    }
  }

  @Test
  void doesNotOverwriteAnotherKindOfFile(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("notes.txt"), "notes");
    assertThatThrownBy(() -> submitPlan(cluster.createConfig().withSessionFile(file)))
        .hasMessageContaining("other content");
    assertThat(file).hasContent("notes");
  }

  @Test
  void neverSendsATokenInClearText() {
    submitPlan(cluster.createConfig().withToken(() -> "a.b.c"));
    assertThat(cluster.requests.getFirst().authorization()).isNull();
  }

  @Test
  void blocksTheProducerAtTheInFlightLimit() throws InterruptedException {
    Semaphore arrivals = new Semaphore(0);
    CountDownLatch release = new CountDownLatch(1);
    cluster.responder =
        (_, exchange) -> {
          arrivals.release();
          release.await();
          writeAdmission(exchange, 5);
        };
    List<CompletableFuture<SubmitAnswer>> answers = new CopyOnWriteArrayList<>();
    try (SkywayClient client =
        SkywayClient.connect(cluster.createConfig().withMaxInFlightCount(2))) {
      Thread producer =
          Thread.ofPlatform()
              .start(() ->
                  IntStream.range(0, 50).forEach(_ -> answers.add(client.submitPlanAsync(plan))));
      arrivals.acquire(2);
      while (producer.isAlive() && producer.getState() != Thread.State.TIMED_WAITING) {
        Thread.onSpinWait();
      }
      assertThat(answers).hasSizeLessThanOrEqualTo(2);
      release.countDown();
      producer.join();
    }
    assertThat(answers)
        .hasSize(50)
        .allMatch(answer -> answer.join().status() == PlanStatus.ADMITTED);
  }

  @Test
  void encodesLabelsInTheQuery() {
    cluster.responder =
        (_, exchange) ->
            writeJson(exchange, 200, new ListingAnswer(List.of(), null, AppliedSet.of(1)));
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig())) {
      client.findPlans("acme", "a&operator=b #é+");
    }
    assertThat(cluster.requests.getFirst().target())
        .isEqualTo(
            "/v1/plans?operator=acme&reference=a%26operator%3Db+%23%C3%A9%2B&limit=1000&consistency=latest");
  }

  @Test
  void resumesTheFeedAfterTheLastCompleteEvent() throws InterruptedException {
    cluster.responder =
        (request, exchange) -> {
          exchange.sendResponseHeaders(200, 0);
          String events =
              request.node().equals("home-0")
                  ? formatEvent(1) + formatEvent(2) + formatEvent(3).substring(0, 20)
                  : formatEvent(2) + formatEvent(3);
          exchange.getResponseBody().write(events.getBytes(StandardCharsets.UTF_8));
        };
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig());
        Feed feed = client.openFeed(null)) {
      for (long position = 1; position <= 3; position++) {
        assertThat(feed.takeEvent().position()).isEqualTo(Positions.formatPosition(position));
      }
    }
    assertThat(cluster.requests)
        .extracting(MockCluster.Request::target)
        .containsExactly("/v1/feed", "/v1/feed?after=" + Positions.formatPosition(2));
  }

  @Test
  void leavesASilentFeedForAnotherNode() throws InterruptedException {
    cluster.responder =
        (request, exchange) -> {
          exchange.sendResponseHeaders(200, 0);
          exchange
              .getResponseBody()
              .write(
                  formatEvent(request.node().equals("home-0") ? 1 : 2)
                      .getBytes(StandardCharsets.UTF_8));
          exchange.getResponseBody().flush();
          new CountDownLatch(1).await();
        };
    try (SkywayClient client =
            SkywayClient.connect(
                cluster
                    .createConfig()
                    .withTimeouts(Duration.ofSeconds(30), Duration.ofSeconds(2)));
        Feed feed = client.openFeed(null)) {
      feed.takeEvent();
      assertThat(feed.takeEvent().position()).isEqualTo(Positions.formatPosition(2));
    }
  }

  @Test
  void resumesFeedAfterErrorEventAndDeliversEarlyWithdrawal() throws InterruptedException {
    String early =
        "data: {'type':'replacement','position':'%s','plan':{'position':'%s'},'replaced':['%s']}\n\n"
            .replace('\'', '"')
            .formatted(Positions.formatPosition(1), Positions.formatPosition(7), ID);
    cluster.responder =
        (request, exchange) -> {
          exchange.sendResponseHeaders(200, 0);
          String events =
              request.node().equals("home-0")
                  ? formatEvent(1)
                      + "event: error\ndata: {\"error\":{\"code\":\"unavailable\"}}\n\n"
                  : formatEvent(1) + early + formatEvent(2);
          exchange.getResponseBody().write(events.getBytes(StandardCharsets.UTF_8));
        };
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig());
        Feed feed = client.openFeed(null)) {
      assertThat(feed.takeEvent().type()).isEqualTo(FeedEvent.Type.PROGRESS);
      assertThat(feed.takeEvent().replaced()).containsExactly(ID);
      assertThat(feed.takeEvent().position()).isEqualTo(Positions.formatPosition(2));
    }
  }

  @Test
  void cancelledFuturesReturnTheirPermits() {
    try (SkywayClient client =
        SkywayClient.connect(cluster.createConfig().withMaxInFlightCount(2))) {
      IntStream.range(0, 50).forEach(_ -> client.submitPlanAsync(plan).cancel(true));

      assertThat(client.submitPlan(plan).status()).isEqualTo(PlanStatus.ADMITTED);
    }
  }

  @Test
  void closedClientRefusesWithoutLosingPermits() {
    SkywayClient client = SkywayClient.connect(cluster.createConfig().withMaxInFlightCount(1));
    client.close();

    assertThatThrownBy(() -> client.submitPlanAsync(plan).join())
        .hasMessage("the client is closed");
    assertThatThrownBy(() -> client.submitPlan(plan)).hasMessage("the client is closed");
  }

  @Test
  void returnsVerdictWhenSessionFileIsUnwritable(@TempDir Path directory) throws IOException {
    Path file = directory.resolve("sessions");
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig().withSessionFile(file))) {
      Files.delete(file);
      Files.createDirectory(file);

      assertThat(client.submitPlan(plan).status()).isEqualTo(PlanStatus.ADMITTED);
      assertThat(client.getSession().getToken()).isEqualTo(Positions.formatPosition(5));
    }
  }

  @Test
  void reportsLostSessionOnce() {
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig())) {
      client.submitPlan(plan);
      cluster.responder =
          (_, exchange) ->
              writeJson(
                  exchange,
                  503,
                  ErrorAnswer.of(
                      new RequestException(ErrorCode.HISTORY_LOST, "Skyway-Session is lost")));

      assertThatThrownBy(() -> client.submitPlan(plan))
          .hasFieldOrPropertyWithValue("code", ErrorCode.HISTORY_LOST);
      assertThat(client.getSession().getToken()).isEmpty();
    }
  }

  @Test
  void neverReturnsVerdictOfInactivePlan() {
    PlanId replacement = new PlanId(4, 5, 6);
    cluster.responder =
        (_, exchange) ->
            writeJson(
                exchange,
                200,
                Map.of(
                    "id",
                    ID,
                    "status",
                    "admitted",
                    "active",
                    false,
                    "session",
                    "",
                    "replaced_by",
                    replacement));
    try (SkywayClient client = SkywayClient.connect(cluster.createConfig())) {
      assertThatThrownBy(() -> client.submitPlan(plan))
          .isInstanceOf(InactivePlanException.class)
          .hasMessageContaining(replacement.toString());
      assertThatThrownBy(() -> client.checkPlan(plan)).isInstanceOf(InactivePlanException.class);
    }
    assertThat(cluster.requests.getLast().target()).endsWith("consistency=latest");
  }

  @Test
  void leavesSilentNodeBeforeItsTimeoutAndSkipsSilentNeighbor() {
    cluster.healthStatus = 200;
    Duration timeout = Duration.ofSeconds(5);
    try (SkywayClient client =
        SkywayClient.connect(cluster.createConfig().withTimeouts(timeout, timeout))) {
      cluster.silentNodes.addAll(List.of("home-0", "home-1", "near-1"));

      assertThat(client.submitPlan(plan).status()).isEqualTo(PlanStatus.ADMITTED);
    }
    assertThat(listNodes()).containsExactly("far-1");
  }

  @Test
  void reportsUnknownOutcomeAfterLeavingSilentNode() {
    cluster.healthStatus = 200;
    cluster.silentNodes.add("home-1");
    cluster.responder = (_, exchange) -> writeError(exchange, ErrorCode.FORBIDDEN);

    assertFailure(ErrorCode.OUTCOME_UNKNOWN);
  }

  @Test
  void waitsPastAttemptTimeoutForHealthyNode() {
    cluster.healthStatus = 200;
    cluster.responder =
        (_, exchange) -> {
          Thread.sleep(Duration.ofSeconds(6));
          writeAdmission(exchange, 5);
        };

    submitPlan(cluster.createConfig());

    assertThat(listNodes()).containsExactly("home-1");
  }

  @Test
  void retryBudgetAllowsBurstAndThenFollowsAnswersAndTime() {
    long[] nanos = {0};
    RetryBudget budget = new RetryBudget(5, () -> nanos[0]);
    Supplier<Long> countRetries =
        () -> Stream.generate(budget::tryAcquireRetry).takeWhile(isAllowed -> isAllowed).count();
    assertThat(countRetries.get()).isEqualTo(5);

    IntStream.range(0, 25).forEach(_ -> budget.recordResponse());
    assertThat(countRetries.get()).isEqualTo(2);
    nanos[0] = Duration.ofMillis(300).toNanos();
    assertThat(countRetries.get()).isEqualTo(3);
    nanos[0] = Duration.ofHours(1).toNanos();
    assertThat(countRetries.get()).isEqualTo(5);
  }

  @Test
  void boundsAttemptsWhileEveryNodeRefuses() {
    cluster.responder = (_, exchange) -> writeError(exchange, ErrorCode.UNAVAILABLE);
    long startNanos = System.nanoTime();
    try (SkywayClient client =
        SkywayClient.connect(
            cluster
                .createConfig()
                .withMaxInFlightCount(50)
                .withTimeouts(Duration.ofSeconds(2), Duration.ofSeconds(2)))) {
      assertThat(IntStream.range(0, 50).mapToObj(_ -> client.submitPlanAsync(plan)).toList())
          .hasSize(50);
    }

    assertThat(cluster.requests)
        .hasSizeLessThanOrEqualTo(100 + (int) ((System.nanoTime() - startNanos) / 100_000_000));
  }

  private SubmitAnswer submitPlan(ClientConfig config) {
    try (SkywayClient client = SkywayClient.connect(config)) {
      return client.submitPlan(plan);
    }
  }

  private void assertFailure(ErrorCode expected) {
    assertThatThrownBy(() -> submitPlan(cluster.createConfig()))
        .isInstanceOfSatisfying(
            RequestException.class, error -> assertThat(error.getCode()).isEqualTo(expected));
  }

  private List<String> listNodes() {
    return cluster.requests.stream().map(MockCluster.Request::node).toList();
  }

  private static String formatEvent(long position) {
    return "data: {\"type\":\"progress\",\"position\":\"%s\"}\n\n"
        .formatted(Positions.formatPosition(position));
  }

  private static void writeAdmission(HttpExchange exchange, long position) throws IOException {
    String text = Positions.formatPosition(position);
    writeJson(exchange, 200, new SubmitAnswer(ID, PlanStatus.ADMITTED, text, text, null));
  }
}
