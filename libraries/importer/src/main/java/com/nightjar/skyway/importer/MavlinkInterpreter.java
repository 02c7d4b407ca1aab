package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Applies MAVLink mission commands to a path. It refuses every command that it does not list. */
final class MavlinkInterpreter {
  /** The autopilots whose readings of a command differ. */
  enum Firmware {
    PX4,
    ARDUPILOT,
    UNKNOWN
  }

  // MAV_CMD values.
  static final int WAYPOINT = 16;
  private static final int LOITER_TURNS = 18;
  private static final int LOITER_TIME = 19;
  private static final int RETURN_TO_LAUNCH = 20;
  private static final int LAND = 21;
  private static final int TAKEOFF = 22;
  private static final int LOITER_TO_ALTITUDE = 31;
  private static final int VTOL_TAKEOFF = 84;
  private static final int VTOL_LAND = 85;
  private static final int NAVIGATION_DELAY = 93;
  private static final int CONDITION_DELAY = 112;
  private static final int CHANGE_SPEED = 178;
  private static final int LAND_START = 189;
  private static final int VTOL_TRANSITION = 3000;

  /** The highest MAV_CMD value of a navigation command. */
  private static final int LAST_NAVIGATION_COMMAND = 95;

  /** Conditions on a delay, distance, yaw and a gate, which postpone the commands that follow. */
  private static final Set<Integer> CONDITIONS = Set.of(CONDITION_DELAY, 114, 115, 4501);

  /** The commands that change neither the path nor its timing. */
  private static final Set<Integer> PAYLOAD_COMMANDS =
      Set.of(
          181, 182, 183, 184, 187, 211, 216, // relays, servos, actuators, gripper and sprayer
          195, 196, 197, 198, 201, // regions of interest
          204, 205, 220, 1000, 1001, // mounts and gimbals
          200, 202, 203, 206, 214, 260, 530, 531, 532, 534, // camera settings and triggers
          2000, 2001, 2003, 2500, 2501, 2502, 2503); // image and video capture

  /** PX4's default NAV_LOITER_RAD, which also serves as the radius of a fixed wing's turns. */
  static final double TURN_RADIUS_METERS = 80;

  /** One circle at ArduCopter's default CIRCLE_RATE of 20 degrees a second. */
  private static final double MIN_CIRCLE_SECONDS = 18;

  /** The distance assumed for each metre that a fixed wing climbs after its launch. */
  private static final double CLIMB_DISTANCE_RATIO = 10;

  /** The lower bound of ArduPlane's AIRSPEED_MIN, in m/s. A fixed wing cruises faster. */
  private static final double MIN_FIXED_WING_SPEED = 5;

  private static final int PARAMETER_COUNT = 7;
  private static final int MAX_TURN_COUNT = 1000;

  private final MissionPath path;
  private final Firmware firmware;
  private final Airframe airframe;

  /** Whether the next command runs at an unknown point of the leg, or not at all. */
  private boolean isConditional;

  private @Nullable SpeedRange airspeed;
  private double minimumGroundSpeed;

  MavlinkInterpreter(MissionPath path, Firmware firmware, Airframe airframe) {
    this.path = path;
    this.firmware = firmware;
    this.airframe = airframe;
    airspeed = path.getSpeed();
  }

  /** Returns the airframe that covers every aircraft which can fly a file that names none. */
  static Airframe inferAirframe(List<JsonField> items, ImportContext context) {
    ImportOptions options = context.options();
    Airframe statedAirframe = options.mission().airframe();
    boolean hasWings = items.stream().anyMatch(MavlinkInterpreter::requiresWings);
    if (hasWings && statedAirframe == Airframe.ROTORCRAFT) {
      throw RequestException.createInvalid(
          "--airframe is rotorcraft, but the mission has a VTOL command or a landing pattern; remove the option");
    }
    if (statedAirframe != null) {
      return statedAirframe;
    }
    if (hasWings) {
      return Airframe.VTOL;
    }
    Double statedSpeed = options.speedMetersPerSecond();
    double maxSpeed =
        items.stream()
            .filter(item -> item.getField("command").readNumber(0) == CHANGE_SPEED)
            .mapToDouble(item -> item.getField("params").getElement(1).readNumber(0))
            .reduce(statedSpeed == null ? 0 : statedSpeed, Math::max);
    if (statedSpeed != null && maxSpeed <= MIN_FIXED_WING_SPEED) {
      return Airframe.ROTORCRAFT;
    }
    context.addWarning(
        "the file names no airframe, so the climb and turns of a fixed wing are covered too; --airframe rotorcraft reserves less");
    return Airframe.VTOL;
  }

