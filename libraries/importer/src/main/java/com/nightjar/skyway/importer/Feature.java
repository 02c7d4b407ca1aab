package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.References;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One flight or zone of a file, independent of the file's format. */
sealed interface Feature {
  String name();

  default boolean isClosure() {
    return this instanceof Area area && area.role() == AreaRole.CLOSURE;
  }

  /** A flight that takes off at the first waypoint and lands at the last. */
  record Route(
      String name,
      List<Waypoint> waypoints,
      @Nullable Instant start,
      @Nullable Instant end,
      Timing timing)
      implements Feature {
    Route(String name, List<Waypoint> waypoints, @Nullable Instant start, @Nullable Instant end) {
      this(name, waypoints, start, end, new Timing(false, false, waypoints.size()));
    }
  }

  /**
   * How a route's start, speeds and end apply.
   *
   * @param startsAirborne whether the start is the time at the first waypoint, after the climb
   * @param hasAirspeeds whether a tailwind adds to the speeds
   * @param flownWaypointCount the count of waypoints before those that only a failsafe flies
   */
  record Timing(boolean startsAirborne, boolean hasAirspeeds, int flownWaypointCount) {}

  /**
   * Volumes that are closed or reserved together.
   *
   * @param reason the published reason of a closure, or empty
   * @param id the publisher's id, or empty
   */
  record Area(String name, AreaRole role, List<Volume> volumes, String reason, String id)
      implements Feature {
    Area(String name, AreaRole role, List<Volume> volumes, String reason) {
      this(name, role, volumes, reason, "");
    }

    Area withId(String newId) {
      return new Area(name, role, volumes, reason, newId);
    }

    Area withReason(String newReason) {
      return new Area(
          name,
          role,
          volumes,
          References.truncateText(
              newReason.replaceAll("[\\p{Cc}\\p{Cs}]+", " "), PlanValidator.MAX_REASON_LENGTH),
          id);
    }
  }
}
