package com.nightjar.skyway.replication;

/**
 * A ballot is one long: epoch (15 bits), round (32), priority (8) and leader (8). Candidates that
 * start at the same time take the same round, and the highest priority wins without a retry. For
 * the epoch, see {@link Epochs}.
 */
final class Ballots {
  static final int OWNER_PRIORITY = 255;

  private static final int PRIORITY_SHIFT = 8;
  private static final int ROUND_SHIFT = 16;
  private static final int EPOCH_SHIFT = 48;

  private Ballots() {}

  static long createNextBallot(long ballot, int priority, int leader) {
    return ((getRound(ballot) + 1) << ROUND_SHIFT) | ((long) priority << PRIORITY_SHIFT) | leader;
  }

  static long getEpoch(long ballot) {
    return ballot >>> EPOCH_SHIFT;
  }

  /** Returns the epoch and the round as one number. */
  static long getRound(long ballot) {
    return ballot >>> ROUND_SHIFT;
  }

  static int getLeader(long ballot) {
    return (int) (ballot & 0xff);
  }
}
