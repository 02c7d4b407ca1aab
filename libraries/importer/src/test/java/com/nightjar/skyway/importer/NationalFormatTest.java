package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.createWindow;
import static com.nightjar.skyway.importer.ImportFixture.findCell;
import static com.nightjar.skyway.importer.ImportFixture.listClosedCells;
import static com.nightjar.skyway.importer.ImportFixture.listConstraints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanSize;
import com.uber.h3core.util.LatLng;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The forms in which national publishers give their zones. */
class NationalFormatTest {
  private static final String TFR =
      """
      <XNOTAM-Update><Group><Add><Not>
        <NotUid><dateIndexYear>2027</dateIndexYear><noSeqNo>42</noSeqNo></NotUid>
        <dateEffective>2027-01-07T14:00:00</dateEffective><dateExpire>2027-01-09T20:00:00</dateExpire>
        <codeTimeZone>EST</codeTimeZone><txtDescrPurpose>Wildfire</txtDescrPurpose>
        <TfrNot><TFRAreaGroup><aseTFRArea>
          <codeDistVerUpper>HEI</codeDistVerUpper><valDistVerUpper>150</valDistVerUpper>
          <uomDistVerUpper>FT</uomDistVerUpper><codeDistVerLower>ALT</codeDistVerLower>
          <valDistVerLower>0</valDistVerLower><uomDistVerLower>FT</uomDistVerLower>
          <ScheduleGroup><isTimeSeparate>FALSE</isTimeSeparate>
            <dateExpire>2027-01-07T16:00:00</dateExpire></ScheduleGroup></aseTFRArea>
          <abdMergedArea>%s</abdMergedArea>
          <aseShapes><Abd><Avx><codeType>CIR</codeType><geoLat>40N</geoLat><geoLong>100W</geoLong>
            <valRadiusArc>10.0</valRadiusArc><uomRadiusArc>NM</uomRadiusArc></Avx></Abd></aseShapes>
        </TFRAreaGroup></TfrNot></Not></Add></Group></XNOTAM-Update>
      """
          .formatted(
              IntStream.rangeClosed(0, 36)
                  .mapToObj(index -> getCirclePoint(10 * index))
                  .map(point ->
                      "<Avx><codeType>GRC</codeType><geoLat>%sN</geoLat><geoLong>%sW</geoLong></Avx>"
                          .formatted(point.lat, -point.lng))
                  .collect(Collectors.joining()));

  private static final String LINK =
      "<NetworkLink><name>a</name><Link><href>%s</href></Link></NetworkLink>";
  private static final String PLACEMARK =
      """
      <Placemark><Polygon><outerBoundaryIs><LinearRing><coordinates>
      %d,46 %<d.01,46 %<d,46.01 %<d,46</coordinates></LinearRing></outerBoundaryIs></Polygon></Placemark>
      """;

  private final ImportFixture fixture = new ImportFixture();

  @Test
  void flightRestrictionClosesItsWholeCircleAtItsUtcTimes() throws IOException {
    List<Plan> plans = fixture.importText(TFR);

    assertThat(plans).extracting(Plan::reference).containsExactly("2027/42");
    assertThat(listLayerMasks(plans)).containsExactly(0b11L);
    assertThat(listConstraints(plans).getFirst().terms())
        .isEqualTo(
            new Constraint.Terms(
                createWindow("2027-01-07T14:00:00Z", "2027-01-07T16:00:00Z"), null, "Wildfire"));
    assertThat(IntStream.range(0, 360).mapToObj(NationalFormatTest::getCirclePoint))
        .map(point -> findCell(point.lat, point.lng))
        .allMatch(listClosedCells(plans)::contains);
  }

  @Test
  void flightRestrictionClosesAllThatItsHeightsAndDailyTimesMayMean() throws IOException {
    List<Plan> plans = fixture.importText(TFR.replace("HEI", "ALT").replace("FALSE", "TRUE"));

    assertThat(listLayerMasks(plans)).containsExactly(Constraint.Freeze.ALL_LAYERS);
    assertThat(listConstraints(plans).getFirst().window())
        .isEqualTo(createWindow("2027-01-07T14:00:00Z", "2027-01-09T20:00:00Z"));
  }

  @ParameterizedTest
  @CsvSource({
    "abdMergedArea, other, abdMergedArea is missing",
    "TFRAreaGroup, other, TFRAreaGroup is missing",
    "GRC, CWA, expected GRC",
    "W<, N<, letters EW",
    "Add, Withdrawn, Withdrawn"
  })
  void refusesFlightRestrictionWithUndeterminedArea(String text, String edit, String message) {
    assertThatThrownBy(() -> fixture.importText(TFR.replace(text, edit)))
        .hasMessageContaining(message);
  }

