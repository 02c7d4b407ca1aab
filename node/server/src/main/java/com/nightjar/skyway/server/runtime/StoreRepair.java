package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.ReplicaConfig;
import com.nightjar.skyway.server.transport.LayoutDocument;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.storage.BlockScrubber;
import com.nightjar.skyway.storage.CorruptDataException;
import com.nightjar.skyway.storage.DiskPlanStore;
import com.nightjar.skyway.storage.PeerStores;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Scrubs a replica's stores, and exchanges the plans of damaged blocks with its group. Thread-safe.
 */
final class StoreRepair {
  /** Covers a checkpoint of the peers, which serve only durable plans. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** With one step a second, a pass over a year of plans takes two days. */
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

  private static final Duration PASS_INTERVAL = Duration.ofSeconds(20);

  private record Request(
      UUID layoutId, String nodeName, int partition, PeerStores.PlanRange range) {}

  private final String nodeName;
  private final List<String> peers;
  private final PeerListener listener;
  private final String listenHost;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Thread scrubThread =
      Thread.ofPlatform().name("scrub").daemon().unstarted(this::scrubStores);
  private volatile Layout layout;
  private volatile Map<Integer, DiskPlanStore> storesByPartition = Map.of();
  private boolean isLoading = true;
  private @Nullable PeerListener loadListener;

  StoreRepair(Layout layout, ReplicaConfig config, PeerListener listener, String listenHost) {
    this.listenHost = listenHost;
    this.layout = layout;
    this.listener = listener;
    List<Topology.Node> nodes = layout.topology().nodes();
    nodeName = nodes.get(config.nodeIndex()).name();
    peers =
        IntStream.range(1, config.getRegionCount())
            .mapToObj(distance ->
                nodes
                    .get(
                        config.getPeerNode(
                            (config.getRegion() + distance) % config.getRegionCount()))
                    .name())
            .toList();
  }

  /** Lets the replicas in {@code generations} answer their peers. */
  static void startServing(PeerListener listener, Generations generations) {
    startServing(listener, id -> generations.findReplica(id).orElseThrow().getStoreRepair());
  }

  private static void startServing(PeerListener listener, Function<UUID, StoreRepair> findRepair) {
    listener.setRequestHandler(
        LayoutDocument.PLANS,
        (document, isSender) -> {
          try {
            Request request = ResponseJson.parseResponse(document, Request.class);
            // A peer without the layout is not silent, and must count as lacking the plans.
            if (request.range().equals(PeerPlanFetcher.PROBE)) {
              return CompletableFuture.completedFuture(new byte[] {0});
            }
            StoreRepair repair = findRepair.apply(request.layoutId());
            if (!repair.layout.id().equals(request.layoutId())
                || !repair.layout.hasNode(request.nodeName())
                || !isSender.test(request.nodeName())) {
              throw new IOException(
                  "the sender is not node " + request.nodeName() + " of this layout");
            }
            return CompletableFuture.supplyAsync(
                () -> repair.encodePlans(request), Thread::startVirtualThread);
          } catch (IOException | RuntimeException error) {
            return CompletableFuture.failedFuture(error);
          }
        });
  }

  /** Takes the layout with the addresses of moved nodes. */
  void setLayout(Layout movedLayout) {
    layout = movedLayout;
  }

  /** Replaces the stores that fetch from peers and serve them. No peer reads the earlier ones. */
  synchronized void setStores(Map<Integer, DiskPlanStore> stores) {
    storesByPartition = stores;
    if (!peers.isEmpty()) {
      stores.forEach((partition, store) ->
          store.setPeers(
              new PeerPlanFetcher(
                  peers,
                  REFUSAL_TIMEOUT,
                  (peer, range) ->
                      sendRequest(peer, new Request(layout.id(), nodeName, partition, range)),
                  this::waitForRetry)));
    }
  }

  /** Frees the peer port, if the load has bound it. */
  synchronized void finishLoad() {
    isLoading = false;
    if (loadListener != null) {
      loadListener.close();
    }
  }

  void startScrubbing(FailureLatch failure) {
    scrubThread.setUncaughtExceptionHandler(failure);
    scrubThread.start();
  }

  long sumCounts(ToLongFunction<BlockScrubber> getCount) {
    return storesByPartition.values().stream()
        .map(DiskPlanStore::getScrubber)
        .mapToLong(getCount)
        .sum();
  }

  /** No thread uses the stores for a scrub or for a peer after this call. */
  void stopRepairs() throws InterruptedException {
    synchronized (this) {
      stopSignal.countDown();
    }
    scrubThread.join();
  }

  private synchronized byte[] encodePlans(Request request) {
    DiskPlanStore store = isStopped() ? null : storesByPartition.get(request.partition());
    List<DecidedPlan> plans = null;
    if (request.range().equals(PeerPlanFetcher.PROBE)) {
      plans = List.of();
    } else if (store != null && store.getDivergence().isEmpty()) {
      plans = store.listPlansForPeer(request.range());
    }
    if (plans == null) {
      throw new IllegalStateException("this node cannot supply " + request.range());
    }
    BinaryWriter writer = new BinaryWriter(4096);
    writer.writeList(plans, DecidedPlan::writeTo);
    return writer.toByteArray();
  }

  private boolean waitForRetry() {
    serveDuringLoad();
    return !waitForStop(RETRY_DELAY);
  }

  /**
   * The peers may be waiting in their loads too, before which no node binds its peer port. Until
   * {@link #finishLoad}, that port therefore serves the intact blocks, and nothing else.
   */
  private synchronized void serveDuringLoad() {
    if (!isLoading || loadListener != null) {
      return;
    }
    loadListener = listener.createEmptyListener();
    startServing(loadListener, _ -> this);
    try {
      loadListener.startListening(listenHost, layout.findNode(nodeName).orElseThrow().peerPort());
    } catch (IOException error) {
      LoggerFactory.getLogger(StoreRepair.class).warn("cannot serve blocks during the load", error);
    }
  }

  private CompletableFuture<byte[]> sendRequest(String peer, Request request) {
    return listener.sendRequest(
        LayoutGossip.createAddress(layout.findNode(peer).orElseThrow()),
        LayoutDocument.PLANS,
        ResponseJson.formatResponse(request));
  }

  private void scrubStores() {
    LinuxScheduler.markBackground();
    while (!waitForStop(PASS_INTERVAL)) {
      storesByPartition.values().forEach(this::scrubStore);
    }
  }

  private void scrubStore(DiskPlanStore store) {
    try {
      boolean continues = !isStopped();
      while (continues) {
        continues = store.getScrubber().scrubNextBlocks() && !waitForStop(STEP_INTERVAL);
      }
    } catch (CorruptDataException | IOException | UncheckedIOException error) {
      if (isStopped()) {
        return;
      }
      LoggerFactory.getLogger(StoreRepair.class).error("a scrub has failed", error);
      // Without a peer, an exit would repair nothing.
      if (error instanceof CorruptDataException corruption && !peers.isEmpty()) {
        store.reportCorruption(corruption);
      }
    }
  }

  private boolean waitForStop(Duration timeout) {
    try {
      return stopSignal.await(timeout.toMillis(), TimeUnit.MILLISECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private boolean isStopped() {
    return stopSignal.getCount() == 0;
  }
}
