package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.salvage.Salvage;
import com.nightjar.skyway.server.salvage.SalvageReport;
import com.nightjar.skyway.server.salvage.SalvageRequest;
import com.nightjar.skyway.storage.Directories;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes a backup from what survives of a cluster that has lost too many disks. */
@Command(
    name = "salvage",
    description = {
      "Writes a backup for 'restore' from what survives of a stopped cluster that has lost too many disks.",
      "It changes no input, and reports the plans that are in doubt or withdrawn."
    })
public final class SalvageCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "CLUSTER_DIR",
      description = "The latest copy of the cluster directory.")
  private Path clusterDirectory;

  @Option(
      names = "--data",
      paramLabel = "DIRECTORY",
      description = "A stopped node's data directory. It may be repeated.")
  private List<Path> dataDirectories = new ArrayList<>();

  @Option(
      names = "--data-root",
      paramLabel = "DIRECTORY",
      description = "A directory of such data directories. It may be repeated.")
  private List<Path> dataRoots = new ArrayList<>();

  @Option(
      names = "--backup",
      paramLabel = "FILE",
      description = "A backup, an archive file or a directory of them. It may be repeated.")
  private List<Path> backupPaths = new ArrayList<>();

  @Option(
      names = "--lost",
      split = ",",
      paramLabel = "NODE",
      description =
          "A node whose latest disk is lost, also if an old copy is supplied, and which never runs this cluster again.")
  private Set<String> lostNodes = new TreeSet<>();

  @Option(
      names = "--unreachable",
      split = ",",
      paramLabel = "NODE",
      description =
          "A node that may still run. Fewer than half of each shard group may be unreachable.")
  private Set<String> unreachableNodes = new TreeSet<>();

  @Option(
      names = "--lost-archive",
      description = "Continue although archived plans are missing, because their files are lost.")
  private boolean isArchiveLost;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "FILE",
      description = "A new file. The report is FILE.report.json.")
  private Path outputFile;

  @Override
  public Integer call() throws IOException {
    List<Path> directories = new ArrayList<>(dataDirectories);
    for (Path root : dataRoots) {
      Directories.listDirectories(root, "[!.]*").stream()
          .filter(path -> !path.endsWith("lost+found"))
          .forEach(directories::add);
    }
    SalvageReport report =
        Salvage.salvageCluster(
            new SalvageRequest(
                ClusterDirectory.open(clusterDirectory),
                directories,
                backupPaths,
                lostNodes,
                unreachableNodes,
                isArchiveLost),
            outputFile,
            message ->
                spec.commandLine().getErr().printf("%s: %s%n", spec.qualifiedName(), message));
    printReport(report, spec.commandLine().getOut());
    return 0;
  }

  private void printReport(SalvageReport report, PrintWriter output) {
    output.printf(
        "Wrote %s: plans through %s, digest %s.%n", outputFile, report.through(), report.digest());
    report.damagedFiles().forEach(problem -> output.println("  " + problem));
    for (SalvageReport.Partition partition : report.partitions()) {
      output.printf(
          "  shard %d, partition %d: %s%n",
          partition.shard(),
          partition.partition(),
          partition.complete()
              ? "complete"
              : "plans after %s (%s) may be lost"
                  .formatted(partition.knownThrough(), partition.knownTime()));
    }
    output.printf(
        "Plans decided from the logs: %d, in doubt: %d, withdrawn: %d, active but possibly replaced: %d. See %s.%n",
        report.replayedCount(),
        report.inDoubt().size(),
        report.withdrawals().size(),
        report.possiblyReplaced().values().stream().mapToInt(List::size).sum(),
        Salvage.getReportFile(outputFile));
    output.printf(
        "Next: skyway restore --backup %s --cluster %s --output NEW_CLUSTER_DIR --output-data-root NEW_DATA%n",
        outputFile, clusterDirectory);
    if (report.hasDamagedZones()) {
      output.println(
          "The damaged zones then refuse clearances and new flights. Once the operators have resent their plans with resent=true, run 'skyway config release-zones'.");
    }
  }
}
