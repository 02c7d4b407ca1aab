package com.nightjar.skyway.membership;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceConfig;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Topology;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class LayoutStateMachineTest {
  private static final long SECOND_NANOS = 1_000_000_000;
  private static final Airspace AIRSPACE = new Airspace(AirspaceConfig.DEFAULT);
  private static final Layout FIRST =
      new Layout(
          0,
          new UUID(0, 0),
          null,
          null,
          List.of(),
          createTopology("a", "b", "c"),
          ShardMap.createHashed(1, AIRSPACE),
          AIRSPACE,
          Positions.ORIGIN,
          null);
  private static final Layout SECOND =
      FIRST.createSuccessor(
          new LayoutChange(
              new UUID(0, 1),
              FIRST.id(),
              createTopology("a", "b", "d"),
              FIRST.shardMap(),
              List.of(),
              Positions.ORIGIN,
              Positions.ORIGIN));
  private static final ClusterLayouts PREPARED =
      new ClusterLayouts(FIRST.id(), FIRST, SECOND, Set.of());
  private static final LayoutAction COMPLETION =
      new LayoutAction.StoreLayouts(PREPARED.completeChange());

  private final StageReports reports = new StageReports();

  @Test
  void keepsPredecessorForCopyingMinorityUntilTimeout() {
    LayoutStateMachine node = new LayoutStateMachine("a", PREPARED, reports, 0);
    addReport("b", Stage.ACTIVE, 29);
    addReport("d", Stage.COPYING, 29);

    assertThat(node.handleTick(createObservation(29, Stage.ACTIVE), false))
        .doesNotContain(COMPLETION);
    assertThat(node.handleTick(createObservation(31, Stage.ACTIVE), false))
        .startsWith(
            COMPLETION,
            new LayoutAction.RunReplicas(List.of(SECOND)),
            new LayoutAction.DeletePredecessors());
  }

  @Test
  void expiredReportCountsForNoMajority() {
    LayoutStateMachine node = new LayoutStateMachine("a", PREPARED, reports, 0);
    addReport("b", Stage.ACTIVE, 0);

    assertThat(node.handleTick(createObservation(11, Stage.ACTIVE), false))
        .doesNotContain(COMPLETION);
  }

  @Test
  void deletesOldDataOnlyWithOwnCopyOfHistory() {
    LayoutStateMachine node = new LayoutStateMachine("a", PREPARED, reports, 0);

    assertThat(node.receiveLayouts(PREPARED.completeChange(), createObservation(1, Stage.COPYING)))
        .containsExactly(COMPLETION, new LayoutAction.RunReplicas(List.of(SECOND)));
    assertThat(node.handleTick(createObservation(2, Stage.ACTIVE), false))
        .contains(new LayoutAction.DeletePredecessors());
  }

  @Test
  void memberOfWorkingGroupIgnoresOffer() {
    LayoutStateMachine node = new LayoutStateMachine("c", PREPARED, reports, 0);

    assertThat(node.receiveOffer(PREPARED.completeChange(), createObservation(1, null))).isEmpty();
    assertThat(node.receiveLayouts(PREPARED.completeChange(), createObservation(1, null)))
        .containsExactly(COMPLETION, new LayoutAction.LeaveCluster(/* hasSeenSwitch= */ false));
  }

  @Test
  void leavingNodeClosesApiOnlyWhileGatewayRuns() {
    LayoutStateMachine node = new LayoutStateMachine("c", PREPARED, reports, 0);
    node.requestDrain(SECOND.id());
    addReport("a", Stage.FOLLOWING, 0);

    assertThat(node.handleTick(createObservation(1, null), false))
        .contains(new LayoutAction.SetApiOpen(false));
    assertThat(node.handleTick(createObservation(11, null), false))
        .contains(new LayoutAction.SetApiOpen(true));
  }

  @Test
  void moveHoldsInNextLayoutOnlyForNodeThatStays() {
    Topology.Node movedA = new Topology.Node("a", "a", 0, "other-a", 7000, 8000, 0);
    Topology.Node movedD = new Topology.Node("d", "d", 0, "other-d", 7000, 8000, 0);
    NodeMoves moves =
        new NodeMoves(
            Map.of("a", new NodeMoves.Move(1, 0, movedA), "d", new NodeMoves.Move(1, 0, movedD)));

    assertThat(moves.findAddresses(SECOND, _ -> 0).nodes())
        .extracting(Topology.Node::host)
        .containsExactly("other-a", "b", "d");
  }

  private void addReport(String nodeName, Stage stage, long timeSeconds) {
    reports.mergeReports(
        SECOND.id(),
        Map.of(nodeName, new StageReports.AgedStage(stage, 0)),
        timeSeconds * SECOND_NANOS);
  }

  private static Observation createObservation(long timeSeconds, @Nullable Stage stage) {
    return new Observation(
        timeSeconds * SECOND_NANOS,
        Positions.ORIGIN,
        Configuration.INITIAL,
        stage == null ? Map.of() : Map.of(SECOND.id(), stage),
        true,
        true,
        false);
  }

  private static Topology createTopology(String... names) {
    return new Topology(
        Stream.of(names).map(name -> new Topology.Region(name, 0, 0)).toList(),
        Stream.of(names)
            .map(name -> new Topology.Node(name, name, 0, name, 7000, 8000, 0))
            .toList());
  }
}
