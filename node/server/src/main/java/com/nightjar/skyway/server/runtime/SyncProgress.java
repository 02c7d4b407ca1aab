package com.nightjar.skyway.server.runtime;

/** Passes the last durable log record from the log thread to the protocol. */
final class SyncProgress {
  private volatile long syncedSequence;
  private volatile long awaitedSequence;
  private volatile Runnable wakeup = () -> {};

  long getSyncedSequence() {
    return syncedSequence;
  }

  /** Sets what the log thread runs when {@link #hasAwaitedSync} may have become true. */
  void setWakeup(Runnable newWakeup) {
    wakeup = newWakeup;
  }

  /** Makes each sync up to that of the record {@code sequence} an awaited one. */
  void requestWakeup(long sequence) {
    awaitedSequence = sequence;
  }

  /** Returns whether an awaited sync has followed that of {@code reportedSequence}. */
  boolean hasAwaitedSync(long reportedSequence) {
    return reportedSequence < Math.min(syncedSequence, awaitedSequence);
  }

  void reportSynced(long sequence) {
    long previousSequence = syncedSequence;
    syncedSequence = sequence;
    if (hasAwaitedSync(previousSequence)) {
      wakeup.run();
    }
  }
}
