package com.nightjar.skyway.replica.partition;

import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Acknowledgement;
import com.nightjar.skyway.replica.ResponseHandler;
import com.nightjar.skyway.replica.message.PartitionRequest;
import com.nightjar.skyway.replica.message.Proposal;
import java.util.ArrayList;
import java.util.List;

/** A plan that was submitted to this node and has no verdict yet. */
final class PendingPlan {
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

  PendingPlan(PartitionRequest.Submit submit, long startMicros) {
    this.submit = submit;

    this.startMicros = startMicros;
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
