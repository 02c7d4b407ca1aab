package com.nightjar.skyway.importer;

import com.nightjar.skyway.model.RequestException;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads EUROCAE ED-269 and ED-318 geographical zones. National publishers put the same attributes
 * in the geometry, in nested objects or directly in a feature's properties.
 */
final class GeozoneReader {
  private static final String LIMIT_NAMES =
      "lower upper lowerReference upperReference uom UOM lowerLimit upperLimit lowerVerticalReference upperVerticalReference uomDimensions ";
  private static final AllowList LIMIT_FIELDS = AllowList.parseNames(LIMIT_NAMES);
  private static final AllowList VOLUME_FIELDS =
      AllowList.parseNames(LIMIT_NAMES + "horizontalProjection");
  private static final AllowList PROJECTION_FIELDS =
      AllowList.parseNames("type center radius coordinates bbox");
  private static final AllowList GEOMETRY_FIELDS =
      AllowList.parseNames("type coordinates geometries layer extent bbox crs");
  private static final AllowList EXTENT_FIELDS = AllowList.parseNames("subType radius");
  private static final AllowList ZONE_FIELDS =
      AllowList.parseNames(
          """
          identifier country name type variant restriction restrictionConditions region reason
          otherReasonInfo regulationExemption uSpaceClass message zoneAuthority dataSource metaData
          extendedProperties additionalProperties applicability limitedApplicability geometry
          verticalLayer layer UASZone
          """);
  private static final AllowList RESTRICTIONS =
      AllowList.parseNames(
          "PROHIBITED REQ_AUTHORISATION REQ_AUTHORIZATION CONDITIONAL NO_RESTRICTION USPACE");

  private static final String[] UNIT_NAMES = {"uomDimensions", "uom", "UOM"};

  /** Vertical limits. A null height is unbounded. */
  private record Limits(@Nullable Height lower, @Nullable Height upper) {}

  private final ImportContext context;

  GeozoneReader(ImportContext context) {
    this.context = context;
  }

  /** Returns whether a GeoJSON feature has an attribute that only the zone standards define. */
  static boolean isZone(GeoJsonFeature feature) {
    JsonField geometry = feature.getGeometry();
    JsonField properties = feature.getProperties();
    return geometry.node().findValue("layer") != null
        || geometry.node().findValue("extent") != null
        || properties
            .getFirstField(
                "zoneAuthority",
                "UASZone",
                "verticalLayer",
                "applicability",
                "limitedApplicability",
                "lowerReference",
                "upperReference",
                "lowerVerticalReference",
                "upperVerticalReference")
            .isPresent()
        || RESTRICTIONS.containsName(
            properties.getFirstField("restriction", "type").readName("").toUpperCase(Locale.ROOT));
  }

  List<Feature> readEd269Zones(JsonField root) {
    return root
        .findObjectsWithField(
            List.of("geometry", "restriction", "horizontalProjection", "coordinates", "volume"))
        .stream()
        .flatMap(zone ->
            readZone(
                zone,
                "",
                periods ->
                    zone.getField("geometry").listOptionalElements().stream()
                        .map(volume -> readEd269Volume(volume, periods))
                        .toList())
                .stream())
        .toList();
  }

  /** Returns nothing for a zone that forbids nothing or is invalid. */
  Optional<Feature> readFeature(GeoJsonFeature feature) {
    JsonField properties = feature.getProperties();
    JsonField unit =
        Stream.concat(
                listAttributeObjects(properties).stream(),
                feature.listInheritedAttributes().stream())
            .map(attributes -> attributes.getFirstField(UNIT_NAMES))
            .filter(JsonField::isPresent)
            .findFirst()
            .orElse(properties.getFirstField(UNIT_NAMES));
    return readZone(
        properties,
        feature.readId(),
        periods ->
            readVolumes(
                feature.getGeometry(), readPropertyLimits(properties, unit), unit, periods));
  }

  private Optional<Feature> readZone(
      JsonField zone, String featureId, Function<List<Period>, List<Volume>> volumeReader) {
    String name = findAttribute(zone, "identifier", "name").readName("zone");
    String id = findAttribute(zone, "identifier").readName(featureId);
    return context
        .readArea(
            name,
            PlanLabels.createLabel(name, id),
            AreaRole.CLOSURE,
            () -> {
              if (!isRestricted(name, findAttribute(zone, "restriction", "type"))) {
                return List.of();
              }
              List<Period> periods =
                  context.isFootprintOnly() ? List.of() : readPeriods(name, zone);
              List<Volume> volumes =
                  volumeReader.apply(periods.isEmpty() ? List.of(Period.PERMANENT) : periods);
              if (volumes.isEmpty()) {
                throw RequestException.createInvalid("its geometry has no polygon or circle");
              }
              checkOtherAttributes(zone, !periods.isEmpty(), volumes);
              return volumes;
            })
        .map(area -> area.withReason(readReason(zone)).withId(id));
  }

