package com.nightjar.skyway.server.admin;

import com.nightjar.skyway.api.ResponseJson;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.server.filing.TrafficMeter;
import com.nightjar.skyway.server.scheduling.PeriodicTask;
import com.nightjar.skyway.server.scheduling.StepScheduler;
import com.nightjar.skyway.sharding.NodeUsage;
import com.nightjar.skyway.sharding.SampledPlan;
import com.nightjar.skyway.sharding.ShardBalancer;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * Measures this node's traffic and utilization, from which commands rebalance the shards. See
 * journal/measured-load.md. It is thread-safe.
 */
public final class UsageService implements AutoCloseable {
  public static final Duration MAX_SAMPLE_DURATION = Duration.ofDays(7);
  private static final Path TASK_DIRECTORY = Path.of("/proc/self/task");
  private static final int READING_INTERVAL_SECONDS = 5;
  private static final int SAVE_INTERVAL_SECONDS = 300;

  private final TrafficMeter traffic = new TrafficMeter(System::currentTimeMillis);
  private final long startMillis = System.currentTimeMillis();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("usage").daemon().factory());

  /** The last minute's readings, oldest first. Only {@link #thread} uses them. */
  private final Deque<ThreadUsage> readings = new ArrayDeque<>();

  private long savedMillis;
  private volatile Supplier<Map<Integer, Long>> cpuNanosByTask = Map::of;

  /** {@code sampleFile} keeps the sample across restarts. */
  public UsageService(@Nullable Path sampleFile) {
    PeriodicTask.startTask(thread, Duration.ofSeconds(READING_INTERVAL_SECONDS), this::addReading);
    if (sampleFile != null) {
      thread.execute(() -> loadSample(sampleFile));
      PeriodicTask.startTask(
          thread, Duration.ofSeconds(SAVE_INTERVAL_SECONDS), () -> saveSample(sampleFile));
    }
  }

  /** Makes the usage include that of the busiest task of {@code scheduler}. */
  public void watchTasks(StepScheduler scheduler) {
    cpuNanosByTask = scheduler::measureCpuNanosByTask;
    // The tasks may have run before the first reading.
    thread.execute(() -> {
      readings.clear();
      addReading();
    });
  }

  public TrafficMeter getTraffic() {
    return traffic;
  }

  /** Yields the usage, with at most {@code maxPlanCount} plans of the last {@code seconds}. */
  public CompletableFuture<NodeUsage> measureUsage(long seconds, long maxPlanCount) {
    PlanValidator.requireRange("seconds", seconds, 1, MAX_SAMPLE_DURATION.toSeconds());
    PlanValidator.requireRange("limit", maxPlanCount, 1, ShardBalancer.MAX_SAMPLE_SIZE);
    return CompletableFuture.supplyAsync(() -> createUsage(seconds, (int) maxPlanCount), thread);
  }

  @Override
  public void close() {
    thread.shutdown();
  }

  private NodeUsage createUsage(long seconds, int maxPlanCount) {
    int processorCount = Runtime.getRuntime().availableProcessors();
    ThreadUsage.Demand demand = readThreads().computeDemand(readings.getFirst(), processorCount);
    long nowMillis = System.currentTimeMillis();
    List<SampledPlan> plans = traffic.listPlans(nowMillis - 1000 * seconds);
    long firstMillis =
        plans.isEmpty() ? startMillis : Math.min(startMillis, plans.getFirst().timeMillis());
    return new NodeUsage(
        processorCount,
        demand.totalCores(),
        demand.busiestThreadCores(),
        Math.min((double) seconds, (double) (nowMillis - firstMillis) / 1000),
        SampledPlan.resamplePlans(plans, maxPlanCount, ThreadLocalRandom.current()),
        nowMillis - startMillis < 2000L * NodeUsage.MEASURED_SECONDS);
  }

  private void addReading() {
    readings.addLast(readThreads());
    if (readings.size() > NodeUsage.MEASURED_SECONDS / READING_INTERVAL_SECONDS) {
      readings.removeFirst();
    }
  }

  private ThreadUsage readThreads() {
    try {
      return ThreadUsage.readUsage(TASK_DIRECTORY, System.nanoTime(), cpuNanosByTask.get());
    } catch (IOException error) {
      throw new UncheckedIOException("cannot read " + TASK_DIRECTORY, error);
    }
  }

  private void loadSample(Path file) {
    savedMillis = startMillis;
    try (InputStream input =
        new GZIPInputStream(new ByteArrayInputStream(Files.readAllBytes(file)))) {
      // The stream compares its checksum only at its end.
      traffic.restoreLevels(
          ResponseJson.MAPPER.readValue(input.readAllBytes(), SampledPlan[][].class));
    } catch (IOException _) {
      // New traffic replaces an absent or damaged sample.
    }
  }

  /** Compresses for the checksum: one wrong digit of a zone would fail every rebalance. */
  static byte[] encodeSample(SampledPlan[][] levels) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (OutputStream output = new GZIPOutputStream(bytes)) {
      output.write(ResponseJson.formatResponse(levels));
    }
    return bytes.toByteArray();
  }

  private void saveSample(Path file) {
    long nowMillis = System.currentTimeMillis();
    try {
      if (!traffic.listPlans(savedMillis).isEmpty()) {
        DurableFiles.replaceFile(file, encodeSample(traffic.copyLevels()));
        savedMillis = nowMillis;
      }
    } catch (IOException _) {
      // The node reports a full or failed disk elsewhere, and the next interval tries again.
    }
  }
}
