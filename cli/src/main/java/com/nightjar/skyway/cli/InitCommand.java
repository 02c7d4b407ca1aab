package com.nightjar.skyway.cli;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.server.cluster.CertificateAuthority;
import com.nightjar.skyway.server.cluster.ClusterDirectory;
import com.nightjar.skyway.sharding.ShardBalancer;
import com.nightjar.skyway.workload.SampleBalancer;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(name = "init", description = "Creates the directory of a new cluster, with its keys.")
final class InitCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;
  @Mixin private PartitionsOption partitions;

  @Option(
      names = "--topology",
      required = true,
      paramLabel = "FILE",
      description = "The regions and nodes.")
  private Path topologyFile;

  @Option(
      names = "--airspace",
      required = true,
      paramLabel = "FILE",
      description = "The grid, capacities and corridors.")
  private Path airspaceFile;

  @Option(
      names = "--output",
      required = true,
      paramLabel = "CLUSTER_DIR",
      description = "A new or empty directory.")
  private Path outputDirectory;

  @Option(
      names = "--sample",
      paramLabel = "FILE",
      description =
          "A workload's plans.jsonl, whose traffic is used to balance the shards and partitions.")
  private @Nullable Path sampleFile;

  // Off by default, because it disables all authentication. It saves the setup of certificates and
  // tokens, so use it for tests on a private network. See journal/safe-defaults.md.
  @Option(
      names = "--insecure",
      description =
          "Turn off TLS and tokens. Anyone who can reach a node then controls the cluster, so use it on test networks only.")
  private boolean isInsecure;

  @Option(
      names = "--api-names",
      split = ",",
      paramLabel = "NAME",
      description = "Further names in each node's certificate, such as a load balancer's.")
  private List<String> apiNames = new ArrayList<>();

  @Override
  public Integer call() throws IOException, GeneralSecurityException {
    Topology topology = TopologyJson.readFile(topologyFile);
    Airspace airspace = AirspaceJson.readFile(airspaceFile);
    airspace.validateNewSettings();
    CertificateAuthority.requireApiNames(apiNames);
    if (isInsecure && !apiNames.isEmpty()) {
      throw new UsageException("--api-names needs certificates, so it excludes --insecure");
    }
    ShardBalancer balancer =
        sampleFile == null
            ? new ShardBalancer(airspace)
            : SampleBalancer.readSample(sampleFile, airspace);
    ShardMap shardMap = balancer.createShardMap(topology, partitions.getPartitionsPerShard());
    ClusterDirectory cluster =
        ClusterDirectory.create(outputDirectory, topology, airspace, shardMap, !isInsecure);
    if (!apiNames.isEmpty()) {
      CertificateAuthority authority = CertificateAuthority.load(cluster.getSecurityFiles());
      authority.setApiNames(apiNames);
      authority.issueNodeCertificates(topology);
    }
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "Created %s cluster %s in %s (regions: %d, shards: %d).%n",
        isInsecure ? "insecure" : "secure",
        cluster.getClusterId(),
        outputDirectory,
        topology.regions().size(),
        topology.getShardCount());
    if (!isInsecure) {
      output.println(
          "Copy it to each node without private/ and without other nodes' directories under nodes/.");
    }
    output.printf(
        "Start every node: skyway node --cluster %s --name %s --data DATA_DIR%n",
        outputDirectory, topology.nodes().getFirst().name());
    return 0;
  }
}
