package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.IntConsumer;

/**
 * Reads plans from JSON. It checks form and ranges; {@link PlanValidator} checks the rest. It is
 * immutable and thread-safe.
 */
public final class PlanReader {
  /** The count of zones that the import of this plan left open. It is no part of the plan. */
  public static final String IMPORT_ERRORS_FIELD = "import_errors";

  private static final FieldNames PLAN_FIELDS =
      new FieldNames(
          List.of(
              "operator",
              "reference",
              "reservations",
              "units",
              "noise_db",
              "replaces",
              "constraints",
              "emergency",
              "airspace",
              IMPORT_ERRORS_FIELD,
              "exit",
              "contingency_for",
              "unless_started",
              "unless_started_except",
              "flight_start",
              "flight_parts",
              "extended_parts",
              "total_shift_ns",
              "exit_freeze_windows",
              "silent",
              "retry_count",
              "preemption_targets",
              "rule_version",
              "change",
              "amendment",
              "aircraft_id",
              "contact"));
  private static final List<String> POSITION_FIELDS = List.of("cell", "layer", "time");
  private static final List<String> EXIT_FIELDS = List.of("cell", "layer", "time", "current");
  private static final List<String> AMENDMENT_FIELDS =
      List.of("as_of", "shift_seconds", "release_after", "starts_in_air", "passed_route");
  private static final List<String> WINDOW_FIELDS = List.of("start", "end");
  private static final List<String> REQUIRED_PLAN_FIELDS = List.of("operator", "reference");
  private static final FieldNames RESERVATION_FIELDS =
      new FieldNames(List.of("cells", "layers", "start", "end"));
  private static final List<String> CONSTRAINT_FIELDS =
      List.of(
          "type",
          "start",
          "end",
          "cells",
          "layers",
          "limit",
          "limit_db",
          "corridors",
          "at_least",
          "schedule",
          "reason",
          "exempt_operators",
          "binds_emergencies");
  private static final List<String> COMMON_CONSTRAINT_FIELDS = List.of("type", "start");

  private final AirspaceGrid grid;
  private final TimeFormat timeFormat;

  /** Creates a reader of the API's format. */
  public PlanReader(AirspaceConfig airspace) {
    this(airspace, TimeFormat.RFC_3339);
  }

  public PlanReader(AirspaceConfig airspace, TimeFormat timeFormat) {
    this(AirspaceGrid.of(airspace), timeFormat);
  }

  PlanReader(AirspaceGrid grid, TimeFormat timeFormat) {
    this.grid = grid;
    this.timeFormat = timeFormat;
  }

  /** Parses a document that is one plan. */
  public Plan parsePlan(byte[] json) {
    return JsonInput.parseDocument(json, this::readPlan);
  }

  /** Reads the plan at the current token. */
  public Plan readPlan(JsonInput input) throws IOException {
    return readPlan(input, _ -> {});
  }

