package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.BASE_SECONDS;
import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static com.nightjar.skyway.engine.ScriptedShard.getPosition;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.RuleViolations;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.WeeklySchedule;
import com.nightjar.skyway.model.Window;
import com.sun.management.ThreadMXBean;
import java.lang.management.ManagementFactory;
import java.time.DayOfWeek;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The memory, and the work of one step, stay in proportion to the constraints in the index. */
class ManyConstraintsTest {
  private static final ThreadMXBean THREADS =
      ManagementFactory.getPlatformMXBean(ThreadMXBean.class);

  /** The 49 cells of one tile. */
  private static final long[] TILE_CELLS =
      Cells.H3.cellToChildren(Cells.H3.cellToParent(CELL, 7), 9).stream()
          .mapToLong(Long::longValue)
          .sorted()
          .toArray();

  private static final int PLAN_COUNT = 30;
  private static final int CONSTRAINT_COUNT = 64 * PLAN_COUNT;

  /** Allocation stands for work, because it does not depend on the machine's load. */
  private static final long MAX_STEP_BYTES = 4000L * CONSTRAINT_COUNT;

  private final ScriptedShard shard = new ScriptedShard(4);
  private long micros;

  @Test
  void retirementDecodesNoClause() {
    List<PlanId> ids =
        submitConstraints(index ->
            ScriptedShard.createClause(true, 40, 0, 40).withWindow(createWindow(index, index + 1)));
    List<String> names = IntStream.range(0, 40).mapToObj(index -> "c" + index).toList();
    RuleEdit edit = new RuleEdit(null, List.of(), CellSet.of(), names, List.of(), null);
    Attempt change =
        shard.addPlan(++micros, new ConfigurationChange(0, edit).toPlan("faa", "retire"));

    assertThat(measureLargestStep(change)).isLessThan(MAX_STEP_BYTES);

    assertThat(shard.getConflict(change).core()).containsExactly(ids.getFirst());
    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    ViolationScan scan =
        shard.engine.startDryRun(change.getPlan(), getPosition(micros)).startViolationScan(edit);
    RuleViolations violations =
        Stream.generate(scan::runSlice).filter(Objects::nonNull).findFirst().orElseThrow();
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(MAX_STEP_BYTES);
    assertThat(violations.ids()).containsExactlyInAnyOrderElementsOf(ids);
    assertThat(violations.endSlot()).isEqualTo(BASE_SECONDS / 60 + CONSTRAINT_COUNT);
  }

  @Test
  void decodedSchedulesShareRulesOfTheirTimeZone() {
    EncodedPlan plan =
        PlanCodec.encodePlan(
            createConstraints("night", createScheduledCap(0), createScheduledCap(1)),
            shard.config.airspace());

    Set<Object> copies = Collections.newSetFromMap(new IdentityHashMap<>());
    Stream.of(plan.decodePlan(), plan.decodePlan())
        .flatMap(decoded -> decoded.constraints().stream())
        .forEach(cap -> copies.add(cap.terms().schedule().offsets().rules()));

    assertThat(copies).hasSize(1);
  }

  @Test
  void indexCountsSchedulesUntilTheyAreCancelled() {
    List<PlanId> ids = submitConstraints(ManyConstraintsTest::createScheduledCap);

    // A period is an object of at least 24 bytes, and a reference.
    assertThat(getUsedBytes()).isGreaterThan(28L * 64 * CONSTRAINT_COUNT);
    shard.submitPlan(++micros, createConstraints("end").withEffects(List.of(), List.of(), ids));
    shard.closeThrough(ScriptedShard.MINUTE_MICROS);
    assertThat(getUsedBytes()).isBetween(0L, 100_000L);
  }

