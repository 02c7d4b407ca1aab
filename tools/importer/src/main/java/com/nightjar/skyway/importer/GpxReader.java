package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Reads each route and track of a GPX file as a flight. */
final class GpxReader {
  private static final String DESCRIPTIVE_NAMES =
      "name cmt desc src link url urlname type extensions ";
  private static final AllowList ROOT_CHILDREN =
      AllowList.parseNames(
          DESCRIPTIVE_NAMES + "metadata author email time keywords bounds wpt rte trk");
  private static final AllowList ROUTE_CHILDREN =
      AllowList.parseNames(DESCRIPTIVE_NAMES + "number rtept");
  private static final AllowList TRACK_CHILDREN =
      AllowList.parseNames(DESCRIPTIVE_NAMES + "number trkseg");
  private static final AllowList SEGMENT_CHILDREN = AllowList.parseNames("trkpt extensions");
  private static final AllowList POINT_CHILDREN =
      AllowList.parseNames(
          DESCRIPTIVE_NAMES
              + "ele time course speed magvar geoidheight sym fix sat hdop vdop pdop ageofdgpsdata dgpsid");

  private final ImportContext context;

  GpxReader(ImportContext context) {
    this.context = context;
  }

  List<Feature> readFeatures(XmlElement root) {
    root.requireKnownChildren(ROOT_CHILDREN);
    List<Feature> features = new ArrayList<>();
    for (XmlElement child : root.listChildren()) {
      switch (child.getName()) {
        case "rte" -> {
          child.requireKnownChildren(ROUTE_CHILDREN);
          features.add(readRoute(child, child.listChildren("rtept")));
        }
        case "trk" -> {
          child.requireKnownChildren(TRACK_CHILDREN);
          List<XmlElement> segments = child.listChildren("trkseg");
          segments.forEach(segment -> segment.requireKnownChildren(SEGMENT_CHILDREN));
          features.add(
              readRoute(
                  child,
                  segments.stream()
                      .flatMap(segment -> segment.listChildren("trkpt").stream())
                      .toList()));
        }
        case "wpt" -> context.addWarning("wpt elements are skipped: they have no order");
        default -> {}
      }
    }
    return features;
  }

  private Feature readRoute(XmlElement route, List<XmlElement> points) {
    if (context.isFootprintOnly()) {
      List<List<LatLng>> rings = List.of(points.stream().map(GpxReader::readLocation).toList());
      ClosureGeometry.requireClosedLines(route.path(), rings);
      Volume volume =
          new Volume(
              Polygons.createPolygon(route.path(), rings, context),
              null,
              null,
              List.of(Period.PERMANENT));
      return new Feature.Area(route.readName("area"), AreaRole.CLOSURE, List.of(volume), "");
    }
    ImportOptions options = context.options();
    points.forEach(point -> point.requireKnownChildren(POINT_CHILDREN));
    List<TextField> times = points.stream().map(point -> point.getField("time")).toList();
    Set<FreeFormAttributes.Quantity> quantities = FreeFormAttributes.listRouteQuantities(options);
    if (times.stream().anyMatch(TextField::isPresent)) {
      quantities.addAll(
          List.of(FreeFormAttributes.Quantity.TIME, FreeFormAttributes.Quantity.SPEED));
    }
    FreeFormAttributes.checkRouteNames(
        route.path(),
        route
            .streamDescendants()
            .filter(element -> element.getName().equals("extensions"))
            .flatMap(XmlElement::streamDescendants)
            .map(XmlElement::getName)
            .distinct()
            .toList(),
        quantities,
        context);
    boolean hasHeights = hasFlightHeights(points);
    List<Waypoint> waypoints =
        points.stream()
            .map(point ->
                new Waypoint(
                    readLocation(point),
                    hasHeights
                        ? new Height(point.getField("ele").readNumber(), Height.Reference.SEA_LEVEL)
                        : null))
            .toList();
    return Tracks.createRoute(
        route.readName("route"),
        waypoints,
        times,
        new Period(options.start(), options.end(), List.of()));
  }

  private static LatLng readLocation(XmlElement point) {
    return Shape.createLocation(
        point.path(),
        point.getAttribute("lat").readNumber(),
        point.getAttribute("lon").readNumber());
  }

  /** Recorders write the aircraft's elevation and planners the terrain's, so the options decide. */
  private boolean hasFlightHeights(List<XmlElement> points) {
    if (points.stream().allMatch(point -> point.getField("ele").readNumber(0) == 0)) {
      return false;
    }
    boolean hasAltitude = context.options().altitudeMeters() != null;
    if (hasAltitude == (context.options().groundElevationMeters() != null)) {
      throw RequestException.createInvalid(
          "ele is ambiguous; pass only --ground-elevation-m if it is the aircraft's elevation, or only --altitude-m if it is the terrain's");
    }
    if (hasAltitude) {
      context.addWarning(
          "ele is taken as the terrain's elevation, and --altitude-m as the height above it");
    }
    return !hasAltitude;
  }
}
