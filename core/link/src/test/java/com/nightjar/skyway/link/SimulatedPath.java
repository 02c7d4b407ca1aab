package com.nightjar.skyway.link;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.SplittableRandom;

/** One direction of a network path, with a tail-drop bottleneck and Gilbert-Elliott loss. */
final class SimulatedPath {
  static final int CARRIER_BYTES = 60;

  private record Packet(long arrivalMicros, long order, byte[] bytes) {}

  long delayMicros = 40_000;
  double lossRate;
  int meanRunLength = 1;

  /** This many next packets are lost. */
  int pendingDropCount;

  double reorderRate;
  long reorderMicros = 5_000;
  double duplicationRate;
  double megabitsPerSecond = Double.POSITIVE_INFINITY;
  long queueMicros = 50_000;
  int maxPacketBytes = Link.MAX_PACKET_BYTES;

  /** A poll finds at most this many packets, as in a socket's buffer. */
  int socketCapacity = Integer.MAX_VALUE;

  /** False for a buffer whose drops the receiver cannot see, such as that of a tunnel. */
  boolean reportsOverflows = true;

  boolean hasOverflowed;
  long sentBytes;

  private final SplittableRandom random;
  private final PriorityQueue<Packet> packets =
      new PriorityQueue<>(
          Comparator.comparingLong(Packet::arrivalMicros).thenComparingLong(Packet::order));
  private double idleMicros;
  private boolean isLosing;
  private int polledCount;

  SimulatedPath(SplittableRandom random) {
    this.random = random;
  }

  void sendPacket(long nowMicros, ByteBuffer packet) {
    byte[] bytes = new byte[packet.remaining()];
    packet.get(bytes);
    sentBytes += CARRIER_BYTES + bytes.length;
    if (drawLoss() || bytes.length > maxPacketBytes || idleMicros > nowMicros + queueMicros) {
      return;
    }
    idleMicros =
        Math.max(idleMicros, (double) nowMicros)
            + (CARRIER_BYTES + bytes.length) * Byte.SIZE / megabitsPerSecond;
    do {
      long extraMicros = random.nextDouble() < reorderRate ? reorderMicros : 0;
      packets.add(new Packet((long) idleMicros + delayMicros + extraMicros, sentBytes, bytes));
    } while (random.nextDouble() < duplicationRate);
  }

  /** Returns null if no packet has arrived. */
  ByteBuffer pollPacket(long nowMicros) {
    while (!packets.isEmpty() && packets.element().arrivalMicros() <= nowMicros) {
      byte[] bytes = packets.remove().bytes();
      if (++polledCount <= socketCapacity) {
        return ByteBuffer.wrap(bytes);
      }
      hasOverflowed = reportsOverflows;
    }
    polledCount = 0;
    return null;
  }

  private boolean drawLoss() {
    if (pendingDropCount > 0) {
      pendingDropCount--;
      return true;
    }
    isLosing =
        random.nextDouble()
            < (isLosing && meanRunLength > 1 ? 1 - 1.0 / meanRunLength : lossRate / meanRunLength);
    return isLosing;
  }
}