  private static boolean requiresWings(JsonField item) {
    return item.getField("complexItemType").readName("").endsWith("LandingPattern")
        || Set.of(VTOL_TAKEOFF, VTOL_LAND, VTOL_TRANSITION)
            .contains((int) item.getField("command").readNumber(0));
  }

  /**
   * {@code terrainHeight}, if present, is the height from which the planner computed the item's.
   */
  void executeItem(JsonField item, @Nullable Height terrainHeight) {
    int command = item.getField("command").readInteger();
    JsonField parameters = item.getField("params");
    if (parameters.listElements().size() != PARAMETER_COUNT) {
      throw parameters.createError(PARAMETER_COUNT + " parameters");
    }
    if (!item.getField("autoContinue").readBoolean(true)) {
      throw item.getField("autoContinue")
          .createError("true, because the file does not bound a pause");
    }
    isConditional =
        CONDITIONS.contains(command) || (isConditional && command > LAST_NAVIGATION_COMMAND);
    // An item without a position applies wherever the aircraft is within the last radius.
    path.setOffsetRadius(
        hasLocation(parameters) || command == RETURN_TO_LAUNCH
            ? 0
            : path.getLastWaypoint().radiusMeters());
    switch (command) {
      case WAYPOINT ->
          path.addWaypoint(
              readLocation(parameters),
              readHeight(item, terrainHeight),
              Math.max(
                  getTurnRadius(),
                  Math.max(
                      readRadius(parameters.getElement(1)), readRadius(parameters.getElement(2)))),
              airframe.hasWings()
                  ? Waypoint.Hold.createOptional(readSeconds(parameters))
                  : Waypoint.Hold.createExact(readSeconds(parameters)));
      case LOITER_TIME ->
          path.addLoiter(
              readLocation(parameters),
              readHeight(item, terrainHeight),
              readLoiterRadius(parameters.getElement(2)),
              Waypoint.Hold.createExact(readSeconds(parameters)),
              0);
      // A rotorcraft also flies circles for this command, at a default radius if it states none.
      case LOITER_TURNS -> addTurns(parameters, readHeight(item, terrainHeight));
      case LOITER_TO_ALTITUDE -> {
        path.addLoiter(
            readLocation(parameters),
            readHeight(item, terrainHeight),
            readLoiterRadius(parameters.getElement(1)),
            Waypoint.Hold.NONE,
            0);
        path.markHeightReached();
      }
      case TAKEOFF, VTOL_TAKEOFF -> {
        addTakeOff(
            readLocation(parameters),
            readHeight(item, terrainHeight),
            command == TAKEOFF && airframe.hasWings());
        path.markHeightReached();
      }
      case LAND, VTOL_LAND -> {
        if (command == VTOL_LAND && firmware != Firmware.PX4 && airframe.hasWings()) {
          addSpiralApproach(item, terrainHeight);
        }
        if (hasLocation(parameters)) {
          path.resetTerrain();
        }
        path.addLanding(readLocation(parameters), getTurnRadius());
      }
      case NAVIGATION_DELAY -> path.addDelay(readNavigationDelay(parameters));
      case CONDITION_DELAY -> path.addDelay(Waypoint.Hold.createOptional(readSeconds(parameters)));
      case RETURN_TO_LAUNCH -> path.addReturn(item.path(), getTurnRadius());
      case CHANGE_SPEED -> changeSpeed(parameters);
      case LAND_START -> path.setAlternateDestination("the landing sequence");
      case VTOL_TRANSITION -> path.includeDefaultSpeed();
      default -> {
        if (!PAYLOAD_COMMANDS.contains(command) && !CONDITIONS.contains(command)) {
          throw item.getField("command")
              .createError(
                  "a command whose path and duration the file determines; replace it with waypoints");
        }
      }
    }
    path.setOffsetRadius(0);
  }

