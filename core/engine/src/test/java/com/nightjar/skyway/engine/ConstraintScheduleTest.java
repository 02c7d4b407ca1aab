package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.BASE_SECONDS;
import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.MINUTE_MICROS;
import static com.nightjar.skyway.engine.ScriptedShard.WINDOW;
import static com.nightjar.skyway.engine.ScriptedShard.addTarget;
import static com.nightjar.skyway.engine.ScriptedShard.createCancellation;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.solver.SerialRule;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Named interleavings of freezes, waiters and certificates that random histories do not reach. */
class ConstraintScheduleTest {
  private final ScriptedShard shard = new ScriptedShard(4);

  @Test
  void freezeOfManyTilesExcludesFlightInEach() {
    long[] cells = ScriptedShard.createScatteredCells(100, 1);
    shard.submitPlan(
        0, createConstraints("wide", new Constraint.Freeze(WINDOW, CellSet.of(cells))));

    assertThat(
            IntStream.range(0, cells.length)
                .mapToObj(index ->
                    shard.findStatus(
                        shard.submitPlan(1 + index, createFlight("a", 1, cells[index])))))
        .containsOnly(Status.EXCLUDED);
  }

  @Test
  void amendmentKeepsFrozenSlotsThatIndexHasEvicted() {
    Attempt flight = shard.submitPlan(0, createFlight("a", createMinutes(180), 1, CELL));
    shard.submitPlan(
        1,
        createConstraints("freeze", new Constraint.Freeze(createMinutes(150), CellSet.of(CELL))));
    shard.closeThrough(120 * MINUTE_MICROS);

    Attempt extension =
        shard.submitPlan(
            121 * MINUTE_MICROS, addTarget(createFlight("b", createMinutes(200), 1, CELL), flight));

    assertThat(shard.findStatus(extension)).isEqualTo(Status.ADMITTED);
  }

  @Test
  void amendmentThatRepeatsCapInEvictedSlotsGetsSerialVerdict() {
    Constraint cap = new Constraint.CapacityCap(createMinutes(150), CellSet.of(CELL), 1, 1);
    Window laterWindow = new Window(createMinutes(200).endNanos(), createMinutes(210).endNanos());
    Attempt target = shard.submitPlan(0, createConstraints("cap", cap));
    List<Attempt> attempts = new ArrayList<>(List.of(target));
    attempts.add(shard.submitPlan(1, createFlight("ended", createMinutes(10), 1, CELL)));
    attempts.add(shard.submitPlan(2, createFlight("later", laterWindow, 2, CELL)));
    shard.closeThrough(120 * MINUTE_MICROS);

    for (int minuteCount : List.of(300, 200, 190)) {
      Plan extension = createConstraints("cap", cap.withWindow(createMinutes(minuteCount)));
      attempts.add(
          shard.submitPlan((121 + attempts.size()) * MINUTE_MICROS, addTarget(extension, target)));
    }

    SerialRule serialRule = new SerialRule(shard.config.airspace());
    assertThat(attempts.stream().map(shard::findStatus))
        .endsWith(Status.EXCLUDED, Status.ADMITTED, Status.EXCLUDED)
        .isEqualTo(
            attempts.stream()
                .map(attempt ->
                    serialRule.applyPlan(attempt.getPlan(), attempt.getPosition()).status())
                .toList());
  }

  @Test
  void voteOnFrozenAmendmentWaitsForItsTarget() {
    long frozenCell = Math.max(CELL, ScriptedShard.DISTANT_CELL);
    ScriptedShard part = new ScriptedShard(4, 1);
    Plan flight = createFlight("a", 1, CELL, ScriptedShard.DISTANT_CELL);
    Attempt target = part.submitPlan(0, flight);
    part.submitPlan(
        1, createConstraints("freeze", new Constraint.Freeze(WINDOW, CellSet.of(frozenCell))));
    Attempt amendment = part.submitPlan(2, addTarget(flight, target));
    assertThat(part.votes).doesNotContainKey(amendment);

    part.engine.resolveAttempt(target, Verdict.ADMITTED, Evidence.EMPTY);
    part.engine.evaluateAttempts();

    assertThat(part.votes).containsEntry(amendment, Verdict.ADMITTED);
  }

  @Test
  void openEndedFreezeSurvivesYearsAndRestart() {
    long minutes = 3 * 365 * 1440;
    shard.submitPlan(
        0,
        createConstraints(
            "airport",
            new Constraint.Freeze(Window.createOpenEnded(WINDOW.startNanos()), CellSet.of(CELL))));
    shard.closeThrough(minutes * MINUTE_MICROS);
    Window window = WINDOW.shiftWindow(TimeUnit.MINUTES.toNanos(minutes));

    assertThat(
            shard.findStatus(
                shard.submitPlan(minutes * MINUTE_MICROS + 1, createFlight("a", window, 1, CELL))))
        .isEqualTo(Status.EXCLUDED);
    shard.restartEngine(_ -> null);
    assertThat(
            shard.findStatus(
                shard.submitPlan(minutes * MINUTE_MICROS + 2, createFlight("b", window, 1, CELL))))
        .isEqualTo(Status.EXCLUDED);
  }

  @Test
  void frontierIsThatOfGuardAndNotOfCommit() {
    Attempt lower = shard.addPlan(10, createFlight("lower", 1, CELL));
    Attempt plan = shard.addPlan(20, createFlight("plan", 1, CELL));
    shard.closeThrough(20);
    shard.commitAttempt(lower);
    shard.commitAttempt(plan);

    assertThat(shard.getEvidence(plan).path()).isEqualTo(Evidence.Path.CERTIFIED);
    assertThat(shard.getEvidence(plan).frontier()).isLessThan(lower.getPosition());
  }

  @Test
  void freezeAndCancellationAreNotCertified() {
    Attempt flight = shard.submitPlan(0, createFlight("a", 1, CELL));
    shard.addPlan(1, createFlight("undecided", 1, CELL));
    Attempt freeze =
        shard.submitPlan(
            2, createConstraints("freeze", new Constraint.Freeze(WINDOW, CellSet.of(CELL))));
    Attempt cancellation = shard.submitPlan(3, createCancellation("c", flight));

    assertThat(Stream.of(freeze, cancellation).map(attempt -> shard.getEvidence(attempt).path()))
        .containsOnly(Evidence.Path.GUARDED);
  }

  private static Window createMinutes(int count) {
    return Window.ofSeconds(BASE_SECONDS, BASE_SECONDS + 60L * count);
  }
}
