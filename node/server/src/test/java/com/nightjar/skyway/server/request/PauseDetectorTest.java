package com.nightjar.skyway.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class PauseDetectorTest {

  private static final long PAUSE_NANOS = Duration.ofSeconds(70).toNanos();

  private long nowNanos;
  private final PauseDetector detector = new PauseDetector(() -> nowNanos);

  @Test
  void datesRequestsToStartOfPauseUntilSocketsAreDrained() {
    pollClock(5, /* hasUnreadInput= */ true);
    long pauseNanos = nowNanos;
    assertThat(detector.getEarliestArrivalNanos()).isEqualTo(nowNanos);

    nowNanos += PAUSE_NANOS;
    assertThat(detector.getEarliestArrivalNanos()).as("before the next poll").isEqualTo(pauseNanos);
    pollClock(50, /* hasUnreadInput= */ true);
    pollClock(19, /* hasUnreadInput= */ false);
    assertThat(detector.getEarliestArrivalNanos()).isEqualTo(pauseNanos);
    pollClock(1, /* hasUnreadInput= */ false);
    assertThat(detector.getEarliestArrivalNanos()).isEqualTo(nowNanos);
  }

  @Test
  void joinsPausesThatLeaveNoTimeToDrain() {
    nowNanos += PAUSE_NANOS;
    pollClock(3, /* hasUnreadInput= */ false);
    nowNanos += PAUSE_NANOS;
    pollClock(3, /* hasUnreadInput= */ false);

    assertThat(detector.getEarliestArrivalNanos()).isZero();
  }

  @Test
  void endsDrainOfNodeThatAlwaysHasUnreadInput() {
    nowNanos += PAUSE_NANOS;
    pollClock(200, /* hasUnreadInput= */ true);

    assertThat(detector.getEarliestArrivalNanos()).isEqualTo(nowNanos);
  }

  @Test
  void pausedTimeDoesNotGrowDuringTheDrain() {
    assertThat(detector.getPausedNanos()).isZero();
    nowNanos += PAUSE_NANOS;
    assertThat(detector.getPausedNanos()).isEqualTo(PAUSE_NANOS);
    pollClock(50, /* hasUnreadInput= */ true);
    assertThat(detector.getPausedNanos())
        .isEqualTo(PAUSE_NANOS + PauseDetector.POLL_INTERVAL.toNanos());
    pollClock(20, /* hasUnreadInput= */ false);
    assertThat(detector.getPausedNanos()).isZero();
  }

  @Test
  void forgetsEachOfRecurringPausesAfterItsOwnDrain() {
    for (int index = 0; index < 10; index++) {
      nowNanos += Duration.ofMillis(1200).toNanos();
      pollClock(108, /* hasUnreadInput= */ true);

      assertThat(Duration.ofNanos(nowNanos - detector.getEarliestArrivalNanos()))
          .isBetween(Duration.ofSeconds(12), Duration.ofSeconds(24));
      assertThat(Duration.ofNanos(detector.getPausedNanos()))
          .isBetween(Duration.ofMillis(1300), Duration.ofMillis(2600));
    }
  }

  private void pollClock(int pollCount, boolean hasUnreadInput) {
    for (int index = 0; index < pollCount; index++) {
      nowNanos += PauseDetector.POLL_INTERVAL.toNanos();
      if (hasUnreadInput) {
        detector.recordUnreadInput();
      }
      detector.pollClock();
    }
  }
}
