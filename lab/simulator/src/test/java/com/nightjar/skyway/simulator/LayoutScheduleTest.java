package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.HandoverAnnouncement;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.GenerationStatus.Phase;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.replica.Submission;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

final class LayoutScheduleTest {
  private static final long MAX_VERDICT_MICROS = 500_000;

  /** {@code crashMillis} counts from the handover's submission, and is negative for no crash. */
  @ParameterizedTest
  @CsvSource({
    "5, 1, 5, 4, -1",
    "5, 3, 5, 1, -1",
    "11, 1, 12, 1, -1",
    "5, 1, 5, 2, 100",
    "5, 1, 5, 2, 900",
    "5, 1, 5, 2, 1100",
    "5, 1, 5, 2, 1200",
    "5, 2, 6, 2, 1100"
  })
  void decidesEveryPlanPromptly(
      int regionCount, int shardCount, int newRegionCount, int newShardCount, long crashMillis) {
    ScriptedCluster script = new ScriptedCluster(regionCount, shardCount);
    script.cluster.getNetwork().addRegion(newRegionCount - 1);
    script.cluster.getNetwork().useReferenceDelays();
    SimulatedNode crashedNode = script.getNode(0, 1);
    LayoutChange change = prepareChange(script, newRegionCount, newShardCount);
    List<SimulatedNode> nodes =
        change.getSuccessor().getNodes().stream()
            .filter(node -> !node.getMachine().equals(crashedNode.getMachine()))
            .toList();
    if (crashMillis >= 0) {
      script.loop.scheduleTask(crashMillis * 1000, crashedNode::crashNode);
    }
    change.setDecision(LayoutChange.Decision.HAND_OVER);
    List<History.Exchange<Submission, Acknowledgement>> exchanges = new ArrayList<>();
    for (int index = 0; index < 600; index++) {
      SimulatedNode node = nodes.get(index % nodes.size());
      if (node.getMachine().getNodes().size() == 2 || getStatus(node).hasStarted()) {
        exchanges.add(script.sendPlan(node, createUniqueFlight(script, index)));
      }
      script.loop.runFor(5_000);
    }

    finishChange(script, change);

    assertThat(exchanges)
        .allSatisfy(exchange -> {
          assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
          assertThat(exchange.receiveMicros - exchange.sendMicros).isLessThan(MAX_VERDICT_MICROS);
        });
    script.checkPromises();
  }

  @Test
  void successorIsHealthyOnlyAfterHandover() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    LayoutChange change = prepareChange(script, 3, 2);
    script.loop.runFor(2 * SECOND_MICROS);
    SimulatedProcess added =
        Objects.requireNonNull(change.getSuccessor().getNodes().getLast().getProcess());
    assertThat(added.getStatus().healthProblem()).isEqualTo("its layout is not in effect");

    finishChange(script, change);

