package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.BASE_SECONDS;
import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.MINUTE_MICROS;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static com.nightjar.skyway.engine.ScriptedShard.getPosition;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Gatherers;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A catch-up and a layout change both copy the history by {@link Engine#restorePlans}. */
class LongHistoryTest {
  private static final int FLIGHTS_PER_MINUTE = 4;
  private static final long[] CELLS = ScriptedShard.createScatteredCells(20_000, 1);
  private static final int FLIGHT_CELL_COUNT = 100;

  @ParameterizedTest
  @CsvSource({"false, 500", "false, 100000", "true, 500", "true, 100000"})
  void memoryOfCopyStaysFlatWhenHistoryGrowsTenfold(boolean isCancelled, int chunkSize) {
    long shortHistoryBytes = copyHistory(300, isCancelled, chunkSize);

    assertThat(copyHistory(3000, isCancelled, chunkSize)).isLessThan(shortHistoryBytes * 3 / 2);
  }

  /** Returns the allocated size of the index, which never falls and so is also its peak. */
  private static long copyHistory(int minuteCount, boolean isCancelled, int chunkSize) {
    ScriptedShard shard = new ScriptedShard(4);
    List<DecidedPlan> history = new ArrayList<>();
    Window always = Window.createOpenEnded(ScriptedShard.WINDOW.startNanos());
    history.add(
        admitPlan(
            shard,
            1,
            createConstraints("airport", new Constraint.Freeze(always, CellSet.of(CELL)))));
    List<DecidedPlan> flights = new ArrayList<>();
    for (int index = 1; index <= minuteCount * FLIGHTS_PER_MINUTE; index++) {
      long micros = index * MINUTE_MICROS / FLIGHTS_PER_MINUTE;
      // A cancelled booking is weeks ahead, so that only a compaction frees it.
      long minute = isCancelled ? 20_000 + index / 1000 : micros / MINUTE_MICROS;
      int firstCell = index * FLIGHT_CELL_COUNT % CELLS.length;
      long[] cells = Arrays.copyOfRange(CELLS, firstCell, firstCell + FLIGHT_CELL_COUNT);
      flights.add(
          admitPlan(shard, micros, createFlight("f" + index, createWindow(minute), 1, cells)));
      history.add(flights.getLast());
      if (isCancelled && flights.size() > 400) {
        Plan cancellation =
            createConstraints("cancellation")
                .withEffects(List.of(), List.of(), List.of(flights.removeFirst().getId()));
        history.add(admitPlan(shard, micros + 1, cancellation));
      }
    }

    history.stream()
        .gather(Gatherers.windowFixed(chunkSize))
        .forEach(chunk -> assertThat(shard.engine.restorePlans(chunk)).isTrue());

    assertThat(shard.appliedPlans).hasSameSizeAs(history);
    long endMinute = minuteCount + 1L;
    Attempt frozen =
        shard.submitPlan(
            endMinute * MINUTE_MICROS, createFlight("new", createWindow(endMinute), 1, CELL));
    assertThat(shard.findStatus(frozen)).isEqualTo(Status.EXCLUDED);
    return shard.engine.getStatistics().indexBytes();
  }

  private static Window createWindow(long minute) {
    return Window.ofSeconds(BASE_SECONDS + 60 * minute, BASE_SECONDS + 60 * minute + 60);
  }

  private static DecidedPlan admitPlan(ScriptedShard shard, long micros, Plan plan) {
    return new DecidedPlan(
        PlanCodec.encodePlan(plan, shard.config.airspace()),
        getPosition(micros),
        Verdict.ADMITTED,
        Evidence.EMPTY);
  }
}
