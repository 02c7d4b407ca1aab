package com.nightjar.skyway.importer;

/**
 * How far a fixed wing may be below or above its last waypoint. It passes a waypoint at any height,
 * and finishes its climb or descent on the following legs.
 */
final class HeightLag {
  private double belowMeters;
  private double aboveMeters;

  /** Returns the tolerance of a leg that climbs {@code climbMeters} in at least {@code seconds}. */
  Waypoint.HeightTolerance addLeg(double climbMeters, double seconds, VerticalSpeeds speeds) {
    Waypoint.HeightTolerance tolerance =
        new Waypoint.HeightTolerance(
            Math.clamp(belowMeters + climbMeters, 0, belowMeters),
            Math.clamp(aboveMeters - climbMeters, 0, aboveMeters));
    belowMeters = Math.max(0, belowMeters + climbMeters - speeds.climb() * seconds);
    aboveMeters = Math.max(0, aboveMeters - climbMeters - speeds.descent() * seconds);
    return tolerance;
  }

  void clearLag() {
    belowMeters = 0;
    aboveMeters = 0;
  }
}
