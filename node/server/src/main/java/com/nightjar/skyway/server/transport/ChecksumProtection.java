package com.nightjar.skyway.server.transport;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Detects damage in an insecure cluster. The tag is the record number and the packet's CRC32C. */
final class ChecksumProtection implements RecordProtection {
  private final CRC32C checksum = new CRC32C();

  @Override
  public void sealPacket(long recordNumber, ByteBuffer packet, ByteBuffer output) {
    output.put(packet.array(), packet.position(), packet.remaining());
    output.putLong(recordNumber).putLong(computeChecksum(packet, packet.remaining()));
  }

  @Override
  public boolean openPacket(long recordNumber, ByteBuffer sealed, ByteBuffer output) {
    int length = sealed.remaining() - TAG_BYTES;
    output.put(sealed.array(), sealed.position(), length);
    return sealed.getLong(sealed.limit() - TAG_BYTES) == recordNumber
        && sealed.getLong(sealed.limit() - Long.BYTES) == computeChecksum(sealed, length);
  }

  private long computeChecksum(ByteBuffer buffer, int length) {
    checksum.reset();
    checksum.update(buffer.array(), buffer.position(), length);
    return checksum.getValue();
  }
}
