package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.createTriple;
import static com.nightjar.skyway.importer.ImportFixture.expandTriples;
import static com.nightjar.skyway.importer.ImportFixture.listLayers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Plan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each route starts at 47.4, 8.5 and flies 3,011 m east and then 2,224 m north. */
class RouteFormatTest {
  static final String WPML =
      """
      <kml xmlns="http://www.opengis.net/kml/2.2" xmlns:w="http://www.dji.com/wpmz/1.0.2"><Document>
        <w:missionConfig><w:finishAction>autoLand</w:finishAction>
          <w:globalTransitionalSpeed>10</w:globalTransitionalSpeed></w:missionConfig>
        <Folder><w:executeHeightMode>relativeToStartPoint</w:executeHeightMode>
          <w:autoFlightSpeed>10</w:autoFlightSpeed>
          <Placemark><Point><coordinates>8.5,47.4</coordinates></Point><w:index>0</w:index>
            <w:executeHeight>70</w:executeHeight><w:waypointSpeed>2.0</w:waypointSpeed></Placemark>
          <Placemark><Point><coordinates>8.54,47.4</coordinates></Point><w:index>1</w:index>
            <w:executeHeight>70</w:executeHeight>
            <w:waypointTurnParam><w:waypointTurnMode>coordinateTurn</w:waypointTurnMode></w:waypointTurnParam>
            <w:actionGroup><w:action><w:actionActuatorFunc>hover</w:actionActuatorFunc>
              <w:actionActuatorFuncParam><w:hoverTime>600</w:hoverTime></w:actionActuatorFuncParam>
            </w:action></w:actionGroup></Placemark>
          <Placemark><Point><coordinates>8.54,47.42</coordinates></Point><w:index>2</w:index>
            <w:executeHeight>70</w:executeHeight></Placemark>
        </Folder></Document></kml>
      """;
  static final String LITCHI =
      """
      latitude,longitude,altitude(ft),curvesize(ft),actiontype1,actionparam1,altitudemode,speed(m/s)
      47.4,8.5,230,0,-1,0,0,10
      47.4,8.54,230,0,0,600000,0,10
      47.42,8.54,230,0,1,0,1,10
      """;
  static final String GPX =
      """
      <gpx xmlns="http://www.topografix.com/GPX/1/1"><trk><trkseg>
        <trkpt lat="47.4" lon="8.5"><ele>470</ele><time>2027-01-06T13:00:00Z</time></trkpt>
        <trkpt lat="47.4" lon="8.54"><ele>470</ele><time>2027-01-06T13:30:00Z</time></trkpt>
      </trkseg><trkseg>
        <trkpt lat="47.42" lon="8.54"><ele>470</ele><time>2027-01-06T13:35:00Z</time></trkpt>
      </trkseg></trk></gpx>
      """;
  private static final String KML =
      """
      <kml xmlns:gx="http://www.google.com/kml/ext/2.2"><Placemark><MultiGeometry>
        <LineString><altitudeMode>relativeToGround</altitudeMode>
          <coordinates>8.5,47.4,70 8.54,47.4,70</coordinates></LineString>
        <LineString><altitudeMode>relativeToGround</altitudeMode><gx:altitudeOffset>80</gx:altitudeOffset>
          <coordinates>8.54,47.4,20 8.54,47.42,20</coordinates></LineString>
      </MultiGeometry></Placemark></kml>
      """;

  private final ImportFixture fixture = new ImportFixture();

  @BeforeEach
  void setStart() {
    fixture.start = NOW;
  }

  @Test
  void fliesTheLinesOfAPlacemarkInOrderAtTheirOffsets() throws IOException {
    fixture.speed = 10.0;
    List<Plan> plans = fixture.importText(KML);
    assertThat(plans)
        .hasSize(1)
        .isEqualTo(fixture.importBytes(createArchive(Map.of("doc.kml", KML))));
    assertThat(expandTriples(plans)).contains(createTriple(47.41, 8.54, 100, 412));
    assertThat(listLayers(expandTriples(plans), 47.41, 8.54)).containsExactly(3);
  }

  @Test
  void coversBothTheTimestampsOfATrackAndTheGivenSpeed() throws IOException {
    fixture.speed = 10.0;
    String track =
        """
        <kml xmlns:gx="http://www.google.com/kml/ext/2.2"><Placemark><gx:Track>
          <altitudeMode>relativeToGround</altitudeMode>
          <when>2020-01-01T00:00:00Z</when><when>2020-01-01T00:30:00Z</when>
          <gx:coord>8.5 47.4 45</gx:coord><gx:coord>8.54 47.4 45</gx:coord>
        </gx:Track></Placemark></kml>
        """;
    assertThat(fixture.importTriples(track))
        .contains(createTriple(47.4, 8.52, 45, 150), createTriple(47.4, 8.52, 45, 900));
  }

