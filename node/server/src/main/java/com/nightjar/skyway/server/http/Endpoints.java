package com.nightjar.skyway.server.http;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.nightjar.skyway.analysis.explanation.ExplanationJson;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.IdentityAnswer;
import com.nightjar.skyway.api.ListingAnswer;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.ResponseWriter;
import com.nightjar.skyway.api.ReviewRequest;
import com.nightjar.skyway.api.RoutingRequest;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.api.TimeFormat;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.server.closure.ZoneSyncRequest;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.configuration.HistorySelection;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.flight.AmendCall;
import com.nightjar.skyway.server.flight.FlightBatch;
import com.nightjar.skyway.server.flight.FlightRequest;
import com.nightjar.skyway.server.flight.FlightService;
import com.nightjar.skyway.server.read.ListRequest;
import com.nightjar.skyway.server.read.PageRequest;
import com.nightjar.skyway.server.read.ReadService;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.security.Scope;
import com.nightjar.skyway.server.service.ApiServices;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Converts between HTTP and the services, for each {@link Route}. It is thread-safe. */
final class Endpoints {
  private static final String METRICS_TYPE = "text/plain; version=0.0.4; charset=utf-8";
  private static final List<String> CONSISTENCY_NAMES = List.of("local", "latest");
  private static final List<String> STATUS_NAMES =
      Stream.of(Status.values()).map(Status::getApiName).toList();

  private final ApiServices services;
  private final LargeResponses largeResponses;
  private final ApiConfig config;
  private final PrometheusMeterRegistry registry;
  private final PlanReader planReader;

  private final LayoutEndpoints layouts;

  Endpoints(ApiServices services, PrometheusMeterRegistry registry) {
    this.services = services;
    largeResponses = new LargeResponses(services);
    this.config = services.config();
    this.registry = registry;
    planReader = new PlanReader(config.layouts().getAirspace().getConfig());

    layouts = new LayoutEndpoints(services);
  }

