package com.nightjar.skyway.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.MemoryLevel;
import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.Query;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What nodes report and refuse when disks fill or the majority is lost. */
final class HealthScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 2);
  private final SimulatedNode node = script.getNode(0, 0);
  private final long cell = script.getCell(0);
  private final Plan flight = script.createFlight(1, cell);
  private final Acknowledgement flightAnswer = script.submitPlan(node, flight);

  @Test
  void refusesPlansOnlyWhileNoMajorityHasDiskSpace() {
    setDiskLevel(1, MemoryLevel.EXHAUSTED);
    assertAdmitted(script.createFlight(1, cell));

    setDiskLevel(2, MemoryLevel.EXHAUSTED);
    assertRefused(node, script.createCancellation(flightAnswer.id()));
    assertThat(node.getProcess().getStatus().healthProblem()).contains("disks are full");
    assertThat(script.submitPlan(node, flight)).isEqualTo(flightAnswer);
    assertThat(
            script
                .awaitResult(
                    script.sendQuery(
                        node, new Query.Occupancy(CellSet.of(cell), ScriptedCluster.WINDOW)))
                .value()
                .entries())
        .isNotEmpty();

    setDiskLevel(2, MemoryLevel.FULL);
    for (SimulatedNode other : script.cluster.getNodes()) {
      assertRefused(other, script.createFlight(1, cell));
    }
    assertThat(script.getNode(1, 0).getProcess().getRegistry().getDiskLevels().findHighestLevel(0))
        .isNotNull();
    assertAdmitted(script.createFlight(1, script.getCell(1)));
    assertAdmitted(script.createCancellation(flightAnswer.id()));

    setDiskLevel(2, MemoryLevel.NORMAL);
    assertAdmitted(script.createFlight(1, cell));
  }

  @Test
  void refusesPlansBehindBrokenLinkToFullDisk() {
    setDiskLevel(1, MemoryLevel.FULL);
    setDiskLevel(2, MemoryLevel.FULL);
    Set<Integer> link = Set.of(node.getIndex(), script.getNode(0, 2).getIndex());
    script
        .cluster
        .getNetwork()
        .setFilter((sender, receiver, category) ->
            category == MessageCategory.WORKER && link.contains(sender) && link.contains(receiver));
    script.loop.runFor(5_000_000);

    assertRefused(node, script.createFlight(1, cell));
  }

  @Test
  void refusesCrossingPlanWhileRegionsNodeOfFullShardIsDown() {
    Plan crossing = script.createFlight(1, cell, script.getCell(1));
    int fullShard = cell < script.getCell(1) ? 1 : 0;
    for (int region = 0; region < 3; region++) {
      script
          .getNode(fullShard, region)
          .getProcess()
          .getRegistry()
          .publishOwnDiskLevel(MemoryLevel.FULL);
    }
    script.getNode(fullShard, 0).crashNode();
    SimulatedNode homeNode = script.getNode(1 - fullShard, 0);
    script.loop.runFor(5_000_000);

    assertRefused(homeNode, crossing);
  }

  @Test
  void admitsAbandonmentOfLayoutChangeWhenDisksAreExhausted() {
    setDiskLevel(1, MemoryLevel.EXHAUSTED);
    setDiskLevel(2, MemoryLevel.EXHAUSTED);
    LayoutEdit abandonment =
        new LayoutEdit(new UUID(0, 1).toString(), new UUID(0, 2).toString(), true);

    assertAdmitted(new ConfigurationChange(0, abandonment).toPlan("administrator", "layout"));
  }

  @Test
  void nodeWithoutMajorityIsNotHealthy() {
    assertThat(node.getProcess().getStatus().isHealthy()).isTrue();
    script.getNode(0, 1).crashNode();
    script.getNode(0, 2).crashNode();
    script.cluster.getLoop().runFor(1_000_000);
    assertThat(node.getProcess().getStatus().healthProblem()).isEqualTo("it reaches no majority");
    var exchange = script.sendPlan(node, script.createFlight(1, script.getCell(0)));
    assertThat(script.awaitError(exchange)).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(exchange.error).hasMessage("the node has no majority; the plan is not saved");
  }

  private void setDiskLevel(int region, MemoryLevel level) {
    script.getNode(0, region).getProcess().getRegistry().publishOwnDiskLevel(level);
    script.cluster.getLoop().runFor(3_000_000);
  }

  private void assertAdmitted(Plan plan) {
    assertThat(script.awaitStatus(script.sendPlan(node, plan))).isEqualTo(Status.ADMITTED);
  }

  private void assertRefused(SimulatedNode target, Plan plan) {
    assertThat(script.awaitError(script.sendPlan(target, plan))).isEqualTo(ErrorCode.OVERLOADED);
  }
}
