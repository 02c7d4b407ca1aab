package com.nightjar.skyway.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class GroupDelayTest {
  private final GroupDelay groupDelay = new GroupDelay(5);
  private long nowMicros;
  private int liveCount = 5;

  @Test
  void ignoresSlowMinority() {
    assertThat(reportDelays(5_000, 0, 1, 2, 500, 900)).isEqualTo(2);
  }

  @Test
  void ignoresSlowMinorityAfterShortBacklogEverywhere() {
    assertThat(reportDelays(200, 90, 90, 100, 200, 300)).isEqualTo(100);
    assertThat(reportDelays(200, 0, 0, 0, 200, 300)).isZero();
  }

  @Test
  void forgetsNodesThatStopReporting() {
    reportDelays(600, 90, 90, 100, 200, 300);
    assertThat(reportDelays(100, 4)).isEqualTo(100);
    assertThat(reportDelays(1_500, 4)).isZero();
  }

  @Test
  void takesMedianOfTheRegionsThatHaveNotFailed() {
    liveCount = 3;
    assertThat(reportDelays(200, 0, 100, 200)).isEqualTo(100);
  }

  @Test
  void keepsDelayWhileStarvedNodesReportLate() {
    reportDelays(600, 400, 400, 500, 600, 700);
    assertThat(reportDelays(500, 400)).isEqualTo(500);
  }

  /** Returns the group's delay in milliseconds, after the first regions have reported theirs. */
  private long reportDelays(int durationMillis, long... delaysMillis) {
    long resultMicros = 0;
    for (int millis = 0; millis < durationMillis; millis += 20) {
      nowMicros += 20_000;
      for (int region = 0; region < delaysMillis.length; region++) {
        groupDelay.recordDelay(region, delaysMillis[region] * 1_000, nowMicros);
      }
      resultMicros = groupDelay.getDelayMicros(region -> region < liveCount, nowMicros);
    }
    return resultMicros / 1_000;
  }
}
