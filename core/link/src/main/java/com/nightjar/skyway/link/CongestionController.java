package com.nightjar.skyway.link;

import java.util.Arrays;

/**
 * Sets a link's sending rate from the rate that it delivers. Random loss is no signal. A link is
 * <i>congested</i> once it has delivered clearly less than it was given for several rounds. Until
 * then the rate is far above the traffic, so that no frame waits.
 *
 * <p>As in BBR, the capacity is the highest delivery rate of a cycle of rounds, and one round of
 * each cycle probes for more. A link therefore keeps its share beside senders that fill the queue.
 */
final class CongestionController {
  private static final long MIN_ROUND_MICROS = 50_000;
  private static final int MIN_ROUND_PACKET_COUNT = 8;
  private static final int CYCLE_ROUND_COUNT = 8;

  private static final long MAX_QUEUE_MICROS = 10_000;
  private static final double DRAIN_MICROS = 250_000;
  private static final long CONGESTION_TIMEOUT_MICROS = 2_000_000;

  /** For this long after a queue, the rate stays within {@link #RECOVERY_GAIN} of the capacity. */
  private static final long MEMORY_MICROS = 20_000_000;

  private static final long MAX_UNSENT_MICROS = 50_000;
  private static final long DRAIN_TIMEOUT_MICROS = 500_000;

  /** A round adds to the <i>deficit</i> the time by which it delivers less than this share. */
  private static final double MIN_DELIVERED_SHARE = 0.88;

  private static final double MIN_DELIVERED_SHARE_WITH_QUEUE = 0.98;

  /** This deficit is congestion. It takes several rounds, unlike jitter or a run of losses. */
  private static final double MAX_DEFICIT_MICROS = 40_000;

  private static final double MAX_ROUND_DEFICIT_MICROS = 12_000;

  /** A round with less traffic, and without a queue or a shortfall, does not show the capacity. */
  private static final double MIN_USED_SHARE = 0.8;

  private static final double UNCONGESTED_GAIN = 4;
  private static final double RECOVERY_GAIN = 2;
  private static final double PROBE_GAIN = 1.5;
  private static final double CRUISE_GAIN = 1.05;
  private static final double MIN_DRAIN_GAIN = 0.5;
  private static final double MIN_UNCONGESTED_BYTES_PER_MICRO = 8;
  private static final double MIN_BYTES_PER_MICRO = 0.016;

  /** An additive increase, with which links that share a bottleneck converge to equal rates. */
  private static final double FAIRNESS_BYTES_PER_MICRO = 0.01;

  private final QueueDelayFilter delays = new QueueDelayFilter();

  /** A one-way delay also grows while NTP slews either clock, whereas a round trip does not. */
  private final QueueDelayFilter roundTrips = new QueueDelayFilter();

  private long roundTripQueueMicros;
  private final double[] deliveryRates = new double[CYCLE_ROUND_COUNT];
  private double bytesPerMicro = MIN_UNCONGESTED_BYTES_PER_MICRO;
  private double capacity = MIN_BYTES_PER_MICRO;
  private long queueMicros;
  private long roundTripMicros;
  private long congestionExpiryMicros = Long.MIN_VALUE;
  private long memoryExpiryMicros = Long.MIN_VALUE;
  private boolean isCongested;
  private double deficitMicros;
  private int cycleIndex;

  /** The rounds since a queue or a shortfall. After two cycles of them, every round probes. */
  private long clearRoundCount;

  /** The first one-way delay, which includes the offset between the two clocks. */
  private int clockOffsetMicros;

  private boolean hasFeedback;
  private long roundEndMicros = Long.MAX_VALUE;
  private final PacketHeader roundStart = new PacketHeader();

  double getBytesPerMicro() {
    return bytesPerMicro;
  }

  long getRoundTripMicros() {
    return roundTripMicros;
  }

  /** See {@link LinkState#bytesPerMicro}. */
  double getCapacity(long nowMicros) {
    return isCapacityKnown(nowMicros) ? capacity : Double.POSITIVE_INFINITY;
  }

  long getQueueMicros() {
    return queueMicros;
  }

  /** Returns the queueing delay of the last round trip, which bounds that of each direction. */
  long getRoundTripQueueMicros() {
    return roundTripQueueMicros;
  }

  /** Congestion returns at once if the traffic exceeds a capacity that was measured recently. */
  void recordUnsentBytes(long nowMicros, long byteCount) {
    if (nowMicros < memoryExpiryMicros && byteCount > bytesPerMicro * MAX_UNSENT_MICROS) {
      isCongested = true;
      congestionExpiryMicros = Math.max(congestionExpiryMicros, nowMicros + DRAIN_TIMEOUT_MICROS);
    }
  }

  void clearCongestion() {
    memoryExpiryMicros = Long.MIN_VALUE;
    isCongested = false;
    congestionExpiryMicros = Long.MIN_VALUE;
    deficitMicros = 0;
    bytesPerMicro = Math.max(bytesPerMicro, MIN_UNCONGESTED_BYTES_PER_MICRO);
  }

  boolean isCongested() {
    return isCongested;
  }

