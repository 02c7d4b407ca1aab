package com.nightjar.skyway.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PublishedZone;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneImporterTest {
  private static final String VALID_ZONE = formatZone("valid", 8, 0, 150, "AGL");

  static List<String> listInvalidZones() {
    return List.of(
        formatZone("no elevation", 9, 500, 650, "AMSL"),
        formatZone("reversed", 9, 0, -1, "AGL"),
        formatZone("no area", 9, 0, 150, "AGL").replace("100", "-100"));
  }

  static List<String> listInvalidFiles() {
    return List.of(
        "",
        "<html>502 Bad Gateway</html>",
        formatFile(VALID_ZONE).substring(0, 40),
        "{\"features\": [], \"error\": \"timeout\"}",
        """
        <gpx><trk><trkseg>
          <trkpt lat="47" lon="9"><time>2027-01-06T13:00:00Z</time></trkpt>
          <trkpt lat="47.001" lon="9"><time>2027-01-06T13:01:00Z</time></trkpt>
        </trkseg></trk></gpx>
        """);
  }

  @ParameterizedTest
  @MethodSource("listInvalidZones")
  void invalidZoneKeepsNoOtherOpen(String zone) throws IOException {
    assertOnlyValidZoneIsClosed(readFiles(null, formatFile(zone, VALID_ZONE)));
    assertOnlyValidZoneIsClosed(readFiles(null, formatFile(zone), formatFile(VALID_ZONE)));
    ImportFixture fixture = new ImportFixture();
    assertThat(fixture.importText(formatFile(zone, VALID_ZONE))).hasSize(1);
    assertThat(fixture.zoneErrorCount).isOne();
  }

  @ParameterizedTest
  @MethodSource("listInvalidFiles")
  void invalidFileKeepsNoOtherOpen(String file) {
    assertOnlyValidZoneIsClosed(readFiles(null, file, formatFile(VALID_ZONE)));
    assertThatThrownBy(() -> readFiles(null, file).createZones("caa", true))
        .hasMessageStartingWith("file: ");
  }

  @Test
  void errorHasTheLabelOfItsZone() {
    String geoJson =
        """
        {"type": "FeatureCollection", "features": [
          {"type": "Feature", "id": "7", "geometry": {"type": "Blob"}},
          {"type": "Feature", "id": "8", "properties": {"name": "prison"},
           "geometry": {"type": "Polygon", "coordinates": []}}]}
        """;
    String kml = "<kml><Document><Placemark id=\"k\"><Polygon/></Placemark></Document></kml>";
    ZoneImporter importer =
        readFiles(null, formatFile(listInvalidZones().get(1), VALID_ZONE), geoJson, kml, "<html>");

    importer.createZones("caa", false);

    assertThat(importer.listErrorLabels()).containsExactly("reversed", "7", "prison", "k", "");
  }

  @Test
  void missingFileKeepsNoOtherOpen() {
    ZoneImporter importer = readFiles(null, formatFile(VALID_ZONE));
    importer.readFile(
        "missing",
        () -> {
          throw new NoSuchFileException("missing");
        });
    assertOnlyValidZoneIsClosed(importer);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{\"type\": \"FeatureCollection\", \"features\": []}",
        "{\"title\": \"ED-269\", \"features\": []}",
        "{\"constraints\": []}",
        "<XNOTAM-Update/>"
      })
  void fileWithoutZonesIsValid(String file) {
    ZoneImporter importer = readFiles(null, file, formatFile(VALID_ZONE));
    assertThat(importer.createZones("caa", false)).hasSize(1);
    assertThat(importer.listErrorLabels()).isEmpty();
    assertThat(readFiles(null, file).createZones("caa", true)).isEmpty();
    assertThatThrownBy(() -> readFiles(null, file).createZones("caa", false))
        .hasMessageContaining("--max-cancellations");
  }

  @Test
  void groundElevationHoldsOnlyWithinOneSiteOfAllFiles() {
    String valley = formatFile(formatZone("valley", 8, 540, 570, "AMSL"));
    String summit = formatFile(formatZone("summit", 9, 2060, 2090, "AMSL"));

    assertThat(listLayerMasks(readFiles(540.0, valley))).containsExactly(1L);
    assertThat(listLayerMasks(readFiles(540.0, valley, summit)))
        .containsExactly(Constraint.Freeze.ALL_LAYERS, Constraint.Freeze.ALL_LAYERS);
  }

  /** The elevation may be above either reference, and they are up to 110 m apart. */
  @Test
  void limitsAboveTwoReferencesCoverBothReadings() {
    String first = formatZone("first", 8, 740, 770, "AMSL");
    String second = formatZone("second", 8, 740, 770, "WGS84");

    assertThat(listLayerMasks(readFiles(540.0, formatFile(first), formatFile(second))))
        .isEqualTo(listLayerMasks(readFiles(540.0, formatFile(first, second))))
        .containsExactly(0b1000L, 0b1000L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"{\"reference\": {\"id\": \"b\"}}", "{\"details\": null}"})
  void constraintWithoutDetailsIsNotClosed(String constraint) {
    String file =
        """
        {"constraints": [%s, {"reference": {"id": "a"}, "details": {"volumes": [{"volume":
          {"outline_circle": {"center": {"lat": 47, "lng": 8}, "radius": {"value": 100, "units": "M"}}}}]}}]}
        """
            .formatted(constraint);
    ZoneImporter importer = readFiles(null, file);

    assertThat(importer.createZones("caa", false)).hasSize(1);
    assertThat(importer.listErrorLabels()).hasSize(1);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"previous\": \"zones?page=1\", \"next\": null",
        "\"links\": [{\"rel\": \"prev\"}]",
        "\"page\": 2",
        "\"offset\": 1000",
        "\"page_size\": 1"
      })
  void laterOrFullPageIsIncomplete(String marker) {
    assertOnlyValidZoneIsClosed(
        readFiles(null, formatFile(VALID_ZONE).replaceFirst("\\{", "{" + marker + ",")));
  }

  @Test
  void readsThePublishersIdOfEachFormat() {
    String polygon = "{'type':'Polygon','coordinates':[[[8,47],[8.01,47],[8,47.01],[8,47]]]}";
    String[] files =
        Stream.of(
                "{'type':'Feature','id':7,'geometry':POLYGON}",
                "{'type':'Feature','properties':{'id':'a','name':'Prison'},'geometry':POLYGON}",
                "{'type':'Feature','properties':{'identifier':'LSZH','name':'Airport','type':'PROHIBITED'},'geometry':POLYGON}",
                "<kml><Placemark id='k'><Polygon><outerBoundaryIs><LinearRing><coordinates>8,47 8.01,47 8,47.01 8,47</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark></kml>",
                "{'constraint':{'reference':{'id':'c'},'details':{'volumes':[{'volume':{'outline_circle':{'center':{'lat':47,'lng':8},'radius':{'value':100,'units':'M'}}}}]}}}",
                "POLYGON")
            .map(file -> file.replace("POLYGON", polygon).replace('\'', '"'))
            .toArray(String[]::new);

    assertThat(readFiles(null, files).createZones("caa", false))
        .map(zone -> zone.label() + "," + zone.isNamed() + "," + zone.id())
        .containsExactly(
            "7,false,7",
            "Prison,true,a",
            "LSZH,false,LSZH",
            "k,false,k",
            "c,false,c",
            "area,false,");
  }

  private static void assertOnlyValidZoneIsClosed(ZoneImporter importer) {
    assertThat(importer.createZones("caa", false))
        .flatExtracting(PublishedZone::plans)
        .extracting(Plan::reference)
        .containsExactly("valid");
    assertThat(importer.listErrorLabels()).hasSize(1);
    assertThat(importer.listWarnings()).anyMatch(warning -> warning.contains("NOT CLOSED"));
  }

  private static List<Long> listLayerMasks(ZoneImporter importer) {
    return ImportFixture.listConstraints(
            importer.createZones("caa", false).stream()
                .flatMap(zone -> zone.plans().stream())
                .toList())
        .stream()
        .map(constraint -> ((Constraint.Freeze) constraint).layerMask())
        .toList();
  }

  private static ZoneImporter readFiles(Double groundMeters, String... files) {
    ZoneImporter importer =
        new ZoneImporter(
            ImportFixture.AIRSPACE,
            ImportOptions.createForZones(groundMeters, null, Set.of()),
            ImportFixture.NOW);
    for (String file : files) {
      importer.readFile(
          "file", () -> new ByteArrayInputStream(file.getBytes(StandardCharsets.UTF_8)));
    }
    return importer;
  }

  private static String formatFile(String... zones) {
    return "{\"features\": [" + String.join(",", zones) + "]}";
  }

  private static String formatZone(
      String name, int longitude, int lowerMeters, int upperMeters, String reference) {
    return """
    {"identifier": "%s", "restriction": "PROHIBITED", "geometry": [{"uomDimensions": "M",
      "horizontalProjection": {"type": "Circle", "center": [%d, 47], "radius": 100},
      "lowerLimit": %d, "upperLimit": %d,
      "lowerVerticalReference": "%s", "upperVerticalReference": "%<s"}]}
    """
        .formatted(name, longitude, lowerMeters, upperMeters, reference);
  }
}
