package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CorridorClause;
import com.nightjar.skyway.model.CorridorDemand;
import com.nightjar.skyway.model.Footprint;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.solver.CorridorSolver;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Finds the edges that the corridor rule and the component limit require. */
final class CorridorEdges {
  private final int maxLinkedCorridors;
  private final CorridorSolver solver;
  private final EdgeSet edges;
  private final Map<Footprint.NetworkSlot, List<Vertex>> reserversByLocation = new HashMap<>();
  private final List<Vertex> constrainers = new ArrayList<>();

  /** By network, and by each slot in which a clause starts or ends, the plans with a clause. */
  private final Map<Integer, TreeMap<Long, List<Vertex>>> constrainersByNetwork = new HashMap<>();

  CorridorEdges(Airspace airspace, EdgeSet edges) {
    this.maxLinkedCorridors = airspace.getConfig().maxLinkedCorridors();
    this.solver = new CorridorSolver(maxLinkedCorridors);
    this.edges = edges;
  }

  /** Indexes an admitted or quarantined plan. */
  void addVertex(Vertex vertex) {
    for (Footprint.NetworkSlot location : vertex.footprint.getReservedCorridors().keySet()) {
      reserversByLocation.computeIfAbsent(location, _ -> new ArrayList<>()).add(vertex);
    }
    if (!vertex.footprint.getClauses().isEmpty()) {
      constrainers.add(vertex);
    }
  }

  /** Visits the slots with a reservation or the start or end of a clause; others repeat them. */
  void addEdges() {
    Set<Footprint.NetworkSlot> locations = new HashSet<>(reserversByLocation.keySet());
    for (Vertex vertex : constrainers) {
      for (var clause : vertex.footprint.getClauses()) {
        int networkIndex = clause.value().networkIndex();
        for (long slot : List.of(clause.startSlot(), clause.endSlot())) {
          locations.add(new Footprint.NetworkSlot(slot, networkIndex));
          getConstrainers(networkIndex).put(slot, new ArrayList<>());
        }
      }
    }
    for (Vertex vertex : constrainers) {
      for (var clause : vertex.footprint.getClauses()) {
        getConstrainers(clause.value().networkIndex())
            .subMap(clause.startSlot(), clause.endSlot())
            .values()
            .forEach(vertices -> vertices.add(vertex));
      }
    }
    for (Footprint.NetworkSlot location : locations) {
      Map<Vertex, CorridorDemand> demands = listDemands(location);
      for (BitSet component : listComponents(demands.values())) {
        addReleaseEdges(demands, component);
      }
      for (Vertex vertex : demands.keySet()) {
        if (vertex.getStatus() == Status.QUARANTINED) {
          addComponentEdges(vertex, location);
        }
      }
    }
  }

  /**
   * Orders a quarantined or excluded plan with every plan of its components, if some order could
   * take one of them over the limit. There the rule is not monotonic: a link turns an exclusion
   * into a quarantine. Call it after {@link #addEdges}.
   */
  void addComponentEdges(Vertex plan, Footprint.NetworkSlot location) {
    CorridorDemand own = plan.footprint.getCorridorDemand(location);
    List<CorridorClause> clauses = new ArrayList<>(own.clauses());
    listConstrainers(location).stream()
        .filter(vertex -> vertex.getStatus() == Status.ADMITTED)
        .forEach(vertex -> clauses.addAll(vertex.footprint.getCorridorDemand(location).clauses()));
    BitSet scope = own.listCorridors();
    boolean mayExceedLimit = false;
    for (BitSet component : CorridorSolver.listComponents(clauses)) {
      if (component.intersects(scope)) {
        scope.or(component);
        mayExceedLimit |= component.cardinality() > maxLinkedCorridors;
      }
    }
    if (mayExceedLimit) {
      listDemands(location)
          .forEach((member, demand) -> {
            if (member.getStatus() == Status.ADMITTED && demand.listCorridors().intersects(scope)) {
              edges.addActivityEdges(plan, member, PartialOrder.Reason.COMPONENT);
            }
          });
    }
  }

  private void addReleaseEdges(Map<Vertex, CorridorDemand> demands, BitSet component) {
    List<Vertex> members =
        demands.entrySet().stream()
            .filter(entry -> entry.getValue().listCorridors().intersects(component))
            .map(Map.Entry::getKey)
            .toList();
    edges.addReleaseEdges(
        members,
        counted -> {
          List<CorridorClause> clauses = new ArrayList<>();
          BitSet reserved = new BitSet();
          for (Vertex member : counted) {
            CorridorDemand demand = Objects.requireNonNull(demands.get(member));
            clauses.addAll(demand.clauses());
            reserved.or(demand.reserved());
          }
          return solver.solve(clauses, reserved, component) == CorridorSolver.Result.SATISFIABLE;
        });
  }

  /** Returns the components of the union of all clauses, with each unlinked corridor by itself. */
  private static List<BitSet> listComponents(Collection<CorridorDemand> demands) {
    List<CorridorClause> clauses =
        demands.stream().flatMap(demand -> demand.clauses().stream()).toList();
    List<BitSet> components = new ArrayList<>(CorridorSolver.listComponents(clauses));
    BitSet unlinked = new BitSet();
    clauses.forEach(clause -> unlinked.or(clause.corridors()));
    components.forEach(unlinked::andNot);
    for (int corridor : unlinked.stream().toArray()) {
      components.add(new BitSet());
      components.getLast().set(corridor);
    }
    return components;
  }

  private Map<Vertex, CorridorDemand> listDemands(Footprint.NetworkSlot location) {
    Map<Vertex, CorridorDemand> demands =
        new TreeMap<>(Comparator.comparingLong(Vertex::getPosition));
    Stream.concat(
            listConstrainers(location).stream(),
            reserversByLocation.getOrDefault(location, List.of()).stream())
        .forEach(vertex -> demands.put(vertex, vertex.footprint.getCorridorDemand(location)));
    return demands;
  }

  private List<Vertex> listConstrainers(Footprint.NetworkSlot location) {
    var entry = getConstrainers(location.networkIndex()).floorEntry(location.slot());
    return entry == null ? List.of() : entry.getValue();
  }

  private NavigableMap<Long, List<Vertex>> getConstrainers(int networkIndex) {
    return constrainersByNetwork.computeIfAbsent(networkIndex, _ -> new TreeMap<>());
  }
}
