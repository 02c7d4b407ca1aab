package com.nightjar.skyway.bench.overload;

import com.nightjar.skyway.bench.load.RunStatistics;
import com.nightjar.skyway.bench.load.TargetCluster;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.SynchronizedHistogram;

/** Files flights open loop through the Java client of one region, with its default settings. */
record ClientProbe(TargetCluster cluster, int regionIndex, boolean filesEmergencies) {
  private static final String OPERATOR = "java-client";
  private static final long INTERVAL_MICROS = 10_000;
  private static final int NOISE_DB = 60;

  /** Returns the latencies of the flights that were due during {@code disturbance}. */
  Histogram measureLatencies(Instant startTime, Disturbance disturbance)
      throws InterruptedException {
    Histogram latencies = new SynchronizedHistogram(3);
    long endMicros = 1_000_000L * (disturbance.startSeconds() + disturbance.durationSeconds());
    try (SkywayClient client =
            SkywayClient.connect(cluster.createClientConfig(regionIndex, OPERATOR));
        ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor()) {
      for (long atMicros = 0; atMicros < endMicros; atMicros += INTERVAL_MICROS) {
        Instant dueTime = startTime.plus(atMicros, ChronoUnit.MICROS);
        Plan flight = createFlight(startTime, atMicros / INTERVAL_MICROS);
        boolean isMeasured = disturbance.containsTime(atMicros);
        Thread.sleep(Duration.between(Instant.now(), dueTime));
        executor.execute(() -> {
          long latencyMicros = submitFlight(client, flight, dueTime);
          if (isMeasured) {
            latencies.recordValue(latencyMicros);
          }
        });
      }
    }
    return latencies;
  }

  private static long submitFlight(SkywayClient client, Plan flight, Instant dueTime) {
    try {
      return client.submitPlan(flight).position() == null
          ? RunStatistics.INFINITE_MICROS
          : ChronoUnit.MICROS.between(dueTime, Instant.now());
    } catch (RequestException _) {
      return RunStatistics.INFINITE_MICROS;
    }
  }

  private Plan createFlight(Instant startTime, long index) {
    Topology.Region region = cluster.topology().regions().get(regionIndex);
    long cell =
        Cells.H3.latLngToCell(
            region.latitude(), region.longitude(), cluster.airspace().getConfig().cellResolution());
    long startSeconds = startTime.plus(Duration.ofDays(20)).getEpochSecond() + 60 * index;
    Reservation reservation =
        new Reservation(CellSet.of(cell), 1, Window.ofSeconds(startSeconds, startSeconds + 1));
    return new Plan(
        OPERATOR,
        "flight-" + index,
        1,
        NOISE_DB,
        filesEmergencies,
        List.of(reservation),
        List.of(),
        List.of());
  }
}
