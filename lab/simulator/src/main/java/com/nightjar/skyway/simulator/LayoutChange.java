package com.nightjar.skyway.simulator;

import com.nightjar.skyway.membership.ClusterLayouts;
import com.nightjar.skyway.model.Configuration;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.ConfigurationEdit;
import com.nightjar.skyway.model.HandoverAnnouncement;
import com.nightjar.skyway.model.LayoutEdit;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Topology;
import com.nightjar.skyway.replica.Generation;
import com.nightjar.skyway.replica.GenerationStatus;
import com.nightjar.skyway.replica.message.SequencerMessage;
import com.nightjar.skyway.replication.OperatorStatement;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Takes the steps of {@code skyway layout change}. Each machine's {@link SimulatedLayoutManager}
 * decides the rest.
 */
final class LayoutChange {
  private static final long POLL_INTERVAL_MICROS = 200_000;

  /** The edits that are submitted once the successor is ready. */
  enum Decision {
    WAIT,
    HAND_OVER,
    ABANDON,
    BOTH
  }

  private final SimulatedCluster cluster;
  private final History history;
  private final SimulatedGeneration predecessor;
  private final SimulatedGeneration successor;
  private final long archivedThrough;
  private Decision decision = Decision.HAND_OVER;
  private final List<SimulatedNode> unmarkedNodes;
  private final List<SimulatedLayoutManager> managers = new ArrayList<>();
  private @Nullable ClusterLayouts outcome;
  private boolean isReady;
  private boolean isAnnounced;
  private boolean isFinished;

  /** Starts a successor on {@code machines}, which are in the order of its node indexes. */
  LayoutChange(
      SimulatedCluster cluster,
      History history,
      SmallAirspace airspace,
      List<SimulatedMachine> machines) {
    this.cluster = cluster;
    this.history = history;
    predecessor = cluster.getGeneration();
    List<SimulatedMachine> newMachines =
        machines.stream().filter(machine -> machine.getNodes().isEmpty()).toList();
    List<Integer> gatewayNodes =
        IntStream.range(0, machines.size())
            .filter(index -> !newMachines.contains(machines.get(index)))
            .boxed()
            .toList();
    archivedThrough = findLatestConfiguration().getArchive().range().through();
    successor =
        cluster.addGeneration(
            new Generation(
                new UUID(0, cluster.getGenerations().size()).toString(),
                predecessor.getId(),
                gatewayNodes,
                archivedThrough),
            airspace,
            machines);
    unmarkedNodes = new ArrayList<>(successor.getNodes());
    unmarkedNodes.removeIf(node -> !newMachines.contains(node.getMachine()));
    newMachines.forEach(SimulatedMachine::startMachine);
    ClusterLayouts layouts =
        new ClusterLayouts(
            new UUID(0, 0), predecessor.createLayout(), successor.createLayout(), Set.of());
    for (SimulatedMachine machine : cluster.getMachines()) {
      if (!machine.getNodes().isEmpty()) {
        managers.add(
            new SimulatedLayoutManager(cluster, machine, layouts, managers, this::recordOutcome));
      }
    }
    cluster.getLoop().scheduleTask(0, this::runNextStep);
  }

  /** Returns a machine for each shard in each region: the current ones first, and then new ones. */
  static List<SimulatedMachine> selectMachines(
      SimulatedCluster cluster, List<Integer> regions, int shardCount) {
    List<SimulatedMachine> machines = new ArrayList<>();
    for (int shard = 0; shard < shardCount; shard++) {
      for (int region : regions) {
        machines.add(
            cluster.getNodes().stream()
                .map(SimulatedNode::getMachine)
                .filter(machine -> machine.getRegion() == region)
                .skip(shard)
                .findFirst()
                .orElseGet(() -> cluster.addMachine(region)));
      }
    }
    return machines;
  }

  SimulatedGeneration getSuccessor() {
    return successor;
  }

  void setDecision(Decision newDecision) {
    decision = newDecision;
  }

  /** Returns whether a majority of each new group has kept up, and the handover is announced. */
  boolean isReady() {
    return isReady && isAnnounced;
  }

  /** Keeps both generations running, whatever the outcome is. */
  void stopManagers() {
    managers.forEach(SimulatedLayoutManager::stopManager);
  }

  /** Returns whether one of the two generations is deleted on all machines. */
  boolean isFinished() {
    return isFinished;
  }

