package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Runs the steps of heavy reads, one at a time for each account, and delays an account in
 * proportion to the work that its steps caused. An idle node delays nobody. Urgent accounts have a
 * thread and shares of their own. It is thread-safe: each account's state belongs to its thread.
 * See journal/read-path.md.
 */
public final class ReadScheduler {
  /** The account of work that the node's write rate bounds. It is never delayed. */
  public static final String NODE_ACCOUNT = "\0node";

  /** The work that one byte of an answer counts as. A full share is thus 100 MB/s at most. */
  private static final long NANOS_PER_BYTE = 10;

  /**
   * An account may work for this many seconds each second, divided by the node's plans per second.
   */
  private static final double FULL_SHARE_PLAN_RATE = 2000;

  /** The feed of all plans at 40,000 a second fits in this share. */
  private static final double MIN_SHARE = 0.2;

  /** More delayed accounts than this divide this many shares. */
  private static final double SHARE_COUNT = 2;

  /** An account saves up its share of this much idle time. */
  private static final long BURST_NANOS = 250_000_000;

  private static final int MAX_QUEUED_STEP_COUNT = 4096;

  private final Lane ordinaryLane;
  private final Lane urgentLane;
  private final LongSupplier clock;
  private final DoubleSupplier getPlanRate;

  /** Runs all accounts on {@code thread}. */
  public ReadScheduler(
      ScheduledExecutorService thread, LongSupplier clock, DoubleSupplier getPlanRate) {
    this(thread, thread, clock, getPlanRate);
  }

  /** Each executor is one thread, and {@code clock} gives their time in nanoseconds. */
  public ReadScheduler(
      ScheduledExecutorService thread,
      ScheduledExecutorService urgentThread,
      LongSupplier clock,
      DoubleSupplier getPlanRate) {
    ordinaryLane = new Lane(thread);
    urgentLane = new Lane(urgentThread);
    this.clock = clock;
    this.getPlanRate = getPlanRate;
  }

  /** Produces a part of an answer, ahead of the account's new requests. */
  public <T> CompletableFuture<T> encodeOutput(
      RequestContext context, Supplier<T> encoder, ToLongFunction<T> getByteCount) {
    return runStep(
        context.account(),
        /* isContinuation= */ true,
        () -> CompletableFuture.completedFuture(encoder.get()),
        output -> NANOS_PER_BYTE * getByteCount.applyAsLong(output));
  }

  /**
   * Starts {@code start} when the account is due. The account pays for that call, for the
   * dependents of the returned future, and for {@code getCostNanos} of work on other threads.
   *
   * @param isContinuation whether the step goes first, so that few requests hold memory at a time
   */
  public <T> CompletableFuture<T> runStep(
      String accountName,
      boolean isContinuation,
      Supplier<CompletableFuture<T>> start,
      ToLongFunction<T> getCostNanos) {
    Step<T> step = new Step<>(start, getCostNanos, new CompletableFuture<>());
    Lane lane = RequestContext.isUrgentAccount(accountName) ? urgentLane : ordinaryLane;
    lane.thread.execute(() -> lane.getAccount(accountName).addStep(step, isContinuation));
    return step.result();
  }

  /** One thread and its accounts. */
  private final class Lane {
    final ScheduledExecutorService thread;
    final Map<String, Account> accountByName = new HashMap<>();

    /** The accounts that were delayed since their queue was last empty. */
    final Set<Account> delayedAccounts = new HashSet<>();

    Lane(ScheduledExecutorService thread) {
      this.thread = thread;
    }

    Account getAccount(String accountName) {
      return accountByName.computeIfAbsent(accountName, name -> new Account(name, this));
    }

    double getShare() {
      return Math.clamp(FULL_SHARE_PLAN_RATE / getPlanRate.getAsDouble(), MIN_SHARE, 1)
          * Math.min(1, SHARE_COUNT / delayedAccounts.size());
    }
  }

  private record Step<T>(
      Supplier<CompletableFuture<T>> start,
      ToLongFunction<T> getCostNanos,
      CompletableFuture<T> result) {}

  private final class Account {
    private final String name;
    private final Lane lane;
    private final ScheduledExecutorService thread;
    private final ArrayDeque<Step<?>> continuations = new ArrayDeque<>();
    private final ArrayDeque<Step<?>> newSteps = new ArrayDeque<>();
    private boolean isBusy;
    private long dueNanos = clock.getAsLong() - BURST_NANOS;

    Account(String name, Lane lane) {
      this.name = name;
      this.lane = lane;
      thread = lane.thread;
      scheduleRemoval();
    }

    void addStep(Step<?> step, boolean isContinuation) {
      if (continuations.size() + newSteps.size() >= MAX_QUEUED_STEP_COUNT) {
        step.result()
            .completeExceptionally(
                new RequestException(
                    ErrorCode.OVERLOADED,
                    "the operator has its limit of %d waiting reads"
                        .formatted(MAX_QUEUED_STEP_COUNT)));
        return;
      }
      (isContinuation ? continuations : newSteps).add(step);
      if (!isBusy) {
        startNextStep();
      }
    }

    private void startNextStep() {
      isBusy = !continuations.isEmpty() || !newSteps.isEmpty();
      long delayNanos = dueNanos - clock.getAsLong();
      if (isBusy && delayNanos > 0 && !name.equals(NODE_ACCOUNT)) {
        lane.delayedAccounts.add(this);
        var _ = thread.schedule(this::startNextStep, delayNanos, TimeUnit.NANOSECONDS);
      } else if (isBusy) {
        startStep((continuations.isEmpty() ? newSteps : continuations).remove());
      } else {
        lane.delayedAccounts.remove(this);
      }
    }

    private <T> void startStep(Step<T> step) {
      long startNanos = clock.getAsLong();
      CompletableFuture<T> outcome = CompletableFuture.allOf().thenCompose(_ -> step.start().get());
      chargeWork(clock.getAsLong() - startNanos);
      var _ =
          outcome.whenCompleteAsync(
              (value, failure) -> {
                long completionNanos = clock.getAsLong();
                if (failure == null) {
                  chargeWork(step.getCostNanos().applyAsLong(value));
                  step.result().complete(value);
                } else {
                  // A query that exceeds a limit has worked until then, and reports no cost.
                  chargeWork((long) (MIN_SHARE * (double) (completionNanos - startNanos)));
                  step.result().completeExceptionally(failure);
                }
                chargeWork(clock.getAsLong() - completionNanos);
                // A dependent may have posted a continuation, which this call must follow.
                thread.execute(this::startNextStep);
              },
              thread);
    }

    private void chargeWork(long workNanos) {
      dueNanos =
          Math.max(dueNanos, clock.getAsLong() - BURST_NANOS)
              + (long) ((double) workNanos / lane.getShare());
    }

    private void scheduleRemoval() {
      var _ =
          thread.schedule(
              () -> {
                if (isBusy || dueNanos > clock.getAsLong() - BURST_NANOS) {
                  scheduleRemoval();
                } else {
                  lane.accountByName.remove(name);
                }
              },
              10,
              TimeUnit.SECONDS);
    }
  }
}
