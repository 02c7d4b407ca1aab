package com.nightjar.skyway.membership;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Topology;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * What a node or a cluster directory knows of a cluster's generations. The knowledge only grows, so
 * any two values can be merged.
 *
 * @param clusterId the id of generation 0
 * @param current the oldest generation whose data is still needed
 * @param successor the generation that a change in progress leads to. It may already serve
 * @param abandonedIds the successors of {@code current} that can never serve
 * @param rollbackCount how often release 0.3.0 returned the cluster to an earlier generation. A
 *     copy with a lower count is outdated, whatever its generation
 */
public record ClusterLayouts(
    UUID clusterId,
    Layout current,
    @Nullable Layout successor,
    Set<UUID> abandonedIds,
    int rollbackCount) {

  /** Creates a value without rollbacks. */
  public ClusterLayouts(
      UUID clusterId, Layout current, @Nullable Layout successor, Set<UUID> abandonedIds) {
    this(clusterId, current, successor, abandonedIds, 0);
  }

  /** Returns the layouts whose generations run, oldest first. */
  public List<Layout> listLayouts() {
    return successor == null ? List.of(current) : List.of(current, successor);
  }

  /** Returns those of {@link #listLayouts} that have the node {@code nodeName}. */
  public List<Layout> listNodeLayouts(String nodeName) {
    return listLayouts().stream().filter(layout -> layout.hasNode(nodeName)).toList();
  }

  /** Returns {@link #listNodeLayouts}, or raises {@link RequestException} if there are none. */
  public List<Layout> requireNodeLayouts(String nodeName) {
    List<Layout> layouts = listNodeLayouts(nodeName);
    if (layouts.isEmpty()) {
      throw RequestException.createInvalid(
          "the topology has no node \"%s\"%s",
          nodeName,
          current.generation() == 0 ? "" : " in layout generation " + current.generation());
    }
    return layouts;
  }

  /** Returns the nodes of all layouts, each name once. */
  public List<Topology.Node> listNodes() {
    Map<String, Topology.Node> nodesByName = new LinkedHashMap<>();
    for (Layout layout : listLayouts()) {
      layout.topology().nodes().forEach(node -> nodesByName.put(node.name(), node));
    }
    return List.copyOf(nodesByName.values());
  }

  /** Returns whether a change has ever begun, which proves that generation 0 has run. */
  public boolean hasChanged() {
    return current.generation() > 0
        || successor != null
        || !abandonedIds.isEmpty()
        || rollbackCount > 0;
  }

  public @Nullable UUID findSuccessorId() {
    return successor == null ? null : successor.id();
  }

  /** Returns the value with {@code layout} as its successor, unless that is abandoned. */
  public ClusterLayouts withSuccessor(@Nullable Layout layout) {
    boolean isUsable = layout != null && !abandonedIds.contains(layout.id());
    return new ClusterLayouts(
        clusterId, current, isUsable ? layout : null, abandonedIds, rollbackCount);
  }

  /** See {@link Layout#withAddresses}. */
  public ClusterLayouts withAddresses(Topology source) {
    return new ClusterLayouts(
        clusterId,
        current.withAddresses(source),
        successor == null ? null : successor.withAddresses(source),
        abandonedIds,
        rollbackCount);
  }

  public ClusterLayouts abandonSuccessors(Set<UUID> ids) {
    Set<UUID> allIds = new TreeSet<>(abandonedIds);
    allIds.addAll(ids);
    return new ClusterLayouts(clusterId, current, null, allIds, rollbackCount)
        .withSuccessor(successor);
  }

  /** Returns the value once the successor no longer needs its predecessor. */
  public ClusterLayouts completeChange() {
    return new ClusterLayouts(
        clusterId, Objects.requireNonNull(successor), null, Set.of(), rollbackCount);
  }

  /** Adds what {@code other} knows. Of two successors that may still serve, it keeps its own. */
  public ClusterLayouts mergeLayouts(ClusterLayouts other) {
    if (other.rollbackCount != rollbackCount) {
      return other.rollbackCount > rollbackCount ? other : this;
    }
    if (other.current.generation() != current.generation()) {
      return other.current.generation() > current.generation() ? other : this;
    }
    ClusterLayouts merged = abandonSuccessors(other.abandonedIds);
    return merged.successor == null ? merged.withSuccessor(other.successor) : merged;
  }

  public Summary createSummary() {
    return new Summary(
        clusterId, current.generation(), findSuccessorId(), abandonedIds, rollbackCount);
  }

  /** Identifies a value in a few bytes. */
  public record Summary(
      UUID clusterId,
      int generation,
      @Nullable UUID successorId,
      Set<UUID> abandonedIds,
      int rollbackCount) {

    /** Returns whether a merge with the value of {@code other} would change this one. */
    public boolean isBehind(Summary other) {
      if (!other.clusterId.equals(clusterId)) {
        // A restored cluster has the same CA and node names.
        return false;
      }
      if (other.rollbackCount != rollbackCount) {
        return other.rollbackCount > rollbackCount;
      }
      if (other.generation != generation) {
        return other.generation > generation;
      }
      return !abandonedIds.containsAll(other.abandonedIds)
          || (successorId == null
              && other.successorId != null
              && !abandonedIds.contains(other.successorId));
    }
  }
}
