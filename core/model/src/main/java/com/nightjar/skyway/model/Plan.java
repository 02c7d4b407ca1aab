package com.nightjar.skyway.model;

import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The only kind of write. The lists may be in any order; {@link PlanCodec} makes them canonical.
 *
 * @param noiseDb 0 to 120, or {@link Noise#UNSTATED}
 * @param isEmergency whether the plan is exempt from noise caps, capacity caps of 0, and the
 *     freezes that do not bind emergencies
 */
public record Plan(
    String operator,
    String reference,
    int units,
    int noiseDb,
    boolean isEmergency,
    List<Reservation> reservations,
    List<Constraint> constraints,
    List<PlanId> replaces,
    Options options) {
  /**
   * The fields that few plans have.
   *
   * @param ruleVersion the rules that judged a saved plan. A new plan gets the current ones
   * @param contingencyFor the airborne flight whose overstay or stray the plan's freeze declares
   * @param rejectsStartedTargets whether the plan is refused once a flight that it replaces has
   *     started
   * @param change the change of the configuration that the plan carries instead of any effect
   * @param exemptTargets the targets to which {@code rejectsStartedTargets} does not apply
   * @param retryCount makes the plan another one than an excluded plan with the same reference
   * @param amendment present if {@link Amendments} created the plan
   */
  public record Options(
      RuleVersion ruleVersion,
      @Nullable FreezeExit exit,
      @Nullable PlanId contingencyFor,
      boolean rejectsStartedTargets,
      @Nullable ConfigurationChange change,
      List<PlanId> exemptTargets,
      int retryCount,
      @Nullable Amendment amendment,
      PlanAnnotations annotations,
      @Nullable Aircraft aircraft) {
    public static final Options DEFAULT = new Options(RuleVersion.DEFAULT, null, null, false);

    /** Creates the options of a plan that is no change of the configuration. */
    public Options(
        RuleVersion ruleVersion,
        @Nullable FreezeExit exit,
        @Nullable PlanId contingencyFor,
        boolean rejectsStartedTargets) {
      this(ruleVersion, exit, contingencyFor, rejectsStartedTargets, null);
    }

    /** Creates options without exempt targets, retries and annotations. */
    public Options(
        RuleVersion ruleVersion,
        @Nullable FreezeExit exit,
        @Nullable PlanId contingencyFor,
        boolean rejectsStartedTargets,
        @Nullable ConfigurationChange change) {
      this(
          ruleVersion,
          exit,
          contingencyFor,
          rejectsStartedTargets,
          change,
          List.of(),
          0,
          null,
          PlanAnnotations.NONE,
          null);
    }

    public Options withAircraft(@Nullable Aircraft newAircraft) {
      return new Options(
          ruleVersion,
          exit,
          contingencyFor,
          rejectsStartedTargets,
          change,
          exemptTargets,
          retryCount,
          amendment,
          annotations,
          newAircraft);
    }

    public Options withRuleVersion(RuleVersion newRuleVersion) {
      return new Options(
          newRuleVersion,
          exit,
          contingencyFor,
          rejectsStartedTargets,
          change,
          exemptTargets,
          retryCount,
          amendment,
          annotations,
          aircraft);
    }

    public Options withRetryCount(int newRetryCount) {
      return new Options(
          ruleVersion,
          exit,
          contingencyFor,
          rejectsStartedTargets,
          change,
          exemptTargets,
          newRetryCount,
          amendment,
          annotations,
          aircraft);
    }

    public Options withAmendment(@Nullable Amendment newAmendment) {
      return new Options(
          ruleVersion,
          exit,
          contingencyFor,
          rejectsStartedTargets,
          change,
          exemptTargets,
          retryCount,
          newAmendment,
          annotations,
          aircraft);
    }

    public Options withAnnotations(PlanAnnotations newAnnotations) {
      return new Options(
          ruleVersion,
          exit,
          contingencyFor,
          rejectsStartedTargets,
          change,
          exemptTargets,
          retryCount,
          amendment,
          newAnnotations,
          aircraft);
    }

    /**
     * Returns options that refuse the plan once a target outside {@code exceptions} has started.
     */
    public Options rejectStartedTargets(List<PlanId> exceptions) {
      return new Options(
          ruleVersion,
          exit,
          contingencyFor,
          true,
          change,
          exceptions,
          retryCount,
          amendment,
          annotations,
          aircraft);
    }

    /** See {@link RuleVersion#getCountedNoiseDb}. */
    public int getCountedNoiseDb(int statedNoiseDb, boolean isEmergency, Airspace airspace) {
      int noiseDb = ruleVersion.getCountedNoiseDb(statedNoiseDb, isEmergency, airspace);
      return noiseDb == 0 && annotations.isSilent() ? Noise.SILENT : noiseDb;
    }

    /** Returns whether the plan is refused once the flight {@code target} has started. */
    public boolean requiresUnstartedTarget(PlanId target) {
      return rejectsStartedTargets && !exemptTargets.contains(target);
    }
  }

  /** Creates a plan with the default options. */
  public Plan(
      String operator,
      String reference,
      int units,
      int noiseDb,
      boolean isEmergency,
      List<Reservation> reservations,
      List<Constraint> constraints,
      List<PlanId> replaces) {
    this(
        operator,
        reference,
        units,
        noiseDb,
        isEmergency,
        reservations,
        constraints,
        replaces,
        Options.DEFAULT);
  }

  /** Creates a plan that only adds {@code constraints}. */
  public static Plan ofConstraints(
      String operator, String reference, List<Constraint> constraints) {
    return new Plan(
        operator, reference, 1, Noise.UNSTATED, false, List.of(), constraints, List.of());
  }

  /** Creates a plan that only replaces {@code targets}. */
  public static Plan ofCancellation(String operator, String reference, List<PlanId> targets) {
    return new Plan(operator, reference, 1, Noise.UNSTATED, false, List.of(), List.of(), targets);
  }

  public Plan withReference(String newReference) {
    return new Plan(
        operator,
        newReference,
        units,
        noiseDb,
        isEmergency,
        reservations,
        constraints,
        replaces,
        options);
  }

  public Plan withEffects(
      List<Reservation> newReservations,
      List<Constraint> newConstraints,
      List<PlanId> newReplaces) {
    return new Plan(
        operator,
        reference,
        units,
        noiseDb,
        isEmergency,
        newReservations,
        newConstraints,
        newReplaces,
        options);
  }

  public Plan withOptions(Options newOptions) {
    return new Plan(
        operator,
        reference,
        units,
        noiseDb,
        isEmergency,
        reservations,
        constraints,
        replaces,
        newOptions);
  }

  /** Returns the plan without the annotations that only saved plans of format 3 may have. */
  public Plan omitObsoleteAnnotations() {
    return withAnnotations(options.annotations().omitObsoleteFields());
  }

  public Plan withAnnotations(PlanAnnotations newAnnotations) {
    return withOptions(options.withAnnotations(newAnnotations));
  }

  /** See {@link RuleVersion#getCountedNoiseDb}. */
  public int getCountedNoiseDb(Airspace airspace) {
    return options.getCountedNoiseDb(noiseDb, isEmergency, airspace);
  }

  /** Returns whether the plan declares an overstay or a stray, which needs only scope plans. */
  public boolean isContingency() {
    return options.contingencyFor() != null;
  }

  /**
   * Returns whether other operators see neither the plan's id nor its labels. A release that leaves
   * only a flight's constraints still has the flight's labels.
   */
  public boolean isPrivate() {
    return isFlight() || options.amendment() != null;
  }

  /** A flight, or its declared overstay, needs scope plans. */
  public boolean isFlight() {
    return !reservations.isEmpty() || isContingency();
  }

  /** Returns the smallest window around the reservations, or null if there is none. */
  public @Nullable Window findFlightWindow() {
    return findWindow(List.of());
  }

  /**
   * Returns the start of the flight, which for a later part or after a stop precedes its
   * reservations, or null without a reservation. For an amendment, see also {@link FlightStarts}.
   */
  public @Nullable Long findFlightStartNanos() {
    Window window = findFlightWindow();
    if (window == null) {
      return null;
    }
    return Math.min(
        window.startNanos(),
        Objects.requireNonNullElse(options.annotations().flightStartNanos(), Long.MAX_VALUE));
  }

  /** Returns the smallest window around all windows, or null for a bare cancellation. */
  public @Nullable Window findEnclosingWindow() {
    return findWindow(constraints);
  }

  private @Nullable Window findWindow(List<Constraint> includedConstraints) {
    long startNanos = Long.MAX_VALUE;
    long endNanos = Long.MIN_VALUE;
    for (Reservation reservation : reservations) {
      startNanos = Math.min(startNanos, reservation.window().startNanos());
      endNanos = Math.max(endNanos, reservation.window().endNanos());
    }
    for (Constraint constraint : includedConstraints) {
      startNanos = Math.min(startNanos, constraint.window().startNanos());
      endNanos = Math.max(endNanos, constraint.window().endNanos());
    }
    return startNanos > endNanos ? null : new Window(startNanos, endNanos);
  }
}
