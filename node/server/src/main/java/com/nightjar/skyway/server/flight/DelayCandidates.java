package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.FilingDeadline;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanRecord;
import com.nightjar.skyway.model.PlanState;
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
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A flight at each delay of a whole number of slots. It builds each candidate on demand. */
final class DelayCandidates {
  /** A lookup step encodes candidates with about this many cells in all. */
  private static final int STEP_CELL_COUNT = 20_000;

  /** The decided candidates at the position {@code through}. */
  record Lookup(long through, Map<Integer, DecidedPlan> planByIndex) {}

  private record CandidateId(int index, PlanId id, EncodedPlan plan) {}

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

  /**
   * Finds every candidate that was decided before the call, also beyond the request's limit. It
   * reads the engine of the flight's home partition, because a listing ends below a plan that waits
   * for another shard.
   */
  CompletableFuture<Lookup> findDecidedCandidates(RequestContext context) {
    int cellCount =
        flight.reservations().stream().mapToInt(reservation -> reservation.cells().size()).sum();
    Stream<List<Integer>> steps =
        IntStream.rangeClosed(0, DelayedFiling.MAX_DELAY_SLOT_COUNT)
            .boxed()
            .gather(Gatherers.windowFixed(Math.ceilDiv(STEP_CELL_COUNT, cellCount)));
    CompletableFuture<ReadResult<PlanState>> latest =
        replica.runQuery(
            context,
            new Query.PlanById(PlanCodec.encodePlan(flight, airspace).id()),
            new ReadBound(context.session(), ReadBound.Mode.LATEST));
    replica.flushRequests();
    return latest.thenCompose(result -> {
      Lookup lookup = new Lookup(result.through(), new HashMap<>());
      return Futures.visitAll(
              steps.iterator(), indexes -> addDecidedCandidates(context, indexes, lookup))
          .thenApply(_ -> lookup);
    });
  }

  private CompletableFuture<Boolean> addDecidedCandidates(
      RequestContext context, List<Integer> indexes, Lookup lookup) {
    List<CandidateId> ids = indexes.stream().flatMap(index -> listIds(index).stream()).toList();
    return replica
        .runBatch(
            context,
            ids.stream().map(candidate -> new Query.PlanById(candidate.id())).toList(),
            ReadBound.ofSession(lookup.through()))
        .thenCompose(results -> {
          for (int offset = 0; offset < ids.size(); offset++) {
            addIfSaved(ids.get(offset), results.get(offset).value().decided(), lookup);
          }
          boolean mayBeArchived =
              replica.getArchivedRange().mayIncludePlan(FilingDeadline.of(flight));
          return RemovedPlans.readStubs(
              replica,
              context,
              mayBeArchived ? ids.stream().map(CandidateId::id).toList() : List.of());
        })
        .thenApply(stubs -> {
          for (CandidateId candidate : ids) {
            if (stubs.get(candidate.id()) instanceof PlanRecord stub) {
              addIfSaved(candidate, stub.decided(), lookup);
            }
          }
          return true;
        });
  }

  private void addIfSaved(CandidateId candidate, @Nullable DecidedPlan saved, Lookup lookup) {
    if (saved != null
        && PlanIdentity.isSamePlan(candidate.plan(), saved.plan(), saved.position(), airspace)) {
      lookup.planByIndex().putIfAbsent(candidate.index(), saved);
    }
  }

  /** Returns the ids under which a candidate may be saved. */
  private List<CandidateId> listIds(int index) {
    EncodedPlan plan = PlanCodec.encodePlan(createCandidate(index).plan(), airspace);
    return PlanIdentity.listIds(plan, airspace).stream()
        .map(id -> new CandidateId(index, id, plan))
        .toList();
  }
}
