package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A validated plan to file, without its decoded reservations and constraints. The replica checks
 * the age of its windows.
 *
 * @param flightWindow {@link Plan#findFlightWindow}
 * @param deadline the deadline without regard to the targets
 * @param zones the zones of the plan without those of its targets
 * @param corridorCount that of the airspace which gave {@code zones}
 * @param session the request's session token, or {@link Positions#ORIGIN}
 * @param waitMillis how long to wait for the verdict before an acknowledgement alone is the answer
 * @param mayReplaceAnyPlan whether the plan may replace the plans of other operators
 * @param until the highest position that the plan may get. With {@link Positions#ORIGIN} nothing is
 *     saved: the answer is the stored verdict, the refusal that an attempt would get, or else an
 *     acknowledgement without a verdict
 * @param authorizedVersion the version of the configuration that authorized the request, or {@link
 *     #ANY_VERSION}
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
public record Submission(
    EncodedPlan encodedPlan,
    String operator,
    List<PlanId> replaces,
    Plan.Options options,
    @Nullable Window flightWindow,
    FilingDeadline deadline,
    int[] zones,
    int corridorCount,
    long session,
    long waitMillis,
    boolean mayReplaceAnyPlan,
    long until,
    long authorizedVersion,
    boolean mayReplaceConstraints) {
  /** The request needs no authorization. */
  public static final long ANY_VERSION = Long.MAX_VALUE;

  /** Derives the window and zones on the caller's thread, whose cache still holds the plan. */
  public static Submission create(
      Plan plan,
      EncodedPlan encodedPlan,
      Airspace airspace,
      long session,
      long waitMillis,
      boolean mayReplaceAnyPlan) {
    return new Submission(
        encodedPlan,
        plan.operator(),
        plan.replaces(),
        plan.options(),
        plan.findFlightWindow(),
        FilingDeadline.of(plan),
        Zones.listPlanZones(encodedPlan.id(), plan, List.of(), airspace),
        airspace.getCorridorCount(),
        session,
        waitMillis,
        mayReplaceAnyPlan,
        Long.MAX_VALUE,
        ANY_VERSION,
        /* mayReplaceConstraints= */ true);
  }

  public Submission withUntil(long newUntil) {
    return withLimits(newUntil, authorizedVersion, mayReplaceConstraints);
  }

  public Submission withAuthorizedVersion(long version) {
    return withLimits(until, version, mayReplaceConstraints);
  }

  public Submission withConstraintScope(boolean hasScope) {
    return withLimits(until, authorizedVersion, hasScope);
  }

  /** Replacing a plan needs the scope that filing it does. */
  public static boolean needsConstraintScope(DecidedPlan target) {
    Plan plan = target.plan().decodePlan();
    return !plan.constraints().isEmpty() && !plan.isContingency();
  }

  public Submission shortenWait(long elapsedMillis) {
    return elapsedMillis == 0
        ? this
        : new Submission(
            encodedPlan,
            operator,
            replaces,
            options,
            flightWindow,
            deadline,
            zones,
            corridorCount,
            session,
            Math.max(0, waitMillis - elapsedMillis),
            mayReplaceAnyPlan,
            until,
            authorizedVersion,
            mayReplaceConstraints);
  }

  private Submission withLimits(long newUntil, long version, boolean hasConstraintScope) {
    return newUntil == until
            && version == authorizedVersion
            && hasConstraintScope == mayReplaceConstraints
        ? this
        : new Submission(
            encodedPlan,
            operator,
            replaces,
            options,
            flightWindow,
            deadline,
            zones,
            corridorCount,
            session,
            waitMillis,
            mayReplaceAnyPlan,
            newUntil,
            version,
            hasConstraintScope);
  }

  /**
   * Returns the submission with the zones of another generation's {@code airspace}, or null if the
   * plan names a corridor that it lacks.
   */
  public @Nullable Submission convertTo(Airspace airspace) {
    if (corridorCount == airspace.getCorridorCount()) {
      return this;
    }
    Plan plan = encodedPlan.decodePlan();
    try {
      PlanValidator.validatePlan(plan, airspace);
    } catch (RequestException _) {
      return null;
    }
    return create(plan, encodedPlan, airspace, session, waitMillis, mayReplaceAnyPlan)
        .withLimits(until, authorizedVersion, mayReplaceConstraints);
  }
}
