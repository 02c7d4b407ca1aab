package com.nightjar.skyway.server.read;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.OriginalIds;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PlanStubs;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.PreemptionPlans;
import com.nightjar.skyway.model.Replacement;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.VersionLinks;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.Disclosure;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Follows the replacements of a flight to the one that is active. */
public final class AmendmentChain {

  /** The active amendment, if any, and an applied set that includes the plans which lead to it. */
  public record Result(@Nullable PlanId current, AppliedSet appliedSet) {
    public long getThrough() {
      return Positions.parsePosition("through", appliedSet.through());
    }

    /** Returns the applied set with {@code plan}, whose verdict depends only on the chain. */
    AppliedSet includePlan(DecidedPlan plan) {
      return plan.position() <= getThrough()
          ? appliedSet
          : new AppliedSet(
              appliedSet.through(),
              Stream.concat(appliedSet.plus().stream(), Stream.of(plan.getId())).toList());
    }
  }

  private final ReplicaCalls replica;
  private final RequestContext context;
  private final ReadBound bound;
  private @Nullable PlanId nextId;
  private @Nullable DecidedPlan previous;

  /** An upper bound of the position of the plan that replaces {@link #previous}. */
  private long maxReplacementPosition;

  /** Whether {@link #nextId} comes from one of the {@link VersionLinks}. */
  private boolean isLinked;

  private @Nullable PlanId current;
  private int length;
  private long through;
  private final Map<PlanId, Long> positionByVisibleId = new LinkedHashMap<>();

  private AmendmentChain(
      ReplicaCalls replica, RequestContext context, @Nullable PlanId firstId, long position) {
    this.replica = replica;
    this.context = context;
    nextId = firstId;
    through = position;
    bound = new ReadBound(Math.max(position, context.session()), context.getBound().mode());
  }

  /**
   * Returns the plan whose current amendment an answer names: a replaced plan, or an inactive
   * target.
   */
  public static @Nullable PlanId findStart(
      PlanId id, @Nullable PlanId replacedBy, @Nullable ConflictAnswer conflict) {
    if (conflict != null) {
      return conflict.target();
    }
    return replacedBy == null ? null : id;
  }

  /**
   * Yields null if {@code id} is null, or if the flight was cancelled or withdrawn, and {@link
   * PlanId#REDACTED} if the end of the chain is unavailable or private. It reads at or above {@code
   * position}, with the session and consistency of {@code context}.
   */
  public static CompletableFuture<@Nullable PlanId> findCurrent(
      ReplicaCalls replica, RequestContext context, @Nullable PlanId id, long position) {
    AmendmentChain chain = new AmendmentChain(replica, context, id, position);
    return RemovedPlans.recoverFrom(
            ErrorCode.UNAVAILABLE,
            Futures.repeatStep(chain::readNextPlan).thenApply(_ -> true),
            _ -> CompletableFuture.completedFuture(false))
        .thenApply(isComplete -> isComplete ? chain.current : PlanId.REDACTED);
  }

  /**
   * Like {@link #findCurrent}, for a read that has reached {@code through}. It fails if the end of
   * the chain is unavailable.
   *
   * <p>The result's {@code through} is higher if a private plan, which {@code plus} must not name,
   * lies above it. The rest of the answer must then hold at that position too. With {@link
   * Consistency#LOCAL} it is lower if the active amendment's partition has not reached it.
   */
  public static CompletableFuture<Result> followChain(
      ReplicaCalls replica, RequestContext context, @Nullable PlanId id, long through) {
    AmendmentChain chain = new AmendmentChain(replica, context, id, through);
    return Futures.repeatStep(chain::readNextPlan)
        .thenApply(_ -> {
          chain.positionByVisibleId.values().removeIf(position -> position <= chain.through);
          return new Result(
              chain.current,
              new AppliedSet(
                  Positions.formatPosition(chain.through),
                  List.copyOf(chain.positionByVisibleId.keySet())));
        });
  }

  private CompletableFuture<Boolean> readNextPlan() {
    if (nextId == null) {
      return CompletableFuture.completedFuture(false);
    }
    Query.PlanById query = new Query.PlanById(nextId);
    length++;
    // A replacement is permanent, and so is a cancellation, so only another end of the chain waits
    // for the bound.
    return RemovedPlans.recoverFrom(
            ErrorCode.UNAVAILABLE,
            readPlan(query, ReadBound.NONE),
            error -> readCopy(query).thenApply(copy -> copy.orElseThrow(() -> error)))
        .thenCompose(result ->
            result.value().decided() == null && acceptsLocalState()
                ? readCopy(query).thenApply(copy -> copy.orElse(result))
                : CompletableFuture.completedFuture(result))
        .thenCompose(result ->
            needsBound(result) ? readPlan(query, bound) : CompletableFuture.completedFuture(result))
        // The answer to a resubmission names the first replacement, which may be above the bound.
        .thenCompose(result ->
            length == 2 && isReplacementAbove(result)
                ? readPlan(query, ReadBound.ofSession(maxReplacementPosition))
                : CompletableFuture.completedFuture(result))
        .thenApply(result -> {
          boolean continues = visitPlan(result);
          context.requireCurrent(result.isStale() && current != null);
          return continues;
        });
  }

