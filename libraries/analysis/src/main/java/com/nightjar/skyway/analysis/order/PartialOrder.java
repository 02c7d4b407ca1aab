package com.nightjar.skyway.analysis.order;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import java.util.List;

/**
 * The partial-order plan of consecutive decided plans. After the earlier plans, any order that
 * respects the edges gives the same statuses and state, and every conflict remains valid.
 *
 * @param plans in position order
 * @param edges sorted by the positions of {@code to} and then {@code from}, which is lower
 */
public record PartialOrder(List<Mark> plans, List<Hyperedge> hyperedges, List<Edge> edges) {
  /** One plan and its status. */
  public record Mark(PlanId id, String position, Status status) {}

  /** An excluded plan, which cannot follow its conflict's core. The core may precede the range. */
  public record Hyperedge(PlanId excluded, ConflictAnswer conflict) {}

  /** {@code from} is applied before {@code to}. */
  public record Edge(PlanId from, PlanId to, Reason reason) {}

  /** Why two plans are ordered. Of several reasons, the first is given. */
  public enum Reason {
    /** One plan replaces the other, or both replace one plan. */
    TARGET,
    /** The first is in the core of the second. */
    CORE,
    /** The second replaces a member of the first's core. */
    CORE_RELEASE,
    /** The second freezes what the first reserves, or the first lifts a freeze for the second. */
    FREEZE,
    /** The first releases a resource on which the second fails the guard. */
    RELEASE,
    /** Both fit on one resource only after releases that precede the first. */
    REUSE,
    /** Both affect a corridor component that may exceed the limit. */
    COMPONENT,
    /** One is a change of the configuration, which decides the rules of the plans after it. */
    CONFIGURATION
  }
}
