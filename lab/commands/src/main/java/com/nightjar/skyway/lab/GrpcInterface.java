package com.nightjar.skyway.lab;

import com.google.protobuf.ByteString;
import com.google.protobuf.Timestamp;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.bench.features.ServiceInterface;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.FlightCoordinates;
import com.nightjar.skyway.client.Session;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.grpc.PlanEncoder;
import com.nightjar.skyway.server.grpc.v1.SkywayGrpc;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import io.grpc.ChannelCredentials;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.TlsChannelCredentials;
import io.grpc.stub.MetadataUtils;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Calls a node through gRPC. It is in this module because the server's has the generated stubs. */
final class GrpcInterface implements ServiceInterface {
  private static final int MAX_MESSAGE_BYTES = 1 << 26;

  private final Session session;
  private final Duration timeout;
  private final ManagedChannel channel;

  /** Uses the credentials and the timeout of {@code config}. */
  GrpcInterface(Topology.Node node, ClientConfig config, Session session) throws IOException {
    this.session = session;
    timeout = config.timeout();
    ChannelCredentials credentials =
        config.caCertificate() == null
            ? InsecureChannelCredentials.create()
            : TlsChannelCredentials.newBuilder()
                .trustManager(config.caCertificate().toFile())
                .build();
    Metadata headers = new Metadata();
    if (config.tokenSupplier() != null) {
      headers.put(
          Metadata.Key.of("authorization", Metadata.ASCII_STRING_MARSHALLER),
          "Bearer " + config.tokenSupplier().get());
    }
    channel =
        Grpc.newChannelBuilderForAddress(node.host(), node.grpcPort(), credentials)
            .maxInboundMessageSize(MAX_MESSAGE_BYTES)
            .intercept(MetadataUtils.newAttachHeadersInterceptor(headers))
            .build();
  }

  @Override
  public PlanStatus submitPlan(Plan plan) {
    return observeVerdict(
        createStub()
            .submitPlan(
                SkywayProto.SubmitRequest.newBuilder()
                    .setPlan(PlanEncoder.encodePlan(plan))
                    .setSession(session.getToken())
                    .build()));
  }

  @Override
  public PlanStatus checkPlan(Plan plan) {
    return getStatus(
        createStub()
            .checkPlan(
                SkywayProto.CheckRequest.newBuilder()
                    .setPlan(PlanEncoder.encodePlan(plan))
                    .setSession(session.getToken())
                    .build())
            .getVerdict());
  }

  @Override
  public PlanStatus readPlan(PlanId id) {
    return getStatus(
        createStub()
            .getPlan(
                SkywayProto.GetPlanRequest.newBuilder()
                    .setId(id.toString())
                    .setSession(session.getToken())
                    .build())
            .getVerdict());
  }

  @Override
  public int findPlans(String operator, String reference) {
    return createStub()
        .findPlans(
            SkywayProto.FindPlansRequest.newBuilder()
                .setOperator(operator)
                .setReference(reference)
                .setSession(session.getToken())
                .build())
        .getPlansCount();
  }

  @Override
  public int readOccupancy(AreaRequest area) {
    Iterator<SkywayProto.OccupancyResponse> responses =
        createStub()
            .getOccupancy(
                SkywayProto.OccupancyRequest.newBuilder()
                    .setArea(encodeArea(area))
                    .setSession(session.getToken())
                    .build());
    int entryCount = 0;
    while (responses.hasNext()) {
      entryCount += responses.next().getEntriesCount();
    }
    return entryCount;
  }

  @Override
  public int listActivePlans(AreaRequest area) {
    return createStub()
        .listActivePlans(
            SkywayProto.ListActivePlansRequest.newBuilder()
                .setArea(encodeArea(area))
                .setLimit(1000)
                .setSession(session.getToken())
                .build())
        .getPlansCount();
  }

  @Override
  public List<String> listPlans(String after, int limit, boolean includesPlans) {
    return createStub()
        .listPlans(
            SkywayProto.ListPlansRequest.newBuilder()
                .setAfter(after)
                .setLimit(limit)
                .setIncludePlan(includesPlans)
                .setSession(session.getToken())
                .build())
        .getPlansList()
        .stream()
        .map(plan -> plan.getVerdict().getPosition())
        .toList();
  }

  @Override
  public String readFeed(String after, int planCount) {
    FeedReader reader = new FeedReader(planCount);
    SkywayGrpc.newStub(channel)
        .withDeadlineAfter(timeout)
        .watchFeed(
            SkywayProto.FeedRequest.newBuilder()
                .setAfter(after)
                .setSession(session.getToken())
                .build(),
            reader);
    return reader.waitForLastPosition();
  }

  @Override
  public PlanStatus submitRoute(FlightCoordinates route) {
    return observeVerdict(
        createStub()
            .submitFlight(
                SkywayProto.FlightRequest.newBuilder()
                    .setPlan(PlanEncoder.encodePlan(route.plan()))
                    .setCoordinates(route.coordinates().toString())
                    .setStart(
                        Timestamp.newBuilder()
                            .setSeconds(Objects.requireNonNull(route.start()).getEpochSecond()))
                    .setAltitudeM(Objects.requireNonNull(route.altitudeM()))
                    .setSpeedMps(Objects.requireNonNull(route.speedMps()))
                    .setSession(session.getToken())
                    .build())
            .getVerdict());
  }

