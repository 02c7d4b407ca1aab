package com.nightjar.skyway.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Positions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RequestDeadlineTest {

  private static final long SECOND_MICROS = 1_000_000;
  private static final long CLOCK_MICROS = 1_800_000_000 * SECOND_MICROS;
  private static final long CLOCK_POSITION = Positions.createPosition(CLOCK_MICROS, 0);
  private static final RequestDeadline DEADLINE =
      RequestDeadline.ofArrival(0).limitTo(0, 40 * SECOND_MICROS);

  /** A negative lead is a lag, as after a downtime. */
  @ParameterizedTest
  @CsvSource({"0, 40", "-86400, 40", "5, 35", "300, 20"})
  void convertsToPositionThatClockReachesAtDeadline(long leadSeconds, long expectedSeconds) {
    long position =
        DEADLINE.getLastPosition(CLOCK_POSITION, CLOCK_MICROS - leadSeconds * SECOND_MICROS, 0);

    assertThat(Positions.getMicros(position) - CLOCK_MICROS)
        .isEqualTo(expectedSeconds * SECOND_MICROS);
  }

  @Test
  void permitsNoPositionOfSlowerClockAfterDeadline() {
    assertThat(DEADLINE.getLastPosition(CLOCK_POSITION, CLOCK_MICROS, DEADLINE.nanos()))
        .isEqualTo(Positions.ORIGIN + 1);
  }

  @Test
  void keepsMaximumAgeWithLongerTimeout() {
    assertThat(RequestDeadline.ofArrival(0).limitTo(0, Long.MAX_VALUE).nanos())
        .isEqualTo(RequestDeadline.MAX_AGE.toNanos());
  }
}
