package com.nightjar.skyway.replica.admission;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class ShareControllerTest {
  private static final int TARGET_MICROS = 4_000;

  /** The median of seven windows and the clients' next responses take this many updates. */
  private static final int FEEDBACK_UPDATE_COUNT = 5;

  private final ShareController controller = new ShareController(TARGET_MICROS, 3, 98);

  @ParameterizedTest
  @ValueSource(doubles = {0.9, 1.1, 1.3})
  void settlesWithoutOscillation(double demand) {
    DoubleSummaryStatistics percents = runQueueModel(demand, 0.1);

    assertThat(percents.getMax() - percents.getMin()).isLessThan(5);
    assertThat(demand * (1 - percents.getMin() / 100)).isBetween(0.65, 0.85);
  }

  @Test
  void stopsBeforeTheCandidateIsTheBusierNode() {
    DoubleSummaryStatistics percents = runQueueModel(1.1, 0.7);

    assertThat(1.1 * (1 - percents.getMin() / 100)).isLessThan(1);
    assertThat(0.7 + 1.1 * percents.getMax() / 100).isLessThan(1);
  }

  @Test
  void keepsSharesBetweenRecurringDelaysButNotAfterTheFirst() {
    assertThat(runBurstAndPause()).isZero();
    assertThat(runBurstAndPause()).isGreaterThan(30);
  }

  /** Returns the share after a delay of 1 s, and 4 s without one. */
  private double runBurstAndPause() {
    for (int update = 0; update < 50; update++) {
      controller.updateShares(update < 10 ? 16_000 : 500, List.of(1), _ -> 100);
    }
    return controller.sumPercent();
  }

  @Test
  void dropsSilentCandidateAtOnce() {
    controller.updateShares(50_000, List.of(1, 2), _ -> 100);
    assertThat(controller.listNodes()).containsExactly(1);

    controller.updateShares(
        50_000, List.of(1, 2), node -> node == 1 ? ShareController.UNKNOWN_DELAY : 100);

    assertThat(controller.listNodes()).containsExactly(2);
  }

  /**
   * Returns the shares of the last 20 of 40 s. Both loads are in multiples of a node's capacity.
   */
  private DoubleSummaryStatistics runQueueModel(double demand, double candidateLoad) {
    Deque<Double> movedLoads = new ArrayDeque<>(Collections.nCopies(FEEDBACK_UPDATE_COUNT, 0.0));
    DoubleSummaryStatistics percents = new DoubleSummaryStatistics();
    for (int update = 0; update < 400; update++) {
      double movedLoad = movedLoads.removeFirst();
      controller.updateShares(
          computeDelayMicros(demand - movedLoad),
          List.of(1),
          _ -> computeDelayMicros(candidateLoad + movedLoad));
      movedLoads.addLast(demand * controller.sumPercent() / 100);
      if (update >= 200) {
        percents.accept(controller.sumPercent());
      }
    }
    return percents;
  }

  private static int computeDelayMicros(double load) {
    return (int) (1_000 / Math.max(0.01, 1 - load));
  }
}
