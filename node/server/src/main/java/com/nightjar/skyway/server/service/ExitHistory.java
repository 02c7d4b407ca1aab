package com.nightjar.skyway.server.service;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FreezeExit;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.replica.ReadBound;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Orders an exit and closures by their first versions, which it finds through {@code replaces}. */
final class ExitHistory {
  /** The earlier versions that one traversal reads. Beyond them, a closure binds the exit. */
  private static final int MAX_VERSION_COUNT = 1024;

  private final ReplicaCalls replica;
  private final RequestContext context;
  private final ReadBound bound;
  private final FreezeExit exit;
  private final Airspace airspace;

  /** The lowest known position of a version of the flight with {@link #exit}. */
  private long exitPosition = Long.MAX_VALUE;

  private @Nullable RequestException readError;

  ExitHistory(
      ReplicaCalls replica,
      RequestContext context,
      ReadBound bound,
      FreezeExit exit,
      Airspace airspace) {
    this.replica = replica;
    this.context = context;
    this.bound = bound;
    this.exit = exit;
    this.airspace = airspace;
  }

  CompletableFuture<?> readExitPosition(Collection<PlanId> targetIds) {
    return visitVersions(
        targetIds,
        version -> {
          boolean hasExit = exit.equals(PlanCodec.decodeOptions(version.plan().content()).exit());
          if (hasExit) {
            exitPosition = Math.min(exitPosition, version.position());
          }
          return hasExit;
        });
  }

  /**
   * Follows {@link #readExitPosition}. Yields whether it is certain that no version of {@code
   * closureIds} had a closure that bound the exit at its first position.
   */
  CompletableFuture<Boolean> isFiledAfterExit(Collection<PlanId> closureIds) {
    AtomicBoolean hasOlderClosure = new AtomicBoolean();
    return visitVersions(
            closureIds,
            version -> {
              boolean isNewer = version.position() > exitPosition;
              if (!isNewer && bindsExit(version)) {
                hasOlderClosure.set(true);
              }
              return isNewer;
            })
        .thenApply(isComplete -> isComplete && !hasOlderClosure.get());
  }

  /** Returns the error of a version whose shard did not answer, or null if there is none. */
  @Nullable RequestException getReadError() {
    return readError;
  }

  private boolean bindsExit(DecidedPlan version) {
    return Closures.listClosures(version.plan().decodePlan()).stream()
        .anyMatch(closure ->
            !(closure instanceof Constraint.Freeze freeze && exit.startsUnder(freeze, airspace)));
  }

  /**
   * Visits the plans {@code ids}, and the targets of each version for which {@code visitor} returns
   * true. Yields whether it could read all of them.
   */
  private CompletableFuture<Boolean> visitVersions(
      Collection<PlanId> ids, Predicate<DecidedPlan> visitor) {
    Queue<PlanId> pendingIds = new ArrayDeque<>(ids);
    Consumer<DecidedPlan> visitVersion =
        version -> {
          if (visitor.test(version)) {
            pendingIds.addAll(PlanCodec.decodePreamble(version.plan().content()).replaces());
          }
        };
    AtomicInteger readCount = new AtomicInteger();
    AtomicInteger foundCount = new AtomicInteger();
    return Futures.repeatStep(
            () -> {
              if (pendingIds.isEmpty() || readCount.incrementAndGet() > MAX_VERSION_COUNT) {
                return CompletableFuture.completedFuture(false);
              }
              CompletableFuture<?> read =
                  replica.visitDecidedPlans(
                      context,
                      List.of(pendingIds.remove()),
                      bound,
                      /* isContinuation= */ true,
                      visitVersion.andThen(_ -> foundCount.incrementAndGet()));
              return RemovedPlans.recoverFrom(
                  ErrorCode.UNAVAILABLE,
                  read.thenApply(_ -> true),
                  error -> {
                    readError = error;
                    return CompletableFuture.completedFuture(false);
                  });
            })
        .thenApply(_ -> foundCount.get() == readCount.get());
  }
}
