package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.api.RecoveryStatement;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;

/** Starts groups that cannot tell by themselves that they are new. */
@Command(
    name = "bootstrap",
    description = {
      "Starts a new or just restored cluster of which only a majority of the regions runs.",
      "You state that the cluster has never run. Needs scope recovery."
    })
public final class BootstrapCommand extends ResumeCommand {
  @Override
  Optional<String> findRefusal(GroupRecovery group) {
    List<NodeRecovery> usedNodes = group.listNodes(RecoveryAnswer::hasRun);
    return usedNodes.isEmpty()
        ? Optional.empty()
        : Optional.of("it has run before, according to " + NodeRecovery.joinNames(usedNodes));
  }

  @Override
  List<NodeRecovery> listRecipients(GroupRecovery group) {
    return group.listNodes(state -> !state.voting());
  }

  @Override
  String describeStatement(GroupRecovery group) {
    return "it has never run";
  }

  @Override
  RecoveryStatement createStatement(RecoveryAnswer state) {
    return new RecoveryStatement.NewCluster(state.incarnation());
  }
}
