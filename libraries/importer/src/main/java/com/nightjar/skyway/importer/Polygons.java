package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.locationtech.jts.algorithm.LineIntersector;
import org.locationtech.jts.algorithm.RobustLineIntersector;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Dimension;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.IntersectionMatrix;
import org.locationtech.jts.geom.LinearRing;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.Polygon;
import org.locationtech.jts.index.quadtree.Quadtree;
import org.locationtech.jts.noding.MCIndexNoder;
import org.locationtech.jts.noding.SegmentIntersector;
import org.locationtech.jts.noding.SegmentString;
import org.locationtech.jts.noding.SegmentStringUtil;
import org.locationtech.jts.operation.overlayng.OverlayNG;
import org.locationtech.jts.operation.overlayng.OverlayNGRobust;
import org.locationtech.jts.operation.polygonize.Polygonizer;
import org.locationtech.jts.operation.relateng.RelateNG;

/** Converts rings of vertices to shapes, and repairs invalid ones. */
final class Polygons {
  private static final int MAX_VERTEX_COUNT = 100_000;

  /** Bounds the cost of a repair, as crossings can be quadratic in the vertex count. */
  private static final int MAX_CROSSING_COUNT = 1000;

  /** An edge that is farther than this from its great circle gets a polygon instead of a margin. */
  private static final double MAX_MARGIN_METERS = 5;

  /** A DE-9IM pattern. */
  private static final String INTERIORS_INTERSECT = "T********";

  private Polygons() {}

  /**
   * Returns the polygon whose outline is the first ring and whose holes are the others. Rings may
   * be open or closed, and of either winding. A ring that is no hole is a further area.
   */
  static Shape createPolygon(String fieldName, List<List<LatLng>> rings, ImportContext context) {
    long vertexCount = rings.stream().mapToLong(List::size).sum();
    if (rings.isEmpty() || vertexCount > MAX_VERTEX_COUNT) {
      throw RequestException.createInvalid(
          "%s has %d vertices, expected 3 to %d", fieldName, vertexCount, MAX_VERTEX_COUNT);
    }
    LinearRing[] closedRings =
        rings.stream().map(ring -> createRing(fieldName, ring)).toArray(LinearRing[]::new);
    Polygon polygon =
        Shape.FACTORY.createPolygon(
            closedRings[0], Arrays.copyOfRange(closedRings, 1, closedRings.length));
    if (polygon.getBoundary().getEnvelopeInternal().getWidth() > 180) {
      throw RequestException.createInvalid(
          "%s spans more than 180 degrees of longitude; split a polygon at the antimeridian",
          fieldName);
    }
    List<Geometry> components = new ArrayList<>();
    if (polygon.isValid()) {
      components.add(polygon);
    } else {
      components.addAll(repairPolygon(fieldName, polygon));
      // The repair drops spikes and rings without area.
      components.addAll(List.of(closedRings));
      context.addWarning(
          fieldName
              + " is not a valid polygon; its rings and the areas that they enclose are used, except holes inside its outline");
    }
    double marginMeters = addGreatCircles(fieldName, closedRings, components);
    return new Shape(
        Shape.FACTORY.createGeometryCollection(components.toArray(Geometry[]::new)), marginMeters);
  }

  private static List<Geometry> repairPolygon(String fieldName, Polygon polygon) {
    new MCIndexNoder(new CrossingLimit(fieldName))
        .computeNodes(SegmentStringUtil.extractSegmentStrings(polygon));
    Geometry outline =
        KeyholeRings.findPolygon(polygon.getExteriorRing()) instanceof Polygon withHoles
            ? withHoles
            : fillRing(polygon.getExteriorRing());
    RelateNG outlineRelation = RelateNG.prepare(outline);
    List<Geometry> areas = new ArrayList<>();
    List<Geometry> holes = new ArrayList<>();
    Quadtree holeIndex = new Quadtree();
    List<Geometry> simpleRings = new ArrayList<>();
    for (int index = 0; index < polygon.getNumInteriorRing(); index++) {
      LinearRing ring = polygon.getInteriorRingN(index);
      (ring.isSimple() ? simpleRings : areas).add(fillRing(ring));
    }
    // An island must follow the hole that contains it.
    simpleRings.sort(Comparator.comparingDouble(Geometry::getArea).reversed());
    for (Geometry ring : simpleRings) {
      List<?> nearbyHoles = holeIndex.query(ring.getEnvelopeInternal());
      if (isInsideOutline(outlineRelation.evaluate(ring))
          && nearbyHoles.stream()
              .noneMatch(hole -> RelateNG.relate(ring, (Geometry) hole, INTERIORS_INTERSECT))) {
        holes.add(ring);
        holeIndex.insert(ring.getEnvelopeInternal(), ring);
      } else {
        areas.add(ring);
      }
    }
    areas.add(
        holes.isEmpty()
            ? outline
            : OverlayNGRobust.overlay(outline, OverlayNGRobust.union(holes), OverlayNG.DIFFERENCE));
    return areas.stream()
        .flatMap(area -> IntStream.range(0, area.getNumGeometries()).mapToObj(area::getGeometryN))
        .filter(component -> !component.isEmpty())
        .toList();
  }

