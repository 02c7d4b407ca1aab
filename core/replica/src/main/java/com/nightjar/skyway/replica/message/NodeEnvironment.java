package com.nightjar.skyway.replica.message;

import com.nightjar.skyway.replica.MessageCategory;
import com.nightjar.skyway.replica.ReplicaService;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** The clocks, network and queues of a node. Any thread may call it. */
public interface NodeEnvironment {
  /** Returns the wall clock in Unix microseconds. It may be wrong and may jump. */
  long getWallClockMicros();

  /** Returns a clock that never decreases, and that is the same for all threads. */
  long getMonotonicMicros();

  /** Sends a message to another node, copying it before returning. */
  void sendMessage(int nodeIndex, MessageCategory category, ByteBuffer message);

  /**
   * Queues {@code message} for the sequencer, which handles it before its next flush at the latest.
   */
  void postToSequencer(SequencerMessage message);

  /**
   * Queues {@code message} for a worker. The sequencer's messages keep their order. Only another
   * node's batch may be dropped.
   */
  void postToWorker(int worker, WorkerMessage message);

  /** Reports a defect that failed one request and changed no state. By default it is raised. */
  default void reportDefect(RuntimeException defect) {
    throw defect;
  }

  /** Returns the replica of the preceding generation, while this process runs one. */
  default @Nullable ReplicaService findPredecessor() {
    return null;
  }

  default RemotePredecessor getRemotePredecessor() {
    return RemotePredecessor.NONE;
  }
}
