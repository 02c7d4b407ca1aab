package com.nightjar.skyway.importer;

import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/**
 * The change of heading at a waypoint.
 *
 * @param turnRadians from 0 to pi; 0 at the first and the last location
 * @param legMeters the length of the shorter adjacent leg
 */
record Corner(double turnRadians, double legMeters) {
  private static final Corner NONE = new Corner(0, 0);

  /** Returns one corner for each waypoint. Consecutive ones at the same location share theirs. */
  static List<Corner> listCorners(List<Waypoint> waypoints) {
    List<Corner> corners = new ArrayList<>();
    while (corners.size() < waypoints.size()) {
      int firstIndex = corners.size();
      LatLng location = waypoints.get(firstIndex).location();
      int endIndex = firstIndex + 1;
      while (endIndex < waypoints.size() && waypoints.get(endIndex).location().equals(location)) {
        endIndex++;
      }
      Corner corner = NONE;
      if (firstIndex > 0 && endIndex < waypoints.size()) {
        LatLng previous = waypoints.get(firstIndex - 1).location();
        LatLng next = waypoints.get(endIndex).location();
        corner =
            new Corner(
                Shape.measureTurnRadians(previous, location, next),
                Math.min(
                    Shape.measureMeters(previous, location), Shape.measureMeters(location, next)));
      }
      corners.addAll(Collections.nCopies(endIndex - firstIndex, corner));
    }
    return corners;
  }
}
