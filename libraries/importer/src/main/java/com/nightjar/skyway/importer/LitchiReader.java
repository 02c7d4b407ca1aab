package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Reads a Litchi mission in CSV. The header states the units. */
final class LitchiReader {
  private static final int MAX_ACTION_COUNT = 15;
  private static final AllowList COLUMNS =
      AllowList.parseNames(
          """
          latitude longitude altitude(m) altitude(ft) heading(deg) curvesize(m) curvesize(ft) rotationdir
          gimbalmode gimbalpitchangle altitudemode speed(m/s) poi_latitude poi_longitude poi_altitude(m)
          poi_altitude(ft) poi_altitudemode photo_timeinterval photo_distinterval
          """
              + IntStream.rangeClosed(1, MAX_ACTION_COUNT)
                  .mapToObj(number -> " actiontype" + number + " actionparam" + number)
                  .collect(Collectors.joining()));

  private final ImportContext context;
  private final List<String> header;
  private final List<String> originalHeader;
  private final List<TableRow> rows;
  private final boolean hasDecimalCommas;

  /** Rows above the header, such as a title, are skipped. */
  LitchiReader(ImportContext context, List<TableRow> table) {
    this.context = context;
    List<TableRow> body =
        table.stream().dropWhile(row -> !listColumnNames(row).contains("latitude")).toList();
    if (body.size() < 2) {
      throw RequestException.createInvalid(
          "the CSV has no waypoint below a header with the column latitude");
    }
    header = listColumnNames(body.getFirst());
    originalHeader = body.getFirst().values();
    rows = body.subList(1, body.size());
    hasDecimalCommas =
        rows.stream()
            .anyMatch(
                row -> row.getField(header.indexOf("latitude"), "latitude").text().contains(","));
  }

  Feature readMission() {
    validateHeader();
    List<Waypoint> waypoints = new ArrayList<>();
    SpeedRange previousSpeed = null;
    for (TableRow row : rows) {
      validateRow(row);
      SpeedRange ownSpeed = getField(row, "speed(m/s)").readOptionalSpeed();
      SpeedRange speed = ownSpeed != null ? ownSpeed : SpeedRange.findOption(context.options());
      waypoints.add(
          new Waypoint(
              Shape.createLocation(
                  "row " + row.number(),
                  getField(row, "latitude").readNumber(),
                  getField(row, "longitude").readNumber()),
              readHeight(row),
              getField(row, "curvesize(m)").readNonNegative(Shape.MAX_RADIUS_METERS)
                  + getField(row, "curvesize(ft)").readNonNegative(Shape.MAX_RADIUS_METERS)
                      * Height.METERS_PER_FOOT,
              new Waypoint.Leg(previousSpeed == null ? null : previousSpeed.includeRange(speed)),
              readHold(row)));
      previousSpeed = speed;
    }
    LatLng home = addTakeOff(waypoints);
    addFinish(waypoints, home);
    return new Feature.Route(
        "mission",
        SpeedProfile.delayMission(waypoints, context.options()),
        context.options().start(),
        context.options().end());
  }

  /** Adds the leg to the first waypoint, and returns the take-off point. */
  private LatLng addTakeOff(List<Waypoint> waypoints) {
    Waypoint first = waypoints.getFirst();
    LatLng home = context.options().mission().findTakeOffPoint(first.location());
    if (home == null) {
      throw RequestException.createInvalid(
          "a Litchi CSV does not state where the aircraft takes off and returns to; %s",
          MissionOptions.TAKE_OFF_HINT);
    }
    if (!home.equals(first.location())) {
      SpeedRange speed =
          WpmlReader.TRANSIT_SPEED
              .includeRange(SpeedRange.findOption(context.options()))
              .includeRange(getField(rows.getFirst(), "speed(m/s)").readOptionalSpeed());
      waypoints.set(
          0,
          new Waypoint(
              first.location(),
              first.height(),
              first.radiusMeters(),
              new Waypoint.Leg(speed),
              first.hold()));
      waypoints.addFirst(new Waypoint(home, Height.GROUND_LEVEL));
    }
    return home;
  }

