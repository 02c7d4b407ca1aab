package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ReplacementRights;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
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
 * @param corridorRevision that of the airspace which gave {@code zones}
 * @param session the request's session token, or {@link Positions#ORIGIN}
 * @param waitMillis how long to wait for the verdict before an acknowledgement alone is the answer
 * @param until the highest position that the plan may get, which includes the request's deadline.
 *     With {@link Positions#ORIGIN} nothing is saved: the answer is the stored verdict, the refusal
 *     that an attempt would get, or else an acknowledgement without a verdict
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
    int corridorRevision,
    boolean countsTowardZoneQuota,
    long session,
    long waitMillis,
    ReplacementRights rights,
    long until,
    long authorizedVersion) {
  /** An {@code until} below every stamp. The origin itself would ask for a dry run. */
  public static final long EXPIRED_POSITION = Positions.ORIGIN + 1;

  /** The request needs no authorization. */
  public static final long ANY_VERSION = Long.MAX_VALUE;

  /** In unit-triples and constrained cells. A smaller plan counts toward no quota of airspace. */
  private static final long MAX_UNCOUNTED_SIZE = 1000;

  private static final String OUTDATED_PREFIX = "the operator's access has changed";

  /** Returns the home node's refusal after a change of access above {@code authorizedVersion}. */
  public static RequestException createOutdatedError(long authorizedVersion) {
    return new RequestException(
        ErrorCode.UNAVAILABLE,
        "%s since configuration version %d, which authorized the request; this attempt is not saved"
            .formatted(OUTDATED_PREFIX, authorizedVersion));
  }

  /** Returns the refusal of a plan that got no position at or below {@link #until}. */
  public static RequestException createExpiredError() {
    return new RequestException(
        ErrorCode.UNAVAILABLE,
        "the request's deadline passed before the plan got a position; this attempt is not saved");
  }

  /** Only the code and the message of a refusal pass between nodes. */
  public static boolean isOutdatedError(RequestException error) {
    return String.valueOf(error.getMessage()).startsWith(OUTDATED_PREFIX);
  }

  /** Creates the submission of a caller that has every scope, perhaps except authority. */
  public static Submission create(
      Plan plan,
      EncodedPlan encodedPlan,
      Airspace airspace,
      long session,
      long waitMillis,
      boolean mayReplaceAnyPlan) {
    ReplacementRights rights =
        mayReplaceAnyPlan
            ? ReplacementRights.ALL
            : new ReplacementRights(plan.operator(), true, true);
    return create(
        plan, encodedPlan, airspace, session, waitMillis, rights, Long.MAX_VALUE, ANY_VERSION);
  }

  /** Derives all that the checks need on the caller's thread, whose cache still holds the plan. */
  public static Submission create(
      Plan plan,
      EncodedPlan encodedPlan,
      Airspace airspace,
      long session,
      long waitMillis,
      ReplacementRights rights,
      long until,
      long authorizedVersion) {
    return new Submission(
        encodedPlan,
        plan.operator(),
        plan.replaces(),
        plan.options(),
        plan.findFlightWindow(),
        FilingDeadline.of(plan),
        Zones.listPlanZones(encodedPlan.id(), plan, List.of(), airspace),
        airspace.getCorridorRevision(),
        countsTowardZoneQuota(plan, airspace),
        session,
        waitMillis,
        rights,
        until,
        authorizedVersion);
  }

  public Submission withAuthorizedVersion(long version) {
    return new Submission(
        encodedPlan,
        operator,
        replaces,
        options,
        flightWindow,
        deadline,
        zones,
        corridorRevision,
        countsTowardZoneQuota,
        session,
        waitMillis,
        rights,
        until,
        version);
  }

  /**
   * Returns the submission with the zones of another generation's {@code airspace}, or null if the
   * plan names a corridor that it lacks.
   */
  public @Nullable Submission convertTo(Airspace airspace) {
    if (corridorRevision == airspace.getCorridorRevision()) {
      return this;
    }
    Plan plan = encodedPlan.decodePlan();
    try {
      PlanValidator.validatePlan(plan, airspace);
    } catch (RequestException _) {
      return null;
    }
    return create(
        plan, encodedPlan, airspace, session, waitMillis, rights, until, authorizedVersion);
  }

  private static boolean countsTowardZoneQuota(Plan plan, Airspace airspace) {
    long size = 0;
    for (Reservation reservation : plan.reservations()) {
      long slotCount =
          airspace.getEndSlot(reservation.window()) - airspace.getStartSlot(reservation.window());
      size +=
          slotCount
              * reservation.cells().size()
              * Long.bitCount(reservation.layerMask())
              * plan.units();
    }
    for (Constraint constraint : plan.constraints()) {
      size += constraint instanceof Constraint.CellConstraint area ? area.cells().size() : 0;
    }
    return size > MAX_UNCOUNTED_SIZE && !plan.isEmergency();
  }
}
