package com.nightjar.skyway.importer;

import com.uber.h3core.util.LatLng;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The settings that decide a mission's path but that its file may omit. Null means not stated.
 *
 * @param takeOffPoint LATITUDE,LONGITUDE or {@value #FIRST_WAYPOINT}
 */
public record MissionOptions(
    @Nullable String takeOffPoint,
    @Nullable FinishAction finishAction,
    @Nullable Airframe airframe) {
  public static final MissionOptions NONE = new MissionOptions(null, null, null);

  static final String FIRST_WAYPOINT = "first-waypoint";

  /** Ends the refusal of a mission without a take-off point. */
  static final String TAKE_OFF_HINT =
      "pass --take-off-point LATITUDE,LONGITUDE or --take-off-point " + FIRST_WAYPOINT;

  private static final Pattern COORDINATES =
      Pattern.compile("\\s*([-+]?\\d+(?:\\.\\d+)?)\\s*,\\s*([-+]?\\d+(?:\\.\\d+)?)\\s*");

  /** What the aircraft does after the last waypoint of a Litchi mission. */
  public enum FinishAction {
    LAND,
    /** Flies to the take-off point at a height of its own choice, and lands there. */
    RETURN
  }

  /** Returns the stated take-off point, or null. */
  @Nullable LatLng findTakeOffPoint(LatLng firstWaypoint) {
    if (takeOffPoint == null) {
      return null;
    }
    if (takeOffPoint.equalsIgnoreCase(FIRST_WAYPOINT)) {
      return firstWaypoint;
    }
    Matcher coordinates = COORDINATES.matcher(takeOffPoint);
    if (!coordinates.matches()) {
      throw new TextField("--take-off-point", takeOffPoint)
          .createError("LATITUDE,LONGITUDE in degrees, or " + FIRST_WAYPOINT);
    }
    return Shape.createLocation(
        "--take-off-point",
        Double.parseDouble(coordinates.group(1)),
        Double.parseDouble(coordinates.group(2)));
  }
}
