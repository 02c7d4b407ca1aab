package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.replica.NodeLoad;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Starts, queues and refuses one node's requests. Three controllers measure the {@link Rates}, and
 * one {@link FairQueue} shares them. Requests wait there for seconds while a backlog can drain, and
 * for milliseconds in an overload. It is deterministic, and not thread-safe.
 */
final class AdmissionPolicy {
  /** The longest wait of a request while the node is not overloaded. */
  private static final long QUEUE_TIMEOUT_MICROS = 8_000_000;

  private static final long OVERLOAD_TIMEOUT_MICROS = 20_000;
  private static final long URGENT_OVERLOAD_TIMEOUT_MICROS = 1_000_000;

  /** At a low rate, the timeout in an overload lets this much cost start. */
  private static final double MIN_QUEUED_COST = 20;

  /**
   * Most of a node's work comes from its peers, so limiting itself hardly shortens its own delay,
   * unless its own requests have increased.
   */
  private static final long OWN_DELAY_ALLOWANCE_MICROS = 600_000;

  /** The shortest delay that peers report. */
  private static final long GROUP_CONGESTION_MICROS = 20_000;

  /** The group counts as congested for this long after its last delay. */
  private static final long GROUP_CONGESTION_TIMEOUT_MICROS = 3_000_000;

  /** The retries of an overload are expected for this long after it. */
  private static final long RETRY_PERIOD_MICROS = 5_000_000;

  /** Below this share of the arrivals, refusals would leave the API too little time for plans. */
  private static final double MIN_STARTED_SHARE = 0.2;

  /** From this wait in the sockets on, the API has no time for avoidable attempts. */
  private static final long INPUT_BACKLOG_MICROS = 20_000;

  /** If refusals have not emptied the sockets in this time, they only cost throughput. */
  private static final double MAX_INPUT_BACKLOG_SECONDS = 5;

  private static final int WARM_UP_REQUESTS_PER_START = 4;

  private final NodeRateController nodeController = new NodeRateController();
  private final OperatorRateController operatorController = new OperatorRateController();
  private final LinkRateController linkController = new LinkRateController();
  private final SurgeDetector surgeDetector = new SurgeDetector();
  private final RetryDetector retryDetector = new RetryDetector();
  private final FairQueue queue;
  private final RefusalPacer pacer;
  private long intervalStartMicros;
  private long groupCongestionEndMicros;
  private long retryPeriodEndMicros;
  private long retryBacklogEndMicros;
  private boolean hasInputBacklog;

  private long refusalCount;
  private long intervalStartRefusalCount;

  /**
   * Creates a policy whose queued requests, and delayed refusals, each take up to {@code maxBytes}.
   */
  AdmissionPolicy(long maxBytes) {
    queue = new FairQueue(getRates(), maxBytes);
    pacer = new RefusalPacer(maxBytes);
  }

  /** Returns whether a request may start at once. Otherwise it needs {@link #queueRequest}. */
  boolean tryStartRequest(String operator, RequestContent content, long nowMicros) {
    if (!isSurge(nowMicros)) {
      retryDetector.recordUsualRequest(RetryDetector.computeSource(operator, content));
    }
    return queue.tryStartRequest(
        operator, content.getByteCount(), content.isSubmission(), nowMicros);
  }

  /** Returns the refusal that the caller must send now, or null if the policy keeps the request. */
  @Nullable Refusal queueRequest(QueuedRequest request, long nowMicros) {
    request.arrivalMicros = nowMicros;
    // Such retries get only the capacity that is left, so their backlog does not prolong the surge.
    if (nodeController.isOverloaded()
        && !request.isUrgent
        && pacer.isRetryingEarly(request.operator)
        && retryDetector.isEarlyRetry(request, permitsFailover(nowMicros), isApiFull(nowMicros))) {
      return rejectRequest(request, nowMicros);
    }
    long timeoutMicros = getTimeoutMicros(request);
    boolean wouldExpire =
        timeoutMicros < QUEUE_TIMEOUT_MICROS
            ? queue.getFlowWaitMicros(request, nowMicros) > timeoutMicros / 2
            : queue.predictWaitMicros(request, timeoutMicros / 2, nowMicros)
                > timeoutMicros * 7 / 8;
    return wouldExpire || !queue.offerRequest(request) ? rejectRequest(request, nowMicros) : null;
  }

