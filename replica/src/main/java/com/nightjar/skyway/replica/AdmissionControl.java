package com.nightjar.skyway.replica;

import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * Limits the plans that wait at this node. The limit is large until queueing delay persists, and
 * then follows that delay. Each operator and each zone may take only a multiple of the room that is
 * left, so those that cause a backlog are refused first. See journal/overload-control.md.
 */
final class AdmissionControl {
  static final int MAX_LIMIT = 50_000;

  private static final int MIN_LIMIT = 32;

  /** While limiting, the limit falls in each interval whose shortest delay exceeds this. */
  private static final long TARGET_DELAY_MICROS = 40_000;

  /**
   * Limiting starts after this many intervals above the target, once the delay has reached
   * START_DELAY_MICROS and still rises. The backlog of a takeover or a rejoin drains before that.
   */
  private static final int START_INTERVAL_COUNT = 20;

  private static final long START_DELAY_MICROS = 400_000;

  /**
   * A cut leaves room for the plans decided in this many intervals. The delay reacts late to a cut,
   * so the limit would otherwise fall far below capacity while a long backlog drains.
   */
  private static final int MIN_INTERVAL_COUNT = 2;

  /** Limiting ends after this many intervals without a refusal or a delay above the target. */
  private static final int END_INTERVAL_COUNT = 10;

  /** One operator or zone alone can fill SHARE_FACTOR / (SHARE_FACTOR + 1) of the limit. */
  private static final int SHARE_FACTOR = 2;

  private final Map<String, Integer> countByOperator = new HashMap<>();
  private final Map<Integer, Integer> countByZone = new HashMap<>();
  private int limit = MAX_LIMIT;
  private int waitingCount;
  private int releasedCount;
  private long minQueueDelayMicros = Long.MAX_VALUE;
  private long previousDelayMicros;
  private int congestedIntervalCount;
  private int idleIntervalCount;

  /** Records how long a batch of events waited for the executor. */
  void recordQueueDelay(long delayMicros) {
    minQueueDelayMicros = Math.min(minQueueDelayMicros, delayMicros);
  }

  /**
   * Adjusts the limit. Called for each report of the sequencer, whose period is the interval.
   *
   * @param replicationDelayMicros the sequencer's queueing delay
   * @param groupBacklog the undecided attempts of all streams. Every node starts from this limit,
   *     so that the nodes with the most traffic reach it first
   */
  void updateLimit(long replicationDelayMicros, LongSupplier groupBacklog) {
    long delayMicros =
        Math.max(
            replicationDelayMicros,
            minQueueDelayMicros == Long.MAX_VALUE ? 0 : minQueueDelayMicros);
    boolean isCongested = delayMicros > TARGET_DELAY_MICROS;
    congestedIntervalCount = isCongested ? congestedIntervalCount + 1 : 0;
    idleIntervalCount = isCongested ? 0 : idleIntervalCount + 1;
    if (limit == MAX_LIMIT) {
      if (congestedIntervalCount >= START_INTERVAL_COUNT
          && delayMicros >= Math.max(START_DELAY_MICROS, previousDelayMicros)) {
        limit =
            Math.clamp(Math.max(waitingCount, groupBacklog.getAsLong()), MIN_LIMIT, MAX_LIMIT - 1);
      }
    } else if (idleIntervalCount >= END_INTERVAL_COUNT) {
      limit = MAX_LIMIT;
    } else if (!isCongested) {
      limit = Math.min(MAX_LIMIT, limit + limit / 16 + 1);
    } else if (delayMicros > previousDelayMicros * 0.9) {
      // A delay that is already falling needs no further cut.
      int minLimit = Math.min(limit, Math.max(MIN_LIMIT, MIN_INTERVAL_COUNT * releasedCount));
      limit = Math.max(minLimit, limit - limit / 5);
    }
    previousDelayMicros = delayMicros;
    releasedCount = 0;
    minQueueDelayMicros = Long.MAX_VALUE;
  }

  /** Counts a plan as waiting, unless it must be refused. */
  boolean tryAdmitPlan(String operator, int zone) {
    long share = SHARE_FACTOR * (long) (limit - waitingCount);
    if (countByOperator.getOrDefault(operator, 0) >= share
        || countByZone.getOrDefault(zone, 0) >= share) {
      idleIntervalCount = 0;
      return false;
    }
    waitingCount++;
    countByOperator.merge(operator, 1, Integer::sum);
    countByZone.merge(zone, 1, Integer::sum);
    return true;
  }

  void releasePlan(String operator, int zone) {
    waitingCount--;
    releasedCount++;
    countByOperator.computeIfPresent(operator, (_, count) -> count == 1 ? null : count - 1);
    countByZone.computeIfPresent(zone, (_, count) -> count == 1 ? null : count - 1);
  }
}
