package com.nightjar.skyway.importer;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.locationtech.jts.geom.Geometry;

/**
 * Reads the squares of the FAA's UAS facility maps. Those of one airport are one zone, which closes
 * the airspace above each square's ceiling.
 */
final class FacilityMapReader {
  private final ImportContext context;
  private final Map<String, Map<Double, List<Shape>>> squaresByAirportAndCeiling = new TreeMap<>();

  FacilityMapReader(ImportContext context) {
    this.context = context;
  }

  /** Other publishers use {@code CEILING} for the top of a closed volume. */
  static boolean isSquare(GeoJsonFeature feature) {
    JsonNode properties = feature.getProperties().node();
    return properties.has("CEILING") && properties.has("APT1_FAAID");
  }

  void addSquare(GeoJsonFeature feature, List<Shape> polygons) {
    JsonField properties = feature.getProperties();
    if (!properties.getField("UNIT").readName("feet").equalsIgnoreCase("feet")) {
      throw properties.getField("UNIT").createError("Feet");
    }
    double ceilingFeet = properties.getField("CEILING").readNumber();
    squaresByAirportAndCeiling
        .computeIfAbsent(
            properties.getField("APT1_FAAID").readName("airport"), _ -> new TreeMap<>())
        .computeIfAbsent(ceilingFeet * Height.METERS_PER_FOOT, _ -> new ArrayList<>())
        .addAll(polygons);
    context.addWarning(
        "a facility map is closed above its ceilings; a flight below them still needs the FAA's authorization");
  }

  List<Feature> listZones() {
    List<Feature> zones = new ArrayList<>();
    squaresByAirportAndCeiling.forEach((airport, squaresByCeiling) -> {
      List<Volume> volumes = new ArrayList<>();
      squaresByCeiling.forEach((meters, squares) -> volumes.add(createVolume(meters, squares)));
      zones.add(
          new Feature.Area(
              airport, AreaRole.CLOSURE, volumes, "above the UAS facility map's ceiling", airport));
    });
    return zones;
  }

  private static Volume createVolume(double ceilingMeters, List<Shape> squares) {
    Geometry[] components =
        squares.stream()
            .map(Shape::geometry)
            .flatMap(square ->
                IntStream.range(0, square.getNumGeometries()).mapToObj(square::getGeometryN))
            .toArray(Geometry[]::new);
    return new Volume(
        new Shape(
            Shape.FACTORY.createGeometryCollection(components),
            squares.stream().mapToDouble(Shape::marginMeters).reduce(0, Math::max)),
        new Height(ceilingMeters, Height.Reference.GROUND),
        null,
        List.of(Period.PERMANENT));
  }
}
