package com.nightjar.skyway.link;

import java.nio.ByteBuffer;

/**
 * Finds out whether datagrams reach the peer and return, and how large they may be, in the manner
 * of RFC 8899. A path is valid from the reply to a probe until its {@link Link} stalls.
 */
public final class PathValidator {
  /** With the carrier's headers, these fit the MTUs of Ethernet, of common tunnels and of IPv6. */
  private static final int[] PACKET_SIZES = {Link.MAX_PACKET_BYTES, 1_320, 1_168};

  private static final byte PROBE = Link.PACKET_TYPE_COUNT;
  private static final byte REPLY = PROBE + 1;

  /** The type, the number of the validation, and the probe's size. A probe adds padding. */
  private static final int REPLY_BYTES = 1 + Integer.BYTES + Short.BYTES;

  private static final long MIN_PROBE_INTERVAL_MICROS = 150_000;
  private static final long MAX_PROBE_INTERVAL_MICROS = 5_000_000;
  private static final long MIN_STALL_TIMEOUT_MICROS = 200_000;
  private static final long MAX_STALL_TIMEOUT_MICROS = 2_000_000;
  private static final int STALL_ROUND_TRIP_COUNT = 2;

  /** The carrier of datagrams. */
  @FunctionalInterface
  public interface ProbeSender {
    /** Sends {@code packet} in the way in which a batch of packets of its size would be sent. */
    void sendProbe(ByteBuffer packet);
  }

  private final Link link;
  private final ProbeSender sender;
  private int maxPacketBytes;

  /** The size before the last stall, until a probe has shown whether the path has changed. */
  private int stalledPacketBytes;

  private int validationNumber;
  private long validatedMicros;
  private long nextProbeMicros = Long.MIN_VALUE;
  private long probeIntervalMicros = MIN_PROBE_INTERVAL_MICROS;

  public PathValidator(Link link, ProbeSender sender) {
    this.link = link;
    this.sender = sender;
    link.setPathValid(false);
  }

  /** Returns whether {@code packet} is for a validator, and not for its link. */
  public static boolean isValidationPacket(ByteBuffer packet) {
    return packet.hasRemaining() && packet.get(packet.position()) >= PROBE;
  }

  /** Returns the largest packet that the path carries, or 0 if it is not valid. */
  public int getMaxPacketBytes() {
    return maxPacketBytes;
  }

  /** Invalidates a stalled path, and probes the sizes that are not validated. */
  public void checkPath(long nowMicros) {
    // Retransmissions take round trips, but a peer sends some packet all the time.
    long timeoutMicros =
        Math.min(
            link.getSilenceMicros(nowMicros) > MIN_STALL_TIMEOUT_MICROS
                ? MIN_STALL_TIMEOUT_MICROS / 2 + link.getRoundTripMicros()
                : MIN_STALL_TIMEOUT_MICROS + STALL_ROUND_TRIP_COUNT * link.getRoundTripMicros(),
            MAX_STALL_TIMEOUT_MICROS);
    if (maxPacketBytes > 0
        && Math.min(link.getStallMicros(nowMicros), nowMicros - validatedMicros) > timeoutMicros) {
      stalledPacketBytes = maxPacketBytes;
      maxPacketBytes = 0;
      link.setPathValid(false);
      validationNumber++;
      nextProbeMicros = nowMicros;
      probeIntervalMicros = MIN_PROBE_INTERVAL_MICROS;
    } else if (nowMicros < nextProbeMicros) {
      return;
    } else {
      finishStall();
    }
    nextProbeMicros = nowMicros + probeIntervalMicros;
    probeIntervalMicros = Math.min(probeIntervalMicros * 3 / 2, MAX_PROBE_INTERVAL_MICROS);
    for (int size : PACKET_SIZES) {
      if (size > maxPacketBytes) {
        sendPacket(ByteBuffer.allocate(size).put(PROBE), validationNumber, size);
      }
    }
  }

  /** Consumes a probe or a reply. Returns false if it is malformed. */
  public boolean receivePacket(long nowMicros, ByteBuffer packet) {
    int packetBytes = packet.remaining();
    if (packetBytes < REPLY_BYTES) {
      return false;
    }
    byte type = packet.get();
    int number = packet.getInt();
    int size = packet.getShort();
    if (type == PROBE && size == packetBytes) {
      sendPacket(ByteBuffer.allocate(REPLY_BYTES).put(REPLY), number, size);
      return true;
    }
    if (type != REPLY || size > PACKET_SIZES[0] || size < PACKET_SIZES[PACKET_SIZES.length - 1]) {
      return false;
    }
    if (number == validationNumber && size > maxPacketBytes) {
      maxPacketBytes = size;
      validatedMicros = nowMicros;
      link.setMaxPacketBytes(size);
      link.setPathValid(true);
      finishStall();
    }
    return true;
  }

  private void finishStall() {
    if (maxPacketBytes < stalledPacketBytes) {
      link.restartCongestionControl();
    }
    stalledPacketBytes = 0;
  }

  private void sendPacket(ByteBuffer packet, int number, int size) {
    sender.sendProbe(packet.putInt(number).putShort((short) size).clear());
  }
}
