package com.nightjar.skyway.bench.overload;

import com.nightjar.skyway.bench.cluster.ProcessCluster;
import com.nightjar.skyway.bench.load.LoadConfig;
import com.nightjar.skyway.bench.load.LoadRunner;
import com.nightjar.skyway.bench.load.RunReport;
import com.nightjar.skyway.bench.load.RunStatistics;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.HdrHistogram.Histogram;

/**
 * Runs a workload through a {@link Disturbance}, during which the {@code failedRegionCount} regions
 * nearest to the middle one hang. A Java client in that region files ordinary flights if it hangs,
 * and otherwise emergencies.
 */
public record OverloadBenchmark(Disturbance disturbance, int failedRegionCount) {
  private static final Duration START_DELAY = Duration.ofSeconds(2);

  /** Returns the report. */
  public String runBenchmark(ProcessCluster cluster, Workload workload, Consumer<String> progress)
      throws IOException, InterruptedException, ExecutionException {
    Topology topology = cluster.getTarget().topology();
    int regionIndex = (topology.regions().size() - 1) / 2;
    List<Topology.Node> failedNodes =
        topology.listRegionsByDistance(regionIndex).stream()
            .limit(failedRegionCount)
            .map(region -> topology.nodes().get(topology.getNodeIndex(0, region)))
            .toList();
    OverloadReport report =
        new OverloadReport(disturbance, failedNodes.stream().map(Topology.Node::region).toList());
    ClientProbe probe = new ClientProbe(cluster.getTarget(), regionIndex, failedNodes.isEmpty());
    Instant startTime = Instant.now().plus(START_DELAY);
    try (ExecutorService executor = Executors.newFixedThreadPool(2)) {
      Future<Histogram> probeLatencies =
          executor.submit(() -> probe.measureLatencies(startTime, disturbance));
      Future<?> failure =
          executor.submit(() -> {
            Thread.sleep(
                Duration.between(Instant.now(), startTime.plusSeconds(disturbance.startSeconds())));
            cluster.pauseNodes(failedNodes, Duration.ofSeconds(disturbance.durationSeconds()));
            return failedNodes;
          });
      RunStatistics statistics =
          LoadRunner.runWorkload(
              cluster.getTarget(),
              new SurgeWorkload(workload, disturbance),
              createConfig(cluster, startTime),
              progress,
              report);
      progress.accept(RunReport.formatReport(statistics));
      failure.get();
      return report.formatReport(
          failedNodes.isEmpty() ? "Emergencies" : "A failed region's Java client",
          probeLatencies.get());
    }
  }

  /** In a surge, every refusal is final, so that its latency is that of the first. */
  private LoadConfig createConfig(ProcessCluster cluster, Instant startTime) {
    return new LoadConfig(
        startTime,
        Duration.ofSeconds(disturbance.startSeconds()),
        Duration.ofMillis(
            failedRegionCount == 0
                ? LoadConfig.DEFAULT_OPERATION_TIMEOUT_MILLIS
                : LoadConfig.DEFAULT_ATTEMPT_TIMEOUT_MILLIS),
        Duration.ofMillis(failedRegionCount == 0 ? 0 : LoadConfig.DEFAULT_OPERATION_TIMEOUT_MILLIS),
        Math.max(
            LoadConfig.getDefaultThreadCount(), Runtime.getRuntime().availableProcessors() / 4),
        LoadConfig.DEFAULT_MAX_CONNECTION_COUNT,
        new LoadConfig.Sending(
            /* usesHttp2= */ true, LoadConfig.Sending.DEFAULT_BATCH_INTERVAL_MICROS, 0),
        Duration.ZERO,
        cluster.getHistoryFile());
  }
}
