package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.replication.Replicators;
import java.util.Arrays;

/**
 * Bounds a node's packets to and from other shards, because on a small machine a packet costs as
 * much as several plans. A node above its budget sets a minimum interval for both directions of all
 * its links. See journal/shard-packets.md.
 */
final class PacketPacer {
  /** Three busy links never reach it. */
  private static final int MAX_PACKETS_PER_FLUSH = 6;

  private static final int MIN_PACKETS_PER_FLUSH = 5;
  private static final int FLUSHES_PER_ADJUSTMENT = 8;

  private final long stepMicros;
  private final long maxIntervalMicros;
  private final long[] sentAtMicrosByNode;
  private final long[] requestedMicrosByNode;
  private long intervalMicros;
  private int packetCount;
  private int flushCount;

  PacketPacer(int nodeCount, long flushIntervalMicros) {
    stepMicros = flushIntervalMicros / 4;
    maxIntervalMicros = Replicators.getDeferralMicros(flushIntervalMicros);
    sentAtMicrosByNode = new long[nodeCount];
    requestedMicrosByNode = new long[nodeCount];
    Arrays.fill(sentAtMicrosByNode, Long.MIN_VALUE / 2);
  }

  /** Returns the interval that this node asks the others to keep. */
  long getIntervalMicros() {
    return intervalMicros;
  }

  void recordRequestedInterval(int node, long requestedMicros) {
    requestedMicrosByNode[node] = Math.clamp(requestedMicros, 0, maxIntervalMicros);
  }

  /** Returns how long the next packet to {@code node} must wait. */
  long getHoldMicros(int node, long nowMicros) {
    long linkMicros = Math.max(intervalMicros, requestedMicrosByNode[node]);
    return Math.clamp(sentAtMicrosByNode[node] + linkMicros - nowMicros, 0, linkMicros);
  }

  void recordPacket(int node, long nowMicros) {
    sentAtMicrosByNode[node] = nowMicros;
    packetCount++;
  }

  /** Called once each flush interval. */
  void adjustInterval() {
    if (++flushCount < FLUSHES_PER_ADJUSTMENT) {
      return;
    }
    if (packetCount > MAX_PACKETS_PER_FLUSH * flushCount) {
      intervalMicros = Math.min(maxIntervalMicros, intervalMicros + stepMicros);
    } else if (packetCount < MIN_PACKETS_PER_FLUSH * flushCount) {
      intervalMicros = Math.max(0, intervalMicros - stepMicros);
    }
    packetCount = 0;
    flushCount = 0;
  }
}
