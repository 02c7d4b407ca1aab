package com.nightjar.skyway.server.grpc;

import com.google.protobuf.Message;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.OccupancyAnswer;
import com.nightjar.skyway.api.ReviewRequest;
import com.nightjar.skyway.api.RoutingAnswer;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.admin.QuarantineService;
import com.nightjar.skyway.server.feed.FeedService;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.flight.FlightBatch;
import com.nightjar.skyway.server.flight.FlightService;
import com.nightjar.skyway.server.grpc.v1.SkywayGrpc;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.read.ListingService;
import com.nightjar.skyway.server.read.PageRequest;
import com.nightjar.skyway.server.read.ReadService;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.service.ApiServices;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Converts between gRPC and the services. Its methods run on an event loop and never block. */
final class GrpcService extends SkywayGrpc.SkywayImplBase {
  private static final int OCCUPANCY_MESSAGE_ENTRY_COUNT = 4096;

  private final ApiServices services;
  private final PlanService plans;
  private final ReadService reads;
  private final ListingService listings;
  private final FlightService flights;
  private final QuarantineService quarantine;
  private final RequestDecoder decoder;

  GrpcService(ApiServices services) {
    this.services = services;
    plans = services.plans();
    reads = services.reads();
    listings = services.listings();
    flights = services.flights();
    quarantine = services.quarantine();
    decoder = new RequestDecoder(services.config().layouts().getAirspace());
  }

  @Override
  public void submitPlan(
      SkywayProto.SubmitRequest request, StreamObserver<SkywayProto.Verdict> observer) {
    answerUnary(request, observer, context -> startSubmission(request, context));
  }

  @Override
  public StreamObserver<SkywayProto.SubmitRequest> submitPlans(
      StreamObserver<SkywayProto.SubmitResult> observer) {
    CallStarter starter = new CallStarter(services);
    return new SubmitStream(
        observer,
        starter,
        request ->
            services
                .submissions()
                .recordOutcome(
                    starter.startOperation(request, context -> startSubmission(request, context))));
  }

  @Override
  public void amendPlan(
      SkywayProto.AmendRequest request, StreamObserver<SkywayProto.Verdict> observer) {
    long waitMillis =
        request.hasWaitMs()
            ? Integer.toUnsignedLong(request.getWaitMs())
            : PlanService.DEFAULT_WAIT_MILLIS;
    answerUnary(
        request,
        observer,
        context ->
            services
                .amendments()
                .amendPlan(
                    context,
                    PlanId.parseId(request.getId()),
                    decoder.decodeAmendCall(request),
                    waitMillis,
                    ResponseEncoder::encodeSubmission));
  }

