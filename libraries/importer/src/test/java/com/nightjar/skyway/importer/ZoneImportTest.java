package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.AIRSPACE;
import static com.nightjar.skyway.importer.ImportFixture.createWindow;
import static com.nightjar.skyway.importer.ImportFixture.findCell;
import static com.nightjar.skyway.importer.ImportFixture.listClosedCells;
import static com.nightjar.skyway.importer.ImportFixture.listConstraints;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Window;
import com.uber.h3core.util.LatLng;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ZoneImportTest {
  static final String ED_269 =
      """
      {"features": [{"identifier": "stadium", "restriction": "PROHIBITED",
        "applicability": [{"permanent": "NO", "startDateTime": "2027-01-01T00:00:00Z",
          "endDateTime": "2027-01-17T05:30:00+0530",
          "schedule": [{"day": ["SAT"], "startTime": "22:00:00.00+01:00", "endTime": "02:00+01:00"}]}],
        "geometry": [{"uomDimensions": "FT", "lowerLimit": 100, "lowerVerticalReference": "AGL",
          "upperLimit": 250, "upperVerticalReference": "AGL",
          "horizontalProjection": {"type": "Circle", "center": [7.0, 46.0], "radius": 3000}}]}]}
      """;

  static final String ED_318 =
      """
      {"type": "FeatureCollection", "features": [{"type": "Feature",
        "properties": {"identifier": "port", "type": "PROHIBITED", "limitedApplicability": [
          {"schedule": [{"day": ["ANY"], "startTime": "16:00:00Z", "endTime": "24:00:00Z"}]}]},
        "geometry": {"type": "GeometryCollection", "geometries": [
          {"type": "Point", "coordinates": [2.0, 49.0], "extent": {"subType": "Circle", "radius": 500},
           "layer": {"lower": 0, "lowerReference": "AGL", "upper": 60, "upperReference": "AGL", "uom": "m"}}]}}]}
      """;

  private final ImportFixture fixture = new ImportFixture();

  @Test
  void closesBothDaysOfAScheduleThatStartsAt2400() throws IOException {
    List<Plan> plans = fixture.importText(ED_269.replace("22:00:00.00+01:00", "24:00:00+01:00"));
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("both midnights"));
    assertThat(List.of("2027-01-08T23:00", "2027-01-09T23:00", "2027-01-10T00:59"))
        .allMatch(time -> isClosed(plans, time));
    assertThat(List.of("2027-01-09T22:59", "2027-01-10T01:00", "2027-01-10T23:00"))
        .noneMatch(time -> isClosed(plans, time));
  }

  @Test
  void closesAZoneAtAllTimesIfItsScheduleIsBlank() throws IOException {
    String zone =
        ED_269.replaceFirst(
            "\\{\"day\".*?}", "{\"day\": [], \"startTime\": null, \"endTime\": null}");
    List<Plan> plans = fixture.importText(zone);
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("without values"));
    assertThat(List.of("2027-01-09T20:59", "2027-01-11T12:00"))
        .allMatch(time -> isClosed(plans, time));
    assertThat(isClosed(plans, "2027-01-17T00:00")).isFalse();
  }

  @Test
  void convertsFeetAndAnOvernightSchedule() throws IOException {
    List<Plan> plans = fixture.importText(ED_269);
    assertThat(List.of("2027-01-09T21:00", "2027-01-10T00:59", "2027-01-16T23:59"))
        .allMatch(time -> isClosed(plans, time));
    assertThat(
            List.of("2027-01-09T20:59", "2027-01-10T01:00", "2027-01-10T21:00", "2027-01-17T00:00"))
        .noneMatch(time -> isClosed(plans, time));
    assertThat(listConstraints(plans))
        .allMatch(constraint ->
            constraint instanceof Constraint.Freeze freeze && freeze.layerMask() == 0b110);
    assertThat(listClosedCells(plans))
        .contains(findCell(46.008, 7))
        .doesNotContain(findCell(46.015, 7));
    assertThat(fixture.warnings).isEmpty();
  }

  @Test
  void includesAnIntervalThatBeganTheDayBefore() throws IOException {
    fixture.start = Instant.parse("2027-01-10T00:30:00Z");
    assertThat(listConstraints(fixture.importText(ED_269)).getFirst().window())
        .isEqualTo(createWindow("2027-01-10T00:30:00Z", "2027-01-10T01:00:00Z"));
  }

  @Test
  void refusesHeightsAboveSeaLevelWithoutTheGroundElevation() {
    String zone =
        ED_269.replace(
            "\"upperVerticalReference\": \"AGL\"", "\"upperVerticalReference\": \"AMSL\"");
    assertThatThrownBy(() -> fixture.importText(zone))
        .hasMessageContainingAll("stadium", "--ground-elevation-m");
  }

  /** A closure gets a margin instead, which {@link ZoneImporterTest} covers. */
  @Test
  void refusesAFlightWithHeightsAboveBothSeaLevelAndTheEllipsoid() {
    String route =
        """
        {"type": "Feature", "geometry": {"type": "LineString", "coordinates": [[2, 49, 50], [2.01, 49, 50]]}},
        """;
    String file =
        ED_318
            .replace("AGL", "AMSL")
            .replace("[{\"type\": \"Feature\",", "[" + route + "{\"type\": \"Feature\",");
    fixture.start = ImportFixture.NOW;
    fixture.speed = 10.0;
    fixture.groundMeters = 0.0;

    assertThatThrownBy(() -> fixture.importText(file))
        .hasMessageContainingAll("heights above both", "split the file");
  }

  @Test
  void makesNoPlanForAnUnrestrictedOrExpiredZone() {
    for (String zone :
        List.of(ED_269.replace("PROHIBITED", "NO_RESTRICTION"), ED_269.replace("2027-", "2026-"))) {
      assertThatThrownBy(() -> fixture.importText(zone)).hasMessageContaining("no zone in force");
    }
  }

  @Test
  void repeatsAStandingZoneWithoutEnd() throws IOException {
    List<Plan> plans = fixture.importText(ED_318);
    assertThat(listConstraints(plans))
        .singleElement()
        .matches(constraint -> ((Constraint.Freeze) constraint).layerMask() == 0b11);
    assertThat(List.of("2027-01-06T16:00", "2090-06-01T23:59"))
        .allMatch(time -> isClosed(plans, time));
    assertThat(List.of("2090-06-01T00:00", "2090-06-01T15:59"))
        .noneMatch(time -> isClosed(plans, time));
    assertThat(fixture.warnings).isEmpty();
  }

  @Test
  void readsAPlaceholderEndAsOpenAndKeepsTheMessage() throws IOException {
    String zone =
        ED_269
            .replace("2027-01-17", "9999-12-31")
            .replace("\"restriction\"", "\"message\": \"Match\\nday\", \"restriction\"");
    Constraint.Terms terms = listConstraints(fixture.importText(zone)).getFirst().terms();
    assertThat(terms.window().isOpenEnded()).isTrue();
    assertThat(terms.reason()).isEqualTo("Match day");
  }

  @Test
  void closesAllLayersWhateverTheAltitudeOfFlights() throws IOException {
    fixture.altitudeMeters = 15.0;
    List<Plan> plans = fixture.importText(createPolygon("[[7,46],[7.01,46],[7,46.01],[7,46]]"));
    assertThat(((Constraint.Freeze) plans.getFirst().constraints().getFirst()).layerMask())
        .isEqualTo(Constraint.Freeze.ALL_LAYERS);
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("does not limit closures"));
  }

  @Test
  void givesOnePlanForALargeZone() throws IOException {
    List<Plan> plans =
        fixture.importText(createPolygon("[[7,46],[7.6,46],[7.6,46.4],[7,46.4],[7,46]]"));
    assertThat(plans).extracting(Plan::reference).containsExactly("area");
    assertThat(listClosedCells(plans)).hasSizeBetween(20_001, 21_500);
    assertThat(listConstraints(plans))
        .allMatch(constraint -> constraint instanceof Constraint.Freeze);
    assertThat(
            listClosedCells(plans)
                .containsAll(
                    Cells.H3.polygonToCells(
                        List.of(
                            new LatLng(46, 7),
                            new LatLng(46, 7.6),
                            new LatLng(46.4, 7.6),
                            new LatLng(46.4, 7)),
                        List.of(),
                        9)))
        .isTrue();
  }

  @Test
  void splitsAtTheConstraintLimit() {
    List<Constraint.CellConstraint> constraints =
        IntStream.range(0, 130)
            .<Constraint.CellConstraint>mapToObj(index ->
                new Constraint.Freeze(
                    Window.ofSeconds(index, index + 1), CellSet.of(findCell(46, 7))))
            .toList();
    List<Plan> plans = ConstraintPlans.createConstraintPlans("acme", "x".repeat(200), constraints);
    assertThat(plans).extracting(plan -> plan.constraints().size()).containsExactly(64, 64, 2);
    assertThat(plans.getLast().reference()).hasSize(128).endsWith("(3/3)");
  }

  @Test
  void leavesAHoleOpen() throws IOException {
    Set<Long> cells =
        listClosedCells(
            fixture.importText(
                createPolygon(
                    "[[7,46],[7.1,46],[7.1,46.1],[7,46.1]],[[7.03,46.03],[7.07,46.03],[7.07,46.07],[7.03,46.07]]")));
    assertThat(cells)
        .contains(findCell(46.01, 7.01), findCell(46.03, 7.05))
        .doesNotContain(findCell(46.05, 7.05));
  }

  @Test
  void coversDegeneratePolygons() throws IOException {
    assertThat(listClosedCells(fixture.importText(createPolygon("[[7,46],[7,46],[7,46],[7,46]]"))))
        .containsExactly(findCell(46, 7));
    assertThat(
            listClosedCells(
                fixture.importText(createPolygon("[[7,46],[7.01,46],[7.02,46],[7,46]]"))))
        .contains(findCell(46, 7.015));
    assertThat(
            listClosedCells(
                fixture.importText(
                    createPolygon("[[7,46],[7.04,46.02],[7.04,46],[7,46.02],[7,46]]"))))
        .contains(findCell(46.01, 7.005), findCell(46.01, 7.035));
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("not a valid polygon"));
  }

  @Test
  void refusesHugeAndInvalidPolygons() {
    assertThatThrownBy(
            () -> fixture.importText(createPolygon("[[-120,30],[-80,30],[-80,48],[-120,48]]")))
        .hasMessageContaining("limit of 500000 cells");
    assertThatThrownBy(() -> fixture.importText(createPolygon("[[179,30],[-179,30],[-179,31]]")))
        .hasMessageContaining("antimeridian");
    assertThatThrownBy(() -> fixture.importText(createPolygon("[[32,-96],[33,-96],[33,-97]]")))
        .hasMessageContaining("the latitude of coordinates[0][0] is -96.0");
  }

  @Test
  void refusesATimeWithoutAnOffsetUnlessAnOptionOverridesIt() throws IOException {
    String feature =
        "{\"type\":\"Feature\",\"properties\":{\"start_time\":\"2027-01-07T10:00:00\"},\"geometry\":%s}"
            .formatted(createPolygon("[[7,46],[7.01,46],[7,46.01]]"));
    assertThatThrownBy(() -> fixture.importText(feature))
        .hasMessageContainingAll("properties.start_time", "UTC offset", "--start");
    fixture.start = Instant.parse("2027-01-07T09:00:00Z");
    fixture.end = fixture.start.plusSeconds(3600);
    assertThat(fixture.importText(feature).getFirst().findEnclosingWindow())
        .isEqualTo(createWindow("2027-01-07T09:00:00Z", "2027-01-07T10:00:00Z"));
  }

  private static String createPolygon(String rings) {
    return "{\"type\":\"Polygon\",\"coordinates\":[" + rings + "]}";
  }

  private static boolean isClosed(List<Plan> plans, String utcMinute) {
    long slot = Instant.parse(utcMinute + ":00Z").getEpochSecond() / 60;
    return listConstraints(plans).stream()
        .anyMatch(constraint -> constraint.coversSlot(slot, AIRSPACE));
  }
}
