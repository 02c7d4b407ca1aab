package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.model.Topology;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The nodes of one shard group that have answered, and those that have not. */
record GroupRecovery(String name, List<NodeRecovery> answers, List<Topology.Node> missingNodes) {
  static String joinNames(List<Topology.Node> nodes) {
    return nodes.stream().map(Topology.Node::name).collect(Collectors.joining(", "));
  }

  List<NodeRecovery> listNodes(Predicate<RecoveryAnswer> filter) {
    return answers.stream().filter(answer -> filter.test(answer.state())).toList();
  }

  /** Returns whether the group has too few voters for the other nodes to recover from. */
  boolean isWaiting() {
    return !meetsEveryMajority(RecoveryAnswer::voting) || !listNewMachines().isEmpty();
  }

  /**
   * Returns the nodes that have enough voters, provided that their earlier processes are stopped.
   */
  List<NodeRecovery> listNewMachines() {
    return listNodes(state -> Boolean.TRUE.equals(state.newMachine()));
  }

  boolean hasMajority() {
    return answers.size() > missingNodes.size();
  }

  /** Returns whether every majority of the group has a node that {@code filter} accepts. */
  boolean meetsEveryMajority(Predicate<RecoveryAnswer> filter) {
    return 2 * listNodes(filter).size() >= answers.size() + missingNodes.size();
  }
}
