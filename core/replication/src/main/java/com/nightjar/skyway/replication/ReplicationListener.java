package com.nightjar.skyway.replication;

/**
 * Receives the entries and watermarks of all streams, this member's own included. Each entry is
 * seen once, and later either committed or discarded. Entries at or below the released position may
 * be omitted.
 *
 * @param <H> the listener's handle for an entry
 */
public interface ReplicationListener<H> {
  /** Reports an entry that may commit, and returns its handle. {@code payload} is immutable. */
  H onEntrySeen(int stream, long position, byte[] payload);

  /** Reports that the entry is durable on a majority and will never be lost. */
  void onEntryCommitted(H handle);

  /** Reports that the entry can never commit, or that a snapshot covers it. */
  void onEntryDiscarded(H handle);

  /**
   * Reports that every entry of {@code stream} at or below {@code position} that will ever commit
   * has been seen or is covered by the released position. Positions rise.
   */
  void onWatermark(int stream, long position);

  /**
   * Reports that {@code peer} has dropped entries that this member lacks. The listener copies the
   * plan store through {@code position} and then calls {@link Replicator#releaseThrough}. The call
   * repeats, possibly with another peer, until then.
   */
  void onSnapshotRequired(int peer, long position);
}
