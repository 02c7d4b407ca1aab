package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.replica.TimeAgreement;
import com.nightjar.skyway.server.scheduling.PeriodicTask;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Gives each write its deadline, when the node reads it. It is thread-safe. */
public final class DeadlineService implements AutoCloseable {

  private final ReplicaService replica;
  private final PauseDetector pauses;

  /** It runs nothing else, because a long task would look like a pause. */
  private final ScheduledExecutorService pollingThread =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("pause-detector").daemon().factory());

  public DeadlineService(ReplicaService replica) {
    this(replica, new PauseDetector(System::nanoTime));
    PeriodicTask.startTask(pollingThread, PauseDetector.POLL_INTERVAL, pauses::pollClock);
  }

  /** Leaves the polling of {@code pauses} to the caller. */
  DeadlineService(ReplicaService replica, PauseDetector pauses) {
    this.replica = replica;
    this.pauses = pauses;
  }

  /** Parses the value of {@code Skyway-Deadline}, which is null if the request has none. */
  public static @Nullable Long parseDeadline(@Nullable String text) {
    try {
      return text == null ? null : Long.parseLong(text);
    } catch (NumberFormatException _) {
      throw RequestException.createInvalid(
          "Skyway-Deadline is \"%.64s\", expected the service time in Unix milliseconds", text);
    }
  }

  /**
   * Returns the deadline of a request that is read now. {@code statedMillis} is its sender's, in
   * service time. That one counts as passed at a node that does not know the service time.
   */
  public RequestDeadline createDeadline(@Nullable Long statedMillis) {
    RequestDeadline limit = RequestDeadline.ofArrival(pauses.getEarliestArrivalNanos());
    if (statedMillis == null) {
      return limit;
    }
    long nowNanos = System.nanoTime();
    long timeoutMicros =
        findServiceMillis() instanceof Long serviceMillis && statedMillis > serviceMillis
            ? TimeUnit.MILLISECONDS.toMicros(statedMillis - serviceMillis)
            : 0;
    return limit.limitTo(nowNanos, timeoutMicros);
  }

  /** Shortens {@code deadline} to a timeout that started when its request reached the node. */
  public RequestDeadline applyTimeout(RequestDeadline deadline, long timeoutMicros) {
    return deadline.limitTo(
        System.nanoTime(), timeoutMicros - TimeUnit.NANOSECONDS.toMicros(pauses.getPausedNanos()));
  }

  /** Returns null until the node votes, because it may have only its own clock. */
  public @Nullable Long findServiceMillis() {
    return replica.getTimeAgreement() == TimeAgreement.UNKNOWN
        ? null
        : TimeUnit.MICROSECONDS.toMillis(replica.getServiceMicros());
  }

  /** Returns whether a write would now expire, because of a pause. */
  public boolean isDrainingExpiredInput() {
    return createDeadline(null).getRemainingMicros(System.nanoTime()) <= 0;
  }

  /** Reports a read that may have left input in its socket. */
  public void recordUnreadInput() {
    pauses.recordUnreadInput();
  }

  @Override
  public void close() {
    pollingThread.shutdownNow();
  }
}
