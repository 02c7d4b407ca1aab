package com.nightjar.skyway.server.grpc;

import static com.nightjar.skyway.server.http.TestServer.createCancellation;
import static com.nightjar.skyway.server.http.TestServer.createFlight;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.google.protobuf.UnknownFieldSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.cluster.TokenKeys;
import com.nightjar.skyway.server.grpc.v1.SkywayGrpc;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.http.TestServer;
import com.nightjar.skyway.server.security.ApiSecurity;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.security.TokenSigner;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.ClientCalls;
import io.grpc.stub.MetadataUtils;
import io.grpc.stub.StreamObserver;
import java.io.InputStream;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every method of the published schema, through a generated client and TLS. */
@Timeout(60)
class GrpcApiTest {
  private static final SkywayProto.Area AREA =
      SkywayProto.Area.newBuilder()
          .addCells(Cells.formatCell(TestServer.CELL))
          .setWindow(PlanEncoder.encodeWindow(TestServer.WINDOW))
          .build();

  private TestServer server;
  private ManagedChannel channel;
  private SkywayGrpc.SkywayBlockingStub acme;
  private SkywayGrpc.SkywayBlockingStub authority;

  @BeforeEach
  void startServer(@TempDir Path directory) throws Exception {
    server = TestServer.startSecure(directory);
    channel =
        Grpc.newChannelBuilderForAddress(
                TestServer.HOST,
                server.getNode().grpcPort(),
                TlsChannelCredentials.newBuilder()
                    .trustManager(server.getSecurityFiles().getCaCertificate().toFile())
                    .build())
            .proxyDetector(_ -> null)
            .build();
    acme = createStub(server.signToken("acme", Scope.PLANS));
    authority = createStub(server.signToken("faa", Scope.values()));
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    server.close();
  }

  @Test
  void givesPlanTheSameIdAsJsonAndReturnsIt() {
    Plan plan = TestServer.createFullPlan("faa");

    SkywayProto.Verdict verdict = authority.submitPlan(createSubmission(plan).build());
    SkywayProto.GetPlanResponse read =
        authority.getPlan(
            SkywayProto.GetPlanRequest.newBuilder()
                .setId(verdict.getId())
                .setSession(verdict.getSession())
                .build());

    assertThat(verdict.getId())
        .isEqualTo(PlanCodec.encodePlan(plan, TestServer.AIRSPACE).id().toString());
    assertThat(read.getVerdict()).isEqualTo(verdict);
    assertThat(read.getPlan().getConstraintsList())
        .hasSameElementsAs(PlanEncoder.encodePlan(plan).getConstraintsList());
    assertThat(Positions.formatPosition(server.getReplica().getLastSession()))
        .isEqualTo(verdict.getSession());
  }

