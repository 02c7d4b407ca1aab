package com.nightjar.skyway.analysis.explanation;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Status;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Why a plan got its verdict. Other plans appear by id only.
 *
 * @param path how the answering replica reached the verdict; replicas may differ in this
 * @param summary one sentence
 * @param details further sentences
 * @param members the core and then the plan, or the order-dependent pair in position order
 */
public record Explanation(
    PlanId id,
    Status status,
    String position,
    Evidence.Path path,
    String summary,
    List<String> details,
    @Nullable Certificate certificate,
    @Nullable ConflictAnswer conflict,
    @Nullable Relation relation,
    List<PlanId> members,
    @Nullable Figures figures) {

  /** The instance certificate; see {@link Evidence}. */
  public record Certificate(String frontier, long worstCaseUnits) {}

  /** How the members conflict. */
  public enum Relation {
    /** They cannot be active together, in any order. */
    HYPEREDGE,
    /** A freeze and a reservation, or two replacements of one plan. */
    ORDER_DEPENDENT_PAIR
  }

  /** The unit of {@link Figures}. */
  public enum Unit {
    UNITS,
    DECIBELS
  }

  /**
   * The members' total and the limit that it exceeds. Decibels are rounded up to 0.1.
   *
   * @param limitSource the plan that sets the limit, or null if it is the cell's capacity
   */
  public record Figures(
      Unit unit, int flightCount, double total, double limit, @Nullable PlanId limitSource) {}

  /** Returns the summary and the details, one in each line. */
  public String formatText() {
    return Stream.concat(Stream.of(summary), details.stream().map(detail -> "  " + detail))
        .collect(Collectors.joining("\n"));
  }
}
