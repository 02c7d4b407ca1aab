package com.nightjar.skyway.server.request;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Shares of work, in simulated time. Every step costs a millisecond. */
class ReadSchedulerTest {
  private static final long STEP_NANOS = 1_000_000;

  private final EmbeddedChannel channel = new EmbeddedChannel();
  private final List<String> startedSteps = new ArrayList<>();
  private long nowNanos;
  private double planRate = 20_000;
  private final ReadScheduler scheduler =
      new ReadScheduler(channel.eventLoop(), () -> nowNanos, () -> planRate);

  @BeforeEach
  void stopClock() {
    channel.freezeTime();
  }

  @Test
  void limitsOneAccountToAFifthOfTheTimeAndServesAnotherAtOnce() {
    addSteps("heavy", 4000);
    runFor(10_000);
    addSteps("light", 1);
    channel.runPendingTasks();

    assertThat(Collections.frequency(startedSteps, "heavy")).isBetween(2000, 2060);
    assertThat(startedSteps).endsWith("light");
  }

  @Test
  void dividesTwoSharesEquallyAmongManyAccounts() {
    IntStream.range(0, 10).forEach(account -> addSteps("account-" + account, 4000));
    runFor(10_000);

    IntStream.range(0, 10)
        .forEach(account ->
            assertThat(Collections.frequency(startedSteps, "account-" + account))
                .isBetween(400, 500));
  }

  @Test
  void delaysAnAccountOfAnIdleNodeOnlyByItsWork() {
    planRate = 0;
    addSteps("backup", 1000);
    runFor(1000);

    assertThat(startedSteps).hasSize(1000);
  }

  private void addSteps(String account, int count) {
    for (int index = 0; index < count; index++) {
      var _ =
          scheduler.runStep(
              account,
              false,
              () -> CompletableFuture.completedFuture(startedSteps.add(account)),
              _ -> STEP_NANOS);
    }
  }

  private void runFor(int millis) {
    for (int tick = 0; tick < millis; tick++) {
      channel.runPendingTasks();
      nowNanos += STEP_NANOS;
      channel.advanceTimeBy(STEP_NANOS, TimeUnit.NANOSECONDS);
    }
    channel.runPendingTasks();
  }
}
