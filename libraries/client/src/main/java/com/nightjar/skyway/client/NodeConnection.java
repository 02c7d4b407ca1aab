package com.nightjar.skyway.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The requests to one address. With TLS they share one HTTP/2 connection, which the JDK keeps even
 * when its peer is gone, so {@link HttpTransport} replaces a whole instance after a silence.
 */
final class NodeConnection {
  /** An overloaded node delays a refusal by up to 8 s. Sending elsewhere meanwhile adds load. */
  private static final Duration MAX_HEALTHY_WAIT = Duration.ofSeconds(10);

  /** The JDK closes a connection after 30 s without a request. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(25).toNanos();

  private final URI endpoint;
  private final HttpClient httpClient;
  private @Nullable CompletableFuture<HttpResponse<Void>> probe;
  private volatile long lastAnswerNanos = System.nanoTime() - 2 * MAX_IDLE_NANOS;

  NodeConnection(URI endpoint, HttpClient httpClient) {
    this.endpoint = endpoint;
    this.httpClient = httpClient;
  }

  /**
   * Waits {@code attemptTimeout} for a node that is silent or unhealthy, and longer for one that is
   * only slow, but never more than {@code maxWait}.
   */
  <T> HttpResponse<T> sendRequest(
      HttpRequest request,
      HttpResponse.BodyHandler<T> handler,
      Duration attemptTimeout,
      Duration maxWait)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long timeoutNanos = Math.min(attemptTimeout.toNanos(), maxWait.toNanos());
    if (httpClient.version() == HttpClient.Version.HTTP_2
        && !hasAnsweredSince(startNanos - MAX_IDLE_NANOS)) {
      openConnection(startNanos + timeoutNanos);
    }
    CompletableFuture<HttpResponse<T>> future = httpClient.sendAsync(request, handler);
    try {
      HttpResponse<T> response = awaitResponse(future, startNanos + timeoutNanos * 4 / 5);
      if (response == null) {
        long waitNanos =
            isHealthy(future, startNanos + timeoutNanos)
                ? Math.clamp(MAX_HEALTHY_WAIT.toNanos(), timeoutNanos, maxWait.toNanos())
                : timeoutNanos;
        response = awaitResponse(future, startNanos + waitNanos);
        if (response == null) {
          throw new HttpTimeoutException(
              "no answer within " + TimeUnit.NANOSECONDS.toMillis(waitNanos) + " ms");
        }
      }
      return response;
    } finally {
      future.cancel(true);
    }
  }

  boolean hasAnsweredSince(long nanos) {
    return lastAnswerNanos - nanos > 0;
  }

  /** Closes the connection once its requests have ended. */
  void closeWhenIdle() {
    httpClient.shutdown();
  }

  void closeNow() {
    httpClient.shutdownNow();
  }

  /** Concurrent first requests would each open a connection, so they wait for one probe. */
  private void openConnection(long deadlineNanos) throws IOException, InterruptedException {
    HttpResponse<Void> response;
    try {
      response = awaitResponse(startProbe(), deadlineNanos);
    } catch (IOException error) {
      throw new UnsentRequestException(error);
    }
    if (response == null) {
      throw new UnsentRequestException(new HttpTimeoutException("no answer to a new connection"));
    }
  }

  /**
   * Returns whether the node reports itself healthy before the deadline and before {@code request}
   * ends.
   */
  private boolean isHealthy(CompletableFuture<?> request, long deadlineNanos)
      throws IOException, InterruptedException {
    CompletableFuture<Boolean> health =
        startProbe()
            .handle((response, _) -> {
              if (response != null) {
                lastAnswerNanos = System.nanoTime();
              }
              return response != null && response.statusCode() == 200;
            });
    return Objects.requireNonNullElse(
        awaitValue(
            health.applyToEither(request.handle((_, _) -> false), Function.identity()),
            deadlineNanos),
        false);
  }

  private synchronized CompletableFuture<HttpResponse<Void>> startProbe() {
    if (probe == null || probe.isDone()) {
      probe =
          httpClient.sendAsync(
              HttpRequest.newBuilder(endpoint.resolve("/v1/health"))
                  .timeout(MAX_HEALTHY_WAIT)
                  .build(),
              HttpResponse.BodyHandlers.discarding());
    }
    return probe;
  }

  private <T> @Nullable HttpResponse<T> awaitResponse(
      CompletableFuture<HttpResponse<T>> future, long deadlineNanos)
      throws IOException, InterruptedException {
    HttpResponse<T> response = awaitValue(future, deadlineNanos);
    if (response != null) {
      lastAnswerNanos = System.nanoTime();
    }
    return response;
  }

  /** Returns null at the deadline. */
  private static <T> @Nullable T awaitValue(CompletableFuture<T> future, long deadlineNanos)
      throws IOException, InterruptedException {
    try {
      return future.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException _) {
      return null;
    } catch (ExecutionException error) {
      throw error.getCause() instanceof IOException cause
          ? cause
          : new IOException(error.getCause());
    }
  }
}
