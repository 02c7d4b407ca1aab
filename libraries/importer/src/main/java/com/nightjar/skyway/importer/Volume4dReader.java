package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.PublishedZone;
import com.uber.h3core.util.LatLng;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.locationtech.jts.geom.Coordinate;

/** Reads the operational intents and constraints of an ASTM F3548 document, at any depth. */
final class Volume4dReader {
  private static final Pattern INTENT_PATH =
      Pattern.compile("(?i)(intent|(intents|intent_?references|intent_?list|flights)\\[\\d+])$");

  private static final Pattern CONSTRAINT_ELEMENT_PATH = Pattern.compile("\\bconstraints\\[\\d+]$");

  private static final AllowList VOLUME_4D_FIELDS =
      AllowList.parseNames("volume time_start time_end");
  private static final AllowList VOLUME_3D_FIELDS =
      AllowList.parseNames("outline_circle outline_polygon altitude_lower altitude_upper");
  private static final AllowList POLYGON_FIELDS = AllowList.parseNames("vertices");
  private static final AllowList CIRCLE_FIELDS = AllowList.parseNames("center radius");
  private static final List<String> VOLUME_LISTS =
      List.of("volumes", "off_nominal_volumes", "extents");

  private static final List<String> GEOMETRY_NAMES =
      List.of("volume", "outline_polygon", "outline_circle", "horizontalProjection", "coordinates");

  private final ImportContext context;

  Volume4dReader(ImportContext context) {
    this.context = context;
  }

  List<Feature> readFeatures(JsonField root) {
    List<JsonField> owners = root.findObjectsWithField(VOLUME_LISTS);
    List<Feature.Area> areas =
        owners.isEmpty() ? readUnnamedLists(root) : readNamedLists(root, owners);
    rejectMissingDetails(root);
    List<JsonField> lines =
        root.findObjectsWithField(GEOMETRY_NAMES).stream().filter(Volume4dReader::isLine).toList();
    if (!lines.isEmpty()) {
      requireCoveredLines(lines, areas);
    }
    return List.copyOf(areas);
  }

  /** Reports each constraint or operational intent in {@code value} that has no volumes. */
  private void rejectMissingDetails(JsonField value) {
    if (VOLUME_LISTS.stream().anyMatch(value::hasField)) {
      return;
    }
    if (value.getField("reference").node().isObject()
        || CONSTRAINT_ELEMENT_PATH.matcher(value.path()).find()) {
      if (value.findObjectsWithField(VOLUME_LISTS).isEmpty() && findVolumes(value).isEmpty()) {
        Optional<Feature.Area> _ = readArea(value, List.of());
      }
    } else if (value.node().isArray()) {
      value.listElements().forEach(this::rejectMissingDetails);
    } else {
      value.listFieldNames().forEach(name -> rejectMissingDetails(value.getField(name)));
    }
  }

  private List<Feature.Area> readNamedLists(JsonField root, List<JsonField> owners) {
    List<Feature.Area> features = new ArrayList<>();
    Set<String> listedPaths = new HashSet<>();
    Map<String, String> idByPath = new HashMap<>();
    for (JsonField entity : root.findObjectsWithField(List.of("details"))) {
      idByPath.put(
          entity.getField("details").path(),
          entity.getField("reference").getField("id").readName(""));
    }
    for (JsonField owner : owners) {
      List<JsonField> volumes =
          VOLUME_LISTS.stream()
              .flatMap(name -> owner.getField(name).listOptionalElements().stream())
              .toList();
      volumes.forEach(volume -> listedPaths.add(volume.path()));
      readArea(owner, volumes)
          .ifPresent(area -> features.add(area.withId(idByPath.getOrDefault(owner.path(), ""))));
    }
    for (JsonField volume : findVolumes(root)) {
      if (!listedPaths.contains(volume.path())) {
        throw volume.createError("every Volume4D in one of " + VOLUME_LISTS);
      }
    }
    return features;
  }

