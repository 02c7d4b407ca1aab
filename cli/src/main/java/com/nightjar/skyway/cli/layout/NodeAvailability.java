package com.nightjar.skyway.cli.layout;

import com.nightjar.skyway.api.LayoutProgress;
import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.membership.Layout;
import com.nightjar.skyway.model.Topology;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Decides which nodes a layout change waits for. It affects only liveness: every step still needs
 * its majorities. See journal/bug-layout-change-waits-for-minority.md.
 */
final class NodeAvailability {
  static final Duration STALL_TIMEOUT = Duration.ofSeconds(10);

  /** A node's latest report, and the time of the first one with its positions. */
  private record TimedReport(LayoutProgress progress, long progressNanos) {}

  private final ClusterLayouts layouts;
  private final Layout successor;
  private Map<String, TimedReport> reportsByNode = Map.of();
  private Set<String> availableNames = Set.of();

  NodeAvailability(ClusterLayouts layouts) {
    this.layouts = layouts;
    successor = Objects.requireNonNull(layouts.successor());
  }

  /** Takes the reports of all nodes that have answered in one round. */
  void recordRound(Map<String, LayoutProgress> progressByNode, long nowNanos) {
    Map<String, TimedReport> reports = new HashMap<>();
    progressByNode.forEach((name, progress) -> {
      TimedReport previous = reportsByNode.get(name);
      reports.put(
          name,
          new TimedReport(
              progress,
              previous == null || hasAdvanced(previous.progress(), progress)
                  ? nowNanos
                  : previous.progressNanos()));
    });
    reportsByNode = reports;
    Set<String> advancingNames =
        reports.entrySet().stream()
            .filter(entry -> nowNanos - entry.getValue().progressNanos() < STALL_TIMEOUT.toNanos())
            .map(Map.Entry::getKey)
            .collect(Collectors.toSet());
    availableNames =
        layouts.listLayouts().stream().anyMatch(layout -> layout.hasMajorities(advancingNames))
            ? advancingNames
            : reports.keySet();
  }

  /**
   * Returns false for a node that does not answer, or that has stalled while majorities advance, as
   * one does that is cut off from its peers.
   */
  boolean isAvailable(String name) {
    return availableNames.contains(name);
  }

  /**
   * Returns whether {@code name} is a new node that must join its group before the handover, so
   * that a wrong address is noticed. One in a region whose remaining nodes are all down need not.
   */
  boolean isJoinRequired(String name) {
    Topology.Node node = successor.findNode(name).orElse(null);
    if (node == null
        || layouts.current().hasNode(name)
        || (reportsByNode.get(name) instanceof TimedReport report
            && report.progress().successor() instanceof LayoutProgress.Replica replica
            && replica.recovery().hasRun())) {
      return false;
    }
    List<String> remainingNames =
        successor.topology().nodes().stream()
            .filter(other -> other.region().equals(node.region()))
            .map(Topology.Node::name)
            .filter(layouts.current()::hasNode)
            .toList();
    return remainingNames.isEmpty() || remainingNames.stream().anyMatch(this::isAvailable);
  }

  private static boolean hasAdvanced(LayoutProgress previous, LayoutProgress latest) {
    return previous.decidedPosition() != latest.decidedPosition()
        || (latest.successor() instanceof LayoutProgress.Replica replica
            && previous.successor() instanceof LayoutProgress.Replica previousReplica
            && !replica.copiedThrough().equals(previousReplica.copiedThrough()));
  }
}
