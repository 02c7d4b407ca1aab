package com.nightjar.skyway.engine;

import static com.nightjar.skyway.engine.ScriptedShard.CELL;
import static com.nightjar.skyway.engine.ScriptedShard.CORRIDOR_CELL;
import static com.nightjar.skyway.engine.ScriptedShard.DISTANT_CELL;
import static com.nightjar.skyway.engine.ScriptedShard.MINUTE_MICROS;
import static com.nightjar.skyway.engine.ScriptedShard.WINDOW;
import static com.nightjar.skyway.engine.ScriptedShard.addTarget;
import static com.nightjar.skyway.engine.ScriptedShard.createCancellation;
import static com.nightjar.skyway.engine.ScriptedShard.createClause;
import static com.nightjar.skyway.engine.ScriptedShard.createConstraints;
import static com.nightjar.skyway.engine.ScriptedShard.createFlight;
import static com.nightjar.skyway.engine.ScriptedShard.getPosition;
import static com.nightjar.skyway.engine.ScriptedShard.listIds;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Cells;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Evidence;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Interleavings in which a simpler engine gives a wrong answer. */
class ScheduleTest {
  private static final Constraint FREEZE = new Constraint.Freeze(WINDOW, CellSet.of(CELL));

  private final ScriptedShard shard = new ScriptedShard(4);

  @Test
  void waitsForLowerReplacementOfSameTarget() {
    Attempt target = shard.submitPlan(1, createFlight("target", 1, CELL));
    Attempt first = shard.addPlan(2, addTarget(createFlight("first", 1, CELL), target));
    Attempt second = shard.submitPlan(3, addTarget(createFlight("second", 1, CELL), target));
    assertThat(shard.findStatus(second)).isNull();

    shard.commitAttempt(first);
    assertThat(shard.findStatus(first)).isEqualTo(Status.ADMITTED);
    assertThat(shard.getConflict(second))
        .isEqualTo(Conflict.createTargetInactive(target.getPlan().id()));
  }

  @Test
  void waitsForUndecidedTargetThatIsThenExcluded() {
    Attempt competitor = shard.addPlan(1, createFlight("competitor", 4, CELL));
    Attempt target = shard.submitPlan(2, createFlight("target", 1, CELL));
    Attempt amendment =
        shard.submitPlan(3, addTarget(createFlight("amendment", 1, DISTANT_CELL), target));
    assertThat(shard.findStatus(amendment)).isNull();

    shard.commitAttempt(competitor);
    assertThat(shard.findStatus(target)).isEqualTo(Status.EXCLUDED);
    assertThat(shard.getConflict(amendment).rule()).isEqualTo(Rule.TARGET_INACTIVE);
  }

  @Test
  void waitsForStreamThatCancelsTarget() {
    Attempt target = shard.submitPlan(1, createFlight("target", 4, CELL));
    Attempt later = shard.addPlan(3, createFlight("later", 4, CELL));
    shard.engine.advanceWatermark(0, getPosition(3));
    shard.commitAttempt(later);
    assertThat(shard.findStatus(later)).isNull();

    shard.submitPlan(2, createCancellation("cancellation", target));
    shard.closeThrough(3);
    assertThat(shard.findStatus(later)).isEqualTo(Status.ADMITTED);
  }

  @Test
  void keepsOldSlotUntilThroughHasPassedIt() {
    Attempt first = shard.submitPlan(1, createFlight("first", 4, CELL));
    Attempt stalled = shard.addPlan(2, createFlight("stalled", 1, DISTANT_CELL));
    Attempt late = shard.addPlan(59 * MINUTE_MICROS, createFlight("late", 1, CELL));
    shard.closeThrough(600 * MINUTE_MICROS);
    shard.commitAttempt(late);
    assertThat(shard.getConflict(late).core()).isEqualTo(listIds(first));
    assertThat(shard.engine.getStatistics().livePlanCount()).isEqualTo(3);

    shard.commitAttempt(stalled);
    assertThat(shard.engine.getStatistics().livePlanCount()).isZero();
  }

