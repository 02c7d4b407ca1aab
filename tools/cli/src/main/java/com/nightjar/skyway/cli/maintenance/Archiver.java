package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ArchivePlanner;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.TimeUnit;

/**
 * Writes, verifies and commits one archive file. The file is named after its start and keeps its
 * plans once it exists, because an interrupted run's change may still commit.
 */
final class Archiver {
  private static final long PROGRESS_INTERVAL_COUNT = 500_000;

  private final SkywayClient client;
  private final PrintWriter output;
  private final RunningCluster cluster;
  private final Path file;
  private final String operator;
  private final long cutoffSeconds;

  Archiver(SkywayClient client, String operator, Path directory, Duration age, PrintWriter output)
      throws IOException {
    this.client = client;
    this.operator = operator;
    this.output = output;
    cluster = new RunningCluster(client, null);
    file = directory.resolve("plans-" + Positions.formatPosition(cluster.getAfter()) + ".archive");
    // An engine evicts plans by the position clock, which may lag.
    long nowSeconds =
        Math.min(
            Instant.now().getEpochSecond(),
            TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(cluster.getThrough())));
    Airspace airspace = cluster.getAirspace();
    cutoffSeconds =
        airspace.getSlotStartSeconds(airspace.getStartSlot(nowSeconds - age.toSeconds()));
  }

  void reportDryRun() throws IOException {
    reportRange("Would archive", Files.exists(file) ? verifyFile(file) : selectPlans());
  }

  /** Returns the position through which the cluster's plans are then archived. */
  long archivePlans() throws IOException {
    if (Files.notExists(file)) {
      ArchivePlanner planner = selectPlans();
      if (planner.getPlanCount() == 0) {
        reportRange("Archived", planner);
        return cluster.getAfter();
      }
      writePlans(file, planner);
    } else {
      // An earlier run's file lacks the replacements since then. Readers ignore a hidden file.
      Path newFile = file.resolveSibling("." + file.getFileName());
      Files.deleteIfExists(newFile);
      writePlans(newFile, verifyFile(file));
      ArchivePlanner _ = verifyFile(newFile);
      DurableFiles.renameFile(newFile, file);
    }
    ArchivePlanner planner = verifyFile(file);
    ArchivedRange range = planner.createRange();
    commitEdit(planner.createEdit());
    reportRange("Archived", planner);
    return range.through();
  }

  private void writePlans(Path path, ArchivePlanner planner) throws IOException {
    output.printf("Writing %s.%n", path);
    BackupFile.writeFile(
        path, new RunningCluster(cluster, planner.createRange().through(), planner.getSummary()));
  }

  private void commitEdit(RetentionEdit edit) throws IOException {
    Configuration configuration = client.readConfiguration().toConfiguration();
    Plan change =
        new ConfigurationChange(configuration.getVersion(), edit).toPlan(operator, "archive");
    if (configuration.getArchive().range().through() != cluster.getAfter()
        || client.submitPlan(change).status() != PlanStatus.ADMITTED) {
      throw new IOException(
          "another change of the configuration came first; run the command again");
    }
  }

  private ArchivePlanner selectPlans() {
    ArchivePlanner planner = createPlanner();
    var _ = cluster.streamRecords().allMatch(record -> addPlan(planner, record.decided()));
    return planner;
  }

  /** Reads the file from the disk. The cluster compares the resulting digest with its own. */
  private ArchivePlanner verifyFile(Path path) throws IOException {
    output.printf("Verifying %s.%n", path);
    BackupFile archive = new BackupFile(path);
    if (!archive.getBase().equals(cluster.getBase())) {
      throw new IOException(path + " does not continue this cluster's archive");
    }
    ArchivePlanner planner = createPlanner();
    archive.scanPlans(plan -> {
      if (!PlanCodec.encodeSavedPlan(plan.plan().decodePlan(), archive.getAirspace())
          .equals(plan.plan())) {
        throw new IOException("%s has other content for plan %s".formatted(path, plan.getId()));
      }
      if (!addPlan(planner, plan)) {
        throw new IOException(
            "%s has plan %s, which is too recent; repeat the run that wrote it, with its --older-than-days"
                .formatted(path, plan.getId()));
      }
    });
    return planner;
  }

  private ArchivePlanner createPlanner() {
    return new ArchivePlanner(
        cluster.getBase().range(), cluster.getBase().summary(), cutoffSeconds);
  }

  private boolean addPlan(ArchivePlanner planner, DecidedPlan plan) {
    if ((planner.getPlanCount() + 1) % PROGRESS_INTERVAL_COUNT == 0) {
      output.printf("  read %d plans%n", planner.getPlanCount() + 1);
    }
    return planner.addPlan(plan);
  }

  private void reportRange(String verb, ArchivePlanner planner) {
    ArchivedRange range = planner.createRange();
    output.printf(
        "%s %d plans from before %s, through position %s; %d archived plans stay in the cluster.%n",
        verb,
        planner.getPlanCount(),
        Instant.ofEpochSecond(cutoffSeconds),
        Positions.formatPosition(range.through()),
        range.keptPositions().size());
  }
}
