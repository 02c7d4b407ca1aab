package com.nightjar.skyway.model;

/** A failed request, with a message for the user. It has no stack trace. */
public class RequestException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final ErrorCode code;
  private final boolean isStateIndependent;

  public RequestException(ErrorCode code, String message) {
    this(code, message, /* isStateIndependent= */ false);
  }

  private RequestException(ErrorCode code, String message, boolean isStateIndependent) {
    super(message, null, false, false);
    this.code = code;
    this.isStateIndependent = isStateIndependent;
  }

  /**
   * Returns this refusal as one that follows from the request alone, so that any node may give it.
   */
  public RequestException toStateIndependent() {
    return new RequestException(code, getMessage(), /* isStateIndependent= */ true);
  }

  public boolean isStateIndependent() {
    return isStateIndependent;
  }

  public static RequestException createInvalid(String format, Object... arguments) {
    return new RequestException(ErrorCode.INVALID_REQUEST, format.formatted(arguments));
  }

  public static RequestException createLimitExceeded(String format, Object... arguments) {
    return new RequestException(ErrorCode.LIMIT_EXCEEDED, format.formatted(arguments));
  }

  public ErrorCode getCode() {
    return code;
  }

  @Override
  public String getMessage() {
    return String.valueOf(super.getMessage());
  }
}
