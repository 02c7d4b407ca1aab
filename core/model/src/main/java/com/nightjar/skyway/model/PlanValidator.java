package com.nightjar.skyway.model;

import java.time.Instant;
import java.util.List;

/** Checks plans against the airspace and the limits. Failures raise {@link RequestException}. */
public final class PlanValidator {
  public static final int MAX_REQUEST_BYTES = 1 << 20;
  public static final int MAX_LABEL_LENGTH = 128;
  public static final int MAX_REASON_LENGTH = 512;
  public static final int MAX_UNITS = 1000;

  public static final int MAX_CONSTRAINT_COUNT = 64;

  public static final int MAX_REPLACES_COUNT = 256;
  public static final int MAX_QUERY_CELL_COUNT = 10_000;
  public static final int MAX_QUERY_ENTRY_COUNT = 1_000_000;
  public static final long MAX_PAST_SECONDS = 3600;
  public static final long MAX_FUTURE_SECONDS = 30 * 86_400;

  private static final long MAX_TOTAL_SHIFT_NANOS = 3650L * 86_400 * Window.NANOS_PER_SECOND;
  private static final long NANOS_PER_MICRO = 1000;

  private PlanValidator() {}

  /** Checks everything that does not depend on the time. */
  public static void validatePlan(Plan plan, Airspace airspace) {
    try {
      validateFields(plan, airspace);
    } catch (RequestException exception) {
      // Of a running cluster's airspace, only the corridors change.
      throw plan.options().change() != null
              || plan.constraints().stream()
                  .anyMatch(Constraint.CorridorConstraint.class::isInstance)
          ? exception
          : exception.toStateIndependent();
    }
  }

  private static void validateFields(Plan plan, Airspace airspace) {
    validateText("operator", plan.operator(), 1, MAX_LABEL_LENGTH);
    validateText("reference", plan.reference(), 1, MAX_LABEL_LENGTH);
    requireRange("units", plan.units(), 1, MAX_UNITS);
    if (plan.noiseDb() != Noise.UNSTATED) {
      requireRange("noise_db", plan.noiseDb(), 0, Noise.MAX_DECIBELS);
    }
    ConfigurationChange change = plan.options().change();
    if (change != null) {
      validateChange(plan, change, airspace);
      return;
    }
    if (plan.reservations().isEmpty()
        && plan.constraints().isEmpty()
        && plan.replaces().isEmpty()) {
      throw RequestException.createInvalid(
          "reservations, constraints and replaces are all empty, expected at least one element");
    }
    requireLimit("replaces", plan.replaces().size(), MAX_REPLACES_COUNT);
    for (PlanId target : plan.replaces()) {
      if (target.isChange()) {
        throw new RequestException(
            ErrorCode.NOT_FOUND,
            "replaces has %s, which is the id of no flight or constraint".formatted(target));
      }
    }
    validateWithdrawalOptions(plan);
    if (plan.options().aircraft() instanceof Aircraft aircraft) {
      aircraft.validateAircraft();
    }
    requireLimit("constraints", plan.constraints().size(), MAX_CONSTRAINT_COUNT);
    validateReservations(plan.reservations(), airspace);
    if (plan.options().amendment() instanceof Amendment amendment) {
      validateReservations(amendment.passedRoute(), airspace);
    }

    for (Constraint constraint : plan.constraints()) {
      validateConstraint(constraint, airspace);
    }
    PlanSize.requireLimits(Amendment.listRoute(plan), plan.constraints(), airspace);
    if (!(plan.options().amendment() instanceof Amendment request)
        || (request.shiftSeconds() == null && request.releaseAfterNanos() == null)) {
      PlanSize.requireExactTripleLimit(plan.reservations(), airspace);
    }
    if (plan.options().exit() instanceof FreezeExit exit) {
      for (FreezeExit.Position position : exit.listPositions()) {
        validateCell("exit.cell", position.cell(), airspace.getCellResolution());
        requireRange("exit.layer", position.layer(), 0, airspace.getConfig().layerCount() - 1L);
      }
    }
    if (plan.isContingency()) {
      Contingencies.validateDeclaration(plan);
    }
  }

