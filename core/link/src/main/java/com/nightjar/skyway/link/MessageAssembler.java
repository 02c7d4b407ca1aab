package com.nightjar.skyway.link;

import java.nio.ByteBuffer;

/** Joins consecutive source symbols to the messages that a {@link SendBuffer} has cut. */
final class MessageAssembler {
  static final int TAG_SHIFT = 24;
  static final int DELTA_FLAG = 1 << 23;

  private static final int INITIAL_BYTES = 32 << 10;

  private final PrefixDelta prefixes = new PrefixDelta();
  private ByteBuffer message = ByteBuffer.allocate(INITIAL_BYTES);
  private int header;
  private int headerByteCount;

  /** Returns false if the stream is malformed. */
  boolean addSymbol(Symbol symbol, Link.MessageReceiver receiver) {
    int end = symbol.readPrefix();
    if (end <= Symbol.PREFIX_BYTES || end > symbol.length) {
      return false;
    }
    int offset = Symbol.PREFIX_BYTES;
    while (offset < end) {
      if (headerByteCount < Integer.BYTES) {
        header = header << Byte.SIZE | Byte.toUnsignedInt(symbol.bytes[offset++]);
        if (++headerByteCount == Integer.BYTES && !startMessage()) {
          return false;
        }
      } else {
        int byteCount = Math.min(end - offset, message.remaining());
        message.put(symbol.bytes, offset, byteCount);
        offset += byteCount;
      }
      if (headerByteCount == Integer.BYTES && !message.hasRemaining()) {
        headerByteCount = 0;
        message.position(getStartOffset());
        if (hasDelta() && !prefixes.expandPrefix(message)) {
          return false;
        }
        receiver.receiveMessage(header >>> TAG_SHIFT, message);
      }
    }
    return true;
  }

  private boolean hasDelta() {
    return (header & DELTA_FLAG) != 0;
  }

  /** Leaves space to expand a delta without moving the bytes after it. */
  private int getStartOffset() {
    return hasDelta() ? PrefixDelta.MAX_PREFIX_BYTES : 0;
  }

  private boolean startMessage() {
    int length = getStartOffset() + (header & (DELTA_FLAG - 1));
    if (length > Link.MAX_MESSAGE_BYTES) {
      return false;
    }
    if (length > message.capacity()) {
      message = ByteBuffer.allocate(Math.min(2 * length, Link.MAX_MESSAGE_BYTES));
    }
    message.clear().limit(length).position(getStartOffset());
    return true;
  }
}
