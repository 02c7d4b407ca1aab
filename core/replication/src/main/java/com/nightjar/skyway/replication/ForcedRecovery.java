package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;

/**
 * The last forced recovery of release 0.3.0 that a log continues.
 *
 * @param timeMicros orders the recoveries that started the same epoch from different disks
 * @param lossBound the position through which the log may lack entries that other shards have. Only
 *     a store through that position is complete
 */
public record ForcedRecovery(long epoch, long timeMicros, long lossBound) {
  static ForcedRecovery readFrom(ByteBuffer input) {
    ForcedRecovery recovery =
        new ForcedRecovery(
            FieldCodec.readUnsigned(input, "epoch"),
            FieldCodec.readUnsigned(input, "timeMicros"),
            FieldCodec.readUnsigned(input, "lossBound"));
    FieldCodec.readUnsigned(input, "tailHash");
    return recovery;
  }
}
