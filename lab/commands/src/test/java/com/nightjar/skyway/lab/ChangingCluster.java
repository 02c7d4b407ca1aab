package com.nightjar.skyway.lab;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.bench.load.LoadConfig;
import com.nightjar.skyway.bench.load.LoadRunner;
import com.nightjar.skyway.bench.load.RunStatistics;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.cli.CommandResult;
import com.nightjar.skyway.cli.SkywayCommand;
import com.nightjar.skyway.cli.dev.LocalCluster;
import com.nightjar.skyway.cli.dev.NodeProcess;
import com.nightjar.skyway.cli.dev.TestPorts;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.ReferenceNetwork;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.sharding.ShardBalancer;
import com.nightjar.skyway.storage.DurableFiles;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Operation;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.Profile;
import com.nightjar.skyway.workload.Workload;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Real secure nodes whose layout a test changes. Each node keeps the copy of the cluster directory
 * with which it first started.
 */
final class ChangingCluster {
  private static final int MAX_REGION_COUNT = 4;
  private static final int MAX_SHARD_COUNT = 2;
  private static final int OPERATIONS_PER_SECOND = 100;

  /** A part of a test. */
  interface Action {
    void runAction() throws Exception;
  }

  final Path clusterDirectory;
  private final Path directory;
  private final Topology allNodes =
      LocalCluster.createTopology(
          ReferenceNetwork.REGIONS.subList(0, MAX_REGION_COUNT),
          MAX_SHARD_COUNT,
          TestPorts.findFirstPort(MAX_REGION_COUNT * MAX_SHARD_COUNT));
  private final Map<String, NodeProcess> processes = new HashMap<>();
  private final List<Path> historyFiles = new ArrayList<>();

  /** Starts one shard in the regions 0 to 2. */
  ChangingCluster(Path directory) throws Exception {
    this(directory, 3);
  }

  ChangingCluster(Path directory, int regionCount) throws Exception {
    this.directory = directory;
    clusterDirectory = directory.resolve("cluster");
    Topology topology = createTopology(1, IntStream.range(0, regionCount).toArray());
    Airspace airspace = new Airspace(createWorkload(topology).getAirspace());
    ShardMap shardMap = new ShardBalancer(airspace).createShardMap(topology, 2);
    ClusterDirectory.create(clusterDirectory, topology, airspace, shardMap, /* isSecure= */ true);
    for (Topology.Node node : topology.nodes()) {
      startNode(node.name());
    }
  }

  String getName(int region, int shard) {
    return allNodes.nodes().get(allNodes.getNodeIndex(shard, region)).name();
  }

  Path getDataDirectory(String name) {
    return directory.resolve("data").resolve(name);
  }

  NodeProcess getProcess(String name) {
    return processes.get(name);
  }

  Path writeTopology(int shardCount, int... regions) throws IOException {
    Path file = directory.resolve("topology.json");
    TopologyJson.writeFile(file, createTopology(shardCount, regions));
    return file;
  }

  void startNode(String name) throws IOException {
    Path copy = directory.resolve("cluster-" + name);
    if (Files.notExists(copy)) {
      DurableFiles.copyDirectory(clusterDirectory, copy);
    }
    LocalCluster launcher = new LocalCluster(ClusterDirectory.open(copy), directory, List.of());
    launcher.startNode(name);
    processes.put(name, launcher.getProcess(name));
  }

  void stopAllNodes() throws InterruptedException {
    processes.values().forEach(NodeProcess::requestStop);
    for (NodeProcess process : processes.values()) {
      process.waitForExit();
    }
  }

  TargetCluster openTarget() throws IOException {
    return ClusterOption.createTarget(ClusterDirectory.open(clusterDirectory));
  }

  /** Waits until every node of the cluster directory's layout serves that layout. */
  void waitUntilHealthy() throws Exception {
    ClusterDirectory cluster = ClusterDirectory.open(clusterDirectory);
    new LocalCluster(cluster, directory, List.of()).waitUntilHealthy();
  }

