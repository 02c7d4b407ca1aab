package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Starts requests within {@link Rates}. Those that must wait start in the order of start-time fair
 * queueing, so only flows above the fair share wait for long. A <em>flow</em> is one operator's
 * reads or submissions, either urgent or ordinary.
 */
final class FairQueue {
  /** Every caller of an insecure cluster. No operator's rate applies to it. */
  static final String ANONYMOUS_OPERATOR = "";

  private static final double URGENT_WEIGHT = RequestContext.URGENT_WEIGHT;

  /** Behind a node's backlog, a request that has waited this long no longer precedes newer ones. */
  private static final long MAX_FIFO_WAIT_MICROS = 50_000;

  /** The headers and stream state of a request that waits. */
  private static final int REQUEST_OVERHEAD_BYTES = 1_000;

  private static final double COST_DECAY_FACTOR = 0.99;
  private static final int IDLE_INTERVAL_COUNT = 400;

  private static final class Account {
    final OperatorLimits limits = new OperatorLimits();

    final Flow reads = new Flow(this, 1);
    final Flow submissions = new Flow(this, 1);
    final Flow urgentReads = new Flow(this, URGENT_WEIGHT);
    final Flow urgentSubmissions = new Flow(this, URGENT_WEIGHT);

    /** Most shifts and releases are on the ground, and emergencies must not wait behind those. */
    final Flow retimings = new Flow(this, URGENT_WEIGHT);

    final boolean isAnonymous;

    /** Whether the account has added to the debt of {@link #costlyBucket}. */
    boolean hasCostlyDebt;

    long intervalIndex;
    int intervalArrivalCount;
    double intervalCost;

    Account(boolean isAnonymous) {
      this.isAnonymous = isAnonymous;
    }

    Flow getFlow(boolean isSubmission, boolean isUrgent) {
      if (isUrgent) {
        return isSubmission ? urgentSubmissions : urgentReads;
      }
      return isSubmission ? submissions : reads;
    }
  }

  private static final class Flow {
    final Deque<QueuedRequest> requests = new ArrayDeque<>(0);
    final Account account;
    final double weight;
    long queuedBytes;
    double finishTag;
    double maxRecentCost;

    // Since the flow was last empty, or a quota changed.
    long backlogStartMicros;
    long startedCount;

    /** The key among the waiting flows, which a later charge must not change. */
    double startTag;

    Flow(Account account, double weight) {
      this.account = account;
      this.weight = weight;
    }

    boolean isUrgent() {
      return weight > 1;
    }

    void restartRateMeasurement() {
      backlogStartMicros = requests.getLast().arrivalMicros;
      startedCount = 0;
    }

    long getWaitMicros(long nowMicros) {
      return requests.isEmpty() ? 0 : nowMicros - requests.getFirst().arrivalMicros;
    }
  }

  private static final Comparator<Flow> FLOW_ORDER =
      (first, second) ->
          first.startTag == second.startTag
              ? Double.compare(second.weight, first.weight)
              : Double.compare(first.startTag, second.startTag);

  private final Map<String, Account> accountByOperator = new HashMap<>();

  // The flows that have requests. Reads are apart, because congested links must not delay them.
  private final Queue<Flow> readFlows = new PriorityQueue<>(FLOW_ORDER);
  private final Queue<Flow> submissionFlows = new PriorityQueue<>(FLOW_ORDER);

  private final TokenBucket nodeBucket = new TokenBucket(Usage.INTERVAL_SECONDS);

  /** The node's rate for costly requests. Its debt delays only the accounts that have caused it. */
  private final TokenBucket costlyBucket = new TokenBucket(Usage.INTERVAL_SECONDS);

  private final TokenBucket linkBucket = new TokenBucket(Usage.INTERVAL_SECONDS);
  private final long maxQueuedBytes;
  private Rates rates;
  private Map<String, Long> quotaRateByOperator = Map.of();
  private double virtualTime;
  private long queuedBytes;
  private boolean isNodeBacklogged;
  private boolean isLinkBacklogged;
  private long intervalIndex;
  private Usage usage = new Usage();

