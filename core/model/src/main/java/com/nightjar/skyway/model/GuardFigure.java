package com.nightjar.skyway.model;

import java.util.Comparator;

/** The total load and the lowest limit at one location of the capacity or noise rule. */
public record GuardFigure(Conflict location, long load, long limit) {
  /** The figure with the least room comes first. */
  public static final Comparator<GuardFigure> ROOM_ORDER =
      Comparator.<GuardFigure>comparingLong(figure -> figure.limit() - figure.load())
          .thenComparing(GuardFigure::location, Conflict.REPORT_ORDER);
}
