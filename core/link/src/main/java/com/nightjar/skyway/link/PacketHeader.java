package com.nightjar.skyway.link;

import java.nio.ByteBuffer;

/**
 * The start of every packet, big-endian. Its size is fixed, so that the kernel can segment a batch
 * of packets. Counters and times are sent modulo 2^32. One instance serves many packets.
 */
final class PacketHeader {
  static final int BYTES = 42;

  /** The body is the source symbol {@link #sequence}. */
  static final int SOURCE = 0;

  /** The body combines {@link #windowSize} source symbols from {@link #sequence} on. */
  static final int REPAIR = 1;

  /** The body has a bit for each symbol from {@link #expectedSequence} on: 1 if it has arrived. */
  static final int ACKNOWLEDGEMENT = 2;

  /** An acknowledgement that also requests one. */
  static final int PING = 3;

  private static final int GAP_FLAG = 1;
  private static final int CONGESTION_FLAG = 2;
  private static final int QUEUE_FLAG = 4;
  private static final int DELTAS_FLAG = 8;

  int type;
  int packetNumber;
  int sentMicros;
  int sequence;
  int windowSize;
  int repairIndex;
  boolean isCongested;

  /** Whether the sender decodes a {@link PrefixDelta}. Release 0.4.0 does not. */
  boolean readsDeltas;

  // The other fields describe the opposite direction. The echo is of its highest packet number.
  int echoedPacketNumber;
  int echoedSentMicros;
  int echoedArrivalMicros;
  int receivedPacketCount;
  int receivedBytes;

  /** The first symbol that is missing. */
  int expectedSequence;

  /** Whether a symbol after {@link #expectedSequence} has arrived. */
  boolean hasGap;

  /** See {@link ArrivalStatistics#hasQueue}. */
  boolean hasQueue;

  /** The recent runs of lost packets for each 1,000 packets, rounded up. */
  int lossRunsPerMille;

  /** The mean length of those runs, in packets. */
  int lossRunLength;

  /** Returns the number nearest to {@code reference} whose low bits are {@code truncated}. */
  static long expandNumber(int truncated, long reference) {
    int difference = truncated - (int) reference;
    return reference + difference;
  }

  void writeTo(ByteBuffer output) {
    output.put((byte) type).putInt(packetNumber).putInt(sentMicros);
    output.putInt(sequence).put((byte) windowSize).put((byte) repairIndex);
    output.putInt(echoedPacketNumber).putInt(echoedSentMicros).putInt(echoedArrivalMicros);
    output.putInt(receivedPacketCount).putInt(receivedBytes);
    output
        .putInt(expectedSequence)
        .put(
            (byte)
                ((hasGap ? GAP_FLAG : 0)
                    | (isCongested ? CONGESTION_FLAG : 0)
                    | (hasQueue ? QUEUE_FLAG : 0)
                    | (readsDeltas ? DELTAS_FLAG : 0)));
    output.put((byte) lossRunsPerMille).put((byte) lossRunLength);
  }

  void readFrom(ByteBuffer input) {
    type = input.get();
    packetNumber = input.getInt();
    sentMicros = input.getInt();
    sequence = input.getInt();
    windowSize = Byte.toUnsignedInt(input.get());
    repairIndex = Byte.toUnsignedInt(input.get());
    echoedPacketNumber = input.getInt();
    echoedSentMicros = input.getInt();
    echoedArrivalMicros = input.getInt();
    receivedPacketCount = input.getInt();
    receivedBytes = input.getInt();
    expectedSequence = input.getInt();
    int flags = input.get();
    hasGap = (flags & GAP_FLAG) != 0;
    hasQueue = (flags & QUEUE_FLAG) != 0;
    readsDeltas = (flags & DELTAS_FLAG) != 0;
    isCongested = (flags & CONGESTION_FLAG) != 0;
    lossRunsPerMille = Byte.toUnsignedInt(input.get());
    lossRunLength = Byte.toUnsignedInt(input.get());
  }
}
