package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.PlanSplitter;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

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

  AreaClosure(
      SkywayClient client, String operator, String reference, CellSet cells, Window window) {
    this.client = client;
    this.operator = operator;
    this.reference = reference;
    this.cells = cells;
    this.window = window;
  }

  /** Returns the ids of the freezes, all active. Admitted flights never exclude a freeze. */
  List<PlanId> freezeArea(String reason) {
    List<Plan> freezes =
        PlanSplitter.createConstraintPlans(
            operator,
            reference,
            List.of(
                new Constraint.Freeze(
                    new Constraint.Terms(window, null, reason),
                    cells,
                    Constraint.Freeze.ALL_LAYERS)));
    List<CompletableFuture<SubmitAnswer>> answers =
        freezes.stream().map(client::submitPlanAsync).toList();
    List<PlanId> ids = new ArrayList<>();
    List<PlanId> undecidedIds = new ArrayList<>();
    RequestException failure = null;
    for (int index = 0; index < freezes.size(); index++) {
      try {
        SubmitAnswer answer = joinAnswer(answers.get(index));
        Withdrawals.requireAdmitted("freeze", answer);
        ids.add(answer.id());
      } catch (RequestException error) {
        boolean isUndecided = error.getCode() == ErrorCode.OUTCOME_UNKNOWN;
        if (isUndecided) {
          undecidedIds.add(client.computePlanId(freezes.get(index)));
        }
        if (isUndecided || failure == null) {
          failure = error;
        }
      }
    }
    if (failure != null) {
      throw new RequestException(
          failure.getCode(),
          failure.getMessage()
              + (ids.isEmpty() ? "" : "; these freezes are active: " + ids)
              + (undecidedIds.isEmpty() ? "" : "; these freezes may be active: " + undecidedIds));
    }
    return ids;
  }

  /**
   * Returns the active plans in the area. After the freeze only emergencies and amendments can
   * join.
   */
  List<ListedPlan> listActivePlans() {
    long startNanos =
        Math.max(
            window.startNanos(),
            Instant.EPOCH.until(client.readServiceTime().minus(MAX_LISTING_AGE)).toNanos());
    if (startNanos >= window.endNanos()) {
      return List.of();
    }
    Map<String, ListedPlan> plansByPosition = new TreeMap<>();
    for (CellSet part : PlanSplitter.splitCells(cells, PlanValidator.MAX_QUERY_CELL_COUNT)) {
      client
          .listActivePlans(part, new Window(startNanos, window.endNanos()), AreaSelection.CELLS)
          .forEach(plan -> plansByPosition.put(plan.position(), plan));
    }
    return List.copyOf(plansByPosition.values());
  }

  boolean reservesArea(ListedPlan listed) {
    return Objects.requireNonNull(listed.plan()).reservations().stream()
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

  private SubmitAnswer joinAnswer(CompletableFuture<SubmitAnswer> future) {
    try {
      return future.join();
    } catch (CompletionException error) {
      if (error.getCause() instanceof InactivePlanException inactive) {
        // A concurrent run of the command may have cancelled it in favour of its own.
        List<PlanId> activeIds =
            listActivePlans().stream().filter(this::freezesArea).map(ListedPlan::id).toList();
        throw RequestException.createInvalid(
            "the identical freeze %s was cancelled, so %s; choose another --reference",
            inactive.getId(),
            activeIds.isEmpty()
                ? "the area is open"
                : "only these freezes are active in the area: " + activeIds);
      }
      throw error.getCause() instanceof RuntimeException cause ? cause : error;
    }
  }
}
