package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.createClause;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class WaitGroupTest {
  @Test
  void settlesEachBlockerOfAnUnsharedAttemptInOneStep() {
    ScriptedShard shard = new ScriptedShard(4);
    ConfigurationChange retirement =
        new ConfigurationChange(
            0, new RuleEdit(null, List.of(), CellSet.of(), List.of("c1"), List.of(), null));
    List<Attempt> blockers = new ArrayList<>();
    for (int micros = 1; micros <= 40; micros++) {
      blockers.add(shard.addPlan(micros, retirement.toPlan("authority", "change-" + micros)));
    }
    Attempt waiter =
        shard.submitPlan(100, createConstraints("closure", createClause(true, 1, 1, 2)));

    for (Attempt blocker : blockers) {
      assertThat(shard.findStatus(waiter)).isNull();
      shard.engine.voidAttempt(blocker);
      assertThat(shard.engine.evaluateNextAttempts()).as("a backlog remains").isFalse();
    }

    assertThat(shard.findStatus(waiter)).isEqualTo(Status.ADMITTED);
  }
}
