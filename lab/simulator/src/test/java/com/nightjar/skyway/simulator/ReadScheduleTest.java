package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What a node that is cut off from the majority, or behind it, answers. */
class ReadScheduleTest {
  private static final ReadBound LATEST = new ReadBound(Positions.ORIGIN, ReadBound.Mode.LATEST);

  private final ScriptedCluster script = new ScriptedCluster(3, 1);
  private final SimulatedNode isolated = script.getNode(0, 0);
  private final SimulatedNode healthy = script.getNode(0, 1);
  private final Plan flight = script.createFlight(1, script.getCell(0));
  private final PlanId flightId = script.submitPlan(healthy, flight).id();

  @Test
  void refusesCheckOfRuleChangeAtDiscardedPosition() {
    Acknowledgement cancellation = script.submitPlan(healthy, script.createCancellation(flightId));
    script.loop.runFor(6 * SECOND_MICROS);

    assertRefusesCheckOfRuleChange(cancellation.position() - 1);
  }

  @Test
  void refusesCheckOfRuleChangeAtPositionWhoseSlotsAreEvicted() {
    long position = script.submitPlan(healthy, flight).position();
    script.cluster.skipTime(2 * 3600 * SECOND_MICROS);
    script.loop.runFor(13 * SECOND_MICROS);

    assertRefusesCheckOfRuleChange(position);
  }

  private void assertRefusesCheckOfRuleChange(long position) {
    RuleEdit edit = new RuleEdit(0L, List.of(), CellSet.of(), List.of(), List.of(), null);
    EncodedPlan change =
        PlanCodec.encodePlan(
            new ConfigurationChange(0, edit).toPlan("authority", "capacity"),
            script.cluster.getAirspace().getAirspace());

    var read =
        script
            .simulator
            .getHistory()
            .runQuery(healthy, new Query.Violations(change), ReadBound.ofExact(position));

    assertThat(script.awaitError(read)).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @Test
  void marksAnswersAsStaleAndRefusesRepeatedAdmissionAfterTenSeconds() {
    isolateNode();
    script.submitPlan(healthy, script.createCancellation(flightId));
    assertThat(
            script.awaitResult(script.sendQuery(isolated, new Query.PlanById(flightId))).isStale())
        .isFalse();
    script.loop.runFor(9 * SECOND_MICROS);

    for (Query<?> query :
        List.of(new Query.PlanById(flightId), new Query.Listing(Positions.ORIGIN, 10))) {
      assertThat(script.awaitResult(script.sendQuery(isolated, query)).isStale()).isTrue();
      assertThat(script.awaitResult(script.sendQuery(healthy, query)).isStale()).isFalse();
    }
    assertThat(script.awaitError(script.sendPlan(isolated, flight)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(script.awaitResult(script.sendPlan(healthy, flight)).replacedBy()).isNotNull();
    script.checkPromises();
  }

  @Test
  void reportsTargetAsUnknownOnlyWithMajority() {
    isolateNode();
    Plan cancellation =
        script.createCancellation(
            script.submitPlan(healthy, script.createFlight(1, script.getCell(0))).id());

    assertThat(script.awaitError(script.sendPlan(isolated, cancellation)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(
            script.awaitError(
                script.sendPlan(
                    healthy, script.createCancellation(new PlanId(flightId.prefix(), 1, 2)))))
        .isEqualTo(ErrorCode.NOT_FOUND);
  }

  /** The plan's position is ahead of every clock, so no clock could tell that it exists. */
  @Test
  void latestReadCoversPlanThatIsStampedAhead() {
    History history = script.simulator.getHistory();
    long session = Positions.createPosition(script.cluster.getUnixMicros() + 2 * SECOND_MICROS, 0);
    PlanId cancellation =
        script
            .awaitResult(
                history.submitPlan(
                    healthy, script.createCancellation(flightId), session, 0, _ -> {}))
            .id();

    assertThat(
            script
                .awaitResult(script.sendQuery(isolated, new Query.PlanById(flightId)))
                .value()
                .replacedBy())
        .isNull();
    assertThat(
            script
                .awaitResult(history.runQuery(isolated, new Query.PlanById(flightId), LATEST))
                .value()
                .replacedBy())
        .isEqualTo(cancellation);
    isolateNode();
    assertThat(script.awaitError(history.runQuery(isolated, new Query.State(), LATEST)))
        .isEqualTo(ErrorCode.UNAVAILABLE);
  }

  private void isolateNode() {
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, _) ->
            sender == isolated.getIndex() || receiver == isolated.getIndex());
  }

  @Test
  void listsWithdrawalWhileAnotherShardHasNoMajority() {
    ScriptedCluster sharded = new ScriptedCluster(3, 2);
    SimulatedNode node = sharded.getNode(0, 0);
    Acknowledgement filed = sharded.submitPlan(node, sharded.createFlight(1, sharded.getCell(0)));
    sharded.getNode(1, 1).crashNode();
    sharded.getNode(1, 2).crashNode();
    sharded.loop.runFor(12 * SECOND_MICROS);
    PlanId withdrawal = sharded.submitPlan(node, sharded.createCancellation(filed.id())).id();
    Query.Listing notices =
        new Query.Listing(new PlanFilter.Notices("operator"), filed.position(), Long.MAX_VALUE, 10);

    ReadResult<PlanPage> ordered = sharded.awaitResult(sharded.sendQuery(node, notices));
    ReadResult<PlanPage> unordered =
        sharded.awaitResult(
            sharded
                .simulator
                .getHistory()
                .runQuery(
                    node, notices, new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED)));

    assertThat(ordered.isStale()).isTrue();
    assertThat(ordered.value().records()).isEmpty();
    assertThat(unordered.value().records())
        .extracting(record -> record.decided().getId())
        .containsExactly(withdrawal);
    assertThat(
            sharded
                .awaitResult(
                    sharded
                        .simulator
                        .getHistory()
                        .runQuery(node, new Query.PlanById(filed.id()), LATEST))
                .value()
                .replacedBy())
        .isEqualTo(withdrawal);
  }
}
