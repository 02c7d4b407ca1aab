package com.nightjar.skyway.server.transport;

import static com.nightjar.skyway.server.transport.BulkPacingHandler.SAMPLE_INTERVAL_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.LongSummaryStatistics;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The pacer on a model of a link with an unbounded queue and a round trip of 100 ms. */
final class BulkPacerTest {
  private static final long ROUND_TRIP_MICROS = 100_000;

  private final BulkPacer pacer = new BulkPacer();
  private final ArrayDeque<TcpStatistics> samplesInFlight = new ArrayDeque<>();
  private LongSummaryStatistics queueDelays = new LongSummaryStatistics();
  private LongSummaryStatistics rates = new LongSummaryStatistics();
  private long nowMicros;
  private long queueMicros;
  private long extraDelayMicros;
  private long offeredBytesPerSecond = Long.MAX_VALUE;

  @ParameterizedTest
  @ValueSource(longs = {2_000_000, 12_000_000, 60_000_000, 1_000_000_000})
  void usesMostOfLinkWithShortQueue(long linkBytesPerSecond) {
    runLink(linkBytesPerSecond, 8);

    runLink(linkBytesPerSecond, 60);

    assertThat(rates.getAverage()).isGreaterThan(0.8 * linkBytesPerSecond);
    assertThat(queueDelays.getMax()).isLessThanOrEqualTo(10_000);
  }

  @Test
  void keepsRateOnLongerRoute() {
    runLink(60_000_000, 10);
    extraDelayMicros = 30_000;
    runLink(60_000_000, 12);

    runLink(60_000_000, 10);

    assertThat(rates.getAverage()).isGreaterThan(48_000_000);
  }

  @Test
  void raisesLimitOnlyWhileItIsUsed() {
    offeredBytesPerSecond = 5_000_000;

    runLink(60_000_000, 60);

    assertThat(pacer.getBytesPerSecond()).isBetween(5_000_000, 10_000_000);
  }

  /**
   * Expects the known issue rejoin-over-full-links: a snapshot fills the queue of a link that has
   * less than the minimum rate to spare, and live frames wait in it. It should stay under 10 ms.
   */
  @Test
  void fillsQueueOfLinkWithLittleSpareCapacity() {
    runLink(500_000, 8);

    assertThat(queueDelays.getMin()).isGreaterThan(10_000);
    assertThat(queueMicros).isGreaterThan(queueDelays.getMin() + 5_000_000);
  }

  private void runLink(long linkBytesPerSecond, int seconds) {
    queueDelays = new LongSummaryStatistics();
    rates = new LongSummaryStatistics();
    long endMicros = nowMicros + seconds * 1_000_000L;
    for (; nowMicros < endMicros; nowMicros += SAMPLE_INTERVAL_MICROS) {
      long sentRate = Math.min(offeredBytesPerSecond, pacer.getBytesPerSecond());
      queueMicros =
          Math.max(
              0,
              queueMicros
                  + SAMPLE_INTERVAL_MICROS * (sentRate - linkBytesPerSecond) / linkBytesPerSecond);
      long deliveredRate = queueMicros > 0 ? linkBytesPerSecond : sentRate;
      queueDelays.accept(queueMicros);
      rates.accept(deliveredRate);
      samplesInFlight.add(
          new TcpStatistics(
              true,
              ROUND_TRIP_MICROS + extraDelayMicros + queueMicros,
              ROUND_TRIP_MICROS,
              0,
              deliveredRate));
      if (samplesInFlight.size() >= ROUND_TRIP_MICROS / SAMPLE_INTERVAL_MICROS) {
        pacer.addSample(nowMicros, samplesInFlight.remove());
      }
    }
  }
}
