package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.BASE_SECONDS;
import static com.nightjar.skyway.engine.ScriptedShard.CORRIDOR_CELL;
import static com.nightjar.skyway.engine.ScriptedShard.DISTANT_CELL;
import static com.nightjar.skyway.engine.ScriptedShard.WINDOW;
import static com.nightjar.skyway.engine.ScriptedShard.createCancellation;
import static com.nightjar.skyway.engine.ScriptedShard.createClause;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static com.nightjar.skyway.engine.ScriptedShard.getPosition;
import static com.nightjar.skyway.engine.ScriptedShard.listIds;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.function.IntUnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A corridor formula delays only the plans on its own components. */
class CorridorBoundTest {
  private static final Plan.Options V1_OPTIONS =
      new Plan.Options(RuleVersion.V1, null, null, false);

  private final ScriptedShard shard = ScriptedShard.createWithComponentLimit(40);

  @Test
  void quarantinesLargeComponentOfNewPlanUnderHigherSetting() {
    Attempt attempt = shard.submitPlan(1, createConstraints("wide", createClause(true, 1, 0, 25)));

    assertThat(shard.findStatus(attempt)).isEqualTo(Status.QUARANTINED);
  }

  @Test
  void replaysSavedPlansUnderHigherSetting() {
    Attempt closure = submitSavedPlan(1, createClause(true, 15, 0, 30));
    Attempt access = submitSavedPlan(2, createClause(false, 16, 0, 30));
    Attempt flight = shard.submitPlan(3, createFlight("before", 1, CORRIDOR_CELL));
    shard.submitPlan(4, createCancellation("cancellation", closure));
    Attempt laterFlight = shard.submitPlan(5, createFlight("after", 1, CORRIDOR_CELL));

    assertThat(shard.getConflict(access).core()).isEqualTo(listIds(closure));
    assertThat(shard.findStatus(flight)).isEqualTo(Status.QUARANTINED);
    assertThat(shard.findStatus(laterFlight)).isEqualTo(Status.ADMITTED);
  }

  @Test
  void quarantinesSavedPlanWhoseSearchDoesNotEnd() {
    Attempt attempt = submitSavedPlan(1, createHalvedSets(40, 20));

    assertThat(shard.findStatus(attempt)).isEqualTo(Status.QUARANTINED);
  }

  @Test
  void decidesOtherPlansDuringOneSearch() {
    Attempt formula = shard.addPlan(1, createConstraints("hard", createHalvedSets(24, 24)));
    Attempt flight = shard.addPlan(2, createFlight("flight", 1, DISTANT_CELL));
    Attempt other = shard.addPlan(3, createConstraints("other", createClause(true, 1, 30, 33)));
    List.of(formula, flight, other).forEach(shard.engine::commitAttempt);
    shard.engine.advanceWatermark(0, getPosition(3));
    shard.engine.advanceWatermark(1, getPosition(3));
    shard.engine.evaluateNextAttempts();

    assertThat(shard.decisions).containsOnlyKeys(flight, other);
    shard.engine.evaluateAttempts();
    assertThat(shard.findStatus(formula)).isEqualTo(Status.EXCLUDED);
  }

  @Test
  void resumesDryRunWithinOneSearch() {
    Plan plan = createConstraints("hard", createHalvedSets(24, 24));
    shard.closeThrough(1);
    DryRun dryRun =
        shard.engine.startDryRun(
            PlanCodec.encodePlan(plan, shard.config.airspace()), getPosition(1));
    List<Verdict> votes = Stream.generate(dryRun::runSlice).limit(1000).toList();

    assertThat(votes.getFirst()).isNull();
    assertThat(votes.getLast().status()).isEqualTo(Status.EXCLUDED);
  }

  @Test
  void pausesSmallDryRunInLongSearch() {
    Plan plan = createConstraints("hard", createHalvedSets(24, 24));
    shard.closeThrough(1);
    DryRun dryRun =
        shard.engine.startDryRun(
            PlanCodec.encodePlan(plan, shard.config.airspace()), getPosition(1));

    assertThat(dryRun.checkUntilLongSearch()).isNull();
    assertThat(dryRun.isSearching()).isTrue();
    assertThat(dryRun.checkAllRules().status()).isEqualTo(Status.EXCLUDED);
  }

  @Test
  void keepsBoundedNumberOfPausedSearches() {
    List<Attempt> attempts = addHardPlans(3 * SuspendedAttempts.MAX_SEARCH_COUNT, index -> index);
    long maxSearchCount = 0;
    while (shard.engine.evaluateNextAttempts()) {
      maxSearchCount = Math.max(maxSearchCount, countPausedSearches(attempts));
    }

    assertThat(maxSearchCount).isEqualTo(SuspendedAttempts.MAX_SEARCH_COUNT);
    for (int index = 0; index < attempts.size(); index++) {
      ScriptedShard alone = ScriptedShard.createWithComponentLimit(40);
      Attempt expected = alone.submitPlan(1, attempts.get(index).getPlan().decodePlan());
      assertThat(shard.findStatus(attempts.get(index))).isEqualTo(alone.findStatus(expected));
    }
  }

