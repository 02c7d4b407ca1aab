package com.nightjar.skyway.importer;

/** The bounds of a duration. */
record TimeRange(double minimumSeconds, double maximumSeconds) {
  static final TimeRange ZERO = new TimeRange(0, 0);

  TimeRange addRange(TimeRange other) {
    return new TimeRange(
        minimumSeconds + other.minimumSeconds, maximumSeconds + other.maximumSeconds);
  }
}
