package com.nightjar.skyway.server.transport;

import java.util.concurrent.TimeUnit;

/**
 * Suspends a node's redundant frames while they may congest a link. A link without bandwidth for
 * the copies loses packets because of them, which would keep them on for ever.
 *
 * <p>Copies hide random losses, so a link counts as congested if it loses packets and its peer is
 * late despite the copies. Links share bottlenecks, so all of them stop.
 */
final class RedundancyBackoff {
  /** Every {@link LossDetector} forgets the congestion's losses within this time. */
  static final long MIN_SUSPENSION_NANOS = LossDetector.MEMORY_NANOS + TimeUnit.SECONDS.toNanos(10);

  static final long MAX_SUSPENSION_NANOS = TimeUnit.MINUTES.toNanos(30);

  private static final int RECENT_LOSS_SAMPLE_COUNT = 40;

  /** A late sample adds this and a timely one subtracts 1, so a third of late samples add up. */
  private static final int LATE_SAMPLE_SCORE = 2;

  private static final int CONGESTION_SCORE = 30;

  private final int[] remainingLossSampleCounts;
  private final int[] scores;
  private long suspensionNanos;
  private long suspensionStartNanos;

  RedundancyBackoff(int nodeCount) {
    remainingLossSampleCounts = new int[nodeCount];
    scores = new int[nodeCount];
  }

  void recordLoss(int peerNode) {
    remainingLossSampleCounts[peerNode] = RECENT_LOSS_SAMPLE_COUNT;
  }

  /** Is called for a link in use once in each {@link LossDetector#SAMPLE_INTERVAL_NANOS}. */
  void addSample(int peerNode, boolean isLateDespiteCopies, long nowNanos) {
    boolean isCongested = isLateDespiteCopies && remainingLossSampleCounts[peerNode] > 0;
    remainingLossSampleCounts[peerNode] = Math.max(0, remainingLossSampleCounts[peerNode] - 1);
    scores[peerNode] =
        Math.clamp(scores[peerNode] + (isCongested ? LATE_SAMPLE_SCORE : -1L), 0, CONGESTION_SCORE);
    if (scores[peerNode] == CONGESTION_SCORE && !isSuspended(nowNanos)) {
      boolean isRepeated = nowNanos - suspensionStartNanos < suspensionNanos + MAX_SUSPENSION_NANOS;
      suspensionNanos =
          Math.clamp(
              isRepeated ? 2 * suspensionNanos : 0, MIN_SUSPENSION_NANOS, MAX_SUSPENSION_NANOS);
      suspensionStartNanos = nowNanos;
    }
  }

  boolean isSuspended(long nowNanos) {
    return suspensionNanos > 0 && nowNanos - suspensionStartNanos < suspensionNanos;
  }
}
