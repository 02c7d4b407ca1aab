package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The admitted plans that equal one closure apart from their windows, and overlap it in time. */
final class ClosureVersions {
  /** The windows of concurrent requests with equal relative times differ by less than this. */
  private static final long MAX_CONCURRENT_SHIFT_NANOS = TimeUnit.MINUTES.toNanos(1);

  /** One such plan, with its replacement as of the read. */
  record Version(
      PlanId id,
      long position,
      Window window,
      boolean isDeclaration,
      @Nullable Replacement replacement) {
    boolean isActive() {
      return replacement == null;
    }

    boolean isConcurrentWith(Window other) {
      return Math.abs(window.startNanos() - other.startNanos()) < MAX_CONCURRENT_SHIFT_NANOS
          && Math.abs(window.endNanos() - other.endNanos()) < MAX_CONCURRENT_SHIFT_NANOS
          && window.overlapsWindow(other);
    }
  }

  private final ReplicaCalls replica;
  private final PlanId id;
  private final Plan closure;
  private final Constraint.Freeze freeze;
  private final boolean ignoresPermits;

  /** {@code plan} has {@link Closures#findOnlyFreeze only a freeze}. */
  ClosureVersions(ReplicaCalls replica, EncodedPlan plan, boolean ignoresPermits) {
    this.ignoresPermits = ignoresPermits;
    this.replica = replica;
    id = plan.id();
    closure = plan.decodePlan();
    freeze = Objects.requireNonNull(Closures.findOnlyFreeze(closure));
  }

  /** Yields a position that covers every acknowledged version. All have one home partition. */
  CompletableFuture<Long> readLatestPosition(RequestContext context) {
    CompletableFuture<ReadResult<PlanState>> result =
        replica.runQuery(context.withConsistency(Consistency.LATEST), new Query.PlanById(id));
    replica.flushRequests();
    return result.thenApply(ReadResult::through);
  }

  /**
   * Yields at least the versions through {@code position}, in position order. It reads the store of
   * one cell, so no undecided flight and no other shard delays it.
   */
  CompletableFuture<List<Version>> listVersions(RequestContext context, long position) {
    List<Version> versions = new ArrayList<>();
    Window window = freeze.window();
    long oldestNanos =
        replica.getTimeNanos() - TimeUnit.SECONDS.toNanos(PlanValidator.MAX_PAST_SECONDS);
    Window recent =
        new Window(
            Math.clamp(oldestNanos, window.startNanos(), window.endNanos() - 1), window.endNanos());
    return replica
        .scanListing(
            context,
            new Query.Listing(
                new PlanFilter.InArea(CellSet.of(freeze.cells().getCell(0)), recent),
                Positions.ORIGIN,
                Long.MAX_VALUE,
                ReplicaCalls.STEP_PLAN_COUNT),
            new ReadBound(position, ReadBound.Mode.UNORDERED),
            record -> {
              if (findEqualFreeze(record.decided().plan()) instanceof Constraint.Freeze other
                  && other.window().overlapsWindow(window)) {
                versions.add(
                    new Version(
                        record.decided().getId(),
                        record.getPosition(),
                        other.window(),
                        closure.isContingency(),
                        record.replacement()));
              }
              return true;
            })
        .thenApply(_ -> versions);
  }

  private Constraint.@Nullable Freeze findEqualFreeze(EncodedPlan encoded) {
    PlanCodec.Header header = PlanCodec.decodeHeader(encoded.content());
    if (!header.operator().equals(closure.operator())
        || !header.reference().equals(closure.reference())) {
      return null;
    }
    Plan plan = encoded.decodePlan();
    return Closures.findOnlyFreeze(plan) instanceof Constraint.Freeze other
            && (ignoresPermits ? other.withPermits(freeze.permits()) : other)
                .withWindow(freeze.window())
                .equals(freeze)
            && Objects.equals(plan.options().contingencyFor(), closure.options().contingencyFor())
        ? other
        : null;
  }
}
