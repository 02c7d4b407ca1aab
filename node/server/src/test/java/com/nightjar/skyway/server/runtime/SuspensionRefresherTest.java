package com.nightjar.skyway.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SuspensionRefresherTest {
  private final List<CompletableFuture<Void>> polls = new ArrayList<>();
  private long nowNanos;
  private boolean hasMajority = true;
  private final SuspensionRefresher refresher =
      new SuspensionRefresher(
          () -> nowNanos,
          () -> hasMajority,
          () -> {
            polls.add(new CompletableFuture<>());
            return polls.getLast();
          });

  @BeforeEach
  void completePollOfStart() {
    assertThat(refresher.findPendingPoll()).isNotNull();
    polls.removeLast().complete(null);
  }

  @Test
  void holdsNoPlanInServiceOrAfterBriefOutage() {
    runChecks(50);
    hasMajority = false;
    runChecks(5);
    hasMajority = true;

    assertThat(refresher.findPendingPoll()).isNull();
    assertThat(polls).isEmpty();
  }

  @Test
  void holdsPlanThatPrecedesFirstCheckAfterPause() {
    nowNanos += Duration.ofSeconds(2).toNanos();
    hasMajority = false;

    assertThat(refresher.findPendingPoll()).isNotNull();
    hasMajority = true;
    runChecks(3);
    assertThat(polls).hasSize(1);
    polls.getFirst().complete(null);
    assertThat(refresher.findPendingPoll()).isNull();
  }

  @Test
  void delaysNoRefusalDuringOutageAndHoldsPlanAfterIt() {
    hasMajority = false;
    runChecks(30);
    assertThat(refresher.findPendingPoll()).isNull();

    hasMajority = true;
    CompletableFuture<Void> poll = refresher.findPendingPoll();
    assertThat(poll).isNotNull().isNotDone();
    polls.getFirst().completeExceptionally(new IllegalStateException());
    assertThat(poll).isCompleted();
  }

  private void runChecks(int count) {
    for (int index = 0; index < count; index++) {
      nowNanos += SuspensionRefresher.CHECK_INTERVAL.toNanos();
      refresher.checkContact();
    }
  }
}
