package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.AIRSPACE;
import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.createTriple;
import static com.nightjar.skyway.importer.ImportFixture.listLayers;
import static com.nightjar.skyway.importer.MissionImportTest.ARDUPILOT;
import static com.nightjar.skyway.importer.MissionImportTest.EAST;
import static com.nightjar.skyway.importer.MissionImportTest.FIXED_WING;
import static com.nightjar.skyway.importer.MissionImportTest.LAND;
import static com.nightjar.skyway.importer.MissionImportTest.PX4;
import static com.nightjar.skyway.importer.MissionImportTest.QUADROTOR;
import static com.nightjar.skyway.importer.MissionImportTest.RETURN;
import static com.nightjar.skyway.importer.MissionImportTest.WAYPOINT_FILE;
import static com.nightjar.skyway.importer.MissionImportTest.createItem;
import static com.nightjar.skyway.importer.MissionImportTest.createMission;
import static com.nightjar.skyway.importer.MissionImportTest.createSurvey;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A plan holds the positions that an autopilot flies. Home is at 47.4, 8.5, and a hundredth of a
 * degree is 753 m to the east.
 */
class MissionCoverTest {
  private static final String WPML =
      """
      <kml><Document><missionConfig><finishAction>goHome</finishAction>%s
        <globalTransitionalSpeed>10</globalTransitionalSpeed></missionConfig>
      <Folder><executeHeightMode>relativeToStartPoint</executeHeightMode>
        <autoFlightSpeed>15</autoFlightSpeed>%s</Folder></Document></kml>
      """;
  private static final String PLACEMARK =
      """
      <Placemark><Point><coordinates>%s,47.4</coordinates></Point><index>%d</index>
        <executeHeight>70</executeHeight><waypointTurnParam>
        <waypointTurnMode>toPointAndStopWithDiscontinuityCurvature</waypointTurnMode>
      </waypointTurnParam></Placemark>
      """;
  private static final String TWO_PLACEMARKS =
      PLACEMARK.formatted(8.52, 0) + PLACEMARK.formatted(8.53, 1);

  private final ImportFixture fixture = new ImportFixture();

  @BeforeEach
  void setStart() {
    fixture.start = NOW;
  }

  static List<String> listMissionsWithStops() {
    return List.of(
        WPML.formatted("", repeatWaypoint(PLACEMARK, "")).replace("goHome", "autoLand"),
        "latitude,longitude,altitude(m),speed(m/s)\n" + repeatWaypoint("47.4,%s,70,15", "\n"),
        createMission(
            ARDUPILOT,
            QUADROTOR,
            createSpeed(1, 15),
            repeatWaypoint(createItem(16, "0.5,0,0,0,47.4,%s,70"), ","),
            LAND));
  }

  /** At 2.5 m/s², each of the 79 legs of 60 m takes 9.8 s from rest to rest. */
  @ParameterizedTest
  @MethodSource("listMissionsWithStops")
  void allowsForTheAccelerationAtEachStop(String mission) throws IOException {
    setTakeOffPoint(mission);
    assertThat(fixture.importTriples(mission)).contains(createTriple(47.4, 8.5632, 70, 850));
  }

  @Test
  void allowsAWaylineItsStatedDuration() throws IOException {
    fixture.takeOffPoint = "first-waypoint";
    assertThat(
            fixture.importTriples(WPML.formatted("", "<duration>900</duration>" + TWO_PLACEMARKS)))
        .contains(createTriple(47.4, 8.53, 70, 70 + 900));
  }

  @ParameterizedTest
  @ValueSource(ints = {112, 114, 115})
  void coversBothSpeedsAfterACondition(int command) throws IOException {
    assertThat(
            importItems(
                ARDUPILOT,
                QUADROTOR,
                createSpeed(1, 10),
                createItem(command, "280,0,0,0,0,0,0"),
                createSpeed(1, 2),
                EAST,
                LAND))
        .contains(createTriple(47.4, 8.53, 70, 250), createTriple(47.4, 8.53, 70, 1150));
  }

  @Test
  void readsTheSpeedTypeAsEachAutopilotDoes() throws IOException {
    ImportFixture.Triple slowPosition = createTriple(47.4, 8.53, 70, 1150);
    ImportFixture.Triple fastPosition = createTriple(47.4, 8.53, 70, 160);
    assertThat(importItems(PX4, QUADROTOR, createSpeed(3, 2), EAST, LAND)).contains(slowPosition);
    assertThat(importItems(ARDUPILOT, FIXED_WING, createSpeed(1, 2), EAST, LAND))
        .contains(fastPosition);
    assertThat(importItems(PX4, QUADROTOR, createSpeed(1, 2), createSpeed(1, -1), EAST, LAND))
        .contains(fastPosition);
    assertThat(importItems(ARDUPILOT, QUADROTOR, createSpeed(3, 2), EAST, LAND))
        .doesNotContain(slowPosition);
  }

