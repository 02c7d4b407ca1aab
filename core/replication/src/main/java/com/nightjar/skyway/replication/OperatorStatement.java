package com.nightjar.skyway.replication;

/** A fact that only an operator can know. It is never stored. */
public sealed interface OperatorStatement {
  /** Returns why a member in {@code status} does not take the statement, or an empty string. */
  String findContradiction(ReplicationStatus status);

  /** The member's disk is not an old copy, and the members that do not answer are stopped. */
  record CurrentDisk(long incarnation) implements OperatorStatement {
    @Override
    public String findContradiction(ReplicationStatus status) {
      return status.recovery().hasAllVotes()
          ? compareIncarnation(incarnation, status)
          : "its disk is empty, or has not finished a recovery since it was";
    }
  }

  /** No earlier process of the member runs, on any machine. */
  record OnlyProcess(long incarnation) implements OperatorStatement {
    @Override
    public String findContradiction(ReplicationStatus status) {
      return compareIncarnation(incarnation, status);
    }
  }

  /** The group has never run, so the member's empty disk lacks nothing. */
  record NewGroup(long incarnation) implements OperatorStatement {
    @Override
    public String findContradiction(ReplicationStatus status) {
      return status.recovery().hasRun()
          ? "its group has run before"
          : compareIncarnation(incarnation, status);
    }
  }

  /**
   * The current time. It lets a voter's position clock step to a service time that is near it, and
   * selects the service time of a recovering member whose peers' clocks disagree.
   */
  record CurrentTime(long unixMicros) implements OperatorStatement {
    private static final long TOLERANCE_SECONDS = PositionClock.MAX_BUDGET_MICROS / 1_000_000;

    @Override
    public String findContradiction(ReplicationStatus status) {
      long errorSeconds = Math.abs(status.serviceMicros() - unixMicros) / 1_000_000;
      if (status.isVoting() && errorSeconds > TOLERANCE_SECONDS) {
        return "its group's clocks differ from the stated time by "
            + errorSeconds
            + " s, expected at most "
            + TOLERANCE_SECONDS;
      }
      return "";
    }
  }

  private static String compareIncarnation(long incarnation, ReplicationStatus status) {
    return incarnation == status.recovery().incarnation()
        ? ""
        : "it has another incarnation by now";
  }
}