  CompletableFuture<Response> callEndpoint(Request request, RequestContext baseContext) {
    RequestContext context =
        applyConsistency(request, baseContext)
            .withResent(request.getChoiceParameter("resent", List.of("true")) != null);
    return switch (request.target().route()) {
      case SUBMIT_PLAN -> submitPlan(request, context);
      case AMEND_PLAN -> amendPlan(request, context);
      case CHECK_PLAN ->
          returnResponse(services.plans().getDryRuns().checkPlan(context, parsePlan(request)));
      case GET_PLAN ->
          services
              .reads()
              .getPlan(context, request.getPlanId())
              .thenApply(answer -> Response.createJson(getHttpStatus(answer.status()), answer));
      case GET_CERTIFICATE ->
          returnResponse(services.analysis().getCertificate(context, request.getPlanId()));
      case GET_PLAN_ORDER ->
          returnResponse(services.analysis().getOrder(context, request.getPlanId()));
      case EXPLAIN_PLAN ->
          services
              .reads()
              .explainPlan(context, request.getPlanId())
              .thenApply(Endpoints::createExplanationResponse);
      case GET_OCCUPANCY ->
          services
              .reads()
              .getOccupancy(context, parseArea(request))
              .thenApply(answer -> largeResponses.createOccupancyResponse(context, answer));
      case LIST_PLANS -> listPlans(request, context);
      case LIST_ACTIVE_PLANS -> listActivePlans(request, context);
      case FIND_ALTERNATIVES -> findAlternatives(request, context);
      case GET_CLEARANCE -> getClearance(request, context);
      case CLOSE_AREA ->
          returnResponse(
              services
                  .closures()
                  .closeArea(context, parsePlan(request), request.getTimeParameter("as_of")));
      case GET_CLOSURE ->
          returnResponse(services.closures().getClosure(context, request.getPlanId()));
      case SYNC_ZONES ->
          returnResponse(
              services
                  .zones()
                  .syncZones(context, request.body().parseJson(ZoneSyncRequest::readRequest)));
      case CHECK_REVISION ->
          returnResponse(
              services
                  .quarantine()
                  .checkRevision(context, request.getPlanId(), parsePlan(request)));
      case REVIEW_PLAN -> reviewPlan(request, context);
      case SUBMIT_FLIGHT -> submitFlight(request, context);
      case SUBMIT_FLIGHTS -> submitFlights(request, context);
      case CONVERT_FLIGHT ->
          returnResponse(services.flights().convertFlight(context, parseFlight(request)));
      case LIST_AREA_HISTORY -> listAreaHistory(request, context);
      case LIST_QUARANTINE ->
          services
              .quarantine()
              .listQueue(context, request.getPage())
              .thenApply(answer -> largeResponses.createListingResponse(context, answer));
      case LIST_STUBS -> listStubs(request, context);
      case GET_FEED -> openFeed(request, context);
      case GET_STATE -> returnResponse(services.reads().getState(context));
      case GET_AIRSPACE -> getAirspace(request, context).thenCompose(Endpoints::returnJson);
      case GET_CONFIGURATION -> getConfiguration(request, context);
      case LIST_VIOLATIONS ->
          services
              .configurations()
              .listViolations(context, parsePlan(request))
              .thenApplyAsync(Endpoints::createSuccess, services.workers().getExecutor(context));
      case GET_ROUTING -> routeCells(request.body().parseJson(RoutingRequest::readRequest));
      case GET_CLUSTER -> layouts.getCluster();
      case GET_LAYOUTS -> layouts.getLayouts(context.caller());
      case GET_LAYOUT_PROGRESS -> layouts.getProgress(context.caller());
      case RUN_LAYOUT_STEP ->
          runControlCall(request, context, copy -> layouts.runStep(context.caller(), copy));
      case GET_CLUSTER_STATUS ->
          services
              .statuses()
              .collectStatuses(request.head().getHeader(RequestHeader.AUTHORIZATION))
              .thenApplyAsync(Endpoints::createSuccess, services.workers().getExecutor(context));
      case GET_USAGE -> layouts.getUsage(context.caller(), request);
      case GET_IDENTITY ->
          returnJson(ResponseJson.formatResponse(describeCaller(context.caller())));
      case GET_GRID -> getGrid(request, context);
      case GET_STATUS -> returnJson(ResponseJson.formatResponse(services.statuses().getStatus()));
      case GET_SUSPENSIONS -> layouts.getSuspensions(context.caller());
      case ADD_SUSPENSION ->
          runControlCall(request, context, copy -> layouts.addSuspension(context.caller(), copy));
      case GET_RECOVERY ->
          returnJson(ResponseJson.formatResponse(services.recovery().getRecovery()));
      case SUBMIT_STATEMENT ->
          runControlCall(request, context, copy -> submitStatement(copy, context));
      case GET_HEALTH -> getHealth();
      case GET_LIVENESS -> getLiveness();
      case GET_METRICS ->
          CompletableFuture.supplyAsync(
              this::scrapeMetrics, services.workers().getExecutor(context));
    };
  }

  private CompletableFuture<Response> getConfiguration(Request request, RequestContext context) {
    HistorySelection selection =
        new HistorySelection(
            request.getParameter("after_version") == null
                ? null
                : request.getLongParameter("after_version", 0),
            request.getChoiceParameter("cells", List.of("false")) == null);
    return services
        .configurations()
        .getConfiguration(context, selection)
        .thenApplyAsync(Endpoints::createSuccess, services.workers().getExecutor(context));
  }

  /** A node that cannot continue exits by itself, so any answer shows that it needs no restart. */
  static CompletableFuture<Response> getLiveness() {
    return CompletableFuture.completedFuture(createSuccess(Map.of("status", "alive")));
  }

