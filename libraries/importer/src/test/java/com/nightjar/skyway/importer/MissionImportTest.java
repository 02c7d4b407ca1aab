package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.AIRSPACE;
import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.createTriple;
import static com.nightjar.skyway.importer.ImportFixture.expandTriples;
import static com.nightjar.skyway.importer.ImportFixture.listLayers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Home is at 47.4, 8.5. A hundredth of a degree is 753 m to the east and 1,112 m to the north. */
class MissionImportTest {
  static final String WAYPOINT_FILE =
      """
      QGC WPL 110
      0\t1\t0\t16\t0\t0\t0\t0\t47.4\t8.5\t400\t1
      1\t0\t3\t22\t0\t0\t0\tNaN\t0\t0\t70\t1
      2\t0\t3\t16\t0\t0\t0\t0\t47.4\t8.54\t70\t1
      3\t0\t3\t21\t0\t0\t0\t0\t0\t0\t0\t1
      """;
  static final String LANDING_PATTERN =
      """
      {"complexItemType": "fwLandingPattern", "altitudesAreRelative": true, "loiterRadius": 600,
       "landingApproachCoordinate": [47.42, 8.54, 40], "landCoordinate": [47.42, 8.5, 0]}
      """;
  static final String STRUCTURE_SCAN =
      """
      {"complexItemType": "StructureScan", "EntranceAltitude": 70, "ScanBottomAlt": 30,
       "StructureHeight": 120, "Layers": 3, "StartFromTop": false,
       "CameraCalc": {"DistanceToSurface": 400, "AdjustedFootprintFrontal": 30},
       "polygon": [[47.4, 8.54], [47.42, 8.54], [47.42, 8.57], [47.4, 8.57]]}
      """;
  static final int ARDUPILOT = 3;
  static final int PX4 = 12;
  static final int FIXED_WING = 1;
  static final int QUADROTOR = 2;
  static final String EAST = createItem(16, "0,0,0,0,47.4,8.54,70");
  static final String LAND = createItem(21, "0,0,0,0,0,0,0");
  static final String RETURN = createItem(20, "0,0,0,0,0,0,0");

  private final ImportFixture fixture = new ImportFixture();

  @BeforeEach
  void setStart() {
    fixture.start = NOW;
  }

  @ParameterizedTest
  @ValueSource(ints = {17, 82, 113, 176, 177, 193, 224, 31000, 42702, 42703, 65000})
  void refusesEveryUnlistedCommand(int command) {
    assertRefusal("command is " + command, createItem(command, "120,0,0,0,0,0,0"), LAND);
  }

  @Test
  void refusesAnUndeterminedPathByName() {
    assertRefusal("ends without a landing", EAST);
    assertRefusal("ends without a landing", LAND, EAST);
    assertRefusal("autoContinue", EAST.replace("{", "{\"autoContinue\":false,"), LAND);
    assertRefusal("items[1].offset", EAST.replace("{", "{\"offset\":5,"), LAND);
    assertRefusal("throttle", createItem(178, "1,-1,20,0,0,0,0"), LAND);
    assertRefusal("absolute speed", createItem(178, "1,5,-1,1,0,0,0"), LAND);
    assertRefusal("landing pattern", EAST, RETURN, LANDING_PATTERN);
    assertRefusal("Items is []", createSurvey(""), LAND);
  }

  @Test
  void coversAReturnAtTheDefaultAndTheCommandedSpeed() throws IOException {
    assertThat(
            fixture.importTriples(
                createMission(PX4, QUADROTOR, createItem(178, "1,30,-1,0,0,0,0"), EAST, RETURN)))
        .contains(createTriple(47.4, 8.51, 70, 100 + 75), createTriple(47.4, 8.51, 70, 100 + 452));
  }

  @Test
  void keepsTheAltitudeAtZeroOnlyWhereTheAutopilotDoes() throws IOException {
    String[] items = {
      createItem(16, "0,0,0,0,47.4,8.52,0"), createItem(16, "0,0,0,0,47.4,8.54,0"), LAND
    };
    assertThat(
            listLayers(
                fixture.importTriples(createMission(ARDUPILOT, QUADROTOR, items)), 47.4, 8.53))
        .containsExactly(2);
    assertThat(listLayers(fixture.importTriples(createMission(PX4, QUADROTOR, items)), 47.4, 8.53))
        .containsExactly(0);
    assertThatThrownBy(() -> fixture.importText(createMission(ARDUPILOT, FIXED_WING, items)))
        .hasMessageContaining("items[1].params[6] is 0");
  }

  @Test
  void waitsForASlowClimb() throws IOException {
    assertThat(
            fixture.importTriples(
                createMission(
                    ARDUPILOT,
                    QUADROTOR,
                    createItem(178, "2,0.1,-1,0,0,0,0"),
                    createItem(16, "0,0,0,0,0,0,115"),
                    LAND)))
        .contains(createTriple(47.4, 8.5, 115, 70 + 450));
  }

