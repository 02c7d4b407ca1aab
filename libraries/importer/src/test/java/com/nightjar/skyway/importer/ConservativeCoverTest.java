package com.nightjar.skyway.importer;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.uber.h3core.LengthUnit;
import com.uber.h3core.util.LatLng;
import java.awt.geom.Path2D;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;

/**
 * Compares covers with dense samples, which use spherical geometry and neither JTS nor the
 * importer's projection.
 */
class ConservativeCoverTest {
  private static final double RADIUS_METERS = 6_371_007;

  @Property(tries = 150, seed = "1")
  void routeCoversEverySampleOfTheFlight(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    // One route in four starts beside the antimeridian.
    List<LatLng> points =
        new ArrayList<>(
            List.of(
                new LatLng(
                    random.nextDouble(-75, 75),
                    random.nextInt(4) == 0 ? 179.999 : random.nextDouble(-180, 180))));
    for (int count = random.nextInt(1, 5); count > 0; count--) {
      points.add(
          movePoint(
              points.getLast(),
              random.nextDouble(2 * Math.PI),
              random.nextDouble(1, random.nextInt(8) == 0 ? 30_000 : 3000)));
    }
    ImportFixture fixture = new ImportFixture();
    int startSeconds = random.nextInt(60);
    fixture.start = ImportFixture.NOW.plusSeconds(startSeconds);
    fixture.altitudeMeters = random.nextDouble(1, 119);
    fixture.speed = random.nextDouble(5, 30);
    Set<ImportFixture.Triple> cover =
        ImportFixture.expandTriples(
            fixture.importText(
                "{\"type\":\"LineString\",\"coordinates\":%s}".formatted(formatPositions(points))));

    double climbSeconds = fixture.altitudeMeters / random.nextDouble(1, 20);
    Set<ImportFixture.Triple> samples = new HashSet<>();
    double seconds = startSeconds + climbSeconds;
    for (int index = 1; index < points.size(); index++) {
      LatLng origin = points.get(index - 1);
      double lengthMeters = Cells.H3.greatCircleDistance(origin, points.get(index), LengthUnit.m);
      double bearing = getBearing(origin, points.get(index));
      for (int meters = 0; meters < lengthMeters; meters += 2) {
        LatLng point = movePoint(origin, bearing, meters);
        samples.add(
            ImportFixture.createTriple(
                point.lat, point.lng, fixture.altitudeMeters, seconds + meters / fixture.speed));
      }
      seconds += lengthMeters / fixture.speed;
    }
    for (int step = 0; step <= 100; step++) {
      double share = step / 100.0;
      samples.add(
          ImportFixture.createTriple(
              points.getFirst().lat,
              points.getFirst().lng,
              share * fixture.altitudeMeters,
              startSeconds + share * climbSeconds));
      samples.add(
          ImportFixture.createTriple(
              points.getLast().lat,
              points.getLast().lng,
              (1 - share) * fixture.altitudeMeters,
              seconds + share * climbSeconds));
    }
    assertThat(samples).allMatch(cover::contains);
    assertThat(countCells(cover)).isLessThanOrEqualTo(2 * countCells(samples) + 2);
  }

  @Property(tries = 100, seed = "2")
  void polygonCoversEverySampleInEitherWinding(
      @ForAll long seed, @ForAll @IntRange(min = 4, max = 12) int vertexCount) throws IOException {
    Random random = new Random(seed);
    LatLng center = new LatLng(random.nextDouble(-75, 75), random.nextDouble(-170, 170));
    double sizeMeters = Math.pow(10, random.nextDouble(0.5, 3.5));
    List<LatLng> ring =
        IntStream.range(0, vertexCount)
            .mapToObj(index ->
                movePoint(
                    center,
                    2 * Math.PI * index / vertexCount,
                    sizeMeters * random.nextDouble(0.05, 1)))
            .toList();
    Set<Long> cover = coverPolygon(ring);

    Set<Long> samples = new HashSet<>();
    for (int index = 0; index < vertexCount; index++) {
      LatLng first = ring.get(index);
      LatLng second = ring.get((index + 1) % vertexCount);
      for (int step = 0; step < 300; step++) {
        double latitude = first.lat + (second.lat - first.lat) * step / 300;
        double longitude = first.lng + (second.lng - first.lng) * step / 300;
        samples.add(ImportFixture.findCell(latitude, longitude));
        for (int count = 0; count < 3; count++) {
          double share = Math.sqrt(random.nextDouble());
          samples.add(
              ImportFixture.findCell(
                  center.lat + (latitude - center.lat) * share,
                  center.lng + (longitude - center.lng) * share));
        }
      }
    }
    assertThat(samples).allMatch(cover::contains);
    assertThat(cover.size()).isLessThanOrEqualTo(samples.size() * 5 / 4 + 2);
    assertThat(coverPolygon(ring.reversed())).isEqualTo(cover);
  }

