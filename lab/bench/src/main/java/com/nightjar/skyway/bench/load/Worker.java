package com.nightjar.skyway.bench.load;

import com.nightjar.skyway.api.SteeringTable;
import com.nightjar.skyway.model.Topology;
import io.netty.channel.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** Sends its share of the operations when they are due. All its state belongs to one event loop. */
final class Worker {
  private static final long MAX_TICK_MICROS = LoadConfig.Sending.MAX_BATCH_INTERVAL_MICROS;
  private static final long EMPTY_TICK_MICROS = 1000;
  private static final int MAX_STARTS_PER_TICK = 256;
  private static final int QUEUE_CAPACITY = 8192;

  /** In a larger cluster, one part of a workload uses few of the nodes. */
  private static final int MAX_PRECONNECTED_NODE_COUNT = 128;

  private static final PostRequest HEALTH_REQUEST =
      new PostRequest("/v1/health", List.of(), new byte[0]);

  private final RunContext context;
  private final EventLoop eventLoop;
  private final BlockingQueue<ScheduledOperation> queue = new ArrayBlockingQueue<>(QUEUE_CAPACITY);
  private final List<NodeTransport> transports = new ArrayList<>();
  private final NodeSelector nodeSelector;
  private final SteeringTable steering;
  private final AttemptTimeouts timeouts;
  private final @Nullable NodeProbes probes;

  Worker(RunContext context, EventLoop eventLoop) {
    this.context = context;
    this.eventLoop = eventLoop;
    List<Topology.Node> nodes = context.getCluster().topology().nodes();
    LoadConfig config = context.getConfig();
    ConnectionPool.Budget budget =
        new ConnectionPool.Budget(config.maxConnectionCount() / config.threadCount(), nodes.size());
    for (int node = 0; node < nodes.size(); node++) {
      NodeConnector connector =
          new NodeConnector(
              eventLoop, nodes.get(node), context.getAuthority(node), context.getSslContext());
      transports.add(
          config.sending().usesHttp2()
              ? new MultiplexedConnection(connector)
              : new ConnectionPool(connector, budget));
    }
    timeouts = new AttemptTimeouts(config.attemptTimeout().toMillis() * 1000);
    nodeSelector = new NodeSelector(context.getCluster().topology());
    steering = new SteeringTable(nodes.size());
    probes =
        config.sending().failover() == LoadConfig.Failover.PROBES
            ? new NodeProbes(nodes.size(), this::sendProbe)
            : null;
  }

  /** Connects ahead of the first operation, which also loads the classes of the transport. */
  void startTicking() {
    if (transports.size() <= MAX_PRECONNECTED_NODE_COUNT) {
      scheduleTask(() -> transports.forEach(NodeTransport::openConnection), 0);
    }
    scheduleTask(this::runTick, 0);
  }

  /** Blocks the calling thread while the queue is full. */
  void enqueueOperation(ScheduledOperation operation) throws InterruptedException {
    queue.put(operation);
  }

  /** Runs {@code task} on the event loop. Any thread may call it. An exception ends the run. */
  void scheduleTask(Runnable task, long delayMicros) {
    if (!eventLoop.isShuttingDown()) {
      var _ =
          eventLoop.schedule(() -> context.runGuarded(task), delayMicros, TimeUnit.MICROSECONDS);
    }
  }

  int selectNode(int region, int shard, int firstRank) {
    List<Integer> regions = context.listRegionsByDistance(region);
    Topology topology = context.getCluster().topology();
    int node =
        probes == null
            ? -1
            : probes.selectNode(
                regions.stream().map(other -> topology.getNodeIndex(shard, other)).toList());
    return node >= 0
        ? node
        : nodeSelector.selectNode(regions, shard, firstRank, RunClock.getMicros());
  }

  /** Returns the node that {@code homeNode} names for a first attempt, or else {@code homeNode}. */
  int steerRequest(int homeNode) {
    long nowMicros = RunClock.getMicros();
    int node = steering.selectNode(homeNode, nowMicros);
    return nodeSelector.isSuspected(node, nowMicros) || (probes != null && probes.hasFailed(node))
        ? homeNode
        : node;
  }

  void suspectNode(int node) {
    nodeSelector.suspectNode(node, RunClock.getMicros());
    if (probes != null) {
      probes.recordFailure(node, RunClock.getMicros());
    }
  }

  void sendRequest(int node, PostRequest request, BiConsumer<Integer, byte[]> listener) {
    HttpAttempt attempt =
        new HttpAttempt(
            timeouts,
            request,
            (status, answer, steeringHeader) -> {
              if (probes != null) {
                probes.finishAttempt(node, status, RunClock.getMicros());
              }
              steering.recordHeader(node, steeringHeader, RunClock.getMicros());
              context.runGuarded(() -> listener.accept(status, answer));
            });
    if (probes != null) {
      probes.startAttempt(node, attempt, RunClock.getMicros());
    }
    sendAttempt(node, attempt);
  }

  private void sendProbe(int node) {
    HttpAttempt.Listener listener =
        (status, _, _) ->
            Objects.requireNonNull(probes).recordProbe(node, status, RunClock.getMicros());
    sendAttempt(node, new HttpAttempt(timeouts, HEALTH_REQUEST, listener));
  }

  private void sendAttempt(int node, HttpAttempt attempt) {
    timeouts.startTimer(attempt);
    transports.get(node).sendAttempt(attempt);
  }

  private void runTick() {
    long nowMicros = RunClock.getMicros();
    timeouts.failExpiredAttempts(nowMicros);
    if (probes != null) {
      probes.checkNodes(nowMicros);
    }
    ScheduledOperation next = queue.peek();
    int startCount = 0;
    while (next != null && next.dueMicros() <= nowMicros && startCount++ < MAX_STARTS_PER_TICK) {
      new OperationSender(context, this, queue.remove()).startOperation();
      next = queue.peek();
    }
    long minTickMicros = context.getConfig().sending().batchIntervalMicros();
    long delayMicros =
        next == null
            ? EMPTY_TICK_MICROS
            : Math.clamp(next.dueMicros() - RunClock.getMicros(), minTickMicros, MAX_TICK_MICROS);
    scheduleTask(this::runTick, delayMicros);
  }
}
