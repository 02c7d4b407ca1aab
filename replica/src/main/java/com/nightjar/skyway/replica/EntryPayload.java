package com.nightjar.skyway.replica;

import com.nightjar.skyway.model.BinaryReader;
import com.nightjar.skyway.model.BinaryWriter;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.MalformedDataException;

/**
 * What a log entry holds besides its position.
 *
 * @param zones the sorted zones of the plan's whole footprint
 * @param partNodes for a plan that crosses shards, the owner of the stream of each part; else empty
 */
@SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the arrays.
record EntryPayload(EncodedPlan plan, int[] zones, int[] partNodes) {
  private static final int VERSION = 1;

  static EntryPayload readFrom(BinaryReader reader) {
    long version = reader.readVarint();
    if (version != VERSION) {
      throw new MalformedDataException(
          "entry version is %d, expected %d".formatted(version, VERSION));
    }
    return new EntryPayload(EncodedPlan.readFrom(reader), reader.readInts(), reader.readInts());
  }

  void writeTo(BinaryWriter writer) {
    plan.writeTo(writer.writeVarint(VERSION));
    writer.writeInts(zones).writeInts(partNodes);
  }

  boolean isShared() {
    return partNodes.length > 0;
  }
}
