package com.nightjar.skyway.importer;

import com.uber.h3core.util.LatLng;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a QGroundControl plan file, and expands its complex items as QGroundControl does. */
final class MissionReader {
  private static final AllowList MISSION_FIELDS =
      AllowList.parseNames(
          "version firmwareType vehicleType cruiseSpeed hoverSpeed globalPlanAltitudeMode plannedHomePosition items");
  private static final AllowList ITEM_FIELDS =
      AllowList.parseNames(
          "type command frame params autoContinue doJumpId Altitude AltitudeMode AMSLAltAboveTerrain");
  private static final AllowList LANDING_FIELDS =
      AllowList.parseNames(
          """
          type complexItemType version landingApproachCoordinate loiterCoordinate landCoordinate
          loiterRadius loiterClockwise useLoiterToAlt altitudesAreRelative valueSetIsDistance
          stopTakingPhotos stopTakingVideo stopVideoPhotos useDoChangeSpeed finalApproachSpeed
          """);
  private static final AllowList STRUCTURE_FIELDS =
      AllowList.parseNames(
          """
          type complexItemType version polygon CameraCalc EntranceAltitude ScanBottomAlt StructureHeight
          Layers StartFromTop GimbalPitch
          """);

  /** The altitude mode in which the planner adds the terrain's elevation to a stated height. */
  private static final int CALCULATED_ABOVE_TERRAIN = 3;

  private static final int MAX_SCAN_WAYPOINT_COUNT = 65_535;

  private final JsonField mission;
  private final MissionPath path;
  private final MavlinkInterpreter interpreter;
  private long scanWaypointCount;

  MissionReader(ImportContext context, JsonField root) {
    mission = root.getField("mission");
    mission.requireKnownFields(MISSION_FIELDS);
    JsonField home = mission.getField("plannedHomePosition");
    // These two are the planner's estimates and are not sent to the aircraft, so both are covered.
    SpeedRange speed =
        Stream.of("cruiseSpeed", "hoverSpeed")
            .map(mission::getField)
            .filter(JsonField::isPresent)
            .map(JsonField::readSpeed)
            .reduce(SpeedRange::includeRange)
            .orElse(null);
    Airframe airframe = readAirframe(mission, context);
    path =
        new MissionPath(
            context,
            airframe,
            home.readLatitudeLongitude(),
            home.getElement(2).readNumber(0),
            speed);
    if (!root.getField("rallyPoints").getField("points").listOptionalElements().isEmpty()) {
      path.setAlternateDestination("any rally point");
    }
    interpreter =
        new MavlinkInterpreter(path, readFirmware(mission.getField("firmwareType")), airframe);
  }

  Feature readMission() {
    for (JsonField item : mission.getField("items").listElements()) {
      JsonField type = item.getField("complexItemType");
      switch (type.readName("")) {
        case "" -> readSimpleItem(item, null);
        case "survey", "CorridorScan" -> readSurvey(item.getField("TransectStyleComplexItem"));
        case "fwLandingPattern", "vtolLandingPattern" -> readLandingPattern(item);
        case "StructureScan" -> readStructureScan(item);
        default ->
            throw type.createError(
                "survey, CorridorScan, StructureScan, fwLandingPattern or vtolLandingPattern");
      }
    }
    return path.createRoute();
  }

  private void readSimpleItem(JsonField item, @Nullable Height surveyHeight) {
    item.requireKnownFields(ITEM_FIELDS);
    interpreter.executeItem(
        item,
        item.getField("AltitudeMode").readNumber(0) == CALCULATED_ABOVE_TERRAIN
            ? new Height(item.getField("Altitude").readNumber(), Height.Reference.GROUND)
            : surveyHeight);
  }

  /** QGroundControl uploads the saved items of a survey, so its other fields have no effect. */
  private void readSurvey(JsonField survey) {
    JsonField items = survey.getField("Items");
    if (items.listOptionalElements().stream()
        .noneMatch(item -> item.getField("command").readInteger() == MavlinkInterpreter.WAYPOINT)) {
      throw items.createError(
          "the waypoints of the survey; save the plan again after its terrain data has loaded");
    }
    JsonField camera = survey.getField("CameraCalc");
    Height height = null;
    if (camera.getField("DistanceMode").readNumber(0) == CALCULATED_ABOVE_TERRAIN
        || survey.getField("FollowTerrain").readBoolean(false)) {
      height =
          new Height(camera.getField("DistanceToSurface").readNumber(), Height.Reference.GROUND);
      path.setHeightTolerance(readTerrainTolerance(survey));
    }
    for (JsonField item : items.listElements()) {
      readSimpleItem(item, height);
    }
    path.endHeightTolerance();
  }

  /** To keep to a rate limit, the planner raises waypoints by a height that it does not save. */
  private static Waypoint.HeightTolerance readTerrainTolerance(JsonField survey) {
    double meters = Math.abs(survey.getField("TerrainAdjustTolerance").readNumber(0));
    boolean hasRateLimit =
        Stream.of("TerrainAdjustMaxClimbRate", "TerrainAdjustMaxDescentRate")
            .anyMatch(name -> survey.getField(name).readNumber(0) != 0);
    return new Waypoint.HeightTolerance(meters, hasRateLimit ? Double.POSITIVE_INFINITY : meters);
  }

