package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.AIRSPACE;
import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AttributeCheckTest {
  private static final String LINE = "'type':'LineString','coordinates':[[8.5,47.4],[8.51,47.4]]";
  private static final String FEATURE = "{'type':'Feature','geometry':{" + LINE + "}}";
  private static final String KML_DATA =
      "<ExtendedData><Data name='hover_seconds'><value>600</value></Data></ExtendedData>";
  private static final String PLACEMARK =
      "<Placemark><LineString><coordinates>8.5,47.4 8.51,47.4</coordinates></LineString></Placemark>";

  private final ImportFixture fixture = new ImportFixture();

  @BeforeEach
  void setRouteOptions() {
    fixture.start = NOW;
    fixture.altitudeMeters = 45.0;
    fixture.speed = 10.0;
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{'type':'FeatureCollection','hover_seconds':600,'features':[" + FEATURE + "]}",
        "{'type':'FeatureCollection','properties':{'hover_seconds':600},'features':["
            + FEATURE
            + "]}",
        "{'type':'Feature','geometry':{'properties':{'hover_seconds':600}," + LINE + "}}",
        "{'type':'Feature','metadata':{'hover_seconds':600},'geometry':{" + LINE + "}}",
        "<kml><Document>" + KML_DATA + "<Folder>" + PLACEMARK + "</Folder></Document></kml>"
      })
  void checksAnAttributeAtEachLevel(String document) throws IOException {
    assertRefusalUnlessIgnored("hover_seconds", document);
  }

  @Test
  void checksTheSizeThatACollectionGivesToItsZones() throws IOException {
    fixture.altitudeMeters = null;
    assertRefusalUnlessIgnored(
        "buffer_m",
        "{'type':'FeatureCollection','timeStamp':'2027','buffer_m':500,'features':[{'type':'Feature',"
            + "'geometry':{'type':'Polygon','coordinates':[[[7,46],[7.01,46],[7,46.01]]]}}]}");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"updated_altitude", "style_hover", "hoehe", "Flughöhe", "altura", "flightheight"})
  void refusesAQuantityInAnyPartOfAName(String name) throws IOException {
    assertRefusalUnlessIgnored(name, createRoute(name));
  }

  @ParameterizedTest
  @ValueSource(strings = {"stroke-width", "icon_height", "updated_date", "business_unit"})
  void acceptsStyleHistoryAndOrganization(String name) throws IOException {
    assertThat(fixture.importText(createRoute(name))).hasSize(1);
  }

  /** Expects the known issue import-ignores-unknown-attribute. This Turkish name means "hold". */
  @Test
  void ignoresHoldInUnknownLanguage() throws IOException {
    assertThat(fixture.importTriples(createRoute("bekleme")))
        .isEqualTo(fixture.importTriples(createRoute("id")));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Wait Time", "Orbit Radius", "CruiseSpeed"})
  void checksEachWordOfACsvColumn(String name) throws IOException {
    fixture.takeOffPoint = "first-waypoint";
    assertRefusalUnlessIgnored(
        name, "latitude,longitude,altitude(m)," + name + "\n47.4,8.5,45,9\n47.4,8.51,45,9\n");
  }

  @Test
  void namesNoCommandLineOptionInAServersRefusal() throws IOException {
    JsonNode route = new ObjectMapper().readTree(createRoute("hover"));
    ImportOptions options = new ImportOptions(NOW, null, 45.0, 10.0, null, null);
    assertThatThrownBy(() -> CoordinateConverter.convertToReservations(route, AIRSPACE, options))
        .hasMessageContaining("hover")
        .hasMessageNotContaining("--");
  }

  private void assertRefusalUnlessIgnored(String name, String document) throws IOException {
    String text = document.replace('\'', '"');
    assertThatThrownBy(() -> fixture.importText(text)).hasMessageContaining(name);
    fixture.ignoredAttributes = Set.of(name);
    assertThat(fixture.importText(text)).hasSize(1);
  }

  private static String createRoute(String attributeName) {
    return "{'type':'Feature','properties':{'%s':100},'geometry':{%s}}"
        .formatted(attributeName, LINE)
        .replace('\'', '"');
  }
}
