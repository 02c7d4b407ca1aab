package com.nightjar.skyway.client;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class DeadlineClockTest {

  private static final URI FIRST = URI.create("http://first");
  private static final URI SECOND = URI.create("http://second");
  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private long nowNanos;
  private final DeadlineClock clock = new DeadlineClock(() -> nowNanos);

  @Test
  void hasNoDeadlineWithoutValidTime() {
    clock.recordTime(FIRST, "noon");

    assertThat(clock.findDeadlineMillis(FIRST, TIMEOUT)).isEmpty();
  }

  @Test
  void extrapolatesTimeAndLimitsTimeout() {
    clock.recordTime(FIRST, "1000000");
    nowNanos += Duration.ofSeconds(2).toNanos();

    assertThat(clock.findDeadlineMillis(SECOND, TIMEOUT)).hasValue(1_007_000);
    assertThat(clock.findDeadlineMillis(SECOND, Duration.ofHours(1))).hasValue(1_047_000);
  }

  @Test
  void prefersOwnTimeOfEndpointWhileItIsRecent() {
    clock.recordTime(FIRST, "1000000");
    clock.recordTime(SECOND, "2000000");
    assertThat(clock.findDeadlineMillis(FIRST, TIMEOUT)).hasValue(1_005_000);

    nowNanos += Duration.ofSeconds(20).toNanos();
    assertThat(clock.findDeadlineMillis(FIRST, TIMEOUT)).hasValue(2_025_000);
  }
}
