package com.nightjar.skyway.simulator;

import static com.nightjar.skyway.simulator.ScriptedCluster.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.status.StatusRegistry;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Changes of the configuration that race with each other and with faults. */
final class ConfigurationScheduleTest {
  private final ScriptedCluster script = new ScriptedCluster(3, 2, 2, PlantedBug.NONE);
  private final long cell = script.getCell(0);

  @Test
  void admitsOneOfTwoChangesWithOneBaseAndRepeatsBothVerdicts() {
    List<Plan> changes = List.of(createChange(0, 5), createChange(0, 6));
    var first = script.sendPlan(script.getNode(0, 0), changes.get(0));
    var second = script.sendPlan(script.getNode(1, 2), changes.get(1));

    List<Status> statuses = List.of(script.awaitStatus(first), script.awaitStatus(second));

    assertThat(statuses).containsExactlyInAnyOrder(Status.ADMITTED, Status.EXCLUDED);
    assertThat(changes.stream().map(this::decidePlan)).isEqualTo(statuses);
    assertVersionEverywhere(1);
  }

  @Test
  void stampsChangeAgainWhenOwnerOfPartFails() {
    // An excluded change lets the home partition hear from the other shard.
    assertThat(decidePlan(createChange(7, 5))).isEqualTo(Status.EXCLUDED);
    int otherShard = 1 - script.cluster.getAirspace().getShardMap().getShard(Zones.CONFIGURATION);
    var change = script.sendPlan(script.getNode(1 - otherShard, 0), createChange(0, 5));
    script.getNode(otherShard, 0).crashNode();

    assertThat(script.awaitStatus(change)).isEqualTo(Status.ADMITTED);

    assertThat(script.checkPromises().get("dropped_attempts")).isPositive();
    assertVersionEverywhere(1);
  }

  @Test
  void delaysOnlyPlansThatDependOnUndecidedChange() {
    script.sendPlan(script.getNode(0, 0), createChange(0, 1));
    script.loop.runUntil(this::isPartSeen, SECOND_MICROS);
    Topology topology = script.cluster.getTopology();
    script
        .cluster
        .getNetwork()
        .setFilter(
            (sender, receiver, _) -> topology.getShard(sender) != topology.getShard(receiver));

    var dependent = script.sendPlan(script.getNode(0, 0), createFlight(2, 0b10));
    assertThat(decidePlan(createFlight(1, 0b01))).isEqualTo(Status.ADMITTED);
    script.loop.runFor(2 * SECOND_MICROS);
    assertThat(getRegistry(script.getNode(0, 0)).getConfiguration().getVersion()).isZero();
    assertThat(dependent.isAnswered()).isFalse();

    restartAllNodes();
    assertVersionEverywhere(1);
    assertThat(decidePlan(dependent.request.encodedPlan().decodePlan())).isEqualTo(Status.EXCLUDED);
  }

  @Test
  void keepsCapacityAfterLogIsTruncatedAndAllNodesRestart() {
    assertThat(decidePlan(createChange(0, 5))).isEqualTo(Status.ADMITTED);
    script.loop.runFor(20 * SECOND_MICROS);

    restartAllNodes();

    assertVersionEverywhere(1);
    assertThat(decidePlan(createFlight(5, 1))).isEqualTo(Status.ADMITTED);
    assertThat(decidePlan(createChange(1, 4))).isEqualTo(Status.EXCLUDED);
    assertVersionEverywhere(1);
  }

  private boolean isPartSeen() {
    return IntStream.range(0, 2)
        .allMatch(shard -> getRegistry(script.getNode(shard, 0)).getHighestEntryPosition() > 0);
  }

  private void restartAllNodes() {
    script.cluster.getNodes().forEach(SimulatedNode::crashNode);
    script.cluster.getNetwork().setFilter((_, _, _) -> false);
    script.simulator.startCluster();
  }

  private void assertVersionEverywhere(long version) {
    script.checkPromises();
    assertThat(script.cluster.getNodes())
        .extracting(node -> getRegistry(node).getConfiguration().getVersion())
        .containsOnly(version);
  }

  private static StatusRegistry getRegistry(SimulatedNode node) {
    return node.getProcess().getRegistry();
  }

  private Status decidePlan(Plan plan) {
    return script.awaitStatus(script.sendPlan(script.getNode(0, 0), plan));
  }

  private Plan createFlight(int units, long layerMask) {
    return script.createPlan(
        units,
        List.of(new Reservation(CellSet.of(cell), layerMask, ScriptedCluster.WINDOW)),
        List.of());
  }

  private static Plan createChange(long baseVersion, long defaultCapacity) {
    RuleEdit edit =
        new RuleEdit(defaultCapacity, List.of(), CellSet.of(), List.of(), List.of(), null);
    return new ConfigurationChange(baseVersion, edit).toPlan("authority", "capacity");
  }
}