  @Test
  void facilityMapClosesTheLayersAboveEachCeiling() throws IOException {
    String square =
        "\"CEILING\": %d, \"UNIT\": \"Feet\", \"MAP_EFF\": \"1/1/2027\", \"APT1_FAAID\": \"DAL\"";

    List<Plan> plans =
        importPolygons(Stream.of(0, 200, 200, 400).map(square::formatted).toArray(String[]::new));

    assertThat(plans).extracting(Plan::reference).containsExactly("DAL");
    assertThat(listLayerMasks(plans)).containsExactly(Constraint.Freeze.ALL_LAYERS, 0b1100L);
    assertThat(listClosedCells(plans))
        .contains(findCell(46, 0), findCell(46, 1), findCell(46, 2))
        .doesNotContain(findCell(46, 3));
    assertThatThrownBy(() -> importPolygons("\"CEILING\": 200")).hasMessageContaining("CEILING");
  }

  @Test
  void limitColumnsSelectTheLayersOfClosuresOnly() throws IOException {
    String limit =
        "\"%s_limit_altitude\": 200, \"%<s_limit_unit\": \"ft\", \"%<s_limit_alt_ref\": \"%s\"";

    List<Plan> plans =
        importPolygons(
            limit.formatted("lower", "AGL"),
            limit.formatted("upper", "AGL"),
            limit.formatted("upper", "MSL"),
            limit.formatted("upper", "roof"));

    assertThat(listLayerMasks(plans))
        .containsExactly(0b1100L, 0b111L, Constraint.Freeze.ALL_LAYERS);
    assertThat(fixture.zoneErrorCount).isOne();
    fixture.polygonRole = AreaRole.RESERVATION;
    assertThatThrownBy(() -> importPolygons(limit.formatted("lower", "AGL")))
        .hasMessageContaining("lower_limit_altitude");
  }

  @Test
  void archiveIsReadOnlyIfItsLinksAndLayersMatch() throws IOException {
    fixture.polygonRole = AreaRole.CLOSURE;
    String first = LINK.formatted("layers/1.kml");
    String both = first + LINK.formatted("layers/2.kml");

    assertThat(listClosedCells(importArchive(both))).contains(findCell(46, 1), findCell(46, 2));
    assertThatThrownBy(() -> importArchive(first)).hasMessageContaining("layers/2.kml");
    assertThatThrownBy(() -> importArchive(both + LINK.formatted("layers/3.kml")))
        .hasMessageContaining("NetworkLink");
  }

  @Test
  void volumeAboveTheLimitOfOnePlanIsClosedBySeveral() throws IOException {
    List<Plan> plans =
        fixture.importText(
            """
            {"type": "Polygon", "coordinates": [[%s]]}
            """
                .formatted(formatComb()));

    assertThat(fixture.zoneErrorCount).isZero();
    assertThat(plans).hasSizeGreaterThan(1);
    assertThat(
            listConstraints(plans).stream()
                .mapToInt(part -> PlanSize.countTiles(part.cells()))
                .sum())
        .isGreaterThan(PlanSize.MAX_INDEX_ENTRY_COUNT);
    assertThat(IntStream.range(0, 200).mapToObj(index -> findCell(0.5, index / 20.0)))
        .allMatch(listClosedCells(plans)::contains);
  }

  /** Returns the ring of 200 narrow teeth of 111 km, which have few cells in each tile. */
  private static String formatComb() {
    return IntStream.range(0, 200)
        .mapToDouble(index -> index / 20.0)
        .mapToObj(west -> "[%s, 0], [%<s, 1], [%s, 1], [%<s, 0]".formatted(west, west + 0.001))
        .collect(Collectors.joining(", ", "", ", [10, -0.001], [0, -0.001]"));
  }

  private List<Plan> importArchive(String links) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    try (ZipOutputStream archive = new ZipOutputStream(bytes)) {
      for (int index = 2; index >= 0; index--) {
        archive.putNextEntry(new ZipEntry(index == 0 ? "doc.kml" : "layers/" + index + ".kml"));
        archive.write(
            "<kml><Document>%s</Document></kml>"
                .formatted(index == 0 ? links : PLACEMARK.formatted(index))
                .getBytes(StandardCharsets.UTF_8));
      }
    }
    return fixture.importBytes(bytes.toByteArray());
  }

  /** Each polygon lies at the longitude of its index. */
  private List<Plan> importPolygons(String... properties) throws IOException {
    return fixture.importText(
        IntStream.range(0, properties.length)
            .mapToObj(index ->
                """
                {"type": "Feature", "properties": {%s}, "geometry": {"type": "Polygon",
                 "coordinates": [[[%d, 46], [%<d.01, 46], [%<d, 46.01], [%<d, 46]]]}}
                """
                    .formatted(properties[index], index))
            .collect(
                Collectors.joining(
                    ",", "{\"type\": \"FeatureCollection\", \"features\": [", "]}")));
  }

  private static List<Long> listLayerMasks(List<Plan> plans) {
    return listConstraints(plans).stream()
        .map(constraint -> ((Constraint.Freeze) constraint).layerMask())
        .toList();
  }

  private static LatLng getCirclePoint(int degrees) {
    return new LatLng(
        40 + 18_520 * Math.cos(Math.toRadians(degrees)) / 111_035,
        -100 + 18_520 * Math.sin(Math.toRadians(degrees)) / 85_394);
  }
}
