package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static com.nightjar.skyway.engine.ScriptedShard.getPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import org.junit.jupiter.api.Test;

/** {@link Engine#evaluateNextAttempts} does a bounded part of a backlog. */
class StepTest {
  private final ScriptedShard shard = new ScriptedShard(4);

  @Test
  void indexesOneLargePlanInEachStep() {
    for (int index = 1; index <= 3; index++) {
      shard.commitAttempt(
          shard.addPlan(
              index * 1000L,
              createFlight("large", 1, ScriptedShard.createScatteredCells(10_000, index))));
    }
    advanceWatermarks(3000);

    assertThat(shard.engine.evaluateNextAttempts()).isTrue();
    assertThat(shard.decisions).hasSize(1);
    assertThat(shard.engine.getAppliedPosition()).isEqualTo(getPosition(2000) - 1);
    assertThat(shard.engine.getBacklogMicros()).isEqualTo(1000);

    assertThat(shard.engine.evaluateNextAttempts()).isTrue();
    assertThat(shard.engine.evaluateNextAttempts()).isFalse();
    assertThat(shard.decisions).hasSize(3);
    assertThat(shard.engine.getBacklogMicros()).isZero();
  }

  @Test
  void countsLargeFootprintFromIndexingOrFromArrivalFarAboveWatermarks() {
    Attempt near =
        shard.addPlan(1000, createFlight("near", 1, ScriptedShard.createScatteredCells(1000, 1)));
    advanceWatermarks(1000);
    shard.engine.evaluateAttempts();
    Attempt far =
        shard.addPlan(
            2_000_000, createFlight("far", 1, ScriptedShard.createScatteredCells(1000, 2)));
    Attempt next =
        shard.addPlan(2000, createFlight("next", 1, ScriptedShard.createScatteredCells(1000, 3)));
    assertThat(shard.engine.getStatistics().undecidedBytes())
        .isEqualTo(near.getExcessBytes() + far.getExcessBytes());

    advanceWatermarks(2000);
    shard.engine.evaluateAttempts();
    shard.engine.voidAttempt(near);
    shard.engine.voidAttempt(far);
    assertThat(shard.engine.getStatistics().undecidedBytes())
        .isPositive()
        .isEqualTo(next.getExcessBytes());

    shard.engine.commitAttempt(next);
    shard.engine.evaluateAttempts();
    assertThat(shard.engine.getStatistics().undecidedBytes()).isZero();
  }

  @Test
  void evaluatesWokenAttemptsInSeveralSteps() {
    Attempt blocker = shard.addPlan(1, createFlight("blocker", 4, CELL));
    for (int micros = 2; micros <= 5000; micros++) {
      shard.submitPlan(micros, createFlight("waiter-" + micros, 1, CELL));
    }
    shard.engine.commitAttempt(blocker);

    assertThat(shard.engine.evaluateNextAttempts()).isTrue();
    assertThat(shard.decisions.size()).isBetween(2, 1000);
    shard.engine.evaluateAttempts();
    assertThat(shard.appliedPlans).hasSize(5000);
  }

  @Test
  void refusesPhaseChangeOfAppliedAttempt() {
    TrackedAttempt attempt = (TrackedAttempt) shard.submitPlan(1, createFlight("flight", 1, CELL));

    assertThatThrownBy(() -> attempt.enterPhase(TrackedAttempt.Phase.DROPPED))
        .hasMessageContaining("from APPLIED to DROPPED");
  }

  private void advanceWatermarks(long micros) {
    shard.engine.advanceWatermark(0, getPosition(micros));
    shard.engine.advanceWatermark(1, getPosition(micros));
  }
}