  CompletableFuture<Response> getHealth() {
    NodeStatus status = services.replica().getStatus();
    String problem =
        status.isHealthy()
            ? "it is reading the requests that arrived during its pause"
            : status.healthProblem();
    return CompletableFuture.completedFuture(
        status.isHealthy() && !services.deadlines().isDrainingExpiredInput()
            ? createSuccess(Map.of("status", "serving"))
            : Response.createError(
                new RequestException(
                    ErrorCode.UNAVAILABLE, "the node does not serve: " + problem)));
  }

  private CompletableFuture<Response> submitPlan(Request request, RequestContext context) {
    long waitMillis = request.getLongParameter("wait_ms", PlanService.DEFAULT_WAIT_MILLIS);
    return services
        .plans()
        .submitPlan(context, parsePlan(request), waitMillis, Endpoints::createVerdictResponse);
  }

  private CompletableFuture<Response> amendPlan(Request request, RequestContext context) {
    return services
        .amendments()
        .amendPlan(
            context,
            request.getPlanId(),
            request.body().parseJson(input -> AmendCall.readCall(input, planReader)),
            request.getLongParameter("wait_ms", PlanService.DEFAULT_WAIT_MILLIS),
            Endpoints::createVerdictResponse);
  }

  private static Response createVerdictResponse(SubmitAnswer answer) {
    return Response.createFormattedJson(
        getHttpStatus(answer.status()), ResponseWriter.formatSubmitAnswer(answer));
  }

  private CompletableFuture<Response> listStubs(Request request, RequestContext context) {
    return services
        .listings()
        .listStubs(context, request.getPage().after())
        .thenApply(Endpoints::createSuccess);
  }

  private Response scrapeMetrics() {
    return Response.createComplete(
        200, METRICS_TYPE, registry.scrape().getBytes(StandardCharsets.UTF_8));
  }

  private CompletableFuture<Response> routeCells(RoutingRequest request) {
    return returnJson(ResponseJson.formatResponse(services.reads().routeCells(request)));
  }

  private CompletableFuture<Response> reviewPlan(Request request, RequestContext context) {
    ReviewRequest review =
        request.body().parseJson(input -> ReviewRequest.readRequest(input, planReader));
    return services
        .quarantine()
        .reviewPlan(context, request.getPlanId(), review)
        .thenApply(Endpoints::createSuccess);
  }

  private static @Nullable Long findMaxDelay(Request request) {
    if (request.getParameter("max_delay_seconds") == null) {
      return null;
    }
    if (request.getParameter("wait_ms") != null) {
      throw RequestException.createInvalid("expected wait_ms or max_delay_seconds, not both");
    }
    return request.getLongParameter("max_delay_seconds", 0);
  }

  private CompletableFuture<Response> submitFlights(Request request, RequestContext context) {
    return returnResponse(
        new FlightBatch(services, context)
            .submitFlights(
                request.body().parseJson(input -> FlightBatch.readRequests(input, planReader)),
                findMaxDelay(request),
                request.getLongParameter("wait_ms", PlanService.DEFAULT_WAIT_MILLIS)));
  }

  private CompletableFuture<Response> submitFlight(Request request, RequestContext context) {
    FlightService flights = services.flights();
    CompletableFuture<FlightAnswer> filing =
        findMaxDelay(request) instanceof Long maxDelaySeconds
            ? flights.submitDelayedFlight(context, parseFlight(request), maxDelaySeconds)
            : flights.submitFlight(
                context,
                parseFlight(request),
                request.getLongParameter("wait_ms", PlanService.DEFAULT_WAIT_MILLIS));
    return filing.thenApply(answer ->
        Response.createJson(
            getHttpStatus(Objects.requireNonNull(answer.verdict()).status()), answer));
  }

  private FlightRequest parseFlight(Request request) {
    return request.body().parseJson(input -> FlightRequest.readRequest(input, planReader));
  }

  private CompletableFuture<Response> listAreaHistory(Request request, RequestContext context) {
    boolean requiresHeld = request.getChoiceParameter("held", List.of("true")) != null;
    return services
        .listings()
        .listAreaHistory(context, parseArea(request), request.getPage(), requiresHeld)
        .thenApply(answer -> largeResponses.createListingResponse(context, answer));
  }

