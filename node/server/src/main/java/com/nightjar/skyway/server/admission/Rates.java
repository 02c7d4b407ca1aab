package com.nightjar.skyway.server.admission;

/**
 * The cost that may start in each second at one node: in total, for any one operator, and for the
 * submissions, by their {@linkplain LinkRateController#estimateCost size}.
 */
record Rates(double nodeRate, double operatorRate, double linkRate) {
  /** A rate that no node can reach. */
  static final double UNLIMITED = 1e9;
}
