package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanPriority;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.Proposal;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A plan that was submitted to this node and has no verdict yet. */
final class PendingPlan {
  /** A plan takes one more credit for each this many bytes. */
  private static final int BYTES_PER_CREDIT = 512;

  /**
   * A request that is answered without a verdict from the monotonic time {@code deadlineMicros} on.
   */
  record Request(
      PartitionRequest.Submit submit,
      ResponseHandler<Acknowledgement> handler,
      long deadlineMicros) {}

  /**
   * That of the oldest unexpired request, whose bounds and authorization apply to each proposal.
   */
  PartitionRequest.Submit submit;

  final long startMicros;
  final List<Request> requests = new ArrayList<>(1);

  /** The proposals that the sequencer has not refused, and that may therefore save the plan. */
  final List<Proposal> openProposals = new ArrayList<>(1);

  boolean isRemoved;

  /** See {@link SubmissionGate#releasePlan}. */
  boolean isReleased;

  int proposalCount;
  long lastProposalMicros;

  /** The position of a committed attempt, or the origin. */
  long committedPosition = Positions.ORIGIN;

  long commitMicros;

  private final long startServiceMicros;
  private @Nullable PlanPriority priority;

  /** The plan has arrived at the monotonic time {@code startMicros}. */
  PendingPlan(PartitionRequest.Submit submit, long startMicros, long startServiceMicros) {
    this.submit = submit;
    this.startMicros = startMicros;
    this.startServiceMicros = startServiceMicros;
  }

  /** The first call may decode the plan, so callers ask only once a limit is reached. */
  PlanPriority getPriority() {
    if (priority == null) {
      priority = PlanPriority.of(submit.plan(), TimeUnit.MICROSECONDS.toNanos(startServiceMicros));
    }
    return priority;
  }

  /** Returns how many credits the plan takes in each of its shards. */
  int getCreditCount() {
    return 1 + submit.plan().content().length / BYTES_PER_CREDIT;
  }

  PlanId getId() {
    return submit.plan().id();
  }

  /**
   * Sets {@link #submit} to that of the oldest request that permits {@code position}, so that a
   * resend does not inherit an earlier copy's deadline. Returns false if there is none.
   */
  boolean selectRequest(long position) {
    for (Request request : requests) {
      if (request.submit().until() >= position) {
        submit = request.submit();
        return true;
      }
    }
    return false;
  }

  boolean isAcknowledged() {
    return committedPosition != Positions.ORIGIN;
  }
}
