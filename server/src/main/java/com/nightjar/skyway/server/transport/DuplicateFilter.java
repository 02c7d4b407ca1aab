package com.nightjar.skyway.server.transport;

import java.util.Arrays;

/** Passes each of a peer's recent sequence numbers once, in any order. */
final class DuplicateFilter {
  static final int WINDOW_SIZE = 512;

  private final long[] sequences = new long[WINDOW_SIZE];
  private long startNonce;

  /**
   * Returns whether {@code sequence} is new. One that is a whole window late counts as a duplicate.
   * Numbering restarts when {@code senderStartNonce} changes.
   */
  boolean markFirstCopy(long senderStartNonce, long sequence) {
    if (senderStartNonce != startNonce) {
      startNonce = senderStartNonce;
      Arrays.fill(sequences, 0);
    }
    int index = Math.floorMod(sequence, WINDOW_SIZE);
    if (sequences[index] >= sequence) {
      return false;
    }
    sequences[index] = sequence;
    return true;
  }
}
