package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.NodeLoad;
import com.nightjar.skyway.server.admission.SubmissionThrottle.Submission;
import java.util.Map;

/** Starts, queues and refuses one node's requests. It is deterministic, and not thread-safe. */
final class AdmissionPolicy {
  /** The longest wait of a request while the node is not overloaded. */
  static final long QUEUE_TIMEOUT_MICROS = 8_000_000;

  /**
   * Most of a node's work comes from its peers, so limiting itself hardly shortens its own delay.
   */
  private static final long OWN_DELAY_ALLOWANCE_MICROS = 600_000;

  /** Below every target of the controller. */
  private static final long GROUP_CONGESTION_MICROS = 25_000;

  /** The group counts as congested for this long after its last delay. */
  private static final long GROUP_CONGESTION_TIMEOUT_MICROS = 3_000_000;

  private static final long SPARE_CAPACITY_DELAY_MICROS = 5_000;

  private static final RequestException SHARE_EXCEEDED =
      new RequestException(
          ErrorCode.OVERLOADED,
          "this operator's requests exceed its fair share of the node's capacity; nothing is saved");
  private static final RequestException NODE_BEHIND =
      new RequestException(
          ErrorCode.UNAVAILABLE,
          "this node is overloaded and most regions are not; nothing is saved, so use another region");
  private static final RequestException SHUTTING_DOWN =
      new RequestException(ErrorCode.UNAVAILABLE, "the node is shutting down");

  /**
   * A request that could not start at once. It is either started, or rejected and then answered.
   */
  interface QueuedRequest {
    void startRequest();

    /** Releases the request's content. */
    void rejectRequest(RequestException error);

    void sendRefusal();
  }

  private final RateController controller = new RateController();
  private final FairQueue<QueuedRequest> queue;
  private final SubmissionThrottle throttle;
  private final RefusalPacer<QueuedRequest> pacer;
  private long intervalStartMicros;
  private long groupCongestionEndMicros;
  private long refusalCount;

  /** Creates a policy whose queued requests take up to {@code maxQueuedBytes}. */
  AdmissionPolicy(long maxQueuedBytes) {
    queue = new FairQueue<>(controller.getRates(), maxQueuedBytes);
    throttle = new SubmissionThrottle(maxQueuedBytes / 2);
    pacer = new RefusalPacer<>(maxQueuedBytes / 2);
  }

  /** Returns whether a request may start at once. Otherwise it must be queued. */
  boolean tryStartRequest(String operator, int byteCount, long nowMicros) {
    return queue.tryStartRequest(
        operator, RequestCost.estimateRequest(byteCount), byteCount, nowMicros);
  }

  void queueRequest(String operator, int byteCount, QueuedRequest request, long nowMicros) {
    if (!queue.offerRequest(
        operator, request, RequestCost.estimateRequest(byteCount), byteCount, nowMicros)) {
      delayRefusal(request, nowMicros);
    }
  }

  /** Like {@link #tryStartRequest}, for a request that adds a plan to the log. */
  boolean tryStartSubmission(String operator, int byteCount, long nowMicros) {
    if (throttle.isActive()) {
      return false;
    }
    throttle.recordBypass(byteCount);
    return tryStartRequest(operator, byteCount, nowMicros);
  }

  void queueSubmission(String operator, int byteCount, QueuedRequest request, long nowMicros) {
    if (!throttle.isActive()) {
      queueRequest(operator, byteCount, request, nowMicros);
    } else if (!throttle.offerSubmission(new Submission(operator, byteCount, request), nowMicros)) {
      delayRefusal(request, nowMicros);
    }
  }

  void chargeOperator(String operator, double cost, boolean isAuthority) {
    queue.chargeOperator(operator, cost, isAuthority);
  }

  void chargeLinkBytes(String operator, long byteCount, boolean isAuthority) {
    throttle.chargeBytes(operator, byteCount, isAuthority);
  }

  void finishParsing(String operator, int byteCount) {
    queue.finishParsing(operator, byteCount);
  }

  /** Starts and answers the requests that are due, and returns whether any remain. */
  boolean pollRequests(long nowMicros) {
    throttle.pollSubmissions(nowMicros, submission -> admitSubmission(submission, nowMicros));
    queue.pollRequests(nowMicros, QueuedRequest::startRequest);
    pacer.pollRefusals(nowMicros, QueuedRequest::sendRefusal);
    return getQueuedBytes() > 0 || pacer.getDelayedCount() > 0;
  }

  /** Is called about once in each {@link RateController#INTERVAL_MICROS}. */
  void recordLoad(NodeLoad load, long nowMicros) {
    boolean isGroupOverloaded = controller.isOverloaded() && nowMicros < groupCongestionEndMicros;
    long delayMicros =
        Math.max(
            load.delayMicros() - (isGroupOverloaded ? 0 : OWN_DELAY_ALLOWANCE_MICROS),
            load.groupDelayMicros());
    FairQueue.Usage usage = queue.finishInterval();
    controller.updateRates(usage, nowMicros - intervalStartMicros, delayMicros, load.utilization());
    queue.setRates(controller.getRates());
    if (controller.isDelayBelowTarget()) {
      queue.cancelNodeDebt(nowMicros);
    }
    pacer.updateRate(!usage.isNodeLimited() && delayMicros < SPARE_CAPACITY_DELAY_MICROS);
    if (load.groupDelayMicros() > GROUP_CONGESTION_MICROS) {
      groupCongestionEndMicros = nowMicros + GROUP_CONGESTION_TIMEOUT_MICROS;
    }
    queue.expireRequests(
        nowMicros - QUEUE_TIMEOUT_MICROS, (request, _) -> refuseNow(request, SHARE_EXCEEDED));
    if (controller.isOverloaded()) {
      queue.expireRequests(
          nowMicros - FairQueue.TARGET_WAIT_MICROS,
          nowMicros < groupCongestionEndMicros
              ? this::delayRefusal
              : (request, _) -> refuseNow(request, NODE_BEHIND));
    }
    throttle.recordBacklog(
        load.linkBacklogMicros(), nowMicros - intervalStartMicros, nowMicros, this::delayRefusal);
    queue.removeIdleAccounts(nowMicros);
    intervalStartMicros = nowMicros;
  }

  /** Answers every request that waits. */
  void refuseAllRequests() {
    queue.expireRequests(Long.MAX_VALUE, (request, _) -> refuseNow(request, SHUTTING_DOWN));
    throttle.expireSubmissions(Long.MAX_VALUE, (request, _) -> refuseNow(request, SHUTTING_DOWN));
    pacer.flushRefusals(QueuedRequest::sendRefusal);
  }

  void setQuotaRates(Map<String, Long> rateByOperator) {
    queue.setQuotaRates(rateByOperator);
  }

  Rates getRates() {
    return controller.getRates();
  }

  long getQueuedBytes() {
    return queue.getQueuedBytes() + throttle.getQueuedBytes();
  }

  long getRefusalCount() {
    return refusalCount;
  }

  private void admitSubmission(Submission submission, long nowMicros) {
    if (tryStartRequest(submission.operator(), submission.byteCount(), nowMicros)) {
      submission.request().startRequest();
    } else {
      queueRequest(submission.operator(), submission.byteCount(), submission.request(), nowMicros);
    }
  }

  private void delayRefusal(QueuedRequest request, long arrivalMicros) {
    refusalCount++;
    request.rejectRequest(SHARE_EXCEEDED);
    pacer.addRefusal(request, arrivalMicros);
  }

  private void refuseNow(QueuedRequest request, RequestException error) {
    refusalCount++;
    request.rejectRequest(error);
    request.sendRefusal();
  }
}
