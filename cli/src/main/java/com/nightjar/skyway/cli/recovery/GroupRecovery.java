package com.nightjar.skyway.cli.recovery;

import com.nightjar.skyway.api.RecoveryAnswer;
import java.util.List;
import java.util.function.Predicate;

/** The nodes of one shard group that have answered, and the names of those that have not. */
record GroupRecovery(String name, List<NodeRecovery> answers, List<String> missingNames) {
  List<NodeRecovery> listNodes(Predicate<RecoveryAnswer> filter) {
    return answers.stream().filter(answer -> filter.test(answer.state())).toList();
  }

  /** Returns whether the group has too few voters for the other nodes to recover from. */
  boolean isWaiting() {
    return !meetsEveryMajority(RecoveryAnswer::voting);
  }

  boolean hasMajority() {
    return answers.size() > missingNames.size();
  }

  /** Returns whether every majority of the group has a node that {@code filter} accepts. */
  boolean meetsEveryMajority(Predicate<RecoveryAnswer> filter) {
    return 2 * listNodes(filter).size() >= answers.size() + missingNames.size();
  }
}
