package com.nightjar.skyway.importer;

import org.jspecify.annotations.Nullable;
import org.locationtech.jts.algorithm.Distance;
import org.locationtech.jts.algorithm.PointLocation;
import org.locationtech.jts.algorithm.locate.IndexedPointInAreaLocator;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.Location;
import org.locationtech.jts.geom.prep.PreparedGeometry;
import org.locationtech.jts.geom.prep.PreparedGeometryFactory;
import org.locationtech.jts.geom.util.AffineTransformation;
import org.locationtech.jts.operation.distance.IndexedFacetDistance;

/**
 * Tells which cells lie within the margin of one connected shape. A plan's id depends on the
 * result, so only the clear cases avoid the geometries and indexes of {@link #touchesExactly}.
 */
final class CellFilter {
  /** Covers rounding, and includes both cells when a shape lies on their common edge. */
  private static final double TOLERANCE_METERS = 0.5;

  /** Far above any difference in rounding between the two tests. */
  private static final double UNCLEAR_METERS = 0.001;

  private final Shape shape;
  private final AffineTransformation projection;
  private final Geometry projected;
  private final double referenceLongitude;

  /** The ends of a segment, or a point twice. They are null for any other shape. */
  private final Coordinate @Nullable [] segment;

  private final @Nullable IndexedPointInAreaLocator area;
  private @Nullable PreparedGeometry interior;
  private @Nullable IndexedFacetDistance outline;

  /** {@code projection} converts degrees to metres. */
  CellFilter(Shape shape, AffineTransformation projection) {
    this.shape = shape;
    this.projection = projection;
    projected = projection.transform(shape.geometry());
    referenceLongitude = shape.geometry().getCoordinate().x;
    Coordinate[] points = projected.getCoordinates();
    segment = points.length <= 2 ? new Coordinate[] {points[0], points[points.length - 1]} : null;
    area = projected.getDimension() == 2 ? new IndexedPointInAreaLocator(projected) : null;
  }

  boolean touchesCell(CellOutline cell) {
    Coordinate[] ring = cell.createRing(referenceLongitude);
    Envelope bounds = new Envelope();
    for (Coordinate vertex : ring) {
      bounds.expandToInclude(projection.transform(vertex, vertex));
    }
    double maxMeters = shape.marginMeters() + cell.getCurvatureMeters() + TOLERANCE_METERS;
    if (bounds.distance(projected.getEnvelopeInternal()) > maxMeters + UNCLEAR_METERS) {
      return false;
    }
    if (area != null && area.locate(ring[0]) == Location.INTERIOR) {
      return true;
    }
    if (segment != null) {
      double meters = PointLocation.isInRing(segment[0], ring) ? 0 : Double.POSITIVE_INFINITY;
      for (int index = 1; index < ring.length && meters >= maxMeters - UNCLEAR_METERS; index++) {
        meters =
            Math.min(
                meters,
                Distance.segmentToSegment(segment[0], segment[1], ring[index - 1], ring[index]));
      }
      if (Math.abs(meters - maxMeters) > UNCLEAR_METERS) {
        return meters < maxMeters;
      }
    }
    return touchesExactly(cell);
  }

  boolean touchesExactly(CellOutline cell) {
    if (interior == null || outline == null) {
      interior = PreparedGeometryFactory.prepare(projected);
      outline = new IndexedFacetDistance(projected);
    }
    Shape cellShape = cell.createShape(referenceLongitude);
    Geometry projectedCell = projection.transform(cellShape.geometry());
    return interior.intersects(projectedCell)
        || outline.isWithinDistance(
            projectedCell, shape.marginMeters() + cellShape.marginMeters() + TOLERANCE_METERS);
  }
}
