package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.NodeStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import com.nightjar.skyway.server.configuration.ApiConfig;
import com.nightjar.skyway.server.http.ApiServer;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.server.transport.PeerListener;
import com.nightjar.skyway.server.transport.PeerTls;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;

/** One running node. If its start fails, or it reports a failure, the process must exit. */
public final class NodeRuntime {

  /** Slow disks extend it. See {@link #waitForHandover}. */
  private static final Duration HANDOVER_TIMEOUT = Duration.ofSeconds(2);

  /**
   * How long after the start of a shutdown a handover ends, so that the files close within 28 s.
   */
  private static final Duration HANDOVER_DEADLINE = Duration.ofSeconds(22);

  /** Longer than the age of a published status. */
  private static final Duration STATUS_POLL_INTERVAL = Duration.ofMillis(60);

  /** The longest time for which a node that is catching up keeps its API ports closed. */
  private static final Duration REJOIN_TIMEOUT = Duration.ofSeconds(20);

  private final FailureLatch failure = new FailureLatch();
  private final StepScheduler scheduler = new StepScheduler(failure);
  private final Logger logger;
  private final NodeConfigs configs;
  private final PeerListener listener;
  private final Generations generations;
  private final NodeMonitor monitor;
  private final NodeApi api;
  private final LayoutManager layoutManager;

  private NodeRuntime(
      NodeSettings settings,
      Consumer<BooleanSupplier> preparation,
      Consumer<NodeRuntime> startListener,
      boolean isRejoining,
      boolean mayHaveOutdatedLayout)
      throws IOException {
    logger = settings.logger();
    configs = new NodeConfigs(settings);
    listener = new PeerListener(configs.getPeerTls(), logger);
    AtomicBoolean isRecovering = new AtomicBoolean(isRejoining);
    CompletableFuture<Boolean> locked = new CompletableFuture<>();
    CompletableFuture<Void> prepared =
        locked.thenRunAsync(
            () -> preparation.accept(isRecovering::get), NodeRuntime::startLowPriorityThread);
    api = new NodeApi(logger);
    layoutManager =
        new LayoutManager(
            settings, configs, listener, failure, scheduler, api, () -> locked.complete(true));
    generations = layoutManager.getGenerations();
    monitor = new NodeMonitor(settings, generations, listener, failure);
    monitor.watchDisk();
    monitor.watchSuspensions(layoutManager.getSuspensions());
    monitor.watchVersions(layoutManager.getVersions());
    if (configs.getPeerTls() instanceof PeerTls tls) {
      monitor.watchSecurityFiles(configs::reloadSecurityFiles, tls.getServerContext());
    }
    // The cluster directory of a node that a layout change added can predate the switch.
    boolean joinsRunningGroup =
        isRejoining
            || (!settings.cluster().getLayouts().current().hasNode(settings.nodeName())
                && layoutManager.getLayouts().current().hasNode(settings.nodeName()));
    if (joinsRunningGroup) {
      startListening();
      layoutManager.startReplicas();
      startListener.accept(this);
      waitForRejoin();
      isRecovering.set(false);
    }
    prepared.join();
    if (!joinsRunningGroup) {
      startListening();
      if (mayHaveOutdatedLayout) {
        layoutManager.waitForOffers();
      }
    }
    ApiConfig apiConfig = configs.createApiConfig(new LayoutSteps(layoutManager), listener);
    api.startServer(() -> {
      ApiServer server =
          ApiServer.start(
              apiConfig, generations.getService(), scheduler, monitor.getRegistry(), logger);
      server.setFailureHandler(failure);
      return server;
    });
    if (!joinsRunningGroup) {
      layoutManager.startReplicas();
      startListener.accept(this);
    }
  }

  /**
   * Loads the data directory, binds the ports and starts recovery.
   *
   * @param preparation runs beside the loading, once the data directory is locked and before the
   *     API's ports are bound. Its argument is true while a rejoining node loads or catches up
   * @param startListener runs when the replicas start, which for a rejoining node precedes the end
   *     of the preparation
   * @param isRejoining whether a majority of the group runs without this node. It then recovers
   *     beside the preparation, and its clients find its ports closed meanwhile, which sends them
   *     to another region sooner than a 503 from cold code. See journal/failure-latency.md.
   * @param mayHaveOutdatedLayout false only if the caller knows that the layout has never changed
   */
  public static NodeRuntime start(
      NodeSettings settings,
      Consumer<BooleanSupplier> preparation,
      Consumer<NodeRuntime> startListener,
      boolean isRejoining,
      boolean mayHaveOutdatedLayout)
      throws IOException {
    Logger logger = settings.logger();
    logger
        .atInfo()
        .addKeyValue("node", settings.nodeName())
        .addKeyValue("cluster_id", settings.cluster().getClusterId())
        .addKeyValue("secure", settings.cluster().isSecure())
        .addKeyValue("data", settings.dataDirectory())
        .log("starting");
    return new NodeRuntime(
        settings, preparation, startListener, isRejoining, mayHaveOutdatedLayout);
  }

