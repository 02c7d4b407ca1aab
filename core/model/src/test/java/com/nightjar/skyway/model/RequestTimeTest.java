package com.nightjar.skyway.model;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestTimeTest {
  private static final long SECOND_MICROS = 1_000_000;

  /** The request was sent at 100 s with the session 10, and is judged at 110 s. */
  @ParameterizedTest
  @CsvSource({
    "11, 100, false, false",
    "11, 101, true, true",
    "10, 102, false, false",
    "10, 103, true, true",
    "11, 600, true, false"
  })
  void comparesAsOfWithTheFilingTime(
      long position, long filedSeconds, boolean mayPrecede, boolean precedes) {
    RequestTime time = new RequestTime(100 * SECOND_MICROS, 10);
    long filedMicros = filedSeconds * SECOND_MICROS;

    assertThat(time.mayPrecedeFiling(position, filedMicros)).isEqualTo(mayPrecede);
    assertThat(time.precedesFiling(position, filedMicros, 110 * SECOND_MICROS)).isEqualTo(precedes);
  }
}