  @Test
  void separatesUnreadClosuresFromNone() {
    SkywayProto.SubmitRequest emergency =
        createSubmission(TestServer.createFullPlan("faa")).build();
    assertThat(authority.submitPlan(emergency).getClosedIsUnknown()).isFalse();

    server
        .getReplica()
        .interceptQueries((query, _) -> {
          if (query instanceof Query.ActivePlans) {
            throw new RequestException(ErrorCode.UNAVAILABLE, "no majority");
          }
        });

    assertThat(authority.submitPlan(emergency).getClosedIsUnknown()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void readsClosuresAtPositionOfEmergencyUnlessThatIsOld(boolean isOld) {
    List<ReadBound.Mode> modes = new CopyOnWriteArrayList<>();
    server
        .getReplica()
        .interceptQueries((query, bound) -> {
          if (query instanceof Query.ActivePlans) {
            modes.add(bound.mode());
          }
        });

    // This replica's positions start at the origin, far behind its clock.
    long clockSeconds = server.getReplica().getServiceMicros() / 1_000_000;
    server.getReplica().advancePositions(isOld ? 0 : clockSeconds + 2);

    var _ = authority.submitPlan(createSubmission(TestServer.createFullPlan("faa")).build());

    assertThat(modes).last().isEqualTo(isOld ? ReadBound.Mode.AT_LEAST : ReadBound.Mode.EXACT);
  }

  @Test
  void resendsReadPlanUnderItsIdWithoutAnnotationsOfNode() {
    Plan plan = TestServer.createFullPlan("faa");
    PlanAnnotations annotations = plan.options().annotations();
    Plan saved =
        plan.withAnnotations(
            annotations
                .withExtendedParts(annotations.flightParts())
                .withExitFreezeWindows(List.of(TestServer.WINDOW))
                .withSilence(true));
    server.getReplica().savePlan(saved);
    String id = PlanCodec.encodePlan(saved, TestServer.AIRSPACE).id().toString();

    SkywayProto.GetPlanResponse read =
        authority.getPlan(SkywayProto.GetPlanRequest.newBuilder().setId(id).build());

    assertThat(
            authority.submitPlan(
                SkywayProto.SubmitRequest.newBuilder().setPlan(read.getPlan()).build()))
        .isEqualTo(read.getVerdict());
  }

  @Test
  void countsSubmissionThatIsRefusedBeforeItsMessageEnds() throws Exception {
    SkywayProto.SubmitRequest.Builder request = createSubmission(createFlight("acme", "large", 1));
    request.getPlanBuilder().setReference("x".repeat(BoundedMarshaller.MAX_WIRE_BYTES + (4 << 20)));
    assertThatThrownBy(() -> acme.submitPlan(request.build()));

    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(
                ApiSecurity.createClientContext(server.getSecurityFiles().getCaCertificate()))
            .build()) {
      HttpRequest metrics =
          HttpRequest.newBuilder(
                  URI.create(
                      "https://%s:%d/metrics"
                          .formatted(TestServer.HOST, server.getNode().apiPort())))
              .header("Authorization", "Bearer " + server.signToken("faa", Scope.values()))
              .build();
      assertThat(client.send(metrics, HttpResponse.BodyHandlers.ofString()).body())
          .contains("skyway_api_refused_submissions_total 1");
    }
  }

  @Test
  void countsRefusedSubmissionsOfBothApis() throws Exception {
    acme.submitPlan(createSubmission(createFlight("acme", "valid", 1)).build());
    assertThatThrownBy(
        () -> acme.submitPlan(createSubmission(createFlight("rival", "forbidden", 1)).build()));

    try (HttpClient client =
        HttpClient.newBuilder()
            .sslContext(
                ApiSecurity.createClientContext(server.getSecurityFiles().getCaCertificate()))
            .build()) {
      String origin = "https://" + TestServer.HOST + ":" + server.getNode().apiPort();
      HttpRequest.Builder request =
          HttpRequest.newBuilder()
              .header("Authorization", "Bearer " + server.signToken("faa", Scope.values()));
      client.send(
          request
              .copy()
              .uri(URI.create(origin + "/v1/plans"))
              .POST(HttpRequest.BodyPublishers.ofString("{}"))
              .build(),
          HttpResponse.BodyHandlers.discarding());

      assertThat(
              client
                  .send(
                      request.uri(URI.create(origin + "/metrics")).build(),
                      HttpResponse.BodyHandlers.ofString())
                  .body())
          .contains("skyway_api_submissions_total 3", "skyway_api_refused_submissions_total 2");
    }
  }

  @Test
  void answersEveryRead() {
    String id =
        authority.submitPlan(createSubmission(createFlight("faa", "patrol", 4)).build()).getId();
    SkywayProto.Verdict excluded =
        acme.submitPlan(createSubmission(createFlight("acme", "a", 1)).build());

    assertThat(excluded.getStatus()).isEqualTo(SkywayProto.Status.STATUS_EXCLUDED);
    assertThat(excluded.getConflict().getCoreList()).containsExactly("redacted");
    assertThat(
            acme.checkPlan(
                    SkywayProto.CheckRequest.newBuilder()
                        .setPlan(PlanEncoder.encodePlan(createFlight("acme", "b", 1)))
                        .build())
                .getVerdict()
                .getConflict())
        .isEqualTo(excluded.getConflict());
    assertThat(acme.getState(SkywayProto.StateRequest.getDefaultInstance()).getExcluded())
        .isEqualTo(1);
    assertThat(acme.listPlans(SkywayProto.ListPlansRequest.getDefaultInstance()).getPlansList())
        .extracting(SkywayProto.ListedPlan::getReference)
        .containsExactly("a");
    assertThat(
            acme.findPlans(
                    SkywayProto.FindPlansRequest.newBuilder()
                        .setOperator("acme")
                        .setReference("a")
                        .setIncludePlan(true)
                        .build())
                .getPlans(0)
                .getPlan())
        .isEqualTo(PlanEncoder.encodePlan(createFlight("acme", "a", 1)));
    assertThat(
            acme.listActivePlans(
                    SkywayProto.ListActivePlansRequest.newBuilder().setArea(AREA).build())
                .getPlansList())
        .isEmpty();
    assertFailure(
        () -> acme.getPlan(SkywayProto.GetPlanRequest.newBuilder().setId(id).build()),
        Status.Code.PERMISSION_DENIED,
        "another operator");
  }

  @Test
  void streamsLargeOccupancyAndReleasesItsMemory() {
    server
        .getReplica()
        .setOccupancy(
            Collections.nCopies(
                1_000_000, new OccupancyEntry(TestServer.CELL, 0, 30_000_000, 1, 4)));

    // The budget holds four such answers.
    for (int index = 0; index < 5; index++) {
      AtomicLong entryCount = new AtomicLong();
      acme.getOccupancy(SkywayProto.OccupancyRequest.newBuilder().setArea(AREA).build())
          .forEachRemaining(message -> entryCount.addAndGet(message.getEntriesCount()));
      assertThat(entryCount).hasValue(1_000_000);
    }
  }

  @Test
  void feedReportsWithdrawal() {
    Iterator<SkywayProto.FeedEvent> feed =
        acme.watchFeed(SkywayProto.FeedRequest.getDefaultInstance());
    assertThat(feed.next().getType()).isEqualTo(SkywayProto.FeedEvent.Type.TYPE_PROGRESS);
    String id = acme.submitPlan(createSubmission(createFlight("acme", "a", 1)).build()).getId();
    authority.submitPlan(createSubmission(createCancellation("faa", PlanId.parseId(id))).build());

    List<SkywayProto.FeedEvent> events =
        Stream.generate(feed::next).filter(SkywayProto.FeedEvent::hasPlan).limit(2).toList();

    assertThat(events.getFirst().getPlan().getVerdict().getId()).isEqualTo(id);
    assertThat(events.getLast().getType()).isEqualTo(SkywayProto.FeedEvent.Type.TYPE_REPLACEMENT);
    assertThat(events.getLast().getReplacedList()).containsExactly(id);
  }

  @Test
  void streamingSubmitBoundsOutstandingPlansAndSurvivesRefusals() throws Exception {
    int planCount = 2 * SubmitStream.MAX_OUTSTANDING_COUNT;
    CompletableFuture<Void> resumption = server.getReplica().pauseResponses();
    ResultCollector results = new ResultCollector();
    StreamObserver<SkywayProto.SubmitRequest> requests =
        SkywayGrpc.newStub(acme.getChannel()).submitPlans(results);
    for (int index = 0; index < planCount; index++) {
      requests.onNext(
          createSubmission(createFlight("acme", "r" + index, 5)).setRequestId(index).build());
    }
    requests.onNext(
        createSubmission(createFlight("bolt", "forbidden", 1)).setRequestId(planCount).build());
    requests.onCompleted();

    while (server.getReplica().getSubmissionCount() < SubmitStream.MAX_OUTSTANDING_COUNT) {
      Thread.sleep(10);
    }
    // A later call on the same connection is answered only after the server has received the plans.
    assertFailure(
        () -> acme.getPlan(SkywayProto.GetPlanRequest.getDefaultInstance()),
        Status.Code.NOT_FOUND,
        "no plan");
    assertThat(server.getReplica().getSubmissionCount())
        .isEqualTo(SubmitStream.MAX_OUTSTANDING_COUNT);
    assertThat(server.waitForResponses(Duration.ofMillis(100))).isFalse();
    resumption.complete(null);
    assertThat(server.waitForResponses(Duration.ofMinutes(1))).isTrue();

    Map<Long, SkywayProto.SubmitResult> resultById = results.completion.get();
    assertThat(resultById.remove((long) planCount).getError().getCode()).isEqualTo("forbidden");
    assertThat(resultById.values())
        .hasSize(planCount)
        .allMatch(SkywayProto.SubmitResult::hasVerdict);
  }

  @Test
  void refusesMissingAndExpiredTokens() throws Exception {
    String expired =
        new TokenSigner(server.getSecurityFiles().getTokenSigningKey())
            .signToken("acme", Set.of(Scope.PLANS), Instant.now().minusSeconds(1));

    for (SkywayGrpc.SkywayBlockingStub stub :
        List.of(SkywayGrpc.newBlockingStub(channel), createStub(expired))) {
      assertFailure(
          () -> stub.submitPlan(createSubmission(createFlight("acme", "a", 1)).build()),
          Status.Code.UNAUTHENTICATED,
          "");
      assertFailure(
          () -> stub.watchFeed(SkywayProto.FeedRequest.getDefaultInstance()).next(),
          Status.Code.UNAUTHENTICATED,
          "");
      ResultCollector results = new ResultCollector();
      SkywayGrpc.newStub(stub.getChannel())
          .submitPlans(results)
          .onNext(createSubmission(createFlight("acme", "a", 1)).build());
      assertThatThrownBy(results.completion::get).hasMessageContaining("UNAUTHENTICATED");
    }
    assertThat(server.getReplica().getSubmissionCount()).isZero();
  }

  @Test
  void refusesInvalidTokensOnEveryMethod(@TempDir Path otherDirectory) throws Exception {
    SecurityFiles otherCluster = new SecurityFiles(otherDirectory);
    TokenKeys.generateKeys(otherCluster);
    Set<Scope> scopes = Set.of(Scope.values());
    String expired =
        new TokenSigner(server.getSecurityFiles().getTokenSigningKey())
            .signToken("acme", scopes, Instant.now().minusSeconds(600));
    String foreign =
        new TokenSigner(otherCluster.getTokenSigningKey())
            .signToken("acme", scopes, Instant.now().plusSeconds(600));

    for (Channel caller :
        List.of(
            channel,
            createStub("nonsense").getChannel(),
            createStub(expired).getChannel(),
            createStub(foreign).getChannel())) {
      for (MethodDescriptor<?, ?> method : SkywayGrpc.getServiceDescriptor().getMethods()) {
        assertFailure(() -> sendEmptyRequest(caller, method), Status.Code.UNAUTHENTICATED, "");
      }
    }
  }

  /** On the wire, a method of any type can be called with one request. */
  private static <Q, R> R sendEmptyRequest(Channel caller, MethodDescriptor<Q, R> method) {
    Q request = method.parseRequest(InputStream.nullInputStream());
    return ClientCalls.blockingServerStreamingCall(caller, method, CallOptions.DEFAULT, request)
        .next();
  }

  @Test
  void refusesInvalidPlans() {
    SkywayProto.Window window = AREA.getWindow();
    Map<String, Consumer<SkywayProto.Plan.Builder>> changeByMessage =
        Map.of(
            "noise_db is -1", plan -> plan.setNoiseDb(-1),
            "units is 0", plan -> plan.setUnits(0),
            "layers is 64", plan -> plan.getReservationsBuilder(0).addLayers(64),
            "cells[1] is \"dallas\"", plan -> plan.getReservationsBuilder(0).addCells("dallas"),
            "needs both start and end", plan -> plan.getReservationsBuilder(0).clearWindow(),
            "seconds of a window's time",
                plan ->
                    plan.getReservationsBuilder(0)
                        .getWindowBuilder()
                        .getEndBuilder()
                        .setSeconds(Long.MAX_VALUE),
            "type is required", plan -> plan.addConstraintsBuilder().setWindow(window),
            "limit is required",
                plan -> plan.addConstraintsBuilder().setWindow(window).getCapacityCapBuilder(),
            "airspace.cell_resolution is 8", plan -> plan.getAirspaceBuilder().setCellResolution(8),
            "unknown field numbers [99]",
                plan ->
                    plan.setUnknownFields(
                        UnknownFieldSet.newBuilder()
                            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
                            .build()));

    changeByMessage.forEach((message, change) -> {
      SkywayProto.SubmitRequest.Builder request = createSubmission(createFlight("acme", "a", 1));
      change.accept(request.getPlanBuilder());
      assertFailure(() -> acme.submitPlan(request.build()), Status.Code.INVALID_ARGUMENT, message);
    });
    assertThat(server.getReplica().getSubmissionCount()).isZero();
  }

  @Test
  void refusesOnlyOversizedPlanOfStream() throws Exception {
    SkywayProto.SubmitRequest large =
        createSubmission(createFlight("acme", "x".repeat(3 << 20), 1)).setRequestId(7).build();
    assertFailure(() -> acme.submitPlan(large), Status.Code.OUT_OF_RANGE, "1 MiB");
    assertFailure(
        () -> acme.withCompression("gzip").submitPlan(large), Status.Code.OUT_OF_RANGE, "1 MiB");
    assertFailure(
        () ->
            acme.submitPlan(
                createSubmission(createFlight("acme", "x".repeat(20 << 20), 1)).build()),
        Status.Code.OUT_OF_RANGE,
        "1 MiB");

    ResultCollector collector = new ResultCollector();
    StreamObserver<SkywayProto.SubmitRequest> requests =
        SkywayGrpc.newStub(acme.getChannel()).submitPlans(collector);
    requests.onNext(large);
    requests.onNext(createSubmission(createFlight("acme", "a", 1)).setRequestId(8).build());
    requests.onCompleted();

    Map<Long, SkywayProto.SubmitResult> resultById = collector.completion.get();
    assertThat(resultById.get(7L).getError().getCode()).isEqualTo("limit_exceeded");
    assertThat(resultById.get(8L).hasVerdict()).isTrue();
  }

  @Test
  void refusesUnknownFieldsOfRequestAndWindow() {
    UnknownFieldSet unknown =
        UnknownFieldSet.newBuilder()
            .addField(99, UnknownFieldSet.Field.newBuilder().addVarint(1).build())
            .build();
    SkywayProto.SubmitRequest.Builder request = createSubmission(createFlight("acme", "a", 1));
    request.getPlanBuilder().getReservationsBuilder(0).getWindowBuilder().setUnknownFields(unknown);

    assertFailure(
        () -> acme.submitPlan(request.build()),
        Status.Code.INVALID_ARGUMENT,
        "window has the unknown");
    assertFailure(
        () ->
            acme.getState(SkywayProto.StateRequest.newBuilder().setUnknownFields(unknown).build()),
        Status.Code.INVALID_ARGUMENT,
        "[99]");
  }

  private SkywayGrpc.SkywayBlockingStub createStub(String token) {
    Metadata headers = new Metadata();
    headers.put(
        Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER), "Bearer " + token);
    return SkywayGrpc.newBlockingStub(channel)
        .withInterceptors(MetadataUtils.newAttachHeadersInterceptor(headers));
  }

