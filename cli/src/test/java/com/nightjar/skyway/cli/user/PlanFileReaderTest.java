package com.nightjar.skyway.cli.user;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.api.AirspaceJson;
import com.nightjar.skyway.model.Plan;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class PlanFileReaderTest {
  private static final String PLAN =
      """
      {"operator": "açme", "reference": "a", "units": 1, "reservations": [{"cells": ["8926cb91287ffff"],
       "layers": [2], "start": "2027-01-06T18:00:00Z", "end": "2027-01-06T18:01:00Z"}]}\r
      """;

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE", "UTF-16BE", "UTF-32LE"})
  void readsArraysAndLinesAfterByteOrderMark(String charsetName) throws IOException {
    assertThat(readPlans("[" + PLAN + "," + PLAN + "]" + PLAN, charsetName))
        .extracting(Plan::operator)
        .containsExactly("açme", "açme", "açme");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void namesLineAndArrayIndexOfInvalidPlan(String charsetName) {
    String text = "[" + PLAN + "," + PLAN.replace("\"units\": 1", "\"units\": 1.50") + "]";
    assertThatThrownBy(() -> readPlans(text, charsetName))
        .hasMessageStartingWith("the plan at line 3: the document[1].units is 1.50, expected");
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "UTF-16LE"})
  void refusesHugeNumberAsReference(String charsetName) {
    assertThatThrownBy(() -> readPlans(PLAN.replace("\"a\"", "1e999"), charsetName))
        .hasMessageContaining("reference is 1e999, expected a string");
  }

  private static List<Plan> readPlans(String text, String charsetName) throws IOException {
    return PlanFileReader.readPlans(
        new ByteArrayInputStream(("\ufeff" + text).getBytes(Charset.forName(charsetName))),
        AirspaceJson.parseAirspace("{}".getBytes(StandardCharsets.UTF_8)));
  }
}
