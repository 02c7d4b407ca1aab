package com.nightjar.skyway.importer;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.model.PublishedZone;
import com.nightjar.skyway.model.RequestException;
import com.uber.h3core.util.LatLng;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads RFC 7946 GeoJSON. Zones go to {@link GeozoneReader}. */
final class GeoJsonReader {
  private static final AllowList GEOMETRY_FIELDS =
      AllowList.parseNames("type coordinates bbox crs properties");
  private static final AllowList COLLECTION_FIELDS =
      AllowList.parseNames("type geometries bbox crs properties");
  private static final AllowList FEATURE_FIELDS =
      AllowList.parseNames("type features geometry properties bbox crs metadata");
  private static final AllowList ROUTE_PROPERTIES = AllowList.parseNames("start_time end_time");
  private static final String AREA_NAMES =
      "start_time end_time startDateTime endDateTime lower_limit upper_limit ";
  private static final AllowList AREA_PROPERTIES = AllowList.parseNames(AREA_NAMES);
  private static final AllowList CLOSURE_PROPERTIES =
      AllowList.parseNames(AREA_NAMES + LimitColumns.NAMES);

  /** WGS84, and ETRS89, which is about a metre from it. */
  private static final Pattern SUPPORTED_CRS = Pattern.compile(".*\\b(CRS84h?|4326|4979|4258)");

  private final ImportContext context;
  private final List<Feature> features = new ArrayList<>();
  private final Set<String> checkedRoutePaths = new HashSet<>();
  private final Map<String, Optional<RequestException>> sizeErrorByPath = new HashMap<>();
  private final FacilityMapReader facilityMap;
  private boolean hasClosures;

  GeoJsonReader(ImportContext context) {
    this.context = context;
    facilityMap = new FacilityMapReader(context);
  }

  List<Feature> readFeatures(JsonField root) {
    for (JsonNode crs : root.node().findValues("crs")) {
      if (!crs.isNull()
          && !SUPPORTED_CRS
              .matcher(crs.path("properties").path("name").asText(crs.asText()))
              .matches()) {
        throw new JsonField("crs", crs).createError("WGS84 longitude and latitude (EPSG:4326)");
      }
    }
    if (root.getField("type").readText().equals("FeatureCollection")
        && !root.hasField("features")) {
      throw root.getField("features").createError("an array");
    }
    List<GeoJsonFeature> members = GeoJsonFeature.listFeatures(root);
    hasClosures =
        context.options().polygonRole() == AreaRole.CLOSURE
            || members.stream().anyMatch(this::isClosure);
    for (GeoJsonFeature member : members) {
      boolean isFlight =
          (hasType(member, "LineString") && ClosureGeometry.hasRouteOptions(context.options()))
              || (context.options().polygonRole() == AreaRole.RESERVATION && !isClosure(member));
      context.readFeature(
          member.readName("area"),
          GeozoneReader.isZone(member) ? PublishedZone.UNKNOWN_LABEL : member.readLabel(),
          hasClosures && !isFlight,
          () -> readFeature(member));
    }
    if (hasClosures) {
      rejectForeignGeometry(root);
    }
    features.addAll(facilityMap.listZones());
    return features;
  }

  private boolean isClosure(GeoJsonFeature feature) {
    return GeozoneReader.isZone(feature)
        || FacilityMapReader.isSquare(feature)
        || (context.options().polygonRole() == null && hasType(feature, "Polygon"));
  }

  private static boolean hasType(GeoJsonFeature feature, String typeSuffix) {
    return feature.getGeometry().node().findValuesAsText("type").stream()
        .anyMatch(type -> type.endsWith(typeSuffix));
  }

  /** Reports each polygon in a member of a feature or collection that RFC 7946 does not define. */
  private void rejectForeignGeometry(JsonField value) {
    if (value.node().isArray()) {
      value.listElements().forEach(this::rejectForeignGeometry);
    }
    for (String name : value.listFieldNames()) {
      JsonField member = value.getField(name);
      if (name.equals("features")) {
        rejectForeignGeometry(member);
      } else if (!FEATURE_FIELDS.containsName(name)
          && (!name.equals("geometries") || value.hasField("geometry"))
          && !context.options().ignoredAttributes().contains(name)
          && member.node().findValuesAsText("type").stream()
              .anyMatch(type -> type.endsWith("Polygon"))) {
        context.rejectZone(
            name,
            PublishedZone.UNKNOWN_LABEL,
            member.createError("polygons only in the geometry of a feature"));
      }
    }
  }

