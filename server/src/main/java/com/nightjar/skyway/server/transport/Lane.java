package com.nightjar.skyway.server.transport;

/** A class of traffic with its own connections and thread, so that it never delays another. */
public enum Lane {
  /** Replication frames and sequencer messages. */
  LIVE(16 << 20),
  /** Catch-up and snapshots. */
  BULK(64 << 20),
  /** Votes and queries between shards. */
  EXECUTOR(32 << 20);

  private final int maxQueuedBytes;

  Lane(int maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
  }

  /** Returns the size of a connection's send queue above which messages are dropped. */
  int getMaxQueuedBytes() {
    return maxQueuedBytes;
  }
}
