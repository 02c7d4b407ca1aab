package com.nightjar.skyway.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.Plan;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** F3548 volumes inside the envelopes of other programs. */
class Volume4dLayoutTest {
  private static final String FIRST_VOLUME =
      """
      {'volume':{'outline_circle':{'center':{'lat':46,'lng':7},'radius':{'value':200,'units':'M'}}},
       'time_start':{'value':'2027-01-06T12:10:00Z'},'time_end':{'value':'2027-01-06T12:12:00Z'}}
      """;
  private static final String SECOND_VOLUME = FIRST_VOLUME.replace("'lng':7", "'lng':7.004");
  private static final String EXTENTS = "'extents':[%s,%s]".formatted(FIRST_VOLUME, SECOND_VOLUME);

  private final ImportFixture fixture = new ImportFixture();

  @Test
  void readsElementsWithAnOrdinalAsOneFlight() throws IOException {
    assertThat(
            importJson(
                "{'legs':[{'ordinal':0,'extent':%s},{'ordinal':1,'extent':%s}]}"
                    .formatted(FIRST_VOLUME, SECOND_VOLUME)))
        .isEqualTo(importJson("{" + EXTENTS + "}"));
  }

  @Test
  void reportsThatOtherElementsAreSeparateFlights() throws IOException {
    assertThat(
            importJson(
                "[{'id':'a','extent':%s},{'id':'b','extent':%s}]"
                    .formatted(FIRST_VOLUME, SECOND_VOLUME)))
        .hasSize(2);
    assertThat(fixture.warnings).anyMatch(warning -> warning.contains("2 separate flights"));
  }

  @Test
  void skipsACentreLineOnlyInsideTheVolumes() throws IOException {
    String template = "{%s,'trajectory':{'type':'LineString','coordinates':[[7,46],[%s,46]]}}";
    assertThat(importJson(template.formatted(EXTENTS, "7.004")))
        .isEqualTo(importJson("{" + EXTENTS + "}"));
    assertThatThrownBy(() -> importJson(template.formatted(EXTENTS, "7.1")))
        .hasMessageContaining("trajectory");
    assertThatThrownBy(() -> importJson(template.formatted(EXTENTS.replace("7.004", "7.1"), "7.1")))
        .hasMessageContaining("trajectory");
  }

  @Test
  void keepsNumberedFlightsAndTheirConstraintsSeparate() throws IOException {
    String legs =
        "'legs':[{'ordinal':0,'extent':%s},{'ordinal':1,'extent':%s}]"
            .formatted(FIRST_VOLUME, SECOND_VOLUME);
    assertThat(importJson("[{'ordinal':0,%s},{'ordinal':1,%s}]".formatted(legs, legs))).hasSize(2);
    assertThat(
            ImportFixture.listClosedCells(
                importJson(
                    "[{'ordinal':0,'extent':%s,'constraint':%s}]"
                        .formatted(FIRST_VOLUME, SECOND_VOLUME))))
        .contains(ImportFixture.findCell(46, 7.004));
  }

  @Test
  void keepsNumberedIntentsOfOneVolumeSeparate() throws IOException {
    assertThat(
            importJson(
                "[{'ordinal':0,'operational_intent':%s},{'ordinal':1,'operational_intent':%s}]"
                    .formatted(FIRST_VOLUME, SECOND_VOLUME)))
        .hasSize(2);
  }

  @Test
  void keepsNumberedIntentsSeparateInOtherSpellings() throws IOException {
    for (String layout :
        List.of(
            "[{'ordinal':0,'operationalIntent':%s},{'ordinal':1,'operationalIntent':%s}]",
            "{'operational_intents':[{'ordinal':0,'extent':%s},{'ordinal':1,'extent':%s}]}")) {
      assertThat(importJson(layout.formatted(FIRST_VOLUME, SECOND_VOLUME))).hasSize(2);
    }
    String segments =
        "{'%s':[{'ordinal':0,'intent':'climb','extent':%s},{'ordinal':1,'extent':%s}]}";
    for (String name : List.of("intent_volumes", "operational_intent", "operational_intent_list")) {
      assertThat(importJson(segments.formatted(name, FIRST_VOLUME, SECOND_VOLUME)))
          .hasSize(name.endsWith("list") ? 2 : 1);
    }
  }

  @Test
  void refusesALineInAFileWithConstraints() {
    String line = "{'type':'LineString','coordinates':[[7,46],[7.001,46],[7,46.001],[7,46]]}";
    assertThatThrownBy(() ->
            importJson("{'flight':{%s},'constraints':[{%s},%s]}".formatted(EXTENTS, EXTENTS, line)))
        .hasMessageContaining("constraints[1]");
  }

  private List<Plan> importJson(String json) throws IOException {
    return fixture.importText(json.replace('\'', '"'));
  }
}
