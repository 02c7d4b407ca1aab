package com.nightjar.skyway.lab;

import com.nightjar.skyway.bench.load.LoadConfig;
import com.nightjar.skyway.bench.load.LoadRunner;
import com.nightjar.skyway.bench.load.RunStatistics;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.workload.GeneratedWorkload;
import com.nightjar.skyway.workload.Part;
import com.nightjar.skyway.workload.Workload;
import com.nightjar.skyway.workload.WorkloadFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Sends a workload to a running cluster. */
@Command(
    name = "run",
    description = {
      "Sends a workload open loop, and reports latency from the intended send times.",
      "Give --workload, or --rate to generate the operations while sending."
          + " The exit code is 1 if any operation ends without an answer."
    })
final class RunCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOption clusterOption;
  @Mixin private GeneratorOptions generator;

  @Option(
      names = "--workload",
      paramLabel = "DIR",
      description = "A directory from 'bench generate'.")
  private @Nullable Path workloadDirectory;

  @Option(names = "--rate", description = "Generated operations a second, of all parts together.")
  private @Nullable Integer ratePerSecond;

  @Option(
      names = "--part",
      paramLabel = "I/N",
      defaultValue = "0/1",
      description = "Sends share I, counted from 0, of N. Default: ${DEFAULT-VALUE}.")
  private String partText;

  @Option(
      names = "--start-at",
      paramLabel = "TIME",
      description =
          "The common start of all parts, such as 2027-01-06T18:00:00Z. Default: when ready.")
  private @Nullable Instant startTime;

  @Option(
      names = "--warm-up-seconds",
      defaultValue = "10",
      description = "The initial period that the report omits. Default: ${DEFAULT-VALUE}.")
  private int warmUpSeconds;

  @Option(
      names = "--attempt-timeout-ms",
      defaultValue = "" + LoadConfig.DEFAULT_ATTEMPT_TIMEOUT_MILLIS,
      description =
          "When a silent node is abandoned for the next region. Default: ${DEFAULT-VALUE}.")
  private int attemptTimeoutMillis;

  @Option(
      names = "--timeout-ms",
      defaultValue = "" + LoadConfig.DEFAULT_OPERATION_TIMEOUT_MILLIS,
      description =
          "When an operation is no longer retried; 0 disables retries. Default: ${DEFAULT-VALUE}.")
  private int operationTimeoutMillis;

  @Option(
      names = "--threads",
      description = "Sending threads. Default: half of the cores, at most 4.")
  private int threadCount = LoadConfig.getDefaultThreadCount();

  @Option(
      names = "--max-connections",
      defaultValue = "" + LoadConfig.DEFAULT_MAX_CONNECTION_COUNT,
      description = "Keep it below 'ulimit -n'. Default: ${DEFAULT-VALUE}.")
  private int maxConnectionCount;

  // Off by default so that results compare with the baseline, which has only HTTP/1.1. It saves two
  // packets for each request, so use it when nodes are short of CPU. See journal/scaling.md.
  @Option(
      names = "--http2",
      description = "Multiplexes each thread's requests to a node on one HTTP/2 connection.")
  private boolean usesHttp2;

  @Option(
      names = "--batch-interval-us",
      defaultValue = "" + LoadConfig.Sending.DEFAULT_BATCH_INTERVAL_MICROS,
      description =
          "Operations due within this interval are sent together; the delay counts as latency."
              + " Default: ${DEFAULT-VALUE}.")
  private int batchIntervalMicros;

  // Off by default, because it hides a cluster's first second. Use it when cold generators would
  // start seconds late, and then send a burst. See journal/scaling.md.
  @Option(
      names = "--ramp-seconds",
      description =
          "Sends this many first seconds of the warm-up in twice the time, at a rising rate. Default: 0.")
  private int rampSeconds;

  @Option(
      names = "--routing",
      defaultValue = "steered",
      description =
          "steered follows Skyway-Steer, home always sends to the shard's node, and random to any node of the region. Default: ${DEFAULT-VALUE}.")
  private LoadConfig.Routing routing = LoadConfig.Routing.STEERED;

  @Option(
      names = "--failover",
      defaultValue = "timeouts",
      description =
          "timeouts waits for each request to a silent node, and probes leaves it as the Java client does. Default: ${DEFAULT-VALUE}.")
  private LoadConfig.Failover failover = LoadConfig.Failover.TIMEOUTS;

  @Option(
      names = "--offset-hours",
      defaultValue = "0",
      description =
          "Books this much later, so that a second run finds unused airspace. Default: ${DEFAULT-VALUE}.")
  private int offsetHours;

  @Option(
      names = "--history",
      paramLabel = "FILE",
      description = "Records every outcome for 'skyway verify'.")
  private @Nullable Path historyFile;

  @Option(
      names = "--summary",
      paramLabel = "FILE",
      description = "Writes the statistics as JSON, which 'bench report' merges.")
  private @Nullable Path summaryFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    Part part = Part.parsePart(partText);
    if (part.count() > 1 && startTime == null) {
      throw new ParameterException(
          spec.commandLine(), "--part %s requires --start-at".formatted(partText));
    }
    if (summaryFile != null) {
      // An unwritable path fails now, not after the run.
      Files.write(summaryFile, new byte[0]);
    }
    TargetCluster cluster = clusterOption.openCluster();
    LoadConfig config =
        new LoadConfig(
            startTime,
            Duration.ofSeconds(warmUpSeconds),
            Duration.ofMillis(attemptTimeoutMillis),
            Duration.ofMillis(operationTimeoutMillis),
            threadCount,
            maxConnectionCount,
            new LoadConfig.Sending(usesHttp2, batchIntervalMicros, rampSeconds, routing, failover),
            Duration.ofHours(offsetHours),
            historyFile);
    RunStatistics statistics;
    try (Workload workload = openWorkload(cluster, part)) {
      statistics =
          LoadRunner.runWorkload(cluster, workload, config, spec.commandLine().getErr()::println);
    }
    return ReportCommand.reportStatistics(spec, statistics, summaryFile);
  }

  private Workload openWorkload(TargetCluster cluster, Part part) throws IOException {
    if (ratePerSecond != null && workloadDirectory == null) {
      return new GeneratedWorkload(
          generator.createConfig(ratePerSecond, cluster.topology().regions(), part));
    }
    boolean hasGeneratorOption =
        Stream.of("--rate", "--profile", "--seconds", "--seed", "--remote-share", "--days", "--run")
            .anyMatch(spec.commandLine().getParseResult()::hasMatchedOption);
    if (workloadDirectory == null || hasGeneratorOption) {
      throw new ParameterException(
          spec.commandLine(),
          "expected either --workload, or --rate with the other generator options");
    }
    return WorkloadFiles.openWorkload(workloadDirectory, part);
  }
}