  private static SkywayProto.SubmitRequest.Builder createSubmission(Plan plan) {
    return SkywayProto.SubmitRequest.newBuilder().setPlan(PlanEncoder.encodePlan(plan));
  }

  private static void assertFailure(
      ThrowingCallable call, Status.Code expectedCode, String expectedText) {
    StatusRuntimeException failure = catchThrowableOfType(StatusRuntimeException.class, call);
    assertThat(failure.getStatus().getCode()).isEqualTo(expectedCode);
    assertThat(failure.getStatus().getDescription()).contains(expectedText);
    assertThat(failure.getTrailers().get(GrpcErrors.ERROR_CODE_KEY)).isNotEmpty();
  }

  private static final class ResultCollector implements StreamObserver<SkywayProto.SubmitResult> {
    private final Map<Long, SkywayProto.SubmitResult> resultById = new HashMap<>();
    private final CompletableFuture<Map<Long, SkywayProto.SubmitResult>> completion =
        new CompletableFuture<>();

    @Override
    public void onNext(SkywayProto.SubmitResult result) {
      resultById.put(result.getRequestId(), result);
    }

    @Override
    public void onError(Throwable cause) {
      completion.completeExceptionally(cause);
    }

    @Override
    public void onCompleted() {
      completion.complete(resultById);
    }
  }
}
