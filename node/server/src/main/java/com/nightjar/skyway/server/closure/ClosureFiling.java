package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.Contingencies;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.server.closure.ClosureVersions.Version;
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
 */
final class ClosureFiling {
  /** The wait for all verdicts together. */
  private static final long WAIT_MILLIS = 15_000;

  /** A plan gets no position later than this after the read on which it rests. */
  private static final long MAX_READ_AGE_MICROS = 5_000_000;

  /** How far a client's estimate of the service time may lie behind the positions. */
  private static final long MAX_AS_OF_ERROR_MICROS = 2_000_000;

  private final Airspace airspace;
  private final ReplicaCalls replica;
  private final PlanService plans;
  private final ReadService reads;
  private final Executor workers;
  private final RequestContext context;
  private final Plan request;
  private final Constraint freeze;
  private final ClosureVersions versions;
  private final long asOfPosition;

  private long position;
  private long readStartPosition;
  private int retryCount;
  private @Nullable PlanId lastSavedId;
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
      long asOfNanos) {
    this.airspace = airspace;
    this.replica = replica;
    this.plans = plans;
    this.reads = reads;
    this.workers = workers;
    this.context = context;
    this.request = request;
    freeze = request.constraints().getFirst();
    retryCount = request.options().retryCount();
    versions =
        new ClosureVersions(
            replica, PlanCodec.encodePlan(request, airspace), /* ignoresPermits= */ false);
    // Positions may lead or lag the service time, so only the age of the request carries over.
    long ageMicros = TimeUnit.NANOSECONDS.toMicros(replica.getTimeNanos() - asOfNanos);
    readStartPosition = replica.getClockPosition();
    long sentPosition =
        readStartPosition
            - Positions.createPosition(
                Math.clamp(ageMicros, 0, Positions.getMicros(readStartPosition)), 0);
    // A request follows the plans of its session, but a resend's session also covers later ones.
    asOfPosition =
        Math.clamp(
            context.session(),
            sentPosition,
            sentPosition + Positions.createPosition(MAX_AS_OF_ERROR_MICROS, 0));
  }

  /** Yields the closure's plan, which is inactive if it was reopened after the request was made. */
  CompletableFuture<PlanAnswer> closeArea() {
    return versions
        .readLatestPosition(context)
        .thenCompose(latestPosition -> {
          position = latestPosition;
          return Futures.repeatStep(() ->
              versions.listVersions(context, position).thenComposeAsync(this::takeStep, workers));
        })
        .thenApply(_ -> Objects.requireNonNull(outcome))
        .exceptionally(this::throwFailure);
  }

  /** Yields false once there is an {@link #outcome}. */
  private CompletableFuture<Boolean> takeStep(List<Version> allVersions) {
    List<Version> repeated = allVersions.reversed().stream().filter(this::repeatsVersion).toList();
    List<Version> targets = new ArrayList<>();
    Window window = freeze.window();
    for (Version version : repeated) {
      if (version.isActive() && joinWindows(window, version.window()) instanceof Window joined) {
        targets.add(version);
        window = joined;
      }
    }
    if (targets.size() == 1 && coversRequest(targets.getFirst().window())) {
      return readOutcome(
          targets.getFirst().id(), targets.getFirst().position(), /* wasActive= */ true);
    }
    boolean isOpen = repeated.stream().noneMatch(Version::isActive);
    boolean isCovered = targets.stream().anyMatch(target -> coversRequest(target.window()));
    for (Version version : repeated) {
      // A shorter version that remains must not be extended over the reopened slots.
      if ((isOpen || (!isCovered && coversRequest(version.window())))
          && version.replacement() instanceof Replacement reopening
          && reopening.position() > asOfPosition) {
        return readOutcome(version.id(), reopening.position(), /* wasActive= */ false);
      }
    }
    return submitFreeze(window, targets.stream().map(Version::id).toList());
  }

  /** Returns whether {@code version} may stem from an earlier, concurrent or later repetition. */
  private boolean repeatsVersion(Version version) {
    Window own = freeze.window();
    Window other = version.window();
    return (other.startNanos() <= own.startNanos() && other.endNanos() <= own.endNanos())
        || version.isConcurrentWith(own)
        || (version.position() > asOfPosition && other.endNanos() >= own.endNanos());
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

  private CompletableFuture<Boolean> submitFreeze(Window window, List<PlanId> targets) {
    Plan plan =
        request
            .withEffects(List.of(), List.of(freeze.withWindow(window)), targets)
            .withOptions(request.options().withRetryCount(retryCount));
    long until =
        Math.max(position, readStartPosition) + Positions.createPosition(MAX_READ_AGE_MICROS, 0);
    CompletableFuture<SubmitAnswer> submission =
        plans.submitPlan(
            context.withSession(position), plan, WAIT_MILLIS, until, Function.identity());
    replica.flushRequests();
    return submission.thenCompose(verdict -> {
      // The listing omits a freeze whose schedule covers no recent slot of its window.
      boolean isUnlisted =
          verdict.id().equals(lastSavedId) && Boolean.TRUE.equals(verdict.active());
      lastSavedId = verdict.id();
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
      return (verdict.status() == PlanStatus.ADMITTED && !isUnlisted) || hasLostRace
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

  private PlanAnswer throwFailure(Throwable failure) {
    throw Failures.getWriteFailure(failure, lastSavedId != null);
  }
}
