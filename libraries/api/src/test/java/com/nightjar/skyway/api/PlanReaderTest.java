package com.nightjar.skyway.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.WeeklySchedule;
import java.nio.charset.StandardCharsets;
import java.time.DayOfWeek;
import java.time.Instant;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PlanReaderTest {
  static final Airspace AIRSPACE =
      AirspaceJson.parseAirspace(
          encodeText(
              """
              {"corridor_networks": [{"name": "dallas", "corridors": [
                {"name": "north", "cells": ["8926cb9128fffff"]}, {"name": "south", "cells": []}]}]}\
              """));
  static final PlanReader READER = new PlanReader(AIRSPACE.getConfig());
  private static final String STANDING_PLAN =
      """
      {"operator": "acme", "reference": "zone", "rule_version": 1, "unless_started": true,
       "exit": {"cell": "8926cb91283ffff", "layer": 2, "time": "2027-01-06T19:00:00Z"},
       "contingency_for": "00000000000000010000000000000002000000000000000a",
       "constraints": [{"type": "freeze", "cells": ["8926cb91287ffff"], "layers": [0, 1],
         "start": "2027-01-06T19:00:00Z", "reason": "Night", "schedule": {"time_zone": "Europe/Paris",
         "periods": [{"days": ["sun"], "start": "22:00", "end": "06:00:30"}]}}]}
      """;
  static final String PLAN =
      """
      {"operator": "acme", "reference": "order-1842", "noise_db": 60,
       "reservations": [{"cells": ["8926cb91287ffff", "8926cb91283ffff"], "layers": [2, 0],
         "start": "2027-01-06T18:00:00Z", "end": "2027-01-06T18:01:30.5Z"}],
       "constraints": [
        {"type": "capacity_cap", "cells": ["8926cb91287ffff"], "limit": 0, "start": "2027-01-06T19:00:00Z", "end": "2027-01-06T20:00:00Z"},
        {"type": "noise_cap", "cells": ["8926cb91287ffff"], "limit_db": 70, "start": "2027-01-06T19:00:00Z", "end": "2027-01-06T20:00:00Z"},
        {"type": "corridor_closure", "corridors": ["north", "south"], "start": "2027-01-06T19:00:00Z", "end": "2027-01-06T20:00:00Z"},
        {"type": "freeze", "cells": ["8926cb91287ffff"], "start": "2027-01-06T19:00:00Z", "end": "2027-01-06T20:00:00Z"}],
       "replaces": ["00000000000000010000000000000002000000000000000a"]}\
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      ignoreLeadingAndTrailingWhitespace = true,
      textBlock =
          """
          "noise_db" | "units": 1, "emergency": false, "noise_db"
          "noise_db" | "units": null, "airspace": {"cell_resolution": 9, "layer_height_m": 30.0}, "noise_db"
          "8926cb91287ffff", "8926cb91283ffff" | "8926CB91283FFFF", "08926cb91287ffff", "8926cb91287ffff"
          [2, 0] | [0, 2, 2]
          2027-01-06T18:00:00Z | 2027-01-06t12:00:00.000-06:00
          2027-01-06T18:01:30.5Z | 2027-01-07T03:31:30.500000000000+09:30
          "limit": 0 | "layers": [3, 2, 1, 0], "limit": 0
          ["north", "south"] | ["south", "north"], "at_least": 2
          """)
  void spellingDoesNotChangeId(String original, String replacement) {
    assertThat(PLAN).contains(original);
    assertThat(computeId(PLAN.replace(original, replacement))).isEqualTo(computeId(PLAN));
  }

  @Test
  void readsAndWritesStandingConstraintAndOptions() {
    Plan plan = READER.parsePlan(encodeText(STANDING_PLAN));
    Constraint.Freeze freeze = (Constraint.Freeze) plan.constraints().getFirst();

    assertThat(freeze.window().isOpenEnded()).isTrue();
    assertThat(freeze.layerMask()).isEqualTo(0b11);
    assertThat(freeze.terms().reason()).isEqualTo("Night");
    assertThat(freeze.terms().schedule().periods())
        .containsExactly(
            new WeeklySchedule.Period(DayOfWeek.MONDAY, 0, 21_630),
            new WeeklySchedule.Period(DayOfWeek.SUNDAY, 79_200, 86_400));
    assertThat(plan.options())
        .isEqualTo(
            new Plan.Options(
                RuleVersion.V1,
                new FreezeExit(0x8926cb91283ffffL, 2, freeze.window().startNanos()),
                new PlanId(1, 2, 10),
                true));
    assertThat(READER.parsePlan(PlanWriter.DEFAULT.formatPlan(plan))).isEqualTo(plan);
  }

  @ParameterizedTest
  @CsvSource({
    "Europe/Paris, Paris, time_zone is \"Paris\"",
    "sun, sunday, days[0] is \"sunday\"",
    "22:00, 25:00, start is \"25:00\"",
    "22:00, 06:00:30, equal to its start",
    "time_zone, utc_offsets, utc_offsets is"
  })
  void refusesInvalidSchedule(String original, String replacement, String expectedText) {
    assertThatThrownBy(
            () -> READER.parsePlan(encodeText(STANDING_PLAN.replace(original, replacement))))
        .isInstanceOf(RequestException.class)
        .hasMessageContaining(expectedText);
  }

  @Test
  void readsByteOrderMarkAndCarriageReturns() {
    assertThat(computeId("\uFEFF" + PLAN.replace("\n", "\r\n") + "\r\n"))
        .isEqualTo(computeId(PLAN));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "noise_db" | "noise_dB" | noise_dB is an unknown field
          "layers" | "layer" | reservations[0].layer is an unknown field
          "noise_db": 60 | "noise_db": 60, "noise_db": null | noise_db is repeated
          60 | 121 | noise_db is 121, expected an integer from 0 to 120
          60 | -1 | noise_db is -1
          60 | 60.5 | noise_db is 60.5
          60 | "60" | noise_db is "60"
          60 | 99999999999999999999999 | noise_db is 99999999999999999999999
          60 | {} | noise_db is an object
          "operator": "acme" | "operator": null | lacks the required field operator
          [2, 0] | [2, 4] | reservations[0].layers[1] is 4, expected an integer from 0 to 3
          [2, 0] | [[2]] | reservations[0].layers[0] is an array
          8926cb91283ffff | dallas | reservations[0].cells[1] is "dallas"
          8926cb91283ffff | 108926cb91283ffff | reservations[0].cells[1] is "108926cb91283ffff"
          2027-01-06T18:00:00Z | 2027-02-30T18:00:00Z | reservations[0].start is "2027-02-30T18:00:00Z"
          2027-01-06T18:00:00Z | 2027-01-06T18:00:00 | expected an RFC 3339 time
          2027-01-06T18:01:30.5Z | 9999-01-06T18:00:00Z | 30 days ahead
          "type": "freeze" | "type": "frieze" | constraints[3].type is "frieze"
          "limit": 0 | "limit_db": 0 | constraints[0].limit_db does not apply to type capacity_cap
          "limit_db": 70 | "limit_db": null | constraints[1] lacks the required field limit_db
          "noise_db": 60 | "airspace": {"slot_seconds": 30} | airspace.slot_seconds is 30, but the cluster's is 60
          0a"]} | 0a"]} {} | second value
          0a"]} | 0a"] | invalid JSON at line: 9
          """)
  void refusalNamesFieldAndValue(String original, String replacement, String expectedText) {
    RequestException failure =
        catchThrowableOfType(
            RequestException.class,
            () -> READER.parsePlan(encodeText(PLAN.replace(original, replacement))));

    assertThat(failure).hasMessageContaining(expectedText);
    assertThat(failure.getCode()).isEqualTo(ErrorCode.INVALID_REQUEST);
  }

  @Test
  void refusesListPastLimitWithoutReadingItsEnd() {
    byte[] json = encodeText("{\"replaces\": [" + "\"a\",".repeat(257) + "unparsable");

    RequestException failure =
        catchThrowableOfType(RequestException.class, () -> READER.parsePlan(json));

    assertThat(failure.getCode()).isEqualTo(ErrorCode.LIMIT_EXCEEDED);
    assertThat(failure).hasMessage("replaces has more than the limit of 256 elements");
  }

  @Test
  void convertsBetweenAbsoluteAndRelativeTimes() {
    Plan plan = READER.parsePlan(encodeText(PLAN));
    TimeFormat relative =
        new TimeFormat.Relative(Instant.parse("2027-01-06T18:01:00Z").getEpochSecond());

    byte[] json = new PlanWriter(relative, AirspaceGrid.of(AIRSPACE.getConfig())).formatPlan(plan);

    assertThat(new String(json, StandardCharsets.UTF_8)).contains("\"start\":-60,\"end\":30.5");
    assertThat(new PlanReader(AIRSPACE.getConfig(), relative).parsePlan(json)).isEqualTo(plan);
  }

  static byte[] encodeText(String text) {
    return text.getBytes(StandardCharsets.UTF_8);
  }

  private static PlanId computeId(String json) {
    return PlanCodec.encodePlan(READER.parsePlan(encodeText(json)), AIRSPACE).id();
  }
}
