package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.PlanPage;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.RemovedPlans;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A flight at each delay of a whole number of slots. It builds each candidate on demand. */
final class DelayCandidates {
  /** The decided candidates at the position {@code through}. */
  record Lookup(long through, Map<Integer, DecidedPlan> planByIndex) {}

  private final Airspace airspace;
  private final ReplicaCalls replica;
  private final Plan flight;
  private final int lastIndex;
  private final int lastFileableIndex;

  DelayCandidates(Airspace airspace, ReplicaCalls replica, Plan flight, long maxDelaySeconds) {
    this.airspace = airspace;
    this.replica = replica;
    this.flight = flight;
    int slotSeconds = airspace.getConfig().slotSeconds();
    lastIndex = (int) (maxDelaySeconds / slotSeconds);
    lastFileableIndex =
        (int)
            (AlternativeFinder.clampDelay(flight, maxDelaySeconds, replica.getTimeNanos())
                / slotSeconds);
  }

  Plan getFlight() {
    return flight;
  }

  Window getWindow() {
    return AlternativeFinder.getSearchWindow(flight, getDelaySeconds(lastFileableIndex));
  }

  int getIndex(Alternative candidate) {
    return Objects.requireNonNull(findIndex(candidate.delaySeconds()));
  }

  int getLastIndex() {
    return lastIndex;
  }

  /** Returns the index of the longest delay that ends within the booking horizon, or else 0. */
  int getLastFileableIndex() {
    return lastFileableIndex;
  }

  Alternative createCandidate(int index) {
    return AlternativeFinder.moveFlight(flight, getDelaySeconds(index), 0);
  }

  long getDelaySeconds(int index) {
    return (long) index * airspace.getConfig().slotSeconds();
  }

  /** Returns the index of the candidate with {@code delaySeconds}, or null. */
  @Nullable Integer findIndex(long delaySeconds) {
    int index =
        Math.clamp(
            delaySeconds / airspace.getConfig().slotSeconds(),
            0,
            DelayedFiling.MAX_DELAY_SLOT_COUNT);
    return getDelaySeconds(index) == delaySeconds ? index : null;
  }

  /** Finds every candidate that was decided before the call, also beyond the request's limit. */
  CompletableFuture<Lookup> findDecidedCandidates(RequestContext context) {
    PlanId id = PlanCodec.encodePlan(flight, airspace).id();
    ReadBound latest = new ReadBound(context.session(), ReadBound.Mode.LATEST);
    Query.Listing byLabel =
        new Query.Listing(
            new PlanFilter.ByLabel(flight.operator(), flight.reference(), id.getHomeZone()),
            Positions.ORIGIN,
            Long.MAX_VALUE,
            1,
            /* omitsArchived= */ true);
    // A listing fails or ends early below a plan that waits for another shard.
    return replica
        .runSmallQuery(context, byLabel, latest)
        .handle((result, _) ->
            result != null
                    && provesNewLabel(result)
                    && !replica.getConfiguration().hasLostAndReplacedPlans(id.getHomeZone())
                ? CompletableFuture.completedFuture(new Lookup(result.through(), Map.of()))
                : replica
                    .runSmallQuery(context, new Query.PlanById(id), latest)
                    .thenCompose(state -> lookUpIds(context, state.through())))
        .thenCompose(Function.identity());
  }

  private boolean provesNewLabel(ReadResult<PlanPage> result) {
    return !result.isStale()
        && result.value().records().isEmpty()
        && result.value().completeThrough() >= result.through()
        && !mayBeArchived();
  }

  private boolean mayBeArchived() {
    return replica.getArchivedRange().mayIncludePlan(FilingDeadline.of(flight));
  }

  private CompletableFuture<Lookup> lookUpIds(RequestContext context, long through) {
    Stream<List<Alternative>> steps =
        IntStream.rangeClosed(0, DelayedFiling.MAX_DELAY_SLOT_COUNT)
            .mapToObj(this::createCandidate)
            .gather(Gatherers.windowFixed(CandidateIds.getStepSize(flight)));
    Lookup lookup = new Lookup(through, new HashMap<>());
    return Futures.visitAll(steps.iterator(), step -> addDecidedCandidates(context, step, lookup))
        .thenApply(_ -> lookup);
  }

  private CompletableFuture<Boolean> addDecidedCandidates(
      RequestContext context, List<Alternative> candidates, Lookup lookup) {
    CandidateIds ids = new CandidateIds(candidates, airspace);
    ids.getEntries()
        .forEach(entry -> replica.getConfiguration().requireNotLostAndReplaced(entry.id()));
    return ids.visitDecidedCandidates(
            replica,
            context,
            ReadBound.ofSession(lookup.through()),
            (candidate, state) ->
                lookup
                    .planByIndex()
                    .putIfAbsent(getIndex(candidate), Objects.requireNonNull(state.decided())))
        .thenCompose(_ ->
            RemovedPlans.readStubs(
                replica,
                context,
                mayBeArchived()
                    ? ids.getEntries().stream().map(CandidateIds.Entry::id).toList()
                    : List.of()))
        .thenApply(stubs -> {
          for (CandidateIds.Entry entry : ids.getEntries()) {
            if (stubs.get(entry.id()) instanceof PlanRecord stub
                && ids.isSavedAs(entry, stub.decided())) {
              lookup.planByIndex().putIfAbsent(getIndex(entry.candidate()), stub.decided());
            }
          }
          return true;
        });
  }
}