  private void readFeature(GeoJsonFeature feature) {
    JsonField geometry = feature.getGeometry();
    if (!feature.isBareGeometry()) {
      checkAttributes(feature.object(), FEATURE_FIELDS, Set.of());
    }
    if (GeozoneReader.isZone(feature)) {
      checkInheritedSize(feature);
      new GeozoneReader(context).readFeature(feature).ifPresent(features::add);
    } else if (FacilityMapReader.isSquare(feature)) {
      if (!geometry.getField("type").readText().endsWith("Polygon")) {
        throw geometry.createError("a polygon");
      }
      facilityMap.addSquare(
          feature,
          listParts(List.of(geometry)).stream()
              .map(polygon -> polygon.readPolygon(context))
              .toList());
    } else if (geometry.isPresent()) {
      readGeometry(feature);
    } else if (hasClosures) {
      throw geometry.createError("a polygon");
    } else {
      context.addWarning(geometry.path() + " is missing, so the feature is skipped");
    }
  }

  /** The lines of one feature are flown in order, and its polygons form one area. */
  private void readGeometry(GeoJsonFeature feature) {
    List<JsonField> lines = new ArrayList<>();
    List<JsonField> polygons = new ArrayList<>();
    List<JsonField> points = new ArrayList<>();
    for (JsonField geometry : streamGeometries(feature.getGeometry()).toList()) {
      switch (geometry.getField("type").readText()) {
        case "LineString", "MultiLineString" -> lines.add(geometry);
        case "Polygon", "MultiPolygon" -> polygons.add(geometry);
        case "Point", "MultiPoint" -> points.add(geometry);
        case "GeometryCollection" -> checkAttributes(geometry, COLLECTION_FIELDS, Set.of());
        default -> throw geometry.getField("type").createError("a GeoJSON type");
      }
    }
    if (hasClosures && lines.isEmpty() && polygons.isEmpty() && points.isEmpty()) {
      throw feature.getGeometry().createError("a polygon");
    }
    List<JsonField> outlines = lines.isEmpty() ? List.of() : readLines(feature, listParts(lines));
    Optional<Feature.Area> area =
        polygons.isEmpty() && outlines.isEmpty()
            ? Optional.empty()
            : readArea(feature, polygons, outlines);
    area.ifPresent(found -> features.add(found.withId(feature.readId())));
    if (!points.isEmpty()) {
      readPoints(feature, points, area.map(Feature.Area::volumes).orElse(List.of()));
    }
  }

  /** Returns {@code geometry} and, if it is a collection, its members at any depth. */
  private static Stream<JsonField> streamGeometries(JsonField geometry) {
    List<JsonField> geometries = new ArrayList<>(List.of(geometry));
    for (int index = 0; index < geometries.size(); index++) {
      JsonField member = geometries.get(index);
      if (member.getField("type").readName("").equals("GeometryCollection")) {
        geometries.addAll(index + 1, member.getField("geometries").listElements());
      }
    }
    return geometries.stream();
  }

  /** Returns {@code lines} if they are outlines, and otherwise adds them as a route. */
  private List<JsonField> readLines(GeoJsonFeature feature, List<JsonField> lines) {
    List<JsonField> positions =
        lines.stream().flatMap(line -> line.listElements().stream()).toList();
    // Map editors write a third coordinate of 0 for a line that has no heights.
    boolean hasHeights =
        positions.stream().anyMatch(position -> position.getElement(2).readNumber(0) != 0);
    if (hasClosures
        && ClosureGeometry.areOutlines(
            lines.getFirst().path(),
            lines.stream().map(JsonField::readPositions).toList(),
            hasHeights,
            context)) {
      return lines;
    }
    addRoute(feature, positions, hasHeights);
    return List.of();
  }

