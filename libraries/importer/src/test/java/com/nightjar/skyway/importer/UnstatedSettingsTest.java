package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.createTriple;
import static com.nightjar.skyway.importer.ImportFixture.findCell;
import static com.nightjar.skyway.importer.ImportFixture.listClosedCells;
import static com.nightjar.skyway.importer.ImportFixture.listConstraints;
import static com.nightjar.skyway.importer.ImportFixture.listLayers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Constraint;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a file leaves something open, the import covers every case or asks for an option. */
class UnstatedSettingsTest {
  private static final String POLYGON =
      """
      {"type": "Feature", "properties": {"total": 7}, "geometry": {"type": "Polygon",
       "coordinates": [[[8.5, 47.4], [8.51, 47.4], [8.51, 47.41], [8.5, 47.41], [8.5, 47.4]]]}}
      """;
  private static final String ZONE =
      """
      {"identifier": "%s", "restriction": "PROHIBITED", "geometry": [{"uomDimensions": "M",
       "lowerLimit": %d, "lowerVerticalReference": "AMSL", "upperLimit": %d, "upperVerticalReference": "AMSL",
       "horizontalProjection": {"type": "Circle", "center": [%s, 47.4], "radius": 400}}]}
      """;
  private static final String WAYPOINT_FILE =
      """
      QGC WPL 110
      0 1 0 16 0 0 0 0 47.4 8.5 0 1
      1 0 3 22 0 0 0 0 0 0 100 1
      2 0 3 16 0 0 0 0 47.4 8.54 40 1
      3 0 3 16 0 0 0 0 47.4 8.56 40 1
      4 0 3 %s 1
      """;

  private final ImportFixture fixture = new ImportFixture();

  @BeforeEach
  void setStart() {
    fixture.start = NOW;
  }

  @ParameterizedTest
  @ValueSource(strings = {RouteFormatTest.WPML, RouteFormatTest.LITCHI})
  void requiresTakeOffPointAndReservesLegFromIt(String mission) throws IOException {
    assertThatThrownBy(() -> fixture.importText(mission)).hasMessageContaining("--take-off-point");
    fixture.takeOffPoint = "47.38, 8.5";
    assertThat(listLayers(fixture.importTriples(mission), 47.39, 8.5)).contains(0, 1, 2);
    fixture.takeOffPoint = "47,38;8,5";
    assertThatThrownBy(() -> fixture.importText(mission))
        .hasMessageContaining("LATITUDE,LONGITUDE");
  }