  @Test
  void recognizesDuplicateAndTargetAfterEviction() {
    Attempt flight = shard.submitPlan(1, createFlight("flight", 1, CELL));
    shard.closeThrough(600 * MINUTE_MICROS);
    Attempt duplicate = shard.submitPlan(601 * MINUTE_MICROS, createFlight("flight", 1, CELL));
    Attempt first = shard.submitPlan(602 * MINUTE_MICROS, createCancellation("first", flight));
    Attempt second = shard.submitPlan(603 * MINUTE_MICROS, createCancellation("second", flight));

    assertThat(shard.droppedAttempts).containsExactly(duplicate);
    assertThat(shard.findStatus(first)).isEqualTo(Status.ADMITTED);
    assertThat(shard.findStatus(second)).isEqualTo(Status.EXCLUDED);
  }

  @Test
  void choosesSameConflictWhenTwoShardsFail() {
    List<Verdict> votes = new ArrayList<>();
    Plan plan = createFlight("flight", 5, CELL, DISTANT_CELL);
    for (int index = 0; index < 2; index++) {
      ScriptedShard part = new ScriptedShard(4, index);
      votes.add(part.votes.get(part.submitPlan(1, plan)));
    }
    Verdict expected = Verdict.createExcluded(shard.getConflict(shard.submitPlan(1, plan)));

    assertThat(votes.get(0)).isNotEqualTo(votes.get(1));
    assertThat(votes.get(0).combineVotes(votes.get(1))).isEqualTo(expected);
    assertThat(votes.get(1).combineVotes(votes.get(0))).isEqualTo(expected);
  }

  @Test
  void omitsRedundantCapFromCore() {
    shard.submitPlan(
        1, createConstraints("cap", new Constraint.CapacityCap(WINDOW, CellSet.of(CELL), 1, 3)));
    Attempt holder = shard.submitPlan(2, createFlight("holder", 3, CELL));

    assertThat(shard.getConflict(shard.submitPlan(3, createFlight("flight", 2, CELL))).core())
        .isEqualTo(listIds(holder));
  }

  @Test
  void excludesUnsatisfiableComponentWhenLinkIsVoid() {
    assertThat(decideUnsatisfiableComponent(shard::voidAttempt)).isEqualTo(Status.EXCLUDED);
  }

  @Test
  void quarantinesUnsatisfiableComponentWhenLinkIsAdmitted() {
    assertThat(decideUnsatisfiableComponent(shard::commitAttempt)).isEqualTo(Status.QUARANTINED);
  }

  @Test
  void votesOnSecondAttemptOnceFirstIsVoidInOtherShard() {
    ScriptedShard part = new ScriptedShard(4, 0);
    Plan plan = createFlight("flight", 4, CELL, DISTANT_CELL);
    Attempt first = part.submitPlan(1, plan);
    Attempt second = part.submitPlan(2, plan);
    assertThat(part.votes).containsOnlyKeys(first);
    assertThat(part.droppedAttempts).isEmpty();

    part.voidAttempt(first);
    assertThat(part.votes).containsEntry(second, Verdict.ADMITTED);
  }

  @Test
  void keepsCertificateOfAttemptThatWaitedOnlyForVoidAttemptOfItsPlan() {
    ScriptedShard single = new ScriptedShard(4);
    Plan plan = createFlight("flight", 4, CELL);
    Attempt first = single.addPlan(1, plan);
    single.submitPlan(2, plan);

    single.voidAttempt(first);

    Evidence evidence = single.findPlanById(first.getPlan().id()).evidence();
    assertThat(evidence.path()).isEqualTo(Evidence.Path.GUARDED);
    assertThat(evidence.worstCaseUnits()).isEqualTo(4);
  }

  @Test
  void keepsCountingFirstAttemptWhenSecondIsInadmissible() {
    Plan plan = createFlight("flight", 4, CELL);
    Attempt first = shard.addPlan(1, plan);
    Attempt freeze = shard.submitPlan(2, createConstraints("freeze", FREEZE));
    Attempt second = shard.submitPlan(3, plan);
    shard.submitPlan(4, createCancellation("cancellation", freeze));
    Attempt competitor = shard.submitPlan(5, createFlight("competitor", 4, CELL));
    assertThat(shard.findStatus(second)).isNull();
    assertThat(shard.findStatus(competitor)).isNull();

    shard.commitAttempt(first);
    assertThat(shard.droppedAttempts).containsExactly(second);
    assertThat(shard.getConflict(competitor).core()).isEqualTo(listIds(first));
  }

