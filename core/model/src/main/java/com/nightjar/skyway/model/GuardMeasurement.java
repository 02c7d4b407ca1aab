package com.nightjar.skyway.model;

import java.util.Comparator;

/** The total load and the lowest limit at one location of the capacity or noise rule. */
public record GuardMeasurement(Conflict location, long load, long limit) {
  /** The measurement with the least headroom comes first. */
  public static final Comparator<GuardMeasurement> HEADROOM_ORDER =
      Comparator.<GuardMeasurement>comparingLong(figure -> figure.limit() - figure.load())
          .thenComparing(GuardMeasurement::location, Conflict.REPORT_ORDER);
}
