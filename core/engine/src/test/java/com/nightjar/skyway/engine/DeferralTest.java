package com.nightjar.skyway.engine;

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
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard defers a shared attempt whose other shard does not vote. */
class DeferralTest {
  private static final long OWN_CELL = Math.min(CELL, DISTANT_CELL);
  private static final long OTHER_OWN_CELL = Cells.H3.gridDisk(OWN_CELL, 1).getLast();

  private final ScriptedShard shard = new ScriptedShard(4, 0);
  private final Attempt holder = shard.submitPlan(1, createFlight("holder", 2, OWN_CELL));
  private final Attempt shared = shard.submitPlan(2, createFlight("shared", 2, CELL, DISTANT_CELL));

  @BeforeEach
  void allowDeferrals() {
    shard.engine.allowDeferralThrough(Long.MAX_VALUE);
  }

  @Test
  void appliesAndReadsIndependentPlan() {
    Attempt waiter = shard.submitPlan(3, createFlight("waiter", 1, OWN_CELL));
    Attempt independent = shard.submitPlan(4, createFlight("independent", 1, OTHER_OWN_CELL));

    assertThat(shard.deferredAttempts).containsExactly(shared, waiter);
    assertThat(shard.appliedPlans)
        .containsOnlyKeys(holder.getPosition(), independent.getPosition());
    assertThat(shard.engine.getAppendPosition()).isEqualTo(getPosition(4));
    assertThat(shard.engine.getAppliedPosition()).isEqualTo(getPosition(2) - 1);
    assertThat(shard.engine.readOccupancy(CellSet.of(OTHER_OWN_CELL), WINDOW, getPosition(4)))
        .hasSize(1);
    assertThat(shard.engine.readOccupancy(CellSet.of(OWN_CELL), WINDOW, getPosition(4))).isNull();
  }

  @Test
  void forecastsOnlyDependentPlansAsWaiting() {
    Window later = WINDOW.shiftWindow(60_000_000_000L);
    long disjointCell = Cells.H3.gridRing(OWN_CELL, 30).getFirst();

    assertThat(forecastDeferral(createFlight("a", 1, OWN_CELL)))
        .isEqualTo(DeferralForecast.WAITING);
    assertThat(forecastDeferral(createFlight("b", later, 1, OWN_CELL)))
        .isEqualTo(DeferralForecast.OVERLAPPING);
    assertThat(forecastDeferral(createFlight("c", 1, disjointCell)))
        .isEqualTo(DeferralForecast.DISJOINT);
    admitAttempt(shared);
    assertThat(forecastDeferral(createFlight("a", 1, OWN_CELL)))
        .isEqualTo(DeferralForecast.DISJOINT);
  }

  @Test
  void forecastsLargePlanByItsOverlapWithDeferredAttempts() {
    long[] route = ScriptedShard.createScatteredCells(5_000, 1);
    assertThat(forecastDeferral(createFlight("a", 1, route))).isEqualTo(DeferralForecast.DISJOINT);

    route[0] = OWN_CELL;
    assertThat(forecastDeferral(createFlight("b", 1, route))).isEqualTo(DeferralForecast.WAITING);
  }

  @Test
  void defersNoUncommittedAttempt() {
    shard.addPlan(3, createFlight("uncommitted", 1, OTHER_OWN_CELL));
    shard.closeThrough(10);

    assertThat(shard.engine.getAppendPosition()).isEqualTo(getPosition(3) - 1);
  }

  @Test
  void countsPlanThatWasCancelledAboveDeferredAttemptAfterRestart() {
    Attempt waiter = shard.submitPlan(3, createFlight("waiter", 1, OWN_CELL));
    shard.submitPlan(4, createCancellation("cancellation", holder));
    shard.closeThrough(600 * ScriptedShard.MINUTE_MICROS);
    shard.restartEngine(attempt ->
        shard.engine.addAttempt(
            attempt.getPosition(), attempt.getPlan(), new int[0], attempt.equals(shared)));

    admitAttempt(shard.engine.findUnappliedAttempt(shared.getPosition(), shared.getPlan().id()));

    assertThat(shard.appliedPlans.get(waiter.getPosition()).verdict().conflict().core())
        .isEqualTo(listIds(holder, shared));
    assertThat(shard.engine.getAppliedPosition()).isEqualTo(shard.engine.getAppendPosition());
  }

  /** A load does not compare the deferred attempts with the stored plans. */
  @Test
  void defersNoDuplicateOfStoredPlanFromSnapshot() {
    admitAttempt(shared);
    Attempt duplicate = shard.addPlan(3, createFlight("holder", 2, OWN_CELL));
    shard.engine.commitAttempt(duplicate);
    shard.engine.restoreDeferredAttempt(duplicate);
    shard.engine.skipThrough(getPosition(4));

    shard.restartEngine(attempt ->
        shard.engine.addAttempt(attempt.getPosition(), attempt.getPlan(), new int[0], false));
    shard.closeThrough(5);

    assertThat(shard.appliedPlans).containsOnlyKeys(holder.getPosition(), shared.getPosition());
    assertThat(shard.engine.getAppliedPosition()).isEqualTo(getPosition(5));
  }

