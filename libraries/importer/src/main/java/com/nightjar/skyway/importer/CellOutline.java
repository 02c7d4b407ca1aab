package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Cells;
import com.uber.h3core.util.LatLng;
import java.util.List;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;

/** What H3 knows about a cell. It is cached, because flights repeat cells, and is thread-safe. */
final class CellOutline {
  private static final int CACHE_INDEX_BITS = 15;
  private static final AtomicReferenceArray<@Nullable CellOutline> RECENT_OUTLINES =
      new AtomicReferenceArray<>(1 << CACHE_INDEX_BITS);

  private final long cell;

  /** The longitude and latitude of each vertex. */
  private final double[] degrees;

  private final double curvatureMeters;
  private volatile long @Nullable [] disk;

  private CellOutline(long cell) {
    this.cell = cell;
    List<LatLng> boundary = Cells.H3.cellToBoundary(cell);
    degrees = new double[2 * boundary.size()];
    for (int index = 0; index < boundary.size(); index++) {
      degrees[2 * index] = boundary.get(index).lng;
      degrees[2 * index + 1] = boundary.get(index).lat;
    }
    curvatureMeters = measureCurvatureMeters(createRing(degrees[0]));
  }

  static CellOutline getOutline(long cell) {
    int index = (int) ((cell * 0x9e37_79b9_7f4a_7c15L) >>> (Long.SIZE - CACHE_INDEX_BITS));
    CellOutline outline = RECENT_OUTLINES.get(index);
    if (outline == null || outline.cell != cell) {
      outline = new CellOutline(cell);
      RECENT_OUTLINES.set(index, outline);
    }
    return outline;
  }

  /** Returns the cell and its neighbors. The caller must not modify them. */
  long[] listDisk() {
    long[] cells = disk;
    if (cells == null) {
      cells = Cells.H3.gridDisk(cell, 1).stream().mapToLong(Long::longValue).toArray();
      disk = cells;
    }
    return cells;
  }

  /** Returns the margin of {@link #createShape}, apart from rounding. */
  double getCurvatureMeters() {
    return curvatureMeters;
  }

  /** Returns the closed ring in degrees, within 180 degrees of {@code referenceLongitude}. */
  Coordinate[] createRing(double referenceLongitude) {
    Coordinate[] ring = new Coordinate[degrees.length / 2 + 1];
    double longitude = referenceLongitude;
    for (int index = 0; index < ring.length - 1; index++) {
      longitude = Shape.unwrapLongitude(degrees[2 * index], longitude);
      ring[index] = new Coordinate(longitude, degrees[2 * index + 1]);
    }
    ring[ring.length - 1] = ring[0].copy();
    return ring;
  }

  Shape createShape(double referenceLongitude) {
    Coordinate[] ring = createRing(referenceLongitude);
    return new Shape(Shape.FACTORY.createPolygon(ring), measureCurvatureMeters(ring));
  }

  private static double measureCurvatureMeters(Coordinate[] ring) {
    double meters = 0;
    for (int index = 1; index < ring.length; index++) {
      meters = Math.max(meters, Shape.getCurvatureMeters(ring[index - 1], ring[index]));
    }
    return meters;
  }
}
