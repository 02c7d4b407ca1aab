package com.nightjar.skyway.api;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.Comparator;
import java.util.stream.Stream;

/** The body of every failed request. */
public record ErrorAnswer(Detail error) {
  /** A code for programs and a message for people. */
  public record Detail(String code, String message) {}

  public static ErrorAnswer of(RequestException exception) {
    return new ErrorAnswer(new Detail(exception.getCode().getApiName(), exception.getMessage()));
  }

  /**
   * Returns the failure with this message and the code that it names, or else the first of {@code
   * httpStatus}.
   */
  public RequestException toException(int httpStatus) {
    ErrorCode code =
        Stream.of(ErrorCode.values())
            .filter(candidate -> candidate.getHttpStatus() == httpStatus)
            .min(Comparator.comparing(candidate -> !candidate.getApiName().equals(error.code())))
            .orElse(httpStatus < 500 ? ErrorCode.INVALID_REQUEST : ErrorCode.OUTCOME_UNKNOWN);
    return new RequestException(code, error.message());
  }
}
