package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.request.Failures;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Counts the answers to authenticated submissions of plans and flights, over HTTP and gRPC. It is
 * thread-safe.
 */
public final class SubmissionMetrics {
  private final Counter submissions;
  private final Counter refusals;
  private final Counter unknownOutcomes;

  public SubmissionMetrics(MeterRegistry registry) {
    submissions =
        Counter.builder("skyway.api.submissions")
            .description("Plans and flights that this node has answered")
            .register(registry);
    refusals =
        Counter.builder("skyway.api.refused.submissions")
            .description("Submissions that were refused and not saved")
            .register(registry);
    unknownOutcomes =
        Counter.builder("skyway.api.unknown.outcomes")
            .description("Submissions that were answered with 504")
            .register(registry);
  }

  public void recordStatus(int httpStatus) {
    submissions.increment();
    if (httpStatus == ErrorCode.OUTCOME_UNKNOWN.getHttpStatus()) {
      unknownOutcomes.increment();
    } else if (httpStatus >= 400) {
      refusals.increment();
    }
  }

  /** Records {@code refusal} if and when {@code authentication} succeeds. */
  public void recordEarlyRefusal(CompletableFuture<?> authentication, Throwable refusal) {
    var _ =
        authentication.thenRun(
            () -> recordStatus(Failures.getRequestException(refusal).getCode().getHttpStatus()));
  }

  /** Returns {@code counters} with the counts of submissions, refusals and unknown outcomes. */
  public Map<String, Long> addToMap(Map<String, Long> counters) {
    Map<String, Long> result = new LinkedHashMap<>(counters);
    result.put("api_submissions", (long) submissions.count());
    result.put("api_refused_submissions", (long) refusals.count());
    result.put("api_unknown_outcomes", (long) unknownOutcomes.count());
    return result;
  }

  /** Returns {@code submission}, after recording its outcome. */
  public <T> CompletableFuture<T> recordOutcome(CompletableFuture<T> submission) {
    CompletableFuture<T> result = new CompletableFuture<>();
    // whenComplete would wrap each refusal in an exception with a stack trace.
    var _ =
        submission.handle((answer, failure) -> {
          RequestException error = failure == null ? null : Failures.getRequestException(failure);
          recordStatus(error == null ? 200 : error.getCode().getHttpStatus());
          return error == null ? result.complete(answer) : result.completeExceptionally(error);
        });
    return result;
  }
}
