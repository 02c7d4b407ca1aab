package com.nightjar.skyway.lab;

import com.nightjar.skyway.bench.verify.ClusterReader;
import com.nightjar.skyway.checker.ClusterRecord;
import com.nightjar.skyway.checker.HistoryEntry;
import com.nightjar.skyway.checker.HistoryVerifier;
import com.nightjar.skyway.checker.Listing;
import com.nightjar.skyway.checker.RecordFile;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.BackupChain;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Checks histories against a cluster's listing and the serial rule. */
@Command(
    name = "verify",
    description = {
      "Replays a cluster's plans with the serial rule, and checks histories from 'bench run' against them.",
      "The exit code is 1 if a promise is broken."
    })
public final class VerifyCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ClusterOption clusterOption;
  @Mixin private VerificationOptions verification;

  @Option(
      names = "--listing",
      paramLabel = "FILE",
      description =
          "Checks a saved listing, and contacts no node. Repeat it for each shard's file from 'bench export-listing'.")
  private List<Path> listingFiles = new ArrayList<>();

  @Option(
      names = "--save-listing",
      paramLabel = "FILE",
      description = "Saves the listing for --listing.")
  private @Nullable Path savedListingFile;

  @Option(
      names = "--ignore-later-plans",
      description =
          "Reads only the plans up to the histories' last position, and checks no regional state. For a cluster that has taken more traffic since.")
  private boolean ignoresLaterPlans;

  @Option(
      names = "--archive",
      paramLabel = "PATH",
      description =
          "Reads the oldest plans from this file or directory of 'skyway archive'. May be repeated.")
  private List<Path> archivePaths = new ArrayList<>();

  @Override
  public Integer call() throws IOException {
    Duration clockSkew = verification.getClockSkew();
    ClusterDirectory cluster = clusterOption.openDirectory();
    if (!listingFiles.isEmpty()) {
      if (savedListingFile != null || !archivePaths.isEmpty()) {
        throw new ParameterException(
            spec.commandLine(), "--listing excludes --save-listing and --archive");
      }
      return verification.verifyPart(cluster, Listing.openFiles(listingFiles));
    }
    if (verification.getPart().count() > 1) {
      throw new ParameterException(spec.commandLine(), "--part requires --listing");
    }
    List<HistoryEntry> history = new ArrayList<>();
    for (Path file : verification.getHistoryFiles()) {
      history.addAll(RecordFile.HISTORY.readFile(file));
    }
    PrintWriter progress = spec.commandLine().getErr();
    ClusterRecord record = readRecord(history, progress);
    if (savedListingFile != null) {
      long through =
          LongStream.concat(
                  history.stream().mapToLong(HistoryEntry::getLastPosition),
                  record.plans().stream().mapToLong(DecidedPlan::position))
              .max()
              .orElse(Positions.ORIGIN);
      new Listing(record.plans()::forEach, through).writeFile(savedListingFile);
    }
    progress.printf("replaying %d plans%n", record.plans().size());
    return verification.reportFindings(
        HistoryVerifier.verifyHistory(cluster.getAirspace(), history, record, clockSkew));
  }

  private ClusterRecord readRecord(List<HistoryEntry> history, PrintWriter progress)
      throws IOException {
    List<DecidedPlan> plans = new ArrayList<>();
    long after = archivePaths.isEmpty() ? Positions.ORIGIN : readArchive(plans);
    ClusterRecord record =
        ignoresLaterPlans
            ? ClusterReader.readPrefix(
                clusterOption.openCluster(), after, history, progress::println)
            : ClusterReader.readCluster(
                clusterOption.openCluster(), after, history, progress::println);
    plans.addAll(record.plans());
    return new ClusterRecord(
        plans,
        record.stateByNode(),
        clusterOption.openDirectory().getOrigin().listSalvagedIntervals());
  }

  /** Adds the archived plans, and returns the archive's last position. */
  private long readArchive(List<DecidedPlan> plans) throws IOException {
    BackupChain archive = new BackupChain(archivePaths);
    archive.requireOrigin();
    archive.scanPlans(plans::add);
    return archive.getThrough();
  }
}
