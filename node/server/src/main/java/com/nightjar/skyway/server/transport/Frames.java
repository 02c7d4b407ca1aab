package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.replica.MessageCategory;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.codec.CorruptedFrameException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * The frame format, big-endian. The connection's {@link Preamble} carries its version.
 *
 * <pre>
 * int32 payload length | int32 its complement | int32 CRC32C of the rest | int8 type | payload
 * </pre>
 *
 * <p>The type of a message is the ordinal of its {@link MessageCategory}. A damaged length is
 * refused at once, because the wait for its bytes would block the link.
 */
final class Frames {
  static final int HEADER_BYTES = 13;
  static final int MAX_PAYLOAD_BYTES = MessageCategory.MAX_MESSAGE_BYTES;

  /** The type of a handshake, and of a frame that only shows that the connection works. */
  static final int CONTROL_TYPE = 254;

  /** The type of a frame with a packet of the connection's {@link DatagramSession}. */
  static final int PACKET_TYPE = 255;

  private static final int COMPLEMENT_OFFSET = 4;
  private static final int CHECKSUM_OFFSET = 8;
  private static final int TYPE_OFFSET = 12;

  private Frames() {}

  /** A decoded frame, whose payload is a view of the input. */
  record Frame(int type, ByteBuffer payload) {}

  /** Copies the remaining bytes of {@code payload} into a frame, leaving its position unchanged. */
  static ByteBuf encodeFrame(int type, ByteBuffer payload) {
    int length = payload.remaining();
    if (length > MAX_PAYLOAD_BYTES) {
      throw new IllegalArgumentException(
          "a payload of " + length + " bytes exceeds the limit of " + MAX_PAYLOAD_BYTES);
    }
    ByteBuf frame = ByteBufAllocator.DEFAULT.directBuffer(HEADER_BYTES + length);
    frame.writeInt(length).writeInt(~length).writeInt(0).writeByte(type);
    frame.writeBytes(payload.duplicate());
    return frame.setInt(CHECKSUM_OFFSET, computeChecksum(frame, 0, length));
  }

  /** Returns a view of the payload of an encoded frame. */
  static ByteBuffer getPayload(ByteBuf frame) {
    return frame.nioBuffer(HEADER_BYTES, frame.writerIndex() - HEADER_BYTES);
  }

  static ByteBuf encodeKeepalive() {
    return encodeFrame(CONTROL_TYPE, ByteBuffer.allocate(0));
  }

  /** Returns whether {@code input} starts with a whole frame, and refuses an oversized one. */
  static boolean hasFrame(ByteBuf input, int maxPayloadBytes) {
    if (input.readableBytes() < HEADER_BYTES) {
      return false;
    }
    int length = input.getInt(input.readerIndex());
    if (length < 0 || length > maxPayloadBytes) {
      throw new CorruptedFrameException(
          "frame length " + length + " is not between 0 and " + maxPayloadBytes);
    }
    if (input.getInt(input.readerIndex() + COMPLEMENT_OFFSET) != ~length) {
      throw new CorruptedFrameException("frame length " + length + " has a wrong complement");
    }
    return input.readableBytes() >= HEADER_BYTES + length;
  }

  /** Consumes one frame. Requires {@link #hasFrame}. */
  static Frame decodeFrame(ByteBuf input) {
    int start = input.readerIndex();
    int length = input.getInt(start);
    if (input.getInt(start + CHECKSUM_OFFSET) != computeChecksum(input, start, length)) {
      throw new CorruptedFrameException("wrong checksum in a frame of " + length + " bytes");
    }

    input.skipBytes(HEADER_BYTES + length);
    return new Frame(
        input.getUnsignedByte(start + TYPE_OFFSET), input.nioBuffer(start + HEADER_BYTES, length));
  }

  private static int computeChecksum(ByteBuf buffer, int frameStart, int payloadLength) {
    CRC32C checksum = new CRC32C();
    checksum.update(
        buffer.nioBuffer(frameStart + TYPE_OFFSET, HEADER_BYTES - TYPE_OFFSET + payloadLength));
    return (int) checksum.getValue();
  }
}
