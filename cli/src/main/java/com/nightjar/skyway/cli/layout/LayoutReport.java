package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.membership.LayoutChange;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.sharding.LoadEstimate;
import java.io.PrintWriter;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Describes layouts and the progress of a change. */
final class LayoutReport {
  private LayoutReport() {}

  static void printLoads(LoadEstimate before, LoadEstimate after, PrintWriter output) {
    output.printf(
        "By the cost model, the busiest node's load changes by %+.0f%%, and %.0f%% of the plans cross shards instead of %.0f%%.%n",
        100 * (after.getHighestLoad() / before.getHighestLoad() - 1),
        100 * after.crossingShare(),
        100 * before.crossingShare());
  }

  static void printChange(ClusterLayouts layouts, PrintWriter output) {
    Layout current = layouts.current();
    Layout successor = Objects.requireNonNull(layouts.successor());
    output.println("from: " + describeLayout(current));
    output.println("to:   " + describeLayout(successor));
    printNames("new nodes", listOtherNodes(successor, current), output);
    printNames(
        "nodes that will stop and delete their data", listOtherNodes(current, successor), output);
    printNames(
        "new corridors",
        LayoutChange.compareLayouts(current, successor).addedCorridors().stream()
            .flatMap(network -> network.corridors().stream())
            .map(AirspaceConfig.Corridor::name)
            .toList(),
        output);
  }

  static void printStatus(
      ClusterLayouts layouts, Map<String, LayoutProgress> progressByNode, PrintWriter output) {
    if (layouts.successor() == null) {
      output.println(describeLayout(layouts.current()));
      output.println("No change is in progress.");
      return;
    }
    printChange(layouts, output);
    for (Topology.Node node : layouts.listNodes()) {
      output.println(
          node.name() + ": " + describeProgress(layouts, progressByNode.get(node.name())));
    }
  }

  /** Returns the names of the nodes of {@code layout} that {@code other} lacks. */
  static List<String> listOtherNodes(Layout layout, Layout other) {
    return layout.topology().nodes().stream()
        .map(Topology.Node::name)
        .filter(name -> !other.hasNode(name))
        .toList();
  }

  static String describeProgress(ClusterLayouts layouts, @Nullable LayoutProgress progress) {
    if (progress == null) {
      return "no answer";
    }
    if (!Objects.equals(progress.layouts().successorId(), layouts.findSuccessorId())) {
      return "runs generation " + progress.layouts().generation();
    }
    LayoutProgress.Replica replica = progress.successor();
    if (replica == null) {
      return "leaves, or is loading the new layout";
    }
    return switch (replica.stage()) {
      case COPYING ->
          replica.recovery().voting()
              ? "has copied the plans through " + replica.copiedThrough()
              : "does not vote yet; " + replica.recovery().detail();
      case FOLLOWING -> "ready for the handover";
      case STARTING -> "switching";
      case ACTIVE -> "serves the new layout";
    };
  }

  private static String describeLayout(Layout layout) {
    int regionCount = layout.topology().regions().size();
    return "generation %d; regions: %d, of which %d may fail; shards: %d; partitions: %d"
        .formatted(
            layout.generation(),
            regionCount,
            (regionCount - 1) / 2,
            layout.topology().getShardCount(),
            layout.shardMap().getPartitionCount());
  }

  static void printNames(String label, List<String> names, PrintWriter output) {
    if (!names.isEmpty()) {
      output.println(label + ": " + String.join(", ", names));
    }
  }
}