  @Test
  void coversBothFinishActionsOfLitchiByDefault() throws IOException {
    fixture.takeOffPoint = "first-waypoint";
    Set<ImportFixture.Triple> triples = fixture.importTriples(RouteFormatTest.LITCHI);
    assertThat(listLayers(triples, 47.41, 8.52)).contains(2, 3);
    fixture.finishAction = MissionOptions.FinishAction.RETURN;
    assertThat(triples).containsAll(fixture.importTriples(RouteFormatTest.LITCHI));
    fixture.finishAction = MissionOptions.FinishAction.LAND;
    Set<ImportFixture.Triple> landingTriples = fixture.importTriples(RouteFormatTest.LITCHI);
    assertThat(triples).containsAll(landingTriples);
    assertThat(listLayers(landingTriples, 47.41, 8.52)).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(strings = {"21 0 0 0 0 47.42 8.56 0", "20 0 0 0 0 0 0 0"})
  void coversEveryAirframeByDefault(String lastItem) throws IOException {
    fixture.speed = 20.0;
    String mission = WAYPOINT_FILE.formatted(lastItem);
    Set<ImportFixture.Triple> triples = fixture.importTriples(mission);
    assertThat(triples).contains(createTriple(47.4, 8.491, 70, 35));
    for (Airframe airframe : Airframe.values()) {
      fixture.airframe = airframe;
      assertThat(fixture.importTriples(mission)).allMatch(triples::contains);
    }
    fixture.airframe = Airframe.ROTORCRAFT;
    assertThat(listLayers(fixture.importTriples(mission), 47.4, 8.491)).isEmpty();
  }

  @Test
  void coversVtolApproachThatOnlyAutopilotSelects() throws IOException {
    fixture.speed = 20.0;
    String mission = WAYPOINT_FILE.formatted("85 0 0 0 0 47.4 8.6 105");
    assertThat(listLayers(fixture.importTriples(mission), 47.4, 8.6)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void refusesRotorcraftForMissionOfVtol() {
    fixture.speed = 20.0;
    fixture.airframe = Airframe.ROTORCRAFT;
    assertThatThrownBy(() -> fixture.importText(WAYPOINT_FILE.formatted("85 0 0 0 0 47.4 8.6 0")))
        .hasMessageContaining("--airframe is rotorcraft");
  }

  @Test
  void refusesFirstWaypointForMissionWithItsOwnTakeOffPoint() {
    fixture.takeOffPoint = "first-waypoint";
    String mission =
        RouteFormatTest.WPML.replace(
            "<w:finishAction>",
            "<w:takeOffRefPoint>47.38,8.5,400</w:takeOffRefPoint><w:finishAction>");
    assertThatThrownBy(() -> fixture.importText(mission)).hasMessageContaining("takeOffRefPoint");
  }

  @Test
  void refusesMissionOptionThatFormatDoesNotRead() {
    fixture.takeOffPoint = "47.38,8.5";
    assertThatThrownBy(() -> fixture.importText(RouteFormatTest.GPX))
        .hasMessageContaining("--take-off-point does not apply");
  }

  @Test
  void refusesMovedGpxRouteWhoseTimesMayBeThoseOfItsCreation() {
    fixture.altitudeMeters = 45.0;
    String route = RouteFormatTest.GPX.replaceAll("</?trkseg>", "").replace("trk", "rte");
    assertThatThrownBy(() -> fixture.importText(route))
        .hasMessageContaining("--speed-mps or --end");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"exceededTransferLimit\": true",
        "\"properties\": {\"exceededTransferLimit\": true}",
        "\"numberMatched\": 2500, \"numberReturned\": 1",
        "\"totalFeatures\": \"2\"",
        "\"links\": [{\"rel\": \"self\"}, {\"rel\": \"next\", \"href\": \"?offset=1\"}]",
        "\"pagination\": {\"next_page\": 2}",
        "\"page\": 1, \"totalPages\": 3",
        "\"meta\": {\"current_page\": 1, \"last_page\": 2}",
        "\"count\": 2500, \"next\": null, \"previous\": \"?page=2\"",
        "\"context\": {\"matched\": 50, \"returned\": 1}",
        "\"nextToken\": \"abc\"",
        "\"pageInfo\": {\"hasNextPage\": true}",
        "\"totalResults\": 40",
        "\"@odata.nextLink\": \"?skip=1\""
      })
  void reportsFirstPageOfDownload(String members) throws IOException {
    for (String zone : Set.of(POLYGON, ZONE.formatted("a", 0, 20_000, 8.5))) {
      assertThat(fixture.importText(createCollection(members, zone))).hasSize(1);
      assertThat(fixture.zoneErrorCount).isEqualTo(1);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "\"exceededTransferLimit\": false",
        "\"count\": 1, \"totalPages\": 1, \"hasNextPage\": false, \"next\": {}",
        "\"metadata\": {\"area_km2\": {\"total\": 12.5}}",
        "\"numberMatched\": 1, \"totalFeatures\": \"unknown\", \"next\": null",
        "\"links\": [{\"rel\": \"self\"}]"
      })
  void acceptsCompleteDownload(String members) throws IOException {
    assertThat(fixture.importText(createCollection(members, POLYGON))).hasSize(1);
    assertThat(fixture.zoneErrorCount).isZero();
  }

  @Test
  void closesAllLayersOfDistantZonesThatShareOneGroundElevation() throws IOException {
    fixture.groundMeters = 1600.0;
    String zones =
        "[%s, %s, %s]"
            .formatted(
                ZONE.formatted("valley", 1000, 1620, 8.5),
                ZONE.formatted("summit", 2250, 2550, 8.8),
                ZONE.formatted("airway", 5000, 6000, 9.0));
    assertThat(listConstraints(fixture.importText(zones)))
        .hasSize(3)
        .allMatch(
            freeze -> ((Constraint.Freeze) freeze).layerMask() == Constraint.Freeze.ALL_LAYERS);
    fixture.groundVariationMeters = 700.0;
    assertThat(listClosedCells(fixture.importText(zones)))
        .contains(findCell(47.4, 8.5), findCell(47.4, 8.8))
        .doesNotContain(findCell(47.4, 9.0));
  }

  @ParameterizedTest
  @ValueSource(ints = {1000, 1750})
  void closesAllLayersOfOneZoneThatExceedsOneSite(int lowerMeters) throws IOException {
    fixture.groundMeters = 1600.0;
    String zone = ZONE.formatted("park", lowerMeters, lowerMeters + 620, 8.5);
    assertThat(listConstraints(fixture.importText(zone.replace(": 400", ": 5000"))))
        .map(freeze -> ((Constraint.Freeze) freeze).layerMask())
        .containsExactly(Constraint.Freeze.ALL_LAYERS);
  }

  @Test
  void closesDistantZoneThatAloneHasAbsoluteHeights() throws IOException {
    fixture.groundMeters = 400.0;
    String zones =
        "[%s, %s]"
            .formatted(
                ZONE.formatted("town", 0, 120, 8.5).replace("AMSL", "AGL"),
                ZONE.formatted("summit", 2250, 2550, 8.8));
    assertThat(listClosedCells(fixture.importText(zones))).contains(findCell(47.4, 8.8));
  }

  @Test
  void refusesGroundVariationForFlight() {
    fixture.speed = 20.0;
    fixture.groundVariationMeters = 40.0;
    assertThatThrownBy(() -> fixture.importText(WAYPOINT_FILE.formatted("20 0 0 0 0 0 0 0")))
        .hasMessageContaining("--vertical-margin-m");
  }

  @ParameterizedTest
  @ValueSource(strings = {"\"500 meters\"", "\"500 м\"", "{\"size\": {\"value\": 500}}"})
  void reportsPointWhoseNumberIsNestedOrHasUnit(String value) throws IOException {
    String point =
        """
        {"type": "Feature", "properties": {"sugar": %s}, "geometry": {"type": "Point", "coordinates": [8.505, 47.405]}}
        """;
    fixture.importText(createCollection("\"name\": \"a\"", POLYGON + "," + point.formatted(value)));
    assertThat(fixture.zoneErrorCount).isEqualTo(1);
  }

  @Test
  void reportsPointWhoseUnknownNumberMayBeItsRadius() throws IOException {
    String point =
        """
        {"type": "Feature", "properties": {"%s": 5000}, "geometry": {"type": "Point", "coordinates": [8.505, 47.405]}}
        """;
    fixture.importText(
        createCollection("\"name\": \"a\"", POLYGON + "," + point.formatted("sugar")));
    assertThat(fixture.zoneErrorCount).isEqualTo(1);
    fixture.importText(
        createCollection("\"name\": \"a\"", POLYGON + "," + point.formatted("zone_id")));
    assertThat(fixture.zoneErrorCount).isZero();
  }

  @Test
  void reportsPointInsideBoundingBoxButOutsidePolygonOfItsFeature() throws IOException {
    fixture.importText(
        """
        {"type": "Feature", "geometry": {"type": "GeometryCollection", "geometries": [
          {"type": "Polygon", "coordinates": [[[8.5, 47.4], [8.505, 47.4], [8.6, 47.495], [8.6, 47.5], [8.5, 47.4]]]},
          {"type": "Point", "coordinates": [8.51, 47.49]}]}}
        """);
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("NOT CLOSED: the point"));
  }

  private static String createCollection(String members, String features) {
    return "{\"type\": \"FeatureCollection\", %s, \"features\": [%s]}".formatted(members, features);
  }
}
