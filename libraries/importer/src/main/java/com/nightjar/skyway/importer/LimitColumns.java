package com.nightjar.skyway.importer;

import org.jspecify.annotations.Nullable;

/** Reads a closure's heights from attributes such as {@code lower_limit_altitude}. */
final class LimitColumns {
  static final String NAMES =
      """
      lower_limit_altitude lower_limit_unit lower_limit_alt_ref lower_limit_reference
      upper_limit_altitude upper_limit_unit upper_limit_alt_ref upper_limit_reference
      lower_limit_altitude_meter_agl upper_limit_altitude_meter_agl
      """;

  private LimitColumns() {}

  /** Returns the limit whose names start with {@code prefix}, or null if it is unbounded. */
  static @Nullable Height readLimit(JsonField properties, String prefix, ImportContext context) {
    JsonField altitude = properties.getField(prefix + "_altitude");
    if (context.isFootprintOnly() || !altitude.isPresent()) {
      return null;
    }
    JsonField unit = properties.getField(prefix + "_unit");
    double meters =
        switch (unit.readKeyword()) {
          case "M" -> altitude.readNumber();
          case "FT" -> altitude.readNumber() * Height.METERS_PER_FOOT;
          case "FL" -> altitude.readNumber() * 100 * Height.METERS_PER_FOOT;
          default -> throw unit.createError("m, ft or FL");
        };
    JsonField reference = properties.getFirstField(prefix + "_alt_ref", prefix + "_reference");
    return switch (reference.readKeyword()) {
      case "AGL", "GND" -> new Height(meters, Height.Reference.GROUND);
      case "MSL", "AMSL", "STD", "PA" -> context.findSeaLevelLimit(meters);
      default -> throw reference.createError("AGL, GND, MSL, AMSL, STD or PA");
    };
  }
}
