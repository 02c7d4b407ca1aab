package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.createTriple;
import static com.nightjar.skyway.importer.ImportFixture.createWindow;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Lines and tracks start at 47.4, 8.5. A hundredth of a degree is 753 m to the east. */
class TrackImportTest {
  private static final String KML = "<kml><Document>%s<Placemark>%s</Placemark></Document></kml>";
  private static final String TRACK = createTrack(10, 8.5, 8.54);
  private static final String GPX_ROUTE =
      """
      <gpx><rte><rtept lat="47.4" lon="8.5">%s</rtept><rtept lat="47.4" lon="8.52">%s</rtept>
        <rtept lat="47.4" lon="8.54">%s</rtept></rte></gpx>
      """;

  private final ImportFixture fixture = new ImportFixture();

  @ParameterizedTest
  @ValueSource(
      strings = {
        "<TimeStamp><when>2027-01-06T10:00:00Z</when></TimeStamp>",
        "<TimeStamp><when>2027-01-01</when></TimeStamp>",
        "<TimeSpan><begin>2027-01-06T10:00:00Z</begin></TimeSpan>",
        "<TimeSpan><begin>2027-01-06T12:00:10Z</begin><end>2027-01-06T12:05:10Z</end></TimeSpan>"
      })
  void keepsATrackAtItsOwnTimestamps(String time) throws IOException {
    assertThat(fixture.importText(KML.formatted(time, TRACK)))
        .isEqualTo(fixture.importText(KML.formatted("", TRACK)));
  }

  @Test
  void holdsTheClimbBeforeTheFirstTimestamp() throws IOException {
    assertThat(fixture.importTriples(KML.formatted("", TRACK)))
        .contains(createTriple(47.4, 8.5, 5, -85));
  }

  @Test
  void holdsALandingBetweenTwoSegments() throws IOException {
    String tracks = "<MultiTrack>" + TRACK + createTrack(2100, 8.56, 8.5) + "</MultiTrack>";
    assertThat(fixture.importTriples(KML.formatted("", tracks)))
        .contains(createTriple(47.4, 8.54, 10, 400), createTriple(47.4, 8.54, 10, 1900))
        .doesNotContain(createTriple(47.4, 8.52, 100, 1200));
  }

  @Test
  void takesNoSpeedFromCreationTimes() throws IOException {
    fixture.start = NOW;
    fixture.altitudeMeters = 45.0;
    assertThatThrownBy(() ->
            fixture.importText(GPX_ROUTE.formatted(formatTime(0), formatTime(5), formatTime(9))))
        .hasMessageContaining("the route has no speed");
    fixture.speed = 10.0;
    assertThat(
            fixture.importText(GPX_ROUTE.formatted(formatTime(0), formatTime(900), formatTime(9))))
        .isEqualTo(fixture.importText(GPX_ROUTE.formatted("", "", "")));
  }

  @Test
  void interpolatesAMissingTimestamp() throws IOException {
    fixture.altitudeMeters = 45.0;
    assertThat(fixture.importTriples(GPX_ROUTE.formatted(formatTime(0), "", formatTime(3000))))
        .contains(createTriple(47.4, 8.52, 45, 1500));
  }

  @Test
  void ignoresGpxContentThatIsNoPartOfTheFlight() throws IOException {
    fixture.start = NOW;
    fixture.altitudeMeters = 45.0;
    fixture.speed = 10.0;
    String route = GPX_ROUTE.formatted("", "", "");
    for (String variant :
        List.of(
            GPX_ROUTE.formatted(formatTime(-9000), "", ""),
            route.replace("</gpx>", "<trk><trkseg/></trk><rte/></gpx>"),
            route.replace(
                "<rte>",
                "<rte><extensions><line xmlns='http://www.topografix.com/GPX/gpx_style/0/2'><width>2</width></line></extensions>"))) {
      assertThat(fixture.importText(variant)).isEqualTo(fixture.importText(route));
    }
  }

  @Test
  void ignoresOnlyTheColorAmongPrivateElementsOfGpx10() throws IOException {
    fixture.start = NOW;
    fixture.altitudeMeters = 45.0;
    fixture.speed = 10.0;
    String route = GPX_ROUTE.formatted("", "", "");
    String track =
        route
            .replace("rtept", "trkpt")
            .replace("<rte>", "<trk><trkseg>")
            .replace("</rte>", "</trkseg></trk>");
    String color =
        "<p:color xmlns:p='http://www.topografix.com/GPX/Private/TopoGrafix/0/1'>c0c0c0</p:color>";
    for (String document : List.of(route, track)) {
      String colored = document.replaceFirst("<rte>|<trk>", "$0" + color);
      assertThat(fixture.importText(colored)).isEqualTo(fixture.importText(document));
      assertThatThrownBy(() -> fixture.importText(colored.replace("color", "hover")))
          .hasMessageContaining("p:hover is not supported");
    }
  }

