package com.nightjar.skyway.importer;

import com.uber.h3core.util.LatLng;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the paths of a KML file. Polygons are often annotations, so they are read on request. */
final class KmlReader {
  private static final String FEATURE_NAMES =
      """
      name visibility open author link address AddressDetails phoneNumber Snippet snippet description
      LookAt Camera TimeSpan TimeStamp styleUrl Style StyleMap CascadingStyle Region Metadata
      ExtendedData balloonVisibility Carousel
      """;
  private static final AllowList CONTAINER_CHILDREN =
      AllowList.parseNames(
          FEATURE_NAMES
              + "Document Folder Placemark Schema GroundOverlay ScreenOverlay PhotoOverlay Tour");
  private static final AllowList PLACEMARK_METADATA = AllowList.parseNames(FEATURE_NAMES);
  private static final String GEOMETRY_NAMES = "extrude tessellate drawOrder altitudeMode ";
  private static final AllowList COLLECTION_METADATA =
      AllowList.parseNames(GEOMETRY_NAMES + "interpolate");
  private static final AllowList LINE_CHILDREN =
      AllowList.parseNames(GEOMETRY_NAMES + "altitudeOffset coordinates");
  private static final AllowList TRACK_CHILDREN =
      AllowList.parseNames(GEOMETRY_NAMES + "altitudeOffset when coord angles Model ExtendedData");
  private static final AllowList POLYGON_CHILDREN =
      AllowList.parseNames(GEOMETRY_NAMES + "outerBoundaryIs innerBoundaryIs");
  private static final AllowList DATA_CHILDREN = AllowList.parseNames("Data SchemaData");

  private static final AllowList DATA_ELEMENTS =
      AllowList.parseNames("Data SchemaData SimpleData SimpleArrayData displayName value");

  /** The names in one ExtendedData element that have a value, with that value. */
  private record Attributes(String path, List<Map.Entry<String, String>> entries) {
    List<String> listNames() {
      return entries.stream().map(Map.Entry::getKey).toList();
    }
  }

  /** A geometry, and the altitude mode that it has or inherits. */
  private record Member(XmlElement geometry, TextField altitudeMode) {}

  private final ImportContext context;
  private final List<Feature> features = new ArrayList<>();

  KmlReader(ImportContext context) {
    this.context = context;
  }

  List<Feature> readFeatures(XmlElement root) {
    readContainer(root, null, List.of());
    return features;
  }

  private void readContainer(
      XmlElement container, @Nullable XmlElement inheritedTime, List<Attributes> inheritedData) {
    container.requireKnownChildren(CONTAINER_CHILDREN);
    XmlElement time = findTime(container, inheritedTime);
    List<Attributes> data =
        Stream.concat(inheritedData.stream(), listAttributes(container).stream()).toList();
    for (XmlElement child : container.listChildren()) {
      switch (child.getName()) {
        case "Document", "Folder" -> readContainer(child, time, data);
        case "Placemark" -> {
          boolean isFlight =
              ClosureGeometry.hasRouteOptions(context.options())
                  && (child.hasDescendant("LineString") || child.hasDescendant("Track"));
          context.readFeature(
              child.readName("area"),
              readLabel(child),
              hasClosures() && !isFlight,
              () -> readPlacemark(child, findTime(child, time), data));
        }
        case "GroundOverlay" -> context.addWarning("ground overlays are skipped: they are images");
        default -> {}
      }
    }
  }

  private boolean hasClosures() {
    return context.options().polygonRole() == AreaRole.CLOSURE;
  }

  private void readPlacemark(
      XmlElement placemark, @Nullable XmlElement time, List<Attributes> inheritedData) {
    List<Member> lines = new ArrayList<>();
    List<Member> polygons = new ArrayList<>();
    List<Member> points = new ArrayList<>();
    for (Member member :
        listMembers(placemark, PLACEMARK_METADATA, placemark.getField("altitudeMode"))) {
      switch (member.geometry().getName()) {
        case "LineString", "Track" -> lines.add(member);
        case "Polygon", "LinearRing" -> polygons.add(member);
        case "Point", "Model" -> points.add(member);
        default ->
            PLACEMARK_METADATA.requireName(member.geometry().getName(), member.geometry().path());
      }
    }
    if (!lines.isEmpty() && hasClosures() && areOutlines(placemark, lines)) {
      polygons.addAll(lines);
    } else if (!lines.isEmpty()) {
      checkRouteAttributes(placemark, inheritedData);
      features.add(readRoute(placemark.readName("route"), lines, time));
    }
    if (!points.isEmpty() && !hasClosures()) {
      context.addWarning("points are skipped: they are neither routes nor areas");
    }
    AreaRole role = context.options().polygonRole();
    if (role == null) {
      if (!polygons.isEmpty()) {
        context.addWarning("KML polygons are skipped as annotations; pass --polygons to read them");
      }
      return;
    }
    checkAreaAttributes(inheritedData, FreeFormAttributes.listQuantitiesExceptSize());
    Optional<Feature.Area> area =
        polygons.isEmpty() ? Optional.empty() : readArea(placemark, role, polygons, time);
    area.ifPresent(features::add);
    if (!points.isEmpty()) {
      readMarkers(placemark, points, area.map(Feature.Area::volumes).orElse(List.of()));
    }
  }

