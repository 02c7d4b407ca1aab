package com.nightjar.skyway.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class EndpointSelectorTest {
  private static final List<URI> ENDPOINTS =
      IntStream.range(0, 12)
          .mapToObj(index -> URI.create("https://region" + index + ".invalid"))
          .toList();
  private static final URI HOME = ENDPOINTS.getFirst();
  private static final Duration SUSPICION = Duration.ofSeconds(10);

  private final Set<URI> healthyEndpoints = new HashSet<>(ENDPOINTS);
  private long nowNanos;
  private int probeCount;
  private final EndpointSelector selector =
      new EndpointSelector(
          uri -> {
            probeCount++;
            return CompletableFuture.completedFuture(healthyEndpoints.contains(uri));
          },
          () -> nowNanos);

  @Test
  void usesOnlyThePreferredEndpointWithoutFailure() {
    assertThat(countAttempts(100)).startsWith(100);
    assertThat(probeCount).isZero();
  }

  @Test
  void spreadsRequestsOverNeighborsInverselyToTheirLatency() {
    selector.recordFailure(HOME, SUSPICION);
    for (int index = 1; index <= 4; index++) {
      selector.recordResponse(
          ENDPOINTS.get(index), Duration.ofMillis(index == 1 ? 300 : 100).toNanos());
    }

    assertThat(countAttempts(100)).startsWith(0, 10, 30, 30, 30);
    assertThat(probeCount).isEqualTo(6);
  }

  @Test
  void skipsNeighborsThatFailedTogetherWithThePreferredEndpoint() {
    ENDPOINTS.subList(0, 5).forEach(healthyEndpoints::remove);
    selector.recordFailure(HOME, SUSPICION);

    assertThat(countAttempts(100)).startsWith(0, 0, 0, 0, 0, 50, 50);
  }

  @Test
  void returnsOnlyAfterSuspicionAndHealthyProbe() {
    selector.recordFailure(HOME, SUSPICION);
    nowNanos += SUSPICION.toNanos() - 1;
    assertThat(countAttempts(10)).startsWith(0);

    healthyEndpoints.remove(HOME);
    nowNanos += SUSPICION.toNanos();
    assertThat(countAttempts(10)).startsWith(0);

    healthyEndpoints.add(HOME);
    nowNanos += SUSPICION.toNanos();
    assertThat(countAttempts(10)).startsWith(10);
  }

  /** Returns how many of {@code attemptCount} concurrent attempts go to each endpoint. */
  private int[] countAttempts(int attemptCount) {
    int[] counts = new int[ENDPOINTS.size()];
    for (int attempt = 0; attempt < attemptCount; attempt++) {
      counts[ENDPOINTS.indexOf(selector.startAttempt(HOME, ENDPOINTS))]++;
    }
    return counts;
  }
}
