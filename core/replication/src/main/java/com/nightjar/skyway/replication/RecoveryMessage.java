package com.nightjar.skyway.replication;

import java.util.List;
import java.util.StringJoiner;

/** Tells the operator why a recovery waits, and which command ends the wait. */
final class RecoveryMessage {
  static final String CATCHING_UP = "catching up with their logs";
  static final String DIFFERENT_CLOCKS =
      "too few of their clocks agree: correct the clocks, start the missing nodes, or run 'skyway cluster confirm-time'";

  private final List<String> memberNames;

  RecoveryMessage(List<String> memberNames) {
    this.memberNames = memberNames;
  }

  /** Describes {@code quorum}, which holds the answers of the reachable peers. */
  String describeAnswers(RecoveryQuorum quorum) {
    StringJoiner members = new StringJoiner("; ", " (", "); ");
    addMembers(members, "voting", quorum.getVoterMask());
    addMembers(members, "waiting after a pause", quorum.getPausedMask());
    addMembers(members, "waiting with data", quorum.getWaitingWitnessMask());
    addMembers(members, "waiting with an unused disk", quorum.getUnattestedUnusedMask());
    addMembers(
        members,
        "empty",
        quorum.getEmptyMask() & ~quorum.getLostDataMask() & ~quorum.getUnattestedUnusedMask());
    addMembers(members, "data missing or corrupt", quorum.getLostDataMask());
    addMembers(members, "suspended", quorum.getMissingMask() & quorum.getProxyMask());
    addMembers(members, "missing", quorum.getMissingMask() & ~quorum.getProxyMask());
    int answerCount = memberNames.size() - Integer.bitCount(quorum.getMissingMask());
    return answerCount + " of " + memberNames.size() + " members have answered" + members;
  }

  String describeMinority(int voterMask) {
    int missingMask = MemberMasks.createFullMask(memberNames.size()) & ~voterMask;
    return missingMask == 0
        ? "too few members have confirmed this node's recent frames"
        : "too few members vote; waiting for " + joinNames(missingMask);
  }

  List<String> listNames(int mask) {
    return MemberMasks.listMembers(mask).stream().map(memberNames::get).toList();
  }

  static String selectAdvice(RecoveryQuorum quorum, boolean hasPromise, boolean isSuccessor) {
    if (quorum.hasVoterQuorum() || quorum.isComplete(hasPromise)) {
      return CATCHING_UP;
    }
    if (quorum.isAwaitingOnlyProcess()) {
      return "this node's earlier process may still run on another machine: start a missing node, or"
          + " run `skyway cluster attest` if that process is stopped";
    }
    if (!hasPromise && isSuccessor) {
      return "none of them has run in this layout: start the missing nodes, finish `skyway layout change`,"
          + " or stop all nodes and run `skyway salvage` if their disks are lost";
    }
    if (!hasPromise && quorum.getLostDataMask() == 0) {
      if (quorum.hasMajority() && quorum.hasFirstStartExpired()) {
        return "nothing proves that the cluster is new: start the nodes with their data volumes, or"
            + " run `skyway cluster bootstrap` if the cluster has never run";
      }
      return (quorum.getMissingMask() == 0
              ? "a first start needs every node of the other shards: start the missing nodes"
              : "a first start needs every member: start the missing nodes")
          + (quorum.hasMajority()
              ? ", or run `skyway cluster bootstrap` if the cluster has never run"
              : "");
    }
    if (!quorum.hasMajority()) {
      return "that is no majority: start the missing nodes";
    }
    if (quorum.hasEnoughAttestableDisks()) {
      return "an old copy of a disk could hide acknowledged plans: start the missing nodes, or run"
          + " `skyway cluster attest` if they are stopped and no waiting disk is an old copy";
    }
    return "too few disks hold data to prove that no acknowledged plan is lost: "
        + "start the nodes with their data volumes, or stop all nodes and run `skyway salvage`";
  }

  private void addMembers(StringJoiner text, String label, int mask) {
    if (mask != 0) {
      text.add(label + ": " + joinNames(mask));
    }
  }

  private String joinNames(int mask) {
    return String.join(", ", listNames(mask));
  }
}
