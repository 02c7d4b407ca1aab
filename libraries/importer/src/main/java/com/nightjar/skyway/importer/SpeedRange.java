package com.nightjar.skyway.importer;

import org.jspecify.annotations.Nullable;

/** Bounds of the ground speed, in metres per second. */
record SpeedRange(double minimum, double maximum) {
  static final double MIN_SPEED = 0.1;
  static final double MAX_SPEED = 1000;

  /** Returns an exact speed, or raises an error that names {@code fieldName}. */
  static SpeedRange createExact(String fieldName, double speed) {
    ImportOptions.requireRange(fieldName, speed, MIN_SPEED, MAX_SPEED);
    return new SpeedRange(speed, speed);
  }

  /** Returns the speed that the user gave, if any. */
  static @Nullable SpeedRange findOption(ImportOptions options) {
    Double speed = options.speedMetersPerSecond();
    return speed == null ? null : new SpeedRange(speed, speed);
  }

  SpeedRange includeRange(@Nullable SpeedRange other) {
    return other == null
        ? this
        : new SpeedRange(Math.min(minimum, other.minimum), Math.max(maximum, other.maximum));
  }
}
