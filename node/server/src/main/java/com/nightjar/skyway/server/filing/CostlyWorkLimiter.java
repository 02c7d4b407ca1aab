package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.server.admission.AdmissionGate;
import com.nightjar.skyway.server.admission.RequestCost;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Passes costly plans and dry runs to the deciding threads through a {@link LargePlanQueue}. Urgent
 * ones have queues of their own. It is thread-safe. See journal/charged-work.md.
 */
final class CostlyWorkLimiter {
  /** A plan without a verdict by then waits for another plan or for the links, not for a thread. */
  private static final Duration OPEN_TIMEOUT = Duration.ofMillis(400);

  /** The engine evaluates a plan above the window in slices, between the others. */
  private static final Duration SLICED_OPEN_TIMEOUT = Duration.ofSeconds(4);

  private static final Duration QUEUE_TIMEOUT = Duration.ofSeconds(8);

  private static final class Queues {
    final LargePlanQueue unsliced = new LargePlanQueue(OPEN_TIMEOUT, QUEUE_TIMEOUT);
    final LargePlanQueue sliced = new LargePlanQueue(SLICED_OPEN_TIMEOUT, QUEUE_TIMEOUT);
  }

  private final AdmissionGate admission;
  private final ReplicaCalls replica;
  private final CoreCostPredictor coreCosts = new CoreCostPredictor();
  private final Queues ordinaryQueues = new Queues();
  private final Queues urgentQueues = new Queues();

  CostlyWorkLimiter(AdmissionGate admission, ReplicaCalls replica) {
    this.admission = admission;
    this.replica = replica;
  }

  /** Returns {@code planCost} plus the expected cost of the plan's core. */
  double predictCost(RequestContext context, PlanId id, double planCost) {
    return planCost + coreCosts.predictCost(context.account(), id);
  }

  /** Follows each verdict. A small plan at a full cell of high capacity has a large core. */
  void chargeCore(RequestContext context, PlanId id, Verdict verdict) {
    double cost =
        verdict.conflict() instanceof Conflict conflict
            ? RequestCost.estimateCore(conflict.core().size())
            : 0;
    coreCosts.recordCost(context.account(), id, cost);
    if (cost > 0) {
      admission.chargeCaller(context.caller(), cost, context.isUrgent());
    }
  }

  /** Holds {@code cost} of a window from the start of {@code call} until its work has ended. */
  <T> CompletableFuture<T> runInTurn(
      RequestContext context,
      double cost,
      Supplier<CompletableFuture<T>> call,
      Function<T, CompletableFuture<?>> waitForWork) {
    Queues queues = context.isUrgent() ? urgentQueues : ordinaryQueues;
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<T> result =
        (cost > LargePlanQueue.MAX_OPEN_COST ? queues.sliced : queues.unsliced)
            .waitForTurn(context.account(), cost, end)
            .thenComposeAsync(
                _ -> {
                  context.requireOpen();
                  CompletableFuture<T> started = call.get();
                  replica.flushRequests();
                  return started;
                },
                context.executor());
    var _ = result.thenCompose(waitForWork::apply).whenComplete((_, _) -> end.complete(true));
    return result;
  }
}
