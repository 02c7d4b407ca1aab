package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.Submission;
import org.jspecify.annotations.Nullable;

/**
 * One received copy of a {@link WriteCall}: its deadline, and whether it may have saved a plan. All
 * steps of the request share it through their {@link RequestContext}. It is thread-safe.
 */
public final class WriteAttempt {

  private final RequestDeadline deadline;
  private final @Nullable WriteAttempt parent;

  /** The submissions that were started, less those that are known to have saved nothing. */
  private int openSubmissionCount;

  private boolean hasFailed;

  public WriteAttempt(RequestDeadline deadline) {
    this(deadline, null);
  }

  private WriteAttempt(RequestDeadline deadline, @Nullable WriteAttempt parent) {
    this.deadline = deadline;
    this.parent = parent;
  }

  public RequestDeadline getDeadline() {
    return deadline;
  }

  /** Raises {@link RequestException} after the deadline, to end work that can save nothing. */
  public void requireUnexpired() {
    if (deadline.getRemainingMicros(System.nanoTime()) <= 0) {
      throw Submission.createExpiredError();
    }
  }

  /** Returns the attempt of an item that has its own result. Its plans count for this one too. */
  WriteAttempt createItem() {
    return new WriteAttempt(deadline, this);
  }

  /** Raises {@link RequestException} once the request has been answered with a failure. */
  synchronized void startSubmission() {
    if (hasFailed) {
      throw new RequestException(ErrorCode.UNAVAILABLE, "the request has already failed");
    }
    if (parent != null) {
      parent.startSubmission();
    }
    openSubmissionCount++;
  }

  /** States that one started submission has saved nothing. */
  synchronized void discardSubmission() {
    if (parent != null) {
      parent.discardSubmission();
    }
    openSubmissionCount--;
  }

  /** States that all submissions have their verdicts, and that none has or will have an effect. */
  public synchronized void discardAllSubmissions() {
    while (openSubmissionCount > 0) {
      discardSubmission();
    }
  }

  /** Prevents further submissions, and returns whether an earlier one may have saved a plan. */
  synchronized boolean finishWithFailure() {
    hasFailed = true;
    return openSubmissionCount > 0;
  }
}
