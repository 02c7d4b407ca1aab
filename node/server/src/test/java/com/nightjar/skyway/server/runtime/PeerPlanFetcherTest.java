package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.storage.PeerStores.PlanRange;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A peer's name says how it behaves. */
final class PeerPlanFetcherTest {
  private final List<String> askedPeers = new ArrayList<>();
  private final AtomicInteger retryCount = new AtomicInteger();

  @Test
  void asksNoPausedPeerBeforeLiveOne() {
    assertThat(fetchPlans("paused-1", "paused-2", "paused-3", "intact")).isTrue();
    assertThat(askedPeers).containsExactly("intact");
    assertThat(retryCount).hasValue(0);
  }

  @Test
  void waitsUntilStopUnlessMajorityLacksPlans() {
    assertThatThrownBy(() -> fetchPlans("stopped-1", "stopped-2", "stopped-3", "lacking"))
        .isInstanceOf(UncheckedIOException.class);
    assertThat(retryCount).hasValue(100);
  }

  @Test
  void givesUpOnceMajorityLacksPlans() {
    assertThat(fetchPlans("stopped-1", "stopped-2", "lacking-1", "lacking-2")).isFalse();
  }

  private boolean fetchPlans(String... peers) {
    return new PeerPlanFetcher(
            List.of(peers),
            Duration.ZERO,
            this::answerRequest,
            () -> retryCount.incrementAndGet() < 100)
        .fetchPlans(new PlanRange(1, 2, 0), _ -> true);
  }

  private CompletableFuture<byte[]> answerRequest(String peer, PlanRange range) {
    boolean isProbe = range.equals(PeerPlanFetcher.PROBE);
    if (!isProbe) {
      askedPeers.add(peer);
    }
    if (peer.startsWith("paused")) {
      return new CompletableFuture<>();
    }
    if (peer.startsWith("stopped") || (peer.startsWith("lacking") && !isProbe)) {
      return CompletableFuture.failedFuture(new IOException("the connection is closed"));
    }
    BinaryWriter writer = new BinaryWriter(16);
    writer.writeList(List.<DecidedPlan>of(), DecidedPlan::writeTo);
    return CompletableFuture.completedFuture(writer.toByteArray());
  }
}