  @Property(tries = 100, seed = "3")
  void circleCoversEverySampleAtAnyResolution(
      @ForAll long seed, @ForAll @IntRange(min = 2, max = 12) int resolution) {
    Random random = new Random(seed);
    // One circle in four surrounds a pentagon, and one the antimeridian.
    LatLng center =
        switch (random.nextInt(4)) {
          case 0 ->
              Cells.H3.cellToLatLng(
                  List.copyOf(Cells.H3.getPentagons(resolution)).get(random.nextInt(12)));
          case 1 -> new LatLng(random.nextDouble(-70, 70), -180);
          default -> new LatLng(random.nextDouble(-70, 70), random.nextDouble(-180, 180));
        };
    double radiusMeters =
        Math.min(
            400_000,
            random.nextDouble(8) * Cells.H3.getHexagonEdgeLengthAvg(resolution, LengthUnit.m));
    CellSet cover =
        Importer.coverCircle(
            center.lat,
            center.lng,
            radiusMeters,
            new Airspace(new AirspaceConfig(resolution, 4, 30, 60, 4, 24, List.of(), List.of())));
    for (int index = 0; index < 4000; index++) {
      LatLng point =
          movePoint(
              center,
              random.nextDouble(2 * Math.PI),
              radiusMeters * Math.min(1, random.nextDouble(2)));
      assertThat(cover.contains(Cells.H3.latLngToCell(point.lat, point.lng, resolution)))
          .as("the cell of %s", point)
          .isTrue();
    }
  }

  /** The vertices lie on a lattice, so that rings often touch, repeat or have no area. */
  @Property(tries = 300, seed = "5")
  void polygonOfAnyRingsCoversEachPointInAnOddCountOfThem(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<String> rings = new ArrayList<>();
    Path2D area = new Path2D.Double(Path2D.WIND_EVEN_ODD);
    for (int count = random.nextInt(2, 5); count > 0; count--) {
      List<LatLng> ring =
          rings.isEmpty() && random.nextBoolean()
              ? List.of(
                  new LatLng(46, 7),
                  new LatLng(46, 7.05),
                  new LatLng(46.05, 7.05),
                  new LatLng(46.05, 7))
              : Stream.generate(() ->
                      new LatLng(46 + random.nextInt(6) / 100.0, 7 + random.nextInt(6) / 100.0))
                  .limit(random.nextInt(3, 8))
                  .toList();
      rings.add(formatPositions(ring));
      area.moveTo(ring.getLast().lng, ring.getLast().lat);
      ring.forEach(vertex -> area.lineTo(vertex.lng, vertex.lat));
    }
    Set<Long> cover =
        ImportFixture.listClosedCells(
            new ImportFixture().importText("{\"type\":\"Polygon\",\"coordinates\":" + rings + "}"));
    assertThat(
            Stream.generate(
                    () -> new LatLng(random.nextDouble(46, 46.05), random.nextDouble(7, 7.05)))
                .limit(2000)
                .filter(point -> area.contains(point.lng, point.lat))
                .filter(point -> !cover.contains(ImportFixture.findCell(point.lat, point.lng))))
        .as("the open points of %s", rings)
        .isEmpty();
  }

  private static long countCells(Set<ImportFixture.Triple> triples) {
    return triples.stream().map(ImportFixture.Triple::cell).distinct().count();
  }

  private static Set<Long> coverPolygon(List<LatLng> ring) throws IOException {
    return ImportFixture.listClosedCells(
        new ImportFixture()
            .importText(
                "{\"type\":\"Polygon\",\"coordinates\":[%s]}".formatted(formatPositions(ring))));
  }

  private static String formatPositions(List<LatLng> points) {
    return points.stream().map(point -> List.of(point.lng, point.lat)).toList().toString();
  }

  private static double getBearing(LatLng origin, LatLng target) {
    double first = Math.toRadians(origin.lat);
    double second = Math.toRadians(target.lat);
    double difference = Math.toRadians(target.lng - origin.lng);
    return Math.atan2(
        Math.sin(difference) * Math.cos(second),
        Math.cos(first) * Math.sin(second)
            - Math.sin(first) * Math.cos(second) * Math.cos(difference));
  }

  private static LatLng movePoint(LatLng origin, double bearing, double meters) {
    double angle = meters / RADIUS_METERS;
    double first = Math.toRadians(origin.lat);
    double second =
        Math.asin(
            Math.sin(first) * Math.cos(angle)
                + Math.cos(first) * Math.sin(angle) * Math.cos(bearing));
    double difference =
        Math.atan2(
            Math.sin(bearing) * Math.sin(angle) * Math.cos(first),
            Math.cos(angle) - Math.sin(first) * Math.sin(second));
    return new LatLng(
        Math.toDegrees(second), Math.IEEEremainder(origin.lng + Math.toDegrees(difference), 360));
  }
}
