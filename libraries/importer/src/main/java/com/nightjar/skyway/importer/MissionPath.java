package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The path of a MAVLink mission so far, and the speeds that apply to its next leg. */
final class MissionPath {
  /** A fixed wing circles at home after its return, until its pilot lands it. */
  private static final Waypoint.Hold RETURN_CIRCLING = Waypoint.Hold.createOptional(300);

  /** The position error, which the default margin includes only for a rotorcraft. */
  private static final Waypoint.HeightTolerance FIXED_WING_TOLERANCE =
      new Waypoint.HeightTolerance(5, 5);

  /** The acceleration in a turn at ArduPlane's default bank limit of 45 degrees. */
  private static final double TURN_ACCELERATION = 9.8;

  private final ImportContext context;
  private final Airframe airframe;
  private final Waypoint.HeightTolerance baseTolerance;
  private final double homeElevationMeters;
  private final @Nullable SpeedRange defaultSpeed;
  private final List<Waypoint> waypoints = new ArrayList<>();
  private final HeightLag heightLag = new HeightLag();
  private @Nullable SpeedRange speed;
  private VerticalSpeeds verticalSpeeds;
  private Waypoint.HeightTolerance surveyTolerance = Waypoint.HeightTolerance.NONE;
  private Waypoint.HeightTolerance exitTolerance = Waypoint.HeightTolerance.NONE;

  /** The elevation from which the last height is measured. */
  private double terrainMeters;

  /** The time for the change of {@link #terrainMeters} on the next leg. */
  private double terrainSeconds;

  /** The distance of the next waypoints from their stated location. */
  private double offsetRadiusMeters;

  private int flownWaypointCount = Integer.MAX_VALUE;
  private boolean hasAirspeeds;
  private boolean hasLanded;
  private @Nullable String returnItemPath;
  private @Nullable String alternateDestination;

  /** {@code estimatedSpeed} is the planner's estimate of the autopilot's default speed. */
  MissionPath(
      ImportContext context,
      Airframe airframe,
      LatLng home,
      double homeElevationMeters,
      @Nullable SpeedRange estimatedSpeed) {
    if (home.lat == 0 && home.lng == 0) {
      throw RequestException.createInvalid(
          "the home position is the placeholder 0, 0; set it in the planner");
    }
    this.context = context;
    verticalSpeeds = context.options().verticalSpeeds();
    this.airframe = airframe;
    this.homeElevationMeters = homeElevationMeters;
    terrainMeters = homeElevationMeters;
    hasAirspeeds = airframe.hasWings();
    // A home below the ground has a stale altitude, or lies in a valley. Both are covered.
    baseTolerance =
        new Waypoint.HeightTolerance(getTakeOffElevation() - homeElevationMeters, 0)
            .addTolerance(
                airframe.hasWings() ? FIXED_WING_TOLERANCE : Waypoint.HeightTolerance.NONE);
    SpeedRange optionSpeed = SpeedRange.findOption(context.options());
    speed = optionSpeed == null ? estimatedSpeed : optionSpeed;
    defaultSpeed = optionSpeed == null ? estimatedSpeed : optionSpeed.includeRange(estimatedSpeed);
    waypoints.add(new Waypoint(home, Height.GROUND_LEVEL));
  }

  Waypoint getLastWaypoint() {
    return waypoints.getLast();
  }

  void addWaypoint(
      LatLng location, @Nullable Height height, double radiusMeters, Waypoint.Hold hold) {
    Waypoint last = waypoints.getLast();
    Waypoint.HeightTolerance tolerance = surveyTolerance;
    if (airframe.hasWings() && height != null && last.height() != null) {
      double legMeters = Shape.measureMeters(last.location(), location);
      tolerance =
          tolerance.addTolerance(
              heightLag.addLeg(
                  measureAboveHome(height) - measureAboveHome(last.height()),
                  computeTime(legMeters).minimumSeconds() + hold.minimumSeconds(),
                  verticalSpeeds));
    }
    waypoints.add(
        new Waypoint(
            location,
            height,
            offsetRadiusMeters + radiusMeters,
            createLeg(Waypoint.LegType.DIRECT, tolerance),
            hold));
    hasLanded = false;
  }

