package com.nightjar.skyway.bench.load;

import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One request to one node. It completes exactly once, on its event loop. */
final class HttpAttempt {
  /** The request was written, and the connection closed or the timeout passed. */
  static final int NO_ANSWER = -1;

  /** The request was never written. */
  static final int NOT_SENT = -2;

  /** Receives an HTTP status or one of the two codes above, and the body or a description. */
  @FunctionalInterface
  interface Listener {
    void onComplete(int status, byte[] body, @Nullable CharSequence steeringHeader);
  }

  private final AttemptTimeouts timeouts;
  final PostRequest request;
  private final Listener listener;

  /** The response's {@code Skyway-Steer} header. */
  private @Nullable CharSequence steeringHeader;

  private @Nullable Runnable cancellation;
  private boolean isComplete;

  HttpAttempt(AttemptTimeouts timeouts, PostRequest request, Listener listener) {
    this.timeouts = timeouts;
    this.request = request;
    this.listener = listener;
  }

  boolean isComplete() {
    return isComplete;
  }

  /** Records that the request is written. {@code onAbandoned} must discard any later answer. */
  void markSent(Runnable onAbandoned) {
    cancellation = onAbandoned;
    timeouts.startTimer(this);
  }

  void setSteeringHeader(@Nullable CharSequence header) {
    steeringHeader = header;
  }

  boolean isSent() {
    return cancellation != null;
  }

  /** Empties {@code attempts} first, because a listener may add to it. */
  static void failAttempts(Collection<HttpAttempt> attempts, String reason) {
    List<HttpAttempt> failedAttempts = List.copyOf(attempts);
    attempts.clear();
    failedAttempts.forEach(attempt -> attempt.failAttempt(reason));
  }

  void completeAttempt(int status, byte[] body) {
    if (!isComplete) {
      isComplete = true;
      listener.onComplete(status, body, steeringHeader);
    }
  }

  /** Gives up, and cancels the request so that a late answer reaches no other request. */
  void failAttempt(String reason) {
    if (!isComplete) {
      completeAttempt(
          cancellation == null ? NOT_SENT : NO_ANSWER, reason.getBytes(StandardCharsets.UTF_8));
      if (cancellation != null) {
        cancellation.run();
      }
    }
  }
}