  /**
   * Reads each array of volumes as one flight or constraint, whatever its name. Elements with an
   * {@code ordinal} are consecutive parts, so their volumes belong to that array.
   */
  private List<Feature.Area> readUnnamedLists(JsonField root) {
    Map<String, String> elementPathByVolumePath = new HashMap<>();
    addNumberedElements(root, elementPathByVolumePath);
    Map<String, List<JsonField>> volumesByPath = new LinkedHashMap<>();
    for (JsonField volume : findVolumes(root)) {
      String elementPath = elementPathByVolumePath.getOrDefault(volume.path(), volume.path());
      volumesByPath
          .computeIfAbsent(elementPath.replaceFirst("\\[\\d+]$", ""), _ -> new ArrayList<>())
          .add(volume);
    }
    List<Feature.Area> features = new ArrayList<>();
    volumesByPath.forEach((path, volumes) ->
        readArea(new JsonField(path, root.node()), volumes).ifPresent(features::add));
    long flightCount = features.stream().filter(area -> area.role() != AreaRole.CLOSURE).count();
    if (flightCount > 1) {
      context.addWarning(
          "the volumes are read as %d separate flights; put those of one aircraft in one array"
              .formatted(flightCount));
    }
    return features;
  }

  /** Adds each innermost element with an {@code ordinal} that wraps exactly one volume. */
  private static void addNumberedElements(
      JsonField value, Map<String, String> elementPathByVolumePath) {
    for (JsonField element : value.findObjectsWithField(List.of("ordinal"))) {
      List<JsonField> fields =
          element.node().propertyStream().map(field -> element.getField(field.getKey())).toList();
      List<JsonField> volumes = fields.stream().filter(field -> field.hasField("volume")).toList();
      if (volumes.size() == 1
          && Stream.concat(Stream.of(element), fields.stream())
              .noneMatch(
                  field -> field.node().isObject() && INTENT_PATH.matcher(field.path()).find())
          && isInConstraint(volumes.getFirst()) == isInConstraint(element)) {
        elementPathByVolumePath.put(volumes.getFirst().path(), element.path());
      }
      fields.forEach(field -> addNumberedElements(field, elementPathByVolumePath));
    }
  }

  private static boolean isInConstraint(JsonField value) {
    return value.path().contains("constraint");
  }

  private static boolean isLine(JsonField object) {
    return object.getField("type").readName("").equals("LineString");
  }

  /**
   * A line that adds no cell to the flights is their centre line. Beside a closure it may be an
   * outline.
   */
  private void requireCoveredLines(List<JsonField> lines, List<Feature.Area> areas) {
    CellCover cover = context.createCellCover();
    Set<Long> flightCells = new HashSet<>();
    for (Feature.Area area : areas) {
      area.volumes()
          .forEach(volume -> cover.coverShape(volume.shape()).stream().forEach(flightCells::add));
    }
    boolean hasClosures = context.isFootprintOnly() || areas.stream().anyMatch(Feature::isClosure);
    for (JsonField line : lines) {
      if (hasClosures || isInConstraint(line)) {
        throw line.createError("a Volume4D");
      }
      List<Coordinate> points =
          line.getField("coordinates").readPositions().stream()
              .map(location -> new Coordinate(location.lng, location.lat))
              .toList();
      for (int index = 1; index < points.size(); index++) {
        Shape segment = Shape.createSegment(points.get(index - 1), points.get(index), 0);
        if (!cover.coverShape(segment).stream().allMatch(flightCells::contains)) {
          throw line.createError("a line inside the volumes of a flight");
        }
      }
    }
  }

  /** Also returns each other object that has a geometry, so that it is refused. */
  private static List<JsonField> findVolumes(JsonField root) {
    return root.findObjectsWithField(GEOMETRY_NAMES).stream()
        .filter(object -> !isLine(object))
        .filter(object ->
            !object.getField("type").readName("").equals("Point") || object.hasField("extent"))
        .toList();
  }

