package com.nightjar.skyway.server.grpc;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import com.nightjar.skyway.server.admission.WriteSummary;
import com.nightjar.skyway.server.grpc.v1.SkywayProto;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class MessageContentTest {
  private static final String CELL = "8926cb91287ffff";

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          false | submit | {"reservations": [{"start": NOW}]} | plan { reservations { CELLS window { start NOW } } }
          true  | submit | {"reservations": [{"start": NOW}], "replaces": ["a"]} | plan { reservations { CELLS window { start NOW } } replaces: "a" }
          false | submit | {"reservations": [{"start": LATER}], "replaces": ["a"]} | plan { reservations { CELLS window { start LATER } } replaces: "a" }
          true  | submit | {"reservations": [{"start": LATER}], "emergency": true} | plan { reservations { CELLS window { start LATER } } emergency: true }
          false | submit | {"replaces": ["a"]} | plan { replaces: "a" }
          true  | submit | {"replaces": ["a"], "unless_started": true} | plan { replaces: "a" unless_started: true }
          true  | submit | {"constraints": [{}]} | plan { constraints {} }
          true  | submit | {"constraints": [{"limit": 0}]} | plan { constraints { capacity_cap { limit: 0 } } }
          false | submit | {"constraints": [{"limit": 1}]} | plan { constraints { capacity_cap { limit: 1 } } }
          false | submit | {"constraints": [{"limit_db": 0}]} | plan { constraints { noise_cap { limit_db: 0 } } }
          false | submit | {"constraints": [{}], "reservations": [{"start": NOW}]} | plan { constraints {} reservations { CELLS window { start NOW } } }
          false | flight | {"plan": {"reservations": [{"start": NOW}]}} | plan { reservations { CELLS window { start NOW } } }
          true  | flight | {"plan": {"replaces": ["a"]}, "coordinates": {}, "start": NOW} | plan { replaces: "a" } coordinates: "{}" start NOW
          false | flight | {"plan": {"replaces": ["a"]}, "coordinates": {}} | plan { replaces: "a" } coordinates: "{}"
          true  | amend  | {"shift_seconds": 60} | shift_seconds: 60
          true  | amend  | {"reservations": [{"start": NOW}]} | reservations { CELLS window { start NOW } }
          false | amend  | {"reservations": [{"start": LATER}]} | reservations { CELLS window { start LATER } }
          false | amend  | {"coordinates": {}, "start": LATER} | coordinates: "{}" start LATER
          """)
  void classifiesMessageLikeItsJsonForm(boolean isUrgent, String call, String json, String text)
      throws TextFormat.ParseException {
    Instant now = Instant.now();
    Instant later = now.plusSeconds(600);
    byte[] body =
        json.replace("NOW", "\"" + now + "\"")
            .replace("LATER", "\"" + later + "\"")
            .getBytes(StandardCharsets.UTF_8);
    Message.Builder message =
        switch (call) {
          case "submit" -> SkywayProto.SubmitRequest.newBuilder();
          case "flight" -> SkywayProto.FlightRequest.newBuilder();
          default -> SkywayProto.AmendRequest.newBuilder();
        };
    TextFormat.merge(
        text.replace("NOW", "{ seconds: " + now.getEpochSecond() + " }")
            .replace("LATER", "{ seconds: " + later.getEpochSecond() + " }")
            .replace("CELLS", "cells: \"" + CELL + "\""),
        message);

    MessageContent content = new MessageContent(message.build(), /* isSubmission= */ true);

    assertThat(content.isUrgent()).isEqualTo(isUrgent);
    assertThat(WriteSummary.readJson(body, body.length, call.equals("amend")).isUrgent(now))
        .isEqualTo(isUrgent);
    assertThat(content.findFirstCell())
        .isEqualTo(text.contains("CELLS") ? Long.parseLong(CELL, 16) : 0);
  }
}
