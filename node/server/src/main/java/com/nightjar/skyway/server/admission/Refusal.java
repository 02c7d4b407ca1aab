package com.nightjar.skyway.server.admission;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;

/** Why admission refuses a request. The errors are constants, so their answers can be too. */
public enum Refusal {
  SHARE_EXCEEDED(
      ErrorCode.OVERLOADED,
      "this operator's requests exceed its fair share of the node's capacity; nothing is saved"),
  NODE_OVERLOADED(
      ErrorCode.UNAVAILABLE,
      "this node is overloaded and most regions are not; nothing is saved, so use another region"),
  SHUTTING_DOWN(ErrorCode.UNAVAILABLE, "the node is shutting down");

  private final ErrorCode code;
  private final String message;

  Refusal(ErrorCode code, String message) {
    this.code = code;
    this.message = message;
  }

  public RequestException toException() {
    return new RequestException(code, message);
  }
}
