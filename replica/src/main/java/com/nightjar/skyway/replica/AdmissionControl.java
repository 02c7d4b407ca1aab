package com.nightjar.skyway.replica;

import java.util.HashMap;
import java.util.Map;

/** Refuses new plans under overload, first those of the operators and zones that cause it. */
final class AdmissionControl {
  private static final int MAX_WAITING_COUNT = 50_000;

  /** The executor is overloaded while events wait this long for it. */
  private static final long MAX_QUEUE_DELAY_MICROS = 300_000;

  /** Under overload, each operator and each zone may still have this many plans waiting. */
  private static final int GUARANTEED_COUNT = 8;

  private final Map<String, Integer> countByOperator = new HashMap<>();
  private final Map<Integer, Integer> countByZone = new HashMap<>();
  private int waitingCount;
  private long queueDelayMicros;

  void recordQueueDelay(long delayMicros) {
    queueDelayMicros = delayMicros;
  }

  /** Counts a plan as waiting, unless it must be refused. */
  boolean tryAdmitPlan(String operator, int zone) {
    if (waitingCount >= MAX_WAITING_COUNT
        || (queueDelayMicros > MAX_QUEUE_DELAY_MICROS
            && (countByOperator.getOrDefault(operator, 0) >= GUARANTEED_COUNT
                || countByZone.getOrDefault(zone, 0) >= GUARANTEED_COUNT))) {
      return false;
    }
    waitingCount++;
    countByOperator.merge(operator, 1, Integer::sum);
    countByZone.merge(zone, 1, Integer::sum);
    return true;
  }

  void releasePlan(String operator, int zone) {
    waitingCount--;
    countByOperator.computeIfPresent(operator, (_, count) -> count == 1 ? null : count - 1);
    countByZone.computeIfPresent(zone, (_, count) -> count == 1 ? null : count - 1);
  }
}
