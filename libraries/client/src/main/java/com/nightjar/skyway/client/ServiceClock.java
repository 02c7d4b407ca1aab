package com.nightjar.skyway.client;

import com.nightjar.skyway.api.RecoveryAnswer;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.RequestException;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.time.Instant;
import org.jspecify.annotations.Nullable;

/** The cluster's time, as an offset from this machine's clock. It is thread-safe. */
final class ServiceClock {
  /** A step of this machine's clock, or its suspension, by more than this ends a sample too. */
  private static final Duration MAX_SAMPLE_AGE = Duration.ofSeconds(10);

  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private record Sample(Instant localTime, Instant serviceTime) {}

  private final RequestSender sender;
  private final LayoutCache layout;
  private volatile @Nullable Sample lastSample;

  ServiceClock(RequestSender sender, LayoutCache layout) {
    this.sender = sender;
    this.layout = layout;
  }

  Instant readTime() {
    if (lastSample instanceof Sample sample) {
      Duration age = sample.localTime().until(Instant.now());
      if (!age.isNegative() && age.compareTo(MAX_SAMPLE_AGE) < 0) {
        return sample.serviceTime().plus(age);
      }
    }
    Instant serviceTime = requestTime(sender.createDeadlineNanos());
    lastSample = new Sample(Instant.now(), serviceTime);
    return serviceTime;
  }

  /** A node that does not vote yet has only its own clock. */
  Instant requestTime(long deadlineNanos) {
    Destination destination = Destination.of(layout.getView().router().listAllEndpoints());
    while (deadlineNanos - System.nanoTime() > 0) {
      HttpResponse<byte[]> response =
          sender.sendRequest(destination, new ApiRequest("/v1/recovery", null), deadlineNanos);
      RecoveryAnswer answer = RequestSender.parseResponse(response.body(), RecoveryAnswer.class);
      if (answer.voting()) {
        return answer.serviceTime();
      }
      sender.reportFailure(RequestSender.getEndpoint(response));
      try {
        RequestSender.sleepWithJitter(RETRY_DELAY);
      } catch (InterruptedException _) {
        throw RequestSender.createInterruption();
      }
    }
    throw new RequestException(
        ErrorCode.UNAVAILABLE, "no node knows the service time: all that answer are in recovery");
  }
}
