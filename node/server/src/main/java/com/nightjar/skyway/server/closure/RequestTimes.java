package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestTime;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Converts the {@code as_of} of a request. */
final class RequestTimes {
  private RequestTimes() {}

  /** Without {@code asOfNanos}, the request was first sent when it arrived. */
  static RequestTime createRequestTime(
      ReplicaCalls replica, RequestContext context, @Nullable Long asOfNanos) {
    long nowNanos = replica.getTimeNanos();
    long leadMicros =
        Positions.getMicros(replica.getClockPosition()) - TimeUnit.NANOSECONDS.toMicros(nowNanos);
    long sentNanos =
        asOfNanos != null ? asOfNanos : nowNanos - (System.nanoTime() - context.arrivalNanos());
    // A filing time includes any lead of the position clock that is too small to be recorded.
    return new RequestTime(
        TimeUnit.NANOSECONDS.toMicros(sentNanos)
            + (Math.abs(leadMicros) < EncodedPlan.MIN_CLOCK_OFFSET_MICROS ? leadMicros : 0),
        context.session());
  }
}
