package com.nightjar.skyway.link;

/** Measures the packets that arrive, for the peer's congestion control and repair policy. */
final class ArrivalStatistics {
  private static final long LOSS_MEMORY_MICROS = 15_000_000;

  /** The counts of losses are halved whenever they span this many packets. */
  private static final int MAX_SAMPLE_SIZE = 16_384;

  /** A longer run of lost packets is an outage, against which repair packets do not help. */
  private static final int MAX_RUN_LENGTH = 64;

  private static final int MIN_SAMPLE_SIZE = 128;
  private static final int MAX_RUNS_PER_MILLE = 255;

  private final LinkGroup group;
  private int highestPacketNumber;
  private int highestSentMicros;
  private int highestArrivalMicros;
  private int packetCount;
  private int byteCount;

  private long lossExpiryMicros = Long.MIN_VALUE;

  private int sampleSize;
  private double runCount;
  private double lostCount;

  ArrivalStatistics(LinkGroup group) {
    this.group = group;
  }

  /** Returns whether the packet has the highest number so far. */
  boolean recordPacket(long nowMicros, PacketHeader header, int wireBytes) {
    packetCount++;
    byteCount += wireBytes;
    int skippedCount = header.packetNumber - highestPacketNumber - 1;
    if (skippedCount < 0) {
      return false;
    }

    highestPacketNumber = header.packetNumber;
    highestSentMicros = header.sentMicros;
    highestArrivalMicros = (int) nowMicros;
    if (skippedCount > 0 && group.isSocketOverflowing.getAsBoolean()) {
      // Repair packets would fill the socket sooner, and a lower rate would prolong the backlog.

      packetCount += skippedCount;
    } else if (skippedCount > 0 && skippedCount <= MAX_RUN_LENGTH) {
      lossExpiryMicros = nowMicros + LOSS_MEMORY_MICROS;
      runCount++;
      lostCount += skippedCount;
      group.recordLoss(nowMicros);
    }
    if (nowMicros >= lossExpiryMicros) {
      sampleSize = MIN_SAMPLE_SIZE;
      runCount = 0;
      lostCount = 0;
    } else if (++sampleSize == MAX_SAMPLE_SIZE) {
      sampleSize /= 2;
      runCount /= 2;
      lostCount /= 2;
    }
    return true;
  }

  void writeFeedback(PacketHeader header) {
    header.echoedPacketNumber = highestPacketNumber;
    header.echoedSentMicros = highestSentMicros;
    header.echoedArrivalMicros = highestArrivalMicros;
    header.receivedPacketCount = packetCount;
    header.receivedBytes = byteCount;
    header.lossRunsPerMille =
        runCount == 0
            ? 0
            : (int) Math.min(MAX_RUNS_PER_MILLE, Math.ceil(1_000 * runCount / sampleSize));
    header.lossRunLength = getRunLength();
  }

  private int getRunLength() {
    return runCount == 0 ? 0 : (int) Math.round(lostCount / runCount);
  }
}
