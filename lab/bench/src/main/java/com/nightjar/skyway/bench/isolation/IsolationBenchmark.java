package com.nightjar.skyway.bench.isolation;

import com.nightjar.skyway.bench.load.LoadConfig;
import com.nightjar.skyway.bench.load.LoadRunner;
import com.nightjar.skyway.bench.load.RunReport;
import com.nightjar.skyway.bench.load.RunStatistics;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.workload.Workload;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;

/**
 * Runs the heavy-load client's loops against the node of one region, beside the other operators'
 * workload.
 *
 * @param seed selects the heavy-load client's scattered cells
 */
public record IsolationBenchmark(PhaseSchedule schedule, int regionIndex, long seed) {
  private static final Duration START_DELAY = Duration.ofSeconds(2);

  /** {@code cluster} is secure, and {@code workload} lasts as long as the schedule. */
  public IsolationReport runPhases(
      TargetCluster cluster, Workload workload, Path historyFile, Consumer<String> progress)
      throws IOException, InterruptedException, ExecutionException {
    Topology.Region region = cluster.topology().regions().get(regionIndex);
    String token =
        Objects.requireNonNull(cluster.security())
            .ordinaryTokenIssuer()
            .apply(HeavyRequests.OPERATOR);
    URI endpoint = cluster.getEndpoint(cluster.topology().getNodeIndex(0, regionIndex));
    HeavyLoadClient heavyLoadClient =
        new HeavyLoadClient(
            cluster, new HeavyRequests(cluster.airspace(), region, endpoint, token, seed));
    progress.accept("Saving the heavy-load client's plans");
    heavyLoadClient.saveSetupPlans();
    IsolationReport report = new IsolationReport(schedule, region.name());
    Instant startTime = Instant.now().plus(START_DELAY);
    ExecutorService executor = Executors.newSingleThreadExecutor();
    try {
      Future<List<HeavyLoadClient.Responses>> responses =
          executor.submit(() -> runLoops(heavyLoadClient, startTime, progress));
      LoadConfig config =
          LoadConfig.createWithoutRetries(
              startTime, Duration.ofSeconds(schedule.warmUpSeconds()), historyFile, true);
      RunStatistics statistics =
          LoadRunner.runWorkload(cluster, workload, config, progress, report);
      responses.get().forEach(report::addHeavyLoadClientResponses);
      progress.accept(RunReport.formatReport(statistics));
    } finally {
      executor.shutdownNow();
    }
    return report;
  }

  private List<HeavyLoadClient.Responses> runLoops(
      HeavyLoadClient heavyLoadClient, Instant startTime, Consumer<String> progress)
      throws IOException, InterruptedException {
    List<HeavyLoadClient.Responses> responses = new ArrayList<>();
    for (HeavyLoop loop : schedule.loops()) {
      Thread.sleep(
          Duration.between(
              Instant.now(),
              startTime.plusSeconds(schedule.getLoopStartSeconds(responses.size()))));
      progress.accept("Starting %s on %d connections".formatted(loop, loop.getConnectionCount()));
      responses.add(heavyLoadClient.runLoop(loop, Duration.ofSeconds(schedule.loopSeconds())));
      progress.accept("Stopped " + loop);
    }
    return responses;
  }
}
