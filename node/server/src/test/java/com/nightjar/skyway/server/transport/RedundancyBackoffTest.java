package com.nightjar.skyway.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** One modelled link, whose losses and lateness may depend on the copies. */
final class RedundancyBackoffTest {
  private final RedundancyBackoff backoff = new RedundancyBackoff(1);
  private final LossDetector detector = new LossDetector();
  private long nowNanos = -TimeUnit.DAYS.toNanos(1);
  private long retransmissionCount;
  private boolean hasCopies;

  @Test
  void endsCopiesThatCauseTheirOwnLoss() {
    assertThat(runLink(3, () -> true, () -> hasCopies)).isPositive();
    assertThat(runLink(3_600, () -> hasCopies, () -> hasCopies)).isLessThan(1);
  }

  @Test
  void rarelyRetriesCopiesOnLossyLinkWithoutBandwidthForThem() {
    assertThat(runLink(3_600, () -> true, () -> hasCopies)).isBetween(1.0, 8.0);
  }

  @Test
  void keepsCopiesThatHideLoss() {
    assertThat(runLink(600, () -> true, () -> false)).isGreaterThan(595);
  }

  @Test
  void ignoresLatePeerWithoutRecentLoss() {
    runLink(5, () -> true, () -> false);
    runLink(3, () -> false, () -> false);
    assertThat(runLink(20, () -> false, () -> true)).isGreaterThan(19.9);
  }

  /** Returns the seconds in which the link sent copies. */
  private double runLink(int durationSeconds, BooleanSupplier isLossy, BooleanSupplier isLate) {
    long copyNanos = 0;
    long endNanos = nowNanos + TimeUnit.SECONDS.toNanos(durationSeconds);
    for (; nowNanos < endNanos; nowNanos += LossDetector.SAMPLE_INTERVAL_NANOS) {
      retransmissionCount += isLossy.getAsBoolean() ? 1 : 0;
      if (detector.addSample(nowNanos, retransmissionCount)) {
        backoff.recordLoss(0);
      }
      backoff.addSample(0, hasCopies && isLate.getAsBoolean(), nowNanos);
      hasCopies = !backoff.isSuspended(nowNanos) && detector.isLossy(nowNanos);
      copyNanos += hasCopies ? LossDetector.SAMPLE_INTERVAL_NANOS : 0;
    }
    return copyNanos / 1e9;
  }
}
