package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.AIRSPACE;
import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.findCell;
import static com.nightjar.skyway.importer.ImportFixture.listClosedCells;
import static com.nightjar.skyway.importer.ImportFixture.listConstraints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each geometry of a file is closed or reported as not closed. */
class CompleteClosureTest {
  private static final String OUTLINE = "[[7,46],[7.1,46],[7.1,46.1],[7,46.1],[7,46]]";
  private static final String HOLE = "[[7.02,46.02],[7.08,46.02],[7.08,46.08],[7.02,46.08]]";
  private static final String DISTANT_RING = "[[8,46],[8.04,46],[8.04,46.04],[8,46.04],[8,46]]";
  private static final String DISTANT_POLYGON =
      "{'type':'Polygon','coordinates':[" + DISTANT_RING + "]}";
  private static final String VALID_ZONE =
      createFeature("'name':'valid'", "Polygon", "[" + OUTLINE + "]");
  private static final long CENTER_CELL = findCell(46.05, 7.05);
  private static final long DISTANT_CELL = findCell(46.02, 8.02);
  private static final String KML =
      """
      <kml><Document><Placemark><name>valid</name><Polygon><outerBoundaryIs><LinearRing>
        <coordinates>7,46 7.1,46 7.1,46.1 7,46.1</coordinates></LinearRing></outerBoundaryIs></Polygon>
      </Placemark><Placemark><name>other</name>%s</Placemark></Document></kml>
      """;

