package com.nightjar.skyway.server.closure;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Constraint;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;

/** Reads the admitted plans that equal one closure apart from their windows and permits. */
final class ClosureVersions {
  /** The versions in position order. It has all through {@code through}. */
  record Listing(Map<PlanId, ClosureVersion> versionById, long through) {}

  private final ReplicaCalls replica;
  private final Executor workers;
  private final PlanId id;
  private final Plan closure;
  private final Constraint.Freeze freeze;

  /** {@code plan} has {@link Closures#findOnlyFreeze only a freeze}. */
  ClosureVersions(ReplicaCalls replica, Executor workers, EncodedPlan plan) {
    this.replica = replica;
    this.workers = workers;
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
   * Yields at least the versions through {@code position}. It reads the home partition's index of
   * labels, so no flight, no other shard and no large read of the caller delays it.
   */
  CompletableFuture<Listing> listVersions(RequestContext context, long position) {
    PlanFilter filter =
        new PlanFilter.ByLabel(closure.operator(), closure.reference(), id.getHomeZone());
    ReadBound bound = new ReadBound(position, ReadBound.Mode.UNORDERED);
    Map<PlanId, ClosureVersion> versionById = new LinkedHashMap<>();
    AtomicLong cursor = new AtomicLong(Positions.ORIGIN);
    return Futures.repeatStep(
            () -> {
              Query.Listing page =
                  new Query.Listing(
                      filter,
                      cursor.get(),
                      Long.MAX_VALUE,
                      ReplicaCalls.STEP_PLAN_COUNT,
                      /* omitsArchived= */ true);
              // The request's admission pays only for the first page.
              CompletableFuture<ReadResult<PlanPage>> read =
                  cursor.get() == Positions.ORIGIN
                      ? replica.runSmallQuery(context, page, bound)
                      : replica.runStep(context, page, bound, /* isContinuation= */ true);
              return read.thenApplyAsync(
                  result -> {
                    result.value().records().forEach(record -> addVersion(record, versionById));
                    cursor.set(result.value().completeThrough());
                    return cursor.get() < result.through();
                  },
                  workers);
            })
        .thenCompose(_ -> removeOtherFlights(context, versionById))
        .thenApply(_ -> new Listing(versionById, cursor.get()));
  }

  private void addVersion(PlanRecord record, Map<PlanId, ClosureVersion> versionById) {
    DecidedPlan decided = record.decided();
    if (decided.verdict().status() != Status.ADMITTED) {
      return;
    }
    Plan plan = decided.plan().decodePlan();
    if (!(Closures.findOnlyFreeze(plan) instanceof Constraint.Freeze other)
        || !other.withPermits(freeze.permits()).withWindow(freeze.window()).equals(freeze)
        || plan.isContingency() != closure.isContingency()) {
      return;
    }
    List<ClosureVersion> targets =
        plan.replaces().stream().map(versionById::get).filter(Objects::nonNull).toList();
    boolean changesOnlyPermits =
        targets.size() == 1
            && targets.getFirst().window().endNanos() == other.window().endNanos()
            && !targets.getFirst().permits().equals(other.permits());
    ClosureVersion.Request request =
        changesOnlyPermits
            ? targets.getFirst().request()
            : new ClosureVersion.Request(
                decided.position(), decided.getFiledMicros(), other.window(), other.permits());
    versionById.put(
        decided.getId(),
        new ClosureVersion(
            decided.getId(),
            decided.position(),
            other.window(),
            other.permits(),
            plan.options().contingencyFor(),
            request,
            targets.isEmpty()
                ? List.of(request)
                : targets.stream().flatMap(target -> target.firstRequests().stream()).toList(),
            other.permits().equals(freeze.permits())
                || targets.stream().anyMatch(ClosureVersion::hasListedPermits),
            record.replacement()));
  }

  /** The declarations of one flight name another id after each of its amendments. */
  private CompletableFuture<?> removeOtherFlights(
      RequestContext context, Map<PlanId, ClosureVersion> versionById) {
    PlanId flightId = closure.options().contingencyFor();
    List<PlanId> flightIds =
        Stream.concat(
                Stream.ofNullable(flightId),
                versionById.values().stream().map(ClosureVersion::flightId))
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (flightIds.size() <= 1) {
      return CompletableFuture.completedFuture(true);
    }
    Map<PlanId, PlanId> originalIdById = new ConcurrentHashMap<>();
    return replica
        .visitDecidedPlans(
            context,
            flightIds,
            context.getBound(),
            /* isContinuation= */ true,
            flight -> originalIdById.put(flight.getId(), OriginalIds.getOriginalId(flight.plan())))
        .thenApply(_ ->
            versionById
                .values()
                .removeIf(version ->
                    !Objects.equals(
                        originalIdById.getOrDefault(version.flightId(), version.flightId()),
                        originalIdById.getOrDefault(flightId, flightId))));
  }
}
