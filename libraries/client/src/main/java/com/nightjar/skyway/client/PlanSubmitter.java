package com.nightjar.skyway.client;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.ErrorAnswer;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.FlightBatchAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.time.Instant;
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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Submits plans within the limit of unfinished submissions, and waits for their verdicts. */
final class PlanSubmitter implements AutoCloseable {
  private static final Duration POLL_DELAY = Duration.ofMillis(100);

  private final ClientConfig config;
  private final ClusterCaller caller;
  private final Session session;
  private final Semaphore inFlightPermits;
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  PlanSubmitter(ClientConfig config, ClusterCaller caller, Session session) {
    this.config = config;
    this.caller = caller;
    this.session = session;
    inFlightPermits = new Semaphore(config.maxInFlightCount(), true);
  }

  SubmitAnswer submitPlan(Plan plan) {
    return sendPlan(plan, acquirePermit());
  }

  CompletableFuture<SubmitAnswer> submitPlanAsync(Plan plan) {
    long deadlineNanos = acquirePermit();
    try {
      // Only the copy can be cancelled, so the task always runs and releases its permit.
      return callAsync(() -> sendPlan(plan, deadlineNanos)).copy();
    } catch (RequestException error) {
      inFlightPermits.release();
      throw error;
    }
  }

  FlightAnswer submitFlight(Plan flight, Duration maxDelay) {
    long deadlineNanos = acquirePermit();
    try {
      return sendFlight(flight, maxDelay, deadlineNanos);
    } finally {
      inFlightPermits.release();
    }
  }

  List<CompletableFuture<FlightAnswer>> submitFlights(List<Plan> flights, Duration maxDelay) {
    List<CompletableFuture<FlightAnswer>> outcomes = new ArrayList<>();
    while (outcomes.size() < flights.size()) {
      List<Plan> batch = selectBatch(flights.subList(outcomes.size(), flights.size()));
      try {
        outcomes.addAll(sendBatch(batch, maxDelay));
      } catch (RequestException error) {
        batch.forEach(_ -> outcomes.add(CompletableFuture.failedFuture(error)));
      }
    }
    return outcomes;
  }

  /** Returns the first flights, as many as one request can take. An invalid one is alone. */
  private List<Plan> selectBatch(List<Plan> flights) {
    Set<String> references = new HashSet<>();
    long byteCount = 0;
    for (Plan flight : flights) {
      try {
        PlanId _ = caller.computePlanId(flight);
      } catch (RequestException _) {
        break;
      }
      byteCount += formatBatch(List.of(flight)).length;
      if (byteCount > PlanValidator.MAX_REQUEST_BYTES
          || references.size() == FlightBatchAnswer.MAX_FLIGHT_COUNT
          || !references.add(flight.reference())) {
        break;
      }
    }
    return flights.subList(0, Math.max(1, references.size()));
  }

  private static byte[] formatBatch(List<Plan> flights) {
    return ResponseJson.formatResponse(
        Map.of("flights", flights.stream().map(flight -> Map.of("plan", flight)).toList()));
  }

  private List<CompletableFuture<FlightAnswer>> sendBatch(List<Plan> flights, Duration maxDelay) {
    long deadlineNanos = acquirePermit();
    try {
      List<FlightBatchAnswer.Result> results =
          caller
              .sendWrite(
                  caller.computePlanId(flights.getFirst()),
                  ApiRequest.createTarget(
                      "/v1/flights/batch", "max_delay_seconds", maxDelay.toSeconds()),
                  formatBatch(flights),
                  FlightBatchAnswer.class,
                  deadlineNanos)
              .results();
      List<CompletableFuture<FlightAnswer>> outcomes = new ArrayList<>();
      for (Plan flight : flights) {
        FlightBatchAnswer.Result result = results.get(outcomes.size());
        outcomes.add(
            CompletableFuture.supplyAsync(
                () -> finishFlight(flight, result, maxDelay, deadlineNanos),
                Thread::startVirtualThread));
      }
      outcomes.forEach(outcome -> outcome.handle((_, _) -> true).join());
      return outcomes;
    } finally {
      inFlightPermits.release();
    }
  }

  /**
   * Resends a flight alone after a transient failure. An earlier attempt of its batch may have
   * saved it, so a further failure leaves its outcome unknown.
   */
  private FlightAnswer finishFlight(
      Plan flight, FlightBatchAnswer.Result result, Duration maxDelay, long deadlineNanos) {
    if (!(result.error() instanceof ErrorAnswer.Detail error)) {
      return acceptFlight(Objects.requireNonNull(result.flight()));
    }
    for (ErrorCode code : ErrorCode.values()) {
      if (code.getApiName().equals(error.code())
          && code.getHttpStatus() < ErrorCode.OVERLOADED.getHttpStatus()) {
        throw new RequestException(code, error.message());
      }
    }
    try {
      return sendFlight(flight, maxDelay, deadlineNanos);
    } catch (RequestException failure) {
      throw new RequestException(
          ErrorCode.OUTCOME_UNKNOWN,
          "the flight may have been saved; send it again (%s)".formatted(failure.getMessage()));
    }
  }

