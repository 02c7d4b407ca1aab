package com.nightjar.skyway.api;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.util.RawValue;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.CompactCells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Writes plans as JSON, leaving out fields that have their default. It is thread-safe.
 *
 * @param grid the value of the field {@code airspace}, or null to leave it out
 * @param isForNode whether the reader knows the airspace's resolution, which H3 parents in
 *     reservations need
 */
public record PlanWriter(TimeFormat timeFormat, @Nullable AirspaceGrid grid, boolean isForNode) {
  /** The API's format, without the field {@code airspace}. */
  public static final PlanWriter DEFAULT = new PlanWriter(TimeFormat.RFC_3339, null);

  /** The format of a request's body. */
  public static final PlanWriter REQUEST = new PlanWriter(TimeFormat.RFC_3339, null, true);

  public PlanWriter(TimeFormat timeFormat, @Nullable AirspaceGrid grid) {
    this(timeFormat, grid, false);
  }

  /** Returns a value that {@link ResponseJson#formatResponse} writes as this writer does. */
  public Object createJsonValue(Plan plan) {
    return new RawValue(new String(formatPlan(plan), StandardCharsets.UTF_8));
  }

  /** Returns the plan as one line of UTF-8. */
  public byte[] formatPlan(Plan plan) {
    return JsonOutput.formatDocument(generator -> writePlan(generator, plan));
  }

  /** Returns the body of {@code POST /v1/plans/{id}/amend}. */
  public byte[] formatAmendRequest(AmendRequest request) {
    return JsonOutput.formatDocument(generator -> {
      generator.writeStartObject();
      generator.writeStringField("as_of", Rfc3339.formatTime(request.asOf()));
      switch (request.change()) {
        case AmendRequest.Shift shift ->
            generator.writeNumberField("shift_seconds", shift.seconds());
        case AmendRequest.Release release ->
            generator.writeStringField("release_after", Rfc3339.formatTime(release.after()));
        case AmendRequest.Diversion diversion -> {
          writeReservationsField(
              generator,
              "reservations",
              diversion.reservations(),
              CompactCells.needsParents(diversion.reservations()));
          generator.writeBooleanField("starts_in_air", diversion.startsInAir());
        }
      }
      if (request.exit() instanceof FreezeExit exit) {
        writeExitField(generator, exit);
      }
      if (request.reference() instanceof String reference) {
        generator.writeStringField("reference", reference);
      }
      generator.writeEndObject();
    });
  }

  public void writePlan(JsonGenerator generator, Plan plan) throws IOException {
    generator.writeStartObject();
    generator.writeStringField("operator", plan.operator());
    generator.writeStringField("reference", plan.reference());
    if (plan.units() != 1) {
      generator.writeNumberField("units", plan.units());
    }
    if (plan.noiseDb() != Noise.UNSTATED) {
      generator.writeNumberField("noise_db", plan.noiseDb());
    }
    if (plan.isEmergency()) {
      generator.writeBooleanField("emergency", true);
    }
    writeOptionFields(generator, plan.options());
    if (grid != null) {
      generator.writeObjectFieldStart("airspace");
      grid.writeFields(generator);
      generator.writeEndObject();
    }
    boolean needsParents = CompactCells.needsParents(plan);
    writeReservationsField(generator, "reservations", plan.reservations(), needsParents);
    if (!plan.constraints().isEmpty()) {
      generator.writeArrayFieldStart("constraints");
      for (Constraint constraint : plan.constraints()) {
        writeConstraint(generator, constraint, needsParents);
      }
      generator.writeEndArray();
    }
    if (!plan.replaces().isEmpty()) {
      writeStringsField(generator, "replaces", plan.replaces());
    }
    generator.writeEndObject();
  }

  private void writeOptionFields(JsonGenerator generator, Plan.Options options) throws IOException {
    if (options.ruleVersion() != RuleVersion.DEFAULT) {
      generator.writeNumberField("rule_version", options.ruleVersion().getNumber());
    }
    if (options.aircraft() instanceof Aircraft aircraft) {
      writeTextField(generator, "aircraft_id", aircraft.id());
      writeTextField(generator, "contact", aircraft.contact());
    }
    if (options.exit() instanceof FreezeExit exit) {
      writeExitField(generator, exit);
    }
    if (options.amendment() instanceof Amendment amendment) {
      writeAmendmentField(generator, amendment);
    }
    PlanId flight = options.contingencyFor();
    if (flight != null) {
      generator.writeStringField("contingency_for", flight.toString());
    }
    if (options.rejectsStartedTargets()) {
      generator.writeBooleanField("unless_started", true);
    }
    if (!options.exemptTargets().isEmpty()) {
      writeStringsField(generator, "unless_started_except", options.exemptTargets());
    }
    if (options.retryCount() != 0) {
      generator.writeNumberField("retry_count", options.retryCount());
    }
    PlanAnnotations annotations = options.annotations();
    if (annotations.flightStartNanos() instanceof Long startNanos) {
      timeFormat.writeTimeField(generator, "flight_start", startNanos);
    }
    if (!annotations.flightParts().isEmpty()) {
      writeStringsField(generator, "flight_parts", annotations.flightParts());
    }
    if (!annotations.extendedParts().isEmpty()) {
      writeStringsField(generator, "extended_parts", annotations.extendedParts());
    }
    if (annotations.totalShiftNanos() instanceof Long shiftNanos) {
      generator.writeNumberField("total_shift_ns", shiftNanos);
    }
    if (!annotations.preemptionTargets().isEmpty()) {
      writeStringsField(generator, "preemption_targets", annotations.preemptionTargets());
    }
    if (annotations.isSilent()) {
      generator.writeBooleanField("silent", true);
    }
    if (!annotations.exitFreezeWindows().isEmpty()) {
      generator.writeArrayFieldStart("exit_freeze_windows");
      for (Window window : annotations.exitFreezeWindows()) {
        generator.writeStartObject();
        writeConstraintWindow(generator, window);
        generator.writeEndObject();
      }
      generator.writeEndArray();
    }
    if (options.change() != null) {
      generator.writeFieldName("change");
      ChangeJson.writeChange(generator, options.change());
    }
  }

