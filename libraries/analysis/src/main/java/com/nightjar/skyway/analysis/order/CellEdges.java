package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.CellDemand;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Status;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/** Finds the edges that the capacity, noise and freeze rules require. */
final class CellEdges {
  private final Airspace airspace;
  private final EdgeSet edges;
  private final Map<Footprint.CellSlot, List<Vertex>> reserversByLocation = new HashMap<>();
  private final Map<Long, List<Vertex>> constrainersByCell = new HashMap<>();

  CellEdges(Airspace airspace, EdgeSet edges) {
    this.airspace = airspace;
    this.edges = edges;
  }

  /** Indexes an admitted or quarantined plan. */
  void addVertex(Vertex vertex) {
    for (Footprint.CellSlot location : vertex.footprint.getLayerMasks().keySet()) {
      reserversByLocation.computeIfAbsent(location, _ -> new ArrayList<>(1)).add(vertex);
    }
    for (var constraint : vertex.footprint.getCellConstraints()) {
      constraint.value().cells().stream()
          .forEach(
              cell -> constrainersByCell.computeIfAbsent(cell, _ -> new ArrayList<>()).add(vertex));
    }
  }

  /** Returns whether {@code footprint} reserves an indexed cell and slot, or a constrained cell. */
  boolean overlapsFootprint(Footprint footprint) {
    return footprint.getLayerMasks().keySet().stream()
        .anyMatch(location ->
            reserversByLocation.containsKey(location)
                || constrainersByCell.containsKey(location.cell()));
  }

  /** A rule can fail only in a reserved cell and slot. */
  void addEdges(AirspaceRules rules) {
    reserversByLocation.forEach((location, reservers) -> {
      long cell = location.cell();
      Set<Vertex> members = new TreeSet<>(Comparator.comparingLong(Vertex::getPosition));
      members.addAll(reservers);
      members.addAll(constrainersByCell.getOrDefault(cell, List.of()));
      if (members.stream().anyMatch(member -> member.findRelease() != null)
          && members.stream().anyMatch(this::mayGetReleaseEdge)) {
        addReleaseEdges(members, location, rules);
      }
      addFreezeEdges(members, Conflict.createFreeze(location.slot(), cell, List.of()));
    });
  }

  /** A plan that only freezes adds no demand to the capacity and noise rules. */
  private boolean mayGetReleaseEdge(Vertex member) {
    Plan plan = member.footprint.getPlan();
    return edges.acceptsTarget(member)
        && !(plan.reservations().isEmpty()
            && plan.constraints().stream().allMatch(Constraint.Freeze.class::isInstance));
  }

  private void addReleaseEdges(
      Set<Vertex> members, Footprint.CellSlot location, AirspaceRules rules) {
    long cell = location.cell();
    CellDemand lowest = CellDemand.ofCapacity(rules.getLowestCapacity(cell, location.slot()));
    for (int layer = 0; layer < airspace.getConfig().layerCount(); layer++) {
      Conflict triple = Conflict.createCapacity(location.slot(), cell, layer, List.of());
      addLoadEdges(members, triple, lowest, rules);
    }
    addLoadEdges(
        members, Conflict.createNoise(location.slot(), cell, List.of()), CellDemand.NONE, rules);
  }

  /**
   * No order moves a plan across a change, so each is tested with the capacity at its own position.
   * {@code base} has the lowest capacity at any position.
   */
  private void addLoadEdges(
      Set<Vertex> candidates, Conflict location, CellDemand base, AirspaceRules rules) {
    List<Vertex> members =
        candidates.stream()
            .filter(member -> !base.addDemand(member.footprint.getDemand(location)).equals(base))
            .toList();
    edges.addReleaseEdges(
        members,
        counted -> fitsDemands(counted, location, base),
        counted ->
            fitsDemands(
                counted, location, rules.getDemand(location, counted.getLast().getPosition())));
  }

  private static boolean fitsDemands(List<Vertex> members, Conflict location, CellDemand base) {
    return !members.stream()
        .map(member -> member.footprint.getDemand(location))
        .reduce(base, CellDemand::addDemand)
        .isViolated();
  }

  /** An amendment that its targets exempt gets an edge too, which is needless but harmless. */
  private void addFreezeEdges(Set<Vertex> members, Conflict location) {
    for (Vertex freeze : members) {
      List<Constraint.CellConstraint> constraints = freeze.footprint.listConstraints(location);
      if (freeze.getStatus() == Status.ADMITTED && !constraints.isEmpty()) {
        members.stream()
            .filter(member ->
                constraints.stream()
                    .anyMatch(constraint -> member.footprint.isBoundBy(constraint, location, 0)))
            .filter(member -> member.getPosition() != freeze.getPosition())
            .forEach(member -> edges.addActivityEdges(member, freeze, PartialOrder.Reason.FREEZE));
      }
    }
  }
}