  @Test
  void flightsReuseMemoryOfCancelledConstraints() {
    CellSet cells = CellSet.of(ScriptedShard.createScatteredCells(100, 1));
    List<PlanId> ids =
        submitConstraints(index -> new Constraint.Freeze(createWindow(0, 1 + index), cells));
    shard.submitPlan(++micros, createConstraints("end").withEffects(List.of(), List.of(), ids));
    micros = ScriptedShard.MINUTE_MICROS;
    shard.closeThrough(micros);
    long indexBytes = shard.engine.getStatistics().indexBytes();

    long[] route = ScriptedShard.createScatteredCells(10_000, 2);
    for (int index = 0; index < 16; index++) {
      shard.submitPlan(
          ++micros, createFlight("a", createWindow(16 * index, 16 * index + 1), 1, route));
    }

    assertThat(shard.engine.getStatistics().indexBytes() - indexBytes).isLessThan(getUsedBytes());
  }

  @Test
  void amendmentUnderManyCapsIsSuspendedWithinPeriod() {
    CellSet cells = CellSet.of(TILE_CELLS);
    Attempt flight =
        shard.submitPlan(++micros, createFlight("a", createWindow(0, 16), 1, TILE_CELLS));
    submitConstraints(index -> new Constraint.NoiseCap(createWindow(0, 16 + index), cells, 61));
    Attempt amendment =
        shard.addPlan(
            ++micros,
            ScriptedShard.addTarget(createFlight("b", createWindow(0, 16), 1, TILE_CELLS), flight));

    assertThat(measureLargestStep(amendment)).isLessThan(MAX_STEP_BYTES);

    assertThat(shard.findStatus(amendment)).isEqualTo(Status.ADMITTED);
  }