  private boolean areOutlines(XmlElement placemark, List<Member> lines) {
    List<List<Waypoint>> vertices =
        lines.stream().map(line -> readPoints(line.geometry(), line.altitudeMode())).toList();
    return ClosureGeometry.areOutlines(
        placemark.path(),
        listLocations(vertices),
        vertices.stream().flatMap(List::stream).anyMatch(vertex -> vertex.height() != null),
        context);
  }

  private void readMarkers(XmlElement placemark, List<Member> points, List<Volume> volumes) {
    if (volumes.isEmpty()) {
      for (Attributes data : listAttributes(placemark)) {
        FreeFormAttributes.checkPointNames(data.path(), data.listNames(), context);
        if (hasClosures()) {
          data.entries()
              .forEach(entry ->
                  FreeFormAttributes.checkPointValue(
                      data.path(), entry.getKey(), entry.getValue(), context));
        }
      }
    }
    if (hasClosures()) {
      ClosureGeometry.addMarkers(
          placemark.readName("point"),
          points.stream().map(point -> readLocation(point.geometry())).toList(),
          volumes,
          context);
    }
  }

  private static LatLng readLocation(XmlElement point) {
    if (point.getName().equals("Model")) {
      XmlElement location = point.getChild("Location");
      return Shape.createLocation(
          location.path(),
          location.getField("latitude").readNumber(),
          location.getField("longitude").readNumber());
    }
    double[] tuple = point.getField("coordinates").readTuple(",");
    return Shape.createLocation(point.path(), tuple[1], tuple[0]);
  }

  private static String readLabel(XmlElement placemark) {
    return PlanLabels.createLabel(placemark.readName("area"), placemark.getAttribute("id").text());
  }

  private Optional<Feature.Area> readArea(
      XmlElement placemark, AreaRole role, List<Member> polygons, @Nullable XmlElement time) {
    return context
        .readArea(
            placemark.readName("area"),
            readLabel(placemark),
            role,
            () -> {
              requireKnownData(placemark);
              checkAreaAttributes(listAttributes(placemark), Set.of());
              Period period =
                  time == null || context.isFootprintOnly()
                      ? Period.PERMANENT
                      : KmlTimes.readAreaPeriod(time, context);
              return polygons.stream().map(polygon -> readVolume(polygon, period)).toList();
            })
        .map(area -> area.withId(placemark.getAttribute("id").text()));
  }

  private static List<Member> listMembers(
      XmlElement parent, AllowList metadata, TextField inheritedMode) {
    List<Member> members = new ArrayList<>();
    for (XmlElement child : parent.listChildren()) {
      if (!metadata.containsName(child.getName())) {
        TextField ownMode = child.getField("altitudeMode");
        TextField mode = ownMode.isPresent() ? ownMode : inheritedMode;
        switch (child.getName()) {
          case "MultiGeometry", "MultiTrack" ->
              members.addAll(listMembers(child, COLLECTION_METADATA, mode));
          default -> members.add(new Member(child, mode));
        }
      }
    }
    return members;
  }

  private void requireKnownData(XmlElement placemark) {
    placemark
        .listChildren("ExtendedData")
        .forEach(data -> data.requireKnownChildren(DATA_CHILDREN));
  }

  private static List<Attributes> listAttributes(XmlElement feature) {
    return feature.listChildren("ExtendedData").stream()
        .map(data ->
            new Attributes(
                data.path(),
                data.streamDescendants()
                    .filter(entry -> entry.getText().isPresent())
                    .map(entry ->
                        Map.entry(
                            DATA_ELEMENTS.containsName(entry.getName())
                                ? entry.getAttribute("name").text()
                                : entry.getName(),
                            entry.getText().text()))
                    .filter(entry -> !entry.getKey().isEmpty())
                    .toList()))
        .toList();
  }

  private void checkAreaAttributes(
      List<Attributes> attributes, Set<FreeFormAttributes.Quantity> determinedQuantities) {
    for (Attributes data : attributes) {
      FreeFormAttributes.checkNames(data.path(), data.listNames(), determinedQuantities, context);
    }
  }

  private void checkRouteAttributes(XmlElement placemark, List<Attributes> inheritedData) {
    requireKnownData(placemark);
    Set<FreeFormAttributes.Quantity> quantities =
        FreeFormAttributes.listRouteQuantities(context.options());
    for (Attributes data : listAttributes(placemark)) {
      FreeFormAttributes.checkRouteNames(data.path(), data.listNames(), quantities, context);
    }
    // The time of a container is usually that of its export, and a route must have its own.
    quantities.add(FreeFormAttributes.Quantity.TIME);
    for (Attributes data : inheritedData) {
      FreeFormAttributes.checkRouteNames(data.path(), data.listNames(), quantities, context);
    }
  }

