package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;

/** The steps of closing an area: freeze it, list its flights, withdraw them. */
final class AreaClosure {
  /** A listing may start {@link PlanValidator#MAX_PAST_SECONDS} ago by the cluster's clock. */
  private static final Duration MAX_LISTING_AGE =
      Duration.ofSeconds(PlanValidator.MAX_PAST_SECONDS / 2);

  private final SkywayClient client;
  private final String operator;
  private final String reference;
  private final CellSet cells;
  private final Window window;

  /** Those of the request, and after {@link #freezeArea} those of the freeze. */
  private Permits permits;

  AreaClosure(
      SkywayClient client,
      String operator,
      String reference,
      CellSet cells,
      Window window,
      Permits permits) {
    this.permits = permits;
    this.client = client;
    this.operator = operator;
    this.reference = reference;
    this.cells = cells;
    this.window = window;
  }

  /**
   * Returns the active freeze, which keeps the window and the current permits of an earlier run.
   */
  PlanAnswer freezeArea(String reason) {
    Constraint freeze =
        new Constraint.Freeze(
            new Constraint.Terms(window, null, reason),
            cells,
            Constraint.Freeze.ALL_LAYERS,
            permits);
    Plan plan = Plan.ofConstraints(operator, reference, List.of(freeze));
    PlanAnswer answer = submitFreeze(client, plan);
    if (!Boolean.TRUE.equals(answer.active())) {
      throw RequestException.createInvalid(
          "freeze %s was cancelled while the command ran, so the area is open; run the command again to close it",
          answer.id());
    }
    permits = Closures.getPermits(Objects.requireNonNull(answer.plan()).constraints().getFirst());
    return answer;
  }

  Permits getPermits() {
    return permits;
  }

  /** Calls {@link SkywayClient#closeArea}, and names the plan if the outcome is unknown. */
  static PlanAnswer submitFreeze(SkywayClient client, Plan plan) {
    try {
      return client.closeArea(plan);
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        throw error;
      }
      throw new RequestException(
          ErrorCode.OUTCOME_UNKNOWN,
          "%s; freeze %s may be active, so run the command again"
              .formatted(error.getMessage(), client.computePlanId(plan)));
    }
  }

  /**
   * Returns the active plans in the area. After the freeze only emergencies, exempt flights and
   * amendments can join.
   */
  List<ListedPlan> listActivePlans() {
    long startNanos =
        Math.max(
            window.startNanos(),
            Instant.EPOCH.until(client.readServiceTime().minus(MAX_LISTING_AGE)).toNanos());
    if (startNanos >= window.endNanos()) {
      return List.of();
    }
    return client.listActivePlans(
        cells, new Window(startNanos, window.endNanos()), AreaSelection.CELLS);
  }

  boolean reservesAreaWithoutPermit(ListedPlan listed) {
    return !permits.exemptsOperator(listed.operator())
        && Objects.requireNonNull(listed.plan()).reservations().stream()
            .anyMatch(reservation -> overlapsArea(reservation.cells(), reservation.window()));
  }

  boolean freezesArea(ListedPlan listed) {
    return Objects.requireNonNull(listed.plan()).constraints().stream()
        .anyMatch(constraint ->
            constraint instanceof Constraint.Freeze freeze
                && overlapsArea(freeze.cells(), freeze.window()));
  }

  Withdrawals createWithdrawals() {
    return new Withdrawals(client, operator, reference);
  }

  private boolean overlapsArea(CellSet otherCells, Window otherWindow) {
    Airspace airspace = client.getAirspace();
    return airspace.getStartSlot(otherWindow) < airspace.getEndSlot(window)
        && airspace.getStartSlot(window) < airspace.getEndSlot(otherWindow)
        && otherCells.stream().anyMatch(cells::contains);
  }
}
