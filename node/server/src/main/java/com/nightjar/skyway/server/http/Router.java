package com.nightjar.skyway.server.http;

import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.LayoutStep;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Steering;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.server.admission.RequestContent;
import com.nightjar.skyway.server.cluster.Lineage;
import com.nightjar.skyway.server.feed.FeedCursor;
import com.nightjar.skyway.server.limits.BufferBudget;
import com.nightjar.skyway.server.limits.OpenRequests;
import com.nightjar.skyway.server.request.DeadlineService;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.WriteAttempt;
import com.nightjar.skyway.server.security.Caller;
import com.nightjar.skyway.server.service.ApiServices;
import io.micrometer.core.instrument.Counter;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.Channel;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.util.AsciiString;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.BiFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds a request's endpoint and caller, and turns failures into responses. It is thread-safe. */
final class Router {
  private static final AsciiString STEERING_HEADER = AsciiString.cached(Steering.HEADER_NAME);
  private static final AsciiString TIME_HEADER = AsciiString.cached("skyway-time");
  private static final int RECENT_TARGET_COUNT = 256;

  private final ApiServices services;
  private final PrometheusMeterRegistry registry;
  private final Endpoints endpoints;
  private final ConnectionLimit connectionLimit;
  private final RequestLog requestLog;
  private final boolean requiresLocalHost;
  private final ConsoleFiles consoleFiles = new ConsoleFiles();
  private final AtomicReferenceArray<@Nullable Counter> counterByStatus =
      new AtomicReferenceArray<>(600);

  /** Targets of POST requests, by hash. They repeat, as those of other requests rarely do. */
  private final AtomicReferenceArray<@Nullable Target> recentTargets =
      new AtomicReferenceArray<>(RECENT_TARGET_COUNT);

  Router(
      ApiServices services,
      PrometheusMeterRegistry registry,
      ConnectionLimit connectionLimit,
      RequestLog requestLog) {
    this.requestLog = requestLog;
    this.connectionLimit = connectionLimit;
    this.services = services;
    this.registry = registry;
    this.endpoints = new Endpoints(services, registry);
    requiresLocalHost =
        !requiresTokens() && OriginCheck.isLoopbackHost(services.config().listenHost());
  }

  OpenRequests getOpenRequests() {
    return services.openRequests();
  }

  boolean hasDelayedRefusals() {
    return services.admission().hasDelayedRefusals();
  }

  boolean requiresTokens() {
    return services.config().security() != null;
  }

  BufferBudget.Lease createLease() {
    return services.bufferBudget().createLease();
  }

  CompletableFuture<Caller> authenticateCaller(RequestHead head) {
    try {
      return services
          .refusals()
          .authenticateCaller(
              head.getHeader(RequestHeader.AUTHORIZATION),
              parseSession(head),
              findTarget(head) instanceof Target target && target.permitsSuspended());
    } catch (RequestException exception) {
      return CompletableFuture.failedFuture(exception);
    }
  }

  private static long parseSession(RequestHead head) {
    return RequestContext.parseSession(
        "Skyway-Session", head.getHeader(RequestHeader.SKYWAY_SESSION));
  }

  /**
   * What a request has besides its head and body. {@code authentication} is that of the head, if it
   * still applies.
   */
  record Origin(
      Channel channel,
      RequestTrace trace,
      BufferBudget.Lease responseLease,
      @Nullable CompletableFuture<Caller> authentication) {}

  /** Starts a request on the event loop of {@code channel}. The future completes on any thread. */
  CompletableFuture<Response> handleRequest(
      RequestHead head, RequestBody.Bytes body, Origin origin) {
    try {
      if (requiresLocalHost) {
        OriginCheck.requireLocalHost(head);
      }
      Target target = findTarget(head);
      return target != null
          ? authenticateRequest(new Request(head, target, body), origin)
          : serveWithoutRoute(head);
    } catch (RuntimeException exception) {
      if (!origin.trace().isAuthenticated()) {
        recordEarlyRefusal(head, exception);
      }
      return CompletableFuture.failedFuture(exception);
    }
  }

  /** Returns {@code response}, or else the response for {@code failure}, and counts it. */
  Response completeResponse(
      RequestTrace trace, @Nullable Response response, @Nullable Throwable failure) {
    Response result =
        response != null
            ? response
            : Response.createError(Failures.getRequestException(Objects.requireNonNull(failure)));
    Counter counter = counterByStatus.get(result.status());
    if (counter == null) {
      counter =
          Counter.builder("skyway.http.responses")
              .description("HTTP responses, by status code")
              .tag("status", Integer.toString(result.status()))
              .register(registry);
      counterByStatus.set(result.status(), counter);
    }
    counter.increment();
    if (trace.isSubmission()) {
      services.submissions().recordStatus(result.status());
    }
    if (trace.reportsServiceTime()
        && services.deadlines().findServiceMillis() instanceof Long millis) {
      result = result.addHeader(TIME_HEADER, millis.toString());
    }
    String steering = services.replica().getOwnLoad().header();
    return requestLog.recordResponse(
        trace,
        steering.isEmpty() || !trace.isAuthenticated()
            ? result
            : result.addHeader(STEERING_HEADER, steering));
  }