  /** Without a stated action, a landing precedes the return. It may take no time, so both fit. */
  private void addFinish(List<Waypoint> waypoints, LatLng home) {
    MissionOptions.FinishAction action = context.options().mission().finishAction();
    if (action == MissionOptions.FinishAction.LAND) {
      return;
    }
    Waypoint last = waypoints.getLast();
    SpeedRange speed = WpmlReader.TRANSIT_SPEED.includeRange(last.leg().speed());
    if (action == null) {
      waypoints.add(new Waypoint(last.location(), Height.GROUND_LEVEL, new Waypoint.Leg(speed)));
    }
    waypoints.add(
        new Waypoint(
            home,
            null,
            new Waypoint.Leg(speed, null, Waypoint.HeightTolerance.NONE, Waypoint.LegType.RETURN)));
  }

  private void validateHeader() {
    Set<String> quantities = new HashSet<>();
    for (String column : header) {
      if (COLUMNS.containsName(column) && !quantities.add(column.replace("(ft)", "(m)"))) {
        throw RequestException.createInvalid("the column \"%s\" repeats an earlier column", column);
      }
    }
    FreeFormAttributes.checkRouteNames(
        "the header of the Litchi CSV",
        IntStream.range(0, header.size())
            .filter(index ->
                !header.get(index).isEmpty()
                    && !COLUMNS.containsName(header.get(index))
                    && !context.options().ignoredAttributes().contains(header.get(index)))
            .mapToObj(originalHeader::get)
            .toList(),
        Set.of(),
        context);
  }

  private void validateRow(TableRow row) {
    for (int index = 0; index < Math.max(header.size(), row.values().size()); index++) {
      boolean hasName = index < header.size() && !header.get(index).isEmpty();
      if (hasName ? index >= row.values().size() : row.getField(index, "").isPresent()) {
        throw RequestException.createInvalid(
            "row %d has %d values, which do not match the header at column %d",
            row.number(), row.values().size(), index + 1);
      }
    }
  }

  private Height readHeight(TableRow row) {
    double meters =
        header.contains("altitude(ft)")
            ? getField(row, "altitude(ft)").readNumber() * Height.METERS_PER_FOOT
            : getField(row, "altitude(m)").readNumber();
    TextField mode = getField(row, "altitudemode");
    if (mode.readNumber(0) == 0) {
      return context.convertFromTakeOff(meters);
    }
    if (mode.readNumber() != 1) {
      throw mode.createError("0 (above the take-off point) or 1 (above the ground)");
    }
    return new Height(meters, Height.Reference.GROUND);
  }

  /** The path mode, which the file omits, can stop the aircraft at every waypoint. */
  private Waypoint.Hold readHold(TableRow row) {
    Waypoint.Hold hold = Waypoint.Hold.OPTIONAL_STOP;
    for (int number = 1; number <= MAX_ACTION_COUNT; number++) {
      TextField action = getField(row, "actiontype" + number);
      double type = action.readNumber(-1);
      if (type == 0) {
        double millis =
            getField(row, "actionparam" + number).readNonNegative(Waypoint.Hold.MAX_SECONDS * 1000);
        hold = hold.addHold(Waypoint.Hold.createExact(millis / 1000));
      } else if (type >= 1 && type <= 5) {
        hold = hold.addHold(Waypoint.Hold.createOptional(Waypoint.Hold.ACTION_SECONDS));
      } else if (type != -1) {
        throw action.createError("-1 (none), 0 (stay) or 1 to 5 (camera and yaw)");
      }
    }
    return hold;
  }

  private TextField getField(TableRow row, String column) {
    TextField field = row.getField(header.indexOf(column), column);
    if (!hasDecimalCommas) {
      return field;
    }
    if (field.text().contains(".")) {
      throw field.createError("a decimal comma, as in the column latitude, and no grouping");
    }
    return new TextField(field.path(), field.text().replace(',', '.'));
  }

  private static List<String> listColumnNames(TableRow row) {
    return row.values().stream()
        .map(name -> name.toLowerCase(Locale.ROOT).replace(" ", ""))
        .toList();
  }
}
