package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestTime;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.WriteAttempt;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts the {@code as_of} of a request. */
final class RequestTimes {
  /** A detected pause is longer. */
  private static final long MAX_ARRIVAL_ERROR_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  private RequestTimes() {}

  /** Without {@code asOfNanos}, the request was first sent when it can first have arrived. */
  static RequestTime createRequestTime(
      ReplicaCalls replica, RequestContext context, @Nullable Long asOfNanos) {
    long nowNanos = replica.getTimeNanos();
    long leadMicros =
        Positions.getMicros(replica.getClockPosition()) - TimeUnit.NANOSECONDS.toMicros(nowNanos);
    long sentNanos = asOfNanos != null ? asOfNanos : findEarliestSendNanos(context, nowNanos);
    // A filing time includes any lead of the position clock that is too small to be recorded.
    return new RequestTime(
        TimeUnit.NANOSECONDS.toMicros(sentNanos)
            + (Math.abs(leadMicros) < EncodedPlan.MIN_CLOCK_OFFSET_MICROS ? leadMicros : 0),
        context.session());
  }

  /** Returns whether a pause of the node leaves the time of the request's arrival unknown. */
  static boolean isArrivalUnknown(RequestContext context) {
    return context.arrivalNanos() - findEarliestArrivalNanos(context) > MAX_ARRIVAL_ERROR_NANOS;
  }

  /** A request was sent after the position of its session, which may be later than a pause. */
  private static long findEarliestSendNanos(RequestContext context, long serviceNanos) {
    long offsetNanos = serviceNanos - System.nanoTime();
    return Math.clamp(
        TimeUnit.MICROSECONDS.toNanos(Positions.getMicros(context.session())),
        offsetNanos + findEarliestArrivalNanos(context),
        offsetNanos + context.arrivalNanos());
  }

  private static long findEarliestArrivalNanos(RequestContext context) {
    return context.write() instanceof WriteAttempt write
        ? Math.min(context.arrivalNanos(), write.getDeadline().earliestArrivalNanos())
        : context.arrivalNanos();
  }
}