  /** Returns the Unix microsecond after which {@code window} is too old for a new plan or read. */
  public static long getExpiryMicros(Window window) {
    return Math.floorDiv(window.startNanos(), NANOS_PER_MICRO) + MAX_PAST_SECONDS * 1_000_000;
  }

  /** Checks that {@code window} starts at most 1 hour before {@code nowMicros}. */
  public static void validateWindowStart(Window window, long nowMicros) {
    if (nowMicros > getExpiryMicros(window)) {
      throw RequestException.createInvalid("%s", describeOldStart(window));
    }
  }

  static String describeOldStart(Window window) {
    return "start is %s, more than the limit of 1 hour ago"
        .formatted(formatTime(window.startNanos()));
  }

  /** Checks that a flight's {@code window} ends at most 30 days after {@code nowMicros}. */
  public static void validateWindowEnd(Window window, long nowMicros) {
    if (window.endNanos() / NANOS_PER_MICRO - nowMicros > MAX_FUTURE_SECONDS * 1_000_000) {
      throw RequestException.createInvalid(
          "end is %s, more than the limit of 30 days ahead", formatTime(window.endNanos()));
    }
  }

  /** Checks the cells and window of a read, apart from the window's age. */
  public static void validateArea(CellSet cells, Window window, Airspace airspace) {
    requireLimit("index entries", PlanSize.countTiles(cells), PlanSize.MAX_INDEX_ENTRY_COUNT);
    validateCells("cells", cells, airspace);
    validateWindowOrder(window);
  }

  public static void requireRange(String fieldName, long value, long minimum, long maximum) {
    if (value < minimum || value > maximum) {
      throw RequestException.createInvalid(
          "%s is %d, expected %d to %d", fieldName, value, minimum, maximum);
    }
  }

  public static void requireLimit(String countedName, long count, long limit) {
    if (count > limit) {
      throw RequestException.createLimitExceeded(
          "the request has %d %s, more than the limit of %d", count, countedName, limit);
    }
  }

  static void validateCell(String fieldName, long cell, int resolution) {
    if (!Cells.isValidCell(cell)) {
      throw RequestException.createInvalid(
          "%s has \"%s\", which is not an H3 cell", fieldName, Cells.formatCell(cell));
    }
    if (Cells.getResolution(cell) != resolution) {
      throw RequestException.createInvalid(
          "%s has \"%s\" of resolution %d, expected cell_resolution %d",
          fieldName, Cells.formatCell(cell), Cells.getResolution(cell), resolution);
    }
  }

  static void validateReservations(List<Reservation> reservations, Airspace airspace) {
    for (Reservation reservation : reservations) {
      validateCells("reservations.cells", reservation.cells(), airspace);
      validateLayers("reservations.layers", reservation.layerMask(), airspace);
      validateWindowOrder(reservation.window());
    }
  }

  private static void validateWithdrawalOptions(Plan plan) {
    Plan.Options options = plan.options();
    requireRange("retry_count", options.retryCount(), 0, Integer.MAX_VALUE);
    validateIds("preemption_targets", options.annotations().preemptionTargets());
    validateIds("flight_parts", options.annotations().flightParts());
    validateIds("extended_parts", options.annotations().extendedParts());
    if (options.annotations().totalShiftNanos() instanceof Long shiftNanos) {
      requireRange("total_shift_ns", shiftNanos, -MAX_TOTAL_SHIFT_NANOS, MAX_TOTAL_SHIFT_NANOS);
    }
    validateIds("unless_started_except", options.exemptTargets());
    for (PlanId target : options.exemptTargets()) {
      if (!options.rejectsStartedTargets() || !plan.replaces().contains(target)) {
        throw RequestException.createInvalid(
            "unless_started_except has %s, expected an id in replaces of a plan with unless_started",
            target);
      }
    }
  }

  /** No node looks these ids up, and the text of {@link PlanId#REDACTED} could not be read back. */
  private static void validateIds(String fieldName, List<PlanId> ids) {
    requireLimit(fieldName, ids.size(), MAX_REPLACES_COUNT);
    if (ids.contains(PlanId.REDACTED)) {
      throw RequestException.createInvalid(
          "%s has an id of only zeros, expected the id of a plan", fieldName);
    }
  }

