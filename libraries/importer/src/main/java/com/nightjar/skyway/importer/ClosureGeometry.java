package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.List;
import java.util.stream.IntStream;

/** Interprets the lines and points of a file that has closures, so that none is left out. */
final class ClosureGeometry {
  /** A point without a radius. It is a label if an area or a flight covers it. */
  record Marker(String name, LatLng location) {}

  static final String LINES_AS_FLIGHTS_WARNING =
      "closed lines are read as flights; omit --altitude-m and --speed-mps if they are closures";

  /** The share of its length by which an outline that is drawn by hand may miss its start. */
  private static final double MAX_GAP_RATIO = 0.1;

  private ClosureGeometry() {}

  /** Returns whether the options apply only to routes, so that the file's lines are flights. */
  static boolean hasRouteOptions(ImportOptions options) {
    return options.altitudeMeters() != null || options.speedMetersPerSecond() != null;
  }

  /**
   * Returns whether {@code lines} are outlines of areas and not a flight. Raises {@link
   * RequestException} if they can be either, or if an outline is required and they are open.
   */
  static boolean areOutlines(
      String path, List<List<LatLng>> lines, boolean hasHeights, ImportContext context) {
    if (context.isFootprintOnly()) {
      requireClosedLines(path, lines);
      return true;
    }
    if (!lines.stream().allMatch(ClosureGeometry::isClosed)) {
      if (context.options().polygonRole() == AreaRole.CLOSURE
          && !hasRouteOptions(context.options())) {
        throw RequestException.createInvalid(
            "%s has an open line; close it if it is an area, or pass --speed-mps if it is a flight",
            path);
      }
      return false;
    }
    if (hasRouteOptions(context.options())) {
      context.addWarning(LINES_AS_FLIGHTS_WARNING);
      return false;
    }
    if (hasHeights) {
      throw RequestException.createInvalid(
          "%s has a closed line with heights; draw a polygon if it is an area, or pass --speed-mps if it is a flight",
          path);
    }
    context.addWarning(
        "closed lines are read as closures; pass --altitude-m or --speed-mps if they are flights");
    return true;
  }

  static void requireClosedLines(String path, List<List<LatLng>> lines) {
    if (!lines.stream().allMatch(ClosureGeometry::isClosed)) {
      throw RequestException.createInvalid(
          "%s has a line that does not return to its start, expected an area; draw a polygon, or remove the line",
          path);
    }
  }

  /** Records each of {@code points} that is not the label of one of its feature's volumes. */
  static void addMarkers(
      String name, List<LatLng> points, List<Volume> volumes, ImportContext context) {
    for (LatLng point : points) {
      if (volumes.stream().noneMatch(volume -> volume.shape().containsLocation(point))) {
        context.markers().add(new Marker(name, point));
      }
    }
  }

  static boolean isClosed(List<LatLng> line) {
    double lengthMeters =
        IntStream.range(1, line.size())
            .mapToDouble(index -> Shape.measureMeters(line.get(index - 1), line.get(index)))
            .sum();
    return line.size() > 3
        && Shape.measureMeters(line.getFirst(), line.getLast()) <= MAX_GAP_RATIO * lengthMeters;
  }
}
