package com.nightjar.skyway.importer;

import com.uber.h3core.util.LatLng;
import org.jspecify.annotations.Nullable;

/**
 * A point of a route, and the leg that leads to it.
 *
 * @param height null if the file has none
 * @param radiusMeters the distance from {@code location} within which the aircraft turns or holds
 */
record Waypoint(LatLng location, @Nullable Height height, double radiusMeters, Leg leg, Hold hold) {
  /** How much of a leg the file determines. */
  enum LegType {
    DIRECT,
    /** The aircraft chooses the height, up to the ceiling. */
    RETURN,
    /** Joins two segments of a track. The aircraft may land, and moves at any time. */
    GAP
  }

  /**
   * The motion towards a waypoint.
   *
   * @param speed null if the file has none
   * @param verticalSpeeds null for those of the options
   * @param durationSeconds the difference of a track's timestamps, or null
   * @param delay the time beyond that of the length at {@code speed}, and of the change of height
   */
  record Leg(
      @Nullable SpeedRange speed,
      @Nullable VerticalSpeeds verticalSpeeds,
      @Nullable Double durationSeconds,
      HeightTolerance heightTolerance,
      LegType type,
      TimeRange delay) {
    Leg(@Nullable SpeedRange speed) {
      this(speed, null, HeightTolerance.NONE, LegType.DIRECT);
    }

    Leg(
        @Nullable SpeedRange speed,
        @Nullable Double durationSeconds,
        HeightTolerance heightTolerance,
        LegType type) {
      this(speed, null, durationSeconds, heightTolerance, type, TimeRange.ZERO);
    }
  }

  /** The distances by which a leg may lie below and above its heights. Either can be infinite. */
  record HeightTolerance(double belowMeters, double aboveMeters) {
    static final HeightTolerance NONE = new HeightTolerance(0, 0);
    static final HeightTolerance TO_GROUND = new HeightTolerance(Double.POSITIVE_INFINITY, 0);

    HeightTolerance addTolerance(HeightTolerance other) {
      return new HeightTolerance(belowMeters + other.belowMeters, aboveMeters + other.aboveMeters);
    }
  }

  /**
   * The stay at a waypoint: at most a time, plus a distance that is flown in circles.
   *
   * @param minimumSeconds the part that the file prescribes, or 0 if the aircraft may not stop
   */
  record Hold(double minimumSeconds, double seconds, double circlingMeters) {
    static final Hold NONE = new Hold(0, 0, 0);

    /** A stop without a duration of its own. */
    static final Hold STOP = new Hold(0.1, 1, 0);

    static final Hold OPTIONAL_STOP = new Hold(0, STOP.seconds, 0);
    static final double MAX_SECONDS = 86_400;

    /** The time allowed for a camera or yaw action, for which the aircraft stops. */
    static final double ACTION_SECONDS = 5;

    static Hold createExact(double seconds) {
      return new Hold(seconds, seconds, 0);
    }

    static Hold createOptional(double seconds) {
      return new Hold(0, seconds, 0);
    }

    Hold addHold(Hold other) {
      return new Hold(
          minimumSeconds + other.minimumSeconds,
          seconds + other.seconds,
          circlingMeters + other.circlingMeters);
    }
  }

  Waypoint(LatLng location, @Nullable Height height) {
    this(location, height, new Leg(null));
  }

  Waypoint(LatLng location, @Nullable Height height, Leg leg) {
    this(location, height, 0, leg, Hold.NONE);
  }

  /** Returns this waypoint with a leg that takes longer by {@code delay}. */
  Waypoint addDelay(TimeRange delay) {
    Leg delayedLeg =
        new Leg(
            leg.speed,
            leg.verticalSpeeds,
            leg.durationSeconds,
            leg.heightTolerance,
            leg.type,
            leg.delay.addRange(delay));
    return new Waypoint(location, height, radiusMeters, delayedLeg, hold);
  }
}
