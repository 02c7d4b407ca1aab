package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.Steering;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;

/**
 * Moves shares of a node's requests to some candidates, until the node's delay is at a target.
 * Shares rise fast and fall slowly, and a candidate keeps its share only while it is less delayed
 * than the node, so an overload does not move. See journal/load-spreading.md.
 */
final class ShareController {
  /** The delay of a node that is silent or unhealthy. */
  static final int UNKNOWN_DELAY = Integer.MAX_VALUE;

  // In percent for each update and each doubling of the delay.
  private static final double INCREASE_GAIN = 4;
  private static final double DECREASE_GAIN = 1.5;

  /** The same for a candidate that is nearly as delayed as the node, or more. */
  private static final double RELIEF_GAIN = 0.5;

  /** The most doublings that count. */
  private static final double MAX_ERROR = 4;

  private static final double MIN_KEPT_SCALE = 0.3;
  private static final double MIN_RESERVE_SCALE = 0.05;

  /** Each further candidate costs packets, so one is added only beyond this share of the others. */
  private static final double PREFERRED_PERCENT = 30;

  private final int targetMicros;
  private final int maxNodeCount;
  private final int maxPercent;
  private final Map<Integer, Double> percentByNode = new TreeMap<>();

  ShareController(int targetMicros, int maxNodeCount, int maxPercent) {
    this.targetMicros = targetMicros;
    this.maxNodeCount = maxNodeCount;
    this.maxPercent = maxPercent;
  }

  /** Returns whether a node with this delay soon needs the delays of its candidates. */
  boolean needsCandidates(int delayMicros) {
    return delayMicros > targetMicros * 3 / 4;
  }

  List<Integer> listNodes() {
    return List.copyOf(percentByNode.keySet());
  }

  /** Of equally suitable {@code candidates}, the first gets the increase. */
  void updateShares(int delayMicros, List<Integer> candidates, IntUnaryOperator getDelayMicros) {
    double error = computeError(delayMicros, targetMicros);
    double totalPercent = sumPercent();
    // The node's load follows the share that it keeps, so steps are relative to that.
    double scale = Math.max(MIN_KEPT_SCALE, 1 - totalPercent / 100);
    percentByNode.replaceAll((node, percent) -> {
      int nodeDelayMicros = getDelayMicros.applyAsInt(node);
      if (nodeDelayMicros == UNKNOWN_DELAY) {
        return 0.0;
      }
      double nodeError = computeError(nodeDelayMicros, Math.max(delayMicros * 3 / 4, targetMicros));
      return percent
          + Math.min(0, error) * DECREASE_GAIN * scale * percent / totalPercent
          - Math.max(0, nodeError) * RELIEF_GAIN;
    });
    percentByNode.values().removeIf(percent -> percent <= 0);
    if (error > 0) {

      candidates.stream()
          .filter(node -> getDelayMicros.applyAsInt(node) < delayMicros / 2)
          .filter(node -> percentByNode.size() < maxNodeCount || percentByNode.containsKey(node))
          .min(Comparator.comparingDouble(node -> rankNode(node, getDelayMicros.applyAsInt(node))))
          .ifPresent(node -> increaseShare(node, getDelayMicros.applyAsInt(node), error, scale));
    }
  }

  /** The effect of a step shows only after half a second, so a busy candidate gets small ones. */
  private void increaseShare(int node, int nodeDelayMicros, double error, double scale) {
    double reserve = Math.max(MIN_RESERVE_SCALE, 1 - (double) nodeDelayMicros / targetMicros);
    // Far above the target, an overshoot costs less than the delay does.
    double stepPercent = error * INCREASE_GAIN * reserve * Math.max(scale, reserve * error / 3);
    double percent = Math.min(stepPercent, maxPercent - sumPercent());
    if (percent > 0) {
      percentByNode.merge(node, percent, Double::sum);
    }
  }

  /** Returns the number of doublings from {@code referenceMicros} to {@code delayMicros}. */
  private static double computeError(int delayMicros, int referenceMicros) {
    return Math.clamp(
        Math.log((double) delayMicros / referenceMicros) / Math.log(2), -MAX_ERROR, MAX_ERROR);
  }

  /** Returns the shares, multiplied by {@code factor}. */
  List<Steering.Share> listShares(double factor) {
    List<Steering.Share> shares = new ArrayList<>();
    double sum = 0;
    for (Map.Entry<Integer, Double> entry : percentByNode.entrySet()) {
      // Rounding the running sum keeps the total.
      long start = Math.round(sum);
      sum += entry.getValue() * factor;
      if (Math.round(sum) > start) {
        shares.add(new Steering.Share(entry.getKey(), (int) (Math.round(sum) - start)));
      }
    }
    return shares;
  }

  double sumPercent() {
    return percentByNode.values().stream().mapToDouble(Double::doubleValue).sum();
  }

  /** Delays count in quarters of the target, so that noise does not override the order. */
  private double rankNode(int node, int delayMicros) {
    int quarterCount = delayMicros / (targetMicros / 4);
    return quarterCount
        + 2 * percentByNode.getOrDefault(node, PREFERRED_PERCENT) / PREFERRED_PERCENT;
  }
}
