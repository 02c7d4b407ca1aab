package com.nightjar.skyway.link;

/** Measures the packets that arrive, for the peer's congestion control and repair policy. */
final class ArrivalStatistics {
  private static final long LOSS_MEMORY_MICROS = 15_000_000;

  /** The counts of losses are halved whenever they span this many packets. */
  private static final int MAX_SAMPLE_SIZE = 16_384;

  /** A longer run of lost packets is an outage, against which repair packets do not help. */
  private static final int MAX_RUN_LENGTH = 64;

  private static final long MAX_QUEUE_MICROS = 12_000;

  /**
   * A loss within this time of a packet that is this late is the overflow of a buffer, as on a
   * saturated host. See journal/link-cost.md.
   */
  private static final long MAX_LATENESS_MICROS = 8_000;

  /** One packet adds at most this to the queue, so that a single step of the delay is none. */
  private static final long MAX_PACKET_MICROS = 5_000;

  /** Exceeds the drift between two clocks, unless one is slewed; see {@link #limitQueueDelay}. */
  private static final double QUEUE_DECAY_RATE = 0.01;

  private static final long CARRIER_CHANGE_MICROS = 500_000;
  private static final int MIN_SAMPLE_SIZE = 128;
  private static final int MAX_RUNS_PER_MILLE = 255;

  private final LinkGroup group;
  private int highestPacketNumber;
  private int highestSentMicros;
  private int highestArrivalMicros;
  private int packetCount;
  private int byteCount;

  private long lossExpiryMicros = Long.MIN_VALUE;

  private long reorderEndMicros = Long.MIN_VALUE;
  private double queueMicros;

  /** The delay of the highest packet above the recent minimum, whatever its cause. */
  private double latenessMicros;

  private long lateAtMicros = Long.MIN_VALUE;
  private boolean isNearLatePacket;
  private int sampleSize;
  private double runCount;
  private double lostCount;
  private double squaredLengthSum;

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

    boolean followsLatePacket = isNearLatePacket;
    updateQueueDelay((int) nowMicros - highestArrivalMicros, header.sentMicros - highestSentMicros);
    lateAtMicros = latenessMicros > MAX_LATENESS_MICROS ? nowMicros : lateAtMicros;
    isNearLatePacket = nowMicros <= lateAtMicros + MAX_LATENESS_MICROS;
    highestPacketNumber = header.packetNumber;
    highestSentMicros = header.sentMicros;
    highestArrivalMicros = (int) nowMicros;
    if (skippedCount > 0
        && (nowMicros < reorderEndMicros || group.isSocketOverflowing.getAsBoolean())) {
      // Repair packets would fill the socket sooner, and a lower rate would prolong the backlog.

      packetCount += skippedCount;
    } else if (skippedCount > 0
        && skippedCount <= MAX_RUN_LENGTH
        && !followsLatePacket
        && !isNearLatePacket) {
      // Repair packets help against random loss, and would only add to a full queue.
      lossExpiryMicros = nowMicros + LOSS_MEMORY_MICROS;
      runCount++;
      lostCount += skippedCount;
      squaredLengthSum += skippedCount * skippedCount;
      group.recordLoss(nowMicros);
    }
    if (nowMicros >= lossExpiryMicros) {
      sampleSize = MIN_SAMPLE_SIZE;
      runCount = 0;
      lostCount = 0;
      squaredLengthSum = 0;
    } else if (++sampleSize == MAX_SAMPLE_SIZE) {
      sampleSize /= 2;
      runCount /= 2;
      lostCount /= 2;
      squaredLengthSum /= 2;
    }
    return true;
  }

  /**
   * Returns whether the delay has grown packet by packet, unlike that of a new route or a pause.
   */
  boolean hasQueue() {
    return queueMicros > MAX_QUEUE_MICROS;
  }

  /** Takes a bound that does not depend on the difference between the two clocks. */
  void limitQueueDelay(long maxMicros) {
    queueMicros = Math.min(queueMicros, (double) maxMicros);
    latenessMicros = Math.min(latenessMicros, (double) maxMicros);
  }

  void ignoreGaps(long nowMicros) {
    reorderEndMicros = nowMicros + CARRIER_CHANGE_MICROS;
    lossExpiryMicros = Long.MIN_VALUE;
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
    header.hasQueue = hasQueue();
    header.lossRunLength = getRunLength();
  }

  private void updateQueueDelay(int arrivalGapMicros, int sendGapMicros) {
    long riseMicros = (long) arrivalGapMicros - sendGapMicros;
    double decayMicros = Math.max(0, arrivalGapMicros) * QUEUE_DECAY_RATE;
    latenessMicros = Math.max(0, latenessMicros + riseMicros - decayMicros);
    queueMicros = Math.max(0, queueMicros + Math.min(riseMicros, MAX_PACKET_MICROS) - decayMicros);
  }

  /** Is the mean of geometrically distributed lengths, but single losses cannot hide long runs. */
  private int getRunLength() {
    return runCount == 0 ? 0 : (int) Math.round((squaredLengthSum / lostCount + 1) / 2);
  }
}
