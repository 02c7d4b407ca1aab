package com.nightjar.skyway.server.request;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;

/** The refusal of a read of a plan that {@link #getAppliedSet} lacks. */
public final class UnknownPlanException extends RequestException {
  private static final long serialVersionUID = 1;

  private final transient AppliedSet appliedSet;

  public UnknownPlanException(String message, AppliedSet appliedSet) {
    super(ErrorCode.NOT_FOUND, message);
    this.appliedSet = appliedSet;
  }

  public AppliedSet getAppliedSet() {
    return appliedSet;
  }
}
