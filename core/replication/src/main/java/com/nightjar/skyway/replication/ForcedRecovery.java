package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;

/**
 * The last forced recovery of a group. Every frame and the log carry it.
 *
 * @param timeMicros its service time, which orders the recoveries that started the same epoch from
 *     different disks
 * @param lossBound no other shard has a lost entry above this position, and all new entries lie
 *     above it
 */
record ForcedRecovery(long epoch, long timeMicros, long lossBound) {
  static final ForcedRecovery NONE = new ForcedRecovery(0, 0, 0);

  static ForcedRecovery readFrom(ByteBuffer input) {
    return new ForcedRecovery(
        FieldCodec.readUnsigned(input, "epoch"),
        FieldCodec.readUnsigned(input, "timeMicros"),
        FieldCodec.readUnsigned(input, "lossBound"));
  }

  void writeTo(ByteBuffer output) {
    output.putLong(epoch).putLong(timeMicros).putLong(lossBound);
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
        ? new ForcedRecovery(Ballots.getEpoch(ballot), 0, 0)
        : this;
  }
}
