package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.BackupFile;
import com.nightjar.skyway.server.maintenance.History;
import com.nightjar.skyway.server.maintenance.StoppedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Writes all plans and verdicts to one file. */
@Command(
    name = "backup",
    description = {
      "Writes every plan and verdict to one file.",
      "It reads a running cluster through the API, with a token of scope read or authority, or a stopped one from --data-root."
    })
public final class BackupCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private ConnectionOptions connection;

  @Option(names = "--output", required = true, paramLabel = "FILE", description = "A new file.")
  private Path outputFile;

  @Option(
      names = "--data-root",
      paramLabel = "DIRECTORY",
      description = SuccessorOptions.DATA_ROOT_DESCRIPTION + " Needs --cluster.")
  private @Nullable Path dataRoot;

  @Option(
      names = "--since",
      paramLabel = "FILE",
      description = "Writes only the plans after this earlier backup of the running cluster.")
  private @Nullable Path previousFile;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (dataRoot == null) {
      connection.requireReadingAll();
      try (SkywayClient client =
          SkywayClient.connect(connection.createConfig().withSessionFile(null))) {
        writeBackup(
            previousFile == null
                ? RunningCluster.awaitFinalArchive(client)
                : new RunningCluster(client, new BackupFile(previousFile)));
      }
      return 0;
    }
    if (previousFile != null) {
      throw new CommandLine.ParameterException(spec.commandLine(), "--since excludes --data-root");
    }
    Path clusterDirectory = spec.findOption("--cluster").getValue();
    if (clusterDirectory == null) {
      throw new CommandLine.ParameterException(spec.commandLine(), "--data-root needs --cluster");
    }
    try (StoppedCluster history =
        new StoppedCluster(ClusterDirectory.open(clusterDirectory), dataRoot)) {
      history.excludeUnissuedPositions();
      writeBackup(history);
    }
    return 0;
  }

  private void writeBackup(History history) throws IOException {
    StateSummary summary = BackupFile.writeFile(outputFile, history);
    spec.commandLine()
        .getOut()
        .printf("Wrote %s: %s.%n", outputFile, HistoryReport.formatReport(history, summary));
  }
}