  /** At 2.5 m/s², each of the 58 right angles costs almost 6 s. */
  @Test
  void allowsForTheCornersOfADrawnSurvey() throws IOException {
    fixture.start = NOW;
    fixture.altitudeMeters = 45.0;
    fixture.speed = 15.0;
    List<List<Double>> positions =
        IntStream.range(0, 60)
            .mapToObj(
                index -> List.of(8.5 + 0.002 * ((index + 1) / 2 % 2), 47.4 + 0.001 * (index >> 1)))
            .toList();
    assertThat(fixture.importTriples("{\"type\":\"LineString\",\"coordinates\":" + positions + "}"))
        .contains(createTriple(47.429, 8.5, 45, 516 + 300));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "'LineString','coordinates':[[8.5,47.4],[8.54,47.4]]",
        "'Polygon','coordinates':[[[8.53,47.4],[8.54,47.4],[8.54,47.41]]]"
      })
  void postponesTheEndOfAGeoJsonFlightWithItsStart(String geometry) throws IOException {
    fixture.start = NOW.plusSeconds(1500);
    fixture.altitudeMeters = 45.0;
    fixture.polygonRole = AreaRole.RESERVATION;
    String feature =
        "{'type':'Feature','properties':{'start_time':'%s','end_time':'%s'},'geometry':{'type':%s}}"
            .formatted(NOW, NOW.plusSeconds(1800), geometry);
    assertThat(fixture.importTriples(feature.replace('\'', '"')))
        .contains(createTriple(47.4, 8.54, 45, 1500 + 1790));
  }

  @Test
  void readsEachListOfVolumesAsOneFlight() throws IOException {
    fixture.start = NOW;
    fixture.end = NOW.plusSeconds(60);
    String volume =
        "{'volume':{'outline_circle':{'center':{'lat':46,'lng':7},'radius':{'value':50,'units':'M'}}}}"
            .replace('\'', '"');
    String volumes = List.of(volume, volume, volume).toString();
    assertThat(fixture.importText("[{\"area\":%1$s},{\"area\":%1$s}]".formatted(volumes)))
        .hasSize(2);
    assertThat(fixture.importText(volumes)).hasSize(1);
  }

  @Test
  void readsAnyNumberOfEscapedCharacters() throws IOException {
    String description = "<description>" + "&lt;".repeat(200_000) + "</description>";
    assertThat(fixture.importText(KML.formatted(description, TRACK))).hasSize(1);
  }

  @Test
  void readsAnArchiveWhoseSizesAreOnlyInItsDirectory() throws IOException {
    byte[] document = KML.formatted("", TRACK).getBytes(StandardCharsets.UTF_8);
    CRC32 checksum = new CRC32();
    checksum.update(document);
    ZipEntry entry = new ZipEntry("doc.kml");
    entry.setMethod(ZipEntry.STORED);
    entry.setSize(document.length);
    entry.setCrc(checksum.getValue());
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    try (ZipOutputStream archive = new ZipOutputStream(output)) {
      archive.putNextEntry(entry);
      archive.write(document);
    }
    // A streaming writer sets flag 8 in the local header, and leaves its checksum and sizes 0.
    byte[] content = output.toByteArray();
    content[6] |= 8;
    Arrays.fill(content, 14, 26, (byte) 0);
    assertThat(fixture.importBytes(content)).isEqualTo(fixture.importBytes(document));
  }

  @Test
  void closesADateInEveryTimeZone() throws IOException {
    fixture.polygonRole = AreaRole.CLOSURE;
    String kml =
        KML.formatted(
            "<TimeSpan><begin>2027-01-10</begin><end>2027-02</end></TimeSpan>",
            "<LinearRing><coordinates>7,46 7.01,46 7,46.01</coordinates></LinearRing>");
    assertThat(fixture.importText(kml).getFirst().findEnclosingWindow())
        .isEqualTo(createWindow("2027-01-09T10:00:00Z", "2027-03-01T12:00:00Z"));
  }

  /** Returns a track of 300 s at 100 m. */
  private static String createTrack(int startSeconds, double firstLongitude, double lastLongitude) {
    return """
    <Track><altitudeMode>relativeToGround</altitudeMode><when>%s</when><when>%s</when>
      <coord>%s 47.4 100</coord><coord>%s 47.4 100</coord></Track>
    """
        .formatted(
            NOW.plusSeconds(startSeconds),
            NOW.plusSeconds(startSeconds + 300),
            firstLongitude,
            lastLongitude);
  }

  private static String formatTime(int seconds) {
    return "<time>" + NOW.plusSeconds(seconds) + "</time>";
  }
}
