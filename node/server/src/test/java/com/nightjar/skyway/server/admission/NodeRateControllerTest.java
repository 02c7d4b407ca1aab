package com.nightjar.skyway.server.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

final class NodeRateControllerTest {
  private static final double DEMAND = 4_000;

  private final NodeRateController controller = new NodeRateController();

  @Test
  void lowersRateWhileLongDelayJumpsUpAndDown() {
    for (int count = 0; count < 200; count++) {
      runInterval(0);
    }
    for (int count = 0; count < 80; count++) {
      runInterval(count % 2 == 0 ? 600_000 : 1_200_000);
    }
    assertThat(controller.getRate()).isLessThan(DEMAND / 4);
  }

  private void runInterval(long delayMicros) {
    Usage usage = new Usage();
    usage.startedCost = Math.min(DEMAND, controller.getRate()) * Usage.INTERVAL_SECONDS;
    usage.isNodeLimited = controller.getRate() < DEMAND;
    controller.updateRate(usage, delayMicros, 1, /* isSurge= */ true);
  }
}
