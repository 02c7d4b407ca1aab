package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * The last forced recovery of a group. Every frame and the log carry it.
 *
 * @param timeMicros its service time, which orders the recoveries that started the same epoch from
 *     different disks
 * @param lossBound no other shard has a lost entry above this position, and all new entries lie
 *     above it
 * @param tailHash the result of {@link #hashTails} for the logs that it continued
 */
record ForcedRecovery(long epoch, long timeMicros, long lossBound, long tailHash) {
  static final ForcedRecovery NONE = new ForcedRecovery(0, 0, 0, 0);

  static ForcedRecovery readFrom(ByteBuffer input) {
    return new ForcedRecovery(
        FieldCodec.readUnsigned(input, "epoch"),
        FieldCodec.readUnsigned(input, "timeMicros"),
        FieldCodec.readUnsigned(input, "lossBound"),
        input.getLong());
  }

  /** Returns a hash that is equal for equal logs. */
  static long hashTails(List<StreamReplica> streams) {
    CRC32C hash = new CRC32C();
    for (StreamReplica stream : streams) {
      LogTail tail = stream.log.getTail();
      hash.update(
          ByteBuffer.allocate(2 * Long.BYTES).putLong(tail.ballot()).putLong(tail.index()).flip());
    }
    return hash.getValue();
  }

  void writeTo(ByteBuffer output) {
    output.putLong(epoch).putLong(timeMicros).putLong(lossBound).putLong(tailHash);
  }

  boolean isAfter(ForcedRecovery other) {
    return epoch == other.epoch ? timeMicros > other.timeMicros : epoch > other.epoch;
  }

  ForcedRecovery selectLater(ForcedRecovery other) {
    return other.isAfter(this) ? other : this;
  }

  /** Earlier releases recorded a forced recovery only as the epoch of {@code ballot}. */
  ForcedRecovery includeBallot(long ballot) {
    return Ballots.getEpoch(ballot) > epoch
        ? new ForcedRecovery(Ballots.getEpoch(ballot), 0, 0, 0)
        : this;
  }
}
