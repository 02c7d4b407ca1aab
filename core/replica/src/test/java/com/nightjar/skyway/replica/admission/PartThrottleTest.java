package com.nightjar.skyway.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replica.status.LoadReport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class PartThrottleTest {
  private final PartThrottle throttle = new PartThrottle();
  private long nowMicros;

  @Test
  void ignoresBacklogThatDrainsSlowly() {
    assertThat(findLowestShare(10_000, 1_200, 0)).isEqualTo(LoadReport.ALL_PARTS);
  }

  @Test
  void ignoresShortRise() {
    assertThat(findLowestShare(800, 0, 450)).isEqualTo(LoadReport.ALL_PARTS);
  }

  @Test
  void limitsLastingDelay() {
    assertThat(findLowestShare(1_300, 350, 350)).isEqualTo(367);
  }

  @Test
  void limitsSteepRiseEarly() {
    assertThat(findLowestShare(300, 0, 900)).isLessThan(100);
  }

  @Test
  void limitsAtOnceOnlyShortlyAfterOverload() {
    findLowestShare(1_300, 350, 350);
    assertThat(findLowestShare(1_000, 0, 0)).isEqualTo(LoadReport.ALL_PARTS);
    assertThat(findLowestShare(20, 350, 350)).isEqualTo(367);
    findLowestShare(5_000, 0, 0);
    assertThat(findLowestShare(20, 350, 350)).isEqualTo(LoadReport.ALL_PARTS);
  }

  /** Changes the delay linearly from {@code firstMillis} to {@code lastMillis}. */
  private int findLowestShare(int durationMillis, long firstMillis, long lastMillis) {
    int stepCount = durationMillis / 20;
    return IntStream.rangeClosed(1, stepCount)
        .map(step -> {
          nowMicros += 20_000;
          long delayMillis = firstMillis + (lastMillis - firstMillis) * step / stepCount;
          return throttle.updateShare(1_000 * delayMillis, nowMicros);
        })
        .min()
        .orElseThrow();
  }
}
