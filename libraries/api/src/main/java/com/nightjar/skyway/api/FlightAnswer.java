package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The plan that coordinates became, and what was assumed to compute it.
 *
 * @param verdict null if the plan was only converted
 * @param delaySeconds by how much {@code plan} is later than the request
 * @param takeOff the request's start plus the delay, or null for a plan without reservations. The
 *     reservations of a flight by coordinates begin earlier, by its margin and the rest of a slot
 */
public record FlightAnswer(
    @Nullable SubmitAnswer verdict,
    Plan plan,
    List<String> warnings,
    long delaySeconds,
    @Nullable Instant takeOff) {
  /** Creates the answer for an undelayed flight that takes off with its first reservation. */
  public FlightAnswer(@Nullable SubmitAnswer verdict, Plan plan, List<String> warnings) {
    this(
        verdict,
        plan,
        warnings,
        0,
        plan.findFlightWindow() instanceof Window window
            ? Instant.EPOCH.plusNanos(window.startNanos())
            : null);
  }

  public FlightAnswer withVerdict(SubmitAnswer newVerdict) {
    return new FlightAnswer(newVerdict, plan, warnings, delaySeconds, takeOff);
  }
}