  /** The trigger may act at the first point, so it gets the time of one that stops there. */
  @Test
  void readsWpmlTriggerThatIncludesFirstPoint() throws IOException {
    fixture.takeOffPoint = "first-waypoint";
    String hover =
        WPML.replace(
            "<w:actionGroup>",
            "<w:actionGroup><w:actionTrigger><w:actionTriggerType>betweenAdjacentPointsIncludeFirstPoint</w:actionTriggerType></w:actionTrigger>");
    String photo = hover.replace(">hover<", ">takePhoto<");

    assertThat(fixture.importText(photo))
        .isEqualTo(fixture.importText(WPML.replace(">hover<", ">takePhoto<")));
    assertRefusal("hover with the trigger reachPoint", hover);
  }

  @Test
  void readsGpxElevationsAsTheOptionsSay() throws IOException {
    fixture.start = null;
    assertRefusal("ele is ambiguous", GPX);
    fixture.groundMeters = 400.0;
    assertThat(fixture.importTriples(GPX)).contains(createTriple(47.41, 8.54, 70, 3600 + 1950));
    fixture.groundMeters = null;
    fixture.altitudeMeters = 45.0;
    String route = GPX.replaceAll("</?trkseg>", "").replace("trk", "rte");
    assertThat(listLayers(fixture.importTriples(route), 47.41, 8.54)).containsExactly(1);
  }

  @Test
  void followsTheSpeedsAndHoversOfAWayline() throws IOException {
    fixture.takeOffPoint = "first-waypoint";
    assertThat(fixture.importTriples(WPML))
        .contains(
            createTriple(47.4, 8.52, 70, 753), createTriple(47.41, 8.54, 70, 1506 + 600 + 111))
        .doesNotContain(createTriple(47.4, 8.52, 70, 150));
    assertThat(listLayers(fixture.importTriples(WPML), 47.396, 8.533)).isEmpty();
    assertThat(
            listLayers(
                fixture.importTriples(
                    WPML.replace("coordinateTurn", "toPointAndPassWithContinuityCurvature")),
                47.396,
                8.533))
        .containsExactly(2);
  }

  @Test
  void returnsToTheTakeOffPointOfADjiArchive() throws IOException {
    String template =
        "<kml><Document><missionConfig><takeOffRefPoint>47.42,8.5,400</takeOffRefPoint></missionConfig></Document></kml>";
    Set<ImportFixture.Triple> triples =
        expandTriples(
            fixture.importBytes(
                createArchive(
                    Map.of(
                        "wpmz/template.kml",
                        template,
                        "wpmz/waylines.wpml",
                        WPML.replace("autoLand", "goHome")))));
    assertThat(triples).contains(createTriple(47.41, 8.5, 70, 111));
    assertThat(listLayers(triples, 47.42, 8.52)).containsExactly(2, 3);
  }

  @Test
  void readsLitchiAsSpreadsheetsSaveIt() throws IOException {
    fixture.takeOffPoint = "first-waypoint";
    Set<ImportFixture.Triple> expected = fixture.importTriples(LITCHI);
    assertThat(expected).contains(createTriple(47.41, 8.54, 70, 412 + 600));
    for (String text :
        List.of(
            "\uFEFF" + LITCHI.replace("\n", "\r\n"),
            LITCHI.replace(',', ';').replace('.', ','),
            LITCHI.replace("\n", ",remarks\n"),
            "Survey\n\n" + LITCHI + ",,,\n")) {
      assertThat(fixture.importTriples(text)).isEqualTo(expected);
    }
    assertThat(
            expandTriples(
                fixture.importBytes(LITCHI.replace(',', '\t').getBytes(StandardCharsets.UTF_16))))
        .isEqualTo(expected);
  }

  @Test
  void refusesUnknownContentByName() {
    assertRefusal("gx:shift", KML.replace("altitudeOffset", "shift"));
    assertRefusal("NetworkLink", KML.replace("<Placemark>", "<NetworkLink/><Placemark>"));

    assertRefusal("orbit", WPML.replace(">hover<", ">orbit<"));
    assertRefusal("w:repeatCount", WPML.replace("waypointSpeed", "repeatCount"));
    assertRefusal("speed(mph)", LITCHI.replace("m/s", "mph"));
    assertRefusal("actiontype1 of row 2", LITCHI.replace("-1", "9"));
    assertRefusal("hover", GPX.replace("<ele>", "<extensions><hover>60</hover></extensions><ele>"));
    fixture.takeOffPoint = "first-waypoint";
    assertRefusal("finishAction", WPML.replace("autoLand", "noAction"));
  }

  @Test
  void refusesAnArchiveThatExpandsPastTheLimit() {
    assertThatThrownBy(
            () -> fixture.importBytes(createArchive(Map.of("doc.kml", " ".repeat(33 << 20)))))
        .hasMessageContaining("larger than the limit");
  }

  private void assertRefusal(String expectedText, String file) {
    assertThatThrownBy(() -> fixture.importText(file)).hasMessageContaining(expectedText);
  }

  private static byte[] createArchive(Map<String, String> textByName) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream archive = new ZipOutputStream(bytes)) {
      for (Map.Entry<String, String> entry : textByName.entrySet()) {
        archive.putNextEntry(new ZipEntry(entry.getKey()));
        archive.write(entry.getValue().getBytes(StandardCharsets.UTF_8));
      }
    }
    return bytes.toByteArray();
  }
}
