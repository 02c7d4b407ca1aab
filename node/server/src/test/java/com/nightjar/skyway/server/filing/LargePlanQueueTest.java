package com.nightjar.skyway.server.filing;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LargePlanQueueTest {
  private final LargePlanQueue queue = new LargePlanQueue(Duration.ofHours(1), Duration.ofHours(1));
  private final List<String> startedAccounts = new ArrayList<>();
  private final Queue<CompletableFuture<Boolean>> openPlans = new ArrayDeque<>();

  @Test
  void boundsOpenCostAndStartsOtherAccountNext() {
    for (int index = 0; index < 20; index++) {
      addPlan("heavy", 1_000);
    }
    addPlan("small", 200);
    assertThat(startedAccounts).hasSize(4);

    openPlans.remove().complete(true);

    assertThat(startedAccounts).hasSize(5).endsWith("small");
  }

  @Test
  void startsPlanAboveTheWindowAlone() {
    addPlan("city", 120_000);
    addPlan("city", 120_000);
    assertThat(startedAccounts).hasSize(1);

    openPlans.remove().completeExceptionally(new IllegalStateException());

    assertThat(startedAccounts).hasSize(2);
  }

  @Test
  void passesPlanThatGetsNoVerdict() {
    LargePlanQueue timed = new LargePlanQueue(Duration.ofMillis(1), Duration.ofHours(1));
    timed.waitForTurn("city", 120_000, new CompletableFuture<>()).join();

    assertThat(timed.waitForTurn("city", 120_000, new CompletableFuture<>()))
        .succeedsWithin(Duration.ofSeconds(50));
  }

  @Test
  void refusesPlanThatGetsNoTurn() {
    LargePlanQueue timed = new LargePlanQueue(Duration.ofHours(1), Duration.ofMillis(1));
    timed.waitForTurn("city", 120_000, new CompletableFuture<>()).join();

    assertThat(timed.waitForTurn("city", 120_000, new CompletableFuture<>()))
        .failsWithin(Duration.ofSeconds(50))
        .withThrowableThat()
        .withMessageContaining("not saved");
  }

  private void addPlan(String account, double cost) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    var _ =
        queue
            .waitForTurn(account, cost, end)
            .thenRun(() -> {
              startedAccounts.add(account);
              openPlans.add(end);
            });
  }
}