  void setOffsetRadius(double meters) {
    offsetRadiusMeters = meters;
  }

  /** Records that the aircraft leaves the last waypoint only at its height. */
  void markHeightReached() {
    heightLag.clearLag();
  }

  /** Adds one more turn than {@code turnCount}, in which the aircraft reaches its exit heading. */
  void addLoiter(
      LatLng location,
      @Nullable Height height,
      double radiusMeters,
      Waypoint.Hold hold,
      double turnCount) {
    addWaypoint(
        location,
        height,
        radiusMeters,
        hold.addHold(new Waypoint.Hold(0, 0, (turnCount + 1) * Math.TAU * radiusMeters)));
  }

  /** Returns the bounds of the time for {@code meters} at the current speed, or 0 without one. */
  TimeRange computeTime(double meters) {
    return speed == null
        ? TimeRange.ZERO
        : new TimeRange(meters / speed.maximum(), meters / speed.minimum());
  }

  void addDelay(Waypoint.Hold hold) {
    Waypoint last = waypoints.getLast();
    waypoints.add(
        new Waypoint(
            last.location(),
            last.height(),
            last.radiusMeters(),
            createLeg(
                Waypoint.LegType.DIRECT,
                surveyTolerance.addTolerance(
                    heightLag.addLeg(0, hold.minimumSeconds(), verticalSpeeds))),
            hold));
  }

  void addLanding(LatLng location, double radiusMeters) {
    addWaypoint(location, Height.GROUND_LEVEL, radiusMeters, Waypoint.Hold.OPTIONAL_STOP);
    markHeightReached();
    hasLanded = true;
  }

  void addReturn(String itemPath, double radiusMeters) {
    returnItemPath = itemPath;
    includeDefaultSpeed();
    LatLng home = waypoints.getFirst().location();
    resetTerrain();
    boolean hasWings = airframe.hasWings();
    Waypoint.Leg leg =
        createLeg(
            Waypoint.LegType.RETURN,
            hasWings ? Waypoint.HeightTolerance.TO_GROUND : Waypoint.HeightTolerance.NONE);
    boolean isCircling = hasWings && context.options().end() == null;
    waypoints.add(
        new Waypoint(
            home, null, radiusMeters, leg, isCircling ? RETURN_CIRCLING : Waypoint.Hold.NONE));
    addLanding(home, radiusMeters);
    flownWaypointCount = Math.min(flownWaypointCount, waypoints.size());
    if (isCircling) {
      context.addWarning(
          "a fixed wing circles at home after its return; %.0f s are held for that, so pass --end for a later landing"
              .formatted(RETURN_CIRCLING.seconds()));
    }
  }

  /**
   * Records a destination that an autopilot may prefer to home in a return to launch. A sequence
   * that starts after a landing is flown only in a failsafe.
   */
  void setAlternateDestination(String description) {
    alternateDestination = description;
    if (hasLanded) {
      flownWaypointCount = Math.min(flownWaypointCount, waypoints.size());
    }
  }

  void setSpeed(@Nullable SpeedRange speed) {
    this.speed = speed;
  }

  @Nullable SpeedRange getSpeed() {
    return speed;
  }

  @Nullable SpeedRange getDefaultSpeed() {
    return defaultSpeed;
  }

  /** Covers both the current speed and {@code otherSpeed}. Null is an unknown speed. */
  void includeSpeed(@Nullable SpeedRange otherSpeed) {
    speed = speed == null || otherSpeed == null ? null : speed.includeRange(otherSpeed);
  }

  void markAirspeeds() {
    hasAirspeeds = true;
  }

  /** Covers both autopilots that keep the commanded speed in a new mode and those that reset it. */
  void includeDefaultSpeed() {
    speed = defaultSpeed == null ? null : defaultSpeed.includeRange(speed);
  }

  /** Lowers the bounds of the vertical speeds. A faster rate is already covered. */
  void includeVerticalSpeeds(double climb, double descent) {
    verticalSpeeds =
        new VerticalSpeeds(
            Math.min(climb, verticalSpeeds.climb()), Math.min(descent, verticalSpeeds.descent()));
  }

