package com.nightjar.skyway.cli;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.cluster.NodeDirectory;
import com.nightjar.skyway.server.cluster.NodeLayoutCopy;
import com.nightjar.skyway.server.runtime.LinuxScheduler;
import com.nightjar.skyway.server.runtime.NodeRuntime;
import com.nightjar.skyway.server.runtime.NodeSettings;
import com.nightjar.skyway.server.runtime.RoundTripMatrix;
import com.nightjar.skyway.server.runtime.ThreadPriorities;
import com.nightjar.skyway.warmup.PeerProbe;
import com.nightjar.skyway.warmup.WarmUp;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = {
      "Runs one node in the foreground.",
      "The command is the same for a first start, a restart and an empty or old data directory. SIGTERM hands the node's stream to a peer and then stops it."
    })
final class NodeCommand implements Callable<Integer> {
  private static final boolean IS_SINGLE_CORE = Runtime.getRuntime().availableProcessors() == 1;
  private static final long FLUSH_INTERVAL_MICROS = 3_000;

  /** Each shard pays for every flush, whatever its share of the plans. */
  private static final long SHARDED_FLUSH_INTERVAL_MICROS = 4_000;

  /** The shorter interval's packets alone take most of one core. See journal/scaling.md. */
  private static final long SMALL_MACHINE_FLUSH_INTERVAL_MICROS = 6_000;

  /** Two would save wake-ups, but saturate in dense conflicts. See journal/node-cost.md. */
  private static final int DECIDING_THREAD_COUNT = 4;

  private static final Duration FIRST_WARM_UP_LIMIT = Duration.ofSeconds(90);

  /** One processor runs only the fast compiler, which has finished by then. */
  private static final Duration SINGLE_CORE_WARM_UP_LIMIT = Duration.ofSeconds(20);