  FairQueue(Rates rates, long maxQueuedBytes) {
    this.maxQueuedBytes = maxQueuedBytes;
    this.rates = rates;
  }

  void setRates(Rates newRates) {
    rates = newRates;
  }

  void setQuotaRates(Map<String, Long> rateByOperator) {
    quotaRateByOperator = rateByOperator;
    accountByOperator.forEach(
        (operator, account) -> account.limits.setQuotaRate(rateByOperator.get(operator)));
    readFlows.forEach(Flow::restartRateMeasurement);
    submissionFlows.forEach(Flow::restartRateMeasurement);
  }

  long getQueuedBytes() {
    return queuedBytes;
  }

  /** Counts a request's arrival. Charges it and returns true, unless it must wait. */
  boolean tryStartRequest(String operator, int byteCount, boolean isSubmission, long nowMicros) {
    Account account = getAccount(operator);
    usage.arrivalCount++;
    if (!account.isAnonymous) {
      usage.maxOperatorArrivalCount =
          Math.max(usage.maxOperatorArrivalCount, ++account.intervalArrivalCount);
    }
    Flow flow = account.getFlow(isSubmission, /* isUrgent= */ false);
    if (isNodeBacklogged
        || !flow.requests.isEmpty()
        || !hasOperatorTokens(flow, nowMicros)
        || !nodeBucket.hasTokens(rates.nodeRate(), nowMicros)
        || (isSubmission
            && (isLinkBacklogged || !linkBucket.hasTokens(rates.linkRate(), nowMicros)))) {
      return false;
    }
    flow.finishTag = virtualTime;
    chargeRequest(flow, byteCount, isSubmission);
    return true;
  }

  /** Returns how long the oldest request in the flow of {@code request} has waited. */
  long getFlowWaitMicros(QueuedRequest request, long nowMicros) {
    return getFlow(request).getWaitMicros(nowMicros);
  }

  /**
   * Returns the wait at the flow's mean rate, or 0 if its backlog is younger than {@code
   * minAgeMicros}.
   */
  long predictWaitMicros(QueuedRequest request, long minAgeMicros, long nowMicros) {
    Flow flow = getFlow(request);
    long ageMicros = nowMicros - flow.backlogStartMicros;
    return ageMicros < minAgeMicros
        ? 0
        : ageMicros * flow.requests.size() / (flow.startedCount + 1);
  }

  /** Returns false if the request's flow already holds as many bytes as remain free. */
  boolean offerRequest(QueuedRequest request) {
    usage.hasQueuedArrival = true;
    Flow flow = getFlow(request);
    int byteCount = request.byteCount + REQUEST_OVERHEAD_BYTES;
    if (flow.queuedBytes + byteCount > maxQueuedBytes - queuedBytes) {
      return false;
    }
    flow.requests.add(request);
    if (flow.requests.size() == 1) {
      flow.restartRateMeasurement();
      scheduleFlow(flow);
    }
    flow.queuedBytes += byteCount;
    queuedBytes += byteCount;
    return true;
  }

  /**
   * Adds to the cost of a request that has started. The authority's large plans are urgent, so only
   * the node is charged for their excess.
   */
  void chargeOperator(String operator, double cost, boolean isAuthority, boolean isUrgent) {
    Account account = getAccount(operator);
    double excess = RequestCost.getExcess(cost);
    double operatorCost = isAuthority ? cost - excess : cost;
    chargeNode(account, cost);
    account.limits.chargeCost(operatorCost, rates.operatorRate());
    account.limits.chargeExcess(isAuthority ? 0 : excess);
    advanceFlow(account.submissions, operatorCost);
    if (isUrgent) {
      account.limits.chargeUrgentCost(operatorCost);
      advanceFlow(account.urgentSubmissions, operatorCost);
    }
  }

