package com.nightjar.skyway.replica.coordinator;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RecentRoute;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.StatedProgress;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Submission;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * The rules of a submission that depend on the time and on the plans that it names, as pure
 * functions. A rule that time can break gives a {@link FilingDeadline}, so that a saved plan keeps
 * its verdict. Any other raises {@link RequestException}.
 */
record FilingRules(Submission submission, Airspace airspace, long nowMicros) {
  /** A later deadline does not matter, so it is not extended by what the targets hold. */
  private static final long DEADLINE_MARGIN_MICROS = 30_000_000;

  /** The flight in {@code contingency_for}, with the searches through its earlier versions. */
  record DeclaredFlight(PlanId id, FlightStarts starts, RecentRoute route) {}

  /** Returns whether {@link #checkOwnFields} is the only rule that applies. */
  boolean isSelfContained() {
    return submission.replaces().isEmpty() && hasDefaultOptions();
  }

  FilingDeadline checkOwnFields() {
    if (!submission.options().annotations().flightParts().isEmpty()) {
      return FilingDeadline.createRefusal(
          "flight_parts is set, expected the whole flight in one plan; import it again");
    }
    return submission.flightWindow() instanceof Window window
        ? addCheck(submission.deadline(), () -> PlanValidator.validateWindowEnd(window, nowMicros))
        : submission.deadline();
  }

  /** Returns the submission's own deadline if that is distant; see {@link #extendDeadline}. */
  FilingDeadline checkTargets(List<DecidedPlan> targets) {
    boolean needsContents =
        !hasDefaultOptions()
            || submission.deadline().unixMicros() < nowMicros + DEADLINE_MARGIN_MICROS;
    for (DecidedPlan target : targets) {
      submission.rights().authorizeTarget(target.plan());
      needsContents |= PlanCodec.decodeOptions(target.plan().content()).exit() != null;
    }
    if (!needsContents) {
      return submission.deadline();
    }
    Plan plan = submission.encodedPlan().decodePlan();
    List<Plan> contents = decodePlans(targets);
    FilingDeadline progress = StatedProgress.findDeadline(plan, targets, airspace);
    return addCheck(
        FilingDeadline.of(plan, contents, airspace)
            .selectEarlier(progress.unixMicros(), progress.reason()),
        () -> {
          Amendments.validateAsOf(plan, getNowNanos());
          FreezeExit.validateExit(plan, contents, getNowNanos(), airspace);
        });
  }

  /** Returns {@code deadline} with the extension that {@link #checkTargets} may have skipped. */
  FilingDeadline extendDeadline(FilingDeadline deadline, List<DecidedPlan> targets) {
    return targets.isEmpty() || !deadline.equals(submission.deadline())
        ? deadline
        : FilingDeadline.of(submission.encodedPlan().decodePlan(), decodePlans(targets), airspace);
  }

  /** Returns the starts of {@code flights}, which may still need their earlier versions. */
  FlightStarts collectStarts(List<DecidedPlan> flights) {
    FlightStarts starts = new FlightStarts(getNowNanos());
    for (DecidedPlan flight : flights) {
      starts.addFlightForDeadline(
          flight.getId(), flight.plan().decodePlan(), flight.getFiledMicros());
    }
    return starts;
  }

  /** Returns the searches that {@link #checkContingency} needs for {@code flight}. */
  DeclaredFlight prepareContingency(DecidedPlan flight) {
    if (!submission.rights().includesOtherOperators() && !isOwner(flight)) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "contingency_for has %s, which is another operator's plan".formatted(flight.getId()));
    }
    if (flight.verdict().status() != Status.ADMITTED) {
      throw RequestException.createInvalid(
          "contingency_for has %s, which was not admitted", flight.getId());
    }
    Plan content = flight.plan().decodePlan();
    FlightStarts starts = new FlightStarts(getNowNanos());
    starts.addFlight(flight.getId(), content, flight.getFiledMicros());
    return new DeclaredFlight(
        flight.getId(),
        starts,
        new RecentRoute(
            submission.encodedPlan().decodePlan(),
            content,
            flight.getFiledMicros(),
            getNowNanos()));
  }

  static FilingDeadline limitToFlightStarts(
      FilingDeadline deadline, List<DecidedPlan> flights, FlightStarts starts) {
    FilingDeadline earliest = deadline;
    for (DecidedPlan flight : flights) {
      if (starts.findStartNanos(flight.getId()) instanceof Long startNanos) {
        earliest = earliest.limitToFlightStart(flight.plan(), startNanos);
      }
    }
    return earliest;
  }

  /** Checks {@code flight}, whose searches are complete. */
  FilingDeadline checkContingency(FilingDeadline deadline, DeclaredFlight flight) {
    return addCheck(
        deadline,
        () ->
            Contingencies.validateFlight(
                submission.encodedPlan().decodePlan(),
                flight.route(),
                flight.starts().hasStarted(flight.id()),
                getNowNanos()));
  }

  /**
   * Checks the replacement of the flight in {@code contingency_for}. A flight that another operator
   * withdrew may still be airborne, unlike one that its own replaced.
   */
  FilingDeadline checkReplacement(FilingDeadline deadline, DecidedPlan replacement) {
    return isOwner(replacement)
        ? FilingDeadline.createRefusal(
            "contingency_for has %s, which was replaced by %s"
                .formatted(submission.options().contingencyFor(), replacement.getId()))
        : deadline;
  }

  /** Runs a check that reads the clock. Its failure refuses only a plan that is not saved. */
  private static FilingDeadline addCheck(FilingDeadline deadline, Runnable check) {
    try {
      check.run();
      return deadline;
    } catch (RequestException error) {
      return FilingDeadline.createRefusal(String.valueOf(error.getMessage()));
    }
  }

  private static List<Plan> decodePlans(List<DecidedPlan> plans) {
    return plans.stream().map(plan -> plan.plan().decodePlan()).toList();
  }

  private boolean hasDefaultOptions() {
    return submission.options().equals(Plan.Options.DEFAULT);
  }

  private boolean isOwner(DecidedPlan plan) {
    return PlanCodec.decodeOperator(plan.plan().content()).equals(submission.operator());
  }

  private long getNowNanos() {
    return TimeUnit.MICROSECONDS.toNanos(nowMicros);
  }
}