  /** Such a call takes effect without a plan, so no later check would apply a revocation. */
  private CompletableFuture<Response> runControlCall(
      Request request,
      RequestContext context,
      Function<Request, CompletableFuture<Response>> call) {
    Request detached = request.detachBody();
    CompletableFuture<?> confirmation =
        services.statuses().confirmToken(request.head().getHeader(RequestHeader.AUTHORIZATION));
    return confirmation.isDone()
        ? confirmation.thenCompose(_ -> call.apply(detached))
        : confirmation.thenComposeAsync(_ -> call.apply(detached), context.executor());
  }

  private CompletableFuture<Response> submitStatement(Request request, RequestContext context) {
    RecoveryStatement statement = request.body().parseJson(RecoveryStatement::readStatement);
    return CompletableFuture.completedFuture(
        Response.createJson(202, services.recovery().submitStatement(context.caller(), statement)));
  }

  private CompletableFuture<byte[]> getAirspace(Request request, RequestContext context) {
    Long timeNanos = request.getTimeParameter("time");
    if (request.getParameter("version") == null) {
      return services.configurations().formatAirspaceAt(context, timeNanos);
    }
    if (timeNanos != null) {
      throw RequestException.createInvalid("expected only one of version and time");
    }
    return services
        .configurations()
        .formatAirspace(context, request.getLongParameter("version", 0));
  }

  private CompletableFuture<Response> getGrid(Request request, RequestContext context) {
    String center = Objects.requireNonNullElse(request.getParameter("center"), "");
    long ringCount = request.getLongParameter("rings", 0);
    return CompletableFuture.supplyAsync(
        () ->
            largeResponses.createGridResponse(
                context, services.configurations().createGrid(center, ringCount)),
        services.workers().getExecutor(context));
  }

  private CompletableFuture<Response> listPlans(Request request, RequestContext context) {
    return readListing(request, context)
        .thenApply(answer -> largeResponses.createListingResponse(context, answer));
  }

  private CompletableFuture<ListingAnswer> readListing(Request request, RequestContext context) {
    boolean includesPlan = request.getChoiceParameter("include", List.of("plan")) != null;
    String operator = request.getParameter("operator");
    String reference = request.getParameter("reference");

    if (reference == null) {
      return services
          .listings()
          .listPlans(context, request.getPage(), parseCriteria(request), includesPlan);
    }
    if (operator == null
        || reference == null
        || !parseCriteria(request)
            .equals(new ListRequest(operator, null, false, null, null, null))) {
      throw RequestException.createInvalid(
          "the query parameters are %s, expected operator and reference together and without another filter",
          request.target().parameters().keySet());
    }
    PageRequest page =
        PageRequest.parsePage(
            request.getParameter("after"),
            request.getLongParameter("limit", PageRequest.MAX_LIMIT));
    return services.listings().findPlans(context, operator, reference, page, includesPlan);
  }

  private static ListRequest parseCriteria(Request request) {
    String status = request.getChoiceParameter("status", STATUS_NAMES);
    Long startNanos = request.getTimeParameter("start");
    Long endNanos = request.getTimeParameter("end");
    if ((startNanos == null) != (endNanos == null)) {
      throw RequestException.createInvalid(
          "the query has only one of start and end, expected both");
    }
    return new ListRequest(
        request.getParameter("operator"),
        status == null ? null : Status.valueOf(status.toUpperCase(Locale.ROOT)),
        request.getChoiceParameter("active", List.of("true")) != null,
        startNanos == null || endNanos == null ? null : new Window(startNanos, endNanos),
        request.getTimeParameter("filed_from"),
        request.getTimeParameter("filed_to"),
        request.getChoiceParameter("changes", List.of("true")) != null,
        Objects.requireNonNullElse(request.getParameter("reference_prefix"), ""));
  }

