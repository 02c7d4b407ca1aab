package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.VersionReport;
import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.VersionEdit;
import java.io.IOException;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Files a {@link VersionEdit}. The node that receives it checks and pins all nodes. */
@Command(
    name = "finalize",
    description =
        "Ends a rolling upgrade: activates the nodes' latest cluster version, after which the earlier release cannot start.")
final class FinalizeCommand implements Callable<Integer> {
  private static final Duration ADOPTION_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  @Mixin private ChangeOptions change;

  @Option(
      names = "--abort",
      description = "Cancels an unfinished finalization, so that a rollback is possible again.")
  private boolean isAbort;

  /** The cluster version after the change. */
  private int clusterVersion;

  @Override
  public Integer call() throws IOException, InterruptedException {
    try (SkywayClient client = change.getConnection().openClient()) {
      ChangeOptions.Report report =
          change.submitChange(
              client,
              change.getOperator(),
              configuration -> createEdit(configuration, readReports(client)));
      if (report.outcome() == ChangeOptions.Outcome.APPLIED) {
        waitForPinRemoval(client);
      }
      return switch (report.outcome()) {
        case APPLIED ->
            change.printReport(
                report,
                (isAbort
                        ? "applied: the cluster version stays %d, and a rollback is possible"
                        : "applied: the cluster version is now %d")
                    .formatted(clusterVersion));
        case UNCHANGED ->
            change.printReport(
                report, "unchanged: cluster version %d is already final".formatted(clusterVersion));
        case WOULD_APPLY ->
            change.printReport(report, "dry run: the cluster version would be " + clusterVersion);
        case PROVISIONAL, REFUSED, SUPERSEDED, UNDECIDED -> change.printReport(report);
      };
    }
  }

  private @Nullable VersionEdit createEdit(
      Configuration configuration, Map<String, VersionReport> reportsByNode) {
    if (reportsByNode.isEmpty()) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "no node reports its cluster version");
    }
    Collection<VersionReport> reports = reportsByNode.values();
    int active =
        reports.stream()
            .mapToInt(VersionReport::active)
            .reduce(configuration.getFinalizedClusterVersion(), Math::max);
    int latest =
        reports.stream()
            .mapToInt(VersionReport::latest)
            .reduce(ClusterVersion.LATEST.getNumber(), Math::max);
    clusterVersion = isAbort ? active : Math.max(active, latest);
    if (latest <= active) {
      if (isAbort) {
        throw RequestException.createInvalid(
            "cluster version %d is already final, so no rollback is possible", active);
      }
      return null;
    }
    if (isAbort) {
      return new VersionEdit(active);
    }
    // A dry run pins no node, so it gets no objection from the server.
    reportsByNode.forEach((name, report) -> {
      if (change.isDryRun()
          && report.findObjection(name, latest) instanceof RequestException error) {
        throw error;
      }
    });
    change.printProgress("raising the cluster version from %d to %d".formatted(active, latest));
    return new VersionEdit(latest);
  }

  private void waitForPinRemoval(SkywayClient client) throws InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, VersionReport> pinned;
    do {
      Thread.sleep(POLL_INTERVAL);
      pinned = readReports(client);
      pinned.values().removeIf(report -> report.pinned() == report.active());
    } while (!pinned.isEmpty() && System.nanoTime() - startNanos < ADOPTION_TIMEOUT.toNanos());
    if (!pinned.isEmpty()) {
      change.printProgress("these nodes have not stored the outcome yet: " + pinned.keySet());
    }
  }

  private Map<String, VersionReport> readReports(SkywayClient client) {
    Map<String, VersionReport> reportsByNode = new TreeMap<>();
    for (ClusterReport.NodeReport node : ClusterReport.collectReport(client).nodes()) {
      if (node.readVersions() instanceof VersionReport report) {
        reportsByNode.put(node.name(), report);
      } else if (change.isDryRun() && !isAbort) {
        throw new RequestException(
            ErrorCode.UNAVAILABLE,
            "node %s does not respond: %s".formatted(node.name(), node.detail()));
      }
    }
    return reportsByNode;
  }
}
