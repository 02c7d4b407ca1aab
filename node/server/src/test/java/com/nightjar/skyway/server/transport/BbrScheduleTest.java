package com.nightjar.skyway.server.transport;

import static com.nightjar.skyway.server.transport.CongestionControl.BBR;
import static com.nightjar.skyway.server.transport.CongestionControl.RENO;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;

final class BbrScheduleTest {
  @Test
  void changesNothingWithoutLoss() {
    assertThat(listChangesBySecond(_ -> 0)).isEmpty();
  }

  @Test
  void usesBbrFromFirstLossAndRestartsItBeforeItsProbe() {
    assertThat(listChangesBySecond(second -> second < 3 ? 0 : 1))
        .isEqualTo(
            Map.of(
                3, List.of(RENO, BBR),
                11, List.of(RENO, BBR),
                19, List.of(RENO, BBR),
                27, List.of(RENO, BBR),
                35, List.of(RENO, BBR, RENO)));
  }

  @Test
  void keepsBbrWhileLossesContinue() {
    assertThat(listChangesBySecond(second -> second / 20).values())
        .containsOnly(List.of(RENO, BBR));
  }

  private static Map<Integer, List<CongestionControl>> listChangesBySecond(
      IntUnaryOperator getRetransmissionCount) {
    BbrSchedule schedule = new BbrSchedule();
    Map<Integer, List<CongestionControl>> changes = new TreeMap<>();
    for (int second = 0; second < 120; second++) {
      changes.put(
          second,
          schedule.addSample(
              TimeUnit.SECONDS.toNanos(second), getRetransmissionCount.applyAsInt(second)));
    }
    changes.values().removeIf(List::isEmpty);
    return changes;
  }
}
