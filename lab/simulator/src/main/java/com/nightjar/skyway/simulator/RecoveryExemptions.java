package com.nightjar.skyway.simulator;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Tracks the nodes to which the known issue majority-waits-for-attestation applies. */
final class RecoveryExemptions {
  private static final long POLL_INTERVAL_MICROS = 20_000;

  /** After this much silence a member is absent, and no longer delays a resumption. */
  private static final long ABSENCE_TIMEOUT_MICROS = 30_000_000;

  private record LastVote(SimulatedProcess process, int rebootCount, long timeMicros) {}

  private final SimulatedCluster cluster;
  private final Set<SimulatedNode> terminatedNodes;
  private final Map<SimulatedNode, LastVote> lastVoteByNode = new HashMap<>();

  /** The last time at which each node exchanged frames with a majority, or else was created. */
  private final Map<SimulatedNode, Long> connectedAtMicrosByNode = new HashMap<>();

  private final Set<SimulatedNode> suspendedNodes = new HashSet<>();

  /** {@code terminatedNodes} is a live view of the nodes that have had a SIGTERM. */
  RecoveryExemptions(SimulatedCluster cluster, Set<SimulatedNode> terminatedNodes) {
    this.cluster = cluster;
    this.terminatedNodes = terminatedNodes;
    pollNodes();
  }

  /**
   * Returns whether {@code node} has never voted, or not since a suspension, a reboot, or a crash
   * before each of {@code missingNodes} had been silent for {@link #ABSENCE_TIMEOUT_MICROS}.
   */
  boolean mayNeedAttestation(SimulatedNode node, List<SimulatedNode> missingNodes) {
    LastVote vote = lastVoteByNode.get(node);
    if (vote == null
        || suspendedNodes.contains(node)
        || vote.rebootCount() != node.getMachine().getRebootCount()) {
      return true;
    }
    return !vote.process().equals(node.getProcess())
        && missingNodes.stream()
            .map(missingNode -> connectedAtMicrosByNode.getOrDefault(missingNode, 0L))
            .anyMatch(micros -> vote.timeMicros() - micros < ABSENCE_TIMEOUT_MICROS);
  }

  /** Returns whether a peer reports a suspension of {@code node} that the known issue covers. */
  boolean isSuspended(SimulatedNode node) {
    return suspendedNodes.contains(node);
  }

  private void pollNodes() {
    long nowMicros = cluster.getLoop().getNowMicros();
    List<SimulatedNode> nodes = cluster.listAllNodes();
    for (SimulatedNode node : nodes) {
      connectedAtMicrosByNode.putIfAbsent(node, nowMicros);
      if (node.getProcess() instanceof SimulatedProcess process && node.isVoting()) {
        lastVoteByNode.put(
            node, new LastVote(process, node.getMachine().getRebootCount(), nowMicros));
        suspendedNodes.remove(node);
        if (process.getReplicationStatus().hasMajority()) {
          connectedAtMicrosByNode.put(node, nowMicros);
        }
      }
    }
    nodes.forEach(this::recordSuspensions);
    cluster.getLoop().scheduleTask(POLL_INTERVAL_MICROS, this::pollNodes);
  }

  /** A suspension for silence alone, without a refused connection or a SIGTERM, is not exempt. */
  private void recordSuspensions(SimulatedNode observer) {
    List<String> names = observer.getRecoveryStatus().suspendedMembers();
    if (names.isEmpty()) {
      return;
    }
    List<SimulatedNode> group = cluster.listGroup(observer);
    boolean hasTerminatedMember = group.stream().anyMatch(terminatedNodes::contains);
    group.stream()
        .filter(node -> hasTerminatedMember || node.hasRefusedConnection())
        .filter(node ->
            names.contains(node.getGeneration().getTopology().nodes().get(node.getIndex()).name()))
        .forEach(suspendedNodes::add);
  }
}
