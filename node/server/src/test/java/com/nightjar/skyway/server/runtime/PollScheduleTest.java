package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

final class PollScheduleTest {
  private static final long FLUSH_INTERVAL_NANOS = 2_000_000;

  private final PollSchedule schedule = new PollSchedule(FLUSH_INTERVAL_NANOS, 0);
  private long nowNanos;

  @Test
  void flushesAtEverySecondPollWhileActive() {
    assertThat(List.of(runPoll(), runPoll(), runPoll(), runPoll()))
        .containsExactly(true, false, true, false);
    assertThat(schedule.getNextPollNanos()).isEqualTo(2 * FLUSH_INTERVAL_NANOS);
  }

  @Test
  void pollsLessOftenWhileIdleAndAtOnceOnActivity() {
    while (nowNanos <= PollSchedule.IDLE_TIMEOUT_NANOS) {
      runPoll();
    }
    assertThat(List.of(runPoll(), runPoll())).containsOnly(true);
    assertThat(schedule.getNextPollNanos() - nowNanos).isEqualTo(PollSchedule.IDLE_INTERVAL_NANOS);
    schedule.recordActivity(nowNanos + 1);
    assertThat(schedule.getNextPollNanos()).isEqualTo(nowNanos + 1);
    runPoll();
    assertThat(schedule.getNextPollNanos() - nowNanos).isEqualTo(FLUSH_INTERVAL_NANOS / 2);
  }

  private boolean runPoll() {
    nowNanos = schedule.getNextPollNanos();
    return schedule.startPoll(nowNanos, FLUSH_INTERVAL_NANOS / 2);
  }
}