  /** Returns the zone's message in its first language, or else its reason codes. */
  private static String readReason(JsonField zone) {
    return findAttribute(zone, "message").listOptionalElements().stream()
        .map(message -> message.getField("text").readName(message.readName("")))
        .findFirst()
        .orElseGet(() ->
            findAttribute(zone, "reason").listOptionalElements().stream()
                .map(code -> code.readName(""))
                .collect(Collectors.joining(", ")));
  }

  private void checkOtherAttributes(JsonField zone, boolean hasPeriods, List<Volume> volumes) {
    Set<FreeFormAttributes.Quantity> quantities =
        EnumSet.of(FreeFormAttributes.Quantity.RESTRICTION, FreeFormAttributes.Quantity.SPEED);
    if (hasPeriods) {
      quantities.add(FreeFormAttributes.Quantity.TIME);
    }
    if (volumes.stream().anyMatch(volume -> volume.lower() != null || volume.upper() != null)) {
      quantities.add(FreeFormAttributes.Quantity.HEIGHT);
    }
    for (JsonField attributes : listAttributeObjects(zone)) {
      FreeFormAttributes.checkNames(
          attributes.path(),
          attributes.listFieldNames().stream()
              .filter(name ->
                  Stream.of(ZONE_FIELDS, LIMIT_FIELDS, ApplicabilityReader.PERIOD_FIELDS)
                      .noneMatch(fields -> fields.containsName(name)))
              .toList(),
          quantities,
          context);
    }
  }

  private static List<JsonField> listAttributeObjects(JsonField zone) {
    return List.of(zone.getField("UASZone"), zone);
  }

  private static JsonField findAttribute(JsonField zone, String... names) {
    JsonField nested = zone.getField("UASZone").getFirstField(names);
    return nested.isPresent() ? nested : zone.getFirstField(names);
  }

  /** Returns the objects under {@code names}, and requires that they have only {@code fields}. */
  private static List<JsonField> listNestedObjects(
      JsonField zone, AllowList fields, String... names) {
    List<JsonField> objects =
        listAttributeObjects(zone).stream()
            .flatMap(attributes -> Arrays.stream(names).map(attributes::getField))
            // A GIS export has the name of its source layer in this attribute.
            .filter(field -> !(field.path().endsWith(".layer") && field.node().isTextual()))
            .flatMap(field -> field.listOptionalElements().stream())
            .toList();
    objects.forEach(object -> object.requireKnownFields(fields));
    return objects;
  }

  /** Returns the attribute objects that directly have any of {@code fields}. */
  private static List<JsonField> listFlatObjects(JsonField zone, AllowList fields) {
    return listAttributeObjects(zone).stream()
        .filter(attributes -> attributes.listFieldNames().stream().anyMatch(fields::containsName))
        .toList();
  }

  private List<Period> readPeriods(String name, JsonField zone) {
    List<JsonField> nested =
        listNestedObjects(
            zone, ApplicabilityReader.PERIOD_FIELDS, "applicability", "limitedApplicability");
    return (nested.isEmpty() ? listFlatObjects(zone, ApplicabilityReader.PERIOD_FIELDS) : nested)
        .stream().map(period -> ApplicabilityReader.readPeriod(name, period, context)).toList();
  }

  private List<Limits> readPropertyLimits(JsonField properties, JsonField inheritedUnit) {
    List<JsonField> nested =
        listNestedObjects(properties, VOLUME_FIELDS, "verticalLayer", "layer", "geometry");
    if (nested.stream()
            .map(volume -> volume.getField("horizontalProjection").node())
            .distinct()
            .count()
        > 1) {
      throw properties
          .getField("geometry")
          .createError("one horizontalProjection for each feature");
    }
    List<Limits> limits =
        (nested.isEmpty() ? listFlatObjects(properties, LIMIT_FIELDS) : nested)
            .stream().map(object -> readLimits(object, inheritedUnit)).toList();
    return limits.isEmpty() ? List.of(new Limits(null, null)) : limits;
  }

  boolean isRestricted(String name, JsonField restriction) {
    if (context.isFootprintOnly()) {
      return true;
    }
    String keyword = restriction.readKeyword();
    switch (keyword) {
      case "PROHIBITED" -> {}
      case "REQ_AUTHORISATION", "REQ_AUTHORIZATION", "CONDITIONAL" ->
          context.addWarning(
              "\"%s\" is %s; it is closed to all flights until 'skyway permit' exempts an operator"
                  .formatted(name, keyword));
      case "NO_RESTRICTION", "USPACE" -> {
        context.addWarning("\"%s\" is skipped: it is %s".formatted(name, keyword));
        return false;
      }
      default ->
          throw restriction.createError(
              "PROHIBITED, REQ_AUTHORISATION, CONDITIONAL, NO_RESTRICTION or USPACE");
    }
    return true;
  }

