package com.nightjar.skyway.server.grpc;

import com.google.protobuf.Message;
import com.google.protobuf.Timestamp;
import com.nightjar.skyway.api.AirspaceGrid;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.CellExpander;
import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.api.Rfc3339;
import com.nightjar.skyway.api.RoutingRequest;
import com.nightjar.skyway.model.Aircraft;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendment;
import com.nightjar.skyway.model.CellSet;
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
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.flight.AmendCall;
import com.nightjar.skyway.server.flight.CoordinateFields;
import com.nightjar.skyway.server.flight.FlightRequest;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import com.nightjar.skyway.server.read.ListRequest;
import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Converts request messages to the model. It checks what the model's types cannot represent. */
final class RequestDecoder {
  private final Airspace airspace;

  RequestDecoder(Airspace airspace) {
    this.airspace = airspace;
  }

  Plan decodePlan(SkywayProto.Plan plan) {
    if (plan.hasAirspace()) {
      SkywayProto.AirspaceGrid grid = plan.getAirspace();
      AirspaceGrid.of(airspace.getConfig())
          .requireEqualGrid(
              new AirspaceGrid(
                  grid.getCellResolution(),
                  grid.getLayerCount(),
                  grid.getLayerHeightM(),
                  grid.getSlotSeconds()));
    }
    PlanValidator.requireRange("noise_db", plan.getNoiseDb(), 0, Noise.MAX_DECIBELS);
    CellExpander expander = new CellExpander();
    return new Plan(
        plan.getOperator(),
        plan.getReference(),
        plan.hasUnits() ? plan.getUnits() : 1,
        plan.hasNoiseDb() ? plan.getNoiseDb() : Noise.UNSTATED,
        plan.getEmergency(),
        decodeReservations(plan.getReservationsList()),
        plan.getConstraintsList().stream()
            .map(this::decodeConstraint)
            .map(constraint ->
                constraint instanceof Constraint.CellConstraint area
                    ? area.withCells(
                        expander.expandArea(area.cells(), airspace.getCellResolution()))
                    : constraint)
            .toList(),
        PlanReader.parseTargets(plan.getReplacesList()),
        decodeOptions(plan));
  }

  private List<Reservation> decodeReservations(List<SkywayProto.Reservation> messages) {
    CellExpander expander = new CellExpander();
    List<Reservation> reservations = new ArrayList<>(messages.size());
    for (SkywayProto.Reservation reservation : messages) {
      reservations.add(
          new Reservation(
              expander.expandReservation(
                  decodeCells("reservations.cells", reservation.getCellsList()),
                  airspace.getCellResolution()),
              decodeLayers("reservations.layers", reservation.getLayersList()),
              decodeWindow("reservations", reservation.getWindow())));
    }
    return reservations;
  }

  private Amendment decodeAmendment(SkywayProto.Amendment amendment) {
    PlanValidator.requireRange(
        "amendment.shift_seconds",
        amendment.getShiftSeconds(),
        -PlanValidator.MAX_FUTURE_SECONDS,
        PlanValidator.MAX_FUTURE_SECONDS);
    return new Amendment(
        decodeTime(amendment.getAsOf()),
        amendment.hasShiftSeconds() ? amendment.getShiftSeconds() : null,
        amendment.hasReleaseAfter() ? decodeTime(amendment.getReleaseAfter()) : null,
        amendment.getStartsInAir(),
        decodeReservations(amendment.getPassedRouteList()));
  }

  private Plan.Options decodeOptions(SkywayProto.Plan plan) {
    return new Plan.Options(
        RuleVersion.DEFAULT,
        plan.hasExit() ? decodeExit(plan.getExit()) : null,
        plan.hasContingencyFor() ? PlanId.parseId(plan.getContingencyFor()) : null,
        plan.getUnlessStarted(),
        /* change= */ null,
        PlanReader.parseIds(plan.getUnlessStartedExceptList()),
        plan.getRetryCount(),
        plan.hasAmendment() ? decodeAmendment(plan.getAmendment()) : null,
        decodeAnnotations(plan),
        Aircraft.createIfStated(plan.getAircraftId(), plan.getContact()));
  }

  private static PlanAnnotations decodeAnnotations(SkywayProto.Plan plan) {
    return PlanAnnotations.NONE
        .withFlightStart(plan.hasFlightStart() ? decodeTime(plan.getFlightStart()) : null)
        .withTotalShift(plan.hasTotalShiftNs() ? plan.getTotalShiftNs() : null)
        .withFlightParts(PlanReader.parseIds(plan.getFlightPartsList()))
        .withPreemptionTargets(PlanReader.parseIds(plan.getPreemptionTargetsList()));
  }

