package com.nightjar.skyway.cli.user;

import static com.nightjar.skyway.cli.user.OutsideIssuer.createClaims;
import static com.nightjar.skyway.cli.user.SecureCluster.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.cli.ClusterTls;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.grpc.v1.SkywayGrpc;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import com.nimbusds.jwt.PlainJWT;
import io.grpc.CallOptions;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.stub.ClientCalls;
import java.io.IOException;
import java.io.InputStream;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tokens, gRPC and peer certificates of running nodes. Each test has its own operator. */
@Timeout(180)
class SecureClusterTest {
  private static final String ORIGIN = Positions.formatPosition(Positions.ORIGIN);
  private static final String NOT_FINAL = "so this refusal is not final";

  @TempDir static Path directory;
  private static OutsideIssuer issuer;
  private static SecureCluster cluster;
  private static ClusterDirectory foreignCluster;
  private static HttpClient http;

  @BeforeAll
  static void startCluster() throws Exception {
    issuer = new OutsideIssuer(directory.resolve("issuer"));
    cluster =
        new SecureCluster(directory, 1, new Airspace(AirspaceConfig.DEFAULT), issuer.issuersJson);
    foreignCluster = cluster.createForeignCluster(directory.resolve("foreign/cluster"));
    http =
        HttpClient.newBuilder().sslContext(ClusterTls.createClientContext(cluster.cluster)).build();
  }

