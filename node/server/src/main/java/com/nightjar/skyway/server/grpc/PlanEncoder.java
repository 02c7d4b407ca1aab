package com.nightjar.skyway.server.grpc;

import com.google.protobuf.Timestamp;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.CompactCells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.time.Instant;
import java.util.BitSet;
import java.util.List;
import java.util.stream.LongStream;

/** Converts plans to messages. */
public final class PlanEncoder {
  private PlanEncoder() {}

  public static SkywayProto.Plan encodePlan(Plan plan) {
    SkywayProto.Plan.Builder builder =
        SkywayProto.Plan.newBuilder()
            .setOperator(plan.operator())
            .setReference(plan.reference())
            .setUnits(plan.units())
            .setEmergency(plan.isEmergency());
    if (plan.noiseDb() != Noise.UNSTATED) {
      builder.setNoiseDb(plan.noiseDb());
    }
    plan.reservations()
        .forEach(reservation -> builder.addReservations(encodeReservation(reservation)));
    encodeOptions(plan.options(), builder);
    boolean needsParents = CompactCells.needsParents(plan);
    plan.constraints()
        .forEach(constraint -> builder.addConstraints(encodeConstraint(constraint, needsParents)));
    return builder.addAllReplaces(formatIds(plan.replaces())).build();
  }

  static Timestamp encodeTime(Instant time) {
    return Timestamp.newBuilder()
        .setSeconds(time.getEpochSecond())
        .setNanos(time.getNano())
        .build();
  }

  static List<String> formatIds(List<PlanId> ids) {
    return ids.stream().map(PlanId::toString).toList();
  }

  public static SkywayProto.Window encodeWindow(Window window) {
    return SkywayProto.Window.newBuilder()
        .setStart(encodeTime(Instant.EPOCH.plusNanos(window.startNanos())))
        .setEnd(encodeTime(Instant.EPOCH.plusNanos(window.endNanos())))
        .build();
  }

  private static void encodeOptions(Plan.Options options, SkywayProto.Plan.Builder builder) {
    builder
        .setUnlessStarted(options.rejectsStartedTargets())
        .addAllUnlessStartedExcept(formatIds(options.exemptTargets()))
        .setRetryCount(options.retryCount())
        .addAllFlightParts(formatIds(options.annotations().flightParts()))
        .addAllPreemptionTargets(formatIds(options.annotations().preemptionTargets()));
    if (options.annotations().flightStartNanos() instanceof Long startNanos) {
      builder.setFlightStart(encodeTime(Instant.EPOCH.plusNanos(startNanos)));
    }
    if (options.annotations().totalShiftNanos() instanceof Long shiftNanos) {
      builder.setTotalShiftNs(shiftNanos);
    }
    if (options.ruleVersion() != RuleVersion.DEFAULT) {
      builder.setRuleVersion(options.ruleVersion().getNumber());
    }
    if (options.aircraft() instanceof Aircraft aircraft) {
      builder.setAircraftId(aircraft.id()).setContact(aircraft.contact());
    }
    if (options.exit() instanceof FreezeExit exit) {
      builder.setExit(encodePosition(exit.getOrigin()));
      if (exit.current() instanceof FreezeExit.Position current) {
        builder.getExitBuilder().setCurrent(encodePosition(current));
      }
    }
    if (options.amendment() instanceof Amendment amendment) {
      builder.setAmendment(encodeAmendment(amendment));
    }
    PlanId flight = options.contingencyFor();
    if (flight != null) {
      builder.setContingencyFor(flight.toString());
    }
  }

  private static SkywayProto.Reservation.Builder encodeReservation(Reservation reservation) {
    return SkywayProto.Reservation.newBuilder()
        .addAllCells(formatCells(reservation.cells(), /* needsParents= */ false))
        .addAllLayers(listLayers(reservation.layerMask()))
        .setWindow(encodeWindow(reservation.window()));
  }