  @Test
  void refusesADelayUntilATimeOfDay() {
    assertThatThrownBy(
            () -> importItems(ARDUPILOT, QUADROTOR, createItem(93, "0,12,15,0,0,0,0"), LAND))
        .hasMessageContaining("time of day");
  }

  @Test
  void limitsTheTurnRateOfARotorcraft() throws IOException {
    assertThat(
            importItems(
                ARDUPILOT, QUADROTOR, createSpeed(1, 10), createItem(18, "40,0,10,0,0,0,70"), LAND))
        .contains(createTriple(47.4, 8.5, 70, 30 + 40 * 18));
  }

  @Test
  void refusesAnEndBeforeTheStatedHoldsAreOver() {
    fixture.end = NOW.plusSeconds(400);
    for (String mission :
        List.of(
            createMission(PX4, QUADROTOR, createItem(19, "900,0,0,0,47.4,8.51,70"), LAND),
            createMission(PX4, FIXED_WING, createItem(18, "30,0,100,0,47.4,8.51,70"), LAND),
            listMissionsWithStops().getFirst(),
            RouteFormatTest.LITCHI.replace(",10\n", ",30\n"))) {
      setTakeOffPoint(mission);
      assertThatThrownBy(() -> fixture.importText(mission)).hasMessageContaining("takes at least");
    }
  }

  @Test
  void holdsALandingUntilTheEndAlthoughAnotherSequenceFollows() throws IOException {
    fixture.end = NOW.plusSeconds(900);
    String sequence =
        String.join(",", createItem(189, "0,0,0,0,0,0,0"), EAST.replace("8.54", "8.45"), LAND);
    assertThat(importItems(PX4, QUADROTOR, EAST, LAND, sequence))
        .contains(createTriple(47.4, 8.54, 10, 880));
    fixture.end = NOW.plusSeconds(400);
    assertThat(importItems(PX4, QUADROTOR, EAST, LAND, sequence))
        .contains(createTriple(47.4, 8.54, 10, 390));
  }

  @Test
  void allowsForATailwindWithAnEnd() throws IOException {
    fixture.end = NOW.plusSeconds(3600);
    assertThat(importItems(PX4, FIXED_WING, createSpeed(0, 15), EAST.replace("8.54", "8.66"), LAND))
        .contains(createTriple(47.4, 8.66, 70, 12_048 / 23.0));
  }

  @Test
  void coversBothReadingsOfAHomeBelowTheGround() throws IOException {
    fixture.groundMeters = 450.0;
    assertThat(listLayers(importItems(PX4, QUADROTOR, EAST, LAND), 47.4, 8.52)).contains(0, 2);
  }

  @Test
  void measuresDjiHeightsFromARoof() throws IOException {
    fixture.groundMeters = 400.0;
    String mission =
        WPML.formatted(
                "<takeOffRefPoint>47.4,8.5,435</takeOffRefPoint><takeOffSecurityHeight>60</takeOffSecurityHeight>",
                TWO_PLACEMARKS)
            .replace("goHome", "autoLand");
    assertThat(listLayers(fixture.importTriples(mission), 47.4, 8.525)).contains(3);
    String absolute = mission.replace("relativeToStartPoint", "WGS84").replace(">70<", ">445<");
    assertThat(listLayers(fixture.importTriples(absolute), 47.4, 8.51)).contains(3);
  }

  @Test
  void refusesADjiReturnAboveTheCeiling() throws IOException {
    fixture.takeOffPoint = "first-waypoint";
    String mission = WPML.formatted("<globalRTHHeight>500</globalRTHHeight>", TWO_PLACEMARKS);
    assertThatThrownBy(() -> fixture.importText(mission))
        .hasMessageContainingAll("globalRTHHeight", "ceiling");
    assertThat(fixture.importText(mission.replace("goHome", "autoLand"))).hasSize(1);
  }

  @Test
  void followsTheSavedAltitudesAboveTerrain() throws IOException {
    String survey =
        createSurvey(
                createItem(16, "0,0,0,0,47.4,8.5,500")
                    + ","
                    + createItem(16, "0,0,0,0,47.4,8.51,1100"))
            .replace("\"frame\":3", "\"frame\":0");
    assertThat(importItems(PX4, QUADROTOR, survey, LAND))
        .contains(createTriple(47.4, 8.51, 45, 650));
    String limitedSurvey = survey.replace("\"Items\"", "\"TerrainAdjustMaxClimbRate\":1,\"Items\"");
    assertThat(listLayers(importItems(PX4, QUADROTOR, limitedSurvey, LAND), 47.4, 8.5)).contains(3);
  }

