package com.nightjar.skyway.lab;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.bench.baseline.BaselineNode;
import com.nightjar.skyway.bench.cluster.SystemUnderTest;
import com.nightjar.skyway.bench.compare.LatencyChart;
import com.nightjar.skyway.bench.compare.Trial;
import com.nightjar.skyway.bench.compare.TrialRunner;
import com.nightjar.skyway.bench.load.LatencyFloors;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.WorkloadConfig;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Compares Skyway with the total-order baseline, and with other checkouts. */
@Command(
    name = "compare",
    description = {
      "Runs Skyway and a batched Raft log (Apache Ratis) on this machine, with the reference network's delays,"
          + " at several rates.",
      "Writes results.json and latency.svg. The systems alternate, each trial on a new cluster."
    })
final class CompareCommand implements Callable<Integer> {
  private static final String SKYWAY = "skyway";
  private static final String INSECURE_SKYWAY = "skyway-insecure";
  private static final String RATIS = "ratis";

  @Spec private CommandSpec spec;
  @Mixin private GeneratorOptions generator;
  @Mixin private LaunchOptions launch;

  @Option(
      names = "--rates",
      split = ",",
      defaultValue = "2000,10000,20000,40000",
      description = "Offered operations a second. Default: ${DEFAULT-VALUE}.")
  private List<Integer> rates;

  @Option(
      names = "--repetitions",
      defaultValue = "3",
      description = "Trials of each system at each rate. Default: ${DEFAULT-VALUE}.")
  private int repetitionCount;

  @Option(
      names = "--warm-up-seconds",
      defaultValue = "10",
      description = "The initial period that results omit. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds;

  @Option(
      names = "--priming-seconds",
      defaultValue = "20",
      description =
          "Light traffic before each trial, which warms the JIT of every system. Default: ${DEFAULT-VALUE}.")
  private int primingSeconds;

  @Option(
      names = "--systems",
      split = ",",
      defaultValue = SKYWAY + "," + RATIS,
      description =
          "The systems of this checkout to run: skyway (with TLS and tokens), skyway-insecure or ratis. Default: ${DEFAULT-VALUE}.")
  private List<String> systemNames;

  @Option(
      names = "--http2",
      negatable = true,
      defaultValue = "true",
      fallbackValue = "true",
      description = "Sends to Skyway over HTTP/2, the default, or else over HTTP/1.1.")
  private boolean usesHttp2;

  @Option(
      names = "--checkout",
      paramLabel = "NAME=DIR",
      description = "Also runs Skyway from another checkout. May be repeated.")
  private Map<String, Path> checkouts = new LinkedHashMap<>();

  @Option(
      names = "--ratis-batch-us",
      defaultValue = "" + BaselineNode.DEFAULT_BATCH_MICROS,
      description =
          "Microseconds between the Raft leader's log entries. Default: ${DEFAULT-VALUE}.")
  private int batchMicros;

  @Override
  public Integer call() throws IOException, InterruptedException {
    PlanValidator.requireRange("--priming-seconds", primingSeconds, 0, 600);
    PlanValidator.requireRange("--repetitions", repetitionCount, 1, 100);
    PlanValidator.requireRange("--ratis-batch-us", batchMicros, 100, 1_000_000);
    List<Topology.Region> regions = launch.listRegions();
    List<WorkloadConfig> workloads =
        rates.stream().map(rate -> generator.createConfig(rate, regions, Part.WHOLE)).toList();
    PlanValidator.requireRange(
        "--warm-up-seconds", warmUpSeconds, 0, workloads.getFirst().durationSeconds() - 1L);
    List<SystemUnderTest> systems = listSystems();
    TrialRunner runner =
        new TrialRunner(
            launch.prepareLauncher(),
            launch.getOutputDirectory(),
            primingSeconds,
            Duration.ofSeconds(warmUpSeconds));
    List<Trial> trials = new ArrayList<>();
    for (WorkloadConfig workload : workloads) {
      for (int repetition = 1; repetition <= repetitionCount; repetition++) {
        for (SystemUnderTest system : systems) {
          trials.add(
              runner.runTrial(
                  system,
                  workload,
                  repetition,
                  line -> spec.commandLine().getErr().println(system.name() + line)));
          spec.commandLine().getOut().println(trials.getLast().formatLine());
          writeResults(workload, trials);
        }
      }
    }
    return trials.stream().anyMatch(trial -> Objects.equals(trial.isVerified(), false)) ? 1 : 0;
  }

  private List<SystemUnderTest> listSystems() {
    Path launcher = LaunchOptions.findOwnLauncher();
    List<SystemUnderTest> systems = new ArrayList<>();
    for (String name : new LinkedHashSet<>(systemNames)) {
      systems.add(
          switch (name) {
            case SKYWAY, INSECURE_SKYWAY ->
                launch.createSkywaySystem(name, launcher, name.equals(SKYWAY), usesHttp2);
            case RATIS ->
                new SystemUnderTest(
                    name,
                    launcher,
                    List.of(
                        "bench",
                        BaselineNodeCommand.NAME,
                        "--batch-us",
                        Integer.toString(batchMicros)),
                    false,
                    false,
                    false);
            default ->
                throw new ParameterException(
                    spec.commandLine(),
                    "--systems has \"%s\", expected %s, %s or %s"
                        .formatted(name, SKYWAY, INSECURE_SKYWAY, RATIS));
          });
    }
    checkouts.forEach((name, directory) -> {
      if (!name.matches("\\w[\\w.-]*") || systemNames.contains(name)) {
        throw new ParameterException(
            spec.commandLine(),
            "--checkout has the name \"%s\", expected a new name of letters, digits, '.', '-' and '_'"
                .formatted(name));
      }
      systems.add(
          launch.createSkywaySystem(name, LaunchOptions.findLauncher(directory), true, usesHttp2));
    });
    return systems;
  }

  /** Runs after each trial, so that an interrupted comparison keeps its results. */
  private void writeResults(WorkloadConfig workload, List<Trial> trials) throws IOException {
    String title =
        "%s, %s, %d s with %d s of warm-up"
            .formatted(
                workload.profile(),
                launch.describeMachine(),
                workload.durationSeconds(),
                warmUpSeconds);
    ResponseJson.MAPPER
        .writerWithDefaultPrettyPrinter()
        .writeValue(
            launch.getOutputDirectory().resolve("results.json").toFile(),
            new TreeMap<>(Map.of("setup", title, "trials", trials)));
    int floorMillis = Collections.max(LatencyFloors.computeFloors(workload.regions()).values());
    Files.writeString(
        launch.getOutputDirectory().resolve("latency.svg"),
        LatencyChart.drawChart(title, trials, floorMillis));
  }
}