  @Test
  void admitsOneOfTwoReplacementsOfBareCancellation() {
    Attempt flight = shard.submitPlan(1, createFlight("flight", 1, CELL));
    Attempt cancellation = shard.submitPlan(2, createCancellation("cancellation", flight));
    Attempt first =
        shard.addPlan(3, addTarget(createFlight("first", 1, DISTANT_CELL), cancellation));
    Attempt second =
        shard.submitPlan(4, addTarget(createFlight("second", 1, CORRIDOR_CELL), cancellation));
    shard.commitAttempt(first);

    assertThat(shard.findStatus(first)).isEqualTo(Status.ADMITTED);
    assertThat(shard.findStatus(second)).isEqualTo(Status.EXCLUDED);
  }

  @Test
  void ignoresHigherReleaseThatIsAlreadyDecided() {
    Attempt holder = shard.submitPlan(1, createFlight("holder", 3, CELL));
    Attempt open = shard.addPlan(2, createFlight("open", 1, CELL));
    Attempt flight = shard.submitPlan(3, createFlight("flight", 1, CELL));
    Attempt cancellation = shard.submitPlan(4, createCancellation("cancellation", holder));
    assertThat(shard.findStatus(cancellation)).isEqualTo(Status.ADMITTED);

    shard.commitAttempt(open);
    assertThat(shard.getConflict(flight).core()).isEqualTo(listIds(holder, open));
  }

  @Test
  void removesInadmissibleAttemptFromWorstCaseBeforeCommit() {
    ScriptedShard part = new ScriptedShard(4, 0);
    long ownCell = Math.min(CELL, DISTANT_CELL);
    part.submitPlan(1, createFlight("holder", 3, ownCell));
    Attempt inadmissible = part.addPlan(2, createFlight("inadmissible", 2, CELL, DISTANT_CELL));
    Attempt flight = part.submitPlan(3, createFlight("flight", 1, ownCell));

    assertThat(part.inadmissibleAttempts).containsExactly(inadmissible);
    assertThat(part.getEvidence(flight).path()).isEqualTo(Evidence.Path.CERTIFIED);
  }

  @Test
  void settlesLongChainInOneEvaluation() {
    List<Long> cells = Cells.H3.gridDisk(CELL, 82);
    List<Attempt> chain = new ArrayList<>();
    for (int index = 0; index < 20_000; index++) {
      chain.add(
          shard.addPlan(index, createFlight("link", 4, cells.get(index), cells.get(index + 1))));
    }
    chain.stream().skip(1).forEach(shard.engine::commitAttempt);
    shard.closeThrough(chain.size());
    assertThat(shard.decisions).isEmpty();

    shard.commitAttempt(chain.getFirst());
    for (int index = 0; index < chain.size(); index++) {
      assertThat(shard.findStatus(chain.get(index)))
          .isEqualTo(index % 2 == 0 ? Status.ADMITTED : Status.EXCLUDED);
    }
  }

  @Test
  void refusesToCommitAttemptBelowClosedPosition() {
    shard.addPlan(1, createFlight("open", 1, CELL));
    shard.submitPlan(5, createFlight("flight", 1, CELL));
    Attempt late = shard.addPlan(3, createFlight("late", 1, CELL));

    assertThatThrownBy(() -> shard.commitAttempt(late))
        .hasMessageContaining("after its position was closed");
  }

  @Test
  void refusesReadBelowAppliedRelease() {
    Attempt flight = shard.submitPlan(1, createFlight("flight", 1, CELL));
    shard.submitPlan(2, createCancellation("cancellation", flight));
    assertThat(shard.engine.readOccupancy(CellSet.of(CELL), WINDOW, getPosition(1))).hasSize(1);

    shard.closeThrough(MINUTE_MICROS);
    assertThatThrownBy(() -> shard.engine.readOccupancy(CellSet.of(CELL), WINDOW, getPosition(1)))
        .hasMessageContaining("oldest retained position");
  }

  /** The plan contradicts 20 linked corridors, which an undecided plan would link to 10 more. */
  private Status decideUnsatisfiableComponent(Consumer<Attempt> settleLink) {
    shard.submitPlan(1, createConstraints("access", createClause(false, 11, 0, 20)));
    Attempt link = shard.addPlan(2, createConstraints("link", createClause(false, 1, 19, 24)));
    Attempt plan =
        shard.submitPlan(
            3,
            createConstraints(
                "closure", createClause(true, 10, 0, 20), createClause(false, 1, 23, 30)));
    assertThat(shard.findStatus(plan)).isNull();
    settleLink.accept(link);
    return shard.findStatus(plan);
  }
}
