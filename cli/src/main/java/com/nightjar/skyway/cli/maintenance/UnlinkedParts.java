package com.nightjar.skyway.cli.maintenance;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.cli.maintenance.PartGroup.Basis;
import com.nightjar.skyway.cli.maintenance.PartGroup.Part;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The flights without {@code flight_parts} that have one operator and reference, as an acyclic
 * graph. A full part is continued by each plan that starts where it ends. There can be several,
 * because an extension shares its first parts with the shorter flight.
 */
final class UnlinkedParts {
  /** A flight continued in another plan once a cell's layers no longer fit this many triples. */
  private static final int PART_TRIPLE_COUNT = 10_000;

  private static final class Vertex {
    final ListedPlan listed;
    final long startSlot;
    final long endSlot;
    final boolean isFull;
    final List<Vertex> successors = new ArrayList<>();
    boolean hasPredecessor;
    @Nullable Part activeVersion;

    /** Whether a path of active parts leads from here to a flight's last part. */
    boolean isComplete;

    Vertex(ListedPlan listed, Window window, Airspace airspace) {
      this.listed = listed;
      startSlot = airspace.getStartSlot(window);
      endSlot = airspace.getEndSlot(window);
      isFull = isFull(Objects.requireNonNull(listed.plan()), airspace);
    }

    /** A flight was split between two slots or within one. */
    boolean isContinuedBy(Vertex next) {
      return isFull && (next.startSlot == endSlot || next.startSlot == endSlot - 1);
    }
  }

  /** In topological order. */
  private final List<Vertex> vertices = new ArrayList<>();

  UnlinkedParts(
      List<ListedPlan> saved,
      Function<ListedPlan, @Nullable Part> findActiveVersion,
      Airspace airspace) {
    addVertices(saved, airspace);
    addEdges();
    for (Vertex vertex : vertices.reversed()) {
      if ((vertex.hasPredecessor || !vertex.successors.isEmpty())
          && findActiveVersion.apply(vertex.listed) instanceof Part part) {
        vertex.activeVersion = part;
        vertex.isComplete =
            vertex.isFull
                ? vertex.successors.stream().anyMatch(next -> next.isComplete)
                : !isFull(part.plan(), airspace);
      }
    }
  }

  static boolean isFull(Plan plan, Airspace airspace) {
    long tripleCount = PlanSize.countTriples(plan.reservations(), airspace);
    return tripleCount <= PART_TRIPLE_COUNT
        && tripleCount + airspace.getConfig().layerCount() > PART_TRIPLE_COUNT;
  }

  /** Returns disjoint groups, which have every active part that is not yet merged. */
  List<PartGroup> listGroups() {
    List<Vertex> roots = vertices.stream().filter(vertex -> !vertex.hasPredecessor).toList();
    List<PartGroup> groups = new ArrayList<>();
    Set<Part> groupedParts = new HashSet<>();
    for (Vertex root : roots) {
      List<Part> parts = listActiveParts(root, vertex -> vertex.isComplete);
      if (groupedParts.addAll(parts) && parts.size() > 1) {
        List<PartGroup> overlapping =
            groups.stream().filter(group -> !Collections.disjoint(group.parts(), parts)).toList();
        groups.removeAll(overlapping);
        Stream<Part> earlierParts = overlapping.stream().flatMap(group -> group.parts().stream());
        groups.add(
            PartGroup.ofFlight(
                Stream.concat(earlierParts, parts.stream()).distinct().toList(),
                overlapping.isEmpty() ? Basis.INFERRED : Basis.AMBIGUOUS));
      }
    }
    for (Vertex root : roots) {
      List<Part> remaining = new ArrayList<>(listActiveParts(root, _ -> true));
      remaining.removeAll(groupedParts);
      if (groupedParts.addAll(remaining)) {
        groups.add(PartGroup.ofFlight(remaining, Basis.INCOMPLETE));
      }
    }
    return groups;
  }

  /** An amendment is a part of its own only if it extends a last part to a full one. */
  private void addVertices(List<ListedPlan> saved, Airspace airspace) {
    Set<PlanId> lastPartIds =
        saved.stream()
            .filter(listed -> !isFull(Objects.requireNonNull(listed.plan()), airspace))
            .map(ListedPlan::id)
            .collect(Collectors.toSet());
    for (ListedPlan listed : saved) {
      Plan plan = Objects.requireNonNull(listed.plan());
      boolean isExtension = isFull(plan, airspace) && lastPartIds.containsAll(plan.replaces());
      if (plan.options().annotations().flightParts().isEmpty()
          && (plan.replaces().isEmpty() || isExtension)
          && plan.findFlightWindow() instanceof Window window) {
        vertices.add(new Vertex(listed, window, airspace));
      }
    }
    vertices.sort(
        Comparator.<Vertex>comparingLong(vertex -> vertex.startSlot)
            .thenComparingLong(vertex -> vertex.endSlot));
  }

  /** No edge bypasses a part that is only one or two slots long. */
  private void addEdges() {
    for (int index = 0; index < vertices.size(); index++) {
      Vertex vertex = vertices.get(index);
      for (Vertex next : vertices.subList(index + 1, vertices.size())) {
        if (vertex.isContinuedBy(next)
            && vertex.successors.stream().noneMatch(other -> other.isContinuedBy(next))) {
          vertex.successors.add(next);
          next.hasPredecessor = true;
        }
      }
    }
  }

  private List<Part> listActiveParts(Vertex root, Predicate<Vertex> isTraversable) {
    Set<Vertex> reached = new HashSet<>(List.of(root));
    Set<Part> parts = new LinkedHashSet<>();
    for (Vertex vertex : vertices) {
      if (reached.contains(vertex) && isTraversable.test(vertex)) {
        reached.addAll(vertex.successors);
        if (vertex.activeVersion != null) {
          parts.add(vertex.activeVersion);
        }
      }
    }
    return List.copyOf(parts);
  }
}
