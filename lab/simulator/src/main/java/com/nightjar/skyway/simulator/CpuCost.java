package com.nightjar.skyway.simulator;

import com.nightjar.skyway.replica.message.PartitionMessage;
import com.nightjar.skyway.replica.message.PeerMessage;
import com.nightjar.skyway.replica.message.StreamEvent;
import com.nightjar.skyway.replica.message.Vote;
import com.nightjar.skyway.replica.message.WorkerMessage;

/**
 * An estimate of the CPU time that a worker spends on its input. A simulation sends few plans, so
 * it multiplies these times by {@link SimulatedProcess#setCpuCostFactor}.
 */
final class CpuCost {
  static final long STEP_MICROS = 2;

  /**
   * A step is charged at its start, so without this limit it could outlast a slow phase by minutes.
   */
  static final long MAX_SCALED_STEP_MICROS = 2_000_000;

  private static final long ENTRY_MICROS = 8;
  private static final long MESSAGE_MICROS = 1;

  /** A request for a vote may read the store. */
  private static final long VOTE_REQUEST_MICROS = 27;

  private static final int SNAPSHOT_BYTES_PER_MICROSECOND = 20;

  private CpuCost() {}

  static long estimateMicros(WorkerMessage message) {
    return switch (message) {
      case WorkerMessage.StreamEvents batch ->
          ENTRY_MICROS
              * batch.events().stream().filter(StreamEvent.EntrySeen.class::isInstance).count();
      case WorkerMessage.PeerBatch batch ->
          batch.messages().stream().mapToLong(CpuCost::estimatePeerMessageMicros).sum();
      default -> MESSAGE_MICROS;
    };
  }

  private static long estimatePeerMessageMicros(PeerMessage message) {
    return switch (message) {
      case PeerMessage.ForPartition(_, Vote vote) when vote.isRequest() -> VOTE_REQUEST_MICROS;
      case PeerMessage.ForPartition(_, PartitionMessage.SnapshotChunk chunk) ->
          chunk.plans().length / SNAPSHOT_BYTES_PER_MICROSECOND;
      default -> MESSAGE_MICROS;
    };
  }
}
