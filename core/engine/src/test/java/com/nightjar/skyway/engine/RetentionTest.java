package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.BASE_SECONDS;
import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.DISTANT_CELL;
import static com.nightjar.skyway.engine.ScriptedShard.WINDOW;
import static com.nightjar.skyway.engine.ScriptedShard.createCancellation;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static com.nightjar.skyway.engine.ScriptedShard.getPosition;
import static com.nightjar.skyway.engine.ScriptedShard.listIds;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.AreaSelection;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.DamagedZones;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What leaves memory, and when. */
class RetentionTest {
  private static final long SECOND_MICROS = 1_000_000;

  /** The first multiple of 256 s after the end of the first period, and 70 minutes. */
  private static final long ROW_EVICTION_MICROS = (1024 + 4200) * SECOND_MICROS;

  private static final Window LATER_WINDOW =
      Window.ofSeconds(BASE_SECONDS + 6000, BASE_SECONDS + 6060);

  private final ScriptedShard shard = new ScriptedShard(4);

  @Test
  void keepsPlanThatReusesRowOfCancelledPlan() {
    Attempt old = shard.submitPlan(1, createFlight("old", 1, CELL));
    shard.submitPlan(ROW_EVICTION_MICROS - SECOND_MICROS, createCancellation("cancellation", old));
    assertThat(shard.engine.getStatistics().livePlanCount()).isEqualTo(2);
    shard.closeThrough(ROW_EVICTION_MICROS);
    assertThat(shard.engine.getStatistics().livePlanCount()).isOne();

    Attempt holder =
        shard.submitPlan(ROW_EVICTION_MICROS + 1, createFlight("holder", LATER_WINDOW, 4, CELL));
    shard.closeThrough(ROW_EVICTION_MICROS + 10 * SECOND_MICROS);
    Attempt competitor =
        shard.submitPlan(
            ROW_EVICTION_MICROS + 11 * SECOND_MICROS,
            createFlight("competitor", LATER_WINDOW, 4, CELL));

    assertThat(shard.findStatus(competitor)).isEqualTo(Status.EXCLUDED);
    assertThat(shard.getConflict(competitor).core()).isEqualTo(listIds(holder));
  }

  @Test
  void findsCancellationWhoseLostTargetIsSavedAgain() {
    Attempt lost = shard.addPlan(1, createFlight("lost", 1, CELL));
    shard.voidAttempt(lost);
    Attempt kept = shard.submitPlan(2, createCancellation("cancellation", lost));
    DamagedZones damage = new DamagedZones(List.of(), List.of(0), List.of());
    shard.submitPlan(3, new ConfigurationChange(0, damage).toPlan("authority", "salvage"));
    shard.restartEngine(attempt -> attempt);
    shard.submitPlan(4, createFlight("lost", 1, CELL));

    assertThat(shard.engine.findDecidedPlan(kept.getPlan())).isNotNull();
    assertThat(shard.findStatus(shard.submitPlan(5, createCancellation("cancellation", lost))))
        .isNull();
  }

  @Test
  void reportsOnlyOldOrEvictedPlansAsCold() {
    Attempt flight = shard.submitPlan(1, createFlight("flight", 1, CELL));
    EncodedPlan newPlan = new ScriptedShard(4).addPlan(1, createFlight("new", 1, CELL)).getPlan();
    assertThat(shard.engine.isColdId(flight.getPlan().id())).isFalse();

    shard.closeThrough(700 * SECOND_MICROS);
    assertThat(shard.engine.isColdId(flight.getPlan().id())).isTrue();
    assertThat(shard.engine.isColdPlan(flight.getPlan())).isTrue();
    assertThat(shard.engine.isColdPlan(newPlan)).isFalse();

    shard.closeThrough(ROW_EVICTION_MICROS);
    assertThat(shard.engine.isColdId(flight.getPlan().id())).isTrue();
    assertThat(shard.engine.isColdPlan(newPlan)).isTrue();
  }

  @Test
  void keepsRowWhileItsPeriodHasEntries() {
    Attempt old = shard.submitPlan(1, createFlight("old", 1, CELL));
    long micros = 4600 * SECOND_MICROS;
    shard.closeThrough(micros - 1);
    shard.submitPlan(micros, createFlight("new", LATER_WINDOW, 1, DISTANT_CELL));

    assertThat(
            shard.engine.listActivePositions(
                CellSet.of(CELL), WINDOW, getPosition(micros), AreaSelection.CELLS))
        .containsExactly(old.getPosition());
  }

  @Test
  void reusesMemoryOfCancelledPlans() {
    Attempt holder = shard.submitPlan(1, createFlight("holder", 4, CELL));
    long firstIndexBytes = 0;
    for (int round = 1; round <= 5; round++) {
      long micros = round * 20 * SECOND_MICROS;
      List<Attempt> flights = new ArrayList<>();
      for (int index = 0; index < 20; index++) {
        flights.add(
            shard.submitPlan(
                ++micros,
                createFlight("large", 1, ScriptedShard.createScatteredCells(2000, micros))));
      }
      long fullBytes = getUsedBytes();
      long indexBytes = shard.engine.getStatistics().indexBytes();
      firstIndexBytes = round == 1 ? indexBytes : firstIndexBytes;
      assertThat(indexBytes).isLessThan(firstIndexBytes * 3 / 2);

      for (Attempt flight : flights) {
        shard.submitPlan(++micros, createCancellation("cancellation", flight));
      }
      for (int step = 0; step < 200; step++) {
        shard.closeThrough(micros + 6 * SECOND_MICROS + step);
      }
      assertThat(getUsedBytes()).isLessThan(fullBytes / 20);
    }
    Attempt competitor = shard.submitPlan(200 * SECOND_MICROS, createFlight("competitor", 1, CELL));
    assertThat(shard.getConflict(competitor).core()).isEqualTo(listIds(holder));
  }

  @Test
  void loadOmitsEndedPeriodsOfLivePlans() {
    long daySeconds = 86_400;
    Window month = Window.ofSeconds(BASE_SECONDS, BASE_SECONDS + 29 * daySeconds);
    shard.releasesEarly = true;
    Attempt holder = shard.submitPlan(1, createFlight("holder", month, 4, CELL));
    for (long cell : ScriptedShard.createScatteredCells(40, 1)) {
      shard.submitPlan(
          2 + shard.recordByPosition.size(), createFlight("pad-" + cell, month, 1, cell));
    }
    long fullBytes = getUsedBytes();
    long micros = 28 * daySeconds * SECOND_MICROS;
    shard.closeThrough(micros);

    shard.restartEngine(attempt -> attempt);

    assertThat(shard.engine.getStatistics().indexBytes()).isLessThan(fullBytes / 4);
    long startSeconds = BASE_SECONDS + 28 * daySeconds - PlanValidator.MAX_PAST_SECONDS + 60;
    Attempt competitor =
        shard.submitPlan(
            micros + 1,
            createFlight("competitor", Window.ofSeconds(startSeconds, startSeconds + 60), 1, CELL));
    assertThat(shard.getConflict(competitor).core()).isEqualTo(listIds(holder));
  }

  private long getUsedBytes() {
    EngineStatistics statistics = shard.engine.getStatistics();
    return statistics.indexBytes() - statistics.freeBytes();
  }
}
