package com.nightjar.skyway.cli.user;

import com.fasterxml.jackson.annotation.JsonUnwrapped;
import com.nightjar.skyway.cli.ConnectionOptions;
import com.nightjar.skyway.cli.layout.Bottleneck;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.membership.VersionReport;
import com.nightjar.skyway.model.Topology;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** Asks every node for its status. */
@Command(
    name = "status",
    description =
        "Shows each node's state, and names slow or unreachable regions and the bottleneck. Exits with 1 unless all nodes serve.")
final class ClusterStatusCommand implements Callable<Integer> {
  @Mixin private ConnectionOptions connection;
  @Mixin private Output output;

  private record Response(@JsonUnwrapped ClusterReport report, @Nullable Bottleneck bottleneck) {}

  @Override
  public Integer call() throws IOException {
    try (SkywayClient client = connection.openClient()) {
      ClusterReport report = ClusterReport.collectReport(client);
      Bottleneck bottleneck = Bottleneck.findBottleneck(client, listAnsweringNodes(client, report));
      List<String> lines = describeReport(report);
      if (bottleneck != null) {
        lines.addAll(lines.size() - 1, bottleneck.describeBottleneck());
      }
      output.printResponse(new Response(report, bottleneck), lines);
      return report.servingCount() == report.nodes().size()
          ? CommandLine.ExitCode.OK
          : CommandLine.ExitCode.SOFTWARE;
    }
  }

  private static List<Topology.Node> listAnsweringNodes(SkywayClient client, ClusterReport report) {
    Set<String> names =
        report.nodes().stream()
            .filter(node -> node.status() != null)
            .map(ClusterReport.NodeReport::name)
            .collect(Collectors.toSet());
    return client.getCluster().topology().nodes().stream()
        .filter(node -> names.contains(node.name()))
        .toList();
  }

  private static String formatMillis(@Nullable Long millis) {
    return millis == null ? "-" : millis + " ms";
  }

  private static String formatVersions(@Nullable VersionReport versions) {
    if (versions == null) {
      return "-";
    }
    if (versions.pinned() > versions.active()) {
      return "%d, pinned to %d".formatted(versions.active(), versions.pinned());
    }
    return versions.active()
        + (versions.latest() > versions.active() ? ", supports " + versions.latest() : "");
  }

  static List<String> describeReport(ClusterReport report) {
    List<List<String>> rows = new ArrayList<>();
    rows.add(
        List.of("NODE", "REGION", "SHARD", "SERVING", "LAG", "WATERMARK", "VERSION", "DETAIL"));
    report
        .nodes()
        .forEach(node ->
            rows.add(
                List.of(
                    node.name(),
                    node.region(),
                    Integer.toString(node.shard()),
                    node.serving() ? "yes" : "NO",
                    formatMillis(node.lagMs()),
                    formatMillis(node.watermarkDelayMs()),
                    formatVersions(node.readVersions()),
                    node.detail())));
    List<String> lines = new ArrayList<>(Output.formatTable(rows));
    lines.addAll(report.listPeerProblems());
    lines.add(
        "%d of %d nodes serve; %s"
            .formatted(
                report.servingCount(),
                report.nodes().size(),
                report.hasMajority()
                    ? "every shard has a majority"
                    : "a shard has NO MAJORITY, or none of its nodes reports one"));
    return lines;
  }
}
