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
import com.nightjar.skyway.storage.WriteAheadLog;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Scrubs a replica's stores and log, and exchanges the plans of damaged blocks with its group.
 * Thread-safe.
 */
final class StoreRepair {
  /** Covers a checkpoint of the peers, which serve only durable plans. */
  private static final Duration REFUSAL_TIMEOUT = Duration.ofSeconds(15);

  private static final Duration RETRY_DELAY = Duration.ofMillis(500);

  /** With one step a second, a pass over a year of plans takes two days. */
  private static final Duration STEP_INTERVAL = Duration.ofSeconds(1);

  private static final Duration PASS_INTERVAL = Duration.ofSeconds(20);

  private static final long STEP_BYTES = 1 << 20;

  private interface StoreScrub {
    void scrubStore(DiskPlanStore store) throws IOException;
  }

  private record Request(
      UUID layoutId, String nodeName, int partition, PeerStores.PlanRange range) {}

  private final String nodeName;
  private final List<String> peers;
  private final PeerListener listener;
  private final String listenHost;
  private final CountDownLatch stopSignal = new CountDownLatch(1);
  private final Layout layout;
  private final Supplier<Topology> getAddresses;
  private final List<Thread> scrubThreads = new CopyOnWriteArrayList<>();
  private volatile Map<Integer, DiskPlanStore> storesByPartition = Map.of();
  private boolean isLoading = true;
  private @Nullable PeerListener loadListener;

  /** {@code getAddresses} yields the addresses after all known moves, also during the load. */
  StoreRepair(
      Layout layout,
      ReplicaConfig config,
      PeerListener listener,
      String listenHost,
      Supplier<Topology> getAddresses) {
    this.getAddresses = getAddresses;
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

  /** A pass over the blocks can take days, so the indexes and the log have their own threads. */
  void startScrubbing(WriteAheadLog log, FailureLatch failure) {
    startPasses("scrub", () -> scrubStores(this::scrubBlocks), failure);
    startPasses(
        "scrub-index",
        () -> scrubStores(store -> store.scrubIndexes(this::waitAfterRead)),
        failure);
    startPasses("scrub-log", () -> scrubLog(log), failure);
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
    for (Thread thread : scrubThreads) {
      thread.join();
    }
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
   * {@link #finishLoad}, that port therefore serves the intact blocks. Otherwise it only takes the
   * notices of peers that have moved.
   */
  private synchronized void serveDuringLoad() {
    if (!isLoading || loadListener != null) {
      return;
    }
    loadListener = listener.createPartialListener(LayoutDocument.MOVE);
    startServing(loadListener, _ -> this);
    try {
      loadListener.startListening(listenHost, layout.findNode(nodeName).orElseThrow().peerPort());
    } catch (IOException error) {
      LoggerFactory.getLogger(StoreRepair.class).warn("cannot serve blocks during the load", error);
    }
  }

  private CompletableFuture<byte[]> sendRequest(String peer, Request request) {
    return listener.sendRequest(
        LayoutGossip.createAddress(
            layout.withAddresses(getAddresses.get()).findNode(peer).orElseThrow()),
        LayoutDocument.PLANS,
        ResponseJson.formatResponse(request));
  }

  private void startPasses(String threadName, Runnable pass, FailureLatch failure) {
    scrubThreads.add(
        Thread.ofPlatform()
            .name(threadName)
            .daemon()
            .uncaughtExceptionHandler(failure)
            .start(() -> {
              LinuxScheduler.markBackground();
              while (!waitForStop(PASS_INTERVAL)) {
                pass.run();
              }
            }));
  }

  private void scrubStores(StoreScrub scrub) {
    for (DiskPlanStore store : storesByPartition.values()) {
      try {
        if (!isStopped()) {
          scrub.scrubStore(store);
        }
      } catch (CorruptDataException | IOException | UncheckedIOException error) {
        logFailure(error);
        // Without a peer, an exit would repair nothing.
        if (error instanceof CorruptDataException corruption && !peers.isEmpty() && !isStopped()) {
          store.reportCorruption(corruption);
        }
      }
    }
  }

  private void scrubBlocks(DiskPlanStore store) throws IOException {
    while (store.getScrubber().scrubNextBlocks()) {
      waitAfterRead(STEP_BYTES);
    }
  }

  private void scrubLog(WriteAheadLog log) {
    try {
      log.scrubSegments(this::waitAfterRead);
    } catch (IOException error) {
      logFailure(error);
    }
  }

  private void logFailure(Exception error) {
    if (!isStopped()) {
      LoggerFactory.getLogger(StoreRepair.class).error("a scrub has failed", error);
    }
  }

  private void waitAfterRead(long byteCount) throws InterruptedIOException {
    if (waitForStop(STEP_INTERVAL.multipliedBy(byteCount).dividedBy(STEP_BYTES))) {
      throw new InterruptedIOException("the replica has stopped");
    }
  }

  private boolean waitForStop(Duration timeout) {
    try {
      return stopSignal.await(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      return true;
    }
  }

  private boolean isStopped() {
    return stopSignal.getCount() == 0;
  }
}
