package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.cli.PartitionsOption;
import com.nightjar.skyway.cli.UsageException;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.server.maintenance.ClusterBuilder;
import com.nightjar.skyway.server.maintenance.History;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The outputs of a command that builds a cluster from a history. */
final class SuccessorOptions {
  static final String DATA_ROOT_DESCRIPTION =
      "Holds the stopped nodes' data directories, each under its node's name.";

  @Option(
      names = "--output",
      required = true,
      paramLabel = "CLUSTER_DIR",
      description = "The new cluster directory.")
  private Path outputDirectory;

  @Option(
      names = "--output-data-root",
      required = true,
      paramLabel = "DIRECTORY",
      description = "A new directory for the new data directories, each under its node's name.")
  private Path outputDataRoot;

  @Option(
      names = "--region",
      paramLabel = "NAME",
      description =
          "Write only this region's data directories. The other nodes start empty and copy the plans from it.")
  private @Nullable String region;

  @Mixin private PartitionsOption partitions;

  /**
   * Builds the successor of {@code cluster}. An absent file keeps that part of the configuration.
   * See {@link ClusterBuilder#adoptCluster} for {@code adoptedDataRoot}.
   */
  void buildSuccessor(
      ClusterDirectory cluster,
      History history,
      @Nullable Path topologyFile,
      @Nullable Path airspaceFile,
      @Nullable Path adoptedDataRoot,
      PrintWriter output)
      throws IOException, GeneralSecurityException {
    Topology topology =
        topologyFile == null ? cluster.getTopology() : TopologyJson.readFile(topologyFile);
    Airspace airspace =
        airspaceFile == null
            ? ClusterBuilder.selectAirspace(cluster, history)
            : AirspaceJson.readFile(airspaceFile);
    ClusterBuilder builder =
        new ClusterBuilder(cluster, topology, airspace, outputDirectory, outputDataRoot, region);
    StateSummary summary;
    if (adoptedDataRoot == null) {
      summary = builder.buildCluster(history, partitions.getPartitionsPerShard());
    } else if (region != null || partitions.getPartitionsPerShard() != null) {
      throw new UsageException("--adopt excludes --region and --partitions");
    } else {
      ClusterBuilder.Adoption adoption = builder.adoptCluster(history, adoptedDataRoot);
      adoption.defects().forEach(defect -> output.println("Not moved: " + defect));
      output.println(
          adoption.nodeNames().isEmpty()
              ? "A shard has no usable stores, so all stores were built from the backup."
              : "Moved the stores of %s. A node without them starts empty, and copies its plans."
                  .formatted(String.join(", ", adoption.nodeNames())));
      summary = adoption.summary();
    }
    output.printf(
        "Created %s and %s (regions: %d, shards: %d): %s.%n",
        outputDirectory,
        outputDataRoot,
        topology.regions().size(),
        topology.getShardCount(),
        HistoryReport.formatReport(history, summary));
    output.printf(
        "Start every node: skyway node --cluster %s --name NODE --data %s%n",
        outputDirectory, outputDataRoot.resolve("NODE"));
    output.println("Do not start the old cluster again once the new one has accepted a plan.");
  }
}