  @Test
  void sharesLongSearchAmongEqualFormulas() {
    List<Attempt> attempts = addHardPlans(4, _ -> 1);
    long maxSearchCount = 0;
    while (shard.engine.evaluateNextAttempts()) {
      maxSearchCount = Math.max(maxSearchCount, countPausedSearches(attempts));
    }

    assertThat(maxSearchCount).isOne();
    assertThat(attempts).allMatch(attempt -> shard.findStatus(attempt) == Status.EXCLUDED);
  }

  @Test
  void keepsNoLargeFormulaForWaitingPlan() {
    for (int index = 1; index <= 100; index++) {
      shard.submitPlan(index, createConstraints("link-" + index, createClause(false, 1, 0, 3)));
    }
    Attempt closure = shard.addPlan(101, createConstraints("closure", createClause(true, 1, 0, 1)));
    Attempt flight = shard.submitPlan(102, createFlight("flight", 1, CORRIDOR_CELL));

    assertThat(shard.decisions).doesNotContainKey(flight);
    assertThat(((TrackedAttempt) flight).provisionalFailure).isNull();
    shard.engine.commitAttempt(closure);
    shard.engine.evaluateAttempts();
    assertThat(shard.getConflict(flight).core()).isEqualTo(listIds(closure));
  }

  /** Each plan has its own slot, and the formula of the seed that {@code getSeed} gives it. */
  private List<Attempt> addHardPlans(int count, IntUnaryOperator getSeed) {
    List<Attempt> attempts = new ArrayList<>();
    for (int index = 0; index < count; index++) {
      long startSeconds = BASE_SECONDS + 60L * index;
      Constraint[] constraints =
          Stream.of(createHalvedSets(24, 24, getSeed.applyAsInt(index)))
              .map(clause -> clause.withWindow(Window.ofSeconds(startSeconds, startSeconds + 60)))
              .toArray(Constraint[]::new);
      attempts.add(shard.addPlan(index + 1, createConstraints("hard", constraints)));
    }
    attempts.forEach(shard.engine::commitAttempt);
    shard.engine.advanceWatermark(0, getPosition(count));
    shard.engine.advanceWatermark(1, getPosition(count));
    return attempts;
  }

  private long countPausedSearches(List<Attempt> attempts) {
    return attempts.stream()
        .filter(attempt -> !shard.decisions.containsKey(attempt))
        .map(attempt -> ((TrackedAttempt) attempt).progress.search())
        .filter(Objects::nonNull)
        .distinct()
        .count();
  }

  @Test
  void waitsForNoUndecidedPlanOfSatisfiableComponent() {
    shard.addPlan(1, createConstraints("uncommitted", createClause(true, 1, 10, 13)));
    Attempt closure =
        shard.submitPlan(2, createConstraints("closure", createClause(true, 1, 0, 2)));
    Attempt access =
        shard.submitPlan(
            3,
            createConstraints(
                "access", createClause(false, 2, 0, 2), createClause(false, 1, 10, 13)));

    assertThat(shard.getConflict(access).core()).isEqualTo(listIds(closure));
  }

  @Test
  void findsConflictOfOpenEndedConstraintYearsAhead() {
    long laterSeconds = BASE_SECONDS + 300_000_000;
    Window laterWindow = Window.ofSeconds(laterSeconds, laterSeconds + 60);
    Window openWindow = Window.createOpenEnded(WINDOW.startNanos());
    Attempt link = submitSavedPlan(1, createClause(true, 1, 0, 2).withWindow(openWindow));
    Attempt later = submitSavedPlan(2, createClause(false, 1, 1, 2).withWindow(laterWindow));
    Attempt access = submitSavedPlan(3, createClause(false, 1, 0, 1).withWindow(openWindow));

    assertThat(shard.getConflict(access).slot()).isEqualTo(laterSeconds / 60);
    assertThat(shard.getConflict(access).core()).isEqualTo(listIds(link, later));
  }

  private Attempt submitSavedPlan(long micros, Constraint... constraints) {
    return shard.submitPlan(
        micros, createConstraints("saved", constraints).withOptions(V1_OPTIONS));
  }

  /** Returns constraints that close exactly half of each of some random halves of the corridors. */
  private static Constraint[] createHalvedSets(int corridorCount, int setCount) {
    return createHalvedSets(corridorCount, setCount, 1);
  }

  private static Constraint[] createHalvedSets(int corridorCount, int setCount, long seed) {
    Random random = new Random(seed);
    List<Constraint> constraints = new ArrayList<>();
    for (int set = 0; set < setCount; set++) {
      List<String> names =
          random
              .ints(0, corridorCount)
              .distinct()
              .limit(corridorCount / 2)
              .mapToObj(index -> "c" + index)
              .toList();
      constraints.add(new Constraint.CorridorConstraint(WINDOW, true, names, corridorCount / 4));
      constraints.add(new Constraint.CorridorConstraint(WINDOW, false, names, corridorCount / 4));
    }
    return constraints.toArray(Constraint[]::new);
  }
}
