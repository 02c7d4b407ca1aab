package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.BackupChain;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Builds a cluster from a backup. */
@Command(
    name = "restore",
    description = "Builds a new cluster directory and new data directories from a backup.")
public final class RestoreCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SuccessorOptions successor;

  @Option(
      names = "--backup",
      required = true,
      paramLabel = "FILE",
      description = "A full backup. Repeat it for each incremental one, or name their directory.")
  private List<Path> backupPaths;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "CLUSTER_DIR",
      description = "Supplies the topology, the airspace and the keys. It is not changed.")
  private Path clusterDirectory;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "Other regions, shards or hosts than those of --cluster.")
  private @Nullable Path topologyFile;

  @Option(
      names = "--adopt",
      paramLabel = "DIRECTORY",
      description =
          "After a salvage: moves the old stores out of DIRECTORY/NODE, on the same file system, and writes only the plans that they lack.")
  private @Nullable Path adoptedDataRoot;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    successor.buildSuccessor(
        ClusterDirectory.open(clusterDirectory),
        BackupChain.openForRestore(backupPaths),
        topologyFile,
        null,
        adoptedDataRoot,
        spec.commandLine().getOut());
    return 0;
  }
}