  /** GeoJSON has no circles, so publishers give a point an attribute of their own choice. */
  private void readPoints(GeoJsonFeature feature, List<JsonField> points, List<Volume> volumes) {
    JsonField properties = feature.getProperties();
    if (volumes.isEmpty() && (hasClosures || context.options().polygonRole() != null)) {
      checkInheritedSize(feature);
      for (JsonField attributes :
          Stream.concat(points.stream(), listOwnAttributes(feature).stream()).toList()) {
        List<String> names =
            attributes.listAttributeNames(GEOMETRY_FIELDS).stream()
                .flatMap(name ->
                    Stream.concat(
                        Stream.of(name),
                        attributes.getField(name).listFieldNames().stream()
                            .map(child -> "%.80s.%s".formatted(name, child))))
                .toList();
        FreeFormAttributes.checkPointNames(attributes.path(), names, context);
        if (hasClosures) {
          for (String name : attributes.listAttributeNames(GEOMETRY_FIELDS)) {
            checkPointValues(attributes.path(), name, attributes.getField(name));
          }
        }
      }
    } else {
      context.readFeature(
          feature.readName("point"),
          feature.readLabel(),
          context.options().polygonRole() != AreaRole.RESERVATION,
          () -> {
            Set<FreeFormAttributes.Quantity> quantities =
                FreeFormAttributes.listQuantitiesExceptSize();
            checkAttributes(properties, AREA_PROPERTIES, quantities);
            points.forEach(point -> checkAttributes(point, GEOMETRY_FIELDS, quantities));
          });
    }
    if (!hasClosures) {
      context.addWarning("points are skipped: they are neither routes nor areas");
      return;
    }
    for (JsonField point : points) {
      JsonField coordinates = point.getField("coordinates");
      List<LatLng> locations =
          point.getField("type").readText().equals("Point")
              ? List.of(coordinates.readPosition())
              : coordinates.readPositions();
      ClosureGeometry.addMarkers(feature.readName("point"), locations, volumes, context);
    }
  }

  /** Checks {@code value} and its members at any depth. */
  private void checkPointValues(String path, String name, JsonField value) {
    if (!context.options().ignoredAttributes().contains(name)) {
      FreeFormAttributes.checkPointValue(path, name, value.readName(""), context);
      for (String child : value.listFieldNames()) {
        checkPointValues(path, "%.80s.%s".formatted(name, child), value.getField(child));
      }
    }
  }

  /** Returns the objects in which a feature and its geometries can have free-form attributes. */
  private static List<JsonField> listOwnAttributes(GeoJsonFeature feature) {
    return Stream.concat(
            Stream.of(feature.getProperties(), feature.object().getField("metadata")),
            streamGeometries(feature.getGeometry()).map(member -> member.getField("properties")))
        .toList();
  }

  /** A collection's height or time could only reduce an area, so only its size is refused. */
  private void checkInheritedSize(GeoJsonFeature feature) {
    for (JsonField attributes : feature.listInheritedAttributes()) {
      sizeErrorByPath
          .computeIfAbsent(attributes.path(), _ -> findSizeError(attributes))
          .ifPresent(error -> {
            throw error;
          });
    }
  }

  private Optional<RequestException> findSizeError(JsonField attributes) {
    try {
      checkAttributes(attributes, FEATURE_FIELDS, FreeFormAttributes.listQuantitiesExceptSize());
      return Optional.empty();
    } catch (RequestException error) {
      return Optional.of(error);
    }
  }

  private void checkRouteAttributes(GeoJsonFeature feature) {
    Set<FreeFormAttributes.Quantity> quantities =
        FreeFormAttributes.listRouteQuantities(context.options());
    for (JsonField attributes : listOwnAttributes(feature)) {
      AllowList knownFields =
          attributes.path().equals(feature.getProperties().path())
              ? ROUTE_PROPERTIES
              : FEATURE_FIELDS;
      FreeFormAttributes.checkRouteNames(
          attributes.path(), attributes.listAttributeNames(knownFields), quantities, context);
    }
    // The time of a collection is usually that of its export, and a route must have its own.
    quantities.add(FreeFormAttributes.Quantity.TIME);
    for (JsonField attributes : feature.listInheritedAttributes()) {
      if (checkedRoutePaths.add(attributes.path())) {
        FreeFormAttributes.checkRouteNames(
            attributes.path(), attributes.listAttributeNames(FEATURE_FIELDS), quantities, context);
      }
    }
  }

  /** Returns the coordinates of each single line or polygon. */
  private static List<JsonField> listParts(List<JsonField> geometries) {
    List<JsonField> parts = new ArrayList<>();
    for (JsonField geometry : geometries) {
      geometry.requireKnownFields(GEOMETRY_FIELDS);
      JsonField coordinates = geometry.getField("coordinates");
      if (coordinates.listElements().isEmpty()) {
        throw coordinates.createError("at least one element");
      }
      parts.addAll(
          geometry.getField("type").readText().startsWith("Multi")
              ? coordinates.listElements()
              : List.of(coordinates));
    }
    return parts;
  }

  private void checkAttributes(
      JsonField object,
      AllowList knownFields,
      Set<FreeFormAttributes.Quantity> determinedQuantities) {
    FreeFormAttributes.checkNames(
        object.path(), object.listAttributeNames(knownFields), determinedQuantities, context);
  }

