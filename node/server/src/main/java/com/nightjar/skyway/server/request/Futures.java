package com.nightjar.skyway.server.request;

import java.util.Iterator;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;

/** Loops over asynchronous steps. */
public final class Futures {
  private Futures() {}

  /** Runs {@code step} until it yields false or fails. The stack does not grow with the steps. */
  public static CompletableFuture<Boolean> repeatStep(Supplier<CompletableFuture<Boolean>> step) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    continueLoop(step, end);
    return end;
  }

  /**
   * Visits the elements in turn until {@code visitor} yields false, and returns whether it never
   * did.
   */
  public static <T> CompletableFuture<Boolean> visitAll(
      Iterator<T> elements, Function<T, CompletableFuture<Boolean>> visitor) {
    AtomicBoolean isComplete = new AtomicBoolean();
    return repeatStep(
            () -> {
              isComplete.set(!elements.hasNext());
              return isComplete.get()
                  ? CompletableFuture.completedFuture(false)
                  : visitor.apply(elements.next());
            })
        .thenApply(_ -> isComplete.get());
  }

  private static void continueLoop(
      Supplier<CompletableFuture<Boolean>> step, CompletableFuture<Boolean> end) {
    CompletableFuture<Boolean> outcome = CompletableFuture.completedFuture(true);
    while (outcome.state() == Future.State.SUCCESS && outcome.resultNow()) {
      outcome = outcome.thenCompose(_ -> step.get());
    }
    var _ =
        outcome.whenComplete((continues, failure) -> {
          if (failure != null) {
            end.completeExceptionally(failure);
          } else if (continues) {
            continueLoop(step, end);
          } else {
            end.complete(false);
          }
        });
  }
}
