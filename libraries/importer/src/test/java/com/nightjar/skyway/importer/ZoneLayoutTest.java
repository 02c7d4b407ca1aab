package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.createWindow;
import static com.nightjar.skyway.importer.ImportFixture.findCell;
import static com.nightjar.skyway.importer.ImportFixture.listClosedCells;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Plan;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ZoneLayoutTest {
  private static final String RING = "[[7,46],[7.01,46],[7.01,46.01],[7,46.01]]";
  private static final String LIMITS =
      "'lower':30,'lowerReference':'AGL','upper':90,'upperReference':'AGL'";
  private static final String ED_269_LIMITS =
      "'uomDimensions':'M','lowerLimit':'30','lowerVerticalReference':'AGL','upperLimit':90,'upperVerticalReference':'AGL'";
  private static final String PERIOD =
      "'startDateTime':'2027-01-07T10:00:00Z','endDateTime':'2027-01-07T12:00:00Z'";

  private final ImportFixture fixture = new ImportFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'type':'PROHIBITED'," + LIMITS + "," + PERIOD,
        "'restriction':'PROHIBITED'," + ED_269_LIMITS + "," + PERIOD,
        "'UASZone':{'type':'PROHIBITED'},'verticalLayer':{'UOM':'M',"
            + LIMITS
            + "},'limitedApplicability':[{"
            + PERIOD
            + ",'schedule':[{'day':'ANY','startTime':'','startEvent':''}]}]",
        "'type':'COMMON','restriction':'PROHIBITED','upper':'90 m AGL','geometry':{"
            + ED_269_LIMITS
            + "},'applicability':[{"
            + PERIOD
            + "}]"
      })
  void readsEachLayoutAsTheStandardOne(String properties) throws IOException {
    List<Plan> expected =
        importFeatures(
            createFeature("'type':'PROHIBITED','limitedApplicability':[{" + PERIOD + "}]", RING)
                .replace("'coordinates'", "'layer':{" + LIMITS + "},'coordinates'"));
    assertThat(importFeatures(createFeature(properties, RING))).isEqualTo(expected);
  }

  @Test
  void readsEmptyEventsAsAbsent() throws IOException {
    List<Plan> plans =
        importFeatures(
            createFeature(
                "'type':'PROHIBITED',"
                    + PERIOD
                    + ",'schedule':[{'day':['ANY'],'startTime':'08:00:00Z','startEvent':'','endTime':'11:00:00Z','endEvent':''}]",
                RING));
    assertThat(plans.getFirst().findEnclosingWindow())
        .isEqualTo(createWindow("2027-01-07T10:00:00Z", "2027-01-07T11:00:00Z"));
  }

  @Test
  void closesTheValidZonesAndNamesEachOther() throws IOException {
    fixture.groundMeters = 80.0;
    fixture.groundVariationMeters = 0.0;
    List<Plan> plans =
        importFeatures(
            createFeature("'name':'ring'", "[[7,46]]"),
            createFeature("'name':'huge'", "[[-120,30],[-80,30],[-80,48]]"),
            createFeature(
                "'name':'empty','type':'PROHIBITED'," + LIMITS.replaceFirst("AGL'$", "AMSL'"),
                RING),
            createFeature(
                "'name':'unknown','type':'PROHIBITED','applicability':[{'season':'winter'}]", RING),
            createFeature("'name':'open','type':'NO_RESTRICTION'", RING),
            createFeature("'name':'valid'", RING));
    assertThat(plans).extracting(Plan::reference).containsExactly("valid");
    assertThat(String.join("\n", fixture.warnings))
        .contains(
            "\"ring\" is NOT CLOSED",
            "\"huge\" is NOT CLOSED",
            "\"empty\" is NOT CLOSED",
            "\"unknown\" is NOT CLOSED",
            "season",
            "\"open\" is skipped");
  }

  @Test
  void needsNoGroundElevationForALimitAboveAllTerrain() throws IOException {
    assertThat(
            importFeatures(
                createFeature("'type':'PROHIBITED','upper':99999,'upperReference':'AMSL'", RING)))
        .isEqualTo(importFeatures(createFeature("'type':'PROHIBITED'", RING)));
  }

  @ParameterizedTest
  @ValueSource(strings = {"maxAltitude", "CEILING", "valid_from", "buffer_m", "restriction"})
  void refusesANonStandardAttributeUnlessItIsIgnored(String name) throws IOException {
    String feature = createFeature("'stroke-width':2,'owner':'port','" + name + "':60", RING);
    assertThatThrownBy(() -> importFeatures(feature)).hasMessageContaining(name);
    fixture.ignoredAttributes = Set.of(name);
    assertThat(importFeatures(feature)).hasSize(1);
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("\"owner\" is ignored"));
  }

  @Test
  void leavesTheGapBetweenTwoRingsOpen() throws IOException {
    assertThat(
            listClosedCells(
                importFeatures(
                    createFeature("", RING + ",[[7.1,46],[7.11,46],[7.11,46.01],[7.1,46.01]]"))))
        .contains(findCell(46.005, 7.005), findCell(46.005, 7.105))
        .doesNotContain(findCell(46.005, 7.05));
  }

  @Test
  void widensALongEdgeOnlyTowardsItsGreatCircle() throws IOException {
    assertThat(
            listClosedCells(
                importFeatures(createFeature("", "[[7,46],[7.002,46],[7.002,48],[7,48]]"))))
        .contains(findCell(47, 7))
        .doesNotContain(findCell(47, 6.993));
    assertThat(
            listClosedCells(
                importFeatures(createFeature("", "[[7,46],[10,46],[10,46.001],[7,46.001]]"))))
        .contains(findCell(46, 8.5), findCell(46.0105, 8.5))
        .doesNotContain(findCell(45.995, 8.5));
  }

  @Test
  void refusesARingWithTooManyCrossings() {
    String ring =
        IntStream.range(0, 500)
            .mapToObj(
                index -> List.of(7 + Math.cos(3.0 * index) / 100, 46 + Math.sin(3.0 * index) / 100))
            .toList()
            .toString();
    assertThatThrownBy(() -> importFeatures(createFeature("", ring)))
        .hasMessageContaining("crosses itself more than");
  }

  @Test
  void cutsTheInheritedTimeSpanOfAKmlClosure() throws IOException {
    fixture.polygonRole = AreaRole.CLOSURE;
    fixture.start = NOW;
    fixture.end = Instant.parse("2027-01-07T11:00:00Z");
    String kml =
        """
        <kml><Folder><TimeSpan><begin>2027-01-07T10:00:00Z</begin><end>2027-01-07T12:00:00Z</end></TimeSpan>
          <Placemark><Polygon><outerBoundaryIs><LinearRing><coordinates>7,46 7.01,46 7,46.01</coordinates>
          </LinearRing></outerBoundaryIs></Polygon></Placemark></Folder></kml>
        """;
    assertThat(fixture.importText(kml).getFirst().findEnclosingWindow())
        .isEqualTo(createWindow("2027-01-07T10:00:00Z", "2027-01-07T11:00:00Z"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'details':{'type':'fire',VOLUMES}}",
        "{'geozone':{'restriction':'PROHIBITED'},VOLUMES}",
        "{'constraint':{'details':{VOLUMES}}}"
      })
  void closesAnF3548ConstraintInAnyEnvelope(String envelope) throws IOException {
    String document =
        envelope.replace(
            "VOLUMES",
            "'volumes':[{'volume':{'outline_circle':{'center':{'lat':46,'lng':7},'radius':{'value':50,'units':'M'}}}}]");
    assertThat(listClosedCells(fixture.importText(document.replace('\'', '"'))))
        .contains(findCell(46, 7));
  }

  private List<Plan> importFeatures(String... features) throws IOException {
    return fixture.importText(
        ("{'type':'FeatureCollection','features':[" + String.join(",", features) + "]}")
            .replace('\'', '"'));
  }

  private static String createFeature(String properties, String rings) {
    return "{'type':'Feature','properties':{%s},'geometry':{'type':'Polygon','coordinates':[%s]}}"
        .formatted(properties, rings);
  }
}
