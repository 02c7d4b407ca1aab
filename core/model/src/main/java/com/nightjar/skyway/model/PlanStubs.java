package com.nightjar.skyway.model;

import java.util.List;

/**
 * A <em>stub</em> is what a cluster keeps of a removed plan, so that the plan keeps its verdict. It
 * has the plan's id, position, verdict, replacement, operator and noise level, but an empty
 * reference, and placeholders for its effects. See journal/retention.md.
 */
public final class PlanStubs {
  private static final Airspace PLACEHOLDER_AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);

  /** Marks the stub of a flight, which is as private as the flight. */
  private static final Reservation PLACEHOLDER_RESERVATION =
      new Reservation(CellSet.of(0x89000000003ffffL), 1, Window.ofSeconds(0, 1));

  private static final Constraint PLACEHOLDER_CONSTRAINT =
      new Constraint.Freeze(PLACEHOLDER_RESERVATION.window(), PLACEHOLDER_RESERVATION.cells());

  private PlanStubs() {}

  /** Returns the stub of {@code record}, which may be a stub itself. */
  public static PlanRecord createStub(PlanRecord record) {
    DecidedPlan decided = record.decided();
    if (isStub(decided)) {
      return record;
    }
    Plan plan = decided.plan().decodePlan();
    Plan.Options options = plan.options();
    boolean isFlight = !plan.reservations().isEmpty();
    Plan.Options stubOptions =
        new Plan.Options(options.ruleVersion(), null, options.contingencyFor(), false);
    PlanAnnotations annotations =
        PlanAnnotations.NONE.withOriginalId(options.annotations().originalId());
    Plan stub =
        new Plan(
            plan.operator(),
            "",
            1,
            plan.noiseDb(),
            plan.isEmergency(),
            isFlight ? List.of(PLACEHOLDER_RESERVATION) : List.of(),
            plan.constraints().isEmpty() ? List.of() : List.of(PLACEHOLDER_CONSTRAINT),
            isFlight ? List.of() : List.of(PlanId.REDACTED),
            (plan.isEmergency() && options.rejectsStartedTargets()
                    ? stubOptions.rejectStartedTargets(options.exemptTargets())
                    : stubOptions)
                .withAnnotations(
                    options.annotations().retryShiftSeconds() instanceof Long shiftSeconds
                        ? annotations.withRetryShift(shiftSeconds)
                        : annotations));
    EncodedPlan encoded =
        new EncodedPlan(
            decided.getId(), PlanCodec.encodeSavedPlan(stub, PLACEHOLDER_AIRSPACE).content());
    return new PlanRecord(
        new DecidedPlan(encoded, decided.position(), decided.verdict(), Evidence.EMPTY),
        record.replacement());
  }

  public static boolean isStub(DecidedPlan plan) {
    return PlanCodec.decodeHeader(plan.plan().content()).reference().isEmpty();
  }

  /**
   * Returns {@code plan} with a reference that equals that of {@code other} only if the originals'
   * did, even if either is a stub.
   */
  public static Plan alignReference(Plan plan, PlanId id, EncodedPlan other) {
    String otherReference = PlanCodec.decodeHeader(other.content()).reference();
    if (!plan.reference().isEmpty() && !otherReference.isEmpty()) {
      return plan;
    }
    boolean hasSameLabels = ((id.prefix() ^ other.id().prefix()) & PlanId.REFERENCE_MASK) == 0;
    return plan.withReference(hasSameLabels ? otherReference : otherReference + " (other)");
  }
}