  @AfterAll
  static void stopCluster() throws InterruptedException {
    cluster.nodes.stopAllNodes();
    http.shutdownNow();
    issuer.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"url", "file"})
  void acceptsTokenOfOutsideIssuerOverHttpAndGrpc(String issuerName) throws Exception {
    String token = issuer.signToken(createClaims(issuerName, issuerName));

    CommandResult result =
        cluster.runWithToken(
            token, "submit", cluster.writePlans(createFlight(issuerName, "http", 10, 1, false)));

    assertThat(result.output()).as(result.errors()).startsWith("admitted");
    try (GrpcTestClient grpc = new GrpcTestClient(cluster, 1, token)) {
      assertThat(
              grpc.streamPlans(List.of(createFlight(issuerName, "grpc", 10, 1, false)))
                  .getFirst()
                  .getVerdict()
                  .getStatus())
          .isEqualTo(SkywayProto.Status.STATUS_ADMITTED);
    }
  }

  @Test
  void refusesInvalidTokensOnEveryEndpointMethodAndCommand() throws Exception {
    Plan plan = createFlight("denied", "a", 11, 1, false);
    String file = cluster.writePlans(plan);
    for (Map.Entry<String, String> entry : createInvalidTokens("denied").entrySet()) {
      String token = entry.getValue();
      for (HttpRequest.Builder request :
          Stream.concat(createPlanRequests(plan), createClusterRequests()).toList()) {
        HttpResponse<String> response =
            fetchFinalRefusal(
                () -> sendRequest(request, token),
                reply -> reply.statusCode() == 503 && reply.body().contains(NOT_FINAL));
        assertThat(response.statusCode())
            .as("%s: %s: %s", entry.getKey(), request.build(), response.body())
            .isEqualTo(401);
      }
      try (GrpcTestClient grpc = new GrpcTestClient(cluster, 0, token)) {
        for (MethodDescriptor<?, ?> method : SkywayGrpc.getServiceDescriptor().getMethods()) {
          Status status =
              fetchFinalRefusal(
                  () -> fetchStatus(grpc, method),
                  reply ->
                      reply.getCode() == Status.Code.UNAVAILABLE
                          && String.valueOf(reply.getDescription()).contains(NOT_FINAL));
          assertThat(status.getCode())
              .as("%s: %s: %s", entry.getKey(), method.getBareMethodName(), status)
              .isEqualTo(Status.Code.UNAUTHENTICATED);
        }
      }
      for (String command :
          List.of("submit " + file, "watch", "close-area --at 11,-100 --end +1h")) {
        CommandResult result = cluster.runWithToken(token, command.split(" "));
        assertThat(result.exitCode()).as("%s: %s", entry.getKey(), command).isOne();
        assertThat(result.errors()).contains("token");
      }
    }
    assertThat(cluster.runAs("denied", "status", "--reference", "a").errors())
        .contains("has no plan");
  }

  @Test
  void refusesTokensWithoutTheScope() throws Exception {
    Plan plan = createFlight("scoped", "a", 12, 1, false);
    TokenSigner signer = new TokenSigner(cluster.cluster.getSecurityFiles().getTokenSigningKey());
    for (String token :
        List.of(
            signer.signToken("scoped", Set.of(Scope.MONITOR), Instant.now().plusSeconds(3600)),
            issuer.signToken(createClaims("url", "scoped").claim("scope", "openid")))) {
      for (HttpRequest.Builder request : createPlanRequests(plan).toList()) {
        assertThat(sendRequest(request, token).statusCode())
            .as("%s", request.build())
            .isEqualTo(403);
      }
      try (GrpcTestClient grpc = new GrpcTestClient(cluster, 0, token)) {
        assertThat(grpc.streamPlans(List.of(plan)).getFirst().getError().getCode())
            .isEqualTo("forbidden");
        assertThat(callWithEmptyRequest(grpc, SkywayGrpc.getWatchFeedMethod()))
            .isEqualTo(Status.Code.PERMISSION_DENIED);
      }
      assertThat(
              cluster.runWithToken(token, "close-area", "--at", "12,-100", "--end", "+1h").errors())
          .contains("lacks scope");
    }
    String emergency = cluster.writePlans(createFlight("scoped", "urgent", 12, 1, true));
    assertThat(cluster.runAs("scoped", "submit", emergency).output())
        .contains("refused", "scope emergency");
    assertThat(cluster.runAs("scoped", "submit", "--preempt", emergency).output())
        .contains("refused", "scope emergency");
    assertThat(
            cluster
                .runAs("scoped", "backup", "--output", directory.resolve("backup").toString())
                .errors())
        .contains("lacks scope authority");
    assertThat(cluster.runAs("authority", "occupancy", "--plans", "--at", "12,-100").output())
        .startsWith("no active plan");
  }

  @Test
  void hidesAnotherOperatorsFlight() throws Exception {
    try (SkywayClient owner = SkywayClient.connect(cluster.createConfig("owner", 0));
        SkywayClient otherOperatorClient = SkywayClient.connect(cluster.createConfig("rival", 1))) {
      SubmitAnswer secret = owner.submitPlan(createFlight("owner", "secret", 13, 4, false));
      SubmitAnswer excluded =
          otherOperatorClient.submitPlan(createFlight("rival", "blocked", 13, 1, false));
      String secretId = secret.id().toString();

      assertThat(excluded.conflict().core()).containsExactly(PlanId.REDACTED);
      assertThat(cluster.runAs("rival", "explain", "--json", excluded.id().toString()).output())
          .contains("redacted")
          .doesNotContain("owner", "secret", secretId);
      assertThat(otherOperatorClient.listPlans(null, 100, true).plans())
          .singleElement()
          .matches(listed -> listed.id().equals(excluded.id()));
      assertThat(
              catchThrowable(() ->
                  otherOperatorClient.submitPlan(
                      Plan.ofCancellation("rival", "c", List.of(secret.id())))))
          .hasMessageContaining("another operator");
      for (String command :
          List.of(
              "status " + secretId,
              "explain " + secretId,
              "status --operator owner --reference secret")) {
        assertThat(cluster.runAs("rival", command.split(" ")).errors())
            .contains("another operator");
      }
      assertThat(owner.readPlan(secret.id()).replacedBy()).isNull();
    }
  }

  @Test
  void streamsPlansAndResumesTheFeedOnAnotherNode() throws Exception {
    List<Plan> plans =
        new ArrayList<>(
            IntStream.range(0, 500)
                .mapToObj(
                    index -> createFlight("bulk", "f" + index, 14 + index % 100 * 0.01, 1, false))
                .toList());
    plans.add(250, createFlight("another", "forbidden", 14, 1, false));
    String token = cluster.signToken("bulk");
    try (GrpcTestClient first = new GrpcTestClient(cluster, 0, token);
        GrpcTestClient second = new GrpcTestClient(cluster, 1, token);
        SkywayClient authority = SkywayClient.connect(cluster.createConfig("authority", 0))) {
      List<SkywayProto.SubmitResult> results = first.streamPlans(plans);

      assertThat(
              second.streamPlans(plans).stream()
                  .map(result -> result.getVerdict().toBuilder().clearSession().build()))
          .containsExactlyElementsOf(
              results.stream()
                  .map(result -> result.getVerdict().toBuilder().clearSession().build())
                  .toList());
      assertThat(results.remove(250).getError().getCode()).isEqualTo("forbidden");
      List<SkywayProto.Verdict> verdicts =
          results.stream().map(SkywayProto.SubmitResult::getVerdict).toList();
      List<SkywayProto.Verdict> admitted =
          verdicts.stream()
              .filter(verdict -> verdict.getStatus() == SkywayProto.Status.STATUS_ADMITTED)
              .toList();
      assertThat(admitted).hasSize(400);

      String withdrawnId = admitted.getFirst().getId();
      authority.getSession().advanceToken(admitted.getFirst().getSession());
      assertThat(
              authority
                  .submitPlan(
                      Plan.ofCancellation(
                          "authority", "withdrawal", List.of(PlanId.parseId(withdrawnId))))
                  .status())
          .isEqualTo(PlanStatus.ADMITTED);
      List<SkywayProto.FeedEvent> events = new ArrayList<>(readFeed(first, ORIGIN, 200));
      events.addAll(readFeed(second, events.getLast().getPosition(), 301));

      assertThat(events).extracting(SkywayProto.FeedEvent::getPosition).isSorted();
      assertThat(events)
          .filteredOn(event -> event.getType() == SkywayProto.FeedEvent.Type.TYPE_REPLACEMENT)
          .singleElement()
          .matches(event -> event.getReplacedList().equals(List.of(withdrawnId)));
      assertThat(events)
          .filteredOn(event -> event.getType() == SkywayProto.FeedEvent.Type.TYPE_VERDICT)
          .extracting(event -> event.getPlan().getVerdict().getId())
          .containsExactlyInAnyOrderElementsOf(
              verdicts.stream().map(SkywayProto.Verdict::getId).toList());
    }
  }

  @Test
  void endsGrpcFeedWhenTheTokenExpires() throws Exception {
    try (GrpcTestClient grpc =
        new GrpcTestClient(cluster, 0, cluster.signToken("brief", Instant.now().plusSeconds(3)))) {
      Throwable failure = catchThrowable(() -> readFeed(grpc, ORIGIN, 1));

      assertThat(Status.fromThrowable(failure).getCode()).isEqualTo(Status.Code.UNAUTHENTICATED);
    }
  }

  /** The other tests use only the first two nodes, which remain a majority. */
  @Test
  void rejectsNodeOfAnotherCluster() throws Exception {
    String firstName = cluster.cluster.getTopology().nodes().getFirst().name();
    String lastName = cluster.cluster.getTopology().nodes().getLast().name();
    cluster.nodes.getProcess(lastName).killProcess();
    LocalCluster foreignNodes =
        new LocalCluster(foreignCluster, directory.resolve("foreign"), List.of());
    try {
      foreignNodes.startNode(lastName);
      while (!Files.readString(cluster.nodes.getLogFile(firstName))
          .contains("rejected a peer connection")) {
        Thread.sleep(50);
      }

      assertThat(cluster.nodes.getLogFile(firstName))
          .content()
          .contains("TLS failed")
          .doesNotContain("General OpenSslEngine problem");
      assertThat(cluster.runAs("acme", "cluster", "status").output())
          .contains("2 of 3 nodes serve");
    } finally {
      foreignNodes.stopAllNodes();
    }
  }

  /** Returns the tokens by their defect. The missing token is null. */
  private static Map<String, String> createInvalidTokens(String operator) throws Exception {
    Instant past = Instant.now().minusSeconds(600);
    Map<String, String> tokens = new LinkedHashMap<>();
    tokens.put("missing", null);
    tokens.put("expired", cluster.signToken(operator, past));
    tokens.put(
        "another cluster",
        new TokenSigner(foreignCluster.getSecurityFiles().getTokenSigningKey())
            .signToken(operator, Set.of(Scope.values()), Instant.now().plusSeconds(3600)));
    tokens.put("unsigned", new PlainJWT(createClaims("url", operator).build()).serialize());
    tokens.put(
        "outside, expired",
        issuer.signToken(createClaims("url", operator).expirationTime(Date.from(past))));
    tokens.put("outside, wrong key", issuer.forgeToken(createClaims("url", operator)));
    tokens.put(
        "outside, wrong audience",
        issuer.signToken(createClaims("file", operator).audience("another")));
    tokens.put(
        "outside key, own issuer",
        issuer.signToken(createClaims("skyway", operator).audience("skyway")));
    return tokens;
  }

  /** Returns a valid request to each endpoint that needs a scope. */
  private static Stream<HttpRequest.Builder> createPlanRequests(Plan plan) {
    Reservation area = plan.reservations().getFirst();
    var planBody = HttpRequest.BodyPublishers.ofByteArray(PlanWriter.DEFAULT.formatPlan(plan));
    var areaBody =
        HttpRequest.BodyPublishers.ofByteArray(
            new AreaRequest(area.cells(), area.window()).formatArea());
    String planPath = "/v1/plans/" + new PlanId(1, 2, 3);
    return Stream.of(
        createRequest("/v1/plans").POST(planBody),
        createRequest("/v1/plans/check").POST(planBody),
        createRequest("/v1/occupancy").POST(areaBody),
        createRequest("/v1/active-plans").POST(areaBody),
        createRequest("/v1/plans"),
        createRequest("/v1/plans?reference=a&operator=" + plan.operator()),
        createRequest(planPath),
        createRequest(planPath + "/explanation"),
        createRequest("/v1/feed"));
  }

  private static Stream<HttpRequest.Builder> createClusterRequests() {
    return Stream.of(
            "/v1/state",
            "/v1/airspace",
            "/v1/cluster",
            "/v1/cluster/status",
            "/v1/status",
            "/v1/grid?center=0,0",
            "/metrics")
        .map(SecureClusterTest::createRequest);
  }

  private static HttpRequest.Builder createRequest(String target) {
    return HttpRequest.newBuilder(cluster.getEndpoint(0).resolve(target));
  }

  /**
   * Repeats {@code call} while a lagging node says that its refusal is not final. The tests with
   * {@code TestServer} require that a current node never says so.
   */
  private static <T> T fetchFinalRefusal(Callable<T> call, Predicate<T> isProvisional)
      throws Exception {
    T reply = call.call();
    for (int retry = 0; retry < 10 && isProvisional.test(reply); retry++) {
      Thread.sleep(500);
      reply = call.call();
    }
    return reply;
  }

  private static HttpResponse<String> sendRequest(HttpRequest.Builder request, String token)
      throws IOException, InterruptedException {
    if (token != null) {
      request.setHeader("Authorization", "Bearer " + token);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  /** On the wire, a method of any type can be called with one request. */
  private static <Q, R> Status.Code callWithEmptyRequest(
      GrpcTestClient grpc, MethodDescriptor<Q, R> method) {
    return fetchStatus(grpc, method).getCode();
  }

  /** Calls {@code method} with an empty request, and returns the call's status. */
  private static <Q, R> Status fetchStatus(GrpcTestClient grpc, MethodDescriptor<Q, R> method) {
    Q request = method.parseRequest(InputStream.nullInputStream());
    Throwable failure =
        catchThrowable(() ->
            ClientCalls.blockingServerStreamingCall(
                    grpc.channel, method, CallOptions.DEFAULT, request)
                .next());
    return failure == null ? Status.OK : Status.fromThrowable(failure);
  }

  private static List<SkywayProto.FeedEvent> readFeed(
      GrpcTestClient grpc, String after, int eventCount) {
    Iterator<SkywayProto.FeedEvent> feed =
        grpc.stub.watchFeed(SkywayProto.FeedRequest.newBuilder().setAfter(after).build());
    return Stream.generate(feed::next)
        .filter(SkywayProto.FeedEvent::hasPlan)
        .limit(eventCount)
        .toList();
  }
}