  @Override
  public long submitFlights(List<Plan> flights, Duration maxDelay) {
    SkywayProto.FlightBatchRequest.Builder request =
        SkywayProto.FlightBatchRequest.newBuilder()
            .setMaxDelaySeconds(maxDelay.toSeconds())
            .setSession(session.getToken());
    flights.forEach(flight -> request.addFlightsBuilder().setPlan(PlanEncoder.encodePlan(flight)));
    return createStub().submitFlights(request.build()).getResultsList().stream()
        .filter(result ->
            result.hasFlight()
                && observeVerdict(result.getFlight().getVerdict()) == PlanStatus.ADMITTED)
        .count();
  }

  @Override
  public PlanStatus shiftFlight(PlanId id, Instant asOf, long shiftSeconds) {
    SkywayProto.AmendRequest.Builder request =
        SkywayProto.AmendRequest.newBuilder()
            .setId(id.toString())
            .setShiftSeconds(shiftSeconds)
            .setSession(session.getToken());
    request.getAsOfBuilder().setSeconds(asOf.getEpochSecond());
    return observeVerdict(createStub().amendPlan(request.build()));
  }

  @Override
  public PlanStatus closeArea(Plan closure) {
    return observeVerdict(
        createStub()
            .closeArea(
                SkywayProto.CloseAreaRequest.newBuilder()
                    .setPlan(PlanEncoder.encodePlan(closure))
                    .setSession(session.getToken())
                    .build())
            .getVerdict());
  }

  @Override
  public Integer syncZones(String operator, String source, String file) {
    return createStub()
        .syncZones(
            SkywayProto.ZoneSyncRequest.newBuilder()
                .setOperator(operator)
                .setSource(source)
                .setZones(ByteString.copyFromUtf8(file))
                .build())
        .getChangesCount();
  }

  @Override
  public long findDelaySeconds(Plan flight, Duration maxDelay) {
    return createStub()
        .findAlternatives(
            SkywayProto.AlternativesRequest.newBuilder()
                .setPlan(PlanEncoder.encodePlan(flight))
                .setMaxDelaySeconds(maxDelay.toSeconds())
                .setSession(session.getToken())
                .build())
        .getDelay()
        .getDelaySeconds();
  }

  @Override
  public int listActiveFlights(String operator, Window window) {
    return createStub()
        .listPlans(
            SkywayProto.ListPlansRequest.newBuilder()
                .setOperator(operator)
                .setActiveOnly(true)
                .setIncludePlan(true)
                .setFlightWindow(PlanEncoder.encodeWindow(window))
                .setLimit(10_000)
                .setSession(session.getToken())
                .build())
        .getPlansCount();
  }

  @Override
  public boolean confirmClearance(PlanId id) {
    return createStub()
        .getClearance(
            SkywayProto.ClearanceRequest.newBuilder()
                .setId(id.toString())
                .setSession(session.getToken())
                .build())
        .getCleared();
  }

  @Override
  public int listAreaHistory(AreaRequest area) {
    return createStub()
        .listAreaHistory(
            SkywayProto.InquiryRequest.newBuilder()
                .setArea(encodeArea(area))
                .setLimit(10_000)
                .setSession(session.getToken())
                .build())
        .getPlansCount();
  }

  @Override
  public List<PlanId> listQuarantineQueue() {
    return createStub()
        .listQuarantine(
            SkywayProto.QuarantineRequest.newBuilder()
                .setLimit(10_000)
                .setSession(session.getToken())
                .build())
        .getPlansList()
        .stream()
        .map(plan -> PlanId.parseId(plan.getVerdict().getId()))
        .toList();
  }

  @Override
  public PlanStatus revisePlan(PlanId id, Plan revision) {
    return observeVerdict(
        createStub()
            .reviewPlan(
                SkywayProto.ReviewRequest.newBuilder()
                    .setId(id.toString())
                    .setAction("revise")
                    .setPlan(PlanEncoder.encodePlan(revision))
                    .setSession(session.getToken())
                    .build())
            .getRevision());
  }

  @Override
  public long readAdmittedCount() {
    return createStub()
        .getState(SkywayProto.StateRequest.newBuilder().setSession(session.getToken()).build())
        .getAdmitted();
  }

  @Override
  public @Nullable String explainPlan(PlanId id) {
    return null;
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private SkywayGrpc.SkywayBlockingStub createStub() {
    return SkywayGrpc.newBlockingStub(channel).withDeadlineAfter(timeout);
  }

  private PlanStatus observeVerdict(SkywayProto.Verdict verdict) {
    session.advanceToken(verdict.getSession());
    return getStatus(verdict);
  }

  private static PlanStatus getStatus(SkywayProto.Verdict verdict) {
    return PlanStatus.valueOf(verdict.getStatus().name().substring("STATUS_".length()));
  }

  private static SkywayProto.Area.Builder encodeArea(AreaRequest area) {
    return SkywayProto.Area.newBuilder()
        .setWindow(PlanEncoder.encodeWindow(area.window()))
        .addAllCells(area.cells().stream().mapToObj(Cells::formatCell).toList());
  }
}
