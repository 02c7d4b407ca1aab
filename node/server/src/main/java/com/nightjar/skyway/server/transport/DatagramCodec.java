package com.nightjar.skyway.server.transport;

import com.nightjar.skyway.link.Link;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The datagrams of one connection, big-endian. The recipient has chosen the connection id.
 *
 * <pre>
 * int64 connection id | int64 record number | protected packet | tag
 * </pre>
 */
final class DatagramCodec {
  private static final int HEADER_BYTES = 2 * Long.BYTES;

  static final int OVERHEAD_BYTES = HEADER_BYTES + RecordProtection.TAG_BYTES;
  static final int MAX_DATAGRAM_BYTES = OVERHEAD_BYTES + Link.MAX_PACKET_BYTES;

  private final long remoteConnectionId;
  private final RecordProtection protection;
  private final ReplayWindow replayWindow = new ReplayWindow();
  private final ByteBuffer encoded = ByteBuffer.allocate(MAX_DATAGRAM_BYTES);
  private final ByteBuffer decoded = ByteBuffer.allocate(MAX_DATAGRAM_BYTES);
  private long lastRecordNumber;

  DatagramCodec(long remoteConnectionId, RecordProtection protection) {
    this.remoteConnectionId = remoteConnectionId;
    this.protection = protection;
  }

  static boolean isValidLength(int datagramBytes) {
    return datagramBytes > OVERHEAD_BYTES && datagramBytes <= MAX_DATAGRAM_BYTES;
  }

  /** Returns a datagram that is valid until the next call. {@code packet} stays unchanged. */
  ByteBuffer encodeDatagram(ByteBuffer packet) {
    encoded.clear().putLong(remoteConnectionId).putLong(++lastRecordNumber);
    protection.sealPacket(lastRecordNumber, packet, encoded);
    return encoded.flip();
  }

  /**
   * Returns the packet, which is valid until the next call, or null if the datagram is damaged,
   * forged or replayed.
   */
  @Nullable ByteBuffer decodeDatagram(ByteBuffer datagram) {
    if (!isValidLength(datagram.remaining())) {
      return null;
    }
    long recordNumber = datagram.position(datagram.position() + Long.BYTES).getLong();
    if (!replayWindow.isNew(recordNumber)
        || !protection.openPacket(recordNumber, datagram, decoded.clear())) {
      return null;
    }
    replayWindow.markReceived(recordNumber);
    return decoded.flip();
  }
}
