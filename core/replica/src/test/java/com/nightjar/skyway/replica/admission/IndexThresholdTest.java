package com.nightjar.skyway.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class IndexThresholdTest {
  private final IndexThreshold threshold = new IndexThreshold(1000);

  @Test
  void isReachedWhenUsageExceedsLimit() {
    assertThat(threshold.recordSize(1000, 0)).isFalse();
    assertThat(threshold.recordSize(1001, 0)).isTrue();
  }

  @Test
  void isReachedSoonAfterLimitDespiteFreeBytes() {
    assertThat(
            IntStream.rangeClosed(1001, 1100)
                .filter(bytes -> threshold.recordSize(bytes, 1000))
                .findFirst())
        .hasValue(1031);
  }

  @Test
  void allowsReuseOfBytesFreedAfterLimit() {
    threshold.recordSize(1020, 400);

    assertThat(threshold.recordSize(1020, 410)).isTrue();
    assertThat(threshold.recordSize(1020, 411)).isFalse();
    assertThat(threshold.recordSize(1020, 401)).isFalse();
    assertThat(threshold.recordSize(1020, 400)).isTrue();
  }

  @Test
  void lowersCapacityWhenFreedBytesCannotBeReused() {
    threshold.recordSize(1020, 400);
    assertThat(threshold.recordSize(1020, 600)).isFalse();

    assertThat(threshold.recordSize(1025, 550)).isTrue();
    assertThat(threshold.recordSize(1025, 600)).isFalse();
    assertThat(threshold.recordSize(1025, 550)).isTrue();
  }

  @Test
  void keepsMostOfCapacityWhenAlmostEmptyIndexGrowsSlightly() {
    threshold.recordSize(1001, 0);

    assertThat(threshold.recordSize(1002, 990)).isFalse();
    assertThat(threshold.recordSize(1002, 100)).isFalse();
  }

  @Test
  void forgetsCapacityWhenAllocationFallsBelowLimit() {
    threshold.recordSize(1020, 400);

    assertThat(threshold.recordSize(900, 0)).isFalse();
    assertThat(threshold.recordSize(1001, 300)).isFalse();
  }
}
