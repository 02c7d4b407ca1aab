package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.StateSummary;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Schedules across shards that give a wrong answer under a simpler design. */
final class ShardScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(5, 2);
  private final long firstCell = script.getCell(0);
  private final long secondCell = script.getCell(1);

  @Test
  void doesNotVoidPartWhoseWatermarkArrivesBeforeItsCommit() {
    // Region 4's second shard hears the part's owner, but none of the votes that commit the part.
    int lateNode = script.getNode(1, 4).getIndex();
    int owner = script.getNode(1, 0).getIndex();
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, category) ->
            receiver == lateNode && sender != owner && category.isForSequencer());
    Acknowledgement answer =
        script.submitPlan(script.getNode(0, 0), script.createFlight(1, firstCell, secondCell));

    script.checkPromises();
    PlanState state =
        script
            .awaitResult(
                script
                    .simulator
                    .getHistory()
                    .runQuery(
                        script.getNode(0, 4), new Query.PlanById(answer.id()), answer.session()))
            .value();
    assertThat(state.decided().verdict()).isEqualTo(Verdict.ADMITTED);
  }

  @Test
  void decidesChainAcrossShardsFromConditionalVotes() {
    List<History.Exchange<Submission, Acknowledgement>> links = new ArrayList<>();
    for (int index = 0; index < 20; index++) {
      Plan link =
          script.createPlan(3, List.of(getResource(index), getResource(index + 1)), List.of());
      links.add(script.sendPlan(script.getNode(0, 0), link));
      script.loop.runFor(1_000);
    }

    assertThat(links.stream().map(script::awaitStatus))
        .filteredOn(Status.ADMITTED::equals)
        .hasSize(10);
    assertThat(script.checkPromises().get("derived_votes")).isGreaterThan(19);
  }

  @Test
  void fillsListingPageWhenOneShardHasAllPlans() {
    ScriptedCluster sharded = new ScriptedCluster(1, 4);
    List<PlanId> ids = new ArrayList<>();
    for (int index = 0; index < 12; index++) {
      Plan plan = sharded.createFlight(1, sharded.getCell(1));
      ids.add(sharded.submitPlan(sharded.getNode(0, 0), plan).id());
    }

    PlanPage page =
        sharded
            .awaitResult(
                sharded.sendQuery(sharded.getNode(0, 0), new Query.Listing(Positions.ORIGIN, 11)))
            .value();

    assertThat(page.records())
        .extracting(record -> record.decided().getId())
        .isEqualTo(ids.subList(0, 11));
  }

  /** Alternates between the shards. The first shard's windows are earlier, so its node stamps. */
  private Reservation getResource(int index) {
    long startSeconds =
        ScriptedCluster.WINDOW.getStartSeconds() + 60L * (index / 2 + 2 * (index % 2));
    return new Reservation(
        CellSet.of(index % 2 == 0 ? firstCell : secondCell),
        1,
        Window.ofSeconds(startSeconds, startSeconds + 60));
  }

  @Test
  void reportsOneConflictWhenTwoShardsFail() {
    script.submitPlan(script.getNode(0, 0), script.createFlight(3, firstCell));
    script.submitPlan(script.getNode(0, 1), script.createFlight(3, secondCell));
    Plan plan = script.createFlight(1, firstCell, secondCell);

    for (SimulatedNode node : script.cluster.getNodes()) {
      assertThat(script.submitPlan(node, plan).verdict().conflict().cell())
          .isEqualTo(Math.min(firstCell, secondCell));
    }
    script.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void decidesSecondAttemptAfterFirstIsVoidInOneShard(boolean areShardsConnected) {
    if (areShardsConnected) {
      script.connectShards();
    }
    script.cluster.getNetwork().setFilter((_, _, category) -> category == MessageCategory.PROPOSAL);
    History.Exchange<Submission, Acknowledgement> exchange =
        script.sendPlan(script.getNode(0, 0), script.createFlight(3, firstCell, secondCell));
    script.loop.runFor(10_000);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);

    assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
    assertThat(script.checkPromises().get("dropped_attempts")).isPositive();
  }

  @Test
  void usesAnotherRegionWhileLocalShardIsDown() {
    script.submitPlan(script.getNode(0, 0), script.createFlight(1, firstCell, secondCell));
    script.getNode(1, 0).crashNode();

    assertThat(
            script.awaitStatus(
                script.sendPlan(
                    script.getNode(0, 0), script.createFlight(2, firstCell, secondCell))))
        .isEqualTo(Status.ADMITTED);
    assertThat(
            script.awaitStatus(
                script.sendPlan(script.getNode(0, 0), script.createFlight(1, secondCell))))
        .isEqualTo(Status.EXCLUDED);
    StateSummary summary =
        script
            .awaitResult(
                script
                    .simulator
                    .getHistory()
                    .runQuery(script.getNode(0, 0), new Query.State(), Positions.ORIGIN))
            .value();
    assertThat(summary.admittedCount()).isEqualTo(2);
    script.checkPromises();
  }

  @Test
  void admitsOneOfTwoReplacementsOfBareCancellation() {
    PlanId flight =
        script.submitPlan(script.getNode(0, 0), script.createFlight(1, firstCell, secondCell)).id();
    PlanId cancellation =
        script.submitPlan(script.getNode(0, 0), script.createCancellation(flight)).id();
    History.Exchange<Submission, Acknowledgement> first =
        script.sendPlan(script.getNode(0, 1), script.createCancellation(cancellation));
    History.Exchange<Submission, Acknowledgement> second =
        script.sendPlan(script.getNode(1, 3), script.createCancellation(cancellation));

    assertThat(List.of(script.awaitStatus(first), script.awaitStatus(second)))
        .containsExactlyInAnyOrder(Status.ADMITTED, Status.EXCLUDED);
    script.checkPromises();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restampsPartThatArrivesBelowItsStreamsWatermark(boolean areShardsConnected) {
    if (areShardsConnected) {
      script.connectShards();
    }
    // The stamping node's first message waits while the other shard's stream advances.
    script.cluster.getNetwork().setCategoryDelay(MessageCategory.PROPOSAL, 30_000);
    History.Exchange<Submission, Acknowledgement> exchange =
        script.sendPlan(script.getNode(0, 0), script.createFlight(1, firstCell, secondCell));
    script.loop.runFor(10_000);
    script.cluster.getNetwork().setCategoryDelay(MessageCategory.PROPOSAL, 0);

    assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
    assertThat(script.checkPromises().get("rejected_parts")).isPositive();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void doesNotReportVoidAttemptAsPending(boolean areShardsConnected) {
    if (areShardsConnected) {
      script.connectShards();
    }
    script
        .cluster
        .getNetwork()
        .setFilter((_, _, category) ->
            category == MessageCategory.PROPOSAL || category == MessageCategory.WORKER);
    Plan plan = script.createFlight(1, firstCell, secondCell);
    SimulatedNode node = script.getNode(firstCell < secondCell ? 0 : 1, 0);
    PlanId id = script.sendPlan(node, plan).request.encodedPlan().id();
    script.loop.runFor(SECOND_MICROS);

    assertThat(script.awaitResult(script.sendQuery(node, new Query.PlanById(id))).value())
        .isEqualTo(new PlanState(null, null));
  }

  @Test
  void usesAnotherRegionWhenLocalShardRefusesForLackOfMajority() {
    isolateFromGroup(script.getNode(1, 0));
    script.loop.runFor(2 * SECOND_MICROS);

    assertThat(
            script.awaitStatus(
                script.sendPlan(script.getNode(0, 0), script.createFlight(1, secondCell))))
        .isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  @Test
  void keepsNoVotesForPartsFarAboveStalledWatermarks() {
    SimulatedNode isolated = script.getNode(1, 4);
    isolateFromGroup(isolated);
    script.loop.runFor(4 * SECOND_MICROS);
    script.submitPlan(script.getNode(0, 0), script.createFlight(1, firstCell, secondCell));

    assertThat(isolated.getProcess().getStatus().counters().getOrDefault("ignored_votes", 0L))
        .isPositive();
    script.checkPromises();
  }

  @Test
  void takesVerdictsFromItsGroupWhenNoOtherShardIsReachable() {
    SimulatedNode node = script.getNode(1, 4);
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, category) ->
            category == MessageCategory.WORKER
                && (sender == node.getIndex() || receiver == node.getIndex()));
    Acknowledgement answer =
        script.submitPlan(script.getNode(0, 0), script.createFlight(1, firstCell, secondCell));
    script.loop.runFor(8 * SECOND_MICROS);

    assertThat(node.getProcess().getStatus().through()).isGreaterThan(answer.position());
    script.checkPromises();
  }

  private void isolateFromGroup(SimulatedNode node) {
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, category) ->
            category.isForSequencer()
                && (sender == node.getIndex() || receiver == node.getIndex()));
  }
}
