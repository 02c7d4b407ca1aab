package com.nightjar.skyway.simulator;

import com.nightjar.skyway.replication.OperatorStatement;
import com.nightjar.skyway.replication.RecoveryStatus;
import java.util.List;

/** Follows docs/operations.md in a group with the known issue unused-disk-needs-attestation. */
final class UnusedDiskOperator {
  private static final long POLL_INTERVAL_MICROS = 3_000_000;

  private UnusedDiskOperator() {}

  /** Checks all groups periodically. The faults of {@code cluster} must have been repaired. */
  static void scheduleChecks(SimulatedCluster cluster) {
    cluster
        .getLoop()
        .scheduleTask(
            POLL_INTERVAL_MICROS,
            () -> {
              cluster.listAllNodes().stream()
                  .map(cluster::listGroup)
                  .distinct()
                  .forEach(UnusedDiskOperator::attestIfRequired);
              scheduleChecks(cluster);
            });
  }

  /** Returns whether {@code nodes} have an unused disk and at most {@code faultLimit} witnesses. */
  static boolean isAttestationRequired(List<SimulatedNode> nodes, int faultLimit) {
    return nodes.stream().filter(node -> node.getRecoveryStatus().isWitness()).count() <= faultLimit
        && nodes.stream().anyMatch(UnusedDiskOperator::hasIntactUnusedDisk);
  }

  private static boolean hasIntactUnusedDisk(SimulatedNode node) {
    RecoveryStatus status = node.getRecoveryStatus();
    return status.isUnused() && status.hasRun() && !node.hasDamagedDisk();
  }

  private static void attestIfRequired(List<SimulatedNode> group) {
    if (group.stream().anyMatch(node -> node.getRecoveryStatus().equals(RecoveryStatus.UNKNOWN))
        || !isAttestationRequired(group, (group.size() - 1) / 2)) {
      return;
    }
    List<SimulatedNode> recipients =
        group.stream()
            .filter(node -> !node.isVoting() && node.getRecoveryStatus().hasAllVotes())
            .toList();
    List<SimulatedNode> oldCopies =
        recipients.stream().filter(SimulatedNode::hasDamagedDisk).toList();
    for (SimulatedNode node : oldCopies) {
      node.replaceDisk(node.createEmptyDisk());
      node.startNode();
    }
    if (oldCopies.isEmpty()) {
      for (SimulatedNode node : recipients) {
        node.submitStatement(
            new OperatorStatement.CurrentDisk(node.getRecoveryStatus().incarnation()));
      }
    }
  }
}
