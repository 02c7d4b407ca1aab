package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Creates routes from points that may have timestamps. */
final class Tracks {
  /** What a format's timestamps mean, and the highest mean speed at which they time a flight. */
  enum TimeSource {
    RECORDING(100),
    /** The points of a GPX route have either planned times, or those of their creation. */
    PLANNER(45);

    private final double maxMeanSpeed;

    TimeSource(double maxMeanSpeed) {
      this.maxMeanSpeed = maxMeanSpeed;
    }
  }

  private Tracks() {}

  /** Appends {@code segment} to the {@code waypoints} of a track, after a gap. */
  static void appendSegment(List<Waypoint> waypoints, List<Waypoint> segment) {
    int firstIndex = waypoints.size();
    waypoints.addAll(segment);
    if (firstIndex > 0 && !segment.isEmpty()) {
      Waypoint first = segment.getFirst();
      Waypoint.Leg gap =
          new Waypoint.Leg(null, null, Waypoint.HeightTolerance.TO_GROUND, Waypoint.LegType.GAP);
      waypoints.set(firstIndex, new Waypoint(first.location(), first.height(), gap));
    }
  }

  /**
   * Returns a route that keeps the intervals between {@code times}. Only --start moves them.
   *
   * @param times one for each waypoint, or none that is present
   * @param period the take-off if there are no timestamps, and the latest landing
   */
  static Feature.Route createRoute(
      String name,
      List<Waypoint> waypoints,
      List<TextField> times,
      TimeSource source,
      Period period,
      ImportContext context) {
    ImportOptions options = context.options();
    NavigableMap<Integer, Instant> timeByIndex = readTimes(name, waypoints, times, source, context);
    if (timeByIndex.isEmpty()) {
      return new Feature.Route(
          name, SpeedProfile.delayLine(waypoints, options), period.start(), period.end());
    }
    Instant end = period.end();
    if (options.end() == null && end != null && !end.isAfter(timeByIndex.lastEntry().getValue())) {
      end = null;
    }
    return new Feature.Route(
        name,
        SpeedProfile.delayLine(addDurations(waypoints, timeByIndex), options),
        options.start() != null ? options.start() : timeByIndex.get(0),
        end,
        new Feature.Timing(options.start() == null, false, waypoints.size()));
  }

  /** Returns the timestamps by waypoint index, or none if they cannot be those of a flight. */
  private static NavigableMap<Integer, Instant> readTimes(
      String name,
      List<Waypoint> waypoints,
      List<TextField> times,
      TimeSource source,
      ImportContext context) {
    NavigableMap<Integer, Instant> timeByIndex = new TreeMap<>();
    if (times.stream().noneMatch(TextField::isPresent)) {
      return timeByIndex;
    }
    if (times.size() != waypoints.size()) {
      throw RequestException.createInvalid(
          "\"%.128s\" has %d points and %d timestamps, expected one for each point",
          name, waypoints.size(), times.size());
    }
    boolean isOrdered = true;
    for (int index = 0; index < times.size(); index++) {
      Instant time = times.get(index).readOptionalTime();
      if (time != null) {
        isOrdered &= timeByIndex.isEmpty() || !time.isBefore(timeByIndex.lastEntry().getValue());
        if (!isOrdered && source == TimeSource.RECORDING) {
          throw times.get(index).createError("a time at or after that of the previous point");
        }
        timeByIndex.put(index, time);
      }
    }
    double seconds =
        measureSeconds(timeByIndex.firstEntry().getValue(), timeByIndex.lastEntry().getValue());
    double meters = measureMeters(waypoints, timeByIndex.firstKey(), timeByIndex.lastKey());
    if (!isOrdered || meters >= source.maxMeanSpeed * seconds) {
      context.addWarning(
          "the timestamps of \"%.128s\" are ignored: no drone can follow them".formatted(name));
      timeByIndex.clear();
    } else if (source == TimeSource.PLANNER && context.options().speedMetersPerSecond() == null) {
      // Without --start, times of creation lie in the past, and the cluster refuses the plan.
      if (context.options().start() != null && context.options().end() == null) {
        throw RequestException.createInvalid(
            "the timestamps of \"%.128s\" give %.1f m/s, but may be those of its creation; pass --speed-mps or --end",
            name, meters / seconds);
      }
      context.addWarning(
          "the timestamps of \"%.128s\" are taken as flight times, at %.1f m/s; pass --speed-mps if they are not"
              .formatted(name, meters / seconds));
    }
    return timeByIndex;
  }

  /** Divides the time between two timestamps among the legs between them, by their lengths. */
  private static List<Waypoint> addDurations(
      List<Waypoint> waypoints, NavigableMap<Integer, Instant> timeByIndex) {
    List<Waypoint> timedWaypoints = new ArrayList<>(waypoints);
    Map.Entry<Integer, Instant> previous = timeByIndex.firstEntry();
    for (Map.Entry<Integer, Instant> next : timeByIndex.entrySet()) {
      double seconds = measureSeconds(previous.getValue(), next.getValue());
      double meters = measureMeters(waypoints, previous.getKey(), next.getKey());
      for (int index = previous.getKey() + 1; index <= next.getKey(); index++) {
        double share =
            meters == 0
                ? 1.0 / (next.getKey() - previous.getKey())
                : measureMeters(waypoints, index - 1, index) / meters;
        Waypoint waypoint = waypoints.get(index);
        Waypoint.Leg leg =
            new Waypoint.Leg(
                null, share * seconds, waypoint.leg().heightTolerance(), waypoint.leg().type());
        timedWaypoints.set(index, new Waypoint(waypoint.location(), waypoint.height(), leg));
      }
      previous = next;
    }
    return timedWaypoints;
  }

  private static double measureSeconds(Instant first, Instant last) {
    return Windows.convertToSeconds(last) - Windows.convertToSeconds(first);
  }

  static double measureMeters(List<Waypoint> waypoints, int firstIndex, int lastIndex) {
    return IntStream.range(firstIndex, lastIndex)
        .mapToDouble(index ->
            Shape.measureMeters(
                waypoints.get(index).location(), waypoints.get(index + 1).location()))
        .sum();
  }
}
