package com.nightjar.skyway.link;

/**
 * Chooses how many repair packets accompany a batch of source packets, and how many symbols they
 * cover. There are none while no link of the group loses packets, and few while only others do.
 */
final class RepairPolicy {
  /** An older symbol is retransmitted about as soon as it would be repaired. */
  static final long MAX_SYMBOL_AGE_MICROS = 80_000;

  /** A batch is recovered at once unless its losses exceed their mean by this many deviations. */
  private static final double DEVIATION_COUNT = 2.5;

  /** A run of lost packets of the mean length is repaired in this time. */
  private static final double RUN_REPAIR_MICROS = 8_000;

  /** Bounds the cost of long runs to about 10 Mbit/s. */
  private static final double MAX_RUN_REPAIRS_PER_MICRO = 850e-6;

  /** While only other links lose packets, a first loss waits this long instead of a round trip. */
  private static final long PRECAUTION_INTERVAL_MICROS = 20_000;

  private static final int MAX_REPAIRS_PER_SOURCE = 3;
  private static final int WINDOW_RUN_COUNT = 10;

  private final LinkGroup group;
  private double runsPerPacket;
  private int reportedRunLength;
  private long batchMicros;
  private double runCredit;
  private long precautionMicros;
  private int uncoveredCount;
  private int windowSize;

  RepairPolicy(LinkGroup group, long nowMicros) {
    this.group = group;
    this.batchMicros = nowMicros;
    this.precautionMicros = nowMicros;
  }

  void recordFeedback(long nowMicros, PacketHeader header) {
    runsPerPacket = header.lossRunsPerMille / 1_000.0;
    reportedRunLength = header.lossRunLength;
    if (reportedRunLength > 0) {
      group.recordLoss(nowMicros);
    }
  }

  /** Returns the number of repair packets for a batch of {@code sourceCount} packets. */
  int allocateRepairs(long nowMicros, int sourceCount) {
    long elapsedMicros = nowMicros - batchMicros;
    batchMicros = nowMicros;
    if (reportedRunLength == 0) {
      return allocatePrecaution(nowMicros, sourceCount);
    }
    windowSize = 2 * sourceCount + WINDOW_RUN_COUNT * reportedRunLength;
    double meanLossCount = (sourceCount + 1) * runsPerPacket;
    int batchCount = (int) Math.ceil(meanLossCount + DEVIATION_COUNT * Math.sqrt(meanLossCount));
    runCredit +=
        elapsedMicros
            * Math.min((reportedRunLength - 1) / RUN_REPAIR_MICROS, MAX_RUN_REPAIRS_PER_MICRO);
    int runCount = (int) runCredit;
    runCredit -= runCount;
    return Math.clamp(Math.max(batchCount, runCount), 1, MAX_REPAIRS_PER_SOURCE * sourceCount);
  }

  /** Returns how many symbols the repair packets of the last allocation cover. */
  int getWindowSize() {
    return Math.min(windowSize, LinearCombination.MAX_WINDOW_SIZE);
  }

  private int allocatePrecaution(long nowMicros, int sourceCount) {
    uncoveredCount = Math.min(uncoveredCount + sourceCount, LinearCombination.MAX_WINDOW_SIZE);
    if (!group.hasRecentLoss(nowMicros) || nowMicros < precautionMicros) {
      return 0;
    }
    precautionMicros = nowMicros + PRECAUTION_INTERVAL_MICROS;
    windowSize = uncoveredCount;
    uncoveredCount = 0;
    return 1;
  }
}