  /** Runs {@code action} under load, and checks that every operation gets its answer. */
  void runUnderLoad(Action action) throws Exception {
    TargetCluster target = openTarget();
    historyFiles.add(directory.resolve("history-" + historyFiles.size()));
    LoadConfig config =
        new LoadConfig(
            null,
            Duration.ZERO,
            Duration.ofSeconds(5),
            Duration.ofSeconds(90),
            1,
            100,
            new LoadConfig.Sending(true, 5_000, 0),
            Duration.ofDays(historyFiles.size()),
            historyFiles.getLast());
    EndableWorkload workload =
        new EndableWorkload(
            createWorkload(target.topology()), target.airspace(), new AtomicBoolean());
    Semaphore elapsedSeconds = new Semaphore(0);
    try (ExecutorService thread = Executors.newSingleThreadExecutor()) {
      Future<RunStatistics> load =
          thread.submit(() -> {
            try {
              return LoadRunner.runWorkload(
                  target, workload, config, _ -> elapsedSeconds.release());
            } finally {
              elapsedSeconds.release(1000);
            }
          });
      try {
        elapsedSeconds.acquire(2);
        action.runAction();
      } finally {
        workload.hasEnded().set(true);
      }
      assertThat(load.get().getCount(RunStatistics.FAILURE_COUNT))
          .as("%s", load.get().getCounts())
          .isZero();
    }
  }

  /** Checks every answer so far, and every region's state, against the serial rule. */
  void verifyHistories() {
    List<Object> arguments = new ArrayList<>(List.of("verify", "--cluster", clusterDirectory));
    arguments.addAll(historyFiles);
    CommandResult result =
        CommandResult.executeCommandLine(
            SkywayCommand.createCommandLine(VerifyCommand.class), arguments.toArray());
    assertThat(result.output()).as(result.errors()).endsWith("PASS\n");
  }

  /**
   * Runs {@code skyway layout}, checks its exit code and returns its output. When the command first
   * prints a key of {@code actionsByText}, it waits for that action, and fails with it.
   */
  String runLayoutCommand(int expectedExitCode, Map<String, Action> actionsByText, Object... words)
      throws IOException {
    Map<String, Action> pendingActions = new HashMap<>(actionsByText);
    StringWriter text =
        new StringWriter() {
          @Override
          public void flush() {
            for (String key : List.copyOf(pendingActions.keySet())) {
              if (toString().contains(key)) {
                assertThatCode(pendingActions.remove(key)::runAction).doesNotThrowAnyException();
              }
            }
          }
        };
    String token = openTarget().security().tokenIssuer().apply("administrator");
    Stream<Object> options =
        Stream.of("--cluster", clusterDirectory, "--no-session", "--token", token);
    int exitCode =
        SkywayCommand.createCommandLine()
            .setOut(new PrintWriter(text, true))
            .setErr(new PrintWriter(text))
            .execute(
                Stream.concat(Stream.of(words), options)
                    .map(String::valueOf)
                    .toArray(String[]::new));
    assertThat(exitCode).as(text.toString()).isEqualTo(expectedExitCode);
    assertThat(pendingActions).as(text.toString()).isEmpty();
    return text.toString();
  }

  private Topology createTopology(int shardCount, int... regions) {
    List<Topology.Node> nodes = new ArrayList<>();
    for (int region : regions) {
      for (int shard = 0; shard < shardCount; shard++) {
        nodes.add(allNodes.nodes().get(allNodes.getNodeIndex(shard, region)));
      }
    }
    return new Topology(IntStream.of(regions).mapToObj(allNodes.regions()::get).toList(), nodes);
  }

  private GeneratedWorkload createWorkload(Topology topology) {
    return new GeneratedWorkload(
        new WorkloadConfig(
            Profile.CONFLICTS,
            OPERATIONS_PER_SECOND,
            600,
            1,
            WorkloadConfig.DEFAULT_REMOTE_SHARE,
            topology.regions(),
            Part.parsePart("0/1"),
            0,
            historyFiles.size()));
  }

  /**
   * {@code airspace} is the cluster's, which may have more corridors than that of {@code source}.
   */
  private record EndableWorkload(Workload source, Airspace airspace, AtomicBoolean hasEnded)
      implements Workload {
    @Override
    public AirspaceConfig getAirspace() {
      return airspace.getConfig();
    }

    @Override
    public @Nullable Operation readOperation() {
      return hasEnded.get() ? null : source.readOperation();
    }

    @Override
    public Predicate<String> createTargetFilter() throws IOException {
      return source.createTargetFilter();
    }
  }
}
