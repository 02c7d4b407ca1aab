package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Files one change for each part of a flight, and undoes them if one is not admitted. */
final class PartAmendments {
  /**
   * @param totalShiftNanos that of {@code part}
   * @param isSaved whether an earlier run has filed {@code amendment}
   */
  record Step(PlanAnswer part, Plan amendment, long totalShiftNanos, boolean isSaved) {}

  private final SkywayClient client;
  private final Output output;
  private final List<Step> steps;

  /** The admitted amendments of the leading steps. */
  private final List<PlanId> admittedIds = new ArrayList<>();

  PartAmendments(SkywayClient client, Output output, List<Step> steps) {
    this.client = client;
    this.output = output;
    // The saved steps come first, so that a failure undoes them all.
    this.steps = steps.stream().sorted(Comparator.comparing(step -> !step.isSaved())).toList();
  }

  /**
   * Prints the outcome of the part {@code namedId} or of one that fails, and returns the exit code.
   */
  int submitAmendments(PlanId namedId) {
    if (steps.size() == 1) {
      return ChangeSubmitter.submitChange(client, steps.getFirst().amendment(), output);
    }
    try {
      return ChangeSubmitter.submitChange(client, submitSteps(namedId).amendment(), output);
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.OUTCOME_UNKNOWN
          && admittedIds.isEmpty()
          && steps.stream().noneMatch(Step::isSaved)) {
        throw error;
      }
      output.printWarning(
          error.getMessage()
              + "; only some parts of the flight may be changed, so run the command again");
      return Output.EXIT_UNDECIDED;
    }
  }

  /** Returns the step to report. */
  private Step submitSteps(PlanId namedId) {
    if (steps.stream().noneMatch(Step::isSaved)
        && steps.stream().filter(step -> failsDryRun(step.amendment())).findFirst().orElse(null)
            instanceof Step failing
        && submitPlan(failing.amendment()).status() != PlanStatus.ADMITTED) {
      return failing;
    }
    for (Step step : steps) {
      if (!submitStep(step)) {
        undoSteps();
        return step;
      }
    }
    output.printWarning(
        "%d parts of the flight are changed, by the plans %s".formatted(steps.size(), admittedIds));
    return steps.stream()
        .filter(step ->
            step.part().id().equals(namedId)
                || Objects.requireNonNull(step.part().plan()).replaces().contains(namedId))
        .findFirst()
        .orElseThrow();
  }

  /** Returns false if the amendment is not admitted, or is invalid. */
  private boolean submitStep(Step step) {
    try {
      SubmitAnswer answer = submitPlan(step.amendment());
      return answer.status() == PlanStatus.ADMITTED && admittedIds.add(answer.id());
    } catch (RequestException error) {
      requireInvalidPlan(error);
      return false;
    }
  }

  /**
   * Checks {@code amendment} without the airspace of any part. With a part's exit, that is invalid.
   */
  private boolean failsDryRun(Plan amendment) {
    List<PlanId> partIds = steps.stream().map(step -> step.part().id()).toList();
    try {
      if (amendment.reservations().isEmpty()
          || client.checkPlan(amendment).status() == PlanStatus.ADMITTED) {
        return false;
      }
      // The other targets would also exempt it from a freeze, under which no step can be undone.
      return client
                  .checkPlan(
                      amendment.withEffects(
                          amendment.reservations(), amendment.constraints(), partIds))
                  .status()
              != PlanStatus.ADMITTED
          || meetsClosure(amendment, partIds);
    } catch (RequestException error) {
      requireInvalidPlan(error);
      return false;
    }
  }

  private boolean meetsClosure(Plan amendment, List<PlanId> partIds) {
    return !amendment.isEmergency()
        && client
            .readOccupancy(
                PlanParts.listCells(amendment),
                Objects.requireNonNull(amendment.findFlightWindow()))
            .closed()
            .stream()
            .anyMatch(closure ->
                !partIds.contains(closure.plan()) && overlapsClosure(amendment, closure));
  }

  private static boolean overlapsClosure(Plan plan, ClosedArea closure) {
    Window window =
        Window.ofSeconds(closure.start().getEpochSecond(), closure.end().getEpochSecond());
    Set<String> cells = Set.copyOf(closure.cells());
    return plan.reservations().stream()
        .anyMatch(reservation ->
            reservation.window().overlapsWindow(window)
                && closure.layers().stream()
                    .anyMatch(layer -> (reservation.layerMask() >>> layer & 1) != 0)
                && reservation.cells().stream()
                    .mapToObj(Cells::formatCell)
                    .anyMatch(cells::contains));
  }

  private static void requireInvalidPlan(RequestException error) {
    if (error.getCode() != ErrorCode.INVALID_REQUEST
        && error.getCode() != ErrorCode.LIMIT_EXCEEDED) {
      throw error;
    }
  }

  private void undoSteps() {
    for (int index = admittedIds.size() - 1; index >= 0; index--) {
      SubmitAnswer answer = submitPlan(createUndo(steps.get(index), admittedIds.get(index)));
      if (answer.status() != PlanStatus.ADMITTED && answer.current() == null) {
        output.printWarning(
            "the amendments %s cannot be undone, so the flight has a gap"
                .formatted(admittedIds.subList(0, index + 1)));
        return;
      }
    }
    admittedIds.clear();
  }

  private Plan createUndo(Step step, PlanId admittedId) {
    Plan plan = Objects.requireNonNull(step.part().plan());
    Instant now = client.readServiceTime();
    if (!holdsAirspace(plan, now)
        && !step.amendment().reservations().isEmpty()
        && step.amendment().options().annotations().totalShiftNanos() instanceof Long totalNanos) {
      return client
          .prepareAmendments(admittedId)
          .shiftPart(plan.reference(), step.totalShiftNanos() - totalNanos, step.totalShiftNanos());
    }
    Plan original =
        client
            .prepareAmendments(step.part(), now)
            .replaceReservations(plan.reference(), plan.reservations());
    return Amendments.annotateTotalShift(
        original.withEffects(original.reservations(), original.constraints(), List.of(admittedId)),
        step.totalShiftNanos());
  }

  static boolean holdsAirspace(Plan flight, Instant time) {
    return !Amendments.isPlaceholder(flight)
        && Objects.requireNonNull(flight.findFlightWindow()).endNanos()
            > Instant.EPOCH.until(time).toNanos();
  }

  /** An amendment that an earlier run has undone still counts as admitted. */
  private SubmitAnswer submitPlan(Plan plan) {
    try {
      SubmitAnswer answer = client.submitPlan(plan);
      if (answer.status() == PlanStatus.PENDING) {
        throw new RequestException(
            ErrorCode.OUTCOME_UNKNOWN, "plan " + answer.id() + " is pending");
      }
      return answer;
    } catch (InactivePlanException error) {
      return new SubmitAnswer(error.getId(), PlanStatus.ADMITTED, null, "", null);
    }
  }
}