  /** Charges a submission that started as an urgent one to both of its operator's flows in full. */
  void revokePriority(String operator, boolean isRetiming) {
    Account account = getAccount(operator);
    Flow flow = isRetiming ? account.retimings : account.urgentSubmissions;
    double cost = flow.maxRecentCost;
    advanceFlow(flow, (URGENT_WEIGHT - 1) * cost);
    advanceFlow(account.submissions, cost);
  }

  /** Adds to the size of a submission that has started. */
  void chargeLinks(String operator, long byteCount) {
    advanceFlow(getAccount(operator).submissions, chargeLinks(byteCount));
  }

  /** Returns the cost that counts toward the fair share. */
  private double chargeLinks(long byteCount) {
    double cost = LinkRateController.estimateCost(byteCount);
    linkBucket.removeTokens(cost);
    usage.startedLinkCost += cost;
    return isLinkBacklogged ? cost : 0;
  }

  /**
   * Cancels a debt once it is older than the feedback of the delay that it would cause. A delay
   * below its target then shows that the cost was overestimated.
   */
  void cancelDebts(boolean isNodeBelowTarget, boolean areLinksBelowTarget, long nowMicros) {
    long cutoffMicros = nowMicros - (long) (OperatorLimits.MAX_DEBT_SECONDS * 1e6);
    if (isNodeBelowTarget) {
      nodeBucket.cancelDebt(cutoffMicros);
      costlyBucket.cancelDebt(cutoffMicros);
    }
    if (areLinksBelowTarget) {
      linkBucket.cancelDebt(cutoffMicros);
    }
  }

  void finishParsing(String operator, int byteCount) {
    getAccount(operator).limits.finishParsing(byteCount);
  }

  /** Starts the requests that the rates allow now. */
  void startRequests(long nowMicros) {
    List<Flow> limitedFlows = new ArrayList<>();
    while (nodeBucket.hasTokens(rates.nodeRate(), nowMicros)
        && findNextFlows(nowMicros) instanceof Queue<Flow> flows) {
      Flow flow = flows.remove();
      if (!hasOperatorTokens(flow, nowMicros)) {
        limitedFlows.add(flow);
        continue;
      }
      if (flow.finishTag <= flow.startTag) {
        virtualTime = Math.max(virtualTime, flow.startTag);
        QueuedRequest request =
            isNodeBacklogged && flow.getWaitMicros(nowMicros) > MAX_FIFO_WAIT_MICROS
                ? flow.requests.removeLast()
                : flow.requests.removeFirst();
        releaseBytes(flow, request);
        chargeRequest(flow, request.byteCount, request.isSubmission);
        flow.startedCount++;
        request.startRequest();
      }
      if (!flow.requests.isEmpty()) {
        scheduleFlow(flow);
      }
    }
    isNodeBacklogged = findNextFlows(nowMicros) != null;
    isLinkBacklogged =
        !submissionFlows.isEmpty() && !linkBucket.hasTokens(rates.linkRate(), nowMicros);
    usage.isNodeLimited |= isNodeBacklogged;
    usage.isLinkLimited |= isLinkBacklogged;
    limitedFlows.forEach(this::scheduleFlow);
  }

  /** Removes the oldest requests of each flow while they match {@code isExpired}. */
  void expireRequests(Predicate<QueuedRequest> isExpired, Consumer<QueuedRequest> refuser) {
    Predicate<Flow> expireFlow =
        flow -> {
          while (!flow.requests.isEmpty() && isExpired.test(flow.requests.getFirst())) {
            QueuedRequest request = flow.requests.removeFirst();
            releaseBytes(flow, request);
            refuser.accept(request);
          }
          return flow.requests.isEmpty();
        };
    readFlows.removeIf(expireFlow);
    submissionFlows.removeIf(expireFlow);
  }

  /** Returns the usage since the previous call, and deletes the accounts of idle operators. */
  Usage finishInterval() {
    if (++intervalIndex % IDLE_INTERVAL_COUNT == 0) {
      accountByOperator
          .values()
          .removeIf(account -> account.intervalIndex < intervalIndex - IDLE_INTERVAL_COUNT);
    }
    Usage finishedUsage = usage;
    usage = new Usage();
    return finishedUsage;
  }