  /** The lines of one placemark are flown in order. */
  private Feature readRoute(String name, List<Member> lines, @Nullable XmlElement time) {
    ImportOptions options = context.options();
    // The file's end belongs to the file's start, so --start replaces both.
    Period period =
        options.start() != null
            ? new Period(options.start(), null, List.of())
            : KmlTimes.readRoutePeriod(time);
    if (options.start() != null && time != null) {
      context.addWarning("--start replaces the %s of \"%s\"".formatted(time.getName(), name));
    }
    List<Waypoint> waypoints = new ArrayList<>();
    for (Member line : lines) {
      List<Waypoint> points = readPoints(line.geometry(), line.altitudeMode());
      if (line.geometry().getName().equals("Track")) {
        Tracks.appendSegment(waypoints, points);
      } else {
        waypoints.addAll(points);
      }
    }
    return Tracks.createRoute(
        name,
        waypoints,
        lines.stream()
            .flatMap(line -> line.geometry().listChildren("when").stream())
            .map(XmlElement::getText)
            .toList(),
        Tracks.TimeSource.RECORDING,
        options.end() == null ? period : new Period(period.start(), options.end(), List.of()),
        context);
  }

  /** Only an extruded polygon is a volume: it reaches from the ground to its highest vertex. */
  private Volume readVolume(Member member, Period period) {
    XmlElement polygon = member.geometry();
    List<XmlElement> rings = List.of(polygon);
    if (polygon.getName().equals("Polygon")) {
      polygon.requireKnownChildren(POLYGON_CHILDREN);
      rings =
          Stream.concat(
                  Stream.of(polygon.getChild("outerBoundaryIs").getChild("LinearRing")),
                  polygon.listChildren("innerBoundaryIs").stream()
                      .flatMap(boundary -> boundary.listChildren("LinearRing").stream()))
              .toList();
    }
    List<List<Waypoint>> vertices =
        rings.stream().map(ring -> readPoints(ring, member.altitudeMode())).toList();
    Height upper =
        vertices.stream()
            .flatMap(List::stream)
            .map(Waypoint::height)
            .filter(Objects::nonNull)
            .max(Comparator.comparingDouble(Height::meters))
            .orElse(null);
    if (upper != null && !Set.of("1", "true").contains(polygon.getField("extrude").text())) {
      context.addWarning(
          "a polygon without extrude takes all layers: its height may be a floor or a ceiling");
      upper = null;
    }
    return new Volume(
        Polygons.createPolygon(polygon.path(), listLocations(vertices), context),
        null,
        upper,
        List.of(period));
  }

  private static List<List<LatLng>> listLocations(List<List<Waypoint>> lines) {
    return lines.stream().map(line -> line.stream().map(Waypoint::location).toList()).toList();
  }

  private static List<Waypoint> readPoints(XmlElement line, TextField mode) {
    List<double[]> tuples = readTuples(line);
    TextField offset = line.getField("altitudeOffset");
    double offsetMeters = offset.readNumber(0);
    Height.Reference reference =
        switch (mode.text()) {
          case "", "clampToGround", "clampedToGround", "clampToSeaFloor" -> null;
          case "relativeToGround" -> Height.Reference.GROUND;
          case "absolute" -> Height.Reference.SEA_LEVEL;
          default -> throw mode.createError("clampToGround, relativeToGround or absolute");
        };
    if (reference == null && offsetMeters != 0) {
      throw offset.createError("0 unless altitudeMode is relativeToGround or absolute");
    }
    // Google Earth writes heights of 0 for a path whose height was never set.
    boolean hasHeights = offsetMeters != 0 || tuples.stream().anyMatch(tuple -> tuple[2] != 0);
    return tuples.stream()
        .map(tuple ->
            new Waypoint(
                Shape.createLocation(line.path(), tuple[1], tuple[0]),
                reference != null && hasHeights
                    ? new Height(tuple[2] + offsetMeters, reference)
                    : null))
        .toList();
  }

  private static List<double[]> readTuples(XmlElement line) {
    if (line.getName().equals("Track")) {
      line.requireKnownChildren(TRACK_CHILDREN);
      return line.listChildren("coord").stream()
          .map(tuple -> tuple.getText().readTuple("\\s+"))
          .toList();
    }
    line.requireKnownChildren(LINE_CHILDREN);
    TextField coordinates = line.getField("coordinates");
    return Arrays.stream(
            coordinates.text().replaceAll("\\s+", " ").replaceAll(" ?, ?", ",").split(" "))
        .map(tuple -> new TextField(coordinates.path(), tuple).readTuple(","))
        .toList();
  }

  private static @Nullable XmlElement findTime(
      XmlElement feature, @Nullable XmlElement inheritedTime) {
    return feature
        .findChild("TimeSpan")
        .or(() -> feature.findChild("TimeStamp"))
        .orElse(inheritedTime);
  }
}
