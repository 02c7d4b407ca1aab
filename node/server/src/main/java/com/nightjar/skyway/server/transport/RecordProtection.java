package com.nightjar.skyway.server.transport;

import java.nio.ByteBuffer;

/** Protects the datagrams of one connection. All buffers have arrays that start at offset 0. */
interface RecordProtection {
  /** What protection adds to a packet. */
  int TAG_BYTES = 16;

  /** Appends {@code packet} and its tag to {@code output}. Record numbers rise by one. */
  void sealPacket(long recordNumber, ByteBuffer packet, ByteBuffer output);

  /** Appends the packet in {@code sealed} to {@code output}, or returns false if it was altered. */
  boolean openPacket(long recordNumber, ByteBuffer sealed, ByteBuffer output);
}
