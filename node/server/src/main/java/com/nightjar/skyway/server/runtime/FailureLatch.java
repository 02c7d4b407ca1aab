package com.nightjar.skyway.server.runtime;

import java.util.concurrent.CompletableFuture;

/**
 * The first fatal error of a node. The state after a broken invariant or a failed write cannot be
 * trusted, so the core threads stop as soon as it is set. Thread-safe.
 */
final class FailureLatch implements Thread.UncaughtExceptionHandler {
  private final CompletableFuture<IllegalStateException> failure = new CompletableFuture<>();

  void reportFailure(String description, Throwable cause) {
    Throwable rootCause = cause;
    while (rootCause.getCause() != null) {
      rootCause = rootCause.getCause();
    }
    failure.complete(new IllegalStateException(description + ": " + rootCause, cause));
  }

  @Override
  public void uncaughtException(Thread thread, Throwable cause) {
    reportFailure("the " + thread.getName() + " thread failed", cause);
  }

  boolean hasFailed() {
    return failure.isDone();
  }

  IllegalStateException waitForFailure() {
    return failure.join();
  }
}
