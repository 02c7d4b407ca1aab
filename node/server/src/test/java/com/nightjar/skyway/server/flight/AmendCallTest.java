package com.nightjar.skyway.server.flight;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.api.JsonInput;
import com.nightjar.skyway.api.PlanReader;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanValidator;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A resend after an upgrade must find its plan, so these ids never change. They pin the defaults of
 * the request, the cover of its coordinates and the amendment.
 */
final class AmendCallTest {
  private static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);
  private static final PlanReader READER = new PlanReader(AirspaceConfig.DEFAULT);
  private static final Plan FLIGHT =
      READER.parsePlan(
          toJson(
              """
              {'operator': 'acme', 'reference': 'order-1', 'reservations': [
                {'cells': ['8926cb91287ffff'], 'layers': [1],
                 'start': '2027-01-06T18:00:00Z', 'end': '2027-01-06T18:20:00Z'}]}
              """));
  private static final String LINE =
      """
      'coordinates': {'type': 'LineString',
        'coordinates': [[-96.797, 32.777], [-96.781, 32.784], [-96.776, 32.801]]},
      'start': '2027-01-06T18:05:10Z', 'altitude_m': 75
      """;

  @Test
  void diversionsByCoordinatesKeepTheirIds() {
    assertThat(
            Stream.of(
                    "'as_of': '2027-01-06T17:50:00Z', 'speed_mps': 15, " + LINE,
                    "'as_of': '2027-01-06T18:05:00Z', 'speed_mps': 15, " + LINE,
                    "'as_of': '2027-01-06T18:05:00Z', 'speed_mps': 15, 'starts_in_air': true, "
                        + LINE,
                    """
                    'as_of': '2027-01-06T18:05:00.5Z', 'end': '2027-01-06T18:15:00Z',
                    'horizontal_margin_m': 120, 'vertical_margin_m': 20, 'time_margin_s': 10,
                    'starts_in_air': true, 'reference': 'diverted',
                    """
                        + LINE,
                    """
                    'as_of': '2027-01-06T18:05:00Z', 'start': '2027-01-06T18:05:10Z',
                    'speed_mps': 25, 'altitude_m': 45, 'time_margin_s': 900,
                    'coordinates': {'type': 'LineString',
                      'coordinates': [[-96.797, 32.777], [-97.146, 31.549]]}
                    """,
                    """
                    'as_of': '2027-01-06T18:05:00Z', 'start': '2027-01-06T18:05:10Z',
                    'end': '2027-01-06T18:30:00Z', 'altitude_m': 45, 'starts_in_air': true,
                    'coordinates': {'type': 'Polygon', 'coordinates':
                      [[[-96.8, 32.77], [-96.78, 32.77], [-96.79, 32.79], [-96.8, 32.77]]]}
                    """)
                .map(AmendCallTest::computeId))
        .containsExactly(
            "f7b4d015a04d97229626f50b91a5803dbb37356de35feba5",
            "f7b4d015a04d9722cda3d4996790edc1d9deba5dbff32c56",
            "f7b4d015a04d97224950a69b25b4256304f3d1687477c632",
            "507e671e384d9722503925f2af84abb204bf66fbfec06f97",
            "f7b4d015a04d9722a7d82362239c539546f77e56da3b7df8",
            "f7b4d015a04d97228608d06a7d2f3a23fcb422d71564b931");
  }

  private static String computeId(String fields) {
    AmendCall call =
        JsonInput.parseDocument(
            toJson("{" + fields + "}"), input -> AmendCall.readCall(input, READER));
    Plan amendment =
        Amendments.applyRequest(
            call.convertCoordinates(AIRSPACE),
            PlanCodec.encodePlan(FLIGHT, AIRSPACE).id(),
            FLIGHT,
            Instant.parse("2027-01-06T17:00:00Z"),
            AIRSPACE);
    PlanValidator.validatePlan(amendment, AIRSPACE);
    return PlanCodec.encodePlan(amendment, AIRSPACE).id().toString();
  }

  private static byte[] toJson(String text) {
    return text.replace('\'', '"').getBytes(StandardCharsets.UTF_8);
  }
}
