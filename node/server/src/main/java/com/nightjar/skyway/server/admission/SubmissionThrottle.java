package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.server.admission.AdmissionPolicy.QueuedRequest;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;

/**
 * Shares the rate of the {@link BacklogController} fairly among the operators' submissions. Reads
 * do not use the links, and so do not pass it.
 */
final class SubmissionThrottle {
  /** The body of a usual plan, whose cost is 1. */
  private static final double BYTES_PER_COST = 1_000;

  private static final double MIN_COST = 0.25;

  /** The longest wait of a submission in a lasting overload. */
  private static final long OVERLOAD_TIMEOUT_MICROS = 500_000;

  record Submission(String operator, int byteCount, QueuedRequest request) {}

  private final BacklogController controller = new BacklogController();
  private final FairQueue<Submission> queue;
  private double bypassedCost;

  SubmissionThrottle(long maxQueuedBytes) {
    queue = new FairQueue<>(getRates(), maxQueuedBytes);
  }

  /** Returns whether submissions must be passed to {@link #offerSubmission}. */
  boolean isActive() {
    return controller.getRate() < Rates.UNLIMITED || !queue.isEmpty();
  }

  /** Counts a submission while the throttle is not active, as the basis of its first rate. */
  void recordBypass(int byteCount) {
    bypassedCost += computeCost(byteCount);
  }

  /** Adds to the size of a submission that has started. */
  void chargeBytes(String operator, long byteCount, boolean isAuthority) {
    if (isActive()) {
      queue.chargeOperator(operator, byteCount / BYTES_PER_COST, isAuthority);
    } else {
      bypassedCost += byteCount / BYTES_PER_COST;
    }
  }

  long getQueuedBytes() {
    return queue.getQueuedBytes();
  }

  /** Returns false if the operator's share of the queue is full. */
  boolean offerSubmission(Submission submission, long nowMicros) {
    return queue.offerRequest(
        submission.operator(),
        submission,
        computeCost(submission.byteCount()),
        submission.byteCount(),
        nowMicros);
  }

  void pollSubmissions(long nowMicros, Consumer<Submission> starter) {
    queue.pollRequests(
        nowMicros,
        submission -> {
          queue.finishParsing(submission.operator(), submission.byteCount());
          starter.accept(submission);
        });
  }

  /** Updates the rate, and passes on each expired request with its arrival time. */
  void recordBacklog(
      long backlogMicros,
      long elapsedMicros,
      long nowMicros,
      ObjLongConsumer<QueuedRequest> refuser) {
    FairQueue.Usage usage = queue.finishInterval();
    controller.updateRate(
        backlogMicros,
        (usage.totalCost() + bypassedCost) * 1e6 / elapsedMicros,
        usage.isNodeLimited());
    bypassedCost = 0;
    queue.setRates(getRates());
    if (controller.isBacklogBelowTarget()) {
      queue.cancelNodeDebt(nowMicros);
    }
    long timeoutMicros =
        controller.isOverloaded() ? OVERLOAD_TIMEOUT_MICROS : AdmissionPolicy.QUEUE_TIMEOUT_MICROS;
    expireSubmissions(nowMicros - timeoutMicros, refuser);
    queue.removeIdleAccounts(nowMicros);
  }

  void expireSubmissions(long cutoffMicros, ObjLongConsumer<QueuedRequest> refuser) {
    queue.expireRequests(
        cutoffMicros,
        (submission, arrivalMicros) -> refuser.accept(submission.request(), arrivalMicros));
  }

  private Rates getRates() {
    return new Rates(controller.getRate(), Rates.UNLIMITED);
  }

  private static double computeCost(int byteCount) {
    return Math.max(MIN_COST, byteCount / BYTES_PER_COST);
  }
}