  private static SkywayProto.Exit.Builder encodePosition(FreezeExit.Position position) {
    return SkywayProto.Exit.newBuilder()
        .setCell(Cells.formatCell(position.cell()))
        .setLayer(position.layer())
        .setTime(encodeTime(Instant.EPOCH.plusNanos(position.timeNanos())));
  }

  private static SkywayProto.Amendment.Builder encodeAmendment(Amendment amendment) {
    SkywayProto.Amendment.Builder builder =
        SkywayProto.Amendment.newBuilder()
            .setAsOf(encodeTime(Instant.EPOCH.plusNanos(amendment.asOfNanos())))
            .setStartsInAir(amendment.startsInAir());
    if (amendment.shiftSeconds() instanceof Long shiftSeconds) {
      builder.setShiftSeconds(shiftSeconds);
    }
    if (amendment.releaseAfterNanos() instanceof Long releaseNanos) {
      builder.setReleaseAfter(encodeTime(Instant.EPOCH.plusNanos(releaseNanos)));
    }
    amendment
        .passedRoute()
        .forEach(reservation -> builder.addPassedRoute(encodeReservation(reservation)));
    return builder;
  }

  private static SkywayProto.Constraint.Builder encodeTerms(Constraint.Terms terms) {
    SkywayProto.Window window = encodeWindow(terms.window());
    SkywayProto.Constraint.Builder builder =
        SkywayProto.Constraint.newBuilder()
            .setWindow(
                terms.window().isOpenEnded() ? window.toBuilder().clearEnd().build() : window)
            .setReason(terms.reason());
    WeeklySchedule schedule = terms.schedule();
    if (schedule != null) {
      SkywayProto.Schedule.Builder message =
          builder.getScheduleBuilder().setTimeZone(schedule.timeZone());
      for (WeeklySchedule.Period period : schedule.periods()) {
        message
            .addPeriodsBuilder()
            .addDays(period.day().getValue())
            .setStartSecond(period.startSecond())
            .setEndSecond(period.endSecond());
      }
    }
    return builder;
  }

  private static SkywayProto.Constraint.Builder encodeConstraint(
      Constraint constraint, boolean needsParents) {
    SkywayProto.Constraint.Builder builder = encodeTerms(constraint.terms());
    return switch (constraint) {
      case Constraint.CapacityCap cap ->
          builder.setCapacityCap(
              SkywayProto.Constraint.CapacityCap.newBuilder()
                  .addAllCells(formatCells(cap.cells(), needsParents))
                  .addAllLayers(listLayers(cap.layerMask()))
                  .setLimit(cap.limit()));
      case Constraint.NoiseCap cap ->
          builder.setNoiseCap(
              SkywayProto.Constraint.NoiseCap.newBuilder()
                  .addAllCells(formatCells(cap.cells(), needsParents))
                  .setLimitDb(cap.limitDb()));
      case Constraint.Freeze freeze ->
          builder.setFreeze(
              SkywayProto.Constraint.Freeze.newBuilder()
                  .addAllCells(formatCells(freeze.cells(), needsParents))
                  .addAllExemptOperators(freeze.permits().exemptOperators())
                  .setBindsEmergencies(freeze.permits().bindsEmergencies())
                  .addAllLayers(
                      freeze.layerMask() == Constraint.Freeze.ALL_LAYERS
                          ? List.of()
                          : listLayers(freeze.layerMask())));
      case Constraint.CorridorConstraint corridor -> {
        SkywayProto.Constraint.Corridors.Builder corridors =
            SkywayProto.Constraint.Corridors.newBuilder()
                .addAllCorridors(corridor.corridors())
                .setAtLeast(corridor.atLeast());
        yield corridor.isClosure()
            ? builder.setCorridorClosure(corridors)
            : builder.setCorridorAccess(corridors);
      }
    };
  }

  private static List<String> formatCells(CellSet cells, boolean needsParents) {
    return LongStream.of(CompactCells.compactCells(cells, needsParents))
        .mapToObj(Cells::formatCell)
        .toList();
  }

  private static List<Integer> listLayers(long layerMask) {
    return BitSet.valueOf(new long[] {layerMask}).stream().boxed().toList();
  }
}
