package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.createTriple;
import static com.nightjar.skyway.importer.ImportFixture.expandTriples;
import static com.nightjar.skyway.importer.ImportFixture.findCell;
import static com.nightjar.skyway.importer.ImportFixture.listLayers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FlightImportTest {
  private static final String ROUTE =
      """
      {"type": "Feature", "properties": {"name": "Zürich run"},
       "geometry": {"type": "LineString", "coordinates": [[8.5, 47.4], [8.54, 47.4]]}}
      """;

  private static final String KML =
      """
      <kml xmlns="http://www.opengis.net/kml/2.2"><Document>
        <Placemark><name>path</name><LineString><altitudeMode>%s</altitudeMode>
          <coordinates>8.5,47.4,470
            8.54, 47.4, 470</coordinates></LineString></Placemark>
        <Placemark><Polygon><outerBoundaryIs><LinearRing>
          <coordinates>8,47 8.01,47 8,47.01 8,47</coordinates>
        </LinearRing></outerBoundaryIs></Polygon></Placemark>
      </Document></kml>
      """;

  private static final String MISSION =
      """
      {"fileType": "Plan", "mission": {"cruiseSpeed": 10, "hoverSpeed": 10,
        "plannedHomePosition": [47.4, 8.5, 400], "items": [
          {"command": 22, "frame": 3, "params": [0, 0, 0, null, 47.4, 8.5, 40]},
          {"command": 2000, "frame": 2, "params": [0, 0, 1, 0, 0, 0, 0]},
          {"command": 16, "frame": 3, "params": [600, 0, 0, null, 47.4, 8.54, 40]},
          {"command": 16, "frame": 3, "params": [0, 0, 0, null, 47.42, 8.54, 40]},
          {"command": %d, "frame": 2, "params": [0, 0, 0, 0, 0, 0, 0]}]}}
      """;

  static final String VOLUME =
      """
      {"extents": [{"volume": {
        "outline_circle": {"center": {"lat": 32.6, "lng": -117.1}, "radius": {"value": 300, "units": "M"}},
        "altitude_lower": {"value": 5, "reference": "W84", "units": "M"},
        "altitude_upper": {"value": 35, "reference": "W84", "units": "M"}},
        "time_start": {"value": "2027-01-06T14:10:00+02:00", "format": "RFC3339"},
        "time_end": {"value": "2027-01-06T12:12:00Z", "format": "RFC3339"}}]}
      """;

  private final ImportFixture fixture = new ImportFixture();

  @Test
  void namesEachMissingOption() throws IOException {
    assertThatThrownBy(() -> fixture.importText(ROUTE)).hasMessageContaining("pass --start");
    fixture.start = NOW;
    assertThatThrownBy(() -> fixture.importText(ROUTE)).hasMessageContaining("pass --altitude-m");
    fixture.altitudeMeters = 70.0;
    assertThatThrownBy(() -> fixture.importText(ROUTE)).hasMessageContaining("pass --speed-mps");
    fixture.speed = 15.0;
    assertThat(fixture.importText(ROUTE)).extracting(Plan::reference).containsExactly("Zürich run");
  }

  @Test
  void reservesLowerLayersOnlyAtTakeOffAndLanding() throws IOException {
    setRouteOptions();
    Set<ImportFixture.Triple> triples = expandTriples(fixture.importText(ROUTE));
    assertThat(listLayers(triples, 47.4, 8.5)).containsExactly(0, 1, 2);
    assertThat(listLayers(triples, 47.4, 8.52)).containsExactly(2);
    assertThat(listLayers(triples, 47.4, 8.54)).containsExactly(0, 1, 2);
    assertThat(triples)
        .doesNotContain(createTriple(47.4, 8.54, 70, 0), createTriple(47.4, 8.5, 70, 200));
  }

  @Test
  void reservesTheWholeRouteUntilTheEndWithoutASpeed() throws IOException {
    setRouteOptions();
    fixture.end = NOW.plusSeconds(100);
    assertThatThrownBy(() -> fixture.importText(ROUTE))
        .hasMessageContaining("takes at least 201 s");
    fixture.speed = null;
    assertThat(expandTriples(fixture.importText(ROUTE)))
        .contains(createTriple(47.4, 8.54, 70, 0), createTriple(47.4, 8.5, 70, 99))
        .doesNotContain(createTriple(47.4, 8.54, 70, 120));
  }

  @Test
  void refusesARouteAboveTheCeiling() {
    setRouteOptions();
    fixture.altitudeMeters = 121.0;
    assertThatThrownBy(() -> fixture.importText(ROUTE)).hasMessageContaining("ceiling of 120 m");
  }

  @Test
  void convertsGeoJsonHeightsFromTheEllipsoid() throws IOException {
    setRouteOptions();
    String route = ROUTE.replace("47.4]", "47.4, 540]");
    assertThatThrownBy(() -> fixture.importText(route))
        .hasMessageContainingAll("--ground-elevation-m", "WGS84");
    fixture.groundMeters = 500.0;
    assertThat(listLayers(expandTriples(fixture.importText(route)), 47.4, 8.52)).containsExactly(1);
    fixture.groundMeters = 600.0;
    assertThatThrownBy(() -> fixture.importText(route))
        .hasMessageContaining("60.0 m below the ground");
  }

  @Test
  void refusesAFlightInAFileWithTwoHeightReferences() throws IOException {
    setRouteOptions();
    fixture.groundMeters = 500.0;
    String file =
        """
        {"type": "FeatureCollection", "features": [%s,
          {"type": "Feature", "properties": {"identifier": "a", "type": "PROHIBITED"}, "geometry":
            {"type": "Polygon", "coordinates": [[[8.6, 47.4], [8.601, 47.4], [8.6, 47.401], [8.6, 47.4]]],
             "layer": {"upper": 560, "upperReference": "%s", "lower": 0, "lowerReference": "AGL", "uom": "m"}}}]}
        """;
    String route = ROUTE.replace("47.4]", "47.4, 540]");

    assertThat(fixture.importText(file.formatted(route, "WGS84"))).hasSize(2);
    assertThatThrownBy(() -> fixture.importText(file.formatted(route, "AMSL")))
        .hasMessageContaining("heights above both mean sea level and the WGS84 ellipsoid");
  }

  @Test
  void keepsIdenticalRoutesAsSeparatePlans() throws IOException {
    setRouteOptions();
    assertThat(
            fixture.importText(
                "{\"type\":\"FeatureCollection\",\"features\":[" + ROUTE + "," + ROUTE + "]}"))
        .extracting(Plan::reference)
        .hasSize(2)
        .doesNotHaveDuplicates();
  }

  @Test
  void readsFilesWithAByteOrderMarkAndCrlf() throws IOException {
    setRouteOptions();
    for (String text : List.of(ROUTE, KML.formatted("clampToGround"))) {
      String saved = "\uFEFF" + text.replace("\n", "\r\n");
      assertThat(fixture.importText(saved)).isEqualTo(fixture.importText(text));
      assertThat(fixture.importBytes(saved.getBytes(StandardCharsets.UTF_16LE)))
          .isEqualTo(fixture.importText(text));
    }
  }

  @Test
  void readsKmlPathsAndSkipsPolygons() throws IOException {
    setRouteOptions();
    assertThatThrownBy(() -> fixture.importText(KML.formatted("absolute")))
        .hasMessageContainingAll("--ground-elevation-m", "sea level");
    fixture.groundMeters = 370.0;
    List<Plan> plans = fixture.importText(KML.formatted("absolute"));
    assertThat(plans).extracting(Plan::reference).containsExactly("path");
    assertThat(listLayers(expandTriples(plans), 47.4, 8.52)).containsExactly(3);
    fixture.polygonRole = AreaRole.CLOSURE;
    assertThat(ImportFixture.listClosedCells(fixture.importText(KML.formatted("absolute"))))
        .contains(findCell(47.003, 8.003));
  }

  @Test
  void refusesXmlEntities(@TempDir Path directory) throws IOException {
    setRouteOptions();
    Path file = Files.writeString(directory.resolve("entity.txt"), "content");
    String kml =
        "<!DOCTYPE kml [<!ENTITY e SYSTEM \"%s\">]>".formatted(file.toUri())
            + KML.formatted("").replace("path", "&e;");
    assertThatThrownBy(() -> fixture.importText(kml)).hasMessageContaining("DOCTYPE");
  }

  @Test
  void coversAMissionsHoldAndItsReturnLeg() throws IOException {
    fixture.airframe = Airframe.ROTORCRAFT;
    fixture.start = NOW;
    Set<ImportFixture.Triple> triples = expandTriples(fixture.importText(MISSION.formatted(20)));
    assertThat(listLayers(triples, 47.4, 8.52)).containsExactly(1);
    assertThat(triples).contains(createTriple(47.4, 8.54, 40, 880));
    assertThat(listLayers(triples, 47.41, 8.52)).containsExactly(1, 2, 3);
    fixture.groundMeters = 370.0;
    assertThat(listLayers(expandTriples(fixture.importText(MISSION.formatted(20))), 47.4, 8.52))
        .containsExactly(2);
  }

  @Test
  void refusesAMissionWithAJump() {
    assertThatThrownBy(() -> fixture.importText(MISSION.formatted(177)))
        .hasMessageContaining("mission.items[4].command is 177");
  }

  @Test
  void convertsAndShiftsVolume4d() throws IOException {
    assertThatThrownBy(() -> fixture.importText(VOLUME))
        .hasMessageContaining("--ground-elevation-m");
    fixture.groundMeters = -30.0;
    Reservation reservation = fixture.importText(VOLUME).getFirst().reservations().getFirst();
    assertThat(reservation.layerMask()).isEqualTo(0b110);
    assertThat(reservation.window())
        .isEqualTo(ImportFixture.createWindow("2027-01-06T12:10:00Z", "2027-01-06T12:12:00Z"));
    fixture.start = NOW.plusSeconds(3600);
    assertThat(fixture.importText(VOLUME).getFirst().findEnclosingWindow())
        .isEqualTo(ImportFixture.createWindow("2027-01-06T13:00:00Z", "2027-01-06T13:02:00Z"));
  }

  @Test
  void givesOnePlanForALongFlight() throws IOException {
    fixture.groundMeters = -30.0;
    int triplesPerSlot = expandTriples(fixture.importText(VOLUME)).size() / 2;
    fixture.start = NOW;
    fixture.end = NOW.plus(Duration.ofDays(1));
    List<Plan> plans = fixture.importText(VOLUME);
    assertThat(plans).hasSize(1);
    assertThat(expandTriples(plans)).hasSize(triplesPerSlot * 1440);
  }

  @Property(tries = 1000, seed = "4")
  void answersAMutatedFileWithPlansOrAMessage(@ForAll long seed) throws IOException {
    Random random = new Random(seed);
    List<String> files =
        List.of(
            ROUTE,
            KML.formatted("absolute"),
            MISSION.formatted(20),
            VOLUME,
            ZoneImportTest.ED_269,
            ZoneImportTest.ED_318,
            MissionImportTest.WAYPOINT_FILE,
            MissionImportTest.createMission(
                12, 2, MissionImportTest.STRUCTURE_SCAN, MissionImportTest.LANDING_PATTERN),
            RouteFormatTest.WPML,
            RouteFormatTest.LITCHI,
            RouteFormatTest.GPX);
    List<String> values =
        List.of(
            "null",
            "[]",
            "{}",
            "\"\"",
            "-1",
            "0",
            "1e400",
            "1e30",
            "true",
            "[[]]",
            "\"+999999999-12-31T23:59:59Z\"",
            "\"0000-01-01T00:00:00Z\"");
    String text = files.get(random.nextInt(files.size()));
    List<MatchResult> tokens =
        Pattern.compile("\"[^\"]*\"|-?[\\d.]{2,}|\\[[^\\[\\]{}]*]|\\{[^{}]*}")
            .matcher(text)
            .results()
            .toList();
    MatchResult token = tokens.get(random.nextInt(tokens.size()));
    String mutated =
        text.substring(0, token.start())
            + values.get(random.nextInt(values.size()))
            + text.substring(token.end());
    setRouteOptions();
    fixture.groundMeters = text.equals(VOLUME) ? -30.0 : 400.0;
    try {
      assertThat(fixture.importText(mutated)).isNotEmpty();
    } catch (RequestException error) {
      assertThat(error.getMessage()).isNotBlank();
    }
  }

  private void setRouteOptions() {
    fixture.start = NOW;
    fixture.altitudeMeters = 70.0;
    fixture.speed = 15.0;
  }
}