  /** Also passes the value of {@link #IMPORT_ERRORS_FIELD}, if present, to {@code importErrors}. */
  public Plan readPlan(JsonInput input, IntConsumer importErrors) throws IOException {
    String operator = "";
    String reference = "";
    int units = 1;
    int noiseDb = Noise.UNSTATED;
    boolean isEmergency = false;
    List<Reservation> reservations = List.of();
    List<Constraint> constraints = List.of();
    List<String> replaces = List.of();
    RuleVersion ruleVersion = RuleVersion.DEFAULT;
    FreezeExit exit = null;
    PlanId contingencyFor = null;
    boolean rejectsStartedTargets = false;
    List<PlanId> exemptTargets = List.of();
    int retryCount = 0;
    PlanAnnotations annotations = PlanAnnotations.NONE;
    ConfigurationChange change = null;
    Amendment amendment = null;
    String aircraftId = "";
    String contact = "";
    JsonInput.Fields fields = input.startObject(PLAN_FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "operator" -> operator = input.readString();
        case "reference" -> reference = input.readString();
        case "units" -> units = input.readInt(1, PlanValidator.MAX_UNITS);
        case "noise_db" -> noiseDb = input.readInt(0, Noise.MAX_DECIBELS);
        case "emergency" -> isEmergency = input.readBoolean();
        case "reservations" -> reservations = input.readList(this::readReservation);
        case "constraints" ->
            constraints = input.readList(this::readConstraint, PlanValidator.MAX_CONSTRAINT_COUNT);
        case "replaces" -> replaces = readIds(input);
        case "exit" -> exit = readExit(input);
        case "contingency_for" -> contingencyFor = PlanId.parseId(input.readString());
        case "unless_started" -> rejectsStartedTargets = input.readBoolean();
        case "unless_started_except" -> exemptTargets = parseIds(readIds(input));
        case "flight_start" ->
            annotations = annotations.withFlightStart(timeFormat.readNanos(input));
        case "flight_parts" -> annotations = annotations.withFlightParts(parseIds(readIds(input)));
        case "extended_parts" ->
            annotations = annotations.withExtendedParts(parseIds(readIds(input)));
        case "total_shift_ns" ->
            annotations =
                annotations.withTotalShift(input.readLong(Long.MIN_VALUE, Long.MAX_VALUE));
        case "exit_freeze_windows" ->
            annotations =
                annotations.withExitFreezeWindows(
                    input.readList(this::readFreezeWindow, PlanValidator.MAX_CONSTRAINT_COUNT));
        case "silent" -> annotations = annotations.withSilence(input.readBoolean());
        case "retry_count" -> retryCount = input.readInt(0, Integer.MAX_VALUE);
        case "preemption_targets" ->
            annotations = annotations.withPreemptionTargets(parseIds(readIds(input)));
        case "rule_version" ->
            ruleVersion = RuleVersion.ofNumber(input.readInt(1, RuleVersion.ALL.size()));
        case "change" -> change = ChangeJson.readChange(input);
        case "aircraft_id" -> aircraftId = input.readString();
        case "contact" -> contact = input.readString();
        case "amendment" -> amendment = readAmendment(input);
        case IMPORT_ERRORS_FIELD -> importErrors.accept(input.readInt(0, Integer.MAX_VALUE));
        case "airspace" -> grid.requireEqualGrid(grid.readOverrides(input));
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(REQUIRED_PLAN_FIELDS);
    return new Plan(
        operator,
        reference,
        units,
        noiseDb,
        isEmergency,
        reservations,
        constraints,
        parseTargets(replaces),
        new Plan.Options(
            ruleVersion,
            exit,
            contingencyFor,
            rejectsStartedTargets,
            change,
            exemptTargets,
            retryCount,
            amendment,
            annotations,
            Aircraft.createIfStated(aircraftId, contact)));
  }

  private static List<String> readIds(JsonInput input) throws IOException {
    return input.readList(JsonInput::readString, PlanValidator.MAX_REPLACES_COUNT);
  }

  public static List<PlanId> parseIds(List<String> texts) {
    return texts.isEmpty() ? List.of() : texts.stream().map(PlanId::parseId).toList();
  }

  /** Parses the ids in {@code replaces}. Ids are opaque, so a malformed one is an unknown one. */
  public static List<PlanId> parseTargets(List<String> texts) {
    if (texts.isEmpty()) {
      return List.of();
    }
    List<PlanId> targets = new ArrayList<>(texts.size());
    for (String text : texts) {
      try {
        targets.add(PlanId.parseId(text));
      } catch (RequestException exception) {
        throw new RequestException(
            exception.getCode(),
            "replaces[%d]: %s".formatted(targets.size(), exception.getMessage()));
      }
    }
    return targets;
  }

  private Window readFreezeWindow(JsonInput input) throws IOException {
    long startNanos = 0;
    long endNanos = Window.OPEN_END_NANOS;
    JsonInput.Fields fields = input.startObject(WINDOW_FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "start" -> startNanos = timeFormat.readNanos(input);
        case "end" -> endNanos = timeFormat.readNanos(input);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(List.of("start"));
    return new Window(startNanos, endNanos);
  }

  private Amendment readAmendment(JsonInput input) throws IOException {
    long asOfNanos = 0;
    Long shiftSeconds = null;
    Long releaseAfterNanos = null;
    boolean startsInAir = false;
    List<Reservation> passedRoute = List.of();
    JsonInput.Fields fields = input.startObject(AMENDMENT_FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "as_of" -> asOfNanos = timeFormat.readNanos(input);
        case "shift_seconds" ->
            shiftSeconds =
                input.readLong(-PlanValidator.MAX_FUTURE_SECONDS, PlanValidator.MAX_FUTURE_SECONDS);
        case "release_after" -> releaseAfterNanos = timeFormat.readNanos(input);
        case "starts_in_air" -> startsInAir = input.readBoolean();
        case "passed_route" -> passedRoute = input.readList(this::readReservation);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(List.of("as_of"));
    return new Amendment(asOfNanos, shiftSeconds, releaseAfterNanos, startsInAir, passedRoute);
  }

  public FreezeExit readExit(JsonInput input) throws IOException {
    return readPositions(input, EXIT_FIELDS);
  }

  private FreezeExit readPositions(JsonInput input, List<String> fieldNames) throws IOException {
    long cell = 0;
    int layer = 0;
    long timeNanos = 0;
    FreezeExit.Position current = null;
    JsonInput.Fields fields = input.startObject(fieldNames);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "cell" -> cell = input.readCell();
        case "layer" -> layer = input.readInt(0, grid.layerCount() - 1);
        case "time" -> timeNanos = timeFormat.readNanos(input);
        case "current" -> current = readPositions(input, POSITION_FIELDS).getOrigin();
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(POSITION_FIELDS);
    return new FreezeExit(cell, layer, timeNanos, current);
  }

  public Reservation readReservation(JsonInput input) throws IOException {
    CellSet cells = null;
    long layerMask = 0;
    long startNanos = 0;
    long endNanos = 0;
    JsonInput.Fields fields = input.startObject(RESERVATION_FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "cells" ->
            cells = input.getExpander().expandReservation(input.readCells(), grid.cellResolution());
        case "layers" -> layerMask = readLayers(input);
        case "start" -> startNanos = timeFormat.readNanos(input);
        case "end" -> endNanos = timeFormat.readNanos(input);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(RESERVATION_FIELDS.getNames());
    return new Reservation(
        Objects.requireNonNull(cells), layerMask, new Window(startNanos, endNanos));
  }

  private Constraint readConstraint(JsonInput input) throws IOException {
    ConstraintType type = null;
    long startNanos = 0;
    long endNanos = Window.OPEN_END_NANOS;
    WeeklySchedule schedule = null;
    String reason = "";
    CellSet cells = CellSet.of();
    long allLayers = -1L >>> (Long.SIZE - grid.layerCount());
    long layerMask = allLayers;
    long limit = 0;
    int limitDb = 0;
    List<String> corridors = List.of();
    int atLeast = 0;
    List<String> exemptOperators = List.of();
    boolean bindsEmergencies = false;
    JsonInput.Fields fields = input.startObject(CONSTRAINT_FIELDS);
    while (fields.advanceField()) {
      switch (fields.getName()) {
        case "type" -> type = ConstraintType.readType(input);
        case "start" -> startNanos = timeFormat.readNanos(input);
        case "end" -> endNanos = timeFormat.readNanos(input);
        case "cells" ->
            cells = input.getExpander().expandArea(input.readCells(), grid.cellResolution());
        case "layers" -> layerMask = readLayers(input);
        case "limit" -> limit = input.readLong(0, Long.MAX_VALUE);
        case "limit_db" -> limitDb = input.readInt(0, Noise.MAX_DECIBELS);
        case "corridors" ->
            corridors = input.readList(JsonInput::readString, Airspace.MAX_NETWORK_CORRIDOR_COUNT);
        case "schedule" -> schedule = ScheduleJson.readSchedule(input);
        case "reason" -> reason = input.readString();
        case "exempt_operators" ->
            exemptOperators = input.readList(JsonInput::readString, Permits.MAX_OPERATOR_COUNT);
        case "binds_emergencies" -> bindsEmergencies = input.readBoolean();
        case "at_least" -> atLeast = input.readInt(1, Airspace.MAX_NETWORK_CORRIDOR_COUNT);
        default -> throw fields.createUnhandled();
      }
    }
    fields.requireFields(COMMON_CONSTRAINT_FIELDS);
    Objects.requireNonNull(type).checkFields(fields);
    Constraint.Terms terms =
        new Constraint.Terms(new Window(startNanos, endNanos), schedule, reason);
    return switch (type) {
      case CAPACITY_CAP -> new Constraint.CapacityCap(terms, cells, layerMask, limit);
      case NOISE_CAP -> new Constraint.NoiseCap(terms, cells, limitDb);
      case FREEZE ->
          new Constraint.Freeze(
              terms,
              cells,
              layerMask == allLayers ? Constraint.Freeze.ALL_LAYERS : layerMask,
              new Permits(exemptOperators, bindsEmergencies));
      case CORRIDOR_CLOSURE, CORRIDOR_ACCESS ->
          new Constraint.CorridorConstraint(
              terms,
              type == ConstraintType.CORRIDOR_CLOSURE,
              corridors,
              fields.hasField("at_least") ? atLeast : corridors.size());
    };
  }

  private long readLayers(JsonInput input) throws IOException {
    input.startArray();
    long layerMask = 0;
    while (input.advanceElement()) {
      layerMask |= 1L << input.readInt(0, grid.layerCount() - 1);
    }
    return layerMask;
  }
}
