package com.nightjar.skyway.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.CorruptedFrameException;

/**
 * The first bytes that the connecting node sends. They precede TLS, so that the listener can move
 * the connection to the thread of its transport and traffic class before it has any state.
 */
record Preamble(long transportId, TrafficClass trafficClass, boolean isSecure) {
  static final int BYTES = 16;

  private static final int MAGIC = 0x534b5957; // "SKYW"
  private static final int WIRE_VERSION = 4;

  ByteBuf encode() {
    return Unpooled.buffer(BYTES)
        .writeInt(MAGIC)
        .writeShort(WIRE_VERSION)
        .writeLong(transportId)
        .writeByte(trafficClass.ordinal())
        .writeBoolean(isSecure);
  }

  static Preamble decode(ByteBuf input) {
    if (input.readInt() != MAGIC) {
      throw new CorruptedFrameException("the client is not a Skyway node");
    }
    int version = input.readUnsignedShort();
    if (version != WIRE_VERSION) {
      throw new CorruptedFrameException(
          "the peer has wire version " + version + ", expected " + WIRE_VERSION);
    }
    long transportId = input.readLong();
    int classCode = input.readUnsignedByte();
    if (classCode >= TrafficClass.values().length) {
      throw new CorruptedFrameException("unknown traffic class " + classCode);
    }
    return new Preamble(transportId, TrafficClass.values()[classCode], input.readBoolean());
  }
}