  void chargeOperator(String operator, double cost, boolean isAuthority, boolean isUrgent) {
    queue.chargeOperator(operator, cost, isAuthority, isUrgent);
  }

  void revokePriority(String operator, boolean isRetiming) {
    queue.revokePriority(operator, isRetiming);
  }

  void chargeLinks(String operator, long byteCount) {
    queue.chargeLinks(operator, byteCount);
  }

  void finishParsing(String operator, int byteCount) {
    queue.finishParsing(operator, byteCount);
  }

  /** Starts and answers the requests that are due, and returns whether any remain. */
  boolean pollRequests(long nowMicros) {
    queue.startRequests(nowMicros);
    pacer.pollRefusals(
        nowMicros,
        request -> {
          retryDetector.recordSentRefusal(request, nowMicros);
          request.sendRefusal();
        });
    return queue.getQueuedBytes() > 0 || pacer.getDelayedCount() > 0;
  }

  /** Is called about once in each {@link Usage#INTERVAL_MICROS}. */
  void recordLoad(NodeLoad load, long nowMicros) {
    Usage usage = queue.finishInterval();
    usage.elapsedSeconds = (nowMicros - intervalStartMicros) / 1e6;
    usage.hasDelayedRefusals = pacer.getDelayedCount() > 0;
    intervalStartMicros = nowMicros;
    updateRates(usage, load, nowMicros);
    if (load.hasRetryBacklog()) {
      retryBacklogEndMicros = nowMicros + RETRY_PERIOD_MICROS;
    }
    queue.cancelDebts(
        nodeController.isDelayBelowTarget(), linkController.isBacklogBelowTarget(), nowMicros);
    queue.expireRequests(
        request -> nowMicros - request.arrivalMicros > getTimeoutMicros(request),
        request -> {
          if (rejectRequest(request, nowMicros) != null) {
            request.sendRefusal();
          }
        });
    pacer.updateRate(
        !load.hasRetryBacklog() && hasSpareCapacity(usage, nowMicros),
        nodeController.getStartedRate());
    intervalStartRefusalCount = refusalCount;
  }

  /**
   * Returns whether refusals should keep up with the arrivals, even at the expense of deciding. An
   * urgent request cannot overtake a queue in a socket.
   */
  boolean isShedding(long nowMicros) {
    return isSurge(nowMicros)
        && surgeDetector.getInputBacklogSeconds() < MAX_INPUT_BACKLOG_SECONDS
        && nodeController.getRate() > MIN_STARTED_SHARE * surgeDetector.getRecentRate();
  }

  /** Returns whether early retries now keep requests in this node's sockets. */
  boolean recordInputDelay(long delayMicros) {
    hasInputBacklog = delayMicros >= INPUT_BACKLOG_MICROS;
    surgeDetector.recordInputDelay(delayMicros);
    return hasInputBacklog && nodeController.isOverloaded() && pacer.hasManyEarlyRetries();
  }

  /** Is {@link #queueRequest} as in an overload, but delays no refusal. */
  @Nullable Refusal queueWarmUpRequest(QueuedRequest request, long nowMicros) {
    if (request.fingerprint % WARM_UP_REQUESTS_PER_START == 0) {
      return queueRequest(request, nowMicros);
    }
    request.arrivalMicros = nowMicros;
    Refusal refusal = rejectRequest(request, nowMicros);
    pacer.flushRefusals(QueuedRequest::sendRefusal);
    return refusal;
  }

  /** Answers every request that waits. */
  void refuseAllRequests() {
    queue.expireRequests(
        _ -> true,
        request -> {
          request.rejectRequest(Refusal.SHUTTING_DOWN);
          request.sendRefusal();
        });
    pacer.flushRefusals(QueuedRequest::sendRefusal);
  }

  void setQuotaRates(Map<String, Long> rateByOperator) {
    queue.setQuotaRates(rateByOperator);
  }

  Rates getRates() {
    return new Rates(
        nodeController.getRate(), operatorController.getRate(), linkController.getRate());
  }

  long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  long getRefusalCount() {
    return refusalCount;
  }

