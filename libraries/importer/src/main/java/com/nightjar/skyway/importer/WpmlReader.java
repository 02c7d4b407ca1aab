package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads DJI's waylines.wpml as one flight, with its waylines in order. */
final class WpmlReader {
  private static final AllowList DOCUMENT_CHILDREN =
      AllowList.parseNames("name author createTime updateTime missionConfig Folder");
  private static final AllowList CONFIG_CHILDREN =
      AllowList.parseNames(
          """
          flyToWaylineMode finishAction exitOnRCLost executeRCLostAction takeOffSecurityHeight
          takeOffRefPoint takeOffRefPointAGLHeight globalTransitionalSpeed globalRTHHeight droneInfo
          payloadInfo autoRerouteInfo waylineAvoidLimitAreaMode
          """);
  private static final AllowList WAYLINE_CHILDREN =
      AllowList.parseNames(
          """
          name templateId waylineId executeHeightMode autoFlightSpeed distance duration payloadParam
          startActionGroup realTimeFollowSurfaceByFov Placemark
          """);
  private static final AllowList POINT_CHILDREN =
      AllowList.parseNames(
          """
          name description Point index executeHeight waypointSpeed waypointHeadingParam waypointTurnParam
          useStraightLine actionGroup waypointGimbalHeadingParam isRisky waypointWorkType
          """);
  private static final AllowList TURN_CHILDREN =
      AllowList.parseNames("waypointTurnMode waypointTurnDampingDist");

  /** Bounds the speed of a leg that a setting of a DJI aircraft decides, such as its return. */
  static final SpeedRange TRANSIT_SPEED = new SpeedRange(5, 15);

  /** A range of waypoint indexes, and the duration that the file states for it, or 0. */
  private record Wayline(int firstIndex, int endIndex, double durationSeconds) {}

  private final ImportContext context;
  private final List<Waypoint> waypoints = new ArrayList<>();
  private final List<Wayline> waylines = new ArrayList<>();

  /** The height of the take-off point above the ground, or null if either elevation is unknown. */
  private @Nullable Double takeOffMeters;

  WpmlReader(ImportContext context) {
    this.context = context;
  }

  /** {@code template} is the document that may state the take-off point. */
  Feature readMission(XmlElement root, XmlElement template) {
    if (!root.hasDescendant("executeHeightMode")) {
      throw RequestException.createInvalid(
          "the DJI file has no executeHeightMode, so it is a template and not a path; import the KMZ or its waylines.wpml");
    }
    XmlElement document = root.getChild("Document");
    document.requireKnownChildren(DOCUMENT_CHILDREN);
    XmlElement config = document.getChild("missionConfig");
    config.requireKnownChildren(CONFIG_CHILDREN);
    Stream.concat(
            config.listChildren("autoRerouteInfo").stream().flatMap(XmlElement::streamDescendants),
            config.listChildren("waylineAvoidLimitAreaMode").stream())
        .map(XmlElement::getText)
        .forEach(mode -> {
          if (mode.readNumber(0) != 0) {
            throw mode.createError("0, because the file does not determine a rerouted path");
          }
        });
    SpeedRange transitSpeed = config.getField("globalTransitionalSpeed").readOptionalSpeed();
    TextField takeOffPoint =
        config.getField("takeOffRefPoint").isPresent()
            ? config.getField("takeOffRefPoint")
            : template.getChild("Document").getChild("missionConfig").getField("takeOffRefPoint");
    Double groundMeters = context.options().groundElevationMeters();
    if (groundMeters != null && takeOffPoint.isPresent() && takeOffPoint.readTuple(",")[2] != 0) {
      takeOffMeters = takeOffPoint.readTuple(",")[2] - groundMeters;
    }
    document.listChildren("Folder").forEach(wayline -> readWayline(wayline, transitSpeed));
    if (waypoints.isEmpty()) {
      throw RequestException.createInvalid("%s has no Folder with a Placemark", document.path());
    }
    LatLng home = readHome(takeOffPoint);
    waypoints.addFirst(
        new Waypoint(
            home, convertFromTakeOff(config.getField("takeOffSecurityHeight").readNumber(0))));
    TextField finishAction = config.getField("finishAction");
    switch (finishAction.text()) {
      case "autoLand" -> {}
      case "goHome" -> addReturn(home, config.getField("globalRTHHeight"), transitSpeed);
      default ->
          throw finishAction.createError(
              "goHome or autoLand, because the flight must end on the ground");
    }
    return new Feature.Route(
        document.readName("mission"),
        addStatedDurations(SpeedProfile.delayMission(waypoints, context.options())),
        context.options().start(),
        context.options().end());
  }