  private void writeExitField(JsonGenerator generator, FreezeExit exit) throws IOException {
    generator.writeObjectFieldStart("exit");
    writePositionFields(generator, exit.getOrigin());
    if (exit.current() instanceof FreezeExit.Position current) {
      generator.writeObjectFieldStart("current");
      writePositionFields(generator, current);
      generator.writeEndObject();
    }
    generator.writeEndObject();
  }

  private void writePositionFields(JsonGenerator generator, FreezeExit.Position position)
      throws IOException {
    generator.writeStringField("cell", Cells.formatCell(position.cell()));
    generator.writeNumberField("layer", position.layer());
    timeFormat.writeTimeField(generator, "time", position.timeNanos());
  }

  private void writeAmendmentField(JsonGenerator generator, Amendment amendment)
      throws IOException {
    generator.writeObjectFieldStart("amendment");
    timeFormat.writeTimeField(generator, "as_of", amendment.asOfNanos());
    if (amendment.shiftSeconds() instanceof Long shiftSeconds) {
      generator.writeNumberField("shift_seconds", shiftSeconds);
    }
    if (amendment.releaseAfterNanos() instanceof Long releaseNanos) {
      timeFormat.writeTimeField(generator, "release_after", releaseNanos);
    }
    if (amendment.startsInAir()) {
      generator.writeBooleanField("starts_in_air", true);
    }
    writeReservationsField(
        generator, "passed_route", amendment.passedRoute(), /* needsParents= */ false);
    generator.writeEndObject();
  }

  /** Writes nothing if {@code reservations} is empty. */
  private void writeReservationsField(
      JsonGenerator generator, String name, List<Reservation> reservations, boolean needsParents)
      throws IOException {
    if (!reservations.isEmpty()) {
      generator.writeArrayFieldStart(name);
      for (Reservation reservation : reservations) {
        writeReservation(generator, reservation, needsParents && isForNode);
      }
      generator.writeEndArray();
    }
  }

  private void writeReservation(
      JsonGenerator generator, Reservation reservation, boolean needsParents) throws IOException {
    generator.writeStartObject();
    JsonOutput.writeCellsField(generator, reservation.cells(), needsParents);
    writeLayersField(generator, reservation.layerMask());
    timeFormat.writeWindowFields(generator, reservation.window());
    generator.writeEndObject();
  }

  private void writeConstraint(JsonGenerator generator, Constraint constraint, boolean needsParents)
      throws IOException {
    generator.writeStartObject();
    generator.writeStringField("type", ConstraintType.of(constraint).getApiName());
    if (constraint instanceof Constraint.CellConstraint cellConstraint) {
      JsonOutput.writeCellsField(generator, cellConstraint.cells(), needsParents);
    }
    switch (constraint) {
      case Constraint.CapacityCap cap -> {
        writeLayersField(generator, cap.layerMask());
        generator.writeNumberField("limit", cap.limit());
      }
      case Constraint.NoiseCap cap -> generator.writeNumberField("limit_db", cap.limitDb());
      case Constraint.CorridorConstraint corridor -> {
        writeStringsField(generator, "corridors", corridor.corridors());
        generator.writeNumberField("at_least", corridor.atLeast());
      }
      case Constraint.Freeze freeze -> {
        if (freeze.layerMask() != Constraint.Freeze.ALL_LAYERS) {
          writeLayersField(generator, freeze.layerMask());
        }
        if (!freeze.permits().exemptOperators().isEmpty()) {
          writeStringsField(generator, "exempt_operators", freeze.permits().exemptOperators());
        }
        if (freeze.permits().bindsEmergencies()) {
          generator.writeBooleanField("binds_emergencies", true);
        }
      }
    }
    writeTermFields(generator, constraint.terms());
    generator.writeEndObject();
  }

  private void writeConstraintWindow(JsonGenerator generator, Window window) throws IOException {
    timeFormat.writeTimeField(generator, "start", window.startNanos());
    if (!window.isOpenEnded()) {
      timeFormat.writeTimeField(generator, "end", window.endNanos());
    }
  }

  private void writeTermFields(JsonGenerator generator, Constraint.Terms terms) throws IOException {
    writeConstraintWindow(generator, terms.window());
    WeeklySchedule schedule = terms.schedule();
    if (schedule != null) {
      generator.writeFieldName("schedule");
      ScheduleJson.writeSchedule(generator, schedule);
    }
    writeTextField(generator, "reason", terms.reason());
  }

  /** Writes nothing if {@code text} is empty. */
  private static void writeTextField(JsonGenerator generator, String name, String text)
      throws IOException {
    if (!text.isEmpty()) {
      generator.writeStringField(name, text);
    }
  }

  private static void writeLayersField(JsonGenerator generator, long layerMask) throws IOException {
    generator.writeArrayFieldStart("layers");
    for (long mask = layerMask; mask != 0; mask &= mask - 1) {
      generator.writeNumber(Long.numberOfTrailingZeros(mask));
    }
    generator.writeEndArray();
  }

  private static void writeStringsField(JsonGenerator generator, String name, List<?> values)
      throws IOException {
    generator.writeArrayFieldStart(name);
    for (Object value : values) {
      generator.writeString(value.toString());
    }
    generator.writeEndArray();
  }
}
