package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.LengthUnit;
import com.uber.h3core.util.LatLng;
import org.locationtech.jts.algorithm.Angle;
import org.locationtech.jts.geom.Coordinate;
import org.locationtech.jts.geom.Geometry;
import org.locationtech.jts.geom.GeometryFactory;

/**
 * All points within {@code marginMeters} of a geometry whose x is longitude and whose y is
 * latitude.
 */
record Shape(Geometry geometry, double marginMeters) {
  static final GeometryFactory FACTORY = new GeometryFactory();
  static final double MAX_LATITUDE = 85;
  static final double EARTH_RADIUS_METERS = 6_371_000;

  /** The longest degree of latitude on the WGS84 ellipsoid. */
  private static final double MAX_METERS_PER_DEGREE = 111_700;

  static final double MAX_RADIUS_METERS = 500_000;

  /** Returns a location, or raises {@link RequestException} that names {@code fieldName}. */
  static LatLng createLocation(String fieldName, double latitude, double longitude) {
    ImportOptions.requireRange(
        "the latitude of " + fieldName, latitude, -MAX_LATITUDE, MAX_LATITUDE);
    ImportOptions.requireRange("the longitude of " + fieldName, longitude, -180, 180);
    return new LatLng(latitude, longitude);
  }

  static Shape createCircle(LatLng center, double radiusMeters) {
    ImportOptions.requireRange("the radius in metres", radiusMeters, 0, MAX_RADIUS_METERS);
    return new Shape(FACTORY.createPoint(new Coordinate(center.lng, center.lat)), radiusMeters);
  }

  /** The longitudes may lie outside -180 to 180, so that a segment can cross the antimeridian. */
  static Shape createSegment(Coordinate first, Coordinate second, double marginMeters) {
    return new Shape(
        first.equals2D(second)
            ? FACTORY.createPoint(first)
            : FACTORY.createLineString(new Coordinate[] {first, second}),
        marginMeters);
  }

  /**
   * Bounds the distance between the great circle through two points and the line that is straight
   * in longitude and latitude. Formats differ in which of them an edge means, so a cover includes
   * both. The line's geodesic curvature at bearing b is sin b (1 + cos^2 b) tan(latitude) / R,
   * whose factor in b is at most 1.09 and at most 2 sin b, and a chord of length L deviates from
   * its arc by curvature * L^2 / 8.
   */
  static double getCurvatureMeters(Coordinate first, Coordinate second) {
    double highestLatitude = Math.max(Math.abs(first.y), Math.abs(second.y));
    double lowestLatitude =
        first.y * second.y < 0 ? 0 : Math.min(Math.abs(first.y), Math.abs(second.y));
    double eastMeters =
        MAX_METERS_PER_DEGREE
            * Math.abs(first.x - second.x)
            * Math.cos(Math.toRadians(lowestLatitude));
    double lengthMeters = Math.hypot(MAX_METERS_PER_DEGREE * (first.y - second.y), eastMeters);
    return Math.min(1.1 * lengthMeters, 2.1 * eastMeters)
        * lengthMeters
        * Math.tan(Math.toRadians(highestLatitude))
        / (8 * EARTH_RADIUS_METERS);
  }

  /** Returns whether this circle, or this polygon without its margin, contains {@code location}. */
  boolean containsLocation(LatLng location) {
    Coordinate origin = geometry.getCoordinate();
    return geometry.getDimension() == 0
        ? measureMeters(new LatLng(origin.y, origin.x), location) <= marginMeters
        : geometry.intersects(createCircle(location, 0).geometry());
  }

  /** Returns the longitude of the same meridian that is nearest to {@code referenceLongitude}. */
  static double unwrapLongitude(double longitude, double referenceLongitude) {
    double difference = longitude - referenceLongitude;
    // The remainder is slow, and equals a small difference.
    return referenceLongitude
        + (Math.abs(difference) < 180 ? difference : Math.IEEEremainder(difference, 360));
  }

  static double measureMeters(LatLng first, LatLng second) {
    return Cells.H3.greatCircleDistance(first, second, LengthUnit.m);
  }

  /** Returns the change of heading at {@code corner}, from 0 to pi. */
  static double measureTurnRadians(LatLng previous, LatLng corner, LatLng next) {
    return Math.PI
        - Angle.angleBetween(
            projectLocation(previous, corner), new Coordinate(0, 0), projectLocation(next, corner));
  }

  private static Coordinate projectLocation(LatLng location, LatLng origin) {
    return new Coordinate(
        Math.IEEEremainder(location.lng - origin.lng, 360) * Math.cos(Math.toRadians(origin.lat)),
        location.lat - origin.lat);
  }
}