  private Optional<Feature.Area> readArea(JsonField owner, List<JsonField> volumes) {
    AreaRole role = readRole(owner);
    String name = role == AreaRole.CLOSURE ? "constraint" : "operational intent";
    return context.readArea(
        name,
        PublishedZone.UNKNOWN_LABEL,
        role,
        () -> {
          if (volumes.isEmpty()) {
            throw owner.getField("volumes").createError("at least one Volume4D");
          }
          JsonField restriction = owner.getField("geozone").getField("restriction");
          return restriction.isPresent()
                  && !new GeozoneReader(context).isRestricted(name, restriction)
              ? List.of()
              : volumes.stream().map(this::readVolume).toList();
        });
  }

  /** ConstraintDetails has type and geozone, and OperationalIntentDetails has neither. */
  private AreaRole readRole(JsonField owner) {
    if (isInConstraint(owner)
        || owner.hasField("constraint")
        || owner.hasField("geozone")
        || (owner.hasField("type") && owner.hasField("volumes"))) {
      return AreaRole.CLOSURE;
    }
    AreaRole role = context.options().polygonRole();
    if (role != null) {
      return role;
    }
    if (!owner.path().contains("operational_intent")
        && !owner.getFirstField("priority", "off_nominal_volumes", "state").isPresent()) {
      context.addWarning(
          "the volumes are not marked as a constraint, so they are read as a flight; pass --polygons closure to close them");
    }
    return AreaRole.RESERVATION;
  }

  private Volume readVolume(JsonField volume4d) {
    JsonField volume = volume4d.getField("volume");
    volume4d.requireKnownFields(VOLUME_4D_FIELDS);
    volume.requireKnownFields(VOLUME_3D_FIELDS);
    volume.getField("outline_polygon").requireKnownFields(POLYGON_FIELDS);
    volume.getField("outline_circle").requireKnownFields(CIRCLE_FIELDS);
    Period period =
        new Period(
            readTime(volume4d.getField("time_start")),
            readTime(volume4d.getField("time_end")),
            List.of());
    return new Volume(
        readShape(volume),
        readHeight(volume.getField("altitude_lower")),
        readHeight(volume.getField("altitude_upper")),
        List.of(period));
  }

  private Shape readShape(JsonField volume) {
    if (volume.hasField("outline_circle")) {
      if (volume.hasField("outline_polygon")) {
        throw volume.createError("only one of outline_circle and outline_polygon");
      }
      JsonField circle = volume.getField("outline_circle");
      return Shape.createCircle(
          readLocation(circle.getField("center")), readMeters(circle.getField("radius")));
    }
    JsonField vertices = volume.getField("outline_polygon").getField("vertices");
    return Polygons.createPolygon(
        vertices.path(),
        List.of(vertices.listElements().stream().map(Volume4dReader::readLocation).toList()),
        context);
  }

  private static LatLng readLocation(JsonField point) {
    return Shape.createLocation(
        point.path(), point.getField("lat").readNumber(), point.getField("lng").readNumber());
  }

  private static @Nullable Instant readTime(JsonField time) {
    if (time.isPresent() && !time.hasField("value")) {
      throw time.createError("an object with value and format");
    }
    return time.getField("value").readOptionalTime();
  }

  private static @Nullable Height readHeight(JsonField altitude) {
    if (!altitude.isPresent()) {
      return null;
    }
    JsonField reference = altitude.getField("reference");
    return new Height(
        readMeters(altitude),
        switch (reference.readKeyword()) {
          case "W84" -> Height.Reference.ELLIPSOID;
          case "SFC" -> Height.Reference.GROUND;
          default -> throw reference.createError("W84 or SFC");
        });
  }

  private static double readMeters(JsonField quantity) {
    if (!quantity.getField("units").readKeyword().equals("M")) {
      throw quantity.getField("units").createError("M");
    }
    return quantity.getField("value").readNumber();
  }
}
