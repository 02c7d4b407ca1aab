package com.nightjar.skyway.server.runtime;

import com.nightjar.skyway.membership.ProvisionalSuspensions;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.server.cluster.ReloadableSslContext;
import com.nightjar.skyway.server.cluster.SecurityFiles;
import com.nightjar.skyway.server.scheduling.PeriodicTask;
import com.nightjar.skyway.server.transport.PeerListener;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.slf4j.event.Level;

/**
 * Watches a node from threads of its own. Checks that read files have a separate thread, so a
 * stalled disk cannot hide itself. See journal/node-health.md.
 */
final class NodeMonitor implements AutoCloseable {
  private static final Duration DISK_INTERVAL = Duration.ofMillis(500);
  private static final Duration GENERATION_INTERVAL = Duration.ofMillis(100);
  private static final Duration RELOAD_INTERVAL = Duration.ofSeconds(2);

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final ScheduledExecutorService statusThread = createThread("monitor");
  private final ScheduledExecutorService fileThread = createThread("file-monitor");
  private final NodeSettings settings;
  private final FailureLatch failure;

  private final NodeMetrics metrics;

  private final Generations generations;

  NodeMonitor(
      NodeSettings settings, Generations generations, PeerListener listener, FailureLatch failure) {
    this.failure = failure;
    this.settings = settings;
    this.generations = generations;
    metrics = new NodeMetrics(registry, generations::getCurrent);
    metrics.registerStatus();
    metrics.registerTransport(listener);
    metrics.registerLog();
    metrics.registerScrub();
    metrics.updateStreams();
    repeatCheck(statusThread, GENERATION_INTERVAL, this::shareSpaceBetweenGenerations);
    StatusLogger statusLogger = new StatusLogger(settings.logger());
    repeatCheck(
        statusThread,
        StallDetector.POLL_INTERVAL,
        () -> generations.listReplicas().forEach(GenerationRuntime::checkStalls));
    repeatCheck(
        statusThread,
        StallDetector.POLL_INTERVAL,
        () -> {
          metrics.updateStreams();
          metrics.registerNewCounters();
          GenerationRuntime current = generations.getCurrent();
          statusLogger.logChanges(current.getService().getStatus(), current.getLayout().topology());
        });
  }

  PrometheusMeterRegistry getRegistry() {
    return registry;
  }

  void watchVersions(VersionManager versions) {
    metrics.addGauge("cluster.version", _ -> versions.getState().active());
    metrics.addGauge("cluster.version.pinned", _ -> versions.getState().pinned());
    metrics.addGauge("cluster.version.latest", _ -> ClusterVersion.LATEST.getNumber());
    metrics.addGauge(
        "differing.nodes", _ -> generations.getCurrent().getRegistry().listDifferingNodes().size());
  }

  void watchSuspensions(GossipedValue<ProvisionalSuspensions> suspensions) {
    metrics.addGauge(
        "provisional.suspensions",
        _ ->
            suspensions.getValue().entries().stream()
                .filter(ProvisionalSuspensions.Entry::suspended)
                .count());
  }

  /** Tells the replicas which plans the disk has space for. */
  void watchDisk() throws IOException {
    AtomicReference<DiskSpace> latest = new AtomicReference<>(generations.measureDiskSpace());
    Supplier<DiskSpace> getSpace = () -> Objects.requireNonNull(latest.get());
    metrics.addGauge("disk.free.bytes", _ -> getSpace.get().freeBytes());
    metrics.addGauge("disk.total.bytes", _ -> getSpace.get().totalBytes());
    metrics.addGauge("disk.reserve.bytes", _ -> getSpace.get().reserveBytes());
    repeatCheck(
        fileThread,
        DISK_INTERVAL,
        () -> {
          DiskSpace space = generations.measureDiskSpace();
          latest.set(space);
          MemoryLevel oldLevel = generations.getCurrent().getRegistry().getOwnDiskLevel();
          for (GenerationRuntime replica : generations.listReplicas()) {
            replica.getRegistry().publishOwnDiskLevel(space.getLevel());
          }
          if (space.getLevel() != oldLevel) {
            boolean hasSpace = space.getLevel() == MemoryLevel.NORMAL;
            settings
                .logger()
                .atLevel(hasSpace ? Level.INFO : Level.ERROR)
                .addKeyValue("free_bytes", space.freeBytes())
                .addKeyValue("reserve_bytes", space.reserveBytes())
                .log(
                    hasSpace
                        ? "disk space is available"
                        : "the disk is full; the shard refuses plans unless a majority has space");
          }
        });
  }

  /**
   * Runs {@code reloadFiles} periodically, and reports when the certificates of {@code context}
   * expire.
   */
  void watchSecurityFiles(Runnable reloadFiles, ReloadableSslContext context) {
    SecurityFiles files = settings.cluster().getSecurityFiles();
    repeatCheck(fileThread, RELOAD_INTERVAL, reloadFiles::run);
    watchCertificate(
        "node", files.getNodeCertificate(settings.nodeName()), context::getCertificateExpiry);
    watchCertificate("ca", files.getCaCertificate(), context::getCaExpiry);
  }

  @Override
  public void close() {
    statusThread.shutdown();
    fileThread.shutdown();
  }

  /**
   * Counts both generations of a layout change against one index limit. The copy pauses at that
   * limit and at the disk's reserve, unless the handover is decided and will free the predecessor.
   */
  private void shareSpaceBetweenGenerations() {
    List<GenerationRuntime> replicas = generations.listReplicas();
    GenerationRuntime oldest = replicas.getFirst();
    if (replicas.size() == 1) {
      oldest.getRegistry().publishOtherGeneration(0, /* pausesCopy= */ false);
      return;
    }
    GenerationRuntime successor = replicas.getLast();
    boolean isShort =
        oldest.getIndexBytes() + successor.getIndexBytes()
                > oldest.getService().getStatus().memory().indexLimitBytes()
            || oldest.getRegistry().getOwnDiskLevel() != MemoryLevel.NORMAL;
    boolean isHandoverKnown =
        oldest.getService().getGenerationStatus().hasKnownEnd()
            || successor.getRegistry().getGenerationRange().hasKnownStart();
    oldest.getRegistry().publishOtherGeneration(successor.getIndexBytes(), /* pausesCopy= */ false);
    successor
        .getRegistry()
        .publishOtherGeneration(oldest.getIndexBytes(), isShort && !isHandoverKnown);
  }

  private void watchCertificate(String label, Path file, Supplier<Instant> getExpiry) {
    CertificateExpiry expiry = new CertificateExpiry(getExpiry);
    metrics.addGauge(
        "certificate.expiry.timestamp.seconds",
        _ -> expiry.getExpiry().getEpochSecond(),
        "certificate",
        label);
    repeatCheck(
        fileThread,
        RELOAD_INTERVAL,
        () -> {
          if (expiry.pollWarning(Instant.now())) {
            settings
                .logger()
                .atWarn()
                .addKeyValue("file", file)
                .addKeyValue("expiry", expiry.getExpiry())
                .log(
                    "a certificate expires soon or has expired; renew it as docs/maintenance.md describes");
          }
        });
  }

  /** An error is fatal. */
  private void repeatCheck(ScheduledExecutorService thread, Duration interval, PeriodicTask check) {
    PeriodicTask.startTask(thread, interval, check, settings.logger(), failure);
  }

  private static ScheduledExecutorService createThread(String name) {
    return Executors.newSingleThreadScheduledExecutor(
        Thread.ofPlatform().name(name).daemon().factory());
  }
}
