package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.InactivePlanException;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Files one change for each part of a flight, and undoes them if one is not admitted. */
final class PartAmendments {
  record Step(PlanAnswer part, Plan amendment) {}

  private final SkywayClient client;
  private final Output output;
  private final List<Step> steps;

  /** The admitted amendments of the leading steps. */
  private final List<PlanId> admittedIds = new ArrayList<>();

  private @Nullable List<ClosedArea> closures;

  PartAmendments(SkywayClient client, Output output, List<Step> steps) {
    this.client = client;
    this.output = output;
    this.steps = steps;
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
          && steps.getFirst().part().replacedBy() == null) {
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
    if (steps.getFirst().part().replacedBy() == null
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
        .filter(step -> step.part().id().equals(namedId))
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
          || readClosures(partIds).stream()
              .anyMatch(closure -> overlapsClosure(amendment, closure));
    } catch (RequestException error) {
      requireInvalidPlan(error);
      return false;
    }
  }

  /** A closure over any part denies every clearance, which lists those over one part only. */
  private List<ClosedArea> readClosures(List<PlanId> partIds) {
    if (closures == null) {
      closures =
          partIds.stream()
              .map(client::confirmClearance)
              .takeWhile(clearance -> !clearance.cleared())
              .flatMap(clearance -> clearance.closed().stream())
              .toList();
    }
    return closures;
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
      PlanAnswer part = steps.get(index).part();
      Plan plan = Objects.requireNonNull(part.plan());
      Plan original =
          client
              .prepareAmendments(part, client.readServiceTime())
              .replaceReservations(plan.reference(), plan.reservations());
      SubmitAnswer answer =
          submitPlan(
              original.withEffects(
                  original.reservations(),
                  original.constraints(),
                  List.of(admittedIds.get(index))));
      if (answer.status() != PlanStatus.ADMITTED && answer.current() == null) {
        output.printWarning(
            "the amendments %s cannot be undone, so the flight has a gap"
                .formatted(admittedIds.subList(0, index + 1)));
        return;
      }
    }
    admittedIds.clear();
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
