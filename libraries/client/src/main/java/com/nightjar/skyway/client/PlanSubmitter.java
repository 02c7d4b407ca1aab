package com.nightjar.skyway.client;

import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.FlightBatchAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.InFlightLimiter.Permit;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanPriority;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Submits plans within the limit of unfinished submissions, and waits for their verdicts. */
final class PlanSubmitter implements AutoCloseable {
  private static final Duration POLL_DELAY = Duration.ofMillis(100);

  private final ClientConfig config;
  private final ClusterCaller caller;
  private final Session session;
  private final InFlightLimiter limiter;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  PlanSubmitter(ClientConfig config, ClusterCaller caller, Session session) {
    this.config = config;
    this.caller = caller;
    this.session = session;
    limiter = new InFlightLimiter(config.maxInFlightCount(), caller.getLayout());
  }

  SubmitAnswer submitPlan(Plan plan) {
    long deadlineNanos = createDeadlineNanos();
    WriteRoute route = computeRoute(plan);
    return sendPlan(
        plan, route, limiter.acquirePermit(route, isUrgent(plan), deadlineNanos), deadlineNanos);
  }

  CompletableFuture<SubmitAnswer> submitPlanAsync(Plan plan) {
    long deadlineNanos = createDeadlineNanos();
    WriteRoute route;
    try {
      route = computeRoute(plan);
    } catch (RequestException error) {
      return CompletableFuture.failedFuture(error);
    }
    Permit permit = limiter.acquirePermit(route, isUrgent(plan), deadlineNanos);
    try {
      // Only the copy can be cancelled, so the task always runs and releases its permit.
      return callAsync(() -> sendPlan(plan, route, permit, deadlineNanos)).copy();
    } catch (RequestException error) {
      permit.close();
      throw error;
    }
  }

  FlightAnswer submitFlight(Plan flight, Duration maxDelay) {
    long deadlineNanos = createDeadlineNanos();
    WriteRoute route = computeRoute(flight);
    try (Permit _ = limiter.acquirePermit(route, isUrgent(flight), deadlineNanos)) {
      return sendFlight(
          flight, route, maxDelay, new WriteState(/* isPossiblySaved= */ false), deadlineNanos);
    }
  }

  List<CompletableFuture<FlightAnswer>> submitFlights(List<Plan> flights, Duration maxDelay) {
    List<CompletableFuture<FlightAnswer>> outcomes = new ArrayList<>();
    long deadlineNanos = createDeadlineNanos();
    while (outcomes.size() < flights.size()) {
      List<Plan> batch = selectBatch(flights.subList(outcomes.size(), flights.size()));
      try {
        outcomes.addAll(sendBatch(batch, maxDelay, deadlineNanos));
      } catch (RequestException error) {
        batch.forEach(_ -> outcomes.add(CompletableFuture.failedFuture(error)));
      }
      // The number of flights is unlimited, so the timeout restarts while all get a final answer.
      if (outcomes.subList(outcomes.size() - batch.size(), outcomes.size()).stream()
          .noneMatch(PlanSubmitter::hasFailedTransiently)) {
        deadlineNanos = createDeadlineNanos();
      }
    }
    return outcomes;
  }

  private static boolean hasFailedTransiently(CompletableFuture<FlightAnswer> outcome) {
    return outcome.isCompletedExceptionally()
        && outcome.exceptionNow() instanceof RequestException error
        && isTransient(error.getCode());
  }

  private static boolean isTransient(ErrorCode code) {
    return code.getHttpStatus() >= ErrorCode.OVERLOADED.getHttpStatus();
  }

  /** Returns the first flights, as many as one request can take. An invalid one is alone. */
  private List<Plan> selectBatch(List<Plan> flights) {
    Set<String> references = new HashSet<>();
    long byteCount = 0;
    long cellCount = 0;
    for (Plan flight : flights) {
      try {
        PlanId _ = caller.computePlanId(flight);
      } catch (RequestException _) {
        break;
      }
      byteCount += formatBatch(List.of(flight)).length;
      cellCount += FlightBatchAnswer.countCells(flight);
      if (byteCount > PlanValidator.MAX_REQUEST_BYTES
          || cellCount > FlightBatchAnswer.MAX_CELL_COUNT
          || references.size() == FlightBatchAnswer.MAX_FLIGHT_COUNT
          || !references.add(flight.reference())) {
        break;
      }
    }
    return flights.subList(0, Math.max(1, references.size()));
  }

