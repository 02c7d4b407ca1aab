package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.ClientConfig;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Archive;
import com.nightjar.skyway.model.ArchivePlanner;
import com.nightjar.skyway.model.ArchivedRange;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RetentionEdit;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.maintenance.BackupChain;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.storage.DurableFiles;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Iterator;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/**
 * Writes, verifies and commits one archive file. The file is named after its start and keeps its
 * plans once it exists, because an interrupted run's change may still commit.
 */
final class Archiver {
  static final String PENDING_MARKER_NAME = ".pending";

  private static final long PROGRESS_INTERVAL_COUNT = 500_000;

  /** One change keeps, and releases, at most this many plans, so that it fits in a request. */
  private static final int MAX_EDIT_COUNT = 10_000;

  /** A node reads every kept plan before it accepts a change, and may read the new plans. */
  private static final Duration TIMEOUT_PER_KEPT_PLAN = Duration.ofMillis(5);

  private static final Duration TIMEOUT_PER_NEW_PLAN = Duration.ofNanos(100_000);

  private final SkywayClient client;
  private final ClientConfig config;
  private final Path directory;
  private final long maxPlanCount;
  private final PrintWriter output;
  private final RunningCluster cluster;
  private final Path file;

  /** Names the file whose plans may have been replaced since it was written. */
  private final Path pendingMarker;

  private final String operator;
  private final long cutoffSeconds;

  /**
   * @param through the position through which the cluster's plans are archived
   * @param mayEndEarly whether the file may end before the cutoff
   */
  record Result(long through, boolean mayEndEarly) {}

