package com.nightjar.skyway.api;

import static com.nightjar.skyway.api.PlanReaderTest.AIRSPACE;
import static com.nightjar.skyway.api.PlanReaderTest.READER;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.MalformedDataException;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import java.io.ByteArrayOutputStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Seeded mutation of valid input. Any exception but the documented one fails a test. */
class PlanFuzzTest {
  private static final int CASE_COUNT = Integer.getInteger("skyway.fuzz.cases", 100_000);
  private static final byte[] JSON = PlanReaderTest.encodeText(PlanReaderTest.PLAN);
  private static final List<String> FRAGMENTS =
      List.of(
          "null",
          "true",
          "[]",
          "{}",
          "[",
          "{",
          "\"",
          ",",
          "-1",
          "1e999",
          "0.5",
          "\\ud800",
          "\\u0000",
          "%s",
          "9".repeat(1100),
          "[".repeat(2000),
          "\u00ff\u00ff\u00ff\u00ff\u0007");

  private final SplittableRandom random = new SplittableRandom(Long.getLong("skyway.fuzz.seed", 1));

  @Test
  void mutatedJsonIsRefusedOrSurvivesEveryEncoding() {
    int acceptedCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      Plan plan;
      try {
        plan = READER.parsePlan(mutateBytes(JSON));
        PlanValidator.validatePlan(plan, AIRSPACE);
      } catch (RequestException exception) {
        assertThat(exception.getMessage()).hasSizeBetween(10, 500);
        continue;
      }
      acceptedCount++;
      EncodedPlan encoded = PlanCodec.encodePlan(plan, AIRSPACE);
      Plan restored = READER.parsePlan(PlanWriter.DEFAULT.formatPlan(encoded.decodePlan()));
      assertThat(PlanCodec.encodePlan(restored, AIRSPACE).id())
          .as("case %d", index)
          .isEqualTo(encoded.id());
      assertThat(restored.reservations()).hasSameElementsAs(plan.reservations());
      assertThat(restored.constraints()).hasSameElementsAs(plan.constraints());
      assertThat(restored.reference()).isEqualTo(plan.reference());
    }
    assertThat(acceptedCount).isBetween(CASE_COUNT / 100, CASE_COUNT / 2);
  }

  @Test
  void mutatedEncodingIsRefusedOrDecodesToBoundedPlan() {
    byte[] content = PlanCodec.encodePlan(READER.parsePlan(JSON), AIRSPACE).content();
    int refusedCount = 0;
    for (int index = 0; index < CASE_COUNT; index++) {
      byte[] mutated = mutateBytes(content);
      try {
        Plan plan = PlanCodec.decodePlan(mutated);
        assertThat(
                plan.reservations().stream()
                    .mapToInt(reservation -> reservation.cells().size())
                    .sum())
            .isLessThan(mutated.length);
      } catch (MalformedDataException _) {
        refusedCount++;
      }
    }
    assertThat(refusedCount).isBetween(1, CASE_COUNT - 1);
  }

  @Test
  void timeConversionsAgreeWithJdk() {
    for (int index = 0; index < CASE_COUNT; index++) {
      Instant time =
          Instant.ofEpochSecond(
              random.nextLong(Rfc3339.MAX_UNIX_SECONDS),
              random.nextBoolean() ? 0 : random.nextInt(1_000_000_000));
      ZoneOffset offset =
          ZoneOffset.ofTotalSeconds(random.nextBoolean() ? 0 : 60 * random.nextInt(-1080, 1080));
      char[] text =
          DateTimeFormatter.ISO_OFFSET_DATE_TIME.format(time.atOffset(offset)).toCharArray();
      assertThat(Instant.EPOCH.plusNanos(Rfc3339.parseNanos(new String(text)))).isEqualTo(time);

      assertThat(Rfc3339.formatTime(time)).isEqualTo(time.toString());

      // The JDK's offsets end at 18 hours, so only the date and the time are mutated.
      text[random.nextInt(19)] = "0123456789:-T ".charAt(random.nextInt(14));
      long unixNanos = Rfc3339.parseNanos(new String(text));
      try {
        Instant expected = OffsetDateTime.parse(new String(text)).toInstant();
        boolean isInRange =
            expected.getEpochSecond() >= 0 && expected.getEpochSecond() <= Rfc3339.MAX_UNIX_SECONDS;
        assertThat(unixNanos)
            .isEqualTo(
                isInRange
                    ? Duration.between(Instant.EPOCH, expected).toNanos()
                    : Rfc3339.OUT_OF_RANGE);
      } catch (DateTimeParseException _) {
        assertThat(unixNanos).as(new String(text)).isEqualTo(Rfc3339.INVALID);
      }
    }
  }

  /** Replaces one to three short ranges, or truncates. */
  private byte[] mutateBytes(byte[] original) {
    byte[] bytes = original;
    for (int count = random.nextInt(1, 4); count > 0 && bytes.length > 0; count--) {
      int start = random.nextInt(bytes.length);
      int end =
          random.nextInt(50) == 0
              ? bytes.length
              : Math.min(bytes.length, start + (random.nextBoolean() ? 1 : random.nextInt(20)));
      int sourceStart = random.nextInt(original.length);
      byte[] insertion =
          switch (random.nextInt(4)) {
            case 0 -> new byte[] {(byte) random.nextInt(256)};
            case 1 -> new byte[] {(byte) random.nextInt('0', '9' + 1)};
            case 2 ->
                FRAGMENTS
                    .get(random.nextInt(FRAGMENTS.size()))
                    .getBytes(StandardCharsets.ISO_8859_1);
            default ->
                Arrays.copyOfRange(
                    original,
                    sourceStart,
                    Math.min(original.length, sourceStart + random.nextInt(40)));
          };
      ByteArrayOutputStream output = new ByteArrayOutputStream();
      output.write(bytes, 0, start);
      output.writeBytes(insertion);
      output.write(bytes, end, bytes.length - end);
      bytes = output.toByteArray();
    }
    return bytes;
  }
}
