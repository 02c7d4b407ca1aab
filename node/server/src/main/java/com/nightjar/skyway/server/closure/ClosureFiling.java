package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Permits;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RequestTime;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.read.ReadService;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One request to close an area. Each step reads the active versions that the request repeats, and
 * replaces them by one freeze over all their windows and its own. The request ends once a read
 * shows a single version that covers it, so the later of two concurrent requests merges both.
 *
 * <p>An extension is conditional on its targets. A first version has none, so its read gives it a
 * lease: it gets no position later than that after the read. {@link ClosureService#getClosure}
 * reads through the leases of all requests that may have missed a first version. So a reopening
 * cancels their freezes too, however long their nodes pause.
 */
final class ClosureFiling {
  /** The wait for all verdicts together. */
  private static final long WAIT_MILLIS = 15_000;

  /** The leases of successive attempts. The later ones close the area in a slow cluster. */
  private static final List<Long> LEASE_MICROS =
      List.of(ClosureVersion.LEASE_MICROS, 1_000_000L, ClosureVersion.MAX_LEASE_MICROS);

  private final Airspace airspace;
  private final ReplicaCalls replica;
  private final PlanService plans;
  private final ReadService reads;
  private final Executor workers;
  private final RequestContext context;
  private final Plan request;
  private final Constraint.Freeze freeze;
  private final ClosureVersions versions;
  private final RequestTime requestTime;

  private long position;
  private int retryCount;
  private int leaseIndex;
  private @Nullable PlanAnswer outcome;

  /** {@code request} is a valid plan with only a freeze, which the caller may file. */
  ClosureFiling(
      Airspace airspace,
      ReplicaCalls replica,
      PlanService plans,
      ReadService reads,
      Executor workers,
      RequestContext context,
      Plan request,
      RequestTime requestTime) {
    this.airspace = airspace;
    this.replica = replica;
    this.plans = plans;
    this.reads = reads;
    this.workers = workers;
    this.context = context;
    this.request = request;
    this.requestTime = requestTime;
    freeze = (Constraint.Freeze) request.constraints().getFirst();
    retryCount = request.options().retryCount();
    versions = new ClosureVersions(replica, workers, PlanCodec.encodePlan(request, airspace));
  }

  /** Yields the closure's plan, which is inactive if it was reopened after the request was made. */
  CompletableFuture<PlanAnswer> closeArea() {
    return readLatestPosition()
        .thenCompose(_ ->
            Futures.repeatStep(() ->
                versions.listVersions(context, position).thenComposeAsync(this::takeStep, workers)))
        .thenApply(_ -> Objects.requireNonNull(outcome));
  }

  private CompletableFuture<Boolean> readLatestPosition() {
    return versions
        .readLatestPosition(context)
        .thenApply(latestPosition -> {
          position = Math.max(position, latestPosition);
          return true;
        });
  }

  /** Yields false once there is an {@link #outcome}. */
  private CompletableFuture<Boolean> takeStep(ClosureVersions.Listing listing) {
    position = Math.max(position, listing.through());
    List<ClosureVersion> repeated =
        listing.versionById().values().stream().filter(this::repeatsVersion).toList().reversed();
    List<ClosureVersion> targets = new ArrayList<>();
    Window window = freeze.window();
    for (ClosureVersion version : repeated) {
      if (version.isActive() && joinWindows(window, version.window()) instanceof Window joined) {
        targets.add(version);
        window = joined;
      }
    }
    if (targets.size() == 1 && coversRequest(targets.getFirst().window())) {
      ClosureVersion version = targets.getFirst();
      return readOutcome(version.id(), version.position(), /* wasActive= */ true);
    }
    boolean isOpen = repeated.stream().noneMatch(ClosureVersion::isActive);
    boolean isCovered = targets.stream().anyMatch(target -> coversRequest(target.window()));
    for (ClosureVersion version : repeated) {
      // A shorter version that remains must not be extended over the reopened slots.
      if ((isOpen || (!isCovered && coversRequest(version.window())))
          && version.replacement() instanceof Replacement replacement
          && !keepsFreeze(listing.versionById().get(replacement.id()), version)
          && precedesFiling(replacement.position(), replacement.getFiledMicros())) {
        return readOutcome(version.id(), replacement.position(), /* wasActive= */ false);
      }
    }
    if (!targets.isEmpty()) {
      return submitFreeze(window, targets, Long.MAX_VALUE);
    }
    long leaseEnd = findLeaseEnd(listing);
    position = Math.max(position, leaseEnd);
    return leaseEnd > listing.through()
        ? CompletableFuture.completedFuture(true)
        : submitFirstVersion(listing.through());
  }

  /** Returns whether {@code version} may stem from an earlier, concurrent or later repetition. */
  private boolean repeatsVersion(ClosureVersion version) {
    Window own = freeze.window();
    ClosureVersion.Request other = version.request();
    long shiftNanos = ClosureVersion.MAX_CONCURRENT_SHIFT_NANOS;
    return version.hasListedPermits()
        && other.window().overlapsWindow(own)
        && (other.window().startNanos() - shiftNanos
                < Math.max(own.startNanos(), replica.getTimeNanos())
            || (precedesFiling(other.position(), other.filedMicros())
                && other.window().endNanos() > own.endNanos() - shiftNanos));
  }

  /** An extension and a change of permits are no reopening. */
  private boolean keepsFreeze(@Nullable ClosureVersion next, ClosureVersion version) {
    return next != null
        && next.window().startNanos()
            <= Math.max(version.window().startNanos(), replica.getTimeNanos())
        && next.window().endNanos() >= version.window().endNanos();
  }

  private boolean precedesFiling(long filedPosition, long filedMicros) {
    return requestTime.precedesFiling(
        filedPosition, filedMicros, TimeUnit.NANOSECONDS.toMicros(replica.getTimeNanos()));
  }

  /** Returns the union of two overlapping windows, or null if no contingency can cover its rest. */
  private @Nullable Window joinWindows(Window first, Window second) {
    long startNanos = Math.min(first.startNanos(), second.startNanos());
    long endNanos = Math.max(first.endNanos(), second.endNanos());
    long minStartNanos = endNanos - Contingencies.MAX_DURATION.toNanos();
    if (!request.isContingency() || startNanos >= minStartNanos) {
      return new Window(startNanos, endNanos);
    }
    return minStartNanos <= replica.getTimeNanos() ? new Window(minStartNanos, endNanos) : null;
  }

  /** Returns whether {@code window} has every slot of the request that has not passed. */
  private boolean coversRequest(Window window) {
    Window slots = airspace.alignWindow(window);
    return slots.startNanos() <= Math.max(freeze.window().startNanos(), replica.getTimeNanos())
        && (window.isOpenEnded() || slots.endNanos() >= freeze.window().endNanos());
  }

  /** A separate closure that overlaps another one's window must not look concurrent with it. */
  private long findLeaseEnd(ClosureVersions.Listing listing) {
    return listing.versionById().values().stream()
        .filter(version ->
            version.isActive()
                && version.hasListedPermits()
                && version.window().overlapsWindow(freeze.window()))
        .mapToLong(version -> version.getLeaseEnd(ClosureVersion.LEASE_MICROS))
        .max()
        .orElse(Positions.ORIGIN);
  }

  /** After an attempt without a position, the next step reads again, with a longer lease. */
  private CompletableFuture<Boolean> submitFirstVersion(long through) {
    return submitFreeze(freeze.window(), List.of(), through + getLease(leaseIndex))
        .exceptionallyCompose(failure -> {
          RequestException error = Failures.getRequestException(failure);
          boolean mayHaveExpired =
              error.getCode() == ErrorCode.UNAVAILABLE
                  || error.getCode() == ErrorCode.OUTCOME_UNKNOWN;
          return mayHaveExpired
                  && ++leaseIndex < LEASE_MICROS.size()
                  && context.getRemainingMillis(WAIT_MILLIS) > 0
              ? readLatestPosition()
              : Failures.createFailedFuture(error);
        });
  }

  private static long getLease(int index) {
    return Positions.createPosition(LEASE_MICROS.get(index), 0);
  }

  private CompletableFuture<Boolean> submitFreeze(
      Window window, List<ClosureVersion> targets, long until) {
    Permits permits =
        targets.stream()
            .map(ClosureVersion::permits)
            .reduce(Permits::intersectPermits)
            .orElse(freeze.permits());
    Plan plan =
        request
            .withEffects(
                List.of(),
                List.of(freeze.withPermits(permits).withWindow(window)),
                targets.stream().map(ClosureVersion::id).toList())
            .withOptions(request.options().withRetryCount(retryCount));
    CompletableFuture<SubmitAnswer> submission =
        plans.submitPlan(
            context.withSession(position), plan, WAIT_MILLIS, until, Function.identity());
    replica.flushRequests();
    return submission.thenCompose(verdict -> {
      if (!(verdict.position() instanceof String text)
          || context.getRemainingMillis(WAIT_MILLIS) == 0) {
        throw new RequestException(
            ErrorCode.OUTCOME_UNKNOWN,
            "plan %s is saved, but the closure is not confirmed after %d ms; send the same request again"
                .formatted(verdict.id(), WAIT_MILLIS));
      }
      position = Math.max(position, Positions.parsePosition("position", text));
      // An equal plan was reopened before this request, so the next one needs another id.
      if (verdict.replacedBy() != null) {
        retryCount++;
      }
      boolean hasLostRace =
          verdict.conflict() instanceof ConflictAnswer conflict && conflict.target() != null;
      return verdict.status() == PlanStatus.ADMITTED || hasLostRace
          ? CompletableFuture.completedFuture(true)
          : readOutcome(verdict.id(), position, /* wasActive= */ false);
    });
  }

  /** Yields true if a concurrent plan has replaced {@code id} since the listing that chose it. */
  private CompletableFuture<Boolean> readOutcome(PlanId id, long minPosition, boolean wasActive) {
    position = Math.max(position, minPosition);
    CompletableFuture<PlanAnswer> read = reads.getPlan(context.withSession(position), id);
    replica.flushRequests();
    return read.thenApply(answer -> {
      outcome = answer;
      position =
          Math.max(position, Positions.parsePosition("through", answer.appliedSet().through()));
      return wasActive && answer.replacedBy() != null;
    });
  }
}
