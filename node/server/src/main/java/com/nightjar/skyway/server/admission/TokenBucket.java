package com.nightjar.skyway.server.admission;

/** A rate limit whose balance may be negative, so that a cost can be charged once it is known. */
final class TokenBucket {
  private final double burstSeconds;
  private double balance = Double.MAX_VALUE;
  private long refillMicros;
  private long lastPositiveMicros;

  TokenBucket(double burstSeconds) {
    this.burstSeconds = burstSeconds;
  }

  /** Refills at {@code ratePerSecond}, and returns whether the balance is positive. */
  boolean hasTokens(double ratePerSecond, long nowMicros) {
    balance =
        Math.min(
            ratePerSecond * burstSeconds,
            balance + ratePerSecond * (nowMicros - refillMicros) / 1e6);
    refillMicros = nowMicros;
    if (balance > 0) {
      lastPositiveMicros = nowMicros;
    }
    return balance > 0;
  }

  void removeTokens(double cost) {
    balance -= cost;
  }

  void limitDebt(double maxDebt) {
    balance = Math.max(balance, -maxDebt);
  }

  /** Cancels a debt that began before {@code cutoffMicros}. */
  void cancelDebt(long cutoffMicros) {
    if (lastPositiveMicros < cutoffMicros) {
      limitDebt(0);
    }
  }
}