  @Test
  void appliesReplacementAfterItsDeferredTarget() {
    Attempt cancellation = shard.submitPlan(3, createCancellation("cancellation", shared));
    admitAttempt(cancellation);
    assertThat(shard.deferredAttempts).containsExactly(shared, cancellation);

    admitAttempt(shared);

    assertThat(shard.deferredAttempts).isEmpty();
    assertThat(shard.findStatus(shard.submitPlan(4, createFlight("later", 2, OWN_CELL))))
        .isEqualTo(Status.ADMITTED);
  }

  /** The caller reads the listed plans from the store, and would omit one that is not there. */
  @Test
  void listsAdmittedPlanOnlyOnceItIsStored() {
    Attempt amendment =
        shard.submitPlan(
            3, ScriptedShard.addTarget(createFlight("amendment", 1, OTHER_OWN_CELL), shared));
    admitAttempt(amendment);
    CellSet cells = CellSet.of(OTHER_OWN_CELL);
    assertThat(shard.engine.getAppendPosition()).isEqualTo(getPosition(3));
    assertThat(shard.appliedPlans).doesNotContainKey(getPosition(3));

    assertThat(shard.engine.listActivePositions(cells, WINDOW, getPosition(3), AreaSelection.CELLS))
        .isNull();
    admitAttempt(shared);
    assertThat(shard.engine.listActivePositions(cells, WINDOW, getPosition(3), AreaSelection.CELLS))
        .containsExactly(getPosition(3));
  }

  @Test
  void evictsPlansThatEndBeforeEveryDeferredAttempt() {
    admitAttempt(shared);
    Window window =
        Window.ofSeconds(ScriptedShard.BASE_SECONDS + 3600, ScriptedShard.BASE_SECONDS + 3660);
    long micros = 60 * ScriptedShard.MINUTE_MICROS;
    Attempt laterHolder =
        shard.submitPlan(micros, createFlight("later holder", window, 2, OWN_CELL));
    Attempt laterShared =
        shard.submitPlan(micros + 1, createFlight("later shared", window, 2, CELL, DISTANT_CELL));
    Attempt waiter = shard.submitPlan(micros + 2, createFlight("waiter", window, 1, OWN_CELL));

    shard.closeThrough(10 * micros);

    assertThat(shard.engine.getStatistics().livePlanCount()).isEqualTo(3);
    admitAttempt(laterShared);
    assertThat(shard.getConflict(waiter).core()).isEqualTo(listIds(laterHolder, laterShared));
    assertThat(shard.engine.getStatistics().livePlanCount()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictsAllButDependenciesInLongOutage(boolean restarts) {
    Attempt waiter = shard.submitPlan(3, createFlight("waiter", 1, OWN_CELL));
    for (int minute = 1; minute <= 2000; minute++) {
      Window window = WINDOW.shiftWindow(TimeUnit.MINUTES.toNanos(minute));
      shard.submitPlan(
          minute * ScriptedShard.MINUTE_MICROS, createFlight("later", window, 1, OWN_CELL));
    }
    if (restarts) {
      shard.releasesEarly = true;
      shard.restartEngine(attempt ->
          shard.engine.addAttempt(
              attempt.getPosition(), attempt.getPlan(), new int[0], attempt.equals(shared)));
    }
    assertThat(shard.engine.getStatistics().livePlanCount()).isLessThan(100);

    admitAttempt(shard.engine.findUnappliedAttempt(shared.getPosition(), shared.getPlan().id()));

    assertThat(shard.appliedPlans.get(waiter.getPosition()).verdict().conflict().core())
        .isEqualTo(listIds(holder, shared));
  }

  @Test
  void freesPlansThatAreCancelledAboveDeferredAttempt() {
    Attempt waiter = shard.submitPlan(3, createFlight("waiter", 1, OWN_CELL));
    Window window =
        Window.ofSeconds(ScriptedShard.BASE_SECONDS, ScriptedShard.BASE_SECONDS + 10_000 * 60);
    long initialBytes = getUsedBytes();
    Attempt booking = shard.submitPlan(4, createFlight("booking", window, 1, OTHER_OWN_CELL));
    long bookingBytes = getUsedBytes() - initialBytes;
    shard.submitPlan(5, createCancellation("cancellation", booking));
    shard.submitPlan(6, createCancellation("cancellation", holder));

    shard.engine.allowReleaseThrough(getPosition(6));
    LongStream.range(7, 100).forEach(shard::closeThrough);

    assertThat(getUsedBytes() - initialBytes).isLessThan(bookingBytes);
    admitAttempt(shared);
    assertThat(shard.getConflict(waiter).core()).isEqualTo(listIds(holder, shared));
  }

  private long getUsedBytes() {
    return shard.engine.getStatistics().indexBytes() - shard.engine.getStatistics().freeBytes();
  }

  private DeferralForecast forecastDeferral(Plan plan) {
    shard.closeThrough(3);
    return shard.engine.forecastDeferral(PlanCodec.encodePlan(plan, shard.config.airspace()));
  }

  private void admitAttempt(Attempt attempt) {
    shard.engine.resolveAttempt(attempt, Verdict.ADMITTED, Evidence.EMPTY);
    shard.engine.evaluateAttempts();
  }
}
