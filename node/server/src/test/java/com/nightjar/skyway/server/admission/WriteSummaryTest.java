package com.nightjar.skyway.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.Instant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WriteSummaryTest {
  private static final Instant NOW = Instant.parse("2027-01-06T18:00:00Z");

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          true  | false | {"constraints": [{"type": "freeze", "start": LATER}], "reservations": []}
          true  | false | {"replaces": ["a"], "unless_started": true}
          false | false | {"replaces": ["a"], "constraints": []}
          true  | false | {"reservations": [{"start": LATER}], "emergency": true}
          false | false | {"constraints": [{"type": "noise_cap", "limit_db": 0}]}
          false | false | {"reservations": [{"start": NOW}, {"start": "2027-01-07T18:00:00Z"}], "replaces": ["a"]}
          false | true  | {"reservations": [{"start": NOW, "end": "2027-01-07T18:00:00Z"}]}
          true  | false | {"reservations": [{"start": LATER}, {"start": NOW}], "replaces": ["a"]}
          true  | false | {"plan": {"emergency": true}, "coordinates": {}}
          true  | true  | {"shift_seconds": 60}
          true  | true  | {"coordinates": {}, "start": NOW}
          false | true  | {"reservations": [{"start": LATER}], "starts_in_air": true}
          false | false | {"reservations": [{"start": LATER}], "replaces": ["a"]}
          false | false | {"reservations": [{"start": NOW}], "replaces": [], "emergency": false}
          false | false | {"reservations": [{"start": NOW}], "constraints": [{"type": "freeze"}]}
          false | false | {"reserv\\u0061tions": [{"start": NOW}], "constraints": []}
          false | false | {"reservations": [{"start": LATER}], "replaces": ["a"], "amendment": {"start": NOW}}
          false | false | {"plan": {"reference": "emergency"}, "coordinates": {"emergency": true}}
          false | false | {"replaces": ["a"
          """)
  void derivesUrgencyFromEffectsAndNotFromLabels(
      boolean isUrgent, boolean isAmendment, String json) {
    byte[] body =
        json.replace("NOW", "\"" + NOW + "\"")
            .replace("LATER", "\"" + NOW.plusSeconds(600) + "\"")
            .getBytes(StandardCharsets.UTF_8);

    assertThat(WriteSummary.readJson(body, body.length, isAmendment).isUrgent(NOW))
        .isEqualTo(isUrgent);
  }
}