  /**
   * Reads through {@code client}, and submits changes through clients of {@code config}. A new file
   * gets at most {@code maxPlanCount} plans.
   */
  Archiver(
      SkywayClient client,
      ClientConfig config,
      String operator,
      Path directory,
      Duration age,
      long maxPlanCount,
      PrintWriter output)
      throws IOException {
    this.client = client;
    this.config = config;
    this.directory = directory;
    this.maxPlanCount = maxPlanCount;
    this.operator = operator;
    this.output = output;
    cluster = new RunningCluster(client, null);
    file = findFile(directory, cluster.getAfter());
    pendingMarker = directory.resolve(PENDING_MARKER_NAME);
    // An engine evicts plans by the position clock, which may lag.
    long nowSeconds =
        Math.min(
            Instant.now().getEpochSecond(),
            TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(cluster.getThrough())));
    Airspace airspace = cluster.getAirspace();
    cutoffSeconds =
        airspace.getSlotStartSeconds(airspace.getStartSlot(nowSeconds - age.toSeconds()));
  }

  /**
   * Returns the file for the plans above {@code after}. An earlier run may have committed a part of
   * it.
   */
  private static Path findFile(Path directory, long after) throws IOException {
    Path newFile =
        directory.resolve("plans-" + Positions.formatPosition(after) + BackupChain.ARCHIVE_SUFFIX);
    if (Files.isDirectory(directory) && Files.notExists(newFile)) {
      TreeSet<Path> files = new TreeSet<>();
      try (DirectoryStream<Path> entries = Files.newDirectoryStream(directory, "plans-*.archive")) {
        entries.forEach(files::add);
      }
      if (files.lower(newFile) instanceof Path previous
          && new BackupFile(previous).getThrough() > after) {
        return previous;
      }
    }
    return newFile;
  }

  void reportDryRun() throws IOException {
    if (Files.exists(file)) {
      ArchivePlanner _ = verifyFile(file);
    }
    reportRange("Would archive", selectPlans(Long.MAX_VALUE));
  }

  Result archivePlans() throws IOException, InterruptedException {
    BackupFile.deletePartialFiles(directory, "\\.?plans-.*\\.archive");
    if (Files.exists(pendingMarker)) {
      completePendingFile();
    }
    boolean isNewFile = Files.notExists(file);
    if (isNewFile) {
      ArchivePlanner planner = selectPlans(maxPlanCount);
      if (planner.getPlanCount() == 0) {
        reportRange("Archived", planner);
        return new Result(cluster.getAfter(), /* mayEndEarly= */ false);
      }
      writePlans(file, planner);
    } else {
      ArchivePlanner _ = verifyFile(file);
      rewriteFile(file, new RefreshedArchive(new BackupFile(file), cluster));
    }
    ArchivePlanner planner = verifyFile(file);
    DurableFiles.replaceFile(
        pendingMarker, file.getFileName().toString().getBytes(StandardCharsets.UTF_8));
    commitEdits(planner);
    completePendingFile();
    reportRange("Archived", planner);
    return new Result(
        planner.createRange().through(), !isNewFile || planner.getPlanCount() == maxPlanCount);
  }

  boolean hasOldPlans() {
    return selectPlans(1).getPlanCount() > 0;
  }

  /**
   * Adds the replacements that were filed between the writing of a file and the removal of its
   * plans.
   */
  private void completePendingFile() throws IOException, InterruptedException {
    Path path = pendingMarker.resolveSibling(Files.readString(pendingMarker));
    if (Files.exists(path)) {
      RefreshedArchive refreshed =
          new RefreshedArchive(new BackupFile(path), RunningCluster.awaitFinalArchive(client));
      if (refreshed.file().getAfter() < refreshed.cluster().getAfter()
          && refreshed.differsFromFile()) {
        rewriteFile(path, refreshed);
      }
      if (refreshed.cluster().getAfter() < refreshed.file().getThrough()) {
        // The change of an interrupted run may still commit.
        return;
      }
    }
    Files.delete(pendingMarker);
  }

  private void rewriteFile(Path path, RefreshedArchive refreshed) throws IOException {
    // Readers ignore a hidden file.
    Path newFile = path.resolveSibling("." + path.getFileName());
    Files.deleteIfExists(newFile);
    output.printf("Writing %s.%n", newFile);
    BackupFile.writeFile(newFile, refreshed);
    output.printf("Verifying %s.%n", newFile);
    StateSummary _ = new BackupFile(newFile).scanPlans(_ -> {});
    DurableFiles.renameFile(newFile, path);
  }

  private void writePlans(Path path, ArchivePlanner planner) throws IOException {
    output.printf("Writing %s.%n", path);
    BackupFile.writeFile(
        path, new RunningCluster(cluster, planner.createRange().through(), planner.getSummary()));
  }

  /** Commits the edit of {@code whole}, in parts if it is too large. */
  private void commitEdits(ArchivePlanner whole) throws IOException {
    RetentionEdit edit = whole.createEdit();
    if (Math.max(edit.keptPositions().size(), edit.releasedPositions().size()) <= MAX_EDIT_COUNT) {
      commitEdit(cluster.getAfter(), whole);
      return;
    }
    for (RunningCluster current = cluster;
        current.getAfter() < edit.parseThrough();
        current = new RunningCluster(client, null)) {
      ArchivePlanner part =
          new ArchivePlanner(
              current.getBase().range(),
              current.getBase().summary(),
              cutoffSeconds,
              MAX_EDIT_COUNT);
      scanPlans(current, new BackupFile(file), part::addPlan);
      commitEdit(current.getAfter(), part);
    }
  }

  /**
   * Visits the cluster's kept plans, which after a restore may not be the file's, and then the
   * file's later ones.
   */
  private static void scanPlans(RunningCluster current, BackupFile archive, History.Visitor visitor)
      throws IOException {
    Iterator<PlanRecord> kept =
        current
            .streamRecords()
            .takeWhile(record -> record.getPosition() <= current.getAfter())
            .iterator();
    while (kept.hasNext()) {
      visitor.visitPlan(kept.next().decided());
    }
    archive.scanPlans(plan -> {
      if (plan.position() > current.getAfter()) {
        visitor.visitPlan(plan);
      }
    });
  }

  private void commitEdit(long after, ArchivePlanner planner) throws IOException {
    Configuration configuration = client.readConfigurationWithoutCells().toConfiguration();
    Plan change =
        new ConfigurationChange(configuration.getVersion(), planner.createEdit())
            .toPlan(operator, Archive.CHANGE_REFERENCE);
    PlanStatus status =
        configuration.getArchive().range().through() == after
            ? submitChange(change, planner)
            : PlanStatus.EXCLUDED;
    if (status == PlanStatus.PENDING) {
      throw new RequestException(
          ErrorCode.OUTCOME_UNKNOWN, "the change is pending; run the command again");
    }
    if (status != PlanStatus.ADMITTED) {
      throw new IOException(
          "another change of the configuration came first; run the command again");
    }
  }

  /** Each retry restarts the node's check, so one attempt must outlast it. */
  private PlanStatus submitChange(Plan change, ArchivePlanner planner) {
    Duration checkTimeout =
        TIMEOUT_PER_KEPT_PLAN
            .multipliedBy(planner.createRange().keptPositions().size())
            .plus(TIMEOUT_PER_NEW_PLAN.multipliedBy(planner.getPlanCount()));
    try (SkywayClient submitter =
        SkywayClient.connect(
            config.withTimeouts(
                config.timeout().plus(checkTimeout.multipliedBy(2)),
                config.attemptTimeout().plus(checkTimeout)))) {
      SubmitAnswer answer = submitter.submitPlan(change);
      client.getSession().advanceToken(answer.session());
      return answer.status();
    }
  }

  private ArchivePlanner selectPlans(long maxCount) {
    ArchivePlanner planner = createPlanner();
    var _ =
        cluster
            .streamRecords()
            .allMatch(
                record -> addPlan(planner, record.decided()) && planner.getPlanCount() < maxCount);
    return planner;
  }

  /** Reads the file from the disk. The cluster compares the resulting digest with its own. */
  private ArchivePlanner verifyFile(Path path) throws IOException {
    output.printf("Verifying %s.%n", path);
    BackupFile archive = new BackupFile(path);
    if (archive.getAfter() >= cluster.getAfter()
        && !archive.getBase().summary().equals(cluster.getBase().summary())) {
      throw new IOException(path + " does not continue this cluster's archive");
    }
    ArchivePlanner planner = createPlanner();
    scanPlans(
        cluster,
        archive,
        plan -> {
          if (!PlanCodec.matchesId(plan.plan().decodePlan(), plan.getId(), cluster.getAirspace())) {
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
    // Without a new plan there is no change, so no kept plan is released.
    ArchivedRange range =
        planner.getPlanCount() == 0 ? cluster.getBase().range() : planner.createRange();
    output.printf(
        "%s %d plans from before %s, through position %s; %d archived plans stay in the cluster.%n",
        verb,
        planner.getPlanCount(),
        Instant.ofEpochSecond(cutoffSeconds),
        Positions.formatPosition(range.through()),
        range.keptPositions().size());
  }
}
