package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.CorridorDemand;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.solver.CorridorSolver;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * Finds the hyperedge of a quarantine: a minimal set of active plans that link too many corridors
 * with it.
 */
final class QuarantineCore {
  private QuarantineCore() {}

  /** Returns the core in the first slot and network with a component over the limit. */
  static Conflict findCore(DecidedPlan plan, List<DecidedPlan> related, Airspace airspace) {
    Vertex own =
        new Vertex(
            plan,
            Footprint.createWithoutCells(
                PlanParts.selectCorridorPart(plan.plan().decodePlan(), airspace), airspace));
    List<Vertex> linkers =
        listActiveLinkers(related, airspace).stream()
            .filter(linker -> !own.footprint.getPlan().replaces().contains(linker.decided.getId()))
            .toList();
    TreeSet<Footprint.NetworkSlot> locations = new TreeSet<>();
    Stream.concat(Stream.of(own), linkers.stream())
        .flatMap(vertex -> vertex.footprint.getClauses().stream())
        .forEach(clause ->
            locations.add(
                new Footprint.NetworkSlot(clause.startSlot(), clause.value().networkIndex())));
    for (Footprint.NetworkSlot location : locations) {
      if (isOverLimit(own, linkers, location, airspace)) {
        List<Vertex> core = linkers;
        for (Vertex member : linkers) {
          List<Vertex> remainder = core.stream().filter(other -> !other.equals(member)).toList();
          core = isOverLimit(own, remainder, location, airspace) ? remainder : core;
        }
        return Conflict.createCorridor(
            location.slot(),
            location.networkIndex(),
            core.stream().map(member -> member.decided.getId()).toList());
      }
    }
    throw new RequestException(
        ErrorCode.NOT_FOUND,
        "plan %s has no hyperedge under the present max_linked_corridors of %d"
            .formatted(plan.getId(), airspace.getConfig().maxLinkedCorridors()));
  }

  private static List<Vertex> listActiveLinkers(List<DecidedPlan> related, Airspace airspace) {
    Map<PlanId, Vertex> linkerById = new LinkedHashMap<>();
    for (DecidedPlan other : related) {
      Plan content = other.plan().decodePlan();
      content.replaces().forEach(linkerById::remove);
      if (content.constraints().stream()
          .anyMatch(Constraint.CorridorConstraint.class::isInstance)) {
        linkerById.put(
            other.getId(),
            new Vertex(
                other,
                new Footprint(
                    content.withEffects(List.of(), content.constraints(), List.of()), airspace)));
      }
    }
    return List.copyOf(linkerById.values());
  }

  private static boolean isOverLimit(
      Vertex own, List<Vertex> others, Footprint.NetworkSlot location, Airspace airspace) {
    CorridorDemand demand = own.footprint.getCorridorDemand(location);
    List<CorridorClause> clauses = new ArrayList<>(demand.clauses());
    others.forEach(other -> clauses.addAll(other.footprint.getCorridorDemand(location).clauses()));
    return CorridorSolver.listComponents(clauses).stream()
        .anyMatch(component ->
            component.intersects(demand.listCorridors())
                && component.cardinality() > airspace.getConfig().maxLinkedCorridors());
  }
}
