package com.nightjar.skyway.importer;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.algorithm.Area;
import org.locationtech.jts.algorithm.Orientation;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Polygon;

/** Reads a ring that reaches its holes by cut lines, as formats without inner rings write them. */
final class KeyholeRings {
  /** A loop with more of the outline's area may be a second version of that outline. */
  private static final double MAX_HOLE_AREA_RATIO = 0.8;

  private KeyholeRings() {}

  /** Returns the polygon with holes that {@code ring} encodes, or null if it is no such ring. */
  static @Nullable Polygon findPolygon(LinearRing ring) {
    List<LinearRing> holes = listLoops(ring);
    if (holes.size() < 2) {
      return null;
    }
    holes.sort(Comparator.comparingDouble(KeyholeRings::getArea));
    LinearRing outline = holes.removeLast();
    boolean isCounterclockwise = Orientation.isCCW(outline.getCoordinateSequence());
    Polygon polygon = Shape.FACTORY.createPolygon(outline, holes.toArray(LinearRing[]::new));
    return getArea(holes.getLast()) <= MAX_HOLE_AREA_RATIO * getArea(outline)
            && holes.stream()
                .noneMatch(
                    hole -> Orientation.isCCW(hole.getCoordinateSequence()) == isCounterclockwise)
            && polygon.isValid()
            && polygon.getBoundary().isSimple()
        ? polygon
        : null;
  }

  /** Splits {@code ring} at its repeated vertices, and omits the edges that it retraces. */
  private static List<LinearRing> listLoops(LinearRing ring) {
    List<LinearRing> loops = new ArrayList<>();
    List<Coordinate> path = new ArrayList<>();
    Map<Coordinate, Integer> indexByVertex = new HashMap<>();
    for (Coordinate vertex : ring.getCoordinates()) {
      if (indexByVertex.get(vertex) instanceof Integer startIndex) {
        List<Coordinate> loop = path.subList(startIndex, path.size());
        loop.add(vertex);
        if (loop.size() > 3) {
          loops.add(Shape.FACTORY.createLinearRing(loop.toArray(Coordinate[]::new)));
        }
        loop.forEach(indexByVertex::remove);
        loop.clear();
      }
      indexByVertex.put(vertex, path.size());
      path.add(vertex);
    }
    return loops;
  }

  private static double getArea(LinearRing ring) {
    return Area.ofRing(ring.getCoordinateSequence());
  }
}
