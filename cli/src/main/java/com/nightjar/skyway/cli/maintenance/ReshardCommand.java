package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.StoppedCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Builds a cluster with another shard map from a stopped one. */
@Command(
    name = "reshard",
    description = {
      "Changes the shard count of a stopped cluster, or rebalances it by its last 7 days of plans.",
      "It writes a new cluster directory and new data directories, and keeps the old ones. 'skyway layout change' does the same without downtime."
    })
public final class ReshardCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private SuccessorOptions successor;

  @Option(
      names = "--cluster",
      required = true,
      paramLabel = "CLUSTER_DIR",
      description = "The directory of the stopped cluster.")
  private Path clusterDirectory;

  @Option(
      names = "--data-root",
      required = true,
      paramLabel = "DIRECTORY",
      description = SuccessorOptions.DATA_ROOT_DESCRIPTION)
  private Path dataRoot;

  @Option(
      names = "--topology",
      paramLabel = "FILE",
      description = "The new regions and nodes. Without it, the present shards are rebalanced.")
  private @Nullable Path topologyFile;

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    ClusterDirectory cluster = ClusterDirectory.open(clusterDirectory);
    try (StoppedCluster history = new StoppedCluster(cluster, dataRoot)) {
      successor.buildSuccessor(
          cluster, history, topologyFile, null, null, spec.commandLine().getOut());
    }
    return 0;
  }
}
