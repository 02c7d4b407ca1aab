package com.nightjar.skyway.replica.history;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.replica.ResponseHandlers;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;

class WaitingReadsTest {
  private long nowMicros;
  private long workMicros;
  private final WaitingReads reads = new WaitingReads(() -> nowMicros, () -> false);
  private final List<String> outcomes = new ArrayList<>();

  @Test
  void answersShortWaitWhileSlowReadsFillTheLimit() {
    startSlowReads(0);
    long dueMicros = nowMicros + 50_000;
    startRead(() -> nowMicros >= dueMicros ? "cleared" : null);

    runUntil(dueMicros + 2_000);

    assertThat(outcomes).containsExactly("failed", "cleared");
  }

  @Test
  void leavesMostOfTheThreadToOtherWork() {
    startSlowReads(10);
    long startMicros = nowMicros;
    workMicros = 0;

    runUntil(startMicros + 2_000_000);

    assertThat(workMicros).isLessThan(500_000);
  }

  private void startSlowReads(long costMicros) {
    for (int index = 0; index < 10_000; index++) {
      startRead(() -> {
        nowMicros += costMicros;
        workMicros += costMicros;
        return null;
      });
    }
    runUntil(nowMicros + 500_000);
  }

  private void startRead(Supplier<String> evaluate) {
    reads.startRead(
        evaluate,
        ResponseHandlers.createHandler(outcomes::add, _ -> outcomes.add("failed")),
        nowMicros);
  }

  private void runUntil(long endMicros) {
    while (nowMicros < endMicros) {
      nowMicros += 1_000;
      reads.retryReads(nowMicros);
    }
  }
}
