package com.nightjar.skyway.client;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Topology;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * How a client reaches a cluster. Start from {@link #of}.
 *
 * @param endpoints API addresses, nearest first. The first that answers sets the home region
 * @param caCertificate the cluster's CA in PEM, or null for the JVM's trust store
 * @param tokenSupplier called for each request, so that it can return a renewed token
 * @param sessionFile where sessions outlive the process, or null to keep them in memory
 * @param timeout the limit for one request with all its retries
 * @param attemptTimeout the time after which a silent node is abandoned for the next
 * @param maxInFlightCount the number of unfinished submissions to one set of shards at which a new
 *     one blocks. Emergencies, amendments and closures are counted separately from other plans
 * @param isDiscoveryEnabled whether the client also uses the other nodes of the topology
 * @param consistency of every read. By default, reads that can clear a flight are {@link
 *     Consistency#LATEST}
 * @param isResending whether the plans were filed before a salvage, and may so enter damaged zones
 */
public record ClientConfig(
    List<URI> endpoints,
    @Nullable Path caCertificate,
    @Nullable Supplier<String> tokenSupplier,
    @Nullable Path sessionFile,
    Duration timeout,
    Duration attemptTimeout,
    int maxInFlightCount,
    boolean isDiscoveryEnabled,
    Consistency consistency,
    boolean isResending) {
  public static final Duration DEFAULT_ATTEMPT_TIMEOUT = Duration.ofSeconds(5);

  /** Raises {@link IllegalArgumentException} for an invalid component. */
  public ClientConfig {
    if (endpoints.isEmpty()) {
      throw new IllegalArgumentException("endpoints is empty, expected at least one address");
    }
    endpoints = endpoints.stream().map(ClientConfig::normalizeEndpoint).toList();
    if (!timeout.isPositive() || !attemptTimeout.isPositive() || maxInFlightCount < 1) {
      throw new IllegalArgumentException(
          "timeout is %s, attemptTimeout is %s and maxInFlightCount is %d, expected positive values"
              .formatted(timeout, attemptTimeout, maxInFlightCount));
    }
  }

  /** Returns the defaults: 30 s for a request, 5 s for an attempt, 256 submissions in flight. */
  public static ClientConfig of(List<URI> endpoints) {
    return new ClientConfig(
        endpoints,
        null,
        null,
        null,
        Duration.ofSeconds(30),
        DEFAULT_ATTEMPT_TIMEOUT,
        256,
        true,
        Consistency.DEFAULT,
        /* isResending= */ false);
  }

  /** Returns the API address of {@code node}. */
  public static URI createEndpoint(Topology.Node node, boolean isSecure) {
    return URI.create(node.formatApiUrl(isSecure));
  }

  public ClientConfig withCaCertificate(@Nullable Path path) {
    return new ClientConfig(
        endpoints,
        path,
        tokenSupplier,
        sessionFile,
        timeout,
        attemptTimeout,
        maxInFlightCount,
        isDiscoveryEnabled,
        consistency,
        isResending);
  }

  public ClientConfig withToken(@Nullable Supplier<String> supplier) {
    return new ClientConfig(
        endpoints,
        caCertificate,
        supplier,
        sessionFile,
        timeout,
        attemptTimeout,
        maxInFlightCount,
        isDiscoveryEnabled,
        consistency,
        isResending);
  }

  public ClientConfig withSessionFile(@Nullable Path path) {
    return new ClientConfig(
        endpoints,
        caCertificate,
        tokenSupplier,
        path,
        timeout,
        attemptTimeout,
        maxInFlightCount,
        isDiscoveryEnabled,
        consistency,
        isResending);
  }

  public ClientConfig withTimeouts(Duration newTimeout, Duration newAttemptTimeout) {
    return new ClientConfig(
        endpoints,
        caCertificate,
        tokenSupplier,
        sessionFile,
        newTimeout,
        newAttemptTimeout,
        maxInFlightCount,
        isDiscoveryEnabled,
        consistency,
        isResending);
  }

  public ClientConfig withMaxInFlightCount(int count) {
    return new ClientConfig(
        endpoints,
        caCertificate,
        tokenSupplier,
        sessionFile,
        timeout,
        attemptTimeout,
        count,
        isDiscoveryEnabled,
        consistency,
        isResending);
  }

  public ClientConfig withDiscovery(boolean isEnabled) {
    return new ClientConfig(
        endpoints,
        caCertificate,
        tokenSupplier,
        sessionFile,
        timeout,
        attemptTimeout,
        maxInFlightCount,
        isEnabled,
        consistency,
        isResending);
  }

  public ClientConfig withConsistency(Consistency newConsistency) {
    return new ClientConfig(
        endpoints,
        caCertificate,
        tokenSupplier,
        sessionFile,
        timeout,
        attemptTimeout,
        maxInFlightCount,
        isDiscoveryEnabled,
        newConsistency,
        isResending);
  }

  public ClientConfig withResending(boolean newIsResending) {
    return new ClientConfig(
        endpoints,
        caCertificate,
        tokenSupplier,
        sessionFile,
        timeout,
        attemptTimeout,
        maxInFlightCount,
        isDiscoveryEnabled,
        consistency,
        newIsResending);
  }

  private static URI normalizeEndpoint(URI endpoint) {
    if (!("http".equals(endpoint.getScheme()) || "https".equals(endpoint.getScheme()))
        || endpoint.getHost() == null
        || endpoint.getPath().length() > 1) {
      throw new IllegalArgumentException(
          "endpoint is \"%s\", expected https://HOST:PORT or http://HOST:PORT".formatted(endpoint));
    }
    return URI.create(endpoint.getScheme() + "://" + endpoint.getRawAuthority());
  }
}