  private Volume readEd269Volume(JsonField volume, List<Period> periods) {
    volume.requireKnownFields(VOLUME_FIELDS);
    double unitMeters = readUnitMeters(volume.getField("uomDimensions"));
    JsonField projection = volume.getField("horizontalProjection");
    projection.requireKnownFields(PROJECTION_FIELDS);
    Shape shape =
        switch (projection.getField("type").readKeyword()) {
          case "CIRCLE" ->
              Shape.createCircle(
                  projection.getField("center").readPosition(),
                  projection.getField("radius").readNumber() * unitMeters);
          case "POLYGON" -> projection.getField("coordinates").readPolygon(context);
          default -> throw projection.getField("type").createError("Circle or Polygon");
        };
    Limits limits = readLimits(volume, volume.getField("uomDimensions"));
    return new Volume(shape, limits.lower(), limits.upper(), periods);
  }

  private List<Volume> readVolumes(
      JsonField geometry,
      List<Limits> inheritedLimits,
      JsonField inheritedUnit,
      List<Period> periods) {
    geometry.requireKnownFields(GEOMETRY_FIELDS);
    JsonField layer = geometry.getField("layer");
    layer.requireKnownFields(LIMIT_FIELDS);
    List<Limits> limits =
        layer.isPresent() ? List.of(readLimits(layer, inheritedUnit)) : inheritedLimits;
    if (geometry.hasField("geometries")) {
      if (geometry.hasField("coordinates")) {
        throw geometry.createError("only one of coordinates and geometries");
      }
      JsonField unit = findUnit(layer, inheritedUnit);
      return geometry.getField("geometries").listElements().stream()
          .flatMap(member -> readVolumes(member, limits, unit, periods).stream())
          .toList();
    }
    return readShapes(geometry).stream()
        .flatMap(shape ->
            limits.stream().map(limit -> new Volume(shape, limit.lower(), limit.upper(), periods)))
        .toList();
  }

  private List<Shape> readShapes(JsonField geometry) {
    JsonField coordinates = geometry.getField("coordinates");
    JsonField type = geometry.getField("type");
    JsonField extent = geometry.getField("extent");
    extent.requireKnownFields(EXTENT_FIELDS);
    if (extent.isPresent()
        && !(type.readText().equals("Point")
            && extent.getField("subType").readName("Circle").equalsIgnoreCase("Circle"))) {
      throw extent.createError("a Circle around a Point");
    }
    return switch (type.readText()) {
      case "Point" ->
          List.of(
              Shape.createCircle(
                  coordinates.readPosition(), extent.getField("radius").readNumber()));
      case "Polygon" -> List.of(coordinates.readPolygon(context));
      case "MultiPolygon" ->
          coordinates.listElements().stream().map(polygon -> polygon.readPolygon(context)).toList();
      default -> throw type.createError("Point, Polygon, MultiPolygon or GeometryCollection");
    };
  }

  private static JsonField findUnit(JsonField limits, JsonField inheritedUnit) {
    JsonField unit = limits.getFirstField(UNIT_NAMES);
    return unit.isPresent() || !inheritedUnit.isPresent() ? unit : inheritedUnit;
  }

  /** ED-318's unit defaults to metres. ED-269's has no default. */
  private Limits readLimits(JsonField limits, JsonField inheritedUnit) {
    if (context.isFootprintOnly()) {
      return new Limits(null, null);
    }
    JsonField unit = findUnit(limits, inheritedUnit);
    double unitMeters =
        unit.isPresent() || limits.getFirstField("lowerLimit", "upperLimit").isPresent()
            ? readUnitMeters(unit)
            : 1;
    // An ED-318 limit without its own unit may also be in metres, so both readings are closed.
    boolean mayBeMeters = limits.hasField("upper") && !limits.getFirstField(UNIT_NAMES).isPresent();
    return new Limits(
        readHeight(
            limits.getFirstField("lower", "lowerLimit"),
            limits.getFirstField("lowerReference", "lowerVerticalReference"),
            unitMeters),
        readHeight(
            limits.getFirstField("upper", "upperLimit"),
            limits.getFirstField("upperReference", "upperVerticalReference"),
            mayBeMeters ? 1 : unitMeters));
  }

  private static double readUnitMeters(JsonField unit) {
    return switch (unit.readKeyword()) {
      case "M" -> 1;
      case "FT" -> Height.METERS_PER_FOOT;
      default -> throw unit.createError("M or FT");
    };
  }

  private static @Nullable Height readHeight(
      JsonField value, JsonField reference, double unitMeters) {
    if (!value.isPresent()) {
      return null;
    }
    return new Height(
        value.readNumber() * unitMeters,
        switch (reference.readKeyword()) {
          case "AGL" -> Height.Reference.GROUND;
          case "AMSL" -> Height.Reference.SEA_LEVEL;
          case "WGS84" -> Height.Reference.ELLIPSOID;
          default -> throw reference.createError("AGL, AMSL or WGS84");
        });
  }
}