  /**
   * Counts a submission that is refused before its token is checked. A client without a valid token
   * must not be able to raise the alert.
   */
  void recordEarlyRefusal(RequestHead head, Throwable refusal) {
    String path = new QueryStringDecoder(head.target()).rawPath();
    if (findRoute(head.getRouteMethod(), path) instanceof Route route && route.isSubmission()) {
      String header = head.getHeader(RequestHeader.AUTHORIZATION);
      services.submissions().recordEarlyRefusal(services.refusals().verifyToken(header), refusal);
    }
  }

  private static @Nullable Route findRoute(String method, String path) {
    for (Route route : Route.ALL) {
      if (route.getMethod().equals(method) && route.matchesPath(path)) {
        return route;
      }
    }
    return null;
  }

  private @Nullable Target findTarget(RequestHead head) {
    String method = head.getRouteMethod();
    Target target = recentTargets.get(getTargetIndex(head));
    if (target != null
        && target.text().equals(head.target())
        && target.route().getMethod().equals(method)) {
      return target;
    }
    QueryStringDecoder decoder = decodeTarget(head.target());
    Route route = findRoute(method, decoder.path());
    if (route == null) {
      return null;
    }
    target = new Target(head.target(), route, decoder.path(), decoder.parameters());
    if (method.equals(HttpMethod.POST.name())) {
      recentTargets.set(getTargetIndex(head), target);
    }
    return target;
  }

  private CompletableFuture<Response> serveWithoutRoute(RequestHead head) {
    String method = head.getRouteMethod();
    String path = decodeTarget(head.target()).path();
    if (method.equals(HttpMethod.GET.name()) && ConsoleFiles.matchesPath(path)) {
      return CompletableFuture.supplyAsync(
          () -> consoleFiles.createResponse(path),
          services.workers().getExecutor(BufferBudget.TOKENLESS_ACCOUNT));
    }
    return CompletableFuture.completedFuture(refuseUnknownRoute(method, path));
  }

  private static int getTargetIndex(RequestHead head) {
    return Math.floorMod(head.target().hashCode(), RECENT_TARGET_COUNT);
  }

  private CompletableFuture<Response> authenticateRequest(Request request, Origin origin) {
    Channel channel = origin.channel();
    RequestTrace trace = origin.trace();
    RequestHead head = request.head();
    if (request.body().length() > 0) {
      OriginCheck.requireSameOrigin(head);
    }
    if (request.target().route() == Route.GET_HEALTH) {
      return endpoints.getHealth();
    }
    if (request.target().route() == Route.GET_LIVENESS) {
      return Endpoints.getLiveness();
    }
    // A recovering node's code is cold, and it has verified no token yet.
    if (request.target().route().isSubmission()
        && services.replica().getStatus() instanceof NodeStatus status
        && !status.isServing()) {
      throw NodeStatus.createNotServingError(status.detail());
    }
    long session = parseSession(head);
    WriteAttempt write = request.target().route().isWrite() ? startWrite(head, trace) : null;
    CompletableFuture<Caller> authentication =
        origin.authentication() == null ? authenticateCaller(head) : origin.authentication();
    BiFunction<Caller, Request, CompletableFuture<Response>> admitter =
        (caller, authenticated) -> {
          connectionLimit.markAuthenticated(channel);
          trace.recordAuthentication(
              authenticated.target().route(), RequestContext.getAccount(caller));
          requireRetained(authenticated, session);
          return guardRequest(
              authenticated,
              new RequestContext(
                  caller,
                  session,
                  channel.eventLoop(),
                  trace.getStartNanos(),
                  origin.responseLease(),
                  write),
              trace);
        };
    if (authentication.state() == Future.State.SUCCESS) {
      return admitter.apply(authentication.resultNow(), request);
    }
    Request detached = request.detachBody();
    return authentication.thenComposeAsync(
        caller -> admitter.apply(caller, detached), channel.eventLoop());
  }

  private WriteAttempt startWrite(RequestHead head, RequestTrace trace) {
    Long deadlineMillis =
        DeadlineService.parseDeadline(head.getHeader(RequestHeader.SKYWAY_DEADLINE));
    if (deadlineMillis != null) {
      trace.recordDeadline();
    }
    return new WriteAttempt(services.deadlines().createDeadline(deadlineMillis));
  }