  private void runNextStep() {
    isReady |= hasMajorities(GenerationStatus.Phase.FOLLOWING);
    if (outcome instanceof ClusterLayouts layouts) {
      isFinished = managers.stream().noneMatch(SimulatedLayoutManager::isPending);
      if (isFinished) {
        stopManagers();
        // A stopped machine finds the outcome in its cluster directory.
        managers.forEach(manager -> manager.retainReplicas(layouts.listLayouts()));
      } else {
        cluster.getLoop().scheduleTask(POLL_INTERVAL_MICROS, this::runNextStep);
      }
      return;
    }
    if (!isReady && markNewNodes()) {
      for (SimulatedNode node : successor.getNodes()) {
        node.submitStatement(
            new OperatorStatement.NewGroup(node.getRecoveryStatus().incarnation()));
      }
    }
    announceHandover();
    if (isReady() && (decision == Decision.HAND_OVER || decision == Decision.BOTH)) {
      submitEdit(/* isAbandonment= */ false);
    }
    if (decision == Decision.ABANDON || (isReady() && decision == Decision.BOTH)) {
      submitEdit(/* isAbandonment= */ true);
    }
    cluster.getLoop().scheduleTask(POLL_INTERVAL_MICROS, this::runNextStep);
  }

  /** Returns whether all new machines have answered and know that their disks are unused. */
  private boolean markNewNodes() {
    for (SimulatedNode node : List.copyOf(unmarkedNodes)) {
      if (node.getProcess() instanceof SimulatedProcess process) {
        node.getDisk().markFirstLog();
        process.postToSequencer(new SequencerMessage.MarkUnused());
        unmarkedNodes.remove(node);
      }
    }
    return unmarkedNodes.isEmpty();
  }

  /** Unlike the command, it announces during the copy, so that a schedule has more handovers. */
  private void announceHandover() {
    SimulatedNode node = drawPredecessorNode();
    if (node.getProcess() instanceof SimulatedProcess process) {
      Configuration configuration = process.getRegistry().getConfiguration();
      HandoverAnnouncement announcement =
          new HandoverAnnouncement(predecessor.getId(), successor.getId());
      isAnnounced |= announcement.allowsHandover(configuration, process.getStatus().through());
      if (!announcement.isOpen(configuration)
          && decision != Decision.ABANDON
          && LayoutEdit.findHandover(configuration, predecessor.getId()) == null
          && !LayoutEdit.isAbandoned(configuration, predecessor.getId(), successor.getId())) {
        submitChange(node, configuration, announcement);
      }
    }
  }

  private SimulatedNode drawPredecessorNode() {
    return predecessor.getNodes().get(cluster.getRandom().nextInt(predecessor.getNodes().size()));
  }

  private void submitEdit(boolean isAbandonment) {
    SimulatedNode node = drawPredecessorNode();
    SimulatedProcess process = node.getProcess();
    if (process == null) {
      return;
    }
    Configuration configuration = process.getRegistry().getConfiguration();
    if (LayoutEdit.isAbandoned(configuration, predecessor.getId(), successor.getId())) {
      return;
    }
    if (decision == Decision.BOTH
        || LayoutEdit.findHandover(configuration, predecessor.getId()) == null) {
      LayoutEdit edit = new LayoutEdit(predecessor.getId(), successor.getId(), isAbandonment);
      if (isAbandonment
          || managers.stream()
              .anyMatch(manager ->
                  manager.getMachine().equals(node.getMachine())
                      && manager.acceptsHandover(configuration.getVersion(), edit))) {
        submitChange(node, configuration, edit);
      }
    }
  }

  private void submitChange(SimulatedNode node, Configuration base, ConfigurationEdit edit) {
    history.submitPlan(
        node,
        new ConfigurationChange(base.getVersion(), edit).toPlan("authority", "layout"),
        Positions.ORIGIN,
        2000,
        _ -> {});
  }

  private Configuration findLatestConfiguration() {
    return predecessor.getNodes().stream()
        .map(SimulatedNode::getProcess)
        .filter(Objects::nonNull)
        .map(process -> process.getRegistry().getConfiguration())
        .max(Comparator.comparingLong(Configuration::getVersion))
        .orElse(Configuration.INITIAL);
  }

  private boolean hasMajorities(GenerationStatus.Phase phase) {
    Topology topology = successor.getTopology();
    return IntStream.range(0, topology.getShardCount())
        .allMatch(shard ->
            successor.listGroup(shard).stream()
                    .map(SimulatedNode::getProcess)
                    .filter(process ->
                        process != null
                            && process.getRegistry().getGenerationStatus().phase() == phase)
                    .count()
                > topology.regions().size() / 2);
  }

  private void recordOutcome(ClusterLayouts layouts) {
    if (layouts.successor() != null) {
      return;
    }
    if (outcome == null) {
      outcome = layouts;
      if (layouts.current().id().toString().equals(successor.getId())) {
        predecessor.markDeleted();
        cluster.setGeneration(successor);
      } else {
        successor.markDeleted();
      }
    } else if (!outcome.current().id().equals(layouts.current().id())) {
      throw new IllegalStateException(
          "one node has completed the layout change, and another has abandoned it");
    }
  }
}