  /**
   * ArduPlane circles to the item's altitude, and then until it can turn into the wind. Its
   * parameter Q_OPTIONS can select that approach, so the item cannot rule it out.
   */
  private void addSpiralApproach(JsonField item, @Nullable Height terrainHeight) {
    JsonField parameters = item.getField("params");
    path.addLoiter(
        readLocation(parameters),
        parameters.getElement(6).readNumber(0) == 0
            ? path.getLastWaypoint().height()
            : readHeight(item, terrainHeight),
        TURN_RADIUS_METERS,
        Waypoint.Hold.NONE,
        0);
  }

  double getTurnRadius() {
    return airframe.hasWings() ? TURN_RADIUS_METERS : 0;
  }

  /** A radius of 0 selects the default, as does ArduPilot's 1 or -1, which is only a direction. */
  double readCircleRadius(JsonField radius) {
    return readRadius(radius) <= 1
        ? TURN_RADIUS_METERS
        : Math.max(getTurnRadius(), readRadius(radius));
  }

  private double readLoiterRadius(JsonField radius) {
    return airframe == Airframe.ROTORCRAFT ? readRadius(radius) : readCircleRadius(radius);
  }

  /**
   * PX4 flies to the item's position. ArduPilot climbs where it is, or along its launch heading.
   */
  private void addTakeOff(LatLng location, Height height, boolean isHorizontal) {
    if (firmware == Firmware.PX4) {
      path.addLoiter(location, height, getTurnRadius(), Waypoint.Hold.NONE, 0);
      return;
    }
    LatLng origin = path.getLastWaypoint().location();
    double climbMeters = isHorizontal ? CLIMB_DISTANCE_RATIO * path.measureAboveHome(height) : 0;
    path.addWaypoint(
        origin,
        height,
        2 * getTurnRadius() + Math.max(climbMeters, Shape.measureMeters(origin, location)),
        Waypoint.Hold.NONE);
  }

  /** ArduCopter limits its turn rate, and uses half of its acceleration to stay on the circle. */
  private void addTurns(JsonField parameters, Height height) {
    double turnCount = parameters.getElement(0).readNonNegative(MAX_TURN_COUNT);
    double radiusMeters = readCircleRadius(parameters.getElement(2));
    double circleMeters = Math.TAU * radiusMeters;
    double circleSeconds =
        airframe == Airframe.FIXED_WING
            ? 0
            : Math.max(
                MIN_CIRCLE_SECONDS,
                circleMeters / Math.sqrt(SpeedProfile.MIN_ACCELERATION / 2 * radiusMeters));
    double statedMeters = turnCount * Math.TAU * readRadius(parameters.getElement(2));
    Waypoint.Hold hold =
        new Waypoint.Hold(
            path.computeTime(statedMeters).minimumSeconds(),
            (turnCount + 1)
                * Math.max(0, circleSeconds - path.computeTime(circleMeters).maximumSeconds()),
            0);
    path.addLoiter(readLocation(parameters), height, radiusMeters, hold, turnCount);
  }

  /** For 0 seconds, ArduPilot waits until a time of day, unless all its parts are -1. */
  private Waypoint.Hold readNavigationDelay(JsonField parameters) {
    if (readSeconds(parameters) == 0
        && firmware != Firmware.PX4
        && IntStream.rangeClosed(1, 3)
            .anyMatch(index -> parameters.getElement(index).readNumber(0) >= 0)) {
      throw parameters
          .getElement(0)
          .createError("seconds above 0, because a delay until a time of day can last a whole day");
    }
    return Waypoint.Hold.createExact(readSeconds(parameters));
  }

  /** A speed of -2 means the default. So does -1 for PX4, and otherwise it means no change. */
  private void changeSpeed(JsonField parameters) {
    JsonField speed = parameters.getElement(1);
    if (parameters.getElement(3).readNumber(0) != 0) {
      throw parameters.getElement(3).createError("0, for an absolute speed in command 178");
    }
    if (speed.readNumber(-1) == -1) {
      if (parameters.getElement(2).readNumber(-1) > 0) {
        throw parameters.getElement(2).createError("a speed instead of a throttle in command 178");
      }
      if (firmware != Firmware.ARDUPILOT && path.getDefaultSpeed() != null) {
        path.includeDefaultSpeed();
      }
      return;
    }
    boolean isDefault = speed.readNumber() == -2;
    SpeedRange newSpeed = isDefault ? path.getDefaultSpeed() : speed.readSpeed();
    double rate = isDefault ? SpeedRange.MAX_SPEED : speed.readNumber();
    int type = parameters.getElement(0).readInteger();
    switch (type) {
      case 0 -> changeAirspeed(newSpeed);
      case 1 -> changeGroundSpeed(newSpeed);
      case 2 -> path.includeVerticalSpeeds(rate, SpeedRange.MAX_SPEED);
      case 3 -> path.includeVerticalSpeeds(SpeedRange.MAX_SPEED, rate);
      default -> throw parameters.getElement(0).createError("a speed type from 0 to 3");
    }
    // PX4 ignores the type.
    if (type >= 2 && firmware != Firmware.ARDUPILOT && newSpeed != null) {
      path.includeSpeed(newSpeed);
    }
  }

