package com.nightjar.skyway.server.admission;

import org.jspecify.annotations.Nullable;

/** The token buckets of one operator. */
final class OperatorLimits {
  /** The longest time for which one plan delays later requests on a node without congestion. */
  static final double MAX_DEBT_SECONDS = 0.25;

  /**
   * The {@linkplain RequestCost#getExcess excess cost} that one operator may start in a second. A
   * plan is not preempted, so large ones delay others long before the threads are saturated, and
   * this rate does not grow with idle time. See journal/isolation-benchmark.md.
   */
  private static final double EXCESS_RATE = 2_000;

  /** Urgent requests up to this cost a second need not wait for their operator's other buckets. */
  private static final double URGENT_RATE = 200;

  private static final double MAX_URGENT_DEBT_SECONDS = 2;

  /** Urgent requests start despite that debt, and must not lock their operator out for minutes. */
  private static final double MAX_EXCESS_DEBT_SECONDS = 4;

  private final TokenBucket urgentBucket = new TokenBucket(/* burstSeconds= */ 0.1);
  private final TokenBucket bucket = new TokenBucket(/* burstSeconds= */ 0.05);
  private final TokenBucket excessBucket = new TokenBucket(/* burstSeconds= */ 0.25);
  private final TokenBucket quotaBucket = new TokenBucket(/* burstSeconds= */ 1);
  private @Nullable Long quotaRate;

  void setQuotaRate(@Nullable Long rate) {
    quotaRate = rate;
  }

  boolean hasTokens(double operatorRate, long nowMicros) {
    return bucket.hasTokens(operatorRate, nowMicros);
  }

  /** Checks the rates that do not follow the load. */
  boolean hasFixedRateTokens(long nowMicros) {
    return excessBucket.hasTokens(EXCESS_RATE, nowMicros) && hasQuotaTokens(nowMicros);
  }

  boolean hasUrgentTokens(long nowMicros) {
    return urgentBucket.hasTokens(URGENT_RATE, nowMicros) && hasQuotaTokens(nowMicros);
  }

  void chargeUrgentCost(double cost) {
    urgentBucket.removeTokens(cost);
    urgentBucket.limitDebt(URGENT_RATE * MAX_URGENT_DEBT_SECONDS);
  }

  private boolean hasQuotaTokens(long nowMicros) {
    return quotaRate == null || quotaBucket.hasTokens(quotaRate, nowMicros);
  }

  void chargeCost(double cost, double operatorRate) {
    bucket.removeTokens(cost);
    bucket.limitDebt(operatorRate * MAX_DEBT_SECONDS);

    if (quotaRate != null) {
      quotaBucket.removeTokens(cost);
      // A quota below 4 requests a second still charges a usual plan in full.
      quotaBucket.limitDebt(Math.max(1, quotaRate * MAX_DEBT_SECONDS));
    }
  }

  void chargeExcess(double excess) {
    if (excess > 0) {
      excessBucket.removeTokens(Math.min(excess, EXCESS_RATE * MAX_DEBT_SECONDS));
      excessBucket.limitDebt(EXCESS_RATE * MAX_EXCESS_DEBT_SECONDS);
    }
  }

  /** Assumes the highest excess that a body of {@code byteCount} can have. */
  void startParsing(int byteCount) {
    excessBucket.removeTokens(RequestCost.estimateUnparsedExcess(byteCount));
  }

  void finishParsing(int byteCount) {
    excessBucket.removeTokens(-RequestCost.estimateUnparsedExcess(byteCount));
  }
}
