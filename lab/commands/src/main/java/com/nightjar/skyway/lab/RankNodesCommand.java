package com.nightjar.skyway.lab;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.api.TopologyJson;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.sharding.ShardBalancer;
import com.nightjar.skyway.workload.SampleBalancer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Tells which nodes need the fastest machines. */
@Command(
    name = "rank-nodes",
    description =
        "Lists a topology's nodes, from the busiest on, for the map that 'init --sample' would create.")
final class RankNodesCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(names = "--topology", required = true, paramLabel = "FILE", description = "As for init.")
  private Path topologyFile;

  @Option(names = "--airspace", required = true, paramLabel = "FILE", description = "As for init.")
  private Path airspaceFile;

  @Option(names = "--sample", required = true, paramLabel = "FILE", description = "As for init.")
  private Path sampleFile;

  @Override
  public Integer call() throws IOException {
    Topology topology = TopologyJson.readFile(topologyFile);
    ShardBalancer balancer =
        SampleBalancer.readSample(sampleFile, AirspaceJson.readFile(airspaceFile));
    for (Topology.Node node :
        balancer.rankNodes(topology, balancer.createShardMap(topology, null))) {
      spec.commandLine().getOut().println(node.name());
    }
    return 0;
  }
}
