package com.nightjar.skyway.server.admission;

/**
 * Predicts the cost that one operator's requests turn out to have after their start. Without that
 * advance charge, all requests of a queue would start before the first had been charged.
 */
final class CostPredictor {

  /** One plan of a higher cost says no more about the next ones. */
  private static final double MAX_COST = 500;

  private static final double DECAY_FACTOR = 1 - Usage.INTERVAL_SECONDS / 2;

  private double recentCost;
  private double recentRequestCount;
  private double prepaidCost;

  /** Returns the advance charge of a request that starts. */
  double startRequest() {
    double cost = recentCost / ++recentRequestCount;
    prepaidCost += cost;
    return cost;
  }

  /** Returns the part of a started request's further {@code cost} that was not paid in advance. */
  double settleCost(double cost) {
    if (cost <= RequestCost.MAX_USUAL_COST) {
      return cost;
    }
    recentCost += Math.min(cost, MAX_COST);
    double paidCost = Math.min(prepaidCost, Math.min(cost, MAX_COST));
    prepaidCost -= paidCost;
    return cost - paidCost;
  }

  /** Forgets the past with a time constant of 2 s. */
  void passIntervals(long intervalCount) {
    double factor = Math.pow(DECAY_FACTOR, (double) intervalCount);
    recentCost *= factor;
    recentRequestCount *= factor;
    prepaidCost *= factor;
  }
}