  private static byte[] formatBatch(List<Plan> flights) {
    return ResponseJson.formatResponse(
        Map.of(
            "flights",
            flights.stream()
                .map(flight -> Map.of("plan", PlanWriter.REQUEST.createJsonValue(flight)))
                .toList()));
  }

  private List<CompletableFuture<FlightAnswer>> sendBatch(
      List<Plan> flights, Duration maxDelay, long deadlineNanos) {
    WriteRoute route = caller.findRoute(caller.computePlanId(flights.getFirst()), flights);
    boolean isUrgent = flights.stream().anyMatch(PlanSubmitter::isUrgent);
    try (Permit _ = limiter.acquirePermit(route, isUrgent, deadlineNanos)) {
      WriteState write = new WriteState(/* isPossiblySaved= */ false);
      List<FlightBatchAnswer.Result> results =
          caller
              .sendWrite(
                  route,
                  ApiRequest.createTarget(
                      "/v1/flights/batch", "max_delay_seconds", maxDelay.toSeconds()),
                  formatBatch(flights),
                  write,
                  FlightBatchAnswer.class,
                  deadlineNanos)
              .results();
      List<CompletableFuture<FlightAnswer>> outcomes = new ArrayList<>();
      for (Plan flight : flights) {
        FlightBatchAnswer.Result result = results.get(outcomes.size());
        WriteState flightWrite = new WriteState(write.isPossiblySaved());
        outcomes.add(
            CompletableFuture.supplyAsync(
                () -> finishFlight(flight, result, maxDelay, flightWrite, deadlineNanos),
                Thread::startVirtualThread));
      }
      outcomes.forEach(outcome -> outcome.handle((_, _) -> true).join());
      return outcomes;
    }
  }

  /**
   * Resends a flight alone after a transient failure. {@code write} covers its batch's attempts.
   */
  private FlightAnswer finishFlight(
      Plan flight,
      FlightBatchAnswer.Result result,
      Duration maxDelay,
      WriteState write,
      long deadlineNanos) {
    if (!(result.error() instanceof ErrorAnswer.Detail error)) {
      return acceptFlight(Objects.requireNonNull(result.flight()));
    }
    ErrorCode code =
        Stream.of(ErrorCode.values())
            .filter(candidate -> candidate.getApiName().equals(error.code()))
            .findFirst()
            .orElse(ErrorCode.OUTCOME_UNKNOWN);
    if (code == ErrorCode.OUTCOME_UNKNOWN) {
      write.recordUnknownOutcome();
    }
    WriteRoute route;
    try {
      if (!isTransient(code)) {
        throw new RequestException(code, error.message());
      }
      route = computeRoute(flight);
    } catch (RequestException failure) {
      throw write.resolveFailure(failure);
    }
    return sendFlight(flight, route, maxDelay, write, deadlineNanos);
  }

  private FlightAnswer sendFlight(
      Plan flight, WriteRoute route, Duration maxDelay, WriteState write, long deadlineNanos) {
    return acceptFlight(
        caller.sendWrite(
            route,
            ApiRequest.createTarget("/v1/flights", "max_delay_seconds", maxDelay.toSeconds()),
            ResponseJson.formatResponse(Map.of("plan", PlanWriter.REQUEST.createJsonValue(flight))),
            write,
            FlightAnswer.class,
            deadlineNanos));
  }

  private FlightAnswer acceptFlight(FlightAnswer answer) {
    SubmitAnswer verdict = Objects.requireNonNull(answer.verdict());
    session.acceptToken(verdict.session());
    requireUnreplaced(answer.plan(), verdict);
    return answer;
  }

  SubmitAnswer amendPlan(PlanId id, AmendRequest request) {
    long deadlineNanos = createDeadlineNanos();
    WriteRoute route = caller.findReplacementRoute(id);
    try (Permit _ = limiter.acquirePermit(route, /* isUrgent= */ true, deadlineNanos)) {
      SubmitAnswer answer =
          sendSubmission(
              route,
              "/v1/plans/" + id + "/amend",
              PlanWriter.REQUEST.formatAmendRequest(request),
              deadlineNanos);
      if (answer.replacedBy() instanceof PlanId replacedBy) {
        throw new InactivePlanException(answer.id(), replacedBy, answer.current(), answer);
      }
      return answer;
    }
  }

