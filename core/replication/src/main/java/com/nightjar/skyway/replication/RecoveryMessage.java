package com.nightjar.skyway.replication;

import java.util.List;
import java.util.StringJoiner;

/** Tells the operator why a recovery waits, and which command ends the wait. */
final class RecoveryMessage {
  static final String CATCHING_UP = "catching up with their logs";
  static final String DIFFERENT_CLOCKS =
      "too few of their clocks agree: correct the clocks, or start the missing nodes";
  static final String PENDING_ANSWER =
      "--force-recovery waits for the answer of a missing node that is running";
  static final String MISSING_SHARD =
      "--force-recovery needs the crossing plans of every other shard: start those shards, or force"
          + " their recovery too";
  static final String NO_SURVIVOR =
      "none of them holds data, so --force-recovery waits: start the missing nodes";
  static final String SUPERSEDED =
      "the group went through a forced recovery without this disk, which may hold the last copy of"
          + " acknowledged plans: keep its data directory, and start the node with a new one";

  private static final String LAST_RESORT =
      "restore a backup, or restart every node that has data with --force-recovery, which can lose"
          + " acknowledged plans";

  private final List<String> memberNames;

  RecoveryMessage(List<String> memberNames) {
    this.memberNames = memberNames;
  }

  /** Describes {@code quorum}, which holds the answers of the reachable peers. */
  String describeAnswers(RecoveryQuorum quorum) {
    StringJoiner members = new StringJoiner("; ", " (", "); ");
    addMembers(members, "voting", quorum.getVoterMask());
    addMembers(members, "waiting with data", quorum.getWaitingWitnessMask());
    addMembers(members, "waiting with an unused disk", quorum.getUnattestedUnusedMask());
    addMembers(
        members,
        "empty",
        quorum.getEmptyMask() & ~quorum.getLostDataMask() & ~quorum.getUnattestedUnusedMask());
    addMembers(members, "corrupt", quorum.getLostDataMask());
    addMembers(members, "suspended", quorum.getMissingMask() & quorum.getProxyMask());
    addMembers(members, "missing", quorum.getMissingMask() & ~quorum.getProxyMask());
    int answerCount = memberNames.size() - Integer.bitCount(quorum.getMissingMask());
    return answerCount + " of " + memberNames.size() + " members have answered" + members;
  }

  String describeMinority(int voterMask) {
    return "too few members vote; waiting for "
        + joinNames(MemberMasks.createFullMask(memberNames.size()) & ~voterMask);
  }

  String describeSilentSurvivors(int mask) {
    return "--force-recovery waits for "
        + joinNames(mask)
        + ", which answered with data; restart this node only if that data is gone";
  }

  String describeUnforcedSurvivors(int mask) {
    return "restart " + joinNames(mask) + " with --force-recovery too";
  }

  List<String> listNames(int mask) {
    return MemberMasks.listMembers(mask).stream().map(memberNames::get).toList();
  }

  static String selectAdvice(RecoveryQuorum quorum, boolean hasPromise, boolean isSuccessor) {
    if (quorum.isComplete(hasPromise)) {
      return CATCHING_UP;
    }
    if (!hasPromise && isSuccessor) {
      return "none of them has run in this layout: start the missing nodes, finish `skyway layout change`,"
          + " or restore a backup if all disks are lost";
    }
    if (!hasPromise && quorum.getLostDataMask() == 0) {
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
        + (quorum.getMissingMask() == 0 ? "" : "start the missing nodes with their data, ")
        + LAST_RESORT;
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
