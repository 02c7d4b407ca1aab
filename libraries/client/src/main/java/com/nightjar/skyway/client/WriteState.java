package com.nightjar.skyway.client;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;

/**
 * Whether an attempt of a write may have saved a plan without reporting it. A refusal is about its
 * own attempt, so nothing resets that. One thread uses an instance.
 */
final class WriteState {
  private boolean isPossiblySaved;

  WriteState(boolean isPossiblySaved) {
    this.isPossiblySaved = isPossiblySaved;
  }

  boolean isPossiblySaved() {
    return isPossiblySaved;
  }

  void recordUnknownOutcome() {
    isPossiblySaved = true;
  }

  /** Returns what the caller gets for a write that ends with {@code failure}. */
  RuntimeException resolveFailure(RuntimeException failure) {
    return isPossiblySaved
        ? new RequestException(
            ErrorCode.OUTCOME_UNKNOWN,
            "the plan may have been saved; send the same plan again (" + failure.getMessage() + ")")
        : failure;
  }
}
