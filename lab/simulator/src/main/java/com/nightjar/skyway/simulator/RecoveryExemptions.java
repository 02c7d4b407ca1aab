package com.nightjar.skyway.simulator;

import com.nightjar.skyway.model.ClusterVersion;
import com.nightjar.skyway.replication.RecoveryStatus;
import com.nightjar.skyway.replication.ReplicationStatus;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Decides from the true history of a majority whether majority-waits-for-attestation applies. */
final class RecoveryExemptions {
  private static final long POLL_INTERVAL_MICROS = 20_000;

  /** Before cluster version 6, a resumption waits until each missing member was silent so long. */
  private static final long ABSENCE_TIMEOUT_MICROS = 30_000_000;

  /** The 10 s that end a member's continuity, less the intervals of heartbeats and reports. */
  private static final long INTERRUPTION_MICROS = 9_700_000;

  /** Why no majority of the nodes can prove that they have forgotten nothing. */
  enum Reason {
    REBOOT_OR_NEW_DISK,
    SUSPENSION,
    INTERRUPTION_WITHOUT_VOTER,
    VERSION_5
  }

  private record LastVote(
      SimulatedProcess process, int rebootCount, long incarnation, long timeMicros) {}

  private static final class NodeHistory {
    @Nullable LastVote vote;
    @Nullable ReplicationStatus status;

    /** The monotonic time at which {@link #status} was new. */
    long reportedAtMicros;

    /** The node was stopped or paused for {@link #INTERRUPTION_MICROS} since {@link #vote}. */
    boolean wasInterrupted;

    /** The last time at which the node exchanged frames with a majority, or else was created. */
    long connectedAtMicros;

    /** The highest suspension of the node that the known issue covers. */
    long suspendedIncarnation;

    NodeHistory(long nowMicros) {
      connectedAtMicros = nowMicros;
    }
  }

  private final SimulatedCluster cluster;
  private final Set<SimulatedNode> terminatedNodes;
  private final Map<SimulatedNode, NodeHistory> historyByNode = new HashMap<>();

  /** {@code terminatedNodes} is a live view of the nodes that have had a SIGTERM. */
  RecoveryExemptions(SimulatedCluster cluster, Set<SimulatedNode> terminatedNodes) {
    this.cluster = cluster;
    this.terminatedNodes = terminatedNodes;
    pollNodes();
  }

  /** Returns why {@code nodes}, of which at most f vote, may wait for {@code missingNodes}. */
  Optional<Reason> findReason(List<SimulatedNode> nodes, List<SimulatedNode> missingNodes) {
    int majority = (nodes.size() + missingNodes.size()) / 2 + 1;
    List<SimulatedNode> currentNodes = selectNodes(nodes, this::hasVotedInThisBoot);
    List<SimulatedNode> resumedNodes = selectNodes(currentNodes, node -> !isSuspended(node));
    boolean hasVoter = nodes.stream().anyMatch(SimulatedNode::isVoting);
    if (currentNodes.size() < majority) {
      return Optional.of(Reason.REBOOT_OR_NEW_DISK);
    }
    if (resumedNodes.size() < majority) {
      return Optional.of(Reason.SUSPENSION);
    }
    if (cluster.getVersion().compareTo(ClusterVersion.V6) < 0) {
      int count = selectNodes(resumedNodes, node -> !hasCrashedEarly(node, missingNodes)).size();
      return Optional.of(Reason.VERSION_5).filter(_ -> !hasVoter || count < majority);
    }
    boolean canResume =
        hasVoter
            || selectNodes(resumedNodes, node -> !getHistory(node).wasInterrupted).size()
                >= majority
            || selectNodes(resumedNodes, this::hasVotedInThisProcess).size() >= majority;
    return Optional.of(Reason.INTERRUPTION_WITHOUT_VOTER).filter(_ -> !canResume);
  }