  @Test
  void dryRunThatWouldStallItsThreadIsRefused() {
    Plan flight = createFlight("a", createWindow(0, 10_000), 1, CELL);
    submitConstraints(
        index -> new Constraint.NoiseCap(createWindow(0, 10_000 + index), CellSet.of(CELL), 61));
    Plan amendment = ScriptedShard.addTarget(flight, shard.submitPlan(++micros, flight));

    assertThatThrownBy(() ->
            shard.engine.checkPlan(
                PlanCodec.encodePlan(amendment, shard.config.airspace()), getPosition(micros)))
        .extracting("code")
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void guardOfLongFlightUnderManyCapsIsSuspended() {
    submitConstraints(index ->
        new Constraint.CapacityCap(createWindow(0, 10_000 + index), CellSet.of(CELL), 1, 3));
    Attempt closure =
        shard.submitPlan(
            ++micros,
            createConstraints(
                "closure",
                new Constraint.CapacityCap(createWindow(9999, 10_000), CellSet.of(CELL), 1, 0)));
    Attempt flight = shard.addPlan(++micros, createFlight("a", createWindow(0, 10_000), 1, CELL));

    assertThat(measureLargestStep(flight)).isLessThan(MAX_STEP_BYTES);

    assertThat(shard.getConflict(flight).core()).isEqualTo(ScriptedShard.listIds(closure));
  }

  @Test
  void scatteredFlightUnderManyCapsIsSuspendedWithinPeriod() {
    long[] route = ScriptedShard.createScatteredCells(2_000, 1);
    submitCapsOnRoute(route);
    Attempt closure =
        shard.submitPlan(
            ++micros,
            createConstraints(
                "closure", new Constraint.NoiseCap(createWindow(0, 1), CellSet.of(route[7]), 40)));
    Attempt flight = shard.addPlan(++micros, createFlight("a", 1, route));

    assertThat(measureLargestStep(flight)).isLessThan(MAX_STEP_BYTES / 2);

    assertThat(shard.getConflict(flight).core()).isEqualTo(ScriptedShard.listIds(closure));
  }

  @Test
  void forecastOfScatteredFlightUnderManyCapsTakesOneSlice() {
    long[] route = ScriptedShard.createScatteredCells(2_000, 1);
    submitCapsOnRoute(route);
    EncodedPlan flight = PlanCodec.encodePlan(createFlight("a", 1, route), shard.config.airspace());

    long startBytes = THREADS.getCurrentThreadAllocatedBytes();
    assertThat(shard.engine.forecastDeferral(flight)).isEqualTo(DeferralForecast.DISJOINT);
    assertThat(THREADS.getCurrentThreadAllocatedBytes() - startBytes)
        .isLessThan(MAX_STEP_BYTES / 2);
  }

  @Test
  void exitFromManyFreezesIsSuspendedWithinPeriod() {
    CellSet cells = CellSet.of(TILE_CELLS);
    Attempt flight = shard.submitPlan(++micros, createFlight("a", 1, CELL));
    submitConstraints(index -> new Constraint.Freeze(createWindow(0, 16 + index), cells));
    Plan exit =
        ScriptedShard.addTarget(createFlight("b", createWindow(0, 11), 1, TILE_CELLS), flight)
            .withOptions(
                new Plan.Options(
                    RuleVersion.DEFAULT,
                    new FreezeExit(CELL, 0, ScriptedShard.WINDOW.startNanos()),
                    null,
                    false));
    Attempt amendment = shard.addPlan(++micros, exit);

    assertThat(measureLargestStep(amendment)).isLessThan(MAX_STEP_BYTES);

    assertThat(shard.getConflict(amendment).slot()).isEqualTo(BASE_SECONDS / 60 + 10);
  }

  private List<PlanId> submitConstraints(IntFunction<Constraint> createConstraint) {
    List<PlanId> ids = new ArrayList<>();
    for (int start = 0; start < CONSTRAINT_COUNT; start += 64) {
      Constraint[] constraints =
          IntStream.range(start, start + 64).mapToObj(createConstraint).toArray(Constraint[]::new);
      Attempt attempt = shard.submitPlan(++micros, createConstraints("rule", constraints));
      assertThat(shard.findStatus(attempt)).isEqualTo(Status.ADMITTED);
      ids.add(attempt.getPlan().id());
    }
    return ids;
  }

  private void submitCapsOnRoute(long[] route) {
    CellSet cells = CellSet.of(route);
    for (int index = 0; index < 200; index++) {
      shard.submitPlan(
          ++micros,
          createConstraints(
              "cap", new Constraint.NoiseCap(createWindow(0, 1 + index), cells, 100)));
    }
  }

  /** Decides {@code attempt}, and returns the most bytes that one step allocated. */
  private long measureLargestStep(Attempt attempt) {
    shard.engine.commitAttempt(attempt);
    shard.engine.advanceWatermark(0, attempt.getPosition());
    shard.engine.advanceWatermark(1, attempt.getPosition());
    long maxBytes = 0;
    for (boolean hasMoreWork = true; hasMoreWork; ) {
      long startBytes = THREADS.getCurrentThreadAllocatedBytes();
      hasMoreWork = shard.engine.evaluateNextAttempts();
      maxBytes = Math.max(maxBytes, THREADS.getCurrentThreadAllocatedBytes() - startBytes);
    }
    return maxBytes;
  }

  private long getUsedBytes() {
    EngineStatistics statistics = shard.engine.getStatistics();
    return statistics.indexBytes() - statistics.freeBytes();
  }

  private static Constraint createScheduledCap(int index) {
    List<WeeklySchedule.Period> periods =
        IntStream.range(0, 64)
            .mapToObj(period ->
                new WeeklySchedule.Period(
                    DayOfWeek.MONDAY, index + 2 * period, index + 2 * period + 1))
            .toList();
    WeeklySchedule schedule = WeeklySchedule.of("Africa/Casablanca", periods);
    return new Constraint.NoiseCap(
        new Constraint.Terms(createWindow(0, 20_000), schedule, ""), CellSet.of(CELL), 45);
  }

  private static Window createWindow(int startMinute, int endMinute) {
    return Window.ofSeconds(BASE_SECONDS + 60L * startMinute, BASE_SECONDS + 60L * endMinute);
  }
}
