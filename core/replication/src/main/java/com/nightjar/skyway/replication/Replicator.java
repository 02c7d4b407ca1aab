package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One member's deterministic replication state machine. Member i owns stream i. One thread makes
 * all calls, and every output happens inside one of them.
 *
 * <p>A position is (Unix microseconds &lt;&lt; 10) | a tie-breaker. Positions in a stream need not
 * rise with the index; they only stay above the watermarks already sent.
 */
public interface Replicator {
  /** Replays one log record. All records are replayed in order before {@link #startRecovery}. */
  void replayRecord(long sequence, ByteBuffer record);

  /** Returns the last one in the replayed records. The first truncation of the log drops it. */
  @Nullable ForcedRecovery findForcedRecovery();

  /** Sets the record that the last process of this member stored since the machine booted. */
  void setRestartRecord(RestartRecord record);

  /** Sets the machine's marker. Without one, the member recovers as on a new machine. */
  void setMachineMarker(MachineMarker marker);

  /**
   * Reports that the node has evidence outside its log that the group has run, so that an empty log
   * is no sign of a new group.
   */
  void markDataLost();

  /**
   * Reports that the group continues another's history. Its first start then needs {@link
   * OperatorStatement.NewGroup}, because a disk from before the layout change is empty in it, and
   * takes its position clock from {@link #followPredecessor}.
   */
  void markSuccessor();

  /**
   * Reports that this member has voted with no other log, and that this log has lost no record.
   * Until its first vote, an attested disk then counts as a witness that missed every entry. An old
   * copy can bear the mark too.
   */
  void markUnused();

  /**
   * Returns a bound of the positions that the group had closed before this log existed, or 0 if the
   * log has finished no recovery. It may precede {@link #startRecovery}.
   */
  long findRecoveredPosition();

  /** Sets whether another shard, which would know if this group has run, has yet to answer. */
  void setFirstStartBlocked(boolean isBlocked);

  /**
   * Withholds the watermarks, and the vote, until a snapshot has brought the store to {@code
   * position}.
   */
  void requireStoredPosition(long position);

  /** Steers the position clock toward a time that the predecessor's has reached. */
  void followPredecessor(long positionMicros);

  /** Steps the position clock toward the successor's, but not beyond the service time. */
  void followSuccessor(long positionMicros);

  /**
   * Starts recovery after the replay.
   *
   * @param storedPosition the plan store durably covers every entry at or below this position
   */
  void startRecovery(long storedPosition);

  /** Handles a frame from {@code peer}. The buffer is valid during the call only. */
  void receiveFrame(int peer, ByteBuffer frame);

  /** Reports that every log record up to {@code sequence} is durable. */
  void handleLogSynced(long sequence);

  /** Runs timers and sends the frames that are due. Called once each flush interval. */
  void flushOutput();

  /** Sends the frames that are due. Called in the middle of each flush interval. */
  void sendDueFrames();

  /** Returns whether the log must be synced now. Called after each of the two methods above. */
  SyncRequest pollSyncRequest();

  /**
   * Returns the position clock in Unix microseconds, for stamps, sessions and eviction. After a
   * long downtime or a clock error, it can differ from the service time by any amount.
   */
  long getClockMicros();

  /**
   * Returns the service time in Unix microseconds, for validating windows. It is the median of the
   * members' wall clocks, and may decrease.
   */
  long getServiceMicros();

  /**
   * Returns whether so many wall clocks bound the service time, from each side, that one is
   * correct. A first start without all members can take its median from a minority of wrong clocks.
   */
  boolean isServiceTimeConfirmed();

  /**
   * Returns whether a member's wall clock contradicts the service time, and supports the position
   * clock.
   */
  boolean isServiceTimeDisputed();

  /** Returns the service time minus the position clock, as of the previous call. */
  long getClockGapMicros();

  /**
   * Steers the position clock toward the other shards.
   *
   * @param differenceMicros the median of all shards' service times, less this member's
   * @param positionMicros a time that another shard's position clock has reached
   * @param floorMicros that shard's {@link #getFloorMicros}
   */
  void followShards(long differenceMicros, long positionMicros, long floorMicros);

  /** Returns a time that the position clocks of a majority of some shard have reached. */
  long getFloorMicros();

  /** Takes an operator's statement, and returns false if this member's state contradicts it. */
  boolean submitStatement(OperatorStatement statement);

  /** Reports that no process listens at the address of {@code peer}. */
  void handleRefusedConnection(int peer);

  /** Returns whether this member leads its own stream and hears from a majority. */
  boolean canAppend();

  /**
   * Returns the member in whose stream a new entry is decided soonest here, or -1 if none can
   * append. It is this member, unless this member cannot append or has closed its stream far ahead.
   */
  int selectAppendingMember(boolean mayAppendLocally);

  /**
   * Returns the lowest position that {@link #appendEntry} accepts: above every watermark sent and
   * every inherited horizon and entry.
   */
  long getLowestAppendPosition();

  /**
   * Returns whether a payload of about {@code byteCount} bytes may be appended now without filling
   * a link. Until then the payload travels ahead in fragments, and the caller must repeat the call
   * with an equal {@code key} every few milliseconds. One payload travels at a time, and an urgent
   * one displaces another. Requires cluster version 6.
   */
  boolean stagePayload(Object key, int byteCount, boolean isUrgent, Supplier<byte[]> encoder);

  /** Appends to this member's own stream. Requires {@link #canAppend}. */
  void appendEntry(long position, byte[] payload);

  /**
   * Reports that the plan store durably covers every entry at or below {@code storedPosition}, so
   * that the log may drop them. It also completes {@link ReplicationListener#onSnapshotRequired}.
   */
  void releaseThrough(long storedPosition);

  /**
   * Reports that the history through {@code position}, which this member's plan store durably
   * covers, is in no log. Every member that hears from this one then needs a store through it to
   * recover.
   */
  void raiseOrigin(long position);

  /**
   * Sets whether this member may take its stream back from a working surrogate. It may by default.
   */
  void setFailbackEnabled(boolean isEnabled);

  /** Asks a peer to take over this member's stream, before a shutdown. */
  void startHandover();

  /** Returns whether recovery has finished, so that this member votes. */
  boolean isVoting();

  /**
   * Returns how long a new entry would wait for congested links, or 0 while the links to a majority
   * are not congested.
   */
  long getLinkBacklogMicros();

  /** Returns whether {@link #canAppend} may be false only until the links have sent a backlog. */
  boolean hasLimitedLinks();

  /** Charges the link to {@code peer} for a proposal that is forwarded on its live connection. */
  void recordForward(int peer, int byteCount);

  /** Returns whether {@code peer} votes and was heard from recently, directly. */
  boolean isPeerLive(int peer);

  /** Returns whether {@code peer} is one of a minority whose frames are late enough for a fence. */
  boolean isPeerSilent(int peer);

  /** Returns how long ago this member sent the last frame that {@code peer} has answered. */
  long getEchoAgeMicros(int peer);

  /** Returns whether frames have recently passed to and from {@code peer}, voting or not. */
  boolean isPeerReachable(int peer);

  /** Returns the smoothed round-trip time to {@code peer}, or 0 before the first sample. */
  long getRoundTripMicros(int peer);

  /** Returns an immutable report for operators. */
  ReplicationStatus getStatus();
}
