package com.nightjar.skyway.client;

import java.net.URI;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * Chooses the address of each attempt: the preferred one unless it has failed, and otherwise the
 * least loaded of the nearest that are known to answer. It is thread-safe.
 */
final class EndpointSelector {
  /** With twelve regions, at most five may fail, so one of these answers. */
  private static final int PROBED_NEIGHBOR_COUNT = 6;

  private static final int USED_NEIGHBOR_COUNT = 4;
  private static final long PROBE_INTERVAL_NANOS = Duration.ofSeconds(1).toNanos();

  /** An older answer says nothing about a node's health or load. */
  private static final long MAX_ANSWER_AGE_NANOS = Duration.ofSeconds(2).toNanos();

  private static final double LATENCY_SMOOTHING_FACTOR = 0.2;

  private static final class Endpoint {
    boolean hasFailed;
    boolean isProbing;
    long failureNanos;
    long suspicionNanos;
    long probeNanos;
    long healthyNanos;
    long sampleNanos;
    double latencyNanos;
    int inFlightCount;

    Endpoint(long pastNanos) {
      probeNanos = pastNanos;
      healthyNanos = pastNanos;
      sampleNanos = pastNanos;
    }
  }

  private final Function<URI, CompletableFuture<Boolean>> healthProbe;
  private final LongSupplier nanoClock;
  private final Map<URI, Endpoint> endpointByUri = new HashMap<>();

  /** The future of {@code healthProbe} yields whether the node is healthy, and never fails. */
  EndpointSelector(Function<URI, CompletableFuture<Boolean>> healthProbe, LongSupplier nanoClock) {
    this.healthProbe = healthProbe;
    this.nanoClock = nanoClock;
  }

  /**
   * Returns one of {@code candidates}, which are in order of distance, and counts a request to it
   * until {@link #finishAttempt}.
   */
  synchronized URI startAttempt(URI preferred, List<URI> candidates) {
    URI selected =
        candidates.contains(preferred) && !getEndpoint(preferred).hasFailed
            ? preferred
            : selectNeighbor(candidates);
    getEndpoint(selected).inFlightCount++;
    return selected;
  }

  synchronized void finishAttempt(URI uri) {
    getEndpoint(uri).inFlightCount--;
  }

  synchronized void recordResponse(URI uri, long latencyNanos) {
    Endpoint endpoint = getEndpoint(uri);
    double factor = isRecent(endpoint.sampleNanos) ? LATENCY_SMOOTHING_FACTOR : 1;
    endpoint.latencyNanos += factor * (latencyNanos - endpoint.latencyNanos);
    endpoint.sampleNanos = nanoClock.getAsLong();
    endpoint.hasFailed = false;
  }

  /** Avoids {@code uri} for {@code suspicion}, and then until it passes a health probe. */
  synchronized void recordFailure(URI uri, Duration suspicion) {
    Endpoint endpoint = getEndpoint(uri);
    endpoint.hasFailed = true;
    endpoint.failureNanos = nanoClock.getAsLong();
    endpoint.suspicionNanos = suspicion.toNanos();
  }

  /** Is {@link #recordFailure}, but only if a health probe fails too. */
  synchronized void recordFailureIfUnhealthy(URI uri, Duration suspicion) {
    startProbeIfDue(uri, () -> recordFailure(uri, suspicion));
  }

  /** Probes the nearest {@code candidates}, and returns whether one has answered since the time. */
  synchronized boolean probeForResponse(List<URI> candidates, long sinceNanos) {
    probeNeighbors(candidates);
    return candidates.stream()
        .map(this::getEndpoint)
        .anyMatch(endpoint -> !endpoint.hasFailed && endpoint.healthyNanos - sinceNanos > 0);
  }

  private URI selectNeighbor(List<URI> candidates) {
    probeNeighbors(candidates);
    List<URI> usable = candidates.stream().filter(uri -> !getEndpoint(uri).hasFailed).toList();
    if (usable.isEmpty()) {
      // The oldest failure is first, so a feed tries each address in turn.
      long nowNanos = nanoClock.getAsLong();
      return candidates.stream()
          .min(Comparator.comparingLong(uri -> getEndpoint(uri).failureNanos - nowNanos))
          .orElseThrow();
    }
    List<URI> answering =
        usable.stream()
            .filter(uri -> isRecent(getEndpoint(uri).healthyNanos))
            .limit(USED_NEIGHBOR_COUNT)
            .toList();
    // A node without a recent latency counts as slightly faster than the others, to get a sample.
    double defaultLatencyNanos =
        0.9
            * answering.stream()
                .map(this::getEndpoint)
                .filter(endpoint -> isRecent(endpoint.sampleNanos))
                .mapToDouble(endpoint -> endpoint.latencyNanos)
                .min()
                .orElse(1);
    return answering.stream()
        .min(Comparator.comparingDouble(uri -> estimateLoad(getEndpoint(uri), defaultLatencyNanos)))
        .orElse(usable.getFirst());
  }

  private double estimateLoad(Endpoint endpoint, double defaultLatencyNanos) {
    return (endpoint.inFlightCount + 1)
        * (isRecent(endpoint.sampleNanos) ? endpoint.latencyNanos : defaultLatencyNanos);
  }

  private void probeNeighbors(List<URI> candidates) {
    for (URI uri : candidates.subList(0, Math.min(candidates.size(), PROBED_NEIGHBOR_COUNT + 1))) {
      startProbeIfDue(uri, () -> {});
    }
  }

  private void startProbeIfDue(URI uri, Runnable failureListener) {
    long nowNanos = nanoClock.getAsLong();
    Endpoint endpoint = getEndpoint(uri);
    if (!endpoint.isProbing
        && nowNanos - endpoint.probeNanos >= PROBE_INTERVAL_NANOS
        && !isSuspected(endpoint)) {
      endpoint.isProbing = true;
      endpoint.probeNanos = nowNanos;
      var _ =
          healthProbe
              .apply(uri)
              .thenAccept(isHealthy -> {
                recordProbe(endpoint, isHealthy);
                if (!isHealthy) {
                  failureListener.run();
                }
              });
    }
  }

  private synchronized void recordProbe(Endpoint endpoint, boolean isHealthy) {
    endpoint.isProbing = false;
    if (isHealthy) {
      endpoint.healthyNanos = nanoClock.getAsLong();
      endpoint.hasFailed = isSuspected(endpoint);
    }
  }

  private boolean isSuspected(Endpoint endpoint) {
    return endpoint.hasFailed
        && nanoClock.getAsLong() - endpoint.failureNanos < endpoint.suspicionNanos;
  }

  private boolean isRecent(long nanos) {
    return nanoClock.getAsLong() - nanos < MAX_ANSWER_AGE_NANOS;
  }

  private Endpoint getEndpoint(URI uri) {
    return endpointByUri.computeIfAbsent(
        uri, _ -> new Endpoint(nanoClock.getAsLong() - MAX_ANSWER_AGE_NANOS));
  }
}