  /**
   * Another partition's copy may lack its replacement, so it shows an active amendment only at the
   * amendment's own position.
   */
  private CompletableFuture<Optional<ReadResult<PlanState>>> readCopy(Query.PlanById query) {
    return runQuery(query, new ReadBound(Positions.ORIGIN, ReadBound.Mode.UNORDERED))
        .handle((result, _) -> {
          if (result == null || !(result.value().decided() instanceof DecidedPlan decided)) {
            return Optional.empty();
          }
          return isActive(result.value()) && continuesFlight(decided)
              ? Optional.of(new ReadResult<>(decided.position(), result.value()))
                  .filter(_ -> acceptsLocalState())
              : Optional.of(result);
        });
  }

  /** A local read accepts an amendment's state at any position that covers the session. */
  private boolean acceptsLocalState() {
    return context.consistency() == Consistency.LOCAL && previous != null;
  }

  private CompletableFuture<ReadResult<PlanState>> readPlan(
      Query.PlanById query, ReadBound readBound) {
    return runQuery(query, readBound).thenCompose(result -> addStub(query.id(), result));
  }

  private CompletableFuture<ReadResult<PlanState>> addStub(
      PlanId id, ReadResult<PlanState> result) {
    return RemovedPlans.readStubs(
            replica, context, result.value().decided() == null ? List.of(id) : List.of())
        .thenApply(stubs ->
            stubs.get(id) instanceof PlanRecord stub
                ? new ReadResult<>(
                    stub.replacement() instanceof Replacement replacement
                        ? replacement.position()
                        : result.through(),
                    new PlanState(stub.decided(), stub.getReplacedBy()))
                : result);
  }

  private CompletableFuture<ReadResult<PlanState>> runQuery(
      Query.PlanById query, ReadBound readBound) {
    if (length > 2) {
      return replica.runStep(context, query, readBound, /* isContinuation= */ true);
    }
    CompletableFuture<ReadResult<PlanState>> result = replica.runQuery(context, query, readBound);
    replica.flushRequests();
    return result;
  }

  /** Returns whether {@code result} may be different at the bound. */
  private boolean needsBound(ReadResult<PlanState> result) {
    DecidedPlan decided = result.value().decided();
    boolean isLocal = acceptsLocalState() && decided != null;
    return (decided == null || (isActive(result.value()) && continuesFlight(decided)))
        && (!isLocal || result.through() < context.session());
  }

  /**
   * Returns whether the replacement of {@link #previous} is above the position of {@code result},
   * which its home partition gave. A stub has that replacement's exact position. A plan in the
   * archived range that is still stored has only an upper bound, and 0.2.0 may have archived its
   * replacement without a stub.
   */
  private boolean isReplacementAbove(ReadResult<PlanState> result) {
    return previous != null
        && result.value().decided() == null
        && result.through() < maxReplacementPosition
        && (PlanStubs.isStub(previous)
            || previous.position() > replica.getArchive().stubsAfter()
            || !replica.getArchivedRange().isRemoved(previous.position()));
  }

  private boolean continuesFlight(DecidedPlan decided) {
    Plan plan = decided.plan().decodePlan();
    if (previous != null) {
      plan = PlanStubs.alignReference(plan, decided.getId(), previous.plan());
    }
    return (previous == null || !PreemptionPlans.withdrawsTarget(plan, previous.plan()))
        && plan.findEnclosingWindow() != null;
  }

  private boolean followsPrevious(DecidedPlan decided) {
    return previous != null
        && decided.position() > previous.position()
        && OriginalIds.getOriginalId(decided.plan())
            .equals(OriginalIds.getOriginalId(previous.plan()));
  }

  private static boolean isActive(PlanState state) {
    return state.decided() != null
        && state.decided().verdict().status() == Status.ADMITTED
        && state.replacedBy() == null;
  }

  private PlanId redactId(DecidedPlan decided) {
    return Disclosure.isIdVisible(context.caller(), decided) ? decided.getId() : PlanId.REDACTED;
  }

  private boolean visitPlan(ReadResult<PlanState> result) {
    PlanState state = result.value();
    DecidedPlan decided = state.decided();
    if (previous != null && isReplacementAbove(result)) {
      // The result covers the bound, so the previous amendment is active there.
      current = redactId(previous);
      return false;
    }
    if (decided == null || decided.verdict().status() != Status.ADMITTED) {
      return false;
    }
    if (isLinked && !followsPrevious(decided)) {
      return false;
    }
    if (Disclosure.isIdVisible(context.caller(), decided)) {
      positionByVisibleId.put(decided.getId(), decided.position());
    } else {
      through = Math.max(through, decided.position());
    }
    isLinked = !continuesFlight(decided);
    if (isLinked) {
      nextId = VersionLinks.findLaterId(decided.plan());
      maxReplacementPosition = Positions.ORIGIN;
      return nextId != null;
    }
    previous = decided;
    maxReplacementPosition = result.through();
    nextId = state.replacedBy();
    if (nextId == null) {
      current = redactId(decided);
      through = Math.min(through, Math.max(result.through(), decided.position()));
    }
    return true;
  }
}