  private final ImportFixture fixture = new ImportFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[[7.01,46.01],[7.02,46.01],[7.02,46.02]]," + OUTLINE,
        OUTLINE + "," + OUTLINE,
        OUTLINE + ",[[7,46],[7.1,46],[7.1,46.1],[7.001,46.099]]",
        "[[6.9,46],[7,46],[7,46.1],[6.9,46.1]]," + OUTLINE,
        "[[6.9,46.01],[7.07,46.01],[7.07,46.09],[6.9,46.09]]," + OUTLINE,
        OUTLINE + ",[[7.04,46.04],[7.06,46.04],[7.06,46.06],[7.04,46.06]]," + HOLE
      })
  void closesTheInteriorOfEachRingThatIsNoHole(String rings) throws IOException {
    String feature = createFeature("", "Polygon", "[" + rings + "]");
    assertThat(listClosedCells(importFeatures(feature))).contains(CENTER_CELL);
    assertThat(coverAreas(feature)).contains(CENTER_CELL);
  }

  @Test
  void keepsTheHoleOfARepairedPolygonOpen() throws IOException {
    String rings = "[%s,%s,%s]".formatted(OUTLINE, HOLE, DISTANT_RING);
    assertThat(coverAreas(createFeature("", "Polygon", rings)))
        .contains(findCell(46.01, 7.01), DISTANT_CELL)
        .doesNotContain(CENTER_CELL);
  }

  @Test
  void closesAnAreaThatIsDrawnAsALine() throws IOException {
    String geoJson = createCollection(VALID_ZONE, createFeature("", "LineString", DISTANT_RING));
    assertThat(listClosedCells(importJson(geoJson))).contains(CENTER_CELL, DISTANT_CELL);
    assertThat(coverAreas(geoJson)).contains(CENTER_CELL, DISTANT_CELL);
    String kml =
        KML.formatted(
            "<LineString><coordinates>8,46 8.04,46 8.04,46.04 8,46.04 8,46.001</coordinates></LineString>");
    fixture.polygonRole = AreaRole.CLOSURE;
    assertThat(listClosedCells(fixture.importText(kml))).contains(CENTER_CELL, DISTANT_CELL);
    assertThat(coverAreas(kml)).contains(CENTER_CELL, DISTANT_CELL);
  }

  @Test
  void readsARoundTripBesideAZoneAsAFlightOnlyWithAFlightOption() throws IOException {
    fixture.start = NOW;
    fixture.end = NOW.plusSeconds(1800);
    fixture.groundMeters = 0.0;
    String line = createFeature("", "LineString", DISTANT_RING.replaceAll("(\\d)]", "$1,50]"));
    assertOnlyValidZoneIsClosed(importFeatures(VALID_ZONE, line));
    fixture.speed = 20.0;
    assertThat(importFeatures(VALID_ZONE, line).getLast().reservations()).isNotEmpty();
    assertThat(fixture.warnings).noneMatch(warning -> warning.contains("NOT CLOSED"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'geometry':{'type':'LineString','coordinates':[[8,46],[8.1,46]]}",
        "'geometry':{'type':'Point','coordinates':[7.05,46.05]},'properties':{'Radius':9000}",
        "'geometry':{'type':'Point','coordinates':[7.05,46.05]},'properties':{'bufferzone':'9 km'}",
        "'geometry':{'type':'Point','coordinates':[7.05,46.05]},'properties':{'o':{'rayon':9000}}",
        "'geometry':{'type':'MultiPoint','coordinates':[[8,46]]},'properties':{'radius_m':900}",
        "'geometry':{'type':'Point','coordinates':[7.05,46.05],'radius':9000}",
        "'geometry':{'type':'Circle','coordinates':[8,46],'radius':900}",
        "'geometry':{'type':'GeometryCollection','geometries':[]}",
        "'geometry':null",
        "'Geometry':" + DISTANT_POLYGON
      })
  void reportsAFeatureOfUndeterminedAreaAndClosesTheOthers(String members) throws IOException {
    String document = createCollection(VALID_ZONE, "{'type':'Feature'," + members + "}");
    assertOnlyValidZoneIsClosed(importJson(document));
    assertThatThrownBy(() -> coverAreas(document)).hasMessageContaining("features[1]");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<LineString><coordinates>8,46 8.1,46</coordinates></LineString>",
        "<ExtendedData><Data name='Radius'><value>9000</value></Data></ExtendedData>"
            + "<Point><coordinates>7.05,46.05</coordinates></Point>",
        "<Circle/>"
      })
  void reportsAPlacemarkOfUndeterminedAreaAndClosesTheOthers(String content) throws IOException {
    fixture.polygonRole = AreaRole.CLOSURE;
    assertOnlyValidZoneIsClosed(fixture.importText(KML.formatted(content)));
    assertThatThrownBy(() -> coverAreas(KML.formatted(content))).hasMessageContaining("other");
  }

  @Test
  void skipsOnlyAPointThatLabelsAnArea() throws IOException {
    importFeatures(VALID_ZONE, createFeature("'marker-radius':5", "Point", "[7.05,46.05]"));
    assertThat(fixture.warnings).noneMatch(warning -> warning.contains("NOT CLOSED"));
    String document = createCollection(VALID_ZONE, createFeature("", "Point", "[8.02,46.02]"));
    assertOnlyValidZoneIsClosed(importJson(document));
    assertThat(coverAreas(document)).contains(CENTER_CELL, DISTANT_CELL);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        DISTANT_POLYGON,
        "{'type':'FeatureCollection','features':[{'type':'Feature','geometry':"
            + DISTANT_POLYGON
            + "}]}",
        "[{'type':'Feature','geometry':" + DISTANT_POLYGON + "}]"
      })
  void closesTheMembersOfAMergedFile(String member) throws IOException {
    String document = createCollection(VALID_ZONE, member);
    assertThat(listClosedCells(importJson(document))).contains(CENTER_CELL, DISTANT_CELL);
    assertThat(coverAreas(document)).contains(CENTER_CELL, DISTANT_CELL);
  }

  @Test
  void closesTheOutlineOfAGpxTrackAndReportsAnOpenOne() throws IOException {
    fixture.polygonRole = AreaRole.CLOSURE;
    String gpx =
        """
        <gpx><trk><trkseg><trkpt lat="46" lon="7"><ele>500</ele></trkpt><trkpt lat="46" lon="7.04"/>
        <trkpt lat="46.04" lon="7.04"/><trkpt lat="46.04" lon="7"/><trkpt lat="46" lon="7"/></trkseg></trk>
        <rte><rtept lat="45" lon="7"/><rtept lat="45" lon="7.04"/></rte></gpx>
        """;
    assertThat(ImportFixture.listClosedCells(fixture.importText(gpx)))
        .contains(ImportFixture.findCell(46.02, 7.02));
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("NOT CLOSED"));
  }

  @Test
  void closesTheCentreOfOneRingWithTwoOppositeLaps() throws IOException {
    String ring =
        "[[7,46],[7.04,46],[7.04,46.04],[7,46.04],[7,46],[7.0001,46.0401],[7.0401,46.0401],[7.0401,46.0001],[7,46]]";
    assertThat(coverAreas(createFeature("", "LineString", ring)))
        .contains(ImportFixture.findCell(46.02, 7.02));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [7.01,46.01],[7.01,46.03],[7.03,46.03],[7.03,46.01],[7.01,46.01]                     | false
          [7.01,46.01],[7.03,46.01],[7.03,46.03],[7.01,46.03],[7.01,46.01]                     | true
          [7.01,46.01],[7.01,46.05],[7.03,46.05],[7.03,46.01],[7.01,46.01]                     | true
          [7.01,46.03],[7.03,46.03],[7.03,46.01]                                               | true
          [7.001,46.001],[7.001,46.039],[7.039,46.039],[7.039,46.001],[7.001,46.001]           | true
          """)
  void omitsOnlyHoleOfOppositeWindingBehindCutLine(String innerVertices, boolean isCentreClosed)
      throws IOException {
    String rings =
        "[[[7,46],[7.04,46],[7.04,46.04],[7,46.04],[7,46]," + innerVertices + ",[7,46]]]";

    var cells = coverAreas(createFeature("", "Polygon", rings));

    assertThat(cells).contains(ImportFixture.findCell(46.02, 7.035));
    assertThat(cells.contains(ImportFixture.findCell(46.02, 7.02))).isEqualTo(isCentreClosed);
    fixture.polygonRole = AreaRole.CLOSURE;
    importJson(createFeature("", "Polygon", rings));
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("except holes"));
  }

  @Test
  void reportsAGpxWaypointOutsideEveryOutline() throws IOException {
    fixture.polygonRole = AreaRole.CLOSURE;
    fixture.importText(
        """
        <gpx><wpt lat="45" lon="7"/><rte><rtept lat="46" lon="7"/><rtept lat="46" lon="7.04"/>
        <rtept lat="46.04" lon="7"/><rtept lat="46" lon="7"/></rte></gpx>
        """);
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("NOT CLOSED"));
  }

  @Test
  void reportsAVolumeOutsideEveryZone() throws IOException {
    String volume = "{'horizontalProjection':" + DISTANT_POLYGON + "}";
    importJson("[" + ZoneImportTest.ED_269 + "," + volume + "]");
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("NOT CLOSED"));
    String outline =
        "{'outline_circle':{'center':{'lat':46,'lng':7},'radius':{'value':50,'units':'M'}}}";
    for (String other : List.of(outline, DISTANT_POLYGON)) {
      assertThatThrownBy(
              () -> coverAreas("[{'volumes':[{'volume':%s}]},%s]".formatted(outline, other)))
          .hasMessageContaining("[1]");
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'USPACE'",
        "'restriction':'NO_RESTRICTION'",
        "'map_date':'2027-01-08','max_altitude':120",
        "'type':'PROHIBITED','upper':'FL 95','applicability':[{'season':'winter'}]"
      })
  void coversAnAreaWhateverItsRestrictionHeightAndTime(String properties) throws IOException {
    String zone = createFeature(properties, "Polygon", "[" + DISTANT_RING + "]");
    assertThat(coverAreas(createCollection(VALID_ZONE, zone))).contains(DISTANT_CELL);
  }

  @Test
  void appliesAUnitThatStandsOutsideTheLimits() throws IOException {
    String limits = "{'lower':100,'lowerReference':'AGL','upper':250,'upperReference':'AGL'}";
    String zone = createFeature("'type':'PROHIBITED'%s", "Polygon", "[" + DISTANT_RING + "]%s");
    String nestedZone = zone.formatted(",'verticalLayer':" + limits, "");
    // The limits may also have ED-318's default unit, and 250 m are 820 ft.
    List<Plan> expected =
        importFeatures(nestedZone.replace("'lower'", "'uom':'ft','lower'").replace("250", "820"));
    for (String document :
        List.of(
            zone.formatted(",'uom':'ft','verticalLayer':" + limits, ""),
            zone.formatted(",'uom':'ft'", ",'layer':" + limits),
            createCollection(nestedZone).replace("'features'", "'uom':'ft','features'"))) {
      assertThat(importJson(document)).isEqualTo(expected);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "00:00:00+01:00, 23:59:59Z, 2027-01-10",
    "00:00:00+01:00, 24:00:00Z, 2027-03-01",
    "00:00:00+14:00, 23:59:59-12:00, 2027-03-01"
  })
  void closesAWholeDayThatHasTwoOffsets(String start, String end, String endDate)
      throws IOException {
    String properties =
        "'type':'PROHIBITED','endDateTime':'%sT00:00:00Z','schedule':[{'day':'ANY','startTime':'%s','endTime':'%s'}]"
            .formatted(endDate, start, end);
    List<Plan> plans = importFeatures(createFeature(properties, "Polygon", "[" + HOLE + "]"));
    long firstSlot = NOW.getEpochSecond() / 60;
    assertThat(LongStream.range(firstSlot, firstSlot + 72 * 60))
        .allMatch(slot ->
            listConstraints(plans).stream().anyMatch(freeze -> freeze.coversSlot(slot, AIRSPACE)));
  }

  @Test
  void closesAZoneWhoseNameHasAnUnpairedSurrogate() throws IOException {
    assertThat(importFeatures(VALID_ZONE, VALID_ZONE.replace("valid", "cut \\ud83d"))).hasSize(2);
  }

  @Test
  void reportsPointWithRadiusInItsStyle() throws IOException {
    assertOnlyValidZoneIsClosed(
        importFeatures(
            VALID_ZONE, createFeature("'style':{'radius':9000}", "Point", "[7.05,46.05]")));
  }

  @Test
  void coversEachClosedSegmentOfTrack() throws IOException {
    String corner = "<trkpt lat='%s' lon='%s'/>";
    List<String> segments =
        Stream.of(
                new double[] {46, 7, 0.03},
                new double[] {46.06, 7.03, 0.003},
                new double[] {45.96, 7.01, 0.003})
            .map(square ->
                Stream.of(
                        List.of(-1, -1),
                        List.of(-1, 1),
                        List.of(1, 1),
                        List.of(1, -1),
                        List.of(-1, -1))
                    .map(signs ->
                        corner.formatted(
                            square[0] + signs.getFirst() * square[2],
                            square[1] + signs.getLast() * square[2]))
                    .collect(Collectors.joining("", "<trkseg>", "</trkseg>")))
            .toList();
    String document = "<gpx xmlns='http://www.topografix.com/GPX/1/1'><trk>%s</trk></gpx>";
    assertThat(coverAreas(document.formatted(String.join("", segments))))
        .isEqualTo(coverAreas(document.formatted(String.join("</trk><trk>", segments))));
  }

  @Test
  void coversCentreOfOutlineWhoseSegmentsAreNarrowArms() throws IOException {
    StringBuilder segments = new StringBuilder();
    for (int arm = 0; arm < 8; arm++) {
      segments.append("<trkseg>");
      for (int index = 0; index < 4; index++) {
        double angle = Math.PI / 4 * (arm + (index < 2 ? 0.45 * index : 1 - 0.45 * (3 - index)));
        double radius = index % 3 == 0 ? 0.01 : 0.08;
        segments.append(
            "<trkpt lat='%s' lon='%s'/>"
                .formatted(1 + radius * Math.sin(angle), 1 + radius * Math.cos(angle)));
      }
      segments.append("</trkseg>");
    }
    assertThat(
            coverAreas(
                "<gpx xmlns='http://www.topografix.com/GPX/1/1'><trk>%s</trk></gpx>"
                    .formatted(segments)))
        .contains(ImportFixture.findCell(1, 1));
  }

  @Test
  void coversCentreOfTwoLapsInOppositeDirections() throws IOException {
    List<String> lap =
        Stream.of(
                "0.99' lon='0.99",
                "0.99' lon='1.01",
                "1.01' lon='1.01",
                "1.01' lon='0.99",
                "0.991' lon='0.99")
            .map("<trkpt lat='%s'/>"::formatted)
            .toList();
    String document =
        "<gpx xmlns='http://www.topografix.com/GPX/1/1'><trk><trkseg>%s</trkseg><trkseg>%s</trkseg></trk></gpx>";
    assertThat(
            coverAreas(
                document.formatted(
                    String.join("", lap),
                    String.join("", lap.reversed()).replace("1.01", "1.0101"))))
        .contains(ImportFixture.findCell(1, 1));
  }

  @Test
  void reportsOpenLineAmongStatedClosures() throws IOException {
    fixture.polygonRole = AreaRole.CLOSURE;
    fixture.start = NOW;
    fixture.end = NOW.plusSeconds(600);
    fixture.groundMeters = 0.0;
    assertOnlyValidZoneIsClosed(
        importFeatures(
            VALID_ZONE,
            createFeature(
                "", "LineString", "[[8,46,50],[8.01,46,50],[8.01,46.01,50],[8,46.01,50]]")));
  }

  @Test
  @Timeout(value = 20, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void checksAttributesOfCollectionOnce() {
    String attributes =
        LongStream.range(0, 10_000).mapToObj("'q%d':1"::formatted).collect(Collectors.joining(","));
    String features = String.join(",", Collections.nCopies(10_000, "{'type':'Point'}"));
    String document = "{'type':'FeatureCollection','properties':{%s},'features':[%s]}";
    fixture.polygonRole = AreaRole.RESERVATION;
    assertThatThrownBy(() -> importJson(document.formatted(attributes, features)))
        .isInstanceOf(RequestException.class);
  }

  @ParameterizedTest
  @ValueSource(strings = {"linewidth", "acceptance_radius"})
  void acceptsRouteAndWaypointWithHarmlessSize(String name) throws IOException {
    fixture.start = NOW;
    fixture.altitudeMeters = 50.0;
    fixture.speed = 10.0;
    String properties = "'%s':5".formatted(name);
    assertThat(
            importFeatures(
                createFeature(
                    name.equals("linewidth") ? properties : "", "LineString", "[[8,46],[8.01,46]]"),
                createFeature(properties, "Point", "[8,46]")))
        .hasSize(1);
    assertThat(fixture.warnings).noneMatch(warning -> warning.contains("NOT CLOSED"));
  }

  private void assertOnlyValidZoneIsClosed(List<Plan> plans) {
    assertThat(plans).extracting(Plan::reference).containsExactly("valid");
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("is NOT CLOSED"));
  }

  private List<Plan> importFeatures(String... features) throws IOException {
    return importJson(createCollection(features));
  }

  private List<Plan> importJson(String document) throws IOException {
    return fixture.importText(document.replace('\'', '"'));
  }

  private static List<Long> coverAreas(String document) throws IOException {
    ImportOptions options =
        new ImportOptions(NOW, NOW.plusSeconds(60), null, null, null, AreaRole.CLOSURE);
    byte[] content = document.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
    return new Importer(AIRSPACE, options, NOW)
        .coverAreas(new ByteArrayInputStream(content)).stream().boxed().toList();
  }

  private static String createCollection(String... features) {
    return "{'type':'FeatureCollection','features':[" + String.join(",", features) + "]}";
  }

  private static String createFeature(String properties, String type, String coordinates) {
    return "{'type':'Feature','properties':{%s},'geometry':{'type':'%s','coordinates':%s}}"
        .formatted(properties, type, coordinates);
  }
}