  /** A reconnecting EventSource repeats its first URL, so a feed's header is the later position. */
  static @Nullable String findAfter(Request request) {
    String lastEventId =
        request.target().route() == Route.GET_FEED
            ? request.head().getHeader(RequestHeader.LAST_EVENT_ID)
            : null;
    return lastEventId != null ? lastEventId : request.getParameter("after");
  }

  private CompletableFuture<Response> openFeed(Request request, RequestContext context) {
    return services
        .feed()
        .openSubscription(context, findAfter(request))
        .thenApply(subscription ->
            Response.createStreamed(
                    HttpHeaderValues.TEXT_EVENT_STREAM, new EventStream(subscription))
                .addHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE)
                // nginx would hold events back until its buffer is full.
                .addHeader("x-accel-buffering", "no"));
  }

  private AreaRequest parseArea(Request request) {
    return request
        .body()
        .parseJson(input ->
            AreaRequest.readArea(
                input, TimeFormat.RFC_3339, config.layouts().getAirspace().getCellResolution()));
  }

  private CompletableFuture<Response> listActivePlans(Request request, RequestContext context) {
    String kind = request.getChoiceParameter("kind", List.of("cells", "constraints"));
    return services
        .listings()
        .listActivePlans(
            context,
            parseArea(request),
            request.getPage(),
            kind == null ? AreaSelection.ALL : AreaSelection.valueOf(kind.toUpperCase(Locale.ROOT)))
        .thenApply(answer -> largeResponses.createListingResponse(context, answer));
  }

  private Plan parsePlan(Request request) {
    return request.body().parseJson(planReader::readPlan);
  }

  private static RequestContext applyConsistency(Request request, RequestContext context) {
    String consistency = request.getChoiceParameter("consistency", CONSISTENCY_NAMES);
    return consistency == null
        ? context
        : context.withConsistency(Consistency.valueOf(consistency.toUpperCase(Locale.ROOT)));
  }

  private static Response createExplanationResponse(ReadService.ExplainedPlan explained) {
    ObjectNode json = ExplanationJson.createJson(explained.explanation());
    if (explained.explanation().status() == Status.ADMITTED) {
      json.put("active", explained.replacedBy() == null);
    }
    if (explained.replacedBy() != null) {
      json.putPOJO("replaced_by", explained.replacedBy());
    }
    return createSuccess(json.putPOJO("applied_set", explained.appliedSet()));
  }

  private CompletableFuture<Response> getClearance(Request request, RequestContext context) {
    return services
        .flights()
        .confirmFlight(context, request.getPlanId())
        .thenApply(answer ->
            largeResponses
                .createClearanceResponse(context, answer)
                .addHeader(HttpHeaderNames.CACHE_CONTROL, HttpHeaderValues.NO_STORE));
  }

  private CompletableFuture<Response> findAlternatives(Request request, RequestContext context) {
    return returnResponse(
        services
            .flights()
            .findAlternatives(
                context,
                parsePlan(request),
                request.getLongParameter(
                    "max_delay_seconds", FlightService.DEFAULT_MAX_DELAY_SECONDS)));
  }

  private static CompletableFuture<Response> returnResponse(CompletableFuture<?> answer) {
    return answer.thenApply(Endpoints::createSuccess);
  }

  private static int getHttpStatus(PlanStatus status) {
    return status == PlanStatus.PENDING ? 202 : 200;
  }

  private static Response createSuccess(Object answer) {
    return Response.createJson(200, answer);
  }

  private static CompletableFuture<Response> returnJson(byte[] json) {
    return CompletableFuture.completedFuture(
        Response.createComplete(200, HttpHeaderValues.APPLICATION_JSON, json));
  }

  private static IdentityAnswer describeCaller(Caller caller) {
    return new IdentityAnswer(
        caller.operator(), caller.scopes().stream().map(Scope::getApiName).sorted().toList());
  }
}
