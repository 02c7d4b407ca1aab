package com.nightjar.skyway.model;

import java.util.Locale;

/** The reasons for which a request fails, with their HTTP statuses. */
public enum ErrorCode {
  INVALID_REQUEST(400),
  UNAUTHENTICATED(401),
  FORBIDDEN(403),
  NOT_FOUND(404),
  LIMIT_EXCEEDED(413),
  OVERLOADED(429),
  UNAVAILABLE(503),
  OUTCOME_UNKNOWN(504),
  /** The request's session or position covers plans that a restore may have lost. */
  HISTORY_LOST(503),

  /** The request needs plans that are, or may be, only in an archive. */
  ARCHIVED(410);

  private final int httpStatus;

  ErrorCode(int httpStatus) {
    this.httpStatus = httpStatus;
  }

  public int getHttpStatus() {
    return httpStatus;
  }

  /** Returns the code as the API spells it. */
  public String getApiName() {
    return name().toLowerCase(Locale.ROOT);
  }
}