  private void addReturn(LatLng home, TextField height, @Nullable SpeedRange transitSpeed) {
    double ceilingMeters = new LayerConverter(context).getCeilingMeters();
    if (convertFromTakeOff(height.readNumber(0)).meters() > ceilingMeters && height.isPresent()) {
      throw height.createError(
          "a return below the airspace's ceiling of %.0f m above the ground"
              .formatted(ceilingMeters));
    }
    Waypoint.Leg lastLeg = waypoints.getLast().leg();
    SpeedRange speed = TRANSIT_SPEED.includeRange(transitSpeed).includeRange(lastLeg.speed());
    waypoints.add(
        new Waypoint(
            home,
            null,
            new Waypoint.Leg(speed, null, lastLeg.heightTolerance(), Waypoint.LegType.RETURN)));
  }

  /** Delays the start of each wayline by the part of its stated duration that nothing explains. */
  private List<Waypoint> addStatedDurations(List<Waypoint> mission) {
    List<Waypoint> route = new ArrayList<>(mission);
    for (Wayline wayline : waylines) {
      // The take-off precedes the waylines.
      List<Waypoint> points = route.subList(wayline.firstIndex() + 1, wayline.endIndex() + 1);
      double seconds = wayline.durationSeconds();
      for (int index = 0; index < points.size(); index++) {
        Waypoint point = points.get(index);
        SpeedRange speed = point.leg().speed();
        seconds -= point.hold().seconds();
        if (index > 0 && speed != null) {
          seconds -=
              point.leg().delay().maximumSeconds()
                  + Shape.measureMeters(points.get(index - 1).location(), point.location())
                      / speed.minimum();
        }
      }
      if (seconds > 0 && !points.isEmpty()) {
        points.set(0, points.getFirst().addDelay(new TimeRange(0, seconds)));
      }
    }
    return route;
  }

  private Height convertFromTakeOff(double meters) {
    if (takeOffMeters == null) {
      return context.convertFromTakeOff(meters);
    }
    context.addWarning(
        "takeOffRefPoint is %.1f m above the ground, if --ground-elevation-m is above the WGS84 ellipsoid"
            .formatted(takeOffMeters));
    return new Height(meters + Math.max(0, takeOffMeters), Height.Reference.GROUND);
  }

  /**
   * The aircraft measures from its real take-off, which may be the planned one or on the ground.
   */
  private Waypoint.HeightTolerance getTakeOffTolerance() {
    return new Waypoint.HeightTolerance(takeOffMeters == null ? 0 : Math.abs(takeOffMeters), 0);
  }

  private LatLng readHome(TextField point) {
    if (point.isPresent()
        && MissionOptions.FIRST_WAYPOINT.equalsIgnoreCase(
            context.options().mission().takeOffPoint())) {
      throw RequestException.createInvalid(
          "--take-off-point is first-waypoint, but the file has a takeOffRefPoint; remove the option, or pass LATITUDE,LONGITUDE");
    }
    LatLng statedPoint =
        context.options().mission().findTakeOffPoint(waypoints.getFirst().location());
    if (statedPoint != null) {
      return statedPoint;
    }
    if (!point.isPresent()) {
      throw RequestException.createInvalid(
          "the file has no takeOffRefPoint, so its first leg and its return are unknown; %s",
          MissionOptions.TAKE_OFF_HINT);
    }
    double[] tuple = point.readTuple(",");
    return Shape.createLocation(point.path(), tuple[0], tuple[1]);
  }

