package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.storage.PeerStores;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Asks the peers of a group for the plans of damaged blocks. A silent peer says nothing about them,
 * so it gives up only when a majority has answered without them. Thread-safe.
 *
 * @param refusalTimeout how long a peer must keep answering without the plans
 * @param sendRequest its result fails both for a silent peer and for one that lacks the range
 * @param waitForRetry pauses between two rounds, and returns false once the replica stops
 */
record PeerPlanFetcher(
    List<String> peers,
    Duration refusalTimeout,
    BiFunction<String, PlanRange, CompletableFuture<byte[]>> sendRequest,
    BooleanSupplier waitForRetry)
    implements PeerStores {

  /** Every running peer answers for this empty range. */
  static final PlanRange PROBE = new PlanRange(Positions.ORIGIN, Positions.ORIGIN, Long.MAX_VALUE);

  private static final int ROUNDS_PER_LOG_LINE = 30;
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);

  @Override
  public boolean fetchPlans(PlanRange range, Predicate<List<DecidedPlan>> accept) {
    Map<String, Long> firstRefusalNanosByPeer = new HashMap<>();
    for (int round = 1; ; round++) {
      Map<String, CompletableFuture<Boolean>> probeByPeer = new HashMap<>();
      peers.forEach(peer -> probeByPeer.put(peer, startProbe(peer)));
      int lackingCount = 1;
      while (pollAnsweredPeer(probeByPeer) instanceof String peer) {
        if (sendRequest.apply(peer, range).exceptionally(_ -> null).join() instanceof byte[] answer
            && accept.test(new BinaryReader(answer).readList(DecidedPlan::readFrom))) {
          return true;
        }
        long nowNanos = System.nanoTime();
        long firstNanos = firstRefusalNanosByPeer.computeIfAbsent(peer, _ -> nowNanos);
        lackingCount += nowNanos - firstNanos >= refusalTimeout.toNanos() ? 1 : 0;
      }
      if (2 * lackingCount > peers.size() + 1) {
        return false;
      }
      if (round % ROUNDS_PER_LOG_LINE == 1) {
        LoggerFactory.getLogger(PeerPlanFetcher.class)
            .warn("waiting for a peer that has the plans of a damaged block, in {}", range);
      }
      if (!waitForRetry.getAsBoolean()) {
        throw new UncheckedIOException(new InterruptedIOException("the replica has stopped"));
      }
    }
  }

  private CompletableFuture<Boolean> startProbe(String peer) {
    return sendRequest
        .apply(peer, PROBE)
        .handle((_, error) -> error == null)
        .completeOnTimeout(false, PROBE_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Removes probes as they finish, and returns the first peer that has answered, or null. */
  private static @Nullable String pollAnsweredPeer(
      Map<String, CompletableFuture<Boolean>> probeByPeer) {
    while (!probeByPeer.isEmpty()) {
      CompletableFuture.anyOf(probeByPeer.values().toArray(CompletableFuture[]::new)).join();
      String peer =
          probeByPeer.entrySet().stream()
              .filter(probe -> probe.getValue().isDone())
              .findFirst()
              .orElseThrow()
              .getKey();
      if (Objects.requireNonNull(probeByPeer.remove(peer)).join()) {
        return peer;
      }
    }
    return null;
  }
}
