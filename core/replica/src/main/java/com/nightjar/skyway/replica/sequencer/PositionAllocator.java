package com.nightjar.skyway.replica.sequencer;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replication.RecoveryStatus;
import java.util.TreeSet;

/** Issues this node's positions, each once. A stamp in the future does not advance later stamps. */
final class PositionAllocator {
  /**
   * Future stamps often start from the same bound, such as a horizon. Each incarnation uses its own
   * residue of this many microseconds, so that a restart does not repeat a part's position.
   */
  private static final int FUTURE_STRIDE_MICROS = RecoveryStatus.INCARNATION_RESIDUE_COUNT;

  private final int nodeIndex;
  private final TreeSet<Long> futureMicros = new TreeSet<>();
  private long lastPresentMicros;
  private long lastFutureBoundMicros;
  private long lastFutureMicros;

  PositionAllocator(int nodeIndex) {
    this.nodeIndex = nodeIndex;
  }

  /** Returns an unused position above {@code after}, and not before {@code nowMicros}. */
  long allocatePosition(long after, long nowMicros, long incarnation) {
    long presentMicros = Math.max(nowMicros, lastPresentMicros + 1);
    long boundMicros = Positions.getMicros(after) + 1;
    while (!futureMicros.isEmpty() && futureMicros.first() <= presentMicros) {
      presentMicros += futureMicros.removeFirst() == presentMicros ? 1 : 0;
    }
    if (boundMicros <= presentMicros) {
      lastPresentMicros = presentMicros;
      return Positions.createPosition(presentMicros, nodeIndex);
    }
    // Every smaller future stamp has just been forgotten, so it must never be issued again.
    lastPresentMicros = presentMicros;
    long micros = boundMicros == lastFutureBoundMicros ? lastFutureMicros : boundMicros;
    micros += Math.floorMod(incarnation - micros, FUTURE_STRIDE_MICROS);
    while (!futureMicros.add(micros)) {
      micros += FUTURE_STRIDE_MICROS;
    }
    lastFutureBoundMicros = boundMicros;
    lastFutureMicros = micros;
    return Positions.createPosition(micros, nodeIndex);
  }
}
