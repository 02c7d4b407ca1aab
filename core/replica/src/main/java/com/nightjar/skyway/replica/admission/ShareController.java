package com.nightjar.skyway.replica.admission;

import com.nightjar.skyway.model.Steering;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntUnaryOperator;
import java.util.function.ToDoubleFunction;

/**
 * Moves shares of a node's requests to some candidates, until the node's delay exceeds theirs by
 * only a target. So an overload does not move. Shares rise fast and fall slowly. See
 * journal/load-spreading.md.
 */
final class ShareController {
  /** The delay of a node that is silent or unhealthy. */
  static final int UNKNOWN_DELAY = Integer.MAX_VALUE;

  // In percent for each update and each doubling of the delay.
  private static final double INCREASE_GAIN = 4;
  private static final double DECREASE_GAIN = 1.5;

  /**
   * A share is stable where the node's delay exceeds the candidate's by the target, plus this share
   * of the candidate's own excess. So equally starved nodes move nothing, although their delays
   * vary.
   */
  private static final double CANDIDATE_EXCESS_WEIGHT = 0.5;

  private static final double MIN_PERCENT = 0.01;

  /** The most doublings that count. */
  private static final double MAX_ERROR = 4;

  private static final double MIN_KEPT_SCALE = 0.3;
  private static final double MIN_RESERVE_SCALE = 0.1;

  /** Each further candidate costs packets, so one is added only beyond this share of the others. */
  private static final double PREFERRED_PERCENT = 30;

  // A second increase after this many updates without one shows a recurring delay.
  private static final int MIN_RECURRENCE_UPDATE_COUNT = 10;
  private static final int MAX_RECURRENCE_UPDATE_COUNT = 150;

  /** While a delay recurs, as with checkpoints, shares fall more slowly and last until the next. */
  private static final double RECURRENCE_DECREASE_FACTOR = 0.2;

  private final int targetMicros;
  private final int maxNodeCount;
  private final int maxPercent;
  private final Map<Integer, Double> percentByNode = new TreeMap<>();
  private long updateIndex;
  private long increaseUpdateIndex = -MAX_RECURRENCE_UPDATE_COUNT;
  private long recurrenceEndIndex;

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
    updateIndex++;
    double totalPercent = sumPercent();
    percentByNode.keySet().removeIf(node -> getDelayMicros.applyAsInt(node) == UNKNOWN_DELAY);
    percentByNode.replaceAll((node, percent) -> {
      double stepPercent =
          computeStepPercent(delayMicros, getDelayMicros.applyAsInt(node), totalPercent);
      return percent + Math.min(0, stepPercent) * percent / totalPercent;
    });
    percentByNode.values().removeIf(percent -> percent < MIN_PERCENT);
    ToDoubleFunction<Integer> getStepPercent =
        node ->
            Math.min(
                maxPercent - sumPercent(),
                computeStepPercent(delayMicros, getDelayMicros.applyAsInt(node), totalPercent));
    candidates.stream()
        .filter(node -> percentByNode.size() < maxNodeCount || percentByNode.containsKey(node))
        .filter(node -> getStepPercent.applyAsDouble(node) > 0)
        .min(Comparator.comparingDouble(node -> rankNode(node, getDelayMicros.applyAsInt(node))))
        .ifPresent(node -> increaseShare(node, getStepPercent.applyAsDouble(node)));
  }

  private void increaseShare(int node, double percent) {
    percentByNode.merge(node, percent, Double::sum);
    long gapCount = updateIndex - increaseUpdateIndex;
    if (gapCount > MIN_RECURRENCE_UPDATE_COUNT && gapCount < MAX_RECURRENCE_UPDATE_COUNT) {
      recurrenceEndIndex = updateIndex + MAX_RECURRENCE_UPDATE_COUNT;
    }
    increaseUpdateIndex = updateIndex;
  }

  /** Returns the change of the share of a candidate with {@code nodeDelayMicros}. */
  private double computeStepPercent(int delayMicros, int nodeDelayMicros, double totalPercent) {
    double marginMicros =
        targetMicros + CANDIDATE_EXCESS_WEIGHT * Math.max(0, nodeDelayMicros - targetMicros);
    double ratio = delayMicros / (nodeDelayMicros + marginMicros);
    double error = Math.clamp(Math.log(ratio) / Math.log(2), -MAX_ERROR, MAX_ERROR);
    // The node's load follows the share that it keeps, so steps are relative to that.
    double scale = Math.max(MIN_KEPT_SCALE, 1 - totalPercent / 100);
    // The effect of a step shows only after half a second, so a busy candidate gets small ones.
    double reserve = Math.max(MIN_RESERVE_SCALE, 1 - (double) nodeDelayMicros / targetMicros);
    double decreaseGain =
        updateIndex < recurrenceEndIndex && nodeDelayMicros < targetMicros
            ? DECREASE_GAIN * RECURRENCE_DECREASE_FACTOR
            : DECREASE_GAIN;
    // Far above the target, an overshoot costs less than the delay does.
    return error > 0
        ? error * INCREASE_GAIN * reserve * Math.max(scale, reserve * error / 3)
        : error * decreaseGain * Math.max(MIN_KEPT_SCALE, reserve) * scale;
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
