package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.client.SkywayClient;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

/** Says whether a shard group keeps deciding plans without one of its nodes. */
@Command(
    name = "can-stop",
    description =
        "Says whether the node's shard keeps a majority without it, and the other digests agree. Exits with 1 if not.")
final class CanStopCommand implements Callable<Integer> {
  private record Response(
      String node, boolean canStop, List<String> remainingNodes, int majority) {}

  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  @Parameters(paramLabel = "NODE", description = "The node's name in the topology.")
  private String nodeName;

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = connection.openClient()) {
      int nodeIndex = client.getCluster().topology().findNodeIndex(nodeName);
      ClusterReport report = ClusterReport.collectReport(client);
      ClusterReport.NodeReport node = report.nodes().get(nodeIndex);
      List<String> remainingNodes =
          report.listSurvivors(node).stream().map(ClusterReport.NodeReport::name).toList();
      int majority = report.getMajority(node);
      boolean hasMismatch = report.hasOtherDivergedNode(node);
      boolean canStop = remainingNodes.size() >= majority && !hasMismatch;
      List<String> lines =
          new ArrayList<>(canStop ? List.of() : ClusterStatusCommand.describeReport(report));
      lines.add(
          hasMismatch
              ? nodeName
                  + " CANNOT be stopped: digests differ; first roll back the node that differs from the most others, with a new data directory"
              : "%s %s be stopped: %d nodes of shard %d would decide plans without it, and a majority is %d"
                  .formatted(
                      nodeName,
                      canStop ? "can" : "CANNOT",
                      remainingNodes.size(),
                      node.shard(),
                      majority));
      output.printResponse(new Response(nodeName, canStop, remainingNodes, majority), lines);
      return canStop ? CommandLine.ExitCode.OK : CommandLine.ExitCode.SOFTWARE;
    }
  }
}