  /** Shorter, because clients are waiting for the node. */
  private static final Duration RESTART_WARM_UP_LIMIT = Duration.ofSeconds(7);

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(28);
  private static final Duration FAILURE_EXIT_TIMEOUT = Duration.ofSeconds(3);

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "CLUSTER_DIR",
      description = "The output of 'skyway init'.")
  private Path clusterDirectory;

  @Option(
      names = "--name",
      required = true,
      paramLabel = "NODE",
      description = "This node's name in the topology.")
  private String nodeName;

  @Option(
      names = "--data",
      required = true,
      paramLabel = "DATA_DIR",
      description = "This node's log and plan store.")
  private Path dataDirectory;

  @Option(
      names = "--listen-address",
      paramLabel = "ADDRESS",
      defaultValue = "${env:SKYWAY_LISTEN_ADDRESS}",
      description =
          "The local address of the peer, HTTP and gRPC ports, such as 0.0.0.0. Default: $$SKYWAY_LISTEN_ADDRESS, or this node's host in the topology.")
  private @Nullable String listenAddress;

  @Option(
      names = "--flush-interval-us",
      paramLabel = "N",
      defaultValue = "${env:SKYWAY_FLUSH_INTERVAL_US}",
      description =
          "The time unit of frames and log syncs in microseconds, from 500 to 20000. A longer interval saves CPU and adds latency. Default: $$SKYWAY_FLUSH_INTERVAL_US, or 3000, or 4000 with several shards, or 6000 with one or two processors.")
  private @Nullable Long flushIntervalMicros;

  @Option(
      names = "--deciding-threads",
      paramLabel = "N",
      defaultValue = "${env:SKYWAY_DECIDING_THREADS}",
      description =
          "The most threads that decide plans, from 1 to 64. A partition uses only one. Default: $$SKYWAY_DECIDING_THREADS, or 4, but 1 on up to two processors.")
  private @Nullable Integer decidingThreadCount;

  @Option(
      names = "--warm-up-seconds",
      paramLabel = "N",
      defaultValue = "${env:SKYWAY_WARM_UP_SECONDS}",
      description =
          "The limit on the synthetic traffic that gets the code compiled before the node serves, from 0 to 600. Default: $$SKYWAY_WARM_UP_SECONDS, or 90 at the first start of a cluster and 7 otherwise.")
  private @Nullable Integer warmUpSeconds;

  // Off by default because it only adds latency. It emulates distant regions on one machine without
  // root, so use it for tests there. See journal/peer-transport.md.
  @Option(
      names = "--link-delays",
      paramLabel = "FILE",
      description =
          "For tests: delay each message to a peer by half of the round trip in this matrix.")
  private @Nullable Path linkDelaysFile;

  /** Lets {@code skyway dev} be killed without leaving its nodes behind. */
  @Option(names = "--stop-on-end-of-input", hidden = true)
  private boolean stopsOnEndOfInput;

  @Override
  public Integer call() throws IOException {

    if (warmUpSeconds == null || warmUpSeconds != 0) {
      WarmUp.startCipherWarmUp();
    }
    ExtractedLibraries.deleteH3Library();
    if (flushIntervalMicros != null) {
      UsageException.requireRange("--flush-interval-us", flushIntervalMicros, 500, 20_000);
    }
    NodeDirectory directory = new NodeDirectory(dataDirectory);
    ClusterDirectory cluster =
        new NodeLayoutCopy(ClusterDirectory.open(clusterDirectory), nodeName)
            .mergeForStart(directory);
    ClusterLayouts layouts = directory.readSurvivingLayouts(cluster);
    layouts.requireNodeLayouts(nodeName);
    Topology topology = layouts.current().topology();
    // No client waits for a node that a layout change adds.
    boolean isRejoining =
        layouts.current().hasNode(nodeName) && PeerProbe.isMajorityListening(topology, nodeName);
    Duration warmUpLimit = selectWarmUpLimit(isRejoining || directory.isInitialized());
    NodeSettings settings =
        new NodeSettings(
            cluster.withLayouts(layouts),
            nodeName,
            dataDirectory,
            listenAddress,
            this::selectFlushIntervalMicros,
            selectDecidingThreadCount(),
            /* isTemporary= */ false,
            linkDelaysFile == null ? null : RoundTripMatrix.readFile(linkDelaysFile),
            LoggerFactory.getLogger(NodeRuntime.class));
    LinuxScheduler.markLatencySensitive();
    if (isRejoining) {
      // Its catch-up already competes with the compiler.
      ThreadPriorities.startScanning();
    }
    NodeRuntime node =
        NodeRuntime.start(
            settings,
            isRecovering -> WarmUp.warmUpNode(settings, warmUpLimit, isRecovering),
            NodeCommand::addShutdownHook,
            isRejoining,
            /* mayHaveOutdatedLayout= */ true);

    if (!isRejoining) {
      ThreadPriorities.startScanning();
    }

    node.setRemovalAction(() -> System.exit(0));
    if (stopsOnEndOfInput) {
      Thread.ofPlatform().name("input").daemon().start(NodeCommand::exitAtEndOfInput);
    }
    RuntimeException failure = node.waitForFailure();
    scheduleHalt(FAILURE_EXIT_TIMEOUT);
    throw failure;
  }

  private long selectFlushIntervalMicros(int shardCount) {
    if (flushIntervalMicros == null) {
      long multiCoreMicros =
          shardCount == 1 ? FLUSH_INTERVAL_MICROS : SHARDED_FLUSH_INTERVAL_MICROS;
      return Runtime.getRuntime().availableProcessors() <= 2
          ? SMALL_MACHINE_FLUSH_INTERVAL_MICROS
          : multiCoreMicros;
    }

    return flushIntervalMicros;
  }

  private Duration selectWarmUpLimit(boolean isRestart) {
    if (warmUpSeconds == null) {
      if (isRestart) {
        return RESTART_WARM_UP_LIMIT;
      }
      return IS_SINGLE_CORE ? SINGLE_CORE_WARM_UP_LIMIT : FIRST_WARM_UP_LIMIT;
    }
    UsageException.requireRange("--warm-up-seconds", warmUpSeconds, 0, 600);
    return Duration.ofSeconds(warmUpSeconds);
  }

  /** Bounds an exit, which a stalled disk or a blocked standard error would delay forever. */
  private static void scheduleHalt(Duration timeout) {
    CompletableFuture.delayedExecutor(
            timeout.toMillis(), TimeUnit.MILLISECONDS, Thread.ofPlatform().name("halt")::start)
        .execute(() -> {
          LoggerFactory.getLogger(NodeCommand.class)
              .error("the node has not stopped within {} s; halting", timeout.toSeconds());
          Runtime.getRuntime().halt(1);
        });
  }

  private static void addShutdownHook(NodeRuntime node) {
    Runtime.getRuntime().addShutdownHook(new Thread(() -> shutDownNode(node), "shutdown"));
  }

  private static void shutDownNode(NodeRuntime node) {
    scheduleHalt(SHUTDOWN_TIMEOUT);
    try {
      node.shutDown();
    } catch (IOException | InterruptedException error) {
      LoggerFactory.getLogger(NodeCommand.class).error("the shutdown failed", error);
    }
  }

  private static void exitAtEndOfInput() {
    try {
      System.in.transferTo(OutputStream.nullOutputStream());
    } catch (IOException error) {
      LoggerFactory.getLogger(NodeCommand.class).warn("cannot read standard input", error);
    }
    System.exit(0);
  }

  private int selectDecidingThreadCount() {
    if (decidingThreadCount == null) {
      int processorCount = Runtime.getRuntime().availableProcessors();
      // A further thread runs only while work waits, so it may use a processor that is then free.
      return processorCount <= 2 ? 1 : DECIDING_THREAD_COUNT;
    }
    UsageException.requireRange("--deciding-threads", decidingThreadCount, 1, 64);
    return decidingThreadCount;
  }
}
