package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import com.nightjar.skyway.model.Topology;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;

/** Resumes groups that cannot rule out old disks by themselves. */
@Command(
    name = "attest",
    description = {
      "Resumes a majority that waits for missing nodes, without a restart.",
      "You state that no waiting node runs on an old copy of its disk, and that the missing nodes"
          + " are stopped. No earlier machine of a moved node may run again. If that is true, no"
          + " plan is lost. Needs scope recovery."
    })
public final class AttestCommand extends ResumeCommand {
  private List<Topology.Node> nodesWithProcess = List.of();

  /** Probes the missing nodes of all waiting groups together, because a probe can take long. */
  @Override
  List<GroupRecovery> readGroups(RecoveryCalls calls) {
    List<GroupRecovery> groups = calls.readGroupsOfAllLayouts();
    nodesWithProcess =
        ProcessProbe.listNodesWithProcess(
            groups.stream()
                .filter(group -> group.hasMajority() && group.isWaiting())
                .filter(group -> group.listNewMachines().isEmpty())
                .flatMap(group -> group.missingNodes().stream())
                .distinct()
                .toList());
    return groups;
  }

  @Override
  Optional<String> findRefusal(GroupRecovery group) {
    if (!group.listNewMachines().isEmpty()) {
      return Optional.empty();
    }
    List<Topology.Node> unstoppedNodes =
        group.missingNodes().stream().filter(nodesWithProcess::contains).toList();
    if (!unstoppedNodes.isEmpty()) {
      return Optional.of(
          "the processes of "
              + GroupRecovery.joinNames(unstoppedNodes)
              + " do not answer, but still hold their ports; stop them, or let them continue. If a proxy"
              + " in front of a stopped node holds a connection for "
              + ProcessProbe.PROXY_TIMEOUT.toSeconds()
              + " s, stop that proxy");
    }
    return group.meetsEveryMajority(RecoveryAnswer::witness)
        ? Optional.empty()
        : Optional.of(
            "the disks of "
                + NodeRecovery.joinNames(group.listNodes(state -> !state.witness()))
                + " are empty, so an acknowledged plan may be on no answering node");
  }

  @Override
  List<NodeRecovery> listRecipients(GroupRecovery group) {
    return group.listNewMachines().isEmpty()
        ? group.listNodes(state -> state.witness() && !state.voting())
        : group.listNewMachines();
  }

  @Override
  String describeStatement(GroupRecovery group) {
    if (!group.listNewMachines().isEmpty()) {
      return "no earlier process of "
          + NodeRecovery.joinNames(group.listNewMachines())
          + " runs on another machine";
    }
    return "the disks of "
        + NodeRecovery.joinNames(listRecipients(group))
        + " are not old copies, that no earlier machine of these nodes runs again"
        + (group.missingNodes().isEmpty()
            ? ""
            : ", and that these nodes are stopped: "
                + GroupRecovery.joinNames(group.missingNodes()));
  }

  @Override
  RecoveryStatement createStatement(RecoveryAnswer state) {
    return Boolean.TRUE.equals(state.newMachine())
        ? new RecoveryStatement.OnlyProcess(state.incarnation())
        : new RecoveryStatement.CurrentDisk(state.incarnation());
  }
}
