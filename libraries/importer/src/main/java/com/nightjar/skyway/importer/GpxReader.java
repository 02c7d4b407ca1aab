package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Reads each route and track of a GPX file as a flight, or as the outline of an area. */
final class GpxReader {
  private static final String DESCRIPTIVE_NAMES =
      "name cmt desc src link url urlname type extensions ";
  private static final AllowList ROOT_CHILDREN =
      AllowList.parseNames(
          DESCRIPTIVE_NAMES + "metadata author email time keywords bounds wpt rte trk");

  /** GPX 1.0 has no {@code extensions}, so its writers add the line's {@code color} here. */
  private static final String LINE_NAMES = DESCRIPTIVE_NAMES + "number color ";

  private static final AllowList ROUTE_CHILDREN = AllowList.parseNames(LINE_NAMES + "rtept");
  private static final AllowList TRACK_CHILDREN = AllowList.parseNames(LINE_NAMES + "trkseg");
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
          readFeature(child, List.of(child.listChildren("rtept"))).ifPresent(features::add);
        }
        case "trk" -> {
          child.requireKnownChildren(TRACK_CHILDREN);
          List<XmlElement> segments = child.listChildren("trkseg");
          segments.forEach(segment -> segment.requireKnownChildren(SEGMENT_CHILDREN));
          readFeature(
                  child, segments.stream().map(segment -> segment.listChildren("trkpt")).toList())
              .ifPresent(features::add);
        }
        case "wpt" -> readMarker(child);
        default -> {}
      }
    }
    return features;
  }

  private boolean hasClosures() {
    return context.options().polygonRole() == AreaRole.CLOSURE
        && !ClosureGeometry.hasRouteOptions(context.options());
  }

  private void readMarker(XmlElement point) {
    if (!context.isFootprintOnly() && !hasClosures()) {
      context.addWarning("wpt elements are skipped: they have no order");
      return;
    }
    String name = point.readName("point");
    context.readFeature(
        name,
        PlanLabels.createLabel(name, ""),
        true,
        () -> {
          FreeFormAttributes.checkPointNames(point.path(), listExtensionNames(point), context);
          ClosureGeometry.addMarkers(name, List.of(readLocation(point)), List.of(), context);
        });
  }

  private static List<String> listExtensionNames(XmlElement owner) {
    return owner
        .streamDescendants()
        .filter(element -> element.getName().equals("extensions"))
        .flatMap(XmlElement::streamDescendants)
        .filter(element -> !isStyle(element))
        .map(XmlElement::getName)
        .distinct()
        .toList();
  }

  private Optional<Feature> readFeature(XmlElement route, List<List<XmlElement>> segments) {
    List<XmlElement> points = segments.stream().flatMap(List::stream).toList();
    if (points.isEmpty()) {
      context.addWarning(route.path() + " is skipped: it has no points");
      return Optional.empty();
    }
    if (context.isFootprintOnly()) {
      return Optional.of(readArea(route, segments));
    }
    if (hasClosures()) {
      return context
          .readArea(
              route.readName("area"),
              PlanLabels.createLabel(route.readName("area"), ""),
              AreaRole.CLOSURE,
              () -> readArea(route, segments).volumes())
          .map(Feature.class::cast);
    }
    if (context.options().polygonRole() == AreaRole.CLOSURE) {
      context.addWarning(ClosureGeometry.LINES_AS_FLIGHTS_WARNING);
    }
    return Optional.of(readRoute(route, segments, points));
  }

  /** Each closed segment or chain of segments is an outline, and the others form one together. */
  private Feature.Area readArea(XmlElement route, List<List<XmlElement>> segments) {
    List<List<LatLng>> segmentLines =
        segments.stream()
            .map(segment -> segment.stream().map(GpxReader::readLocation).toList())
            .toList();
    List<List<LatLng>> rings =
        new ArrayList<>(segmentLines.stream().filter(ClosureGeometry::isClosed).toList());
    List<LatLng> joinedLine = new ArrayList<>();
    for (List<LatLng> line : joinContinuedSegments(segmentLines)) {
      if (ClosureGeometry.isClosed(line)) {
        rings.add(line);
      } else {
        joinedLine.addAll(line);
      }
    }
    if (!joinedLine.isEmpty()) {
      rings.add(joinedLine);
    }
    ClosureGeometry.requireClosedLines(route.path(), rings);
    List<Volume> volumes =
        rings.stream()
            .distinct()
            .map(ring -> Polygons.createPolygon(route.path(), List.of(ring), context))
            .map(shape -> new Volume(shape, null, null, List.of(Period.PERMANENT)))
            .toList();
    return new Feature.Area(route.readName("area"), AreaRole.CLOSURE, volumes, "");
  }

  /**
   * A segment continues a line if it starts nearer to that line's end than the line itself does.
   */
  private static List<List<LatLng>> joinContinuedSegments(List<List<LatLng>> segments) {
    List<List<LatLng>> lines = new ArrayList<>();
    for (List<LatLng> points : segments) {
      if (points.isEmpty()) {
        continue;
      }
      if (lines.isEmpty()
          || Shape.measureMeters(lines.getLast().getLast(), points.getFirst())
              >= Shape.measureMeters(lines.getLast().getLast(), lines.getLast().getFirst())) {
        lines.add(new ArrayList<>());
      }
      lines.getLast().addAll(points);
    }
    return lines;
  }

  private Feature readRoute(
      XmlElement route, List<List<XmlElement>> segments, List<XmlElement> points) {
    ImportOptions options = context.options();
    points.forEach(point -> point.requireKnownChildren(POINT_CHILDREN));
    List<TextField> times = points.stream().map(point -> point.getField("time")).toList();
    Set<FreeFormAttributes.Quantity> quantities = FreeFormAttributes.listRouteQuantities(options);
    if (times.stream().anyMatch(TextField::isPresent)) {
      quantities.addAll(
          List.of(FreeFormAttributes.Quantity.TIME, FreeFormAttributes.Quantity.SPEED));
    }
    FreeFormAttributes.checkRouteNames(
        route.path(), listExtensionNames(route), quantities, context);
    boolean hasHeights = hasFlightHeights(points);
    List<Waypoint> waypoints = new ArrayList<>();
    for (List<XmlElement> segment : segments) {
      Tracks.appendSegment(
          waypoints, segment.stream().map(point -> readWaypoint(point, hasHeights)).toList());
    }
    return Tracks.createRoute(
        route.readName("route"),
        waypoints,
        times,
        route.getName().equals("rte") ? Tracks.TimeSource.PLANNER : Tracks.TimeSource.RECORDING,
        new Period(options.start(), options.end(), List.of()),
        context);
  }

  /** The gpx_style extension and OsmAnd both state the width of the drawn line. */
  private static boolean isStyle(XmlElement element) {
    String namespace = String.valueOf(element.element().getNamespaceURI());
    return namespace.contains("/gpx_style/")
        || (namespace.contains("osmand.net") && element.getName().equals("width"));
  }

  private static Waypoint readWaypoint(XmlElement point, boolean hasHeight) {
    return new Waypoint(
        readLocation(point),
        hasHeight
            ? new Height(point.getField("ele").readNumber(), Height.Reference.SEA_LEVEL)
            : null);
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