    assertThat(added.getStatus().isHealthy()).isTrue();
  }

  @Test
  void pausesCopyAndCountsBothGenerationsWhileNodeIsShortOfSpace() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    SimulatedNode node = script.getNode(0, 0);
    LayoutChange change = prepareChange(script, 3, 1);
    SimulatedProcess copy = change.getSuccessor().getNodes().getFirst().getProcess();

    long copiedCount = copy.getStatus().engine().livePlanCount();
    copy.getRegistry().publishOtherGeneration(0, /* pausesCopy= */ true);
    script.submitPlan(node, createUniqueFlight(script, 0));
    node.getProcess().getRegistry().publishOtherGeneration(1 << 30, /* pausesCopy= */ false);
    script.loop.runFor(20 * SECOND_MICROS);

    assertThat(copy.getStatus().engine().livePlanCount()).isEqualTo(copiedCount);
    assertThat(script.awaitError(script.sendPlan(node, createUniqueFlight(script, 1))))
        .isEqualTo(ErrorCode.OVERLOADED);
    copy.getRegistry().publishOtherGeneration(0, /* pausesCopy= */ false);
    node.getProcess().getRegistry().publishOtherGeneration(0, /* pausesCopy= */ false);
    script.loop.runFor(5 * SECOND_MICROS);
    assertThat(copy.getStatus().engine().livePlanCount()).isGreaterThan(copiedCount);
    finishChange(script, change);
    script.checkPromises();
  }

  @Test
  void successorCountsPlansOfPredecessor() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    long cell = script.getCell(0);
    long[] distantCells = {
      script.cluster.getAirspace().getCell(0, 2), script.cluster.getAirspace().getCell(3, 2)
    };
    Acknowledgement cancelled =
        script.submitPlan(script.getNode(0, 0), script.createFlight(3, distantCells));
    script.submitPlan(script.getNode(0, 0), script.createCancellation(cancelled.id()));
    Plan flight = script.createFlight(3, cell);
    Acknowledgement admitted = script.submitPlan(script.getNode(0, 0), flight);

    finishChange(script, prepareChange(script, 3, 4));

    SimulatedNode node = script.getNode(3, 2);
    assertThat(script.submitPlan(node, flight)).isEqualTo(admitted);
    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(1, cell))))
        .isEqualTo(Status.EXCLUDED);
    assertThat(script.awaitStatus(script.sendPlan(node, script.createFlight(3, distantCells))))
        .isEqualTo(Status.ADMITTED);
    script.checkPromises();
  }

  @Test
  void newNetworkContainsFlightsThatWereEncodedWithoutIt() {
    ScriptedCluster script = new ScriptedCluster(3, 2);
    int network = SmallAirspace.NETWORK_COUNT;
    SmallAirspace airspace = script.cluster.getAirspace();
    SimulatedNode node = script.getNode(0, 0);
    PlanId earlierId =
        script.submitPlan(node, script.createFlight(1, airspace.getCell(network, 1))).id();
    LayoutChange change = prepareChange(script, 3, 2);
    change.setDecision(LayoutChange.Decision.HAND_OVER);
    awaitPhase(script, node, Phase.ENDED);
    PlanId laterId =
        script.submitPlan(node, script.createFlight(1, airspace.getCell(network, 2))).id();

    finishChange(script, change);

    for (int corridor = 0; corridor < 2; corridor++) {
      Constraint closure =
          new Constraint.CorridorConstraint(
              ScriptedCluster.WINDOW,
              true,
              List.of(SmallAirspace.getCorridorName(network, corridor)),
              1);
      Plan plan =
          script
              .createPlan(1, List.of(), List.of())
              .withEffects(List.of(), List.of(closure), List.of());
      assertThat(script.submitPlan(script.getNode(0, 0), plan).verdict())
          .extracting(Verdict::conflict)
          .extracting(Conflict::core)
          .isEqualTo(List.of(corridor == 0 ? earlierId : laterId));
    }
    script.checkPromises();
  }

  @Test
  void predecessorAnswersNothingAboveUndecidedHandover() {
    ScriptedCluster script = new ScriptedCluster(3, 2);
    LayoutChange change = prepareChange(script, 3, 1);
    script.connectShards();
    script.cluster.getNetwork().setFilter((_, _, category) -> category == MessageCategory.WORKER);
    LayoutEdit edit =
        new LayoutEdit(
            script.cluster.getGeneration().getId(), change.getSuccessor().getId(), false);
    Plan handover = new ConfigurationChange(1, edit).toPlan("authority", "layout");
    // Only the node of the plan's home shard can take it.
    script.sendPlan(script.getNode(0, 0), handover);
    script.sendPlan(script.getNode(1, 0), handover);
    script.loop.runFor(3 * SECOND_MICROS / 2);

    History.Exchange<Submission, Acknowledgement> exchange =
        script.sendPlan(script.getNode(0, 0), script.createFlight(1, script.getCell(0)));

    assertThat(script.loop.runUntil(exchange::isAnswered, SECOND_MICROS)).isFalse();
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    assertThat(script.awaitStatus(exchange)).isEqualTo(Status.ADMITTED);
    finishChange(script, change);
    script.checkPromises();
  }

  @Test
  void predecessorAcknowledgesNothingAboveItsEnd() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    LayoutChange change = prepareChange(script, 3, 1);
    SimulatedNode node = script.getNode(0, 0);
    long session = Positions.createPosition(script.cluster.getUnixMicros() + 3 * SECOND_MICROS, 0);
    History.Exchange<Submission, Acknowledgement> exchange =
        script
            .simulator
            .getHistory()
            .submitPlan(node, script.createFlight(1, script.getCell(0)), session, 0, _ -> {});
    change.setDecision(LayoutChange.Decision.HAND_OVER);

    awaitPhase(script, node, Phase.ENDED);

    assertThat(exchange.isAnswered()).isFalse();
    assertThat(script.awaitResult(exchange).session()).isGreaterThan(session);
    finishChange(script, change);
    script.checkPromises();
  }

  @Test
  void latestReadCoversPlanThatSuccessorAcknowledgedEarly() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    LayoutChange change = prepareChange(script, 3, 2);
    SimulatedNode newNode = change.getSuccessor().getNodes().getLast();
    change.setDecision(LayoutChange.Decision.HAND_OVER);
    awaitPhase(script, newNode, Phase.STARTING);
    Acknowledgement answer =
        script.awaitResult(
            script
                .simulator
                .getHistory()
                .submitPlan(
                    newNode,
                    script.createFlight(1, script.getCell(0)),
                    Positions.ORIGIN,
                    0,
                    _ -> {}));
    assertThat(getStatus(script.getNode(0, 0)).phase()).isEqualTo(Phase.ENDING);

    ReadResult<PlanState> read =
        script.awaitResult(
            script
                .simulator
                .getHistory()
                .runQuery(
                    script.getNode(0, 0),
                    new Query.PlanById(answer.id()),
                    new ReadBound(Positions.ORIGIN, ReadBound.Mode.LATEST)));

    assertThat(read.value().decided()).isNotNull();
    finishChange(script, change);
    script.checkPromises();
  }

  @ParameterizedTest
  @EnumSource(names = {"ENDING", "ENDED"})
  void survivesRestartOfAllMachines(Phase phase) {
    ScriptedCluster script = new ScriptedCluster(3, 2);
    LayoutChange change = prepareChange(script, 5, 1);
    change.setDecision(LayoutChange.Decision.HAND_OVER);
    awaitPhase(script, script.getNode(0, 0), phase);
    script.awaitResult(
        script.sendPlan(
            script.getNode(0, 0), script.createFlight(1, script.getCell(0), script.getCell(1))));

    script.cluster.getMachines().forEach(SimulatedMachine::crashMachine);
    script.cluster.skipTime(3600 * SECOND_MICROS);
    script.cluster.listAllNodes().forEach(SimulatedNode::startNode);

    finishChange(script, change);
    script.checkPromises();
  }

  @Test
  void successorTakesClockOfPredecessorWhileWallClocksAreYearAhead() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    Plan flight = script.createFlight(3, script.getCell(0));
    script.submitPlan(script.getNode(0, 0), script.createFlight(3, script.getCell(0)));
    script.cluster.setClocksAhead(script.cluster.getNodes(), 365 * 86_400 * SECOND_MICROS);
    LayoutChange change = prepareChange(script, 3, 1);
    script.cluster.getNodes().forEach(node -> node.setLargeClockError(0));
    script.loop.runFor(11 * SECOND_MICROS);

    finishChange(script, change);

    assertThat(script.awaitStatus(script.sendPlan(script.getNode(0, 0), flight)))
        .isEqualTo(Status.EXCLUDED);
    script.checkPromises();
  }

  @Test
  void successorKeepsClockLagOfPredecessor() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    script.cluster.getNodes().forEach(SimulatedNode::crashNode);
    script.cluster.skipTime(3600 * SECOND_MICROS);
    script.simulator.startCluster();
    long lagMicros = getClockLagMicros(script.getNode(0, 0));

    finishChange(script, prepareChange(script, 4, 2));

    assertThat(lagMicros).isPositive();
    assertThat(script.cluster.getNodes())
        .extracting(LayoutScheduleTest::getClockLagMicros)
        .containsOnly(lagMicros);
    script.checkPromises();
  }

  /** The clocks of the paused new machines keep running, and those of the others start again. */
  @Test
  void predecessorFollowsClockOfSuccessorThatOutlastedItsDowntime() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    LayoutChange change = prepareChange(script, 3, 2);
    script.cluster.getNodes().forEach(node -> node.getMachine().crashMachine());
    script.cluster.skipTime(3600 * SECOND_MICROS);
    script.cluster.getNodes().forEach(node -> node.getMachine().startMachine());

    finishChange(script, change);

    assertThat(script.cluster.getNodes())
        .extracting(LayoutScheduleTest::getClockLagMicros)
        .containsOnly(0L);
    script.checkPromises();
  }

  /** The predecessor takes the smaller step of the wall clocks first, and the successor both. */
  @Test
  void successorCallsNoPlanExpiredThatPredecessorCanStillSave() {
    ScriptedCluster script = new ScriptedCluster(1, 1);
    script.cluster.skipWallTime(SECOND_MICROS);
    script.loop.runFor(SECOND_MICROS);
    script.cluster.skipWallTime(7200 * SECOND_MICROS);
    LayoutChange change = prepareChange(script, 1, 2);
    script.cluster.skipTime(20 * SECOND_MICROS);
    script.loop.runFor(SECOND_MICROS);
    SimulatedNode newNode = change.getSuccessor().getNodes().getLast();
    change.setDecision(LayoutChange.Decision.HAND_OVER);
    awaitPhase(script, newNode, Phase.STARTING);
    Plan flight = script.createFlight(1, script.getCell(0));

    History.Exchange<Submission, Acknowledgement> exchange = script.sendPlan(newNode, flight);
    script.loop.runFor(SECOND_MICROS / 10);
    Acknowledgement saved = script.submitPlan(script.getNode(0, 0), flight);

    assertThat(script.awaitResult(exchange)).isEqualTo(saved);
  }

  /** Two of the three wall clocks that the successor's first start samples are wrong. */
  @ParameterizedTest
  @ValueSource(longs = {-86_400, 86_400})
  void successorTakesOverOnlyWithServiceTimeOfMajority(long errorSeconds) {
    ScriptedCluster script = new ScriptedCluster(5, 1);
    List<SimulatedNode> nodes = script.cluster.getNodes();
    nodes.subList(0, 2).forEach(node -> node.setLargeClockError(errorSeconds * SECOND_MICROS));
    nodes.subList(3, 5).forEach(SimulatedNode::crashNode);
    script.loop.scheduleTask(SECOND_MICROS, () -> nodes.forEach(SimulatedNode::startNode));

    finishChange(script, startChange(script, 5, 1));

    for (SimulatedNode node : script.cluster.getNodes()) {
      assertThat(Objects.requireNonNull(node.getProcess()).getService().getServiceMicros())
          .isCloseTo(script.cluster.getUnixMicros(), within(SECOND_MICROS));
    }
    script.checkPromises();
  }

  /** The regions' periodic checkpoints are 1 s apart, so they would take up to 7 s. */
  @Test
  void successorIsDurableThreeSecondsAfterItsStart() {
    ScriptedCluster script = new ScriptedCluster(5, 1);
    LayoutChange change = prepareChange(script, 5, 1);
    List<SimulatedNode> nodes = change.getSuccessor().getNodes();
    change.setDecision(LayoutChange.Decision.HAND_OVER);
    awaitPhase(script, nodes.getFirst(), Phase.STARTED);

    script.loop.runFor(3 * SECOND_MICROS);

    assertThat(nodes)
        .extracting(node ->
            Objects.requireNonNull(node.getProcess()).getRegistry().getGenerationStatus().phase())
        .containsOnly(Phase.ACTIVE);
    finishChange(script, change);
    script.checkPromises();
  }

  @Test
  void removesRegionThatNeverReturns() {
    ScriptedCluster script = new ScriptedCluster(4, 1);
    script.submitPlan(script.getNode(0, 3), script.createFlight(1, script.getCell(0)));
    script.getNode(0, 3).crashNode();

    finishChange(script, prepareChange(script, 3, 1));

    script.cluster.getNodes().forEach(SimulatedNode::restartNode);
    script.checkPromises();
  }

  /** No log holds the predecessor's plans, so a vote must wait for the copy of a store. */
  @Test
  void erasedNodeVotesOnlyWithHistoryOfPredecessor() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    script.submitPlan(script.getNode(0, 0), script.createFlight(1, script.getCell(0)));
    finishChange(script, prepareChange(script, 3, 1));

    for (SimulatedNode node : script.cluster.getNodes()) {
      script
          .cluster
          .getNetwork()
          .setFilter((_, _, category) -> category == MessageCategory.SNAPSHOT);
      node.replaceDisk(node.createEmptyDisk());
      node.startNode();
      assertThat(script.loop.runUntil(node::isVoting, 3 * SECOND_MICROS)).isFalse();
      script.cluster.getNetwork().setFilter((_, _, _) -> false);
      script.simulator.startCluster();
    }
    script.checkPromises();
  }

  @Test
  void refusesHandoverUntilItsAnnouncementIsOldEnough() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    SimulatedNode node = script.getNode(0, 0);
    HandoverAnnouncement announcement =
        new HandoverAnnouncement(node.getGeneration().getId(), "next");
    LayoutEdit edit = announcement.createHandover();
    Plan unannounced = new ConfigurationChange(0, edit).toPlan("authority", "layout");
    assertThat(script.awaitError(script.sendPlan(node, unannounced)))
        .isEqualTo(ErrorCode.UNAVAILABLE);

    script.submitPlan(node, new ConfigurationChange(0, announcement).toPlan("authority", "layout"));
    script.loop.runFor(5 * SECOND_MICROS);
    Plan handover = new ConfigurationChange(1, edit).toPlan("authority", "layout");
    assertThat(script.awaitError(script.sendPlan(node, handover))).isEqualTo(ErrorCode.UNAVAILABLE);

    script.loop.runFor(SECOND_MICROS);
    assertThat(script.awaitStatus(script.sendPlan(node, handover))).isEqualTo(Status.ADMITTED);
  }

  @Test
  void handoverAfterAbandonmentHasNoEffect() {
    ScriptedCluster script = new ScriptedCluster(3, 1);
    LayoutChange change = prepareChange(script, 3, 2);
    change.stopManagers();
    SimulatedNode node = script.getNode(0, 0);
    for (int version = 1; version < 3; version++) {
      LayoutEdit edit =
          new LayoutEdit(node.getGeneration().getId(), change.getSuccessor().getId(), version == 1);
      assertThat(
              script.awaitStatus(
                  script.sendPlan(
                      node, new ConfigurationChange(version, edit).toPlan("authority", "layout"))))
          .isEqualTo(Status.ADMITTED);
    }

    script.loop.runFor(2 * SECOND_MICROS);

    assertThat(getStatus(node).phase()).isEqualTo(Phase.ACTIVE);
    assertThat(change.getSuccessor().getNodes())
        .allMatch(member -> getStatus(member).phase() == Phase.ABANDONED);
    script.checkPromises();
  }

  /** Starts a successor with more corridors in the first regions. */
  private static LayoutChange startChange(ScriptedCluster script, int regionCount, int shardCount) {
    return new LayoutChange(
        script.cluster,
        script.simulator.getHistory(),
        new SmallAirspace(shardCount, 2, 1),
        LayoutChange.selectMachines(
            script.cluster, IntStream.range(0, regionCount).boxed().toList(), shardCount));
  }

  /** Starts a successor, and waits until it is ready. */
  static LayoutChange prepareChange(ScriptedCluster script, int regionCount, int shardCount) {
    LayoutChange change = startChange(script, regionCount, shardCount);
    change.setDecision(LayoutChange.Decision.WAIT);
    script.cluster.requireProgress("the successor", 10 * SECOND_MICROS, change::isReady);
    script.loop.runFor(3 * SECOND_MICROS);
    return change;
  }

  static void finishChange(ScriptedCluster script, LayoutChange change) {
    change.setDecision(LayoutChange.Decision.HAND_OVER);
    script.cluster.requireProgress("the handover", 20 * SECOND_MICROS, change::isFinished);
    assertThat(script.cluster.getGeneration()).isSameAs(change.getSuccessor());
  }

  private static Plan createUniqueFlight(ScriptedCluster script, int index) {
    long startSeconds = ScriptedCluster.WINDOW.getStartSeconds() + 60L * index;
    long cell =
        script
            .cluster
            .getAirspace()
            .getCell(script.cluster.getRandom().nextInt(SmallAirspace.METRO_COUNT), 0);
    return script.createPlan(
        1,
        List.of(
            new Reservation(
                CellSet.of(cell), 1, Window.ofSeconds(startSeconds, startSeconds + 60))),
        List.of());
  }

  private static void awaitPhase(ScriptedCluster script, SimulatedNode node, Phase phase) {
    script.cluster.requireProgress(
        phase.name(), 5 * SECOND_MICROS, () -> getStatus(node).phase() == phase);
  }

  private static long getClockLagMicros(SimulatedNode node) {
    return Objects.requireNonNull(node.getProcess()).getStatus().replication().clockLagMicros();
  }

  private static GenerationStatus getStatus(SimulatedNode node) {
    return Objects.requireNonNull(node.getProcess()).getRegistry().getGenerationStatus();
  }
}
