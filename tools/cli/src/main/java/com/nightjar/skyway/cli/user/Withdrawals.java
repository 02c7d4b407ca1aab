package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.PlanSplitter;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleVersion;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Withdraws other operators' plans, but no flight that may be airborne. */
record Withdrawals(SkywayClient client, String operator, String reference) {
  /** What became of a flight. */
  enum FlightState {
    ACTIVE,
    EMERGENCY,
    /** It was not withdrawn, because it may be airborne. */
    STARTED,
    WITHDRAWN,
    /** Another plan replaced it first. An amendment may still be active. */
    REPLACED;

    String describeFlight(PlanId id, @Nullable String owner, @Nullable String label) {
      return "%-11s %s  %s"
          .formatted(name().toLowerCase(Locale.ROOT), id, PlanText.formatLabel(owner, label));
    }
  }

  private static final Plan.Options UNLESS_STARTED =
      new Plan.Options(RuleVersion.CURRENT, null, null, true);

  /** Withdraws those of {@code flights} that have not started, and returns the state of each. */
  Map<PlanId, FlightState> withdrawFlights(List<PlanId> flights) {
    Map<PlanId, FlightState> states = new HashMap<>();
    for (int index = 0; index < flights.size(); index += PlanValidator.MAX_REPLACES_COUNT) {
      withdrawBatch(
          flights.subList(
              index, Math.min(flights.size(), index + PlanValidator.MAX_REPLACES_COUNT)),
          states);
    }
    return states;
  }

  /**
   * One inactive or started target fails a whole batch. The rest is retried in halves, so that a
   * stream of cancellations cannot delay the other withdrawals for long.
   */
  private void withdrawBatch(List<PlanId> targets, Map<PlanId, FlightState> states) {
    if (targets.isEmpty()) {
      return;
    }
    SubmitAnswer answer;
    try {
      answer =
          client.submitPlan(
              CancelCommand.createCancellation(
                      operator, PlanSplitter.appendSuffix(reference, " (withdrawal)"), targets)
                  .withOptions(UNLESS_STARTED));
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.INVALID_REQUEST) {
        throw error;
      }
      if (targets.size() == 1) {
        states.put(targets.getFirst(), FlightState.STARTED);
      } else {
        withdrawHalves(targets, states);
      }
      return;
    }
    PlanId inactive = answer.conflict() == null ? null : answer.conflict().target();
    if (inactive == null) {
      requireAdmitted("withdrawal", answer);
      targets.forEach(target -> states.put(target, FlightState.WITHDRAWN));
      return;
    }
    states.put(inactive, FlightState.REPLACED);
    withdrawHalves(targets.stream().filter(target -> !target.equals(inactive)).toList(), states);
  }

  private void withdrawHalves(List<PlanId> targets, Map<PlanId, FlightState> states) {
    withdrawBatch(targets.subList(0, targets.size() / 2), states);
    withdrawBatch(targets.subList(targets.size() / 2, targets.size()), states);
  }

  static void requireAdmitted(String description, SubmitAnswer answer) {
    if (answer.status() != PlanStatus.ADMITTED) {
      throw new IllegalStateException(
          "%s %s is %s, so the command is incomplete; run it again"
              .formatted(description, answer.id(), answer.status().getApiName()));
    }
  }
}