  private static void validateChange(Plan plan, ConfigurationChange change, Airspace airspace) {
    if (!plan.equals(change.toPlan(plan.operator(), plan.reference()))) {
      throw RequestException.createInvalid(
          "a plan with change may have no other field than operator and reference");
    }
    requireRange("base_version", change.baseVersion(), 0, Integer.MAX_VALUE);
    change.edit().validateEdit(airspace);
  }

  static void validateText(String fieldName, String label, int minLength, int maxLength) {
    int length = label.codePointCount(0, label.length());
    if (length < minLength || length > maxLength) {
      throw RequestException.createInvalid(
          "%s has %d characters, expected %d to %d", fieldName, length, minLength, maxLength);
    }
    // UTF-8 encodes every unpaired surrogate as '?', which would give different labels one id.
    for (int index = 0; index < label.length(); ) {
      int codePoint = label.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw RequestException.createInvalid("%s has an unpaired UTF-16 surrogate", fieldName);
      }
      index += Character.charCount(codePoint);
    }
  }

  private static void validateCells(String fieldName, CellSet cells, Airspace airspace) {
    if (cells.size() == 0) {
      throw RequestException.createInvalid("%s is empty, expected at least one cell", fieldName);
    }
    for (int index = 0; index < cells.size(); index++) {
      validateCell(fieldName, cells.getCell(index), airspace.getCellResolution());
    }
  }

  private static void validateLayers(String fieldName, long layerMask, Airspace airspace) {
    if (layerMask == 0) {
      throw RequestException.createInvalid("%s is empty, expected at least one layer", fieldName);
    }
    int highestLayer = Long.SIZE - 1 - Long.numberOfLeadingZeros(layerMask);
    requireRange(fieldName, highestLayer, 0, airspace.getConfig().layerCount() - 1L);
  }

  private static void validateWindowOrder(Window window) {
    if (window.endNanos() <= window.startNanos()) {
      throw RequestException.createInvalid(
          "end is %s, expected a time after start %s",
          formatTime(window.endNanos()), formatTime(window.startNanos()));
    }
  }

  private static void validateConstraint(Constraint constraint, Airspace airspace) {
    validateWindowOrder(constraint.window());
    validateText("constraints.reason", constraint.terms().reason(), 0, MAX_REASON_LENGTH);
    if (constraint instanceof Constraint.CellConstraint cellConstraint) {
      validateCells("constraints.cells", cellConstraint.cells(), airspace);
    }
    switch (constraint) {
      case Constraint.CapacityCap cap -> {
        validateLayers("constraints.layers", cap.layerMask(), airspace);
        requireRange("constraints.limit", cap.limit(), 0, Long.MAX_VALUE);
      }
      case Constraint.NoiseCap cap ->
          requireRange("constraints.limit_db", cap.limitDb(), 0, Noise.MAX_DECIBELS);
      case Constraint.CorridorConstraint corridor -> validateCorridors(corridor, airspace);
      case Constraint.Freeze freeze -> {
        freeze.permits().validatePermits();
        if (freeze.layerMask() != Constraint.Freeze.ALL_LAYERS) {
          validateLayers("constraints.layers", freeze.layerMask(), airspace);
        }
      }
    }
  }

  private static void validateCorridors(
      Constraint.CorridorConstraint constraint, Airspace airspace) {
    if (constraint.terms().schedule() != null) {
      throw RequestException.createInvalid(
          "constraints.schedule is set on a corridor constraint, expected a freeze or a cap");
    }
    List<String> names = constraint.corridors();
    if (names.isEmpty()) {
      throw RequestException.createInvalid(
          "constraints.corridors is empty, expected at least one corridor");
    }
    int networkIndex = airspace.getCorridor(names.getFirst()).networkIndex();
    for (int index = 1; index < names.size(); index++) {
      String name = names.get(index);
      if (airspace.getCorridor(name).networkIndex() != networkIndex) {
        throw RequestException.createInvalid(
            "constraints.corridors has \"%s\" and \"%s\", expected corridors of one network",
            names.getFirst(), name);
      }
      if (name.equals(names.get(index - 1))) {
        throw RequestException.createInvalid("constraints.corridors has \"%s\" twice", name);
      }
    }
    requireRange("constraints.at_least", constraint.atLeast(), 1, names.size());
  }

  static Instant formatTime(long unixNanos) {
    return Instant.EPOCH.plusNanos(unixNanos);
  }
}