  /** Records a header that echoes a later packet than all before it. */
  void recordFeedback(long nowMicros, PacketHeader header) {
    int outboundMicros = header.echoedArrivalMicros - header.echoedSentMicros;
    int sampleMicros = Math.max(0, outboundMicros + ((int) nowMicros - header.sentMicros));
    if (!hasFeedback) {
      hasFeedback = true;
      clockOffsetMicros = outboundMicros;
      roundTripMicros = sampleMicros;
      startRound(header);
    }
    roundTripMicros += (sampleMicros - roundTripMicros) / 8;
    int delayMicros = outboundMicros - clockOffsetMicros;
    delays.addSample(nowMicros, delayMicros, MAX_QUEUE_MICROS);
    roundTrips.addSample(nowMicros, sampleMicros, MAX_QUEUE_MICROS);
    roundTripQueueMicros = roundTrips.getQueueMicros(sampleMicros);
    // A round lasts from its first feedback, so it outlasts the echoes that waited in a pause.
    roundEndMicros = Math.min(roundEndMicros, nowMicros + MIN_ROUND_MICROS);
    if (nowMicros >= roundEndMicros
        && header.echoedPacketNumber - roundStart.echoedPacketNumber >= MIN_ROUND_PACKET_COUNT) {
      finishRound(nowMicros, header);
      startRound(header);
    }
  }

  private void startRound(PacketHeader header) {
    roundEndMicros = Long.MAX_VALUE;
    roundStart.echoedPacketNumber = header.echoedPacketNumber;
    roundStart.echoedSentMicros = header.echoedSentMicros;
    roundStart.echoedArrivalMicros = header.echoedArrivalMicros;
    roundStart.receivedPacketCount = header.receivedPacketCount;
    roundStart.receivedBytes = header.receivedBytes;
  }

  private void finishRound(long nowMicros, PacketHeader end) {
    double sendMicros = Math.max(1, end.echoedSentMicros - roundStart.echoedSentMicros);
    double arrivalMicros = Math.max(1, end.echoedArrivalMicros - roundStart.echoedArrivalMicros);
    double deliveredShare =
        ((end.receivedPacketCount - roundStart.receivedPacketCount) / arrivalMicros)
            / ((end.echoedPacketNumber - roundStart.echoedPacketNumber) / sendMicros);
    queueMicros = delays.finishInterval(roundTrips.finishInterval(Long.MAX_VALUE));
    boolean hasQueue = queueMicros > MAX_QUEUE_MICROS;
    double shortfall =
        (hasQueue ? MIN_DELIVERED_SHARE_WITH_QUEUE : MIN_DELIVERED_SHARE) - deliveredShare;
    deficitMicros =
        Math.clamp(
            deficitMicros + Math.min(shortfall * arrivalMicros, MAX_ROUND_DEFICIT_MICROS),
            0,
            MAX_DEFICIT_MICROS);
    boolean isOverloaded =
        deficitMicros == MAX_DEFICIT_MICROS || (end.hasQueue && queueMicros > 2 * MAX_QUEUE_MICROS);
    if (isOverloaded || (isCongested && (hasQueue || shortfall > 0))) {
      congestionExpiryMicros = nowMicros + CONGESTION_TIMEOUT_MICROS;
      memoryExpiryMicros = nowMicros + MEMORY_MICROS;
    }
    clearRoundCount = hasQueue || shortfall > 0 ? 0 : clearRoundCount + 1;
    isCongested = nowMicros < congestionExpiryMicros;
    if (isOverloaded && hasQueue) {
      // The bottleneck was busy throughout, so higher rates are outdated.
      Arrays.fill(deliveryRates, 0);
    }
    cycleIndex = (cycleIndex + 1) % CYCLE_ROUND_COUNT;
    double deliveryRate =
        (end.receivedBytes - roundStart.receivedBytes) / Math.max(sendMicros, arrivalMicros);
    boolean isUnderused =
        isCapacityKnown(nowMicros)
            && !hasQueue
            && shortfall <= 0
            && deliveryRate < MIN_USED_SHARE * capacity;
    deliveryRates[cycleIndex] = isUnderused ? capacity : deliveryRate;
    capacity = MIN_BYTES_PER_MICRO;
    for (double rate : deliveryRates) {
      capacity = Math.max(capacity, rate);
    }
    if (isCongested) {
      bytesPerMicro = selectGain() * capacity + FAIRNESS_BYTES_PER_MICRO;
    } else {
      bytesPerMicro =
          isCapacityKnown(nowMicros)
              ? RECOVERY_GAIN * capacity
              : Math.max(UNCONGESTED_GAIN * capacity, MIN_UNCONGESTED_BYTES_PER_MICRO);
    }
  }

  private boolean isCapacityKnown(long nowMicros) {
    return isCongested || nowMicros < memoryExpiryMicros;
  }

  private double selectGain() {
    if (cycleIndex == 0 || clearRoundCount > 2 * CYCLE_ROUND_COUNT) {
      return PROBE_GAIN;
    }
    return queueMicros > MAX_QUEUE_MICROS
        ? Math.max(1 - (MAX_QUEUE_MICROS + queueMicros) / DRAIN_MICROS, MIN_DRAIN_GAIN)
        : CRUISE_GAIN;
  }
}
