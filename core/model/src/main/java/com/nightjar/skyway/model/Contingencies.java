package com.nightjar.skyway.model;

import java.time.Duration;
import java.util.List;

/**
 * Declarations that an airborne flight has overstayed or strayed. One is a small freeze near the
 * flight. It reserves nothing, so no conflict can exclude it.
 */
public final class Contingencies {
  public static final int MAX_CELL_COUNT = 64;
  public static final Duration MAX_DURATION = Duration.ofMinutes(15);

  /** How many cells a declared cell may be from one of the flight's. */
  public static final int MAX_GRID_DISTANCE = 6;

  /** How long after the end of a nearby reservation a declaration may be filed. */
  public static final Duration MAX_OVERSTAY = Duration.ofHours(1);

  /** How long before its window a declaration may be filed. */
  public static final Duration MAX_LEAD = Duration.ofMinutes(5);

  private Contingencies() {}

  /** Returns the plan with which {@code operator} declares {@code freeze} for its flight. */
  public static Plan createDeclaration(
      String operator, String reference, PlanId flightId, Constraint.Freeze freeze) {
    return Plan.ofConstraints(operator, reference, List.of(freeze))
        .withOptions(new Plan.Options(RuleVersion.DEFAULT, null, flightId, false));
  }

  /** Checks the bounds that do not depend on the flight. */
  static void validateDeclaration(Plan plan) {
    Constraint.Freeze freeze = getFreeze(plan);
    PlanValidator.requireLimit("cells in a contingency", freeze.cells().size(), MAX_CELL_COUNT);
    if (freeze.window().endNanos() - freeze.window().startNanos() > MAX_DURATION.toNanos()) {
      throw RequestException.createLimitExceeded(
          "the freeze of a contingency is longer than the limit of %d minutes",
          MAX_DURATION.toMinutes());
    }
  }

  /** Checks that the flight has started, and is near the declaration in space and time. */
  public static void validateFlight(
      Plan plan, RecentRoute route, boolean hasStarted, long nowNanos) {
    Constraint.Freeze freeze = getFreeze(plan);
    if (!hasStarted) {
      throw RequestException.createInvalid(
          "contingency_for is %s, expected a flight that has started",
          String.valueOf(plan.options().contingencyFor()));
    }
    if (freeze.window().startNanos() > nowNanos + MAX_LEAD.toNanos()) {
      throw RequestException.createInvalid(
          "start of a contingency is %s, more than the limit of %d minutes ahead",
          PlanValidator.formatTime(freeze.window().startNanos()), MAX_LEAD.toMinutes());
    }
    if (route.findDistantCell() instanceof Long cell) {
      throw RequestException.createInvalid(
          "cell %s of a contingency is more than the limit of %d cells from its flight's route of the last %d minutes",
          Cells.formatCell(cell), MAX_GRID_DISTANCE, MAX_OVERSTAY.toMinutes());
    }
  }

  static Constraint.Freeze getFreeze(Plan plan) {
    if (plan.reservations().isEmpty()
        && plan.constraints().size() == 1
        && plan.constraints().getFirst() instanceof Constraint.Freeze freeze
        && freeze.terms().schedule() == null
        && freeze.permits().isDefault()) {
      return freeze;
    }
    throw RequestException.createInvalid(
        "contingency_for is set, expected no reservations and one constraint, a freeze without a schedule, exempt_operators and binds_emergencies");
  }
}
