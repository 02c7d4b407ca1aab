package com.nightjar.skyway.replica;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class IndexThresholdTest {
  private final IndexThreshold threshold = new IndexThreshold(1000);

  @Test
  void isReachedWhenAllocationExceedsLimitDespiteFreeBytes() {
    assertThat(threshold.recordSize(1000, 0)).isFalse();
    assertThat(threshold.recordSize(1001, 400)).isTrue();
  }

  @Test
  void allowsReuseOfBytesFreedAfterLimit() {
    threshold.recordSize(1001, 400);

    assertThat(threshold.recordSize(1001, 410)).isTrue();
    assertThat(threshold.recordSize(1001, 411)).isFalse();
    assertThat(threshold.recordSize(1001, 401)).isFalse();
    assertThat(threshold.recordSize(1001, 400)).isTrue();
  }

  @Test
  void lowersCapacityWhenFreedBytesCannotBeReused() {
    threshold.recordSize(1001, 400);
    assertThat(threshold.recordSize(1001, 600)).isFalse();

    assertThat(threshold.recordSize(1002, 550)).isTrue();
    assertThat(threshold.recordSize(1002, 600)).isFalse();
    assertThat(threshold.recordSize(1002, 550)).isTrue();
  }

  @Test
  void forgetsCapacityWhenAllocationFallsBelowLimit() {
    threshold.recordSize(1001, 400);

    assertThat(threshold.recordSize(900, 0)).isFalse();
  }
}