  /**
   * Returns whether each waiting one of {@code nodes} is on a new machine, and so needs m peers.
   */
  boolean areWaitingOnNewMachines(List<SimulatedNode> nodes, int memberCount) {
    List<SimulatedNode> waitingNodes = selectNodes(nodes, node -> !node.isVoting());
    return memberCount % 2 == 0
        && memberCount > 2
        && cluster.getVersion().compareTo(ClusterVersion.V6) >= 0
        && !waitingNodes.isEmpty()
        && waitingNodes.stream().allMatch(node -> node.getMachineMarker().readIncarnation() == 0);
  }

  /** Returns whether the known issue covers a suspension of the last vote of {@code node}. */
  boolean isSuspended(SimulatedNode node) {
    NodeHistory history = getHistory(node);
    return history.vote != null && history.suspendedIncarnation > history.vote.incarnation();
  }

  /** A suspension for silence alone, without a refused connection or a SIGTERM, is not exempt. */
  boolean mayBeSuspended(SimulatedNode node) {
    return node.hasRefusedConnection()
        || cluster.listGroup(node).stream().anyMatch(terminatedNodes::contains);
  }

  private boolean hasVotedInThisBoot(SimulatedNode node) {
    return !node.hasDamagedDisk()
        && getHistory(node).vote instanceof LastVote vote
        && vote.rebootCount() == node.getMachine().getRebootCount();
  }

  private boolean hasVotedInThisProcess(SimulatedNode node) {
    return getHistory(node).vote instanceof LastVote vote
        && vote.process().equals(node.getProcess());
  }

  private boolean hasCrashedEarly(SimulatedNode node, List<SimulatedNode> missingNodes) {
    return !hasVotedInThisProcess(node)
        && getHistory(node).vote instanceof LastVote vote
        && missingNodes.stream()
            .map(missingNode -> getHistory(missingNode).connectedAtMicros)
            .anyMatch(micros -> vote.timeMicros() - micros < ABSENCE_TIMEOUT_MICROS);
  }

  private static List<SimulatedNode> selectNodes(
      List<SimulatedNode> nodes, Predicate<SimulatedNode> filter) {
    return nodes.stream().filter(filter).toList();
  }

  private NodeHistory getHistory(SimulatedNode node) {
    return historyByNode.computeIfAbsent(
        node, _ -> new NodeHistory(cluster.getLoop().getNowMicros()));
  }

  private void pollNodes() {
    for (SimulatedNode node : cluster.listAllNodes()) {
      NodeHistory history = getHistory(node);
      history.wasInterrupted |=
          cluster.getElapsedMicros() - history.reportedAtMicros >= INTERRUPTION_MICROS;
      if (node.getProcess() instanceof SimulatedProcess process) {
        recordStatus(node, process, history);
      }
    }
    cluster.getLoop().scheduleTask(POLL_INTERVAL_MICROS, this::pollNodes);
  }

  @SuppressWarnings("ReferenceEquality") // A stalled process publishes no new status.
  private void recordStatus(SimulatedNode node, SimulatedProcess process, NodeHistory history) {
    ReplicationStatus status = process.getReplicationStatus();
    if (status == history.status) {
      return;
    }
    long nowMicros = cluster.getLoop().getNowMicros();
    history.status = status;
    history.reportedAtMicros = cluster.getElapsedMicros();
    if (status.isVoting()) {
      history.vote =
          new LastVote(
              process,
              node.getMachine().getRebootCount(),
              status.recovery().incarnation(),
              nowMicros);
      history.wasInterrupted = false;
    }
    if (status.hasMajority()) {
      history.connectedAtMicros = nowMicros;
    }
    recordSuspensions(node, status.recovery().knownIncarnations());
  }

  private void recordSuspensions(SimulatedNode observer, List<Long> incarnations) {
    if (incarnations.stream().noneMatch(RecoveryStatus::isSuspension)) {
      return;
    }
    List<SimulatedNode> group = cluster.listGroup(observer);
    for (int member = 0; member < group.size(); member++) {
      SimulatedNode node = group.get(member);
      if (RecoveryStatus.isSuspension(incarnations.get(member)) && mayBeSuspended(node)) {
        NodeHistory history = getHistory(node);
        history.suspendedIncarnation =
            Math.max(history.suspendedIncarnation, incarnations.get(member));
      }
    }
  }
}
