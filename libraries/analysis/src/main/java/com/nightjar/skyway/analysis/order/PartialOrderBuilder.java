package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Derives the {@link PartialOrder} of a range. It reads contents, positions and verdicts but no
 * evidence, so every replica's history gives the same result.
 */
public final class PartialOrderBuilder {
  private final Airspace airspace;
  private final List<Vertex> range;
  private final Set<PlanId> targets = new HashSet<>();
  private final Map<PlanId, DecidedPlan> earlierPlans = new LinkedHashMap<>();
  private long earliestSlot = Long.MAX_VALUE;

  /** {@code plans} are consecutive and in position order. */
  public PartialOrderBuilder(Airspace airspace, List<DecidedPlan> plans) {
    this(plans.stream().map(plan -> new Vertex(plan, airspace)).toList(), airspace);
  }

  PartialOrderBuilder(List<Vertex> range, Airspace airspace) {
    this.airspace = airspace;
    this.range = range;
    for (Vertex vertex : range) {
      targets.addAll(vertex.footprint.getPlan().replaces());
      Window window = vertex.footprint.getPlan().findEnclosingWindow();
      if (window != null) {
        earliestSlot = Math.min(earliestSlot, airspace.getStartSlot(window));
      }
    }
  }

  /**
   * Takes each plan below the range, in position order, and keeps the active ones that may matter.
   */
  public void addEarlierPlan(DecidedPlan plan) {
    if (plan.verdict().status() == Status.ADMITTED) {
      PlanCodec.Header header = PlanCodec.decodeHeader(plan.plan().content());
      header.replaces().forEach(earlierPlans::remove);
      long endSlot = airspace.getEndSlot(Window.ofSeconds(0, header.latestEndSeconds()));
      if (endSlot > earliestSlot || targets.contains(plan.getId()) || plan.getId().isChange()) {
        earlierPlans.put(plan.getId(), plan);
      }
    }
  }

  public PartialOrder buildOrder() {
    long firstPosition = range.isEmpty() ? 0 : range.getFirst().getPosition();
    return buildOrder(new EdgeSet(firstPosition, firstPosition));
  }

  PartialOrder buildOrder(EdgeSet edges) {
    CellEdges cellEdges = new CellEdges(airspace, edges);
    CorridorEdges corridorEdges = new CorridorEdges(airspace, edges);
    List<Vertex> members =
        range.stream().filter(vertex -> vertex.getStatus() != Status.EXCLUDED).toList();
    members.forEach(cellEdges::addVertex);
    List<Vertex> earlierVertices = listEarlierVertices(cellEdges);
    earlierVertices.forEach(cellEdges::addVertex);
    earlierVertices.forEach(corridorEdges::addVertex);
    members.forEach(corridorEdges::addVertex);

    Map<PlanId, Vertex> admittedById = new HashMap<>();
    earlierVertices.forEach(vertex -> admittedById.put(vertex.decided.getId(), vertex));
    for (Vertex vertex : range) {
      if (vertex.getStatus() == Status.ADMITTED) {
        admittedById.put(vertex.decided.getId(), vertex);
        listVertices(vertex.footprint.getPlan().replaces(), admittedById)
            .forEach(target -> target.replacement = vertex);
      }
    }
    cellEdges.addEdges(createRules());
    addConfigurationEdges(edges);
    corridorEdges.addEdges();

    List<PartialOrder.Mark> marks = new ArrayList<>();
    List<PartialOrder.Hyperedge> hyperedges = new ArrayList<>();
    for (Vertex vertex : range) {
      addVerdictEdges(vertex, admittedById, edges, corridorEdges);
      PlanId id = vertex.decided.getId();
      String position = Positions.formatPosition(vertex.getPosition());
      marks.add(new PartialOrder.Mark(id, position, vertex.getStatus()));
      ConflictAnswer conflict = ConflictAnswer.of(vertex.decided.verdict(), airspace);
      if (conflict != null) {
        hyperedges.add(new PartialOrder.Hyperedge(id, conflict));
      }
    }
    return new PartialOrder(marks, hyperedges, edges.listEdges());
  }

  private AirspaceRules createRules() {
    return new AirspaceRules(
        airspace,
        Stream.concat(earlierPlans.values().stream(), range.stream().map(vertex -> vertex.decided))
            .filter(DecidedPlan::isAdmittedChange)
            .map(Configuration.Version::of)
            .toList());
  }

  /** Keeps every plan between the changes of the configuration around it. */
  private void addConfigurationEdges(EdgeSet edges) {
    for (List<Vertex> vertices : List.of(range, range.reversed())) {
      Vertex change = null;
      for (Vertex vertex : vertices) {
        edges.addEdge(change, vertex, PartialOrder.Reason.CONFIGURATION);
        change = vertex.decided.getId().isChange() ? vertex : change;
      }
    }
  }

  /** Keeps a plan's targets, and an excluded plan's core, as they were at its position. */
  private static void addVerdictEdges(
      Vertex vertex, Map<PlanId, Vertex> admittedById, EdgeSet edges, CorridorEdges corridorEdges) {
    Conflict conflict = vertex.decided.verdict().conflict();
    if (conflict == null || conflict.target() != null) {
      List<PlanId> ids =
          conflict == null ? vertex.footprint.getPlan().replaces() : List.of(conflict.target());
      for (Vertex target : listVertices(ids, admittedById)) {
        edges.addActivityEdges(vertex, target, PartialOrder.Reason.TARGET);
        if (conflict == null) {
          edges.addEdge(target, vertex, PartialOrder.Reason.TARGET);
        }
      }
      return;
    }
    for (Vertex member : listVertices(conflict.core(), admittedById)) {
      edges.addEdge(member, vertex, PartialOrder.Reason.CORE);
      edges.addEdge(vertex, member.replacement, PartialOrder.Reason.CORE_RELEASE);
    }
    if (conflict.rule() == Rule.CORRIDOR) {
      corridorEdges.addComponentEdges(
          vertex, new Footprint.NetworkSlot(conflict.slot(), conflict.networkIndex()));
    }
  }

  /** Omits each flight that shares no cell with the range and opens no further corridor. */
  private List<Vertex> listEarlierVertices(CellEdges rangeCells) {
    List<Vertex> vertices = new ArrayList<>();
    Map<Footprint.NetworkSlot, BitSet> openCorridors = new HashMap<>();
    for (DecidedPlan plan : earlierPlans.values()) {
      Vertex vertex = new Vertex(plan, airspace);
      if (targets.contains(plan.getId())
          || addOpenCorridors(vertex.footprint, openCorridors)
          || !vertex.footprint.getPlan().constraints().isEmpty()
          || rangeCells.overlapsFootprint(vertex.footprint)) {
        vertices.add(vertex);
      }
    }
    return vertices;
  }

  private static boolean addOpenCorridors(
      Footprint footprint, Map<Footprint.NetworkSlot, BitSet> openCorridors) {
    boolean isChanged = false;
    for (var entry : footprint.getReservedCorridors().entrySet()) {
      BitSet open = openCorridors.computeIfAbsent(entry.getKey(), _ -> new BitSet());
      int previousCount = open.cardinality();
      open.or(entry.getValue());
      isChanged |= open.cardinality() > previousCount;
    }
    return isChanged;
  }

  private static List<Vertex> listVertices(List<PlanId> ids, Map<PlanId, Vertex> vertexById) {
    return ids.stream().map(vertexById::get).filter(Objects::nonNull).toList();
  }
}