  private Account getAccount(String operator) {
    Account account = accountByOperator.get(operator);
    if (account == null) {
      account = new Account(operator.equals(ANONYMOUS_OPERATOR));
      account.limits.setQuotaRate(quotaRateByOperator.get(operator));
      accountByOperator.put(operator, account);
    }
    markActive(account);
    return account;
  }

  private void markActive(Account account) {
    if (account.intervalIndex != intervalIndex) {

      account.intervalIndex = intervalIndex;
      account.intervalArrivalCount = 0;
      account.intervalCost = 0;
    }
  }

  private Flow getFlow(QueuedRequest request) {
    Account account = getAccount(request.operator);
    return request.isRetiming
        ? account.retimings
        : account.getFlow(request.isSubmission, request.isUrgent);
  }

  /** Returns the queue whose first flow is next, or null if no flow may start. */
  private @Nullable Queue<Flow> findNextFlows(long nowMicros) {
    if (submissionFlows.isEmpty() || !linkBucket.hasTokens(rates.linkRate(), nowMicros)) {
      return readFlows.isEmpty() ? null : readFlows;
    }
    return readFlows.isEmpty()
            || FLOW_ORDER.compare(submissionFlows.element(), readFlows.element()) <= 0
        ? submissionFlows
        : readFlows;
  }

  private boolean hasOperatorTokens(Flow flow, long nowMicros) {
    Account account = flow.account;
    if (flow.isUrgent() && account.limits.hasUrgentTokens(nowMicros)) {
      return true;
    }
    if (costlyBucket.hasTokens(rates.nodeRate(), nowMicros)) {
      account.hasCostlyDebt = false;
    } else if (account.hasCostlyDebt) {
      usage.isNodeLimited = true;
      return false;
    }
    if (account.isAnonymous) {
      return true;
    }
    // A higher operator rate would not help an account that a fixed rate limits.
    if (!account.limits.hasFixedRateTokens(nowMicros)) {
      return false;
    }
    boolean hasTokens = account.limits.hasTokens(rates.operatorRate(), nowMicros);
    usage.isOperatorLimited |= !hasTokens;
    return hasTokens;
  }

  private void scheduleFlow(Flow flow) {
    flow.startTag = Math.max(flow.finishTag, virtualTime);
    (flow.requests.getFirst().isSubmission ? submissionFlows : readFlows).add(flow);
  }

  private void releaseBytes(Flow flow, QueuedRequest request) {
    flow.queuedBytes -= request.byteCount + REQUEST_OVERHEAD_BYTES;
    queuedBytes -= request.byteCount + REQUEST_OVERHEAD_BYTES;
  }

  private void chargeRequest(Flow flow, int byteCount, boolean isSubmission) {
    double cost = RequestCost.estimateRequest(byteCount);
    chargeNode(flow.account, cost);
    flow.account.limits.chargeCost(cost, rates.operatorRate());
    flow.account.limits.startParsing(byteCount);
    if (flow.isUrgent()) {
      flow.account.limits.chargeUrgentCost(cost);
    }
    double shareCost = isSubmission ? Math.max(cost, chargeLinks(byteCount)) : cost;
    flow.maxRecentCost = Math.max(shareCost, COST_DECAY_FACTOR * flow.maxRecentCost);
    advanceFlow(flow, shareCost);
  }

  private void advanceFlow(Flow flow, double cost) {
    flow.finishTag = Math.max(flow.finishTag, virtualTime) + cost / flow.weight;
  }

  private void chargeNode(Account account, double cost) {
    markActive(account);
    boolean isCostly = cost > RequestCost.MAX_USUAL_COST;
    (isCostly ? costlyBucket : nodeBucket).removeTokens(cost);
    account.hasCostlyDebt |= isCostly;
    account.intervalCost += cost;
    usage.startedCost += cost;
    usage.maxOperatorCost = Math.max(usage.maxOperatorCost, account.intervalCost);
  }
}