  /** At 40 m/s and a bank of 45 degrees, the radius is 163 m. */
  @Test
  void coversTheDiameterOfAFixedWingsReversal() throws IOException {
    Set<ImportFixture.Triple> triples =
        importItems(PX4, FIXED_WING, createSpeed(0, 40), EAST, RETURN);
    assertThat(triples.stream().map(ImportFixture.Triple::cell))
        .containsAll(Importer.coverCircle(47.4, 8.54, 320, AIRSPACE).stream().boxed().toList());
  }

  @Test
  void coversAFixedWingWithoutAPitchAtASpeedThatNoCopterFlies() throws IOException {
    fixture.speed = 22.0;
    assertThat(fixture.importTriples(WAYPOINT_FILE)).contains(createTriple(47.4, 8.492, 60, 30));
    assertThat(fixture.importTriples(WAYPOINT_FILE.replace("\t22\t0", "\t22\t15")))
        .isEqualTo(fixture.importTriples(WAYPOINT_FILE));
  }

  @Test
  void ignoresThePitchAtASpeedThatNoFixedWingFlies() throws IOException {
    fixture.speed = 5.0;
    assertThat(fixture.importTriples(WAYPOINT_FILE.replace("\t22\t0", "\t22\t20")))
        .isEqualTo(fixture.importTriples(WAYPOINT_FILE));
  }

  @ParameterizedTest
  @ValueSource(ints = {16, 19})
  void holdsOnTheEdgeOfACircleWithoutAPosition(int command) throws IOException {
    assertThat(
            importItems(
                ARDUPILOT,
                QUADROTOR,
                createItem(18, "1,0,753,0,47.4,8.52,70"),
                createItem(command, "9000,0,0,0,0,0,0"),
                EAST,
                LAND))
        .contains(createTriple(47.4, 8.51, 70, 9000));
  }

  @Test
  void continuesTheClimbAndTheDescentOfAFixedWingAfterAShortLeg() throws IOException {
    Set<ImportFixture.Triple> triples =
        importItems(
            ARDUPILOT,
            FIXED_WING,
            createItem(16, "0,0,0,0,47.4,8.54,20"),
            createItem(16, "0,0,0,0,47.4,8.541,110"),
            createItem(16, "0,0,0,0,47.4,8.6,110"),
            createItem(16, "0,0,0,0,47.4,8.64,110"),
            createItem(16, "0,0,0,0,47.4,8.641,20"),
            createItem(16, "0,0,0,0,47.4,8.7,20"),
            LAND);
    assertThat(listLayers(triples, 47.4, 8.549)).containsExactly(0, 1, 2, 3);
    assertThat(listLayers(triples, 47.4, 8.62)).containsExactly(3);
    assertThat(listLayers(triples, 47.4, 8.649)).containsExactly(0, 1, 2, 3);
  }

  @Test
  void keepsTheRadiusOfConsecutiveHoldsWithoutAPosition() throws IOException {
    fixture.airframe = Airframe.ROTORCRAFT;
    int genericType = 0;
    String holds = String.join(",", Collections.nCopies(10, createItem(19, "10,0,0,0,0,0,70")));
    assertThat(listLayers(importItems(ARDUPILOT, genericType, EAST, holds, LAND), 47.4, 8.549))
        .isEmpty();
  }

  @Test
  void circlesToTheAltitudeOfAVtolApproach() throws IOException {
    int vtolType = 20;
    String landing = createItem(85, "1,0,0,0,47.4,8.58,105");
    assertThat(listLayers(importItems(ARDUPILOT, vtolType, EAST, landing), 47.4, 8.58))
        .containsExactly(0, 1, 2, 3);
  }

  @Test
  void coversTheDescentAndTheHeightErrorOfAFixedWing() throws IOException {
    String east = EAST.replace(",70]", ",87]");
    Set<ImportFixture.Triple> triples =
        importItems(ARDUPILOT, FIXED_WING, east, east.replace("47.4", "47.44"), RETURN);
    assertThat(listLayers(triples, 47.42, 8.52)).containsExactly(0, 1, 2, 3);
    assertThat(listLayers(triples, 47.42, 8.54)).containsExactly(2, 3);
  }

  private Set<ImportFixture.Triple> importItems(int firmwareType, int vehicleType, String... items)
      throws IOException {
    return fixture.importTriples(createMission(firmwareType, vehicleType, items));
  }

  private static String createSpeed(int type, int metersPerSecond) {
    return createItem(178, "%d,%d,-1,0,0,0,0".formatted(type, metersPerSecond));
  }

  /** Formats {@code template} with the longitude and index of 80 waypoints that are 60 m apart. */
  private static String repeatWaypoint(String template, String separator) {
    return IntStream.range(0, 80)
        .mapToObj(index -> template.formatted(8.5 + 0.0008 * index, index))
        .collect(Collectors.joining(separator));
  }

  /** Only a MAVLink mission states its own take-off point. */
  private void setTakeOffPoint(String mission) {
    fixture.takeOffPoint =
        mission.startsWith("{") || mission.startsWith("QGC") ? null : "first-waypoint";
  }
}