  @Override
  public void checkPlan(
      SkywayProto.CheckRequest request, StreamObserver<SkywayProto.CheckResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            plans
                .getDryRuns()
                .checkPlan(context, decoder.decodePlan(request.getPlan()))
                .thenApply(ResponseEncoder::encodeCheck));
  }

  @Override
  public void getPlan(
      SkywayProto.GetPlanRequest request, StreamObserver<SkywayProto.GetPlanResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            reads
                .getPlan(context, PlanId.parseId(request.getId()))
                .thenApply(ResponseEncoder::encodePlanAnswer));
  }

  @Override
  public void listPlans(
      SkywayProto.ListPlansRequest request, StreamObserver<SkywayProto.PlanPage> observer) {
    answerPage(
        request,
        observer,
        context ->
            listings.listPlans(
                context,
                CommonFields.parsePage(request),
                RequestDecoder.decodeCriteria(request),
                request.getIncludePlan()));
  }

  @Override
  public void findPlans(
      SkywayProto.FindPlansRequest request, StreamObserver<SkywayProto.PlanPage> observer) {
    answerPage(
        request,
        observer,
        context ->
            listings.findPlans(
                context,
                request.getOperator(),
                request.getReference(),
                PageRequest.parsePage(request.getAfter(), PageRequest.MAX_LIMIT),
                request.getIncludePlan()));
  }

  @Override
  public void listActivePlans(
      SkywayProto.ListActivePlansRequest request, StreamObserver<SkywayProto.PlanPage> observer) {
    answerPage(
        request,
        observer,
        context ->
            listings.listActivePlans(
                context,
                decoder.decodeArea(request.getArea()),
                CommonFields.parsePage(request),
                decodeSelection(request)));
  }

  private static AreaSelection decodeSelection(SkywayProto.ListActivePlansRequest request) {
    if (request.getConstraintsOnly() && request.getCellsOnly()) {
      throw RequestException.createInvalid(
          "constraints_only and cells_only are both set, expected at most one");
    }
    if (request.getCellsOnly()) {
      return AreaSelection.CELLS;
    }
    return request.getConstraintsOnly() ? AreaSelection.CONSTRAINTS : AreaSelection.ALL;
  }

  @Override
  public void getOccupancy(
      SkywayProto.OccupancyRequest request,
      StreamObserver<SkywayProto.OccupancyResponse> observer) {
    answerStream(
        request,
        observer,
        context ->
            reads
                .getOccupancy(context, decoder.decodeArea(request.getArea()))
                .thenApply(answer -> createOccupancySource(context, answer)));
  }

  @Override
  public void getState(
      SkywayProto.StateRequest request, StreamObserver<SkywayProto.StateResponse> observer) {
    answerUnary(
        request,
        observer,
        context -> reads.getState(context).thenApply(ResponseEncoder::encodeState));
  }

  @Override
  public void getRouting(
      SkywayProto.RoutingRequest request, StreamObserver<SkywayProto.RoutingResponse> observer) {
    answerUnary(
        request,
        observer,
        _ -> {
          RoutingAnswer answer = reads.routeCells(RequestDecoder.decodeRouting(request));
          return CompletableFuture.completedFuture(
              SkywayProto.RoutingResponse.newBuilder().addAllShards(answer.shards()).build());
        });
  }

  @Override
  public void submitFlight(
      SkywayProto.FlightRequest request, StreamObserver<SkywayProto.FlightResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            (request.hasMaxDelaySeconds()
                    ? flights.submitDelayedFlight(
                        context, decoder.decodeFlight(request), request.getMaxDelaySeconds())
                    : flights.submitFlight(
                        context, decoder.decodeFlight(request), PlanService.DEFAULT_WAIT_MILLIS))
                .thenApply(ResponseEncoder::encodeFlight));
  }

  @Override
  public void submitFlights(
      SkywayProto.FlightBatchRequest request,
      StreamObserver<SkywayProto.FlightBatchResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            new FlightBatch(services, context)
                .submitFlights(
                    FlightBatchCodec.decodeRequests(request, decoder),
                    request.hasMaxDelaySeconds() ? request.getMaxDelaySeconds() : null,
                    PlanService.DEFAULT_WAIT_MILLIS)
                .thenApply(FlightBatchCodec::encodeResponse));
  }

  @Override
  public void convertFlight(
      SkywayProto.FlightRequest request, StreamObserver<SkywayProto.FlightResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            flights
                .convertFlight(context, decoder.decodeFlight(request))
                .thenApply(ResponseEncoder::encodeFlight));
  }

  @Override
  public void findAlternatives(
      SkywayProto.AlternativesRequest request,
      StreamObserver<SkywayProto.AlternativesResponse> observer) {
    long maxDelaySeconds =
        request.hasMaxDelaySeconds()
            ? request.getMaxDelaySeconds()
            : FlightService.DEFAULT_MAX_DELAY_SECONDS;
    answerUnary(
        request,
        observer,
        context ->
            flights
                .findAlternatives(context, decoder.decodePlan(request.getPlan()), maxDelaySeconds)
                .thenApply(ResponseEncoder::encodeAlternatives));
  }

  @Override
  public void getClearance(
      SkywayProto.ClearanceRequest request,
      StreamObserver<SkywayProto.ClearanceResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            flights
                .confirmFlight(context, PlanId.parseId(request.getId()))
                .thenApply(ResponseEncoder::encodeClearance));
  }

  @Override
  public void closeArea(
      SkywayProto.CloseAreaRequest request, StreamObserver<SkywayProto.GetPlanResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            services
                .closures()
                .closeArea(
                    context,
                    decoder.decodePlan(request.getPlan()),
                    request.hasAsOf() ? RequestDecoder.decodeTime(request.getAsOf()) : null)
                .thenApply(ResponseEncoder::encodePlanAnswer));
  }

  @Override
  public void syncZones(
      SkywayProto.ZoneSyncRequest request, StreamObserver<SkywayProto.ZoneSyncResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            services
                .zones()
                .syncZones(context, ZoneSyncCodec.decodeRequest(request))
                .thenApply(ZoneSyncCodec::encodeResponse));
  }

  @Override
  public void getClosure(
      SkywayProto.ClosureRequest request, StreamObserver<SkywayProto.ClosureResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            services
                .closures()
                .getClosure(context, PlanId.parseId(request.getId()))
                .thenApply(answer ->
                    SkywayProto.ClosureResponse.newBuilder()
                        .addAllPlans(PlanEncoder.formatIds(answer.plans()))
                        .build()));
  }

  @Override
  public void reviewPlan(
      SkywayProto.ReviewRequest request, StreamObserver<SkywayProto.ReviewResponse> observer) {
    answerUnary(
        request,
        observer,
        context ->
            quarantine
                .reviewPlan(
                    context,
                    PlanId.parseId(request.getId()),
                    ReviewRequest.of(
                        request.getAction(),
                        request.hasPlan() ? decoder.decodePlan(request.getPlan()) : null))
                .thenApply(ResponseEncoder::encodeReviewAnswer));
  }

  @Override
  public void listAreaHistory(
      SkywayProto.InquiryRequest request, StreamObserver<SkywayProto.PlanPage> observer) {
    answerPage(
        request,
        observer,
        context ->
            listings.listAreaHistory(
                context,
                decoder.decodeArea(request.getArea()),
                CommonFields.parsePage(request),
                request.getHeldOnly()));
  }

  @Override
  public void listQuarantine(
      SkywayProto.QuarantineRequest request, StreamObserver<SkywayProto.PlanPage> observer) {
    answerPage(
        request,
        observer,
        context -> quarantine.listQueue(context, CommonFields.parsePage(request)));
  }

  @Override
  public void watchFeed(
      SkywayProto.FeedRequest request, StreamObserver<SkywayProto.FeedEvent> observer) {
    answerStream(
        request,
        observer,
        context ->
            services
                .feed()
                .openSubscription(context, request.getAfter())
                .thenApply(GrpcService::createFeedSource));
  }

  private CompletableFuture<SkywayProto.Verdict> startSubmission(
      SkywayProto.SubmitRequest request, RequestContext context) {
    long waitMillis =
        request.hasWaitMs()
            ? Integer.toUnsignedLong(request.getWaitMs())
            : PlanService.DEFAULT_WAIT_MILLIS;
    return plans.submitPlan(
        context,
        decoder.decodePlan(request.getPlan()),
        waitMillis,
        ResponseEncoder::encodeSubmission);
  }

  private ResponseSource<SkywayProto.OccupancyResponse> createOccupancySource(
      RequestContext context, OccupancyAnswer answer) {
    Iterator<OccupancyAnswer.Entry> entries = answer.entries().iterator();
    Iterator<ClosedArea> closed = answer.closed().iterator();
    return ResponseSource.create(
        () ->
            services
                .scheduler()
                .encodeOutput(
                    context,
                    () -> {
                      SkywayProto.OccupancyResponse message =
                          ResponseEncoder.encodeOccupancy(
                              entries, closed, OCCUPANCY_MESSAGE_ENTRY_COUNT, answer.appliedSet());
                      return new ResponseSource.Batch<>(
                          List.of(message), !entries.hasNext() && !closed.hasNext());
                    },
                    GrpcService::countBytes),
        services.responseBudget().reserveResponse(context, answer));
  }

  private static ResponseSource<SkywayProto.FeedEvent> createFeedSource(
      FeedService.Subscription subscription) {
    return ResponseSource.create(
        () ->
            subscription.readEvents(
                events ->
                    new ResponseSource.Batch<>(
                        events.stream().map(ResponseEncoder::encodeEvent).toList(), false),
                GrpcService::countBytes),
        subscription::close);
  }

  private static long countBytes(ResponseSource.Batch<? extends Message> batch) {
    return batch.messages().stream().mapToLong(Message::getSerializedSize).sum();
  }

  private void answerPage(
      Message request,
      StreamObserver<SkywayProto.PlanPage> observer,
      Function<RequestContext, CompletableFuture<ListingAnswer>> operation) {
    answerStream(
        request,
        observer,
        context ->
            operation
                .apply(context)
                .thenApply(answer ->
                    ResponseSource.createSingle(
                        () ->
                            services
                                .scheduler()
                                .encodeOutput(
                                    context,
                                    () ->
                                        ResponseEncoder.encodeListing(
                                            answer, listings::formatCursor),
                                    Message::getSerializedSize),
                        services.responseBudget().reserveResponse(context, answer))));
  }

  private <T> void answerUnary(
      Message request,
      StreamObserver<T> observer,
      Function<RequestContext, CompletableFuture<T>> operation) {
    CallStarter starter = new CallStarter(services);
    // With a cancel handler, gRPC drops the answer to a cancelled call instead of raising.
    ((ServerCallStreamObserver<T>) observer).setOnCancelHandler(() -> {});
    CompletableFuture<T> answer = starter.startOperation(request, operation);
    var _ =
        (starter.isSubmission() ? services.submissions().recordOutcome(answer) : answer)
            .handle((message, failure) -> {
              if (failure == null) {
                observer.onNext(message);
                observer.onCompleted();
              } else {
                observer.onError(GrpcErrors.createStatus(failure));
              }
              return true;
            });
  }

  private <T> void answerStream(
      Message request,
      StreamObserver<T> observer,
      Function<RequestContext, CompletableFuture<ResponseSource<T>>> operation) {
    CallStarter starter = new CallStarter(services);
    new ResponseWriter<>(observer, starter.getExecutor(), services.config().idleTimeout())
        .writeResponse(starter.startOperation(request, operation));
  }
}
