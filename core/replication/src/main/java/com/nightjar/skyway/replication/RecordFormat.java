package com.nightjar.skyway.replication;

import java.nio.ByteBuffer;

/**
 * The format of a log record: a version byte and a list of operations, each with a code byte.
 *
 * <ul>
 *   <li>MEMBER: the member count, the incarnation vector and the origin position.
 *   <li>PROMISE: a stream and its promised ballot.
 *   <li>SEGMENT: entries that replace everything after the segment's previous index. In a
 *       checkpoint it has none, and states the stream's tail.
 *   <li>RESET: a stream and the base at which its log starts again.
 *   <li>BASE: a stream and the base through which its log has been dropped.
 *   <li>WITNESS: whether a recovery has ended with this log. Version 1 lacks this operation.
 *   <li>FENCE: a stream, its fence and its commit limit.
 *   <li>FORCED_RECOVERY: a {@link ForcedRecovery}, which only release 0.3.0 wrote.
 *   <li>RESUMPTION_COUNT: how often a {@link Resumption} has happened, if at all.
 *   <li>MACHINES: the machine incarnations, in an even group from cluster version 6.
 * </ul>
 */
final class RecordFormat {
  static final byte FIRST_VERSION = 1;
  static final byte VERSION = 2;
  static final byte MEMBER = 1;
  static final byte PROMISE = 2;
  static final byte SEGMENT = 3;
  static final byte RESET = 4;
  static final byte BASE = 5;
  static final byte WITNESS = 6;
  static final byte FENCE = 7;
  static final byte FORCED_RECOVERY = 8;
  static final byte RESUMPTION_COUNT = 9;
  static final byte MACHINES = 10;

  private RecordFormat() {}

  static long readVersion(ByteBuffer input) {
    return FieldCodec.requireRange("record version", input.get(), FIRST_VERSION, VERSION);
  }
}
