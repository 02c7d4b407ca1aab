package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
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

  /** A first attempt's first version gets no position more than this above its request's read. */
  static final long LEASE_MICROS = 250_000;

  /** The same for any attempt. */
  static final long MAX_LEASE_MICROS = 5_000_000;

  /** The filing of a version that closed the area or changed its window. */
  record Request(long position, long filedMicros, Window window, Permits permits) {
    /**
     * A delayed copy with relative times has the same duration or the same end. If it is filed
     * after the other's lease, it has seen that version, and so is separate on purpose.
     */
    boolean isConcurrentWith(Request other) {
      long startShift = window.startNanos() - other.window.startNanos();
      long endShift = window.endNanos() - other.window.endNanos();
      boolean isWithinLease = position <= other.getLeaseEnd() && other.position <= getLeaseEnd();
      return permits.equals(other.permits)
          && window.overlapsWindow(other.window)
          && (isWithinLease
              ? isSmall(endShift) || isSmall(endShift - startShift)
              : isSmall(endShift) && isSmall(startShift));
    }

    private static boolean isSmall(long shiftNanos) {
      return Math.abs(shiftNanos) < MAX_CONCURRENT_SHIFT_NANOS;
    }

    /** Returns the highest position of a first attempt that has missed this version. */
    long getLeaseEnd() {
      return position + Positions.createPosition(LEASE_MICROS, 0);
    }
  }

  boolean isActive() {
    return replacement == null;
  }

  /** Returns the highest position of an attempt with {@code leaseMicros} that missed this chain. */
  long getLeaseEnd(long leaseMicros) {
    return firstRequests.stream().mapToLong(Request::position).max().orElseThrow()
        + Positions.createPosition(leaseMicros, 0);
  }

  /** Returns whether the two chains began with concurrent copies of one request. */
  boolean isConcurrentWith(ClosureVersion other) {
    return firstRequests.stream()
        .anyMatch(first -> other.firstRequests.stream().anyMatch(first::isConcurrentWith));
  }
}