  AreaRequest decodeArea(SkywayProto.Area area) {
    return new AreaRequest(
        new CellExpander()
            .expandArea(
                decodeCells("area.cells", area.getCellsList()), airspace.getCellResolution()),
        decodeWindow("area", area.getWindow()));
  }

  static @Nullable Status decodeStatus(SkywayProto.Status status) {
    return switch (status) {
      case STATUS_UNSPECIFIED -> null;
      case STATUS_ADMITTED -> Status.ADMITTED;
      case STATUS_EXCLUDED -> Status.EXCLUDED;
      case STATUS_QUARANTINED -> Status.QUARANTINED;
      case STATUS_PENDING, UNRECOGNIZED ->
          throw RequestException.createInvalid("status is %s, expected a verdict", status);
    };
  }

  private static FreezeExit decodeExit(SkywayProto.Exit exit) {
    requirePresent("exit.time", exit.hasTime());
    return new FreezeExit(
        decodeCells("exit.cell", List.of(exit.getCell())).getCell(0),
        exit.getLayer(),
        decodeTime(exit.getTime()),
        exit.hasCurrent() ? decodeExit(exit.getCurrent()).getOrigin() : null);
  }

  private static Constraint.Terms decodeTerms(SkywayProto.Constraint constraint) {
    SkywayProto.Window window = constraint.getWindow();
    requirePresent("constraints.window.start", window.hasStart());
    return new Constraint.Terms(
        new Window(
            decodeTime(window.getStart()),
            window.hasEnd() ? decodeTime(window.getEnd()) : Window.OPEN_END_NANOS),
        constraint.hasSchedule() ? decodeSchedule(constraint.getSchedule()) : null,
        constraint.getReason());
  }

  private static WeeklySchedule decodeSchedule(SkywayProto.Schedule schedule) {
    PlanValidator.requireLimit(
        "schedule.periods", schedule.getPeriodsCount(), WeeklySchedule.MAX_PERIOD_COUNT);
    List<WeeklySchedule.Period> periods = new ArrayList<>();
    for (SkywayProto.Schedule.Period period : schedule.getPeriodsList()) {
      Set<DayOfWeek> days = EnumSet.noneOf(DayOfWeek.class);
      for (int day : period.getDaysList()) {
        PlanValidator.requireRange("schedule.periods.days", day, 1, DayOfWeek.SUNDAY.getValue());
        days.add(DayOfWeek.of(day));
      }
      periods.addAll(
          WeeklySchedule.Period.repeatOnDays(days, period.getStartSecond(), period.getEndSecond()));
    }
    return WeeklySchedule.of(schedule.getTimeZone(), periods);
  }

  private Constraint decodeConstraint(SkywayProto.Constraint constraint) {
    Constraint.Terms terms = decodeTerms(constraint);
    return switch (constraint.getTypeCase()) {
      case CAPACITY_CAP -> {
        SkywayProto.Constraint.CapacityCap cap = constraint.getCapacityCap();
        requirePresent("constraints.capacity_cap.limit", cap.hasLimit());
        long layerMask =
            cap.getLayersCount() == 0
                ? airspace.getAllLayersMask()
                : decodeLayers("constraints.layers", cap.getLayersList());
        yield new Constraint.CapacityCap(
            terms, decodeCells("constraints.cells", cap.getCellsList()), layerMask, cap.getLimit());
      }
      case NOISE_CAP -> {
        SkywayProto.Constraint.NoiseCap cap = constraint.getNoiseCap();
        requirePresent("constraints.noise_cap.limit_db", cap.hasLimitDb());
        yield new Constraint.NoiseCap(
            terms, decodeCells("constraints.cells", cap.getCellsList()), cap.getLimitDb());
      }
      case FREEZE -> {
        SkywayProto.Constraint.Freeze freeze = constraint.getFreeze();
        yield new Constraint.Freeze(
            terms,
            decodeCells("constraints.cells", freeze.getCellsList()),
            freeze.getLayersCount() == 0
                ? Constraint.Freeze.ALL_LAYERS
                : decodeLayers("constraints.layers", freeze.getLayersList()),
            new Permits(freeze.getExemptOperatorsList(), freeze.getBindsEmergencies()));
      }
      case CORRIDOR_CLOSURE -> decodeCorridors(terms, true, constraint.getCorridorClosure());
      case CORRIDOR_ACCESS -> decodeCorridors(terms, false, constraint.getCorridorAccess());
      case TYPE_NOT_SET -> throw RequestException.createInvalid("constraints.type is required");
    };
  }

  private static Constraint decodeCorridors(
      Constraint.Terms terms, boolean isClosure, SkywayProto.Constraint.Corridors corridors) {
    return new Constraint.CorridorConstraint(
        terms,
        isClosure,
        corridors.getCorridorsList(),
        corridors.hasAtLeast() ? corridors.getAtLeast() : corridors.getCorridorsCount());
  }

