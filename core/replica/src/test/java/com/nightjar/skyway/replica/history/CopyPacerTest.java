package com.nightjar.skyway.replica.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CopyPacerTest {
  @ParameterizedTest
  @CsvSource({"9000, 10, 40", "90, 10, 30", "90, 50, 50"})
  void delaysPageUnlessCopyWouldFallBehind(
      long historyMicros, long workMicros, long expectedMicros) {
    CopyPacer pacer = new CopyPacer();
    pacer.recordPage(0, historyMicros);
    assertThat(LongStream.range(workMicros, 10_000).filter(pacer::pollPermission).findFirst())
        .hasValue(expectedMicros);
  }

  @Test
  void delaysPageByAtMostOneSecondAfterPause() {
    long pauseMicros = 160_000_000;
    CopyPacer pacer = new CopyPacer();
    pacer.recordPage(0, 100 * pauseMicros);

    assertThat(pacer.pollPermission(pauseMicros)).isFalse();
    assertThat(pacer.pollPermission(pauseMicros + 1_000_000)).isTrue();
  }
}
