package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanPriority;
import com.nightjar.skyway.replica.IntervalTimer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The plans of one partition that wait for the credits of one shard. The plans of one operator and
 * priority are a <em>flow</em>, and the flows are served by self-clocked fair queueing.
 */
final class CreditQueue {
  /** As in admission control, an urgent flow has this multiple of another's share. */
  private static final int URGENT_WEIGHT = 16;

  /** The time constant of the mean of a flow's arrival rate. */
  private static final double SMOOTHING_MICROS = 500_000;

  /** The flows that are within their share need at most this part of the rate together. */
  private static final double GUARANTEED_FRACTION = 0.5;

  /** In credits a second. An empty flow with a lower arrival rate is removed. */
  private static final double MIN_ARRIVAL_RATE = 0.1;

  private static final long SHARE_INTERVAL_MICROS = 50_000;

  @SuppressWarnings("ArrayRecordComponent") // Nobody modifies or compares the array.
  record WaitingPlan(PendingPlan plan, int[] shards) {}

  private record FlowKey(long operatorHash, PlanPriority priority) {}

  private static final class Flow {
    final PlanPriority priority;
    final ArrayDeque<WaitingPlan> plans = new ArrayDeque<>(0);

    /** The virtual time at which the first plan is due. */
    double finishTime;

    /** In credits a second, at {@link #updateMicros}. It includes the refused plans. */
    double arrivalRate;

    long updateMicros;

    Flow(PlanPriority priority) {
      this.priority = priority;
    }

    double getArrivalRate(long nowMicros) {
      return arrivalRate == 0
          ? 0
          : arrivalRate * Math.exp((updateMicros - nowMicros) / SMOOTHING_MICROS);
    }
  }

  private static final Comparator<Flow> SERVICE_ORDER =
      Comparator.comparingDouble(flow -> flow.finishTime);

  private final Map<FlowKey, Flow> flowsByKey = new LinkedHashMap<>();

  // The flows that have plans, by whether those may use the reserve.
  private final PriorityQueue<Flow> reserveFlows = new PriorityQueue<>(1, SERVICE_ORDER);
  private final PriorityQueue<Flow> ordinaryFlows = new PriorityQueue<>(1, SERVICE_ORDER);

  private final IntervalTimer shareTimer = new IntervalTimer(SHARE_INTERVAL_MICROS);
  private double virtualTime;
  private int ordinaryCount;

  /** The highest arrival rate of a flow that is within its share. */
  private double maxGuaranteedRate;

  /** Counts a new plan toward the arrival rate of its flow, whether or not it will wait. */
  void recordArrival(PendingPlan plan, long nowMicros) {
    Flow flow = getFlow(plan);
    flow.arrivalRate =
        flow.getArrivalRate(nowMicros) + 1e6 * plan.getCreditCount() / SMOOTHING_MICROS;
    flow.updateMicros = nowMicros;
  }

  /** Divides a part of {@code creditsPerSecond} among the flows by max-min fairness. */
  void updateShares(double creditsPerSecond, long nowMicros) {
    if (flowsByKey.isEmpty() || !shareTimer.pollExpiry(nowMicros)) {
      return;
    }
    flowsByKey
        .values()
        .removeIf(
            flow -> flow.plans.isEmpty() && flow.getArrivalRate(nowMicros) < MIN_ARRIVAL_RATE);
    double[] rates =
        flowsByKey.values().stream()
            .filter(flow -> !flow.priority.mayUseReserve())
            .mapToDouble(flow -> flow.getArrivalRate(nowMicros))
            .sorted()
            .toArray();
    double remainingRate = GUARANTEED_FRACTION * creditsPerSecond;
    maxGuaranteedRate = remainingRate;
    for (int index = 0; index < rates.length; index++) {
      maxGuaranteedRate = remainingRate / (rates.length - index);
      remainingRate -= Math.min(rates[index], maxGuaranteedRate);
    }
  }

  /** Returns whether the flow of {@code plan} causes no overload, so that it should not get 429. */
  boolean isWithinShare(PendingPlan plan, long nowMicros) {
    return getFlow(plan).getArrivalRate(nowMicros) <= maxGuaranteedRate;
  }

  /**
   * Returns whether the ordinary plans exceed {@code maxCount}, and the flow of {@code plan} has
   * its part of them.
   */
  boolean isFlowFull(PendingPlan plan, long maxCount) {
    return ordinaryCount > maxCount
        && (long) getFlow(plan).plans.size() * ordinaryFlows.size() > maxCount;
  }

  int getOrdinaryCount() {
    return ordinaryCount;
  }

  /** Returns whether a waiting plan may use the reserve. */
  boolean hasReservePlan() {
    return !reserveFlows.isEmpty();
  }

  boolean isEmpty() {
    return reserveFlows.isEmpty() && ordinaryFlows.isEmpty();
  }

  /** Adds a plan behind those of its flow, or before them if it {@code hasWaited} elsewhere. */
  void addPlan(WaitingPlan waiting, boolean hasWaited) {
    Flow flow = getFlow(waiting.plan());
    if (hasWaited) {
      flow.plans.addFirst(waiting);
    } else {
      flow.plans.addLast(waiting);
    }
    ordinaryCount += flow.priority.mayUseReserve() ? 0 : 1;
    if (flow.plans.size() == 1) {
      scheduleFlow(flow);
    }
  }

  /** Returns the plan that is due next, or null if none waits. */
  @Nullable WaitingPlan peekPlan() {
    return isEmpty() ? null : selectDueFlows().element().plans.element();
  }

  /** Removes the result of {@link #peekPlan}, and charges its flow. */
  void removeDuePlan() {
    Flow flow = selectDueFlows().remove();
    removeFirstPlan(flow);
    virtualTime = Math.max(virtualTime, flow.finishTime);
    if (!flow.plans.isEmpty()) {
      scheduleFlow(flow);
    }
  }

  /** Removes and returns each flow's first plans that {@code isExpired} accepts. */
  List<WaitingPlan> removeExpiredPlans(Predicate<PendingPlan> isExpired) {
    List<WaitingPlan> expired = new ArrayList<>(0);
    for (PriorityQueue<Flow> flows : List.of(reserveFlows, ordinaryFlows)) {
      for (Flow flow : flows) {
        while (flow.plans.peek() instanceof WaitingPlan first && isExpired.test(first.plan())) {
          expired.add(first);
          removeFirstPlan(flow);
        }
      }
      flows.removeIf(flow -> flow.plans.isEmpty());
    }
    return expired;
  }

  private PriorityQueue<Flow> selectDueFlows() {
    return ordinaryFlows.isEmpty()
            || (reserveFlows.peek() instanceof Flow first
                && first.finishTime <= ordinaryFlows.element().finishTime)
        ? reserveFlows
        : ordinaryFlows;
  }

  private void removeFirstPlan(Flow flow) {
    flow.plans.remove();
    ordinaryCount -= flow.priority.mayUseReserve() ? 0 : 1;
  }

  private void scheduleFlow(Flow flow) {
    double creditCount = flow.plans.element().plan().getCreditCount();
    flow.finishTime = virtualTime + creditCount / (flow.priority.isUrgent() ? URGENT_WEIGHT : 1);
    (flow.priority.mayUseReserve() ? reserveFlows : ordinaryFlows).add(flow);
  }

  private Flow getFlow(PendingPlan plan) {
    return flowsByKey.computeIfAbsent(
        new FlowKey(PlanCodec.hashOperator(plan.submit.plan().content()), plan.getPriority()),
        key -> new Flow(key.priority()));
  }
}
