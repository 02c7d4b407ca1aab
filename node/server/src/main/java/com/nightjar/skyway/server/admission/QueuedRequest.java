package com.nightjar.skyway.server.admission;

/** A request that could not start at once. It is either started, or rejected and then answered. */
abstract class QueuedRequest {
  final String operator;
  final int byteCount;
  final boolean isSubmission;
  final boolean isUrgent;
  final boolean isRetiming;
  final long fingerprint;
  final int source;

  /** Is set by {@link AdmissionPolicy#queueRequest}. */
  long arrivalMicros;

  /** Is set when the request is rejected. See {@link RetryDetector}. */
  boolean isEarlyRetry;

  QueuedRequest(String operator, RequestContent content) {
    this.operator = operator;
    byteCount = content.getByteCount();
    isSubmission = content.isSubmission();
    isUrgent = content.isUrgent();
    isRetiming = content.isRetiming();
    fingerprint = RetryDetector.computeFingerprint(operator, content);
    source = RetryDetector.computeSource(operator, content);
  }

  abstract void startRequest();

  /** Releases the request's content. */
  abstract void rejectRequest(Refusal refusal);

  abstract void sendRefusal();
}
