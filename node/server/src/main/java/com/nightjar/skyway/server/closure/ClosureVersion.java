package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Window;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One plan in a closure's chain of replacements, as of a read.
 *
 * @param flightId the version of the flight that a declaration names
 * @param request what set the window. A change of permits keeps that of its target
 * @param firstRequests those of the versions without a target that lead to this one
 * @param hasListedPermits whether this or an earlier version has the permits of the plan whose
 *     versions are listed
 */
record ClosureVersion(
    PlanId id,
    long position,
    Window window,
    Permits permits,
    @Nullable PlanId flightId,
    Request request,
    List<Request> firstRequests,
    boolean hasListedPermits,
    @Nullable Replacement replacement) {
  /** The windows of concurrent requests with equal relative times differ by less than this. */
  static final long MAX_CONCURRENT_SHIFT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** The filing of a version that closed the area or changed its window. */
  record Request(long position, long filedMicros, Window window, Permits permits) {
    boolean isConcurrentWith(Request other) {
      return permits.equals(other.permits)
          && Math.abs(window.startNanos() - other.window.startNanos()) < MAX_CONCURRENT_SHIFT_NANOS
          && Math.abs(window.endNanos() - other.window.endNanos()) < MAX_CONCURRENT_SHIFT_NANOS
          && window.overlapsWindow(other.window);
    }
  }

  boolean isActive() {
    return replacement == null;
  }

  /** Returns whether the two chains began with concurrent copies of one request. */
  boolean isConcurrentWith(ClosureVersion other) {
    return firstRequests.stream()
        .anyMatch(first -> other.firstRequests.stream().anyMatch(first::isConcurrentWith));
  }
}
