package com.nightjar.skyway.importer;

/** The lowest rates of climb and descent, in metres per second. The highest are unbounded. */
public record VerticalSpeeds(double climb, double descent) {
  public static final VerticalSpeeds DEFAULT = new VerticalSpeeds(1, 1);

  double computeSeconds(double climbMeters) {
    return climbMeters > 0 ? climbMeters / climb : -climbMeters / descent;
  }
}
