package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.membership.VersionRange;
import com.nightjar.skyway.model.ClusterVersion;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * The first bytes that the connecting node sends. They precede TLS, so that the listener can move
 * the connection to the thread of its transport and traffic class before it has any state. Their
 * format is the same in all releases from 0.4.0.
 */
record Preamble(
    VersionRange versions, long transportId, TrafficClass trafficClass, boolean isSecure) {
  static final int BYTES = 20;

  private static final int MAGIC = 0x534b5957; // "SKYW"

  ByteBuf encode() {
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeShort(versions.active())
        .writeShort(versions.oldest())
        .writeShort(versions.highest())
        .writeLong(transportId)
        .writeByte(trafficClass.ordinal())
        .writeBoolean(isSecure);
  }

  static Preamble decode(ByteBuf input) {
    if (input.readInt() != MAGIC) {
      throw new CorruptedFrameException("the client is not a Skyway node");
    }
    int active = input.readUnsignedShort();
    if (active < ClusterVersion.FIRST_NUMBER) {
      throw new CorruptedFrameException(
          "the peer has wire version %d of a release before 0.4.0; upgrade it".formatted(active));
    }
    VersionRange versions =
        new VersionRange(input.readUnsignedShort(), active, input.readUnsignedShort());
    long transportId = input.readLong();
    int classCode = input.readUnsignedByte();
    if (classCode >= TrafficClass.values().length) {
      throw new CorruptedFrameException("unknown traffic class " + classCode);
    }
    return new Preamble(
        versions, transportId, TrafficClass.values()[classCode], input.readBoolean());
  }
}
