package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Interprets the exception of a failed future. */
public final class Failures {
  private static final Logger LOGGER = LoggerFactory.getLogger(Failures.class);

  /** Ends the refusal of one submission, and does not hold for a request that has made others. */
  private static final Pattern NOT_SAVED_CLAUSE =
      Pattern.compile("; (the plan|this attempt) is not saved");

  /** A dependent stage passes it on, and would wrap any other exception with a stack trace. */
  private static final class StacklessCompletionException extends CompletionException {
    private static final long serialVersionUID = 1;

    StacklessCompletionException(RequestException cause) {
      super(cause.getMessage(), cause);
    }

    @Override
    public synchronized Throwable fillInStackTrace() {
      return this;
    }
  }

  private Failures() {}

  /** Returns a future that has failed with {@code error}, for refusals that come at a high rate. */
  public static <T> CompletableFuture<T> createFailedFuture(RequestException error) {
    return CompletableFuture.failedFuture(new StacklessCompletionException(error));
  }

  /** Returns the failure to report. A defect is logged, and claims nothing about the outcome. */
  public static RequestException getRequestException(Throwable failure) {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (cause instanceof RequestException exception) {
      return exception;
    }
    LOGGER.error("A request failed unexpectedly", failure);
    return new RequestException(ErrorCode.OUTCOME_UNKNOWN, "internal error; see the node's log");
  }

  /** Once a request may have saved a plan, no failure of it may be reported as a refusal. */
  public static RequestException getWriteFailure(Throwable failure, boolean mayHaveSavedPlan) {
    RequestException error = getRequestException(failure);
    return mayHaveSavedPlan && error.getCode() != ErrorCode.OUTCOME_UNKNOWN
        ? new RequestException(
            ErrorCode.OUTCOME_UNKNOWN,
            NOT_SAVED_CLAUSE.matcher(error.getMessage()).replaceAll("")
                + "; the request may have saved a plan, so send it again")
        : error;
  }
}
