package com.nightjar.skyway.cli.warmup;

import com.nightjar.skyway.bench.workload.GeneratedWorkload;
import com.nightjar.skyway.bench.workload.Profile;
import com.nightjar.skyway.bench.workload.WorkloadConfig;
import com.nightjar.skyway.cli.Directories;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.runtime.NodeRuntime;
import com.nightjar.skyway.server.runtime.NodeSettings;
import com.nightjar.skyway.server.runtime.RoundTripMatrix;
import java.io.IOException;
import java.lang.management.CompilationMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;

/**
 * A temporary cluster inside a starting node's process. It has its own id, keys, airspace and
 * loopback addresses, and shares nothing with the node except compiled code.
 *
 * <p>A node that meets peak traffic in the interpreter delays its watermarks, and with them the
 * verdicts of every region. See journal/jit-warm-up.md.
 */
public final class WarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);

  /** The rounds' traffic. All of these run unless the time limit ends the warm-up. */
  private static final List<Profile> PROFILES =
      List.of(Profile.RUSH, Profile.CONFLICTS, Profile.RUSH, Profile.PERCOLATION, Profile.RUSH);

  /** A round replays 25 s of workload, so that it includes cancellations and constraints. */
  private static final int WORKLOAD_RATE_PER_SECOND = 400;

  private static final int WORKLOAD_SECONDS = 60;

  /** The airspace of the rush would take most of a short warm-up to build. */
  private static final List<Profile> SINGLE_REGION_PROFILES = List.of(Profile.CONFLICTS);

  /**
   * A warm-up no longer than this runs a single region, which starts sooner. The node's own
   * catch-up then compiles the replication, but nothing else would compile the API.
   */
  private static final Duration MAX_SINGLE_REGION_DURATION = Duration.ofSeconds(8);

  /** The last region is this far away, so that plans overlap in flight and wait for each other. */
  private static final double DISTANT_ROUND_TRIP_MILLIS = 16;

  /** Shorter polls would take the compiler's CPU when many nodes start on one machine. */
  private static final long FLUSH_INTERVAL_MICROS = 6_000;

  /**
   * Starting and stopping a cluster takes branches that invalidate compiled code. Several short
   * rounds put them into the profiles early, so that the last stop invalidates nothing.
   */
  private static final int PLANS_PER_ROUND = 10_000;

  /** A round is not started with less time than this. */
  private static final Duration MIN_ROUND_DURATION = Duration.ofSeconds(2);

  /** A round with less compilation than this is the last. */
  private static final long IDLE_COMPILATION_MILLIS = 1_000;

  private final NodeSettings settings;
  private final int regionCount;
  private final List<Profile> profiles;
  private final Path directory;
  private final List<NodeRuntime> nodes = new ArrayList<>();

  private WarmUp(NodeSettings settings, int regionCount) {
    this.regionCount = regionCount;
    this.profiles = regionCount == 1 ? SINGLE_REGION_PROFILES : PROFILES;
    this.settings = settings;
    this.directory = settings.dataDirectory().resolve("warm-up");
  }

  /**
   * Runs for at most about {@code duration}. A failure costs only speed, so it is logged and not
   * raised.
   */
  public static void warmUpNode(NodeSettings settings, Duration duration) {
    if (duration.isZero()) {
      return;
    }
    try {
      long deadlineNanos = System.nanoTime() + duration.toNanos();
      int shardCount = settings.cluster().getTopology().getShardCount();
      Thread pretouch =
          Thread.ofPlatform()
              .name("heap-pretouch")
              .daemon()
              .start(() -> HeapPretouch.touchHeap(shardCount, deadlineNanos));
      int regionCount = selectRegionCount(duration, shardCount);
      long answerCount = new WarmUp(settings, regionCount).runRounds(deadlineNanos);
      pretouch.join();
      LOGGER.atInfo().addKeyValue("answered_requests", answerCount).log("warmed up");
    } catch (IOException
        | GeneralSecurityException
        | InterruptedException
        | RuntimeException error) {
      LOGGER.warn("the warm-up failed, so the first seconds of traffic will be slow", error);
    }
  }

  private static int selectRegionCount(Duration duration, int shardCount) {
    if (duration.compareTo(MAX_SINGLE_REGION_DURATION) <= 0) {
      return 1;
    }
    return shardCount == 1 ? 3 : 2;
  }

  private long runRounds(long deadlineNanos)
      throws IOException, GeneralSecurityException, InterruptedException {
    CompilationMXBean compiler = ManagementFactory.getCompilationMXBean();
    long answerCount = 0;
    long startMillis;
    int round = 0;
    do {
      startMillis = compiler.getTotalCompilationTime();
      answerCount += runCluster(round++, deadlineNanos);
    } while (deadlineNanos - System.nanoTime() > MIN_ROUND_DURATION.toNanos()
        && (round < profiles.size()
            || compiler.getTotalCompilationTime() - startMillis > IDLE_COMPILATION_MILLIS));
    return answerCount;
  }

  private long runCluster(int round, long deadlineNanos)
      throws IOException, GeneralSecurityException, InterruptedException {
    Directories.deleteTree(directory);
    try {
      GeneratedWorkload workload =
          new GeneratedWorkload(
              new WorkloadConfig(
                  profiles.get(Math.min(round, profiles.size() - 1)),
                  WORKLOAD_RATE_PER_SECOND,
                  WORKLOAD_SECONDS,
                  round));
      Airspace airspace = new Airspace(workload.getAirspace());
      Topology topology = createTopology();
      ClusterDirectory cluster =
          ClusterDirectory.create(
              directory.resolve("cluster"),
              topology,
              airspace,
              ShardMap.createHashed(topology.getShardCount(), airspace),
              settings.cluster().isSecure());
      for (Topology.Node node : topology.nodes()) {
        nodes.add(
            NodeRuntime.start(
                createSettings(cluster, node.name()), () -> {}, /* isRejoining= */ false));
      }
      while (!nodes.stream().allMatch(node -> node.getStatus().isServing())
          && deadlineNanos - System.nanoTime() > 0) {
        Thread.sleep(10);
      }
      return new WarmUpTraffic(cluster, workload).sendRequests(PLANS_PER_ROUND, deadlineNanos);
    } finally {
      for (NodeRuntime node : nodes) {
        node.stopNode();
      }
      nodes.clear();
      Directories.deleteTree(directory);
    }
  }

  /** Uses the node's own port numbers, which nothing else binds, on random loopback addresses. */
  private Topology createTopology() {
    Topology realTopology = settings.cluster().getTopology();
    Topology.Node realNode =
        realTopology.nodes().get(realTopology.findNodeIndex(settings.nodeName()));
    int shardCount = Math.min(realTopology.getShardCount(), 2);
    List<Topology.Region> regions = ReferenceNetwork.REGIONS.subList(0, regionCount);
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String network = "127.%d.%d.".formatted(random.nextInt(1, 255), random.nextInt(256));
    List<Topology.Node> temporaryNodes = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (Topology.Region region : regions) {
        temporaryNodes.add(
            new Topology.Node(
                region.name() + "-" + shard,
                region.name(),
                shard,
                network + (temporaryNodes.size() + 1),
                realNode.peerPort(),
                realNode.apiPort(),
                0));
      }
    }
    return new Topology(regions, temporaryNodes);
  }

  private NodeSettings createSettings(ClusterDirectory cluster, String nodeName) {
    return new NodeSettings(
        cluster,
        nodeName,
        directory.resolve(nodeName),
        FLUSH_INTERVAL_MICROS,
        settings.zonePolicy(),
        false,
        createLinkDelays(cluster.getTopology()),
        NOPLogger.NOP_LOGGER);
  }

  private static RoundTripMatrix createLinkDelays(Topology topology) {
    List<String> names = topology.regions().stream().map(Topology.Region::name).toList();
    String distant = names.getLast();
    return new RoundTripMatrix(
        names,
        names.stream()
            .map(source ->
                names.stream()
                    .map(target ->
                        source.equals(distant) == target.equals(distant)
                            ? 0
                            : DISTANT_ROUND_TRIP_MILLIS)
                    .toList())
            .toList());
  }
}
