package com.nightjar.skyway.importer;

import java.util.Arrays;
import java.util.List;

/** Reads the time that the actions of a DJI wayline take. */
final class WpmlActions {
  private static final AllowList SHORT_ACTIONS =
      AllowList.parseNames(
          """
          takePhoto startRecord stopRecord focus zoom customDirName gimbalRotate rotateYaw
          gimbalEvenlyRotate accurateShoot orientedShoot recordPointCloud gimbalAngleLock
          gimbalAngleUnlock startSmartOblique stopSmartOblique startTimeLapse stopTimeLapse
          startContinuousShooting stopContinuousShooting setFocusType
          """);
  private static final double PANORAMA_SECONDS = 120;

  /** The state of the aircraft during the actions of a group. */
  private enum Trigger {
    STATIONARY,

    /** The actions get the time of a stop, but must not be ones that need a stop. */
    POSSIBLY_STATIONARY,
    MOVING
  }

  private WpmlActions() {}

  /** A group's time at all its waypoints is charged to its first, which delays all later ones. */
  static Waypoint.Hold[] readHolds(XmlElement wayline, List<XmlElement> points) {
    Waypoint.Hold[] holds = new Waypoint.Hold[points.size() + 1];
    Arrays.fill(holds, Waypoint.Hold.NONE);
    holds[0] = wayline.findChild("startActionGroup").map(WpmlActions::readGroup).orElse(holds[0]);
    double lastStopIndex = -1;
    for (int index = 0; index < points.size(); index++) {
      for (XmlElement group : points.get(index).listChildren("actionGroup")) {
        double firstIndex = group.getField("actionGroupStartIndex").readNumber(index);
        double lastIndex = group.getField("actionGroupEndIndex").readNumber(firstIndex);
        double pointCount = Math.clamp(lastIndex - firstIndex + 1, 1, points.size());
        Waypoint.Hold hold = readGroup(group);
        int holdIndex = Math.clamp((long) firstIndex, 0, index);
        holds[holdIndex] =
            holds[holdIndex].addHold(
                new Waypoint.Hold(hold.minimumSeconds(), hold.seconds() * pointCount, 0));
        if (hold.seconds() > 0) {
          lastStopIndex = Math.max(lastStopIndex, lastIndex);
        }
      }
      if (index <= lastStopIndex) {
        holds[index] = holds[index].addHold(Waypoint.Hold.OPTIONAL_STOP);
      }
    }
    return holds;
  }

  private static Waypoint.Hold readGroup(XmlElement group) {
    Trigger trigger =
        group
            .findChild("actionTrigger")
            .map(element -> element.getField("actionTriggerType"))
            .map(type ->
                switch (type.text()) {
                  case "reachPoint" -> Trigger.STATIONARY;
                  case "betweenAdjacentPointsIncludeFirstPoint" -> Trigger.POSSIBLY_STATIONARY;
                  case "betweenAdjacentPoints", "multipleTiming", "multipleDistance" ->
                      Trigger.MOVING;
                  default -> throw type.createError("a trigger of WPML 1.0");
                })
            .orElse(Trigger.STATIONARY);
    boolean isStationary = trigger == Trigger.STATIONARY;
    double seconds = 0;
    double hoverSeconds = 0;
    for (XmlElement action : group.listChildren("action")) {
      TextField function = action.getField("actionActuatorFunc");
      if (SHORT_ACTIONS.containsName(function.text())) {
        seconds += Waypoint.Hold.ACTION_SECONDS + readActionSeconds(action, "gimbalRotateTime");
      } else if (isStationary && function.text().equals("hover")) {
        hoverSeconds += readActionSeconds(action, "hoverTime");
      } else if (isStationary && function.text().equals("panoShot")) {
        seconds += PANORAMA_SECONDS;
      } else {
        throw function.createError(
            "a camera or gimbal action, or hover with the trigger reachPoint");
      }
    }
    return trigger != Trigger.MOVING
        ? new Waypoint.Hold(hoverSeconds, hoverSeconds + seconds, 0)
        : Waypoint.Hold.NONE;
  }

  private static double readActionSeconds(XmlElement action, String name) {
    return action
        .findChild("actionActuatorFuncParam")
        .map(parameters -> parameters.getField(name).readNonNegative(Waypoint.Hold.MAX_SECONDS))
        .orElse(0.0);
  }
}
