package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.BASE_SECONDS;
import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.CORRIDOR_CELL;
import static com.nightjar.skyway.engine.ScriptedShard.DISTANT_CELL;
import static com.nightjar.skyway.engine.ScriptedShard.createCancellation;
import static com.nightjar.skyway.engine.ScriptedShard.createClause;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.IndexRecords;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

class IndexLoadTest {
  /** A failure means that stored records would be misread: raise {@link IndexRecords#VERSION}. */
  @Test
  void recordsKeepTheContentOfTheirVersion() {
    ScriptedShard shard = new ScriptedShard(4);
    Window twoPeriods = Window.ofSeconds(BASE_SECONDS + 300, BASE_SECONDS + 900);
    Attempt flight =
        shard.submitPlan(1, createFlight("flight", twoPeriods, 3, CELL, CORRIDOR_CELL));
    shard.submitPlan(2, createFlight("excluded", twoPeriods, 2, CELL));
    shard.submitPlan(3, createConstraints("closure", createClause(true, 1, 0, 3)));
    shard.submitPlan(4, createCancellation("cancellation", flight));

    assertThat(shard.recordByPosition.values().stream().map(Arrays::hashCode))
        .containsExactly(93252842, 1914756800, 223330031, -828772769);
    assertThat(IndexRecords.VERSION).isEqualTo(1);
  }

  /** The period is sorted in several parts, and its counters are widened between them. */
  @Test
  void countsEveryUnitOfCrowdedPeriod() {
    int flightCount = 70_000;
    ScriptedShard shard = new ScriptedShard(3 * flightCount + 1);
    long[] cells = {CELL, DISTANT_CELL, CORRIDOR_CELL};
    for (int index = 0; index < flightCount; index++) {
      shard.submitPlan(index + 1, createFlight("f" + index, 3, cells));
    }
    shard.restartEngine(attempt -> attempt);

    assertThat(shard.findStatus(shard.submitPlan(flightCount + 1, createFlight("last", 1, cells))))
        .isEqualTo(Status.ADMITTED);
    assertThat(shard.findStatus(shard.submitPlan(flightCount + 2, createFlight("excess", 1, CELL))))
        .isEqualTo(Status.EXCLUDED);
  }
}