  int getDelayedRefusalCount() {
    return pacer.getDelayedCount();
  }

  private void updateRates(Usage usage, NodeLoad load, long nowMicros) {
    // The operator rate contains the burst of a single operator.
    surgeDetector.recordArrivals(
        usage.arrivalCount - usage.maxOperatorArrivalCount, usage.elapsedSeconds);
    boolean isSurge = isSurge(nowMicros);
    long allowanceMicros = isSurge ? 0 : OWN_DELAY_ALLOWANCE_MICROS;
    nodeController.updateRate(
        usage,
        Math.max(load.delayMicros() - allowanceMicros, load.groupDelayMicros()),
        load.utilization(),
        isSurge);
    long lastingDelayMicros =
        Math.max(load.delayMicros() - OWN_DELAY_ALLOWANCE_MICROS, load.groupDelayMicros());
    operatorController.updateRate(usage, lastingDelayMicros, load.utilization());
    linkController.updateRate(usage, load.linkBacklogMicros());
    queue.setRates(getRates());
    if (load.groupDelayMicros() >= GROUP_CONGESTION_MICROS) {
      groupCongestionEndMicros = nowMicros + GROUP_CONGESTION_TIMEOUT_MICROS;
    }
    if (nodeController.isOverloaded()) {
      retryPeriodEndMicros = nowMicros + RETRY_PERIOD_MICROS;
    }
  }

  private boolean isSurge(long nowMicros) {
    return surgeDetector.isSurge() || nowMicros < retryPeriodEndMicros;
  }

  /** Returns whether more retries would be accepted, at this node or at the others. */
  private boolean hasSpareCapacity(Usage usage, long nowMicros) {
    long uncongestedMicros = nowMicros - groupCongestionEndMicros + GROUP_CONGESTION_TIMEOUT_MICROS;
    return refusalCount - intervalStartRefusalCount <= usage.startedCost / 10
        || (uncongestedMicros >= 2 * Usage.INTERVAL_MICROS
            && uncongestedMicros < GROUP_CONGESTION_TIMEOUT_MICROS
            && nowMicros >= retryBacklogEndMicros
            && !linkController.isOverloaded());
  }

  private long getTimeoutMicros(QueuedRequest request) {
    boolean needsOverloadedLinks = request.isSubmission && linkController.isOverloaded();
    if (!needsOverloadedLinks && !nodeController.isOverloaded()) {
      return QUEUE_TIMEOUT_MICROS;
    }
    double rate =
        Math.min(
            nodeController.getRate(),
            needsOverloadedLinks ? linkController.getRate() : Rates.UNLIMITED);
    return Math.max(
        request.isUrgent ? URGENT_OVERLOAD_TIMEOUT_MICROS : OVERLOAD_TIMEOUT_MICROS,
        (long) (1e6 * MIN_QUEUED_COST / rate));
  }

  private boolean isApiFull(long nowMicros) {
    return nodeController.isOverloaded() && (hasInputBacklog || nowMicros < retryBacklogEndMicros);
  }

  private boolean permitsFailover(long nowMicros) {
    return nodeController.isOverloaded()
        && nowMicros >= Math.max(groupCongestionEndMicros, retryBacklogEndMicros);
  }

  /** Returns the refusal to send now, or null if it is delayed. */
  private @Nullable Refusal rejectRequest(QueuedRequest request, long nowMicros) {
    refusalCount++;
    boolean permitsFailover = permitsFailover(nowMicros);
    Refusal refusal = permitsFailover ? Refusal.NODE_OVERLOADED : Refusal.SHARE_EXCEEDED;
    request.rejectRequest(refusal);
    request.isEarlyRetry =
        retryDetector.detectEarlyRetry(request, permitsFailover, isApiFull(nowMicros));
    // A prompt refusal would only send the request to a socket that is full of such retries.
    boolean isRetryExpected =
        nodeController.isOverloaded() && !request.isUrgent && nowMicros < retryBacklogEndMicros;
    if (request.isEarlyRetry || isRetryExpected) {
      pacer.addRefusal(request);
      return null;
    }
    retryDetector.recordSentRefusal(request, nowMicros);
    return refusal;
  }
}
