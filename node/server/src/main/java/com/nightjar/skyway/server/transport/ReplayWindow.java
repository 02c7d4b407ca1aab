package com.nightjar.skyway.server.transport;

/** Passes each positive record number at most once, in any order. */
final class ReplayWindow {
  static final int SIZE = 1_024;

  private final long[] recordNumbers = new long[SIZE];

  /** Returns whether the number is new. One that is a whole window late may count as a replay. */
  boolean isNew(long recordNumber) {
    return recordNumber > recordNumbers[Math.floorMod(recordNumber, SIZE)];
  }

  /** Marks the new number of a record that is authentic. */
  void markReceived(long recordNumber) {
    recordNumbers[Math.floorMod(recordNumber, SIZE)] = recordNumber;
  }
}