  public NodeStatus getStatus() {
    return generations.getService().getStatus();
  }

  /** Makes a warm-up's temporary node queue or refuse every request. */
  public void simulateOverload(boolean isOverloaded) {
    api.simulateOverload(isOverloaded);
  }

  /** Runs {@code action} on a new thread once a layout change has removed this node. */
  public void setRemovalAction(Runnable action) {
    var _ =
        layoutManager.getRemoval().thenRunAsync(action, Thread.ofPlatform().name("removal")::start);
  }

  /** Blocks until a core thread or a write fails, and returns the reason. */
  public RuntimeException waitForFailure() {
    RuntimeException error = failure.waitForFailure();
    logger.atError().setCause(error.getCause()).log("stopping: {}", error.getMessage());
    return error;
  }

  /**
   * Answers the requests in progress, hands the stream over and closes the files. After a failure
   * it does nothing, because no further write can be trusted.
   */
  public void shutDown() throws IOException, InterruptedException {
    if (failure.hasFailed()) {
      return;
    }
    logger.info("shutting down");
    long deadlineNanos = System.nanoTime() + HANDOVER_DEADLINE.toNanos();
    layoutManager.stopChanges();
    List<GenerationRuntime> replicas = generations.listReplicas();
    api.drainConnections(
        () -> replicas.forEach(replica -> replica.getService().startShutdown()),
        () -> {
          replicas.forEach(replica -> replica.getService().refuseRequests());
          replicas.forEach(GenerationRuntime::startHandover);
          waitForHandover(replicas, deadlineNanos);
        });
    stopNode();
  }

  /**
   * A proxy takes up to four syncs of the slowest voter of the fastest majority: the one in
   * progress, the suspension, and two for the holder to catch up. That is twice the allowance.
   */
  private static void waitForHandover(List<GenerationRuntime> replicas, long deadlineNanos)
      throws InterruptedException {
    long startNanos = System.nanoTime();
    long allowanceMicros = 0;
    do {
      Thread.sleep(STATUS_POLL_INTERVAL);
      for (GenerationRuntime replica : replicas) {
        ReplicationStatus status = replica.getService().getStatus().replication();
        allowanceMicros = Math.max(allowanceMicros, status.syncAllowanceMicros());
      }
    } while (replicas.stream().anyMatch(GenerationRuntime::isHandoverPending)
        && System.nanoTime() - startNanos < HANDOVER_TIMEOUT.toNanos() + 2 * allowanceMicros * 1_000
        && System.nanoTime() - deadlineNanos < 0);
  }

  /** Stops the threads and closes the files, without a handover. */
  public void stopNode() throws IOException, InterruptedException {
    monitor.close();
    listener.close();
    layoutManager.stopChanges();
    api.stopServer();
    layoutManager.stopReplicas();
    scheduler.stopThreads();
    if (!failure.hasFailed()) {
      logger.info("stopped");
    }
  }

  /** The thread and its descendants yield to the node's own recovery. */
  private static void startLowPriorityThread(Runnable task) {
    Thread.ofPlatform()
        .name("preparation")
        .daemon()
        .start(() -> {
          LinuxScheduler.markBackground();
          task.run();
        });
  }

  private void startListening() throws IOException {
    Topology.Node node = configs.getNode(generations.getCurrent().getLayout());
    listener.startListening(configs.getListenHost(node), node.peerPort());
  }

  /** Waits while the node is catching up with a majority that serves. */
  private void waitForRejoin() throws InterruptedIOException {
    try {
      RejoinMonitor rejoin = new RejoinMonitor();
      waitUntil(
          () ->
              getStatus().isServing()
                  || failure.hasFailed()
                  || rejoin.isBlocked(generations.getCurrent().listPeerStates(), System.nanoTime()),
          REJOIN_TIMEOUT);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while catching up");
    }
  }

  /** Returns whether the condition became true within {@code timeout}. */
  private static boolean waitUntil(BooleanSupplier condition, Duration timeout)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    do {
      Thread.sleep(STATUS_POLL_INTERVAL);
      if (condition.getAsBoolean()) {
        return true;
      }
    } while (System.nanoTime() - deadlineNanos < 0);
    return false;
  }
}