  /** Returns every area that {@code ring} encloses, whatever its winding number. */
  private static Geometry fillRing(LinearRing ring) {
    Polygonizer polygonizer = new Polygonizer();
    polygonizer.add(OverlayNGRobust.union(ring));
    return OverlayNGRobust.union(polygonizer.getGeometry());
  }

  /** A ring that shares an edge with the outline may be another version of it. */
  private static boolean isInsideOutline(IntersectionMatrix relation) {
    return relation.isCovers() && relation.get(Location.BOUNDARY, Location.BOUNDARY) < Dimension.L;
  }

  /** Adds the area between each long edge and its great circle, and returns the remaining error. */
  private static double addGreatCircles(
      String fieldName, LinearRing[] rings, List<Geometry> components) {
    double marginMeters = 0;
    int addedVertexCount = 0;
    for (LinearRing ring : rings) {
      for (int index = 1; index < ring.getNumPoints(); index++) {
        List<Coordinate> arc = new ArrayList<>(List.of(ring.getCoordinateN(index - 1)));
        marginMeters = Math.max(marginMeters, extendArc(arc, ring.getCoordinateN(index)));
        addedVertexCount += arc.size() - 2;
        if (addedVertexCount > MAX_VERTEX_COUNT) {
          throw RequestException.createLimitExceeded(
              "the edges of %s need more than the limit of %d vertices; check the coordinates",
              fieldName, MAX_VERTEX_COUNT);
        }
        if (arc.size() > 2) {
          arc.add(arc.getFirst());
          components.add(
              Shape.FACTORY.createPolygon(
                  arc.stream().map(Coordinate::copy).toArray(Coordinate[]::new)));
        }
      }
    }
    return marginMeters;
  }

  /** Bisects the great circle to {@code target}, and returns the largest error of its chords. */
  private static double extendArc(List<Coordinate> arc, Coordinate target) {
    Coordinate origin = arc.getLast();
    double errorMeters = Shape.getCurvatureMeters(origin, target);
    if (errorMeters <= MAX_MARGIN_METERS) {
      arc.add(target);
      return errorMeters;
    }
    double longitudeRadians = Math.toRadians(target.x - origin.x);
    double targetCosine = Math.cos(Math.toRadians(target.y));
    double sumX = Math.cos(Math.toRadians(origin.y)) + targetCosine * Math.cos(longitudeRadians);
    double sumY = targetCosine * Math.sin(longitudeRadians);
    double sumZ = Math.sin(Math.toRadians(origin.y)) + Math.sin(Math.toRadians(target.y));
    Coordinate midpoint =
        new Coordinate(
            origin.x + Math.toDegrees(Math.atan2(sumY, sumX)),
            Math.toDegrees(Math.atan2(sumZ, Math.hypot(sumX, sumY))));
    ImportOptions.requireRange(
        "the latitude of a polygon's edge", midpoint.y, -Shape.MAX_LATITUDE, Shape.MAX_LATITUDE);
    return Math.max(extendArc(arc, midpoint), extendArc(arc, target));
  }

  private static LinearRing createRing(String fieldName, List<LatLng> vertices) {
    if (vertices.size() < 3) {
      throw RequestException.createInvalid(
          "%s has a ring of %d vertices, expected at least 3", fieldName, vertices.size());
    }
    return Shape.FACTORY.createLinearRing(
        Stream.concat(vertices.stream(), Stream.of(vertices.getFirst()))
            .map(vertex -> new Coordinate(vertex.lng, vertex.lat))
            .toArray(Coordinate[]::new));
  }

  /** Raises {@link RequestException} at the first crossing above the limit. */
  private static final class CrossingLimit implements SegmentIntersector {
    private final String fieldName;
    private final LineIntersector intersector = new RobustLineIntersector();
    private int crossingCount;

    CrossingLimit(String fieldName) {
      this.fieldName = fieldName;
    }

    @Override
    public void processIntersections(
        SegmentString first, int firstIndex, SegmentString second, int secondIndex) {
      intersector.computeIntersection(
          first.getCoordinate(firstIndex),
          first.getCoordinate(firstIndex + 1),
          second.getCoordinate(secondIndex),
          second.getCoordinate(secondIndex + 1));
      if (intersector.isInteriorIntersection() && ++crossingCount > MAX_CROSSING_COUNT) {
        throw RequestException.createInvalid(
            "%s crosses itself more than %d times; check the order of its vertices",
            fieldName, MAX_CROSSING_COUNT);
      }
    }

    @Override
    public boolean isDone() {
      return false;
    }
  }
}
