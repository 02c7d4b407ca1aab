package com.nightjar.skyway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.OccupancyEntry;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Rule;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * A component added to one of these records breaks the compilation here, until it is compared too.
 */
class ResponseWriterTest {
  private static final List<String> TEXTS =
      List.of(
          "8926cb91287ffff",
          "",
          "a\"b",
          "a\\b",
          "a\nb",
          "Z\u00fcrich \ud83d\ude81",
          "\u007f",
          "x".repeat(900));

  private final SplittableRandom random = new SplittableRandom(1);

  @Test
  void submitAnswerEqualsJacksonOutput() {
    for (int index = 0; index < 5000; index++) {
      ConflictAnswer conflict =
          new ConflictAnswer(
              chooseElement(List.of(Rule.values())),
              chooseOptional(chooseElement(TEXTS)),
              chooseOptional(random.nextInt(64)),
              chooseOptional(chooseElement(TEXTS)),
              chooseOptional(createTime()),
              chooseOptional(createId()),
              createList(this::createId));
      SubmitAnswer answer =
          new SubmitAnswer(
              createId(),
              chooseElement(List.of(PlanStatus.values())),
              chooseOptional(chooseElement(List.of(true, false))),
              chooseOptional(createPosition()),
              createPosition(),
              chooseOptional(conflict),
              chooseOptional(chooseElement(List.of(createId(), PlanId.REDACTED))),
              chooseOptional(createId()),
              chooseOptional(createId()));
      assertEqualJson(ResponseWriter.formatSubmitAnswer(answer), answer);
    }
  }

  @Test
  void occupancyAnswerEqualsJacksonOutput() {
    Airspace airspace = AirspaceJson.parseAirspace("{}".getBytes(StandardCharsets.UTF_8));
    for (int index = 0; index < 5000; index++) {
      OccupancyAnswer answer =
          new OccupancyAnswer(
              new OccupancyEntries(
                  createList(() ->
                      new OccupancyEntry(
                          Cells.createCell(random.nextLong(1L << 34), 9),
                          random.nextInt(64),
                          createTime().getEpochSecond() / 60,
                          createCount(),
                          createCount())),
                  airspace),
              new AppliedSet(createPosition(), createList(this::createId)));
      assertEqualJson(ResponseWriter.formatOccupancyAnswer(answer), answer);
    }
  }

  private static void assertEqualJson(ByteBuffer actual, Object answer) {
    assertThat(StandardCharsets.UTF_8.decode(actual).toString())
        .isEqualTo(new String(ResponseJson.formatResponse(answer), StandardCharsets.UTF_8));
  }

  private PlanId createId() {
    return new PlanId(createCount(), random.nextLong(), random.nextLong());
  }

  private String createPosition() {
    return Positions.formatPosition(createCount());
  }

  private long createCount() {
    return random.nextLong() >>> random.nextInt(1, Long.SIZE);
  }

  private Instant createTime() {
    return Instant.ofEpochSecond(
        random.nextLong(-1_000_000_000, 12_000_000_000L), random.nextInt(5) / 4);
  }

  private <T> List<T> createList(Supplier<T> createElement) {
    return Stream.generate(createElement).limit(random.nextInt(12)).toList();
  }

  private <T> T chooseElement(List<T> values) {
    return values.get(random.nextInt(values.size()));
  }

  private <T> T chooseOptional(T value) {
    return random.nextBoolean() ? value : null;
  }
}