  private void changeAirspeed(@Nullable SpeedRange speed) {
    replaceSpeed(speed);
    airspeed = path.getSpeed();
    if (speed != null && minimumGroundSpeed > speed.maximum()) {
      path.includeSpeed(new SpeedRange(minimumGroundSpeed, minimumGroundSpeed));
    }
    if (airframe != Airframe.ROTORCRAFT) {
      path.markAirspeeds();
    }
  }

  /** ArduPlane takes a ground speed as a minimum, and keeps its airspeed. */
  private void changeGroundSpeed(@Nullable SpeedRange speed) {
    replaceSpeed(speed);
    if (firmware != Firmware.PX4 && airframe.hasWings()) {
      path.includeSpeed(airspeed);
      minimumGroundSpeed = speed == null ? 0 : speed.maximum();
    }
  }

  private void replaceSpeed(@Nullable SpeedRange speed) {
    if (isConditional) {
      path.includeSpeed(speed);
    } else {
      path.setSpeed(speed);
    }
  }

  private LatLng readLocation(JsonField parameters) {
    return hasLocation(parameters)
        ? Shape.createLocation(
            parameters.path(),
            parameters.getElement(4).readNumber(),
            parameters.getElement(5).readNumber())
        : path.getLastWaypoint().location();
  }

  /** A null or (0, 0) position means the current one. */
  private static boolean hasLocation(JsonField parameters) {
    return parameters.getElement(4).readNumber(0) != 0
        || parameters.getElement(5).readNumber(0) != 0;
  }

  private Height readHeight(JsonField item, @Nullable Height terrainHeight) {
    JsonField altitude = item.getField("params").getElement(6);
    if (terrainHeight != null) {
      if (altitude.isPresent() && Set.of(0.0, 5.0).contains(item.getField("frame").readNumber(0))) {
        path.setTerrain(altitude.readNumber() - terrainHeight.meters());
      }
      return terrainHeight;
    }
    double meters = altitude.readNumber();
    // ArduCopter reads an altitude of 0 as the current one. ArduPlane does so only without a
    // position.
    if (meters == 0 && firmware != Firmware.PX4) {
      Height current = Objects.requireNonNull(path.getLastWaypoint().height());
      if ((firmware == Firmware.ARDUPILOT && airframe == Airframe.ROTORCRAFT)
          || !hasLocation(item.getField("params"))
          || current.equals(Height.GROUND_LEVEL)) {
        return current;
      }
      throw altitude.createError(
          "an altitude other than 0, which some autopilots read as the current altitude");
    }
    return switch (item.getField("frame").readInteger()) {
      case 0, 5 -> {
        path.resetTerrain();
        yield new Height(meters, Height.Reference.SEA_LEVEL);
      }
      case 3, 6 -> path.convertFromHome(meters);
      case 10, 11 -> new Height(meters, Height.Reference.GROUND);
      default ->
          throw item.getField("frame").createError("a global MAV_FRAME: 0, 3, 5, 6, 10 or 11");
    };
  }

  private static double readSeconds(JsonField parameters) {
    return parameters.getElement(0).readNonNegative(Waypoint.Hold.MAX_SECONDS);
  }

  /** The sign of a radius is the direction of the turn. */
  private static double readRadius(JsonField radius) {
    ImportOptions.requireRange(
        radius.path(), radius.readNumber(0), -Shape.MAX_RADIUS_METERS, Shape.MAX_RADIUS_METERS);
    return Math.abs(radius.readNumber(0));
  }
}