  private void addRoute(GeoJsonFeature feature, List<JsonField> positions, boolean hasHeights) {
    checkRouteAttributes(feature);
    JsonField properties = feature.getProperties();
    for (JsonField position : positions) {
      if (position.getElement(3).isPresent()) {
        throw position.createError(
            "at most 3 coordinates, because a fourth has no standard meaning");
      }
    }
    List<Waypoint> waypoints =
        positions.stream()
            .map(position ->
                new Waypoint(
                    position.readPosition(),
                    hasHeights
                        ? new Height(
                            position.getElement(2).readNumber(), Height.Reference.ELLIPSOID)
                        : null))
            .toList();
    Period period = readFlightPeriod(properties);
    features.add(
        new Feature.Route(
            properties.getField("name").readName("route"),
            SpeedProfile.delayLine(waypoints, context.options()),
            period.start(),
            period.end()));
  }

  /** {@code outlines} has the coordinates of closed lines. */
  private Optional<Feature.Area> readArea(
      GeoJsonFeature feature, List<JsonField> polygons, List<JsonField> outlines) {
    JsonField properties = feature.getProperties();
    String name = feature.readName("area");
    if (context.options().polygonRole() == null) {
      context.addWarning(
          "polygons are read as closures; pass --polygons reservation to fly in them");
    }
    if (properties.hasField("lower_limit") || properties.hasField("upper_limit")) {
      context.addWarning(
          "\"%s\" takes all layers: GeoJSON gives lower_limit and upper_limit no unit or reference"
              .formatted(name));
    }
    AllowList knownNames =
        context.options().polygonRole() == AreaRole.RESERVATION
            ? AREA_PROPERTIES
            : CLOSURE_PROPERTIES;
    return context.readArea(
        name,
        feature.readLabel(),
        Objects.requireNonNullElse(context.options().polygonRole(), AreaRole.CLOSURE),
        () -> {
          checkAttributes(properties, knownNames, Set.of());
          for (JsonField attributes : listOwnAttributes(feature)) {
            checkAttributes(attributes, knownNames, FreeFormAttributes.listQuantitiesExceptSize());
          }
          checkInheritedSize(feature);
          List<Period> periods = List.of(readAreaPeriod(name, properties));
          Height lower = LimitColumns.readLimit(properties, "lower_limit", context);
          Height upper = LimitColumns.readLimit(properties, "upper_limit", context);
          return Stream.concat(
                  listParts(polygons).stream().map(polygon -> polygon.readPolygon(context)),
                  outlines.stream()
                      .map(ring ->
                          Polygons.createPolygon(
                              ring.path(), List.of(ring.readPositions()), context)))
              .map(shape -> new Volume(shape, lower, upper, periods))
              .toList();
        });
  }

  private Period readAreaPeriod(String name, JsonField properties) {
    if (context.isFootprintOnly()) {
      return Period.PERMANENT;
    }
    if (properties.getFirstField("startDateTime", "endDateTime").isPresent()) {
      return ApplicabilityReader.readPeriod(name, properties, context);
    }
    return context.options().polygonRole() == AreaRole.RESERVATION
        ? readFlightPeriod(properties)
        : readPeriod(properties);
  }

  /** A --start after the file's start postpones the file's end by as much. */
  private Period readFlightPeriod(JsonField properties) {
    Instant start = context.options().start();
    Instant end = readTime(properties.getField("end_time"), context.options().end());
    if (start != null && end != null && context.options().end() == null) {
      Instant ownStart = readTime(properties.getField("start_time"), null);
      if (ownStart != null && ownStart.isBefore(start)) {
        double seconds = Windows.convertToSeconds(end) - Windows.convertToSeconds(ownStart);
        context.addWarning("--start postpones end_time as much as start_time");
        return new Period(start, start.plusSeconds((long) Math.ceil(seconds)), List.of());
      }
    }
    return readPeriod(properties);
  }

  /** These properties are a convention and not part of the format, so the options override them. */
  private Period readPeriod(JsonField properties) {
    return new Period(
        readTime(properties.getField("start_time"), context.options().start()),
        readTime(properties.getField("end_time"), context.options().end()),
        List.of());
  }

  private static @Nullable Instant readTime(JsonField field, @Nullable Instant override) {
    try {
      return override != null ? override : field.readOptionalTime();
    } catch (RequestException error) {
      throw RequestException.createInvalid(
          "%s; correct it, or pass --start and --end", error.getMessage());
    }
  }
}
