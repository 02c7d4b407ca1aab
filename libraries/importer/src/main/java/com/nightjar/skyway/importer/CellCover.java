package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.AreaUnit;
import com.uber.h3core.LengthUnit;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.agrona.collections.LongHashSet;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Envelope;
import org.locationtech.jts.geom.util.AffineTransformation;

/**
 * Finds every cell that a shape may touch, by a breadth-first search from one of its points.
 *
 * <p>Distances are measured in a projection that never overstates them, so an error can only add a
 * cell. One instance limits the distinct cells of all its shapes, and their sum, which bounds the
 * time that a file can take.
 */
final class CellCover {
  static final int MAX_CELL_COUNT = 500_000;

  private static final int MAX_MEAN_OVERLAP = 2;
  private static final int MIN_SUMMED_CELL_LIMIT = 100_000;

  /** The shortest degree of latitude on the WGS84 ellipsoid. */
  private static final double MIN_METERS_PER_DEGREE = 110_570;

  private static final double MAX_PROJECTED_LATITUDE = 89;

  private final int resolution;
  private final double edgeMeters;
  private final int maxCellCount;
  private final long maxSummedCellCount;
  private final Set<Long> coveredCells = new HashSet<>();
  private long summedCellCount;

  CellCover(int resolution, int maxCellCount) {
    this.resolution = resolution;
    this.maxCellCount = maxCellCount;
    maxSummedCellCount = Math.max(MIN_SUMMED_CELL_LIMIT, (long) MAX_MEAN_OVERLAP * maxCellCount);
    edgeMeters = Cells.H3.getHexagonEdgeLengthAvg(resolution, LengthUnit.m);
  }

  double getEdgeMeters() {
    return edgeMeters;
  }

  CellSet coverShape(Shape shape) {
    return CellSet.of(
        IntStream.range(0, shape.geometry().getNumGeometries())
            .mapToObj(
                index -> new Shape(shape.geometry().getGeometryN(index), shape.marginMeters()))
            .flatMap(component -> coverConnectedShape(component).stream())
            .mapToLong(Long::longValue)
            .toArray());
  }

  /** Returns the count of cells that has the area of {@code shape}, without a search. */
  long estimateCellCount(Shape shape) {
    double areaSquareMeters =
        shape.geometry().getArea() * createProjection(shape).getDeterminant()
            + Math.PI * shape.marginMeters() * shape.marginMeters();
    return (long) (areaSquareMeters / Cells.H3.getHexagonAreaAvg(resolution, AreaUnit.m2));
  }

  private static AffineTransformation createProjection(Shape shape) {
    Envelope bounds = shape.geometry().getEnvelopeInternal();
    double highestLatitude = Math.max(Math.abs(bounds.getMinY()), Math.abs(bounds.getMaxY()));
    double latitudeRadians =
        Math.toRadians(
            Math.min(
                MAX_PROJECTED_LATITUDE,
                highestLatitude + shape.marginMeters() / MIN_METERS_PER_DEGREE));
    return AffineTransformation.scaleInstance(
        MIN_METERS_PER_DEGREE * Math.cos(latitudeRadians), MIN_METERS_PER_DEGREE);
  }

  private List<Long> coverConnectedShape(Shape shape) {
    requireBudget(estimateCellCount(shape));
    CellFilter filter = new CellFilter(shape, createProjection(shape));
    Coordinate origin = shape.geometry().getCoordinate();
    long originCell =
        Cells.H3.latLngToCell(origin.y, Shape.unwrapLongitude(origin.x, 0), resolution);
    // The cells that touch a connected shape are connected, so the search finds all of them.
    List<Long> cover = new ArrayList<>(List.of(originCell));
    LongHashSet visitedCells = new LongHashSet(/* proposedCapacity= */ 32);
    visitedCells.add(originCell);
    for (int index = 0; index < cover.size(); index++) {
      requireBudget(cover.size());
      for (long neighbor : CellOutline.getOutline(cover.get(index)).listDisk()) {
        if (visitedCells.add(neighbor) && filter.touchesCell(CellOutline.getOutline(neighbor))) {
          cover.add(neighbor);
        }
      }
    }
    summedCellCount += cover.size();
    coveredCells.addAll(cover);
    if (coveredCells.size() > maxCellCount) {
      throw createLimitError();
    }
    return cover;
  }

  /** Raises {@link RequestException} unless a shape of {@code cellCount} cells can be covered. */
  void requireBudget(long cellCount) {
    if (cellCount > maxCellCount) {
      throw createLimitError();
    }
    requireSummedBudget(cellCount);
  }

  /** Raises {@link RequestException} unless shapes whose cells sum to {@code cellCount} fit. */
  void requireSummedBudget(long cellCount) {
    if (summedCellCount + cellCount > maxSummedCellCount) {
      throw RequestException.createLimitExceeded(
          "the legs and volumes sum to more than the limit of %d (shape, cell) pairs; use fewer points or a smaller margin, or split the input",
          maxSummedCellCount);
    }
  }

  /** Returns whether the cell of {@code location} belongs to any cover so far. */
  boolean hasCoveredLocation(LatLng location) {
    return coveredCells.contains(Cells.H3.latLngToCell(location.lat, location.lng, resolution));
  }

  RequestException createLimitError() {
    return RequestException.createLimitExceeded(
        "the shapes cover more than the limit of %d cells of resolution %d; check the coordinates, or split the input",
        maxCellCount, resolution);
  }
}