  /** Refuses a request whose client has seen more than a restore kept. */
  private void requireRetained(Request request, long session) {
    Lineage lineage = services.config().lineage();
    lineage.requireRetained("Skyway-Session", session);
    Route route = request.target().route();
    // The stubs are read for a backup, from positions that its writer computes.
    if (route != Route.LIST_STUBS && Endpoints.findAfter(request) instanceof String after) {
      FeedCursor.requireRetained(
          lineage,
          after,
          route == Route.GET_FEED || FeedCursor.hasListingSuffix(services.config()));
    }
  }

  private CompletableFuture<Response> guardRequest(
      Request request, RequestContext context, RequestTrace trace) {
    Route route = request.target().route();
    // Monitoring and control concern this node alone, and must work while it recovers.
    if (!route.requiresAdmission() || route.getTemplate().startsWith(LayoutStep.PATH)) {
      return admitRequest(request, context, trace);
    }
    CompletableFuture<Response> response =
        services.refusals().runOperation(context, () -> admitRequest(request, context, trace));
    return trace.isRefusable()
        ? response.thenApply(result -> requireAccess(context.caller(), result))
        : response;
  }

  /** A read may have waited for a session that covers its caller's suspension or revocation. */
  private static Response requireAccess(Caller caller, Response response) {
    try {
      caller.accessCheck().run();
      return response;
    } catch (RequestException exception) {
      if (response.stream() != null) {
        response.stream().close();
      }
      throw exception;
    }
  }

  private CompletableFuture<Response> admitRequest(
      Request request, RequestContext context, RequestTrace trace) {
    int byteCount = request.body().length();
    boolean isInline = byteCount <= ApiServices.MAX_INLINE_REQUEST_BYTES;
    boolean requiresAdmission = request.target().route().requiresAdmission();
    RequestContent content = new JsonContent(request);
    boolean isAdmitted =
        !requiresAdmission || services.admission().tryStartRequest(context.caller(), content);
    Request retained = isInline && isAdmitted ? request : request.detachBody();
    Supplier<CompletableFuture<Response>> call =
        () -> {
          trace.recordAdmission();
          return isInline
              ? startSmallRequest(retained, context)
              : startLargeRequest(retained, context, requiresAdmission ? byteCount : 0);
        };
    return isAdmitted
        ? call.get()
        : services
            .admission()
            .queueRequest(
                context.caller(),
                content,
                context.executor(),
                call,
                refusal -> CompletableFuture.completedFuture(Response.createRefusal(refusal)));
  }

  /** The usual plan gets its urgency from {@code PlanService}, which saves a scan of its body. */
  private CompletableFuture<Response> startSmallRequest(Request request, RequestContext context) {
    RequestContext classified =
        request.target().route() == Route.SUBMIT_PLAN ? context : applyUrgency(request, context);
    return ApiServices.startSmallRequest(
        () -> endpoints.callEndpoint(request, classified),
        () -> startLargeRequest(request.detachBody(), context, 0));
  }

  private CompletableFuture<Response> startLargeRequest(
      Request request, RequestContext context, int chargedByteCount) {
    RequestContext classified = applyUrgency(request, context);
    return services.startLargeRequest(
        classified,
        request.target().route().isSubmission(),
        chargedByteCount,
        () -> endpoints.callEndpoint(request, classified));
  }

  /** Monitoring and control are urgent too. */
  private static RequestContext applyUrgency(Request request, RequestContext context) {
    return context.withUrgency(
        !request.target().route().requiresAdmission() || new JsonContent(request).isUrgent());
  }

  private static QueryStringDecoder decodeTarget(String uri) {
    try {
      QueryStringDecoder target =
          QueryStringDecoder.builder().semicolonIsNormalChar(true).build(uri);
      target.path();
      target.parameters();
      return target;
    } catch (IllegalArgumentException _) {
      throw RequestException.createInvalid(
          "the request target \"%.200s\" has an invalid percent escape", uri);
    }
  }

  private static Response refuseUnknownRoute(String method, String path) {
    String allowedMethods =
        Route.ALL.stream()
            .filter(route -> route.matchesPath(path))
            .map(Route::getMethod)
            .distinct()
            .collect(Collectors.joining(", "));
    if (allowedMethods.isEmpty()) {
      throw new RequestException(
          ErrorCode.NOT_FOUND, "no endpoint has the path \"%.200s\"".formatted(path));
    }
    String message = "the method is %.16s, expected %s".formatted(method, allowedMethods);
    return Response.createJson(
            405, new ErrorAnswer(new ErrorAnswer.Detail("method_not_allowed", message)))
        .addHeader(HttpHeaderNames.ALLOW, allowedMethods);
  }
}
