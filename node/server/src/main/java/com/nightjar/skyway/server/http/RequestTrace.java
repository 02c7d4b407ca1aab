package com.nightjar.skyway.server.http;

import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.spi.LoggingEventBuilder;

/** What one request has waited for. Its phases follow each other, on whichever thread. */
final class RequestTrace {
  private final long startNanos = System.nanoTime();
  private final @Nullable String clientRequestId;
  private @Nullable Route route;
  private @Nullable String operator;
  private boolean hasDeadline;
  private long authenticatedNanos = startNanos;
  private long admittedNanos = startNanos;

  RequestTrace(@Nullable String clientRequestId) {
    this.clientRequestId = clientRequestId;
  }

  @Nullable String getClientRequestId() {
    return clientRequestId;
  }

  boolean isAuthenticated() {
    return operator != null;
  }

  /**
   * Returns whether the answer may become a refusal. Writes, monitoring and control keep theirs.
   */
  boolean isRefusable() {
    return route != null && route.requiresAdmission() && !route.isWrite();
  }

  /** Returns whether the answer states the service time, from which clients derive deadlines. */
  boolean reportsServiceTime() {
    return route == Route.GET_CLUSTER
        || route == Route.GET_RECOVERY
        || (hasDeadline && isAuthenticated());
  }

  void recordDeadline() {
    hasDeadline = true;
  }

  boolean isSubmission() {
    return route != null && route.isSubmission();
  }

  @Nullable String getOperator() {
    return operator;
  }

  long getStartNanos() {
    return startNanos;
  }

  long getElapsedNanos() {
    return System.nanoTime() - startNanos;
  }

  void recordAuthentication(Route requestRoute, String requestOperator) {
    route = requestRoute;
    operator = requestOperator;
    authenticatedNanos = System.nanoTime();
  }

  void recordAdmission() {
    admittedNanos = System.nanoTime();
  }

  /** Adds each phase's duration. The phase that the request had reached ends now. */
  LoggingEventBuilder addFields(LoggingEventBuilder event) {
    long nowNanos = System.nanoTime();
    long tokenEndNanos = isAuthenticated() ? authenticatedNanos : nowNanos;
    long admissionEndNanos = admittedNanos != startNanos ? admittedNanos : nowNanos;
    return event
        .addKeyValue("route", route)
        .addKeyValue("operator", operator)
        .addKeyValue("token_ms", TimeUnit.NANOSECONDS.toMillis(tokenEndNanos - startNanos))
        .addKeyValue(
            "admission_ms", TimeUnit.NANOSECONDS.toMillis(admissionEndNanos - tokenEndNanos))
        .addKeyValue("replica_ms", TimeUnit.NANOSECONDS.toMillis(nowNanos - admissionEndNanos));
  }
}
