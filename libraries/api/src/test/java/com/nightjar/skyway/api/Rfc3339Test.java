package com.nightjar.skyway.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.charset.StandardCharsets;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Compares the word-wise conversions with the JDK's. */
final class Rfc3339Test {
  @Test
  void formatsAndParsesEveryDay() {
    for (long seconds = 0; seconds <= Rfc3339.MAX_UNIX_SECONDS; seconds += 86_399) {
      String text = Instant.ofEpochSecond(seconds).toString();
      assertThat(Rfc3339.formatTime(Instant.ofEpochSecond(seconds))).isEqualTo(text);
      assertThat(Rfc3339.parseNanos(text)).isEqualTo(TimeUnit.SECONDS.toNanos(seconds));
    }
  }

  @Test
  void checksEveryByteOfDateAndTime() {
    for (int index = 2; index < 19; index++) {
      for (int value = 0; value < 256; value++) {
        byte[] text = "2027-12-30T19:50:09Z".getBytes(StandardCharsets.ISO_8859_1);
        text[index] = (byte) value;
        String localTime = new String(text, 0, 19, StandardCharsets.ISO_8859_1);
        assertThat(Rfc3339.parseNanos(text, 0, text.length))
            .as(localTime)
            .isEqualTo(parseWithJdk(localTime));
      }
    }
  }

  private static long parseWithJdk(String localTime) {
    try {
      return TimeUnit.SECONDS.toNanos(LocalDateTime.parse(localTime).toEpochSecond(ZoneOffset.UTC));
    } catch (DateTimeException _) {
      return Rfc3339.INVALID;
    }
  }
}
