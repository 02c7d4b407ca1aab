package com.nightjar.skyway.server.read;

import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Runs explanations, certificates and orders, one at a time for each account. They can take
 * minutes, so they have threads of their own, which no feed or plan needs.
 */
public final class AnalysisRunner {
  /** The reads of an analysis are steps of the request's own account, which must stay free. */
  private static final String PURPOSE = "analysis";

  /** A long analysis delays the account's next one by no more than this much work. */
  private static final long MAX_COST_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final ReadScheduler scheduler;
  private final Executor threads;

  public AnalysisRunner(ReadScheduler scheduler, Executor threads) {
    this.scheduler = scheduler;
    this.threads = threads;
  }

  Executor getExecutor() {
    return threads;
  }

  /** Reads the input in the account's turn, unless the request has ended, and then analyzes it. */
  <I, T> CompletableFuture<T> runAnalysis(
      RequestContext context,
      Supplier<CompletableFuture<I>> readInput,
      Function<I, T> analyzeInput) {
    AtomicLong costNanos = new AtomicLong();
    return scheduler.runStep(
        context.getSubaccount(PURPOSE),
        /* isContinuation= */ false,
        () -> {
          context.requireOpen();
          return readInput
              .get()
              .thenApplyAsync(
                  input -> {
                    long startNanos = System.nanoTime();
                    T answer = analyzeInput.apply(input);
                    costNanos.set(System.nanoTime() - startNanos);
                    return answer;
                  },
                  threads);
        },
        _ -> Math.min(costNanos.get(), MAX_COST_NANOS));
  }
}