  @Test
  void refusesAPlaceholderHomeAltitude() {
    fixture.groundMeters = 45.0;
    assertThatThrownBy(() ->
            fixture.importText(createMission(PX4, QUADROTOR, EAST, LAND).replace("400]", "0]")))
        .hasMessageContaining("home position");
  }

  @Test
  void usesTheStatedHeightAboveTerrain() throws IOException {
    String hill = createItem(16, "0,0,0,0,47.4,8.52,510").replace("\"frame\":3", "\"frame\":0");
    String items = hill + "," + hill.replace("8.52", "8.54");
    for (String item :
        List.of(createSurvey(items), items.replace("{", "{\"AltitudeMode\":3,\"Altitude\":45,"))) {
      assertThat(
              listLayers(
                  fixture.importTriples(createMission(PX4, QUADROTOR, item, LAND)), 47.4, 8.53))
          .containsExactly(1);
    }
  }

  @Test
  void coversTheDefaultLoiterCircleOfAFixedWing() throws IOException {
    Set<ImportFixture.Triple> triples =
        fixture.importTriples(
            createMission(PX4, FIXED_WING, createItem(19, "3000,0,0,0,47.4,8.54,70"), RETURN));
    long slot = createTriple(47.4, 8.54, 70, 2000).slot();
    assertThat(Importer.coverCircle(47.4, 8.54, 80, AIRSPACE).stream())
        .hasSizeGreaterThan(1)
        .allMatch(cell -> triples.contains(new ImportFixture.Triple(cell, 2, slot)));
  }

  @Test
  void coversTheCircleAndTheApproachOfALanding() throws IOException {
    for (String landing :
        List.of(
            LANDING_PATTERN,
            LANDING_PATTERN.replace("fwL", "vtolL"),
            createItem(31, "1,600,0,0,47.42,8.54,40")
                + ","
                + createItem(85, "0,0,0,0,47.42,8.5,0"))) {
      Set<ImportFixture.Triple> triples =
          fixture.importTriples(createMission(PX4, FIXED_WING, EAST, landing));
      assertThat(listLayers(triples, 47.4253, 8.54)).contains(1, 2);
      assertThat(listLayers(triples, 47.424, 8.53)).contains(0, 1);
      assertThat(listLayers(triples, 47.42, 8.5)).containsExactly(0, 1);
    }
  }

  @Test
  void coversAStructureScanAtItsDistance() throws IOException {
    Set<ImportFixture.Triple> triples =
        fixture.importTriples(createMission(PX4, QUADROTOR, STRUCTURE_SCAN, LAND));
    assertThat(listLayers(triples, 47.4236, 8.5753)).containsExactly(1, 2, 3);
    assertThat(listLayers(triples, 47.41, 8.555)).isEmpty();
  }

  @Test
  void readsAMissionPlannerFileAsItIsSavedOrTyped() throws IOException {
    fixture.speed = 10.0;
    Set<ImportFixture.Triple> expected = fixture.importTriples(WAYPOINT_FILE);
    assertThat(expected).contains(createTriple(47.4, 8.52, 70, 150));
    assertThat(fixture.importTriples(WAYPOINT_FILE.replace("\t", "  ") + "\n")).isEqualTo(expected);
    assertThat(
            expandTriples(
                fixture.importBytes(
                    WAYPOINT_FILE.replace("\n", "\r\n").getBytes(StandardCharsets.UTF_16))))
        .isEqualTo(expected);
    assertThatThrownBy(() -> fixture.importText(WAYPOINT_FILE.replace("8.54", "8,54")))
        .hasMessageContaining("longitude of row 4");
  }

  private void assertRefusal(String expectedText, String... items) {
    assertThatThrownBy(() -> fixture.importText(createMission(PX4, QUADROTOR, items)))
        .hasMessageContaining(expectedText);
  }

  static String createMission(int firmwareType, int vehicleType, String... items) {
    return """
    {"mission": {"firmwareType": %d, "vehicleType": %d, "cruiseSpeed": 15, "hoverSpeed": 5,
      "plannedHomePosition": [47.4, 8.5, 400], "items": [%s, %s]}}
    """
        .formatted(
            firmwareType, vehicleType, createItem(22, "0,0,0,0,0,0,70"), String.join(",", items));
  }

  static String createItem(int command, String parameters) {
    return "{\"command\":%d,\"frame\":3,\"params\":[%s]}".formatted(command, parameters);
  }

  static String createSurvey(String items) {
    return """
    {"complexItemType": "survey", "TransectStyleComplexItem": {
      "CameraCalc": {"DistanceMode": 3, "DistanceToSurface": 45}, "Items": [%s]}}
    """
        .formatted(items);
  }
}