  PlanAnswer closeArea(Plan closure, Instant asOf, long deadlineNanos) {
    WriteRoute route = computeRoute(closure);
    try (Permit _ = limiter.acquirePermit(route, /* isUrgent= */ true, deadlineNanos)) {
      PlanAnswer answer =
          caller.sendWrite(
              route,
              ApiRequest.createTarget("/v1/closures", "as_of", asOf),
              PlanWriter.REQUEST.formatPlan(closure),
              new WriteState(/* isPossiblySaved= */ false),
              PlanAnswer.class,
              deadlineNanos);
      session.acceptToken(answer.session());
      return answer;
    }
  }

  <T> CompletableFuture<T> callAsync(Supplier<T> call) {
    try {
      return CompletableFuture.supplyAsync(call, executor);
    } catch (RejectedExecutionException _) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "the client is closed");
    }
  }

  @Override
  public void close() {
    executor.close();
  }

  private WriteRoute computeRoute(Plan plan) {
    return caller.findRoute(caller.computePlanId(plan), List.of(plan));
  }

  private long createDeadlineNanos() {
    return System.nanoTime() + config.timeout().toNanos();
  }

  private static boolean isUrgent(Plan plan) {
    long nowNanos = Instant.EPOCH.until(Instant.now(), ChronoUnit.NANOS);
    return PlanPriority.of(plan, nowNanos).isUrgent();
  }

  /** Releases the permit that the caller acquired. */
  private SubmitAnswer sendPlan(Plan plan, WriteRoute route, Permit permit, long deadlineNanos) {
    try (permit) {
      SubmitAnswer answer =
          sendSubmission(route, "/v1/plans", PlanWriter.REQUEST.formatPlan(plan), deadlineNanos);
      requireUnreplaced(plan, answer);
      return answer;
    }
  }

  /** Sends {@code body} to the home shard of {@code route}, and waits for the verdict. */
  private SubmitAnswer sendSubmission(
      WriteRoute route, String path, byte[] body, long deadlineNanos) {
    // The node acknowledges within the attempt's timeout, even if the verdict is late.
    String target =
        ApiRequest.createTarget(path, "wait_ms", config.attemptTimeout().toMillis() / 2);
    Function<WriteState, SubmitAnswer> send =
        write -> caller.sendSteeredWrite(route, target, body, write, deadlineNanos);
    SubmitAnswer answer = send.apply(new WriteState(/* isPossiblySaved= */ false));
    session.acceptToken(answer.session());
    return answer.status() == PlanStatus.PENDING
        ? pollVerdict(answer, send, deadlineNanos)
        : answer;
  }

  /** Only the answer to a submission lists the closures that an emergency crosses. */
  private static SubmitAnswer addCrossedClosures(
      SubmitAnswer verdict, Function<WriteState, SubmitAnswer> resend) {
    try {
      return resend.apply(new WriteState(/* isPossiblySaved= */ true)).closed()
              instanceof List<ClosedArea> closed
          ? verdict.withClosures(closed)
          : verdict;
    } catch (RequestException _) {
      return verdict;
    }
  }

  private static void requireUnreplaced(Plan plan, SubmitAnswer answer) {
    // A bare cancellation keeps its effect when it is replaced.
    if (answer.replacedBy() != null && plan.findEnclosingWindow() != null) {
      throw new InactivePlanException(answer.id(), answer.replacedBy(), answer.current(), answer);
    }
  }

  /** The plan is saved, so a failed read leaves it pending, unless a restore has lost it. */
  private SubmitAnswer pollVerdict(
      SubmitAnswer acknowledgement, Function<WriteState, SubmitAnswer> resend, long deadlineNanos) {
    try {
      while (deadlineNanos - System.nanoTime() > 0) {
        PlanAnswer answer =
            caller.readPlan(acknowledgement.id(), Consistency.DEFAULT, deadlineNanos);
        if (answer.status() != PlanStatus.PENDING) {
          SubmitAnswer verdict =
              new SubmitAnswer(
                  answer.id(),
                  answer.status(),
                  answer.active(),
                  answer.position(),
                  session.getToken(),
                  answer.conflict(),
                  answer.replacedBy(),
                  answer.current(),
                  answer.originalId());
          return Boolean.TRUE.equals(answer.active())
                  && answer.plan() instanceof Plan plan
                  && plan.isEmergency()
              ? addCrossedClosures(verdict, resend)
              : verdict;
        }
        RequestSender.sleepWithJitter(POLL_DELAY);
      }
      return acknowledgement;
    } catch (RequestException error) {
      if (error.getCode() == ErrorCode.HISTORY_LOST) {
        throw error;
      }
      return acknowledgement;
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
      return acknowledgement;
    }
  }
}
