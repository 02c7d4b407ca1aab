package com.nightjar.skyway.client;

import com.nightjar.skyway.api.AnswerJson;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.PlanWriter;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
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
      FlightAnswer answer =
          caller.sendWrite(
              caller.computePlanId(flight),
              ApiRequest.createTarget("/v1/flights", "max_delay_seconds", maxDelay.toSeconds()),
              AnswerJson.formatAnswer(Map.of("plan", flight)),
              FlightAnswer.class,
              deadlineNanos);
      SubmitAnswer verdict = Objects.requireNonNull(answer.verdict());
      session.advanceToken(verdict.session());
      requireUnreplaced(flight, verdict);
      return answer;
    } finally {
      inFlightPermits.release();
    }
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
    SubmitAnswer answer =
        caller.sendWrite(routingId, target, body, SubmitAnswer.class, deadlineNanos);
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
