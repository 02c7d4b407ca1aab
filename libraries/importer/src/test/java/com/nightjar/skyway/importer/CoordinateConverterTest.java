package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.ImportFixture.AIRSPACE;
import static com.nightjar.skyway.importer.ImportFixture.NOW;
import static com.nightjar.skyway.importer.ImportFixture.createWindow;
import static com.nightjar.skyway.importer.ImportFixture.findCell;
import static com.nightjar.skyway.importer.ImportFixture.listLayers;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Reservation;
import com.uber.h3core.util.LatLng;
import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CoordinateConverterTest {
  private static final String LINE =
      "{\"type\":\"LineString\",\"coordinates\":[[8.5,47.4],[8.54,47.4]]}";

  @Test
  void makesFlightsOnBothSidesOfALayerBoundaryShareLayers() throws IOException {
    assertThat(listLayers(convertToTriples(LINE, 59.9), 47.4, 8.52)).containsExactly(1, 2);
    assertThat(listLayers(convertToTriples(LINE, 60.1), 47.4, 8.52)).containsExactly(1, 2);
    assertThat(listLayers(convertToTriples(LINE, 45), 47.4, 8.52)).containsExactly(1);
  }

  @Test
  void reservesTheAdjacentCellAndSlotsOfRoutesAndVolumes() throws IOException {
    long cell = findCell(47.4, 8.5);
    LatLng center = Cells.H3.cellToLatLng(cell);
    LatLng vertex = Cells.H3.cellToBoundary(cell).getFirst();
    // About 10 m from a vertex that three cells share.
    List<Double> position =
        List.of(0.95 * vertex.lng + 0.05 * center.lng, 0.95 * vertex.lat + 0.05 * center.lat);
    List<List<Double>> positions = Collections.nCopies(3, position);
    for (String document :
        List.of(
            "{\"type\":\"LineString\",\"coordinates\":" + positions + "}",
            "{\"type\":\"Polygon\",\"coordinates\":[" + positions + "]}")) {
      Reservation reservation =
          convertDocument(
                  document, new ImportOptions(NOW, NOW.plusSeconds(60), 10.0, null, null, null))
              .getFirst();
      assertThat(reservation.cells().size()).isEqualTo(3);
      assertThat(reservation.window())
          .isEqualTo(createWindow("2027-01-06T11:59:00Z", "2027-01-06T12:02:00Z"));
    }
  }

  @Test
  void namesFieldsAndLimitsInItsRefusals() {
    assertThatThrownBy(
            () -> convertDocument(LINE, new ImportOptions(NOW, null, 45.0, null, null, null)))
        .hasMessageContaining("pass speed_mps, or end");
    assertThatThrownBy(() -> convertToTriples(LINE.replace("8.54", "60"), 45))
        .hasMessageContaining("limit of 10000 cells");
    assertThatThrownBy(() ->
            convertDocument(
                LINE,
                new ImportOptions(NOW, NOW.plus(Duration.ofDays(90)), 45.0, null, null, null)))
        .hasMessageContaining("limit of 1000000");
    assertThatThrownBy(() -> convertToTriples(ZoneImportTest.ED_318, 45))
        .hasMessageContaining("no zone");
  }

  @Test
  void appliesItsCellLimitToTheCheckOfACentreLine() {
    String document =
        """
        {"path": %s, "volumes": [{"volume": {"outline_circle": {
          "center": {"lat": 47.4, "lng": 8.5}, "radius": {"value": 200000, "units": "M"}}}}]}
        """
            .formatted(LINE);
    assertThatThrownBy(() -> convertToTriples(document, 45))
        .hasMessageContaining("limit of 10000 cells");
  }

  @Test
  void countsACellOnceHoweverManyLegsTouchIt() throws IOException {
    List<List<Double>> positions =
        IntStream.range(0, 2000).mapToObj(index -> List.of(8.5 + index / 4e4, 47.4)).toList();
    assertThat(
            convertDocument(
                "{\"type\":\"LineString\",\"coordinates\":" + positions + "}",
                new ImportOptions(NOW, null, 45.0, 20.0, null, null, new Margins(150, 10, 5))))
        .isNotEmpty();
  }

  @Test
  void reservesAPolygonUpToItsAltitudeOrRefusesIt() throws IOException {
    ImportOptions options = new ImportOptions(NOW, NOW.plusSeconds(600), 15.0, null, -30.0, null);
    String polygon =
        "{\"type\":\"Polygon\",\"coordinates\":[[[8.5,47.4],[8.51,47.4],[8.51,47.41],[8.5,47.4]]]}";
    assertThat(convertDocument(polygon, options))
        .extracting(Reservation::layerMask)
        .containsOnly(1L);
    assertThatThrownBy(() -> convertDocument(FlightImportTest.VOLUME, options))
        .hasMessageContaining("altitude_m is 15.0, but a volume has its own upper limit");
  }

  @Test
  void reservesEachLegAtItsOwnTime() throws IOException {
    String leg =
        "{\"type\":\"Feature\",\"geometry\":"
            + LINE
            + ",\"properties\":{\"start_time\":\"START\"}}";
    List<String> legs =
        List.of(
            leg.replace("START", NOW.plusSeconds(3600).toString()),
            leg.replace("START", NOW.toString()));
    String trip = "{\"type\":\"FeatureCollection\",\"features\":" + legs + "}";
    ImportOptions options = new ImportOptions(null, null, 45.0, 15.0, null, null);
    Set<ImportFixture.Triple> expected = new HashSet<>();
    for (String document : legs) {
      expected.addAll(ImportFixture.expandReservations(convertDocument(document, options)));
    }
    CoordinateConverter.Result result =
        CoordinateConverter.convertToReservations(
            new ObjectMapper().readTree(trip), AIRSPACE, options);
    assertThat(ImportFixture.expandReservations(result.reservations())).isEqualTo(expected);
    assertThat(result.takeOff()).isEqualTo(NOW);
    assertThatThrownBy(() -> convertToTriples(trip, 45))
        .hasMessageContaining("2 legs start at once");
  }

  private static Set<ImportFixture.Triple> convertToTriples(String document, double altitudeMeters)
      throws IOException {
    return ImportFixture.expandReservations(
        convertDocument(document, new ImportOptions(NOW, null, altitudeMeters, 15.0, null, null)));
  }

  private static List<Reservation> convertDocument(String document, ImportOptions options)
      throws IOException {
    return CoordinateConverter.convertToReservations(
            new ObjectMapper().readTree(document), AIRSPACE, options)
        .reservations();
  }
}