  private void readWayline(XmlElement wayline, @Nullable SpeedRange transitSpeed) {
    wayline.requireKnownChildren(WAYLINE_CHILDREN);
    List<XmlElement> points = wayline.listChildren("Placemark");
    List<LatLng> locations = points.stream().map(WpmlReader::readLocation).toList();
    Waypoint.Hold[] holds = WpmlActions.readHolds(wayline, points);
    waylines.add(
        new Wayline(
            waypoints.size(),
            waypoints.size() + points.size(),
            wayline.getField("duration").readNonNegative(Waypoint.Hold.MAX_SECONDS)));
    TextField heightMode = wayline.getField("executeHeightMode");
    SpeedRange waylineSpeed = wayline.getField("autoFlightSpeed").readOptionalSpeed();
    SpeedRange speed = transitSpeed;
    double previousIndex = -1;
    for (int index = 0; index < points.size(); index++) {
      XmlElement point = points.get(index);
      point.requireKnownChildren(POINT_CHILDREN);
      if (point.getField("index").readNumber() <= previousIndex) {
        throw point.getField("index").createError("waypoints in ascending order");
      }
      previousIndex = point.getField("index").readNumber();
      boolean isRelative = waypoints.isEmpty() || heightMode.text().equals("relativeToStartPoint");
      waypoints.add(
          new Waypoint(
              locations.get(index),
              readHeight(heightMode, point.getField("executeHeight").readNumber()),
              readTurnRadius(point, locations, index),
              new Waypoint.Leg(
                  speed,
                  null,
                  isRelative ? getTakeOffTolerance() : Waypoint.HeightTolerance.NONE,
                  Waypoint.LegType.DIRECT),
              holds[index].addHold(readStop(point))));
      // A waypoint's speed applies to the leg that leaves it.
      SpeedRange pointSpeed = point.getField("waypointSpeed").readOptionalSpeed();
      speed = pointSpeed != null ? pointSpeed : waylineSpeed;
    }
  }

  private Height readHeight(TextField mode, double meters) {
    return switch (mode.text()) {
      case "WGS84" -> new Height(meters, Height.Reference.ELLIPSOID);
      case "relativeToStartPoint" -> convertFromTakeOff(meters);
      case "realTimeFollowSurface" -> new Height(meters, Height.Reference.GROUND);
      default -> throw mode.createError("WGS84, relativeToStartPoint or realTimeFollowSurface");
    };
  }

  private static Waypoint.Hold readStop(XmlElement point) {
    return point
        .findChild("waypointTurnParam")
        .map(turn ->
            turn.getField("waypointTurnMode").text().startsWith("toPointAndStop")
                ? Waypoint.Hold.STOP
                : Waypoint.Hold.NONE)
        .orElse(Waypoint.Hold.OPTIONAL_STOP);
  }

  private double readTurnRadius(XmlElement point, List<LatLng> locations, int index) {
    XmlElement turn = point.findChild("waypointTurnParam").orElse(null);
    if (turn == null) {
      return 0;
    }
    turn.requireKnownChildren(TURN_CHILDREN);
    double dampingMeters =
        turn.getField("waypointTurnDampingDist").readNonNegative(Shape.MAX_RADIUS_METERS);
    TextField mode = turn.getField("waypointTurnMode");
    return switch (mode.text()) {
      case "toPointAndStopWithDiscontinuityCurvature" -> 0;
      case "coordinateTurn" -> dampingMeters;
      case "toPointAndStopWithContinuityCurvature", "toPointAndPassWithContinuityCurvature" ->
          point.getField("useStraightLine").readNumber(0) == 1
              ? dampingMeters
              : computeCurveRadius(locations, index);
      default -> throw mode.createError("a turn mode of WPML 1.0");
    };
  }

  /**
   * Bounds every cubic spline whose tangent lies between the legs and is no longer than they are.
   */
  private double computeCurveRadius(List<LatLng> locations, int index) {
    if (index == 0 || index == locations.size() - 1) {
      return 0;
    }
    context.addWarning(
        "curved legs (useStraightLine 0) are widened by up to a quarter of their length");
    LatLng previous = locations.get(index - 1);
    LatLng corner = locations.get(index);
    LatLng next = locations.get(index + 1);
    return Math.max(Shape.measureMeters(previous, corner), Shape.measureMeters(corner, next))
        * Math.sin(Math.min(Math.PI / 2, Shape.measureTurnRadians(previous, corner, next)))
        / 4;
  }

  private static LatLng readLocation(XmlElement point) {
    double[] tuple = point.getChild("Point").getField("coordinates").readTuple(",");
    return Shape.createLocation(point.path(), tuple[1], tuple[0]);
  }
}