  private long decodeLayers(String fieldName, List<Integer> layers) {
    long layerMask = 0;
    for (int layer : layers) {
      PlanValidator.requireRange(fieldName, layer, 0, airspace.getConfig().layerCount() - 1L);
      layerMask |= 1L << layer;
    }
    return layerMask;
  }

  static ListRequest decodeCriteria(SkywayProto.ListPlansRequest request) {
    Window filed = request.hasFiled() ? decodeWindow("filed", request.getFiled()) : null;
    return new ListRequest(
            request.hasOperator() ? request.getOperator() : null,
            decodeStatus(request.getStatus()),
            request.getActiveOnly(),
            request.hasFlightWindow()
                ? decodeWindow("flight_window", request.getFlightWindow())
                : null,
            filed == null ? null : filed.startNanos(),
            filed == null ? null : filed.endNanos())
        .withReferencePrefix(request.getReferencePrefix());
  }

  FlightRequest decodeFlight(SkywayProto.FlightRequest request) {
    return FlightRequest.of(decodePlan(request.getPlan()), decodeCoordinateFields(request));
  }

  AmendCall decodeAmendCall(SkywayProto.AmendRequest request) {
    requirePresent("as_of", request.hasAsOf());
    CoordinateFields route = decodeCoordinateFields(request);
    AmendRequest.Change change =
        AmendCall.selectChange(
            request.hasShiftSeconds() ? request.getShiftSeconds() : null,
            request.hasReleaseAfter() ? decodeInstant(request.getReleaseAfter()) : null,
            decodeReservations(request.getReservationsList()),
            route.getCoordinates() != null,
            request.getStartsInAir());
    return new AmendCall(
        new AmendRequest(
            decodeInstant(request.getAsOf()),
            change,
            request.hasExit() ? decodeExit(request.getExit()) : null,
            request.hasReference() ? request.getReference() : null),
        route.getCoordinates(),
        route.toOptions(),
        route.getCoverVersion());
  }

  private static CoordinateFields decodeCoordinateFields(Message request) {
    CoordinateFields route = new CoordinateFields();
    request
        .getAllFields()
        .forEach((field, value) -> {
          String name = field.getName();
          switch (value) {
            case String json when name.equals("coordinates") ->
                route.setCoordinates(
                    JsonInput.parseDocument(
                        json.getBytes(StandardCharsets.UTF_8), JsonInput::readTree));
            case Timestamp time when CoordinateFields.OPTION_NAMES.contains(name) ->
                route.setTime(name, decodeInstant(time));
            case Integer version when name.equals("cover_version") ->
                route.setCoverVersion(version);
            case Double number -> route.setNumber(name, number);
            default -> {}
          }
        });
    return route;
  }

  private static Instant decodeInstant(Timestamp time) {
    return Instant.EPOCH.plusNanos(decodeTime(time));
  }

  static RoutingRequest decodeRouting(SkywayProto.RoutingRequest request) {
    return new RoutingRequest(
        Arrays.stream(parseCells("cells", request.getCellsList())).boxed().toList());
  }

  private static CellSet decodeCells(String fieldName, List<String> texts) {
    return CellSet.of(parseCells(fieldName, texts));
  }

  private static long[] parseCells(String fieldName, List<String> texts) {
    long[] cells = new long[texts.size()];
    for (int index = 0; index < cells.length; index++) {
      try {
        cells[index] = HexFormat.fromHexDigitsToLong(texts.get(index));
      } catch (IllegalArgumentException _) {
        throw RequestException.createInvalid(
            "%s[%d] is \"%.64s\", expected an H3 cell in hexadecimal",
            fieldName, index, texts.get(index));
      }
    }
    return cells;
  }

  private static Window decodeWindow(String ownerName, SkywayProto.Window window) {
    if (!window.hasStart() || !window.hasEnd()) {
      throw RequestException.createInvalid("%s.window needs both start and end", ownerName);
    }
    return new Window(decodeTime(window.getStart()), decodeTime(window.getEnd()));
  }

  static long decodeTime(Timestamp time) {
    PlanValidator.requireRange(
        "seconds of a window's time", time.getSeconds(), 0, Rfc3339.MAX_UNIX_SECONDS);
    PlanValidator.requireRange(
        "nanos of a window's time", time.getNanos(), 0, Window.NANOS_PER_SECOND - 1);
    return time.getSeconds() * Window.NANOS_PER_SECOND + time.getNanos();
  }

  private static void requirePresent(String fieldName, boolean isPresent) {
    if (!isPresent) {
      throw RequestException.createInvalid("%s is required", fieldName);
    }
  }
}