  private FlightAnswer sendFlight(Plan flight, Duration maxDelay, long deadlineNanos) {
    return acceptFlight(
        caller.sendWrite(
            caller.computePlanId(flight),
            ApiRequest.createTarget("/v1/flights", "max_delay_seconds", maxDelay.toSeconds()),
            ResponseJson.formatResponse(Map.of("plan", flight)),
            FlightAnswer.class,
            deadlineNanos));
  }

  private FlightAnswer acceptFlight(FlightAnswer answer) {
    SubmitAnswer verdict = Objects.requireNonNull(answer.verdict());
    session.advanceToken(verdict.session());
    requireUnreplaced(answer.plan(), verdict);
    return answer;
  }

  SubmitAnswer amendPlan(PlanId id, AmendRequest request) {
    long deadlineNanos = acquirePermit();
    try {
      SubmitAnswer answer =
          sendSubmission(
              id,
              "/v1/plans/" + id + "/amend",
              PlanWriter.DEFAULT.formatAmendRequest(request),
              deadlineNanos);
      if (answer.replacedBy() instanceof PlanId replacedBy) {
        throw new InactivePlanException(answer.id(), replacedBy, answer.current(), answer);
      }
      return answer;
    } finally {
      inFlightPermits.release();
    }
  }

  PlanAnswer closeArea(Plan closure, Instant asOf) {
    long deadlineNanos = acquirePermit();
    try {
      PlanAnswer answer =
          caller.sendWrite(
              caller.computePlanId(closure),
              ApiRequest.createTarget("/v1/closures", "as_of", asOf),
              PlanWriter.DEFAULT.formatPlan(closure),
              PlanAnswer.class,
              deadlineNanos);
      session.advanceToken(answer.session());
      return answer;
    } finally {
      inFlightPermits.release();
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

  /** Returns the time until which the submission waits for its verdict. */
  private long acquirePermit() {
    long deadlineNanos = System.nanoTime() + config.timeout().toNanos();
    try {
      if (!inFlightPermits.tryAcquire(config.timeout().toNanos(), TimeUnit.NANOSECONDS)) {
        throw new RequestException(
            ErrorCode.OVERLOADED,
            "%d submissions are still unfinished after %s; the plan was not sent"
                .formatted(config.maxInFlightCount(), config.timeout()));
      }
      return deadlineNanos;
    } catch (InterruptedException error) {
      throw RequestSender.createInterruption();
    }
  }

  /** Releases the permit that the caller acquired. */
  private SubmitAnswer sendPlan(Plan plan, long deadlineNanos) {
    try {
      SubmitAnswer answer =
          sendSubmission(
              caller.computePlanId(plan),
              "/v1/plans",
              PlanWriter.DEFAULT.formatPlan(plan),
              deadlineNanos);
      requireUnreplaced(plan, answer);
      return answer;
    } finally {
      inFlightPermits.release();
    }
  }

  /** Sends {@code body} to the home shard of {@code routingId}, and waits for the verdict. */
  private SubmitAnswer sendSubmission(
      PlanId routingId, String path, byte[] body, long deadlineNanos) {
    // The node acknowledges within the attempt's timeout, even if the verdict is late.
    String target =
        ApiRequest.createTarget(path, "wait_ms", config.attemptTimeout().toMillis() / 2);
    SubmitAnswer answer = caller.sendSteeredWrite(routingId, target, body, deadlineNanos);
    session.advanceToken(answer.session());
    return answer.status() == PlanStatus.PENDING ? pollVerdict(answer, deadlineNanos) : answer;
  }

  private static void requireUnreplaced(Plan plan, SubmitAnswer answer) {
    // A bare cancellation keeps its effect when it is replaced.
    if (answer.replacedBy() != null && plan.findEnclosingWindow() != null) {
      throw new InactivePlanException(answer.id(), answer.replacedBy(), answer.current(), answer);
    }
  }

  /** The plan is saved, so a failed read leaves it pending, unless a restore has lost it. */
  private SubmitAnswer pollVerdict(SubmitAnswer acknowledgement, long deadlineNanos) {
    try {
      while (deadlineNanos - System.nanoTime() > 0) {
        PlanAnswer answer =
            caller.readPlan(acknowledgement.id(), Consistency.DEFAULT, deadlineNanos);
        if (answer.status() != PlanStatus.PENDING) {
          return new SubmitAnswer(
              answer.id(),
              answer.status(),
              answer.active(),
              answer.position(),
              session.getToken(),
              answer.conflict(),
              answer.replacedBy(),
              answer.current(),
              answer.originalId());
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