  private void readLandingPattern(JsonField item) {
    item.requireKnownFields(LANDING_FIELDS);
    path.setAlternateDestination("the landing pattern");
    if (item.getField("useDoChangeSpeed").readBoolean(false)) {
      path.setSpeed(item.getField("finalApproachSpeed").readSpeed());
    }
    JsonField approach = item.getFirstField("landingApproachCoordinate", "loiterCoordinate");
    double meters = approach.getElement(2).readNumber();
    Height height =
        item.getField("altitudesAreRelative").readBoolean(true)
            ? path.convertFromHome(meters)
            : new Height(meters, Height.Reference.SEA_LEVEL);
    if (item.getField("useLoiterToAlt").readBoolean(true)) {
      path.addLoiter(
          approach.readLatitudeLongitude(),
          height,
          interpreter.readCircleRadius(item.getField("loiterRadius")),
          Waypoint.Hold.NONE,
          0);
    } else {
      path.addWaypoint(
          approach.readLatitudeLongitude(),
          height,
          interpreter.getTurnRadius(),
          Waypoint.Hold.NONE);
    }
    path.addLanding(
        item.getField("landCoordinate").readLatitudeLongitude(), interpreter.getTurnRadius());
  }

  /** The aircraft enters at the first vertex and flies one circuit for each layer of images. */
  private void readStructureScan(JsonField item) {
    item.requireKnownFields(STRUCTURE_FIELDS);
    List<LatLng> outline =
        item.getField("polygon").listElements().stream()
            .map(JsonField::readLatitudeLongitude)
            .distinct()
            .toList();
    if (outline.size() < 3) {
      throw item.getField("polygon").createError("at least 3 vertices");
    }
    int layerCount = item.getField("Layers").readInteger();
    scanWaypointCount += layerCount * (outline.size() + 1L);
    if (layerCount < 1 || scanWaypointCount > MAX_SCAN_WAYPOINT_COUNT) {
      throw item.getField("Layers")
          .createError(
              "at least 1, and at most " + MAX_SCAN_WAYPOINT_COUNT + " waypoints in all scans");
    }
    JsonField camera = item.getField("CameraCalc");
    double distanceMeters = Math.abs(camera.getField("DistanceToSurface").readNumber());
    boolean startsFromTop = item.getField("StartFromTop").readBoolean(true);
    double startMeters =
        item.getField(startsFromTop ? "StructureHeight" : "ScanBottomAlt").readNumber();
    double stepMeters =
        camera.getField("AdjustedFootprintFrontal").readNumber() * (startsFromTop ? -1 : 1);
    double entranceMeters = item.getField("EntranceAltitude").readNumber();
    addScanVertex(outline, 0, distanceMeters, entranceMeters);
    for (int layer = 0; layer < layerCount; layer++) {
      for (int index = 0; index <= outline.size(); index++) {
        addScanVertex(
            outline,
            index % outline.size(),
            distanceMeters,
            startMeters + (layer + 0.5) * stepMeters);
      }
    }
    addScanVertex(outline, 0, distanceMeters, entranceMeters);
  }

  /** The path's corner is where the offset edges meet, which is farther out at a sharp vertex. */
  private void addScanVertex(
      List<LatLng> outline, int index, double distanceMeters, double heightMeters) {
    double turnRadians =
        Shape.measureTurnRadians(
            outline.get(Math.floorMod(index - 1, outline.size())),
            outline.get(index),
            outline.get((index + 1) % outline.size()));
    path.addWaypoint(
        outline.get(index),
        path.convertFromHome(heightMeters),
        distanceMeters / Math.cos(turnRadians / 2) + interpreter.getTurnRadius(),
        Waypoint.Hold.NONE);
  }

  /** Reads a MAV_AUTOPILOT value. */
  private static MavlinkInterpreter.Firmware readFirmware(JsonField type) {
    return switch ((int) type.readNumber(0)) {
      case 3 -> MavlinkInterpreter.Firmware.ARDUPILOT;
      case 12 -> MavlinkInterpreter.Firmware.PX4;
      default -> MavlinkInterpreter.Firmware.UNKNOWN;
    };
  }

  /** Reads a MAV_TYPE value. */
  private static Airframe readAirframe(JsonField mission, ImportContext context) {
    JsonField type = mission.getField("vehicleType");
    Airframe airframe =
        switch ((int) type.readNumber(0)) {
          case 0 ->
              MavlinkInterpreter.inferAirframe(mission.getField("items").listElements(), context);
          case 1 -> Airframe.FIXED_WING;
          case 2, 3, 4, 13, 14, 15, 29, 35, 43 -> Airframe.ROTORCRAFT;
          case 19, 20, 21, 22, 23, 24, 25 -> Airframe.VTOL;
          default -> throw type.createError("the MAV_TYPE of a rotorcraft, a fixed wing or a VTOL");
        };
    Airframe statedAirframe = context.options().mission().airframe();
    if (statedAirframe != null && statedAirframe != airframe) {
      throw type.createError("the MAV_TYPE of --airframe " + statedAirframe);
    }
    return airframe;
  }
}
