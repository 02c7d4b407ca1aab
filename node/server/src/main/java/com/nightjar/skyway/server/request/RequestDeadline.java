package com.nightjar.skyway.server.request;

import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.replica.Submission;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * The {@link System#nanoTime} after which no plan of a request gets a position. See
 * journal/request-deadlines.md.
 *
 * @param earliestArrivalNanos when the request can have reached the node, if that was paused
 */
public record RequestDeadline(long nanos, long earliestArrivalNanos) {

  /** A client may assume after a minute that a plan which it cannot find was not filed. */
  public static final Duration MAX_AGE = Duration.ofSeconds(45);

  /** Returns the latest deadline of a request that arrived at {@code arrivalNanos}. */
  public static RequestDeadline ofArrival(long arrivalNanos) {
    return new RequestDeadline(arrivalNanos + MAX_AGE.toNanos(), arrivalNanos);
  }

  /** Returns the earlier of this deadline and {@code timeoutMicros} after {@code nowNanos}. */
  public RequestDeadline limitTo(long nowNanos, long timeoutMicros) {
    return timeoutMicros < getRemainingMicros(nowNanos)
        ? new RequestDeadline(
            nowNanos + TimeUnit.MICROSECONDS.toNanos(Math.max(0, timeoutMicros)),
            earliestArrivalNanos)
        : this;
  }

  public long getRemainingMicros(long nowNanos) {
    return TimeUnit.NANOSECONDS.toMicros(nanos - nowNanos);
  }

  /**
   * Returns the position that the position clock reaches at the deadline. All shards share that
   * clock, even while their service times differ. Read {@code nowNanos} after the other clocks, so
   * that a pause in between shortens the result.
   */
  long getLastPosition(long clockPosition, long serviceMicros, long nowNanos) {
    long remainingMicros = getRemainingMicros(nowNanos);
    if (remainingMicros <= 0) {
      return Submission.EXPIRED_POSITION;
    }
    // The position clock runs at half speed until it no longer leads the service time.
    long leadMicros = Positions.getMicros(clockPosition) - serviceMicros;
    return clockPosition
        + Positions.createPosition(
            remainingMicros - Math.clamp(leadMicros, 0, remainingMicros / 2), 0);
  }
}
