package com.nightjar.skyway.importer;

import static com.nightjar.skyway.importer.MissionImportTest.WAYPOINT_FILE;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Plan;
import java.io.IOException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class PlanLabelsTest {
  private final ImportFixture fixture = new ImportFixture();

  @BeforeEach
  void setRouteOptions() {
    fixture.start = ImportFixture.NOW;
    fixture.speed = 10.0;
  }

  @Test
  void separatesUnnamedMissionsWithTheSameCover() throws IOException {
    Plan first = fixture.importText(WAYPOINT_FILE).getFirst();
    Plan second = fixture.importText(WAYPOINT_FILE.replace("47.4", "47.400001")).getFirst();

    assertThat(second.reservations()).isEqualTo(first.reservations());
    assertThat(second.reference()).startsWith("mission ").isNotEqualTo(first.reference());
    assertThat(fixture.importText(WAYPOINT_FILE.replace("\n", "\r\n").replace("47.4", "47.40")))
        .containsExactly(first);
  }

  @Test
  void givesTheStatedReferenceToTwoLargeClosures() throws IOException {
    fixture.reference = "zones";
    String features =
        Stream.of(7, 9)
            .map(
                "{'type':'Feature','geometry':{'type':'Polygon','coordinates':[[[%1$d,46],[%1$d.5,46],[%1$d.5,46.4],[%1$d,46.4]]]}}"
                    ::formatted)
            .collect(Collectors.joining(",", "{'type':'FeatureCollection','features':[", "]}"));

    assertThat(fixture.importText(features.replace('\'', '"')))
        .extracting(Plan::reference)
        .containsExactly("zones", "zones");
  }

  @Test
  void givesTheStatedReferenceToEveryFlightButARepetition() throws IOException {
    fixture.reference = "order";
    fixture.altitudeMeters = 45.0;
    String features =
        Stream.of("8.52", "8.48", "8.52")
            .map(
                "{'type':'Feature','geometry':{'type':'LineString','coordinates':[[8.5,47],[%s,47]]}}"
                    ::formatted)
            .collect(Collectors.joining(",", "{'type':'FeatureCollection','features':[", "]}"));

    assertThat(fixture.importText(features.replace('\'', '"')))
        .extracting(Plan::reference)
        .containsExactly("order", "order", "#2 order");
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("\"#2 order\""));
  }
}
