package com.nightjar.skyway.client;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpTimeoutException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * The requests to one address. With TLS they share one HTTP/2 connection, which the JDK keeps even
 * when its peer is gone, so {@link HttpTransport} replaces a whole instance after a silence.
 */
final class NodeConnection {
  /** A healthy node queues a burst for up to 8 s. Sending elsewhere meanwhile adds load. */
  private static final Duration MAX_HEALTHY_WAIT = Duration.ofSeconds(10);

  /** The JDK closes a connection after 30 s without a request. */
  private static final long MAX_IDLE_NANOS = Duration.ofSeconds(25).toNanos();

  /** While a request waits longer than this, the node's health is probed at this interval. */
  private static final long PROBE_INTERVAL_NANOS = Duration.ofMillis(300).toNanos();

  /** A node whose probe takes this long may have failed, so the alternatives are probed. */
  private static final long SLOW_PROBE_NANOS = Duration.ofMillis(200).toNanos();

  private static final long SILENCE_NANOS = Duration.ofMillis(500).toNanos();
  private static final long POLL_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** The other nodes to which a request can go. */
  interface Alternatives {
    Alternatives NONE = _ -> false;

    /** Probes them, and returns whether one has answered since that {@link System#nanoTime}. */
    boolean probeForResponse(long sinceNanos);
  }

  private record Probe(long startNanos, CompletableFuture<HttpResponse<Void>> response) {}

  private final URI endpoint;
  private final HttpClient httpClient;
  private @Nullable Probe probe;
  private volatile boolean hasFailedProbe;
  private volatile long lastResponseNanos = System.nanoTime() - 2 * MAX_IDLE_NANOS;

  NodeConnection(URI endpoint, HttpClient httpClient) {
    this.endpoint = endpoint;
    this.httpClient = httpClient;
  }

  /**
   * Gives up a silent or unhealthy node as soon as one of {@code alternatives} answers, which shows
   * that the fault is not the client's. Otherwise it waits {@code attemptTimeout} for such a node,
   * and longer for one that is only slow, but never more than {@code maxWait}.
   */
  <T> HttpResponse<T> sendRequest(
      HttpRequest request,
      HttpResponse.BodyHandler<T> handler,
      Duration attemptTimeout,
      Duration maxWait,
      Alternatives alternatives)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    long timeoutNanos = Math.min(attemptTimeout.toNanos(), maxWait.toNanos());
    if (httpClient.version() == HttpClient.Version.HTTP_2
        && !hasAnsweredSince(startNanos - MAX_IDLE_NANOS)) {
      // Concurrent first requests would each open a connection, so they wait for one probe.
      try {
        awaitResponse(probeHealth(), startNanos, timeoutNanos, timeoutNanos, alternatives);
      } catch (IOException error) {
        throw new UnsentRequestException(error);
      }
    }
    long healthyTimeoutNanos = getLongestWait(attemptTimeout, maxWait).toNanos();
    CompletableFuture<HttpResponse<T>> future = httpClient.sendAsync(request, handler);
    try {
      return awaitResponse(future, startNanos, timeoutNanos, healthyTimeoutNanos, alternatives);
    } finally {
      future.cancel(true);
    }
  }

  /** Returns the time after which {@link #sendRequest} gives up even a healthy node. */
  static Duration getLongestWait(Duration attemptTimeout, Duration maxWait) {
    return Duration.ofNanos(
        Math.min(
            Math.max(MAX_HEALTHY_WAIT.toNanos(), attemptTimeout.toNanos()), maxWait.toNanos()));
  }

  /** Yields the answer of {@code /v1/health}. Concurrent callers share one request. */
  CompletableFuture<HttpResponse<Void>> probeHealth() {
    return refreshProbe().response();
  }

  /** A gateway may not forward the probe, so only a server error counts. */
  static boolean isHealthy(@Nullable HttpResponse<?> probeResponse) {
    return probeResponse != null && probeResponse.statusCode() < 500;
  }

  boolean hasAnsweredSince(long nanos) {
    return lastResponseNanos - nanos > 0;
  }

  /** Closes the connection once its requests have ended. */
  void closeWhenIdle() {
    httpClient.shutdown();
  }

  void closeNow() {
    httpClient.shutdownNow();
  }

  private <T> T awaitResponse(
      CompletableFuture<T> future,
      long startNanos,
      long timeoutNanos,
      long healthyTimeoutNanos,
      Alternatives alternatives)
      throws IOException, InterruptedException {
    long waitNanos = Math.min(PROBE_INTERVAL_NANOS, timeoutNanos / 2);
    while (true) {
      try {
        T response = future.get(waitNanos, TimeUnit.NANOSECONDS);
        lastResponseNanos = System.nanoTime();
        return response;
      } catch (ExecutionException error) {
        throw error.getCause() instanceof IOException cause
            ? cause
            : new IOException(error.getCause());
      } catch (TimeoutException _) {
        long silenceNanos = measureSilenceNanos();
        long nowNanos = System.nanoTime();
        boolean hasFailed = hasFailedProbe || silenceNanos >= SILENCE_NANOS;
        boolean hasAlternative =
            (hasFailed || silenceNanos >= SLOW_PROBE_NANOS)
                && alternatives.probeForResponse(startNanos);
        long elapsedNanos = nowNanos - startNanos;
        long limitNanos =
            hasFailed || !hasAnsweredSince(startNanos) ? timeoutNanos : healthyTimeoutNanos;
        if (hasFailed && hasAlternative) {
          throw new NodeFailureException(
              hasFailedProbe ? "the node is unhealthy" : "the node is silent");
        }
        if (elapsedNanos >= limitNanos) {
          throw new HttpTimeoutException(
              "no answer within " + TimeUnit.NANOSECONDS.toMillis(limitNanos) + " ms");
        }
        waitNanos = Math.min(POLL_INTERVAL_NANOS, limitNanos - elapsedNanos);
      }
    }
  }

  /** Returns for how long the node has answered neither a probe nor any other request. */
  private long measureSilenceNanos() {
    Probe current = refreshProbe();
    long nowNanos = System.nanoTime();
    return current.response().isDone()
        ? 0
        : Math.min(nowNanos - current.startNanos(), nowNanos - lastResponseNanos);
  }

  private synchronized Probe refreshProbe() {
    long nowNanos = System.nanoTime();
    if (probe == null
        || (probe.response().isDone() && nowNanos - probe.startNanos() >= PROBE_INTERVAL_NANOS)) {
      HttpRequest request =
          HttpRequest.newBuilder(endpoint.resolve("/v1/health")).timeout(MAX_HEALTHY_WAIT).build();
      probe =
          new Probe(
              nowNanos,
              httpClient
                  .sendAsync(request, HttpResponse.BodyHandlers.discarding())
                  .whenComplete((response, _) -> {
                    hasFailedProbe = !isHealthy(response);
                    if (response != null) {
                      lastResponseNanos = System.nanoTime();
                    }
                  }));
    }
    return probe;
  }
}
