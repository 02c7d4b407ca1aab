package com.nightjar.skyway.importer;

import java.util.List;
import java.util.Objects;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;

/** Computes the time that an aircraft loses by braking for its stops and corners. */
final class SpeedProfile {
  /** The lower of ArduCopter's two defaults for WPNAV_ACCEL, in metres per second squared. */
  static final double MIN_ACCELERATION = 1;

  /** The acceleration at a tilt of about 35 degrees. */
  private static final double MAX_ACCELERATION = 7;

  private final List<Waypoint> waypoints;
  private final List<Corner> corners;

  // Each is of the leg that leads to the waypoint with that index. An unknown speed is 0.
  private final double[] lengthsMeters;
  private final double[] minimumSpeeds;
  private final double[] maximumSpeeds;

  private SpeedProfile(List<Waypoint> waypoints, ImportOptions options) {
    this.waypoints = waypoints;
    corners = Corner.listCorners(waypoints);
    lengthsMeters = new double[waypoints.size()];
    minimumSpeeds = new double[waypoints.size()];
    maximumSpeeds = new double[waypoints.size()];
    for (int index = 1; index < waypoints.size(); index++) {
      Waypoint target = waypoints.get(index);
      lengthsMeters[index] =
          Shape.measureMeters(waypoints.get(index - 1).location(), target.location());
      SpeedRange speed =
          target.leg().speed() != null ? target.leg().speed() : SpeedRange.findOption(options);
      if (speed != null) {
        minimumSpeeds[index] = speed.minimum();
        maximumSpeeds[index] = speed.maximum();
      }
    }
  }

  /** Returns the waypoints of a mission, which starts and ends at rest, with their delays. */
  static List<Waypoint> delayMission(List<Waypoint> waypoints, ImportOptions options) {
    return new SpeedProfile(waypoints, options).addDelays(0);
  }

  /** Returns the waypoints of a line, whose speed applies from end to end, with their delays. */
  static List<Waypoint> delayLine(List<Waypoint> waypoints, ImportOptions options) {
    return new SpeedProfile(waypoints, options).addDelays(SpeedRange.MAX_SPEED);
  }

  private List<Waypoint> addDelays(double endSpeed) {
    double[] minimumSeconds =
        computeDelays(
            maximumSpeeds,
            MAX_ACCELERATION,
            index -> waypoints.get(index).hold().minimumSeconds() > 0 ? 0 : SpeedRange.MAX_SPEED);
    double[] maximumSeconds =
        computeDelays(
            minimumSpeeds,
            MIN_ACCELERATION,
            index ->
                index == 0 || index == waypoints.size() - 1 ? endSpeed : computeLowestSpeed(index));
    return IntStream.range(0, waypoints.size())
        .mapToObj(index ->
            waypoints
                .get(index)
                .addDelay(new TimeRange(minimumSeconds[index], maximumSeconds[index])))
        .toList();
  }

  /** An aircraft may stop for a right angle, and follows a curve within its acceleration. */
  private double computeLowestSpeed(int index) {
    if (!waypoints.get(index).hold().equals(Waypoint.Hold.NONE)
        || hasStopAtEachEnd(index)
        || hasStopAtEachEnd(index + 1)) {
      return 0;
    }
    Corner corner = corners.get(index);
    return corner.turnRadians() == 0
        ? SpeedRange.MAX_SPEED
        : Math.min(
            minimumSpeeds[index] * Math.max(0, 1 - corner.turnRadians() / (Math.PI / 2)),
            Math.sqrt(MIN_ACCELERATION * corner.legMeters() / corner.turnRadians()));
  }

  private boolean hasStopAtEachEnd(int legIndex) {
    Waypoint target = waypoints.get(legIndex);
    return target.leg().type() != Waypoint.LegType.DIRECT
        || (lengthsMeters[legIndex] == 0
            && !Objects.equals(target.height(), waypoints.get(legIndex - 1).height()));
  }

  /** Returns each leg's time beyond that at its cruise speed, within the limit at each waypoint. */
  private double[] computeDelays(
      double[] cruiseSpeeds, double acceleration, IntToDoubleFunction getSpeedLimit) {
    double[] speeds = IntStream.range(0, waypoints.size()).mapToDouble(getSpeedLimit).toArray();
    for (int index = 1; index < speeds.length; index++) {
      speeds[index - 1] = Math.min(speeds[index - 1], cruiseSpeeds[index]);
      speeds[index] =
          Math.min(
              Math.min(speeds[index], cruiseSpeeds[index]),
              computeFinalSpeed(speeds[index - 1], acceleration, lengthsMeters[index]));
    }
    double[] delays = new double[speeds.length];
    for (int index = speeds.length - 1; index > 0; index--) {
      double meters = lengthsMeters[index];
      double exitSpeed = speeds[index];
      double entrySpeed =
          Math.min(speeds[index - 1], computeFinalSpeed(exitSpeed, acceleration, meters));
      speeds[index - 1] = entrySpeed;
      double meanSquare = (entrySpeed * entrySpeed + exitSpeed * exitSpeed) / 2;
      double peakSpeed =
          Math.min(cruiseSpeeds[index], Math.sqrt(meanSquare + acceleration * meters));
      if (peakSpeed > 0) {
        double rampSeconds = (2 * peakSpeed - entrySpeed - exitSpeed) / acceleration;
        double rampMeters = (peakSpeed * peakSpeed - meanSquare) / acceleration;
        delays[index] =
            Math.max(
                0, rampSeconds + (meters - rampMeters) / peakSpeed - meters / cruiseSpeeds[index]);
      }
    }
    return delays;
  }

  private static double computeFinalSpeed(double speed, double acceleration, double meters) {
    return Math.sqrt(speed * speed + 2 * acceleration * meters);
  }
}
