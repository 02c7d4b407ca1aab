package com.nightjar.skyway.replication;

import com.nightjar.skyway.link.LinkState;
import java.nio.ByteBuffer;

/** The clocks, network and log that the runtime or the simulator gives to a {@link Replicator}. */
public interface ReplicationEnvironment {
  /** Returns the local wall clock in Unix microseconds. It may be wrong and may jump. */
  long getWallClockMicros();

  /** Returns a clock that never decreases, and that the processes of one boot share. */
  long getMonotonicMicros();

  /** Returns whether the rules and frames that release 0.4.0 lacks may be used. */
  boolean isVersion6Active();

  /**
   * Sends a live frame, copying it before returning. Frames arrive intact, and usually in order,
   * but may be lost, duplicated or reordered.
   */
  void sendFrame(int peer, ByteBuffer frame);

  /** Returns the state of the link that carries the live frames to and from {@code peer}. */
  LinkState getLinkState(int peer);

  /** Sends a catch-up frame of at most 8 MiB on a connection that never delays live frames. */
  void sendBulkFrame(int peer, ByteBuffer frame);

  /**
   * Appends a log record, copying it before returning, and returns its rising sequence number. The
   * record is durable once {@link Replicator#handleLogSynced} reports that number. A crash keeps a
   * prefix of the records.
   */
  long appendRecord(ByteBuffer record);

  /** Allows the log to drop any prefix of the records below {@code sequence}. */
  void truncateLogBefore(long sequence);

  /** Replaces the record atomically, in memory that outlives the process but not the boot. */
  void storeRestartRecord(RestartRecord record);
}
