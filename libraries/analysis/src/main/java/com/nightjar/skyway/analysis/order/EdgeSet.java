package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.model.PlanId;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Collects the edges from plans at or above {@code firstSourcePosition} to plans at or above {@code
 * firstPosition}.
 */
final class EdgeSet {
  private record Key(long toPosition, long fromPosition) {}

  private final long firstSourcePosition;
  private final long firstPosition;
  private final Map<Key, PartialOrder.Edge> edges =
      new TreeMap<>(Comparator.comparingLong(Key::toPosition).thenComparingLong(Key::fromPosition));

  EdgeSet(long firstSourcePosition, long firstPosition) {
    this.firstSourcePosition = firstSourcePosition;
    this.firstPosition = firstPosition;
  }

  boolean acceptsTarget(Vertex target) {
    return target.getPosition() >= firstPosition;
  }

  /** Keeps two plans in position order. Has no effect on null, equal or earlier plans. */
  void addEdge(@Nullable Vertex first, @Nullable Vertex second, PartialOrder.Reason reason) {
    if (first == null || second == null || first.getPosition() == second.getPosition()) {
      return;
    }
    Vertex from = first.getPosition() < second.getPosition() ? first : second;
    Vertex to = first.getPosition() < second.getPosition() ? second : first;
    if (from.getPosition() >= firstSourcePosition && acceptsTarget(to)) {
      edges.merge(
          new Key(to.getPosition(), from.getPosition()),
          new PartialOrder.Edge(from.decided.getId(), to.decided.getId(), reason),
          (previous, next) -> previous.reason().compareTo(next.reason()) <= 0 ? previous : next);
    }
  }

  /** Orders {@code plan} so that {@code member} is active for it exactly if it was by position. */
  void addActivityEdges(Vertex plan, Vertex member, PartialOrder.Reason reason) {
    Vertex replacement = member.replacement;
    if (replacement == null || replacement.getPosition() > plan.getPosition()) {
      addEdge(plan, member, reason);
    }
    if (member.getPosition() < plan.getPosition()) {
      addEdge(plan, replacement, reason);
    }
  }

  /**
   * Adds the edges that keep one resource safe in every order.
   *
   * <p>Members that pass the guard with no release counted need no edge. A member that fails it
   * follows the releases so far, and the later members follow that member. In any order, the active
   * members are then a subset of the set that the guard saw for the highest of them.
   *
   * @param members the admitted and quarantined plans on the resource, in position order
   * @param guard whether a set of members is safe; it holds for every subset of a safe set
   */
  void addReleaseEdges(List<Vertex> members, Predicate<List<Vertex>> guard) {
    addReleaseEdges(members, guard, guard);
  }

  /**
   * The same for rules that change.
   *
   * @param isAlwaysSafe whether a set of members is safe under the rules at every position
   * @param guard whether it is safe under the rules at the position of its last member
   */
  void addReleaseEdges(
      List<Vertex> members, Predicate<List<Vertex>> isAlwaysSafe, Predicate<List<Vertex>> guard) {
    if (members.stream().allMatch(member -> member.findRelease() == null)
        || isAlwaysSafe.test(members)) {
      return;
    }
    List<Vertex> counted = new ArrayList<>();
    Vertex barrier = null;
    for (Vertex member : members) {
      counted.add(member);
      if (member.getPosition() < firstPosition) {
        continue;
      }
      addEdge(barrier, member, PartialOrder.Reason.REUSE);
      List<PlanId> targets = member.footprint.getPlan().replaces();
      if (!guard.test(
          counted.stream().filter(other -> !targets.contains(other.decided.getId())).toList())) {
        barrier = member;
        counted.removeIf(other -> orderRelease(other, member));
      }
    }
  }

  List<PartialOrder.Edge> listEdges() {
    return List.copyOf(edges.values());
  }

  /** Returns whether {@code other} is released by {@code member} or, with an edge, before it. */
  private boolean orderRelease(Vertex other, Vertex member) {
    Vertex release = other.findRelease();
    if (release == null || release.getPosition() > member.getPosition()) {
      return false;
    }
    addEdge(release, member, PartialOrder.Reason.RELEASE);
    return true;
  }
}
