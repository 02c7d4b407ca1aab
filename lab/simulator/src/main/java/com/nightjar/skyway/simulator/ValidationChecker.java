package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.PromiseViolation.requirePromise;

import com.nightjar.skyway.checker.Violation;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.Submission;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Checks which plans were saved, and which were called invalid, against the true time. */
final class ValidationChecker {
  /** How far the clocks and session tokens of a simulation can put a position ahead of the time. */
  private static final long MAX_POSITION_LEAD_MICROS = 10_000_000;

  private final History history;
  private final Airspace airspace;
  private final List<DecidedPlan> listing;
  private final Map<PlanId, DecidedPlan> planById = new HashMap<>();

  ValidationChecker(History history, Airspace airspace, List<DecidedPlan> listing) {
    this.history = history;
    this.airspace = airspace;
    this.listing = listing;
    listing.forEach(plan -> planById.put(plan.getId(), plan));
  }

  void checkSubmissions() {
    Set<PlanId> sentIds = new HashSet<>();
    for (History.Exchange<Submission, Acknowledgement> exchange : history.getSubmissions()) {
      PlanId id = exchange.request.encodedPlan().id();
      sentIds.add(id);
      RequestException error = exchange.error;
      if (error == null) {
        continue;
      }
      if (error.getCode() == ErrorCode.INVALID_REQUEST) {
        long expiryMicros = getExpiryMicros(exchange.request.encodedPlan().decodePlan());
        // A majority of wrong clocks may refuse a current plan, but not an acknowledged one.
        requirePromise(
            exchange.isAfterMajorityClockError
                ? !isAcknowledgedBefore(id, exchange.sendMicros)
                : (expiryMicros < exchange.receiveUnixMicros + MAX_POSITION_LEAD_MICROS
                    && !planById.containsKey(id)),
            Violation.WRONG_VALIDATION,
            "%s is saved or has not expired, but was refused: %s",
            id,
            error.getMessage());
      } else {
        requirePromise(
            error.getCode().getHttpStatus() >= 429,
            Violation.WRONG_VALIDATION,
            "%s was refused: %s",
            id,
            error.getMessage());
      }
    }
    for (DecidedPlan plan : listing) {
      requirePromise(
          sentIds.contains(plan.getId()), Violation.WRONG_LISTING, "%s was never sent", plan);
      requirePromise(
          Positions.getMicros(plan.position()) <= getExpiryMicros(plan.plan().decodePlan()),
          Violation.WRONG_VALIDATION,
          "%s has a position after its expiry",
          plan);
    }
  }

  private boolean isAcknowledgedBefore(PlanId id, long micros) {
    return history.getSubmissions().stream()
        .anyMatch(exchange ->
            exchange.result != null
                && exchange.receiveMicros <= micros
                && exchange.request.encodedPlan().id().equals(id));
  }

  private long getExpiryMicros(Plan plan) {
    List<Plan> targets =
        plan.replaces().stream()
            .map(planById::get)
            .filter(Objects::nonNull)
            .map(target -> target.plan().decodePlan())
            .toList();
    FilingDeadline deadline = FilingDeadline.of(plan, targets, airspace);
    for (PlanId id : plan.replaces()) {
      if (plan.options().requiresUnstartedTarget(id)
          && planById.get(id) instanceof DecidedPlan flight
          && findStartNanos(flight) instanceof Long startNanos) {
        deadline = deadline.limitToFlightStart(flight.plan(), startNanos);
      }
    }
    return deadline.unixMicros();
  }

  private @Nullable Long findStartNanos(DecidedPlan flight) {
    FlightStarts starts = new FlightStarts(Long.MIN_VALUE);
    starts.addFlight(flight.getId(), flight.plan().decodePlan(), flight.getFiledMicros());
    while (starts.findNextTarget() instanceof PlanId id) {
      DecidedPlan target = Objects.requireNonNull(planById.get(id));
      starts.addTarget(target.plan().decodePlan(), target.getFiledMicros());
    }
    return starts.findStartNanos(flight.getId());
  }
}