  void setHeightTolerance(Waypoint.HeightTolerance tolerance) {
    surveyTolerance = tolerance;
  }

  /** The leg that leaves a survey starts at the height of its last waypoint. */
  void endHeightTolerance() {
    exitTolerance = surveyTolerance;
    surveyTolerance = Waypoint.HeightTolerance.NONE;
  }

  /** Gives the next leg the time to climb or descend to terrain of this elevation. */
  void setTerrain(double elevationMeters) {
    terrainSeconds += verticalSpeeds.computeSeconds(elevationMeters - terrainMeters);
    terrainMeters = elevationMeters;
  }

  void resetTerrain() {
    setTerrain(homeElevationMeters);
  }

  Height convertFromHome(double meters) {
    resetTerrain();
    Double groundMeters = context.options().groundElevationMeters();
    if (groundMeters == null) {
      return context.convertFromTakeOff(meters);
    }
    if (homeElevationMeters == 0 && groundMeters != 0) {
      throw RequestException.createInvalid(
          "the home position (plannedHomePosition) has the placeholder altitude 0, but the ground is at %s m; set its altitude, or omit --ground-elevation-m if the ground is level with it",
          groundMeters);
    }
    return new Height(getTakeOffElevation() + meters, Height.Reference.SEA_LEVEL);
  }

  double measureAboveHome(Height height) {
    return height.meters()
        - (height.reference() == Height.Reference.GROUND ? 0 : getTakeOffElevation());
  }

  private double getTakeOffElevation() {
    Double groundMeters = context.options().groundElevationMeters();
    return groundMeters == null || homeElevationMeters == 0
        ? homeElevationMeters
        : Math.max(groundMeters, homeElevationMeters);
  }

  Feature createRoute() {
    if (!hasLanded) {
      throw RequestException.createInvalid(
          "the mission ends without a landing or a return to launch, so the autopilot's settings decide the rest of the flight; add one");
    }
    if (returnItemPath != null && alternateDestination != null) {
      throw RequestException.createInvalid(
          "%s returns to launch, which may lead to %s; replace it with waypoints and a landing",
          returnItemPath, alternateDestination);
    }
    List<Waypoint> route = airframe.hasWings() ? widenTurns() : waypoints;
    return new Feature.Route(
        "mission",
        airframe == Airframe.FIXED_WING
            ? route
            : SpeedProfile.delayMission(route, context.options()),
        context.options().start(),
        context.options().end(),
        new Feature.Timing(false, hasAirspeeds, flownWaypointCount));
  }

  /** A turn that starts at a waypoint ends one chord from it, which is a diameter in a reversal. */
  private List<Waypoint> widenTurns() {
    List<Corner> corners = Corner.listCorners(waypoints);
    List<Waypoint> route = new ArrayList<>(waypoints);
    for (int index = 1; index + 1 < waypoints.size(); index++) {
      Waypoint waypoint = waypoints.get(index);
      double turnSpeed =
          Stream.of(waypoint.leg().speed(), waypoints.get(index + 1).leg().speed())
              .filter(Objects::nonNull)
              .mapToDouble(SpeedRange::maximum)
              .max()
              .orElse(0);
      double radiusMeters =
          Math.max(MavlinkInterpreter.TURN_RADIUS_METERS, turnSpeed * turnSpeed / TURN_ACCELERATION)
              * Math.max(1, 2 * Math.sin(corners.get(index).turnRadians() / 2));
      route.set(
          index,
          new Waypoint(
              waypoint.location(),
              waypoint.height(),
              Math.max(waypoint.radiusMeters(), radiusMeters),
              waypoint.leg(),
              waypoint.hold()));
    }
    return route;
  }

  private Waypoint.Leg createLeg(Waypoint.LegType type, Waypoint.HeightTolerance tolerance) {
    Waypoint.Leg leg =
        new Waypoint.Leg(
            speed,
            verticalSpeeds,
            null,
            baseTolerance.addTolerance(tolerance).addTolerance(exitTolerance),
            type,
            new TimeRange(0, terrainSeconds));
    terrainSeconds = 0;
    exitTolerance = Waypoint.HeightTolerance.NONE;
    return leg;
  }
}
