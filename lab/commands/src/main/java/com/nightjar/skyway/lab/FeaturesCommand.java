package com.nightjar.skyway.lab;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.bench.cluster.ProcessCluster;
import com.nightjar.skyway.bench.features.CallTimer;
import com.nightjar.skyway.bench.features.ClientInterface;
import com.nightjar.skyway.bench.features.CommandBenchmark;
import com.nightjar.skyway.bench.features.DailyCallBenchmark;
import com.nightjar.skyway.bench.features.FeatureBenchmark;
import com.nightjar.skyway.bench.features.FeatureFixture;
import com.nightjar.skyway.bench.features.HttpInterface;
import com.nightjar.skyway.bench.features.ServiceInterface;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.cli.SkywayCommand;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.IoUtil;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Times each feature through each interface. */
@Command(
    name = "features",
    description = {
      "Times each feature through HTTP, gRPC, the Java client and the commands, on small and large inputs.",
      "With --output it starts a secure cluster. It saves over 30,000 plans and changes the configuration,"
          + " so give --cluster only a test cluster."
    })
final class FeaturesCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private static final int WARM_UP_COUNT = 3;

  /** Either a running cluster, or one to start. */
  static final class ClusterChoice {
    @ArgGroup(exclusive = false)
    private @Nullable ClusterOption running;

    @ArgGroup(exclusive = false)
    private @Nullable LaunchOptions launch;
  }

  @Spec private CommandSpec spec;

  @ArgGroup(multiplicity = "1")
  private ClusterChoice choice = new ClusterChoice();

  @Option(
      names = "--node",
      paramLabel = "NODE",
      description = "The node to call. Default: the first.")
  private @Nullable String nodeName;

  @Option(
      names = "--repetitions",
      defaultValue = "10",
      description = "Timed calls of each kind, up to 50. Default: ${DEFAULT-VALUE}.")
  private int repetitionCount;

  @Option(names = "--summary", paramLabel = "FILE", description = "Writes the timings as JSON.")
  private @Nullable Path summaryFile;

  // Off by default, because users also wait for a command's JVM. Use it to measure the calls alone.
  // See journal/daily-calls.md.
  @Option(
      names = "--in-process",
      description = "Runs the commands in this process, which omits the start of their JVM.")
  private boolean isInProcess;

  private final List<CallTimer.Result> results = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    PlanValidator.requireRange("--repetitions", repetitionCount, 1, 50);
    if (choice.running != null) {
      measureFeatures(choice.running.getPath());
    } else {
      try (ProcessCluster cluster = startCluster(Objects.requireNonNull(choice.launch))) {
        measureFeatures(cluster.getClusterDirectory());
      }
    }
    if (summaryFile != null) {
      ResponseJson.MAPPER
          .writerWithDefaultPrettyPrinter()
          .writeValue(summaryFile.toFile(), results);
    }
    return 0;
  }

  private static ProcessCluster startCluster(LaunchOptions launch)
      throws IOException, InterruptedException {
    return launch
        .prepareLauncher()
        .startCluster(
            launch.createSkywaySystem("skyway", LaunchOptions.findOwnLauncher(), true, true),
            FeatureFixture.createAirspace(),
            launch.getOutputDirectory());
  }

  private void measureFeatures(Path clusterDirectory) throws IOException, InterruptedException {
    TargetCluster cluster = ClusterOption.createTarget(ClusterDirectory.open(clusterDirectory));
    int nodeIndex = nodeName == null ? 0 : cluster.topology().findNodeIndex(nodeName);
    Topology.Node node = cluster.topology().nodes().get(nodeIndex);
    String operator = "benchmark-" + UUID.randomUUID();
    ClientConfig config =
        cluster.createNodeConfig(nodeIndex, operator).withTimeouts(TIMEOUT, TIMEOUT.dividedBy(3));
    spec.commandLine()
        .getOut()
        .printf("Median (maximum) milliseconds of %d calls to %s%n", repetitionCount, node.name());
    try (SkywayClient client = SkywayClient.connect(config);
        ServiceInterface http = new HttpInterface(config, client.getSession());
        ServiceInterface grpc =
            node.grpcPort() == 0 ? null : new GrpcInterface(node, config, client.getSession())) {
      Map<String, ServiceInterface> services =
          new TreeMap<>(Map.of("http", http, "java", new ClientInterface(client)));
      if (grpc != null) {
        services.put("grpc", grpc);
      }
      FeatureFixture fixture = new FeatureFixture(client, operator);
      CallTimer<ServiceInterface> timer =
          startTable(services, Math.min(WARM_UP_COUNT, repetitionCount - 1));
      new FeatureBenchmark(client, fixture, timer).measureFeatures();
      new DailyCallBenchmark(fixture, timer).measureFeatures();
      measureCommands(fixture, clusterDirectory, config);
    }
  }

  private void measureCommands(FeatureFixture fixture, Path clusterDirectory, ClientConfig config)
      throws IOException, InterruptedException {
    Path directory = Files.createTempDirectory("skyway-features");
    try {
      List<String> options =
          new ArrayList<>(
              List.of(
                  "--cluster=" + clusterDirectory,
                  "--endpoint=" + config.endpoints().getFirst(),
                  "--session-file=" + directory.resolve("sessions")));
      if (config.tokenSupplier() != null) {
        options.add(
            "--token-file="
                + Files.writeString(directory.resolve("token"), config.tokenSupplier().get()));
      }
      CommandBenchmark.CommandRunner runner =
          isInProcess
              ? FeaturesCommand::runInProcess
              : CommandBenchmark.createProcessRunner(LaunchOptions.findOwnLauncher());
      new CommandBenchmark(fixture, startTable(Map.of("command", runner), 0), directory, options)
          .measureFeatures();
    } finally {
      IoUtil.delete(directory.toFile(), true);
    }
  }

  private static String runInProcess(List<String> arguments) throws IOException {
    StringWriter output = new StringWriter();
    int exitCode =
        SkywayCommand.createCommandLine()
            .setOut(new PrintWriter(output))
            .execute(arguments.toArray(String[]::new));
    if (exitCode != 0) {
      throw new IOException("%s exited with %d: %.300s".formatted(arguments, exitCode, output));
    }
    return output.toString();
  }

  /** Prints the header, and returns a timer that prints the rows. */
  private <S> CallTimer<S> startTable(Map<String, S> interfaceByName, int warmUpCount) {
    printRow("feature", "input", interfaceByName.keySet().stream());
    return new CallTimer<>(
        interfaceByName,
        warmUpCount,
        repetitionCount,
        result -> {
          results.add(result);
          printRow(
              result.feature(),
              result.input(),
              interfaceByName.keySet().stream()
                  .map(name -> formatTiming(result.timings().get(name))));
        });
  }

  private void printRow(String feature, String input, Stream<String> columns) {
    spec.commandLine()
        .getOut()
        .printf(
            "%-18s %-26s%s%n",
            feature, input, columns.map("%18s"::formatted).collect(Collectors.joining()));
  }

  private static String formatTiming(CallTimer.@Nullable Timing timing) {
    return timing == null
        ? "-"
        : String.format(Locale.ROOT, "%.1f (%.1f)", timing.median(), timing.max());
  }
}
