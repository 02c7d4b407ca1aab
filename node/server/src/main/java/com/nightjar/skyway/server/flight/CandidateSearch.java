package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.Rule;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the first of a flight's changes that would be admitted. A conflict usually recurs in its
 * cell, so later candidates are tested there first: against the {@link LoadTable}, or by a dry run
 * of only that part, a <em>probe</em>. Both count a candidate that is saved twice, so the caller
 * looks those up. See journal/hub-scheduling.md.
 */
final class CandidateSearch {
  /** The small dry runs that one step sends together. Each step costs two thread handoffs. */
  private static final int MAX_BATCH_SIZE = 32;

  private final Airspace airspace;
  private final ReplicaCalls replica;
  private final RequestContext context;
  private final ReadBound bound;
  private final LoadTable table;
  private final Function<Plan, Query.DryRun> createDryRun;
  private final BiConsumer<Alternative, Verdict> onVerdict;
  private final Deque<Alternative> batch = new ArrayDeque<>();
  private CellSet probedCells = CellSet.of();

  /** The candidates of the batch that have passed their probe. */
  private final Set<Alternative> probedCandidates =
      Collections.newSetFromMap(new IdentityHashMap<>());

  private int dryRunCount;
  private @Nullable Alternative admitted;

  /** {@code onVerdict} gets the verdict of each dry run and probe. */
  CandidateSearch(
      Airspace airspace,
      ReplicaCalls replica,
      RequestContext context,
      ReadBound bound,
      LoadTable table,
      Function<Plan, Query.DryRun> createDryRun,
      BiConsumer<Alternative, Verdict> onVerdict) {
    this.airspace = airspace;
    this.replica = replica;
    this.context = context;
    this.bound = bound;
    this.table = table;
    this.createDryRun = createDryRun;
    this.onVerdict = onVerdict;
  }

  CompletableFuture<@Nullable Alternative> findFirstAdmitted(
      Plan flight, Stream<Alternative> candidates) {
    int batchSize = Math.min(MAX_BATCH_SIZE, CandidateIds.getStepSize(flight));
    Iterator<Alternative> remaining = candidates.iterator();
    fillBatch(remaining, 1);
    return Futures.repeatStep(
            () -> {
              if (!batch.isEmpty()) {
                return checkBatch();
              }
              return remaining.hasNext()
                  ? replica.runComputation(context, () -> fillBatch(remaining, batchSize))
                  : CompletableFuture.completedFuture(false);
            })
        .thenApply(_ -> admitted);
  }

  private boolean fillBatch(Iterator<Alternative> candidates, int batchSize) {
    probedCandidates.clear();
    while (batch.size() < batchSize && candidates.hasNext()) {
      batch.add(candidates.next());
    }
    return true;
  }

  /** Yields whether the search continues. */
  private CompletableFuture<Boolean> checkBatch() {
    batch.removeIf(candidate -> table.excludesFlight(candidate.plan()));
    if (!(batch.peek() instanceof Alternative first)) {
      return CompletableFuture.completedFuture(true);
    }
    if (!probedCandidates.contains(first) && createProbe(first) != null) {
      return runProbes();
    }
    Set<Long> sharedCells = table.findSharedCells(first.plan());
    if (!sharedCells.isEmpty()) {
      return table.readCells(context, sharedCells, bound).thenApply(_ -> true);
    }
    Query.DryRun dryRun = createDryRun.apply(batch.remove().plan());
    return runDryRuns(List.of(first), List.of(dryRun))
        .thenCompose(results ->
            results.getFirst().value().status() == Status.ADMITTED
                ? acceptUnlessReplaced(first, dryRun.plan().id(), results.getFirst().through())
                : learnConflict(first.plan(), results.getFirst().value().conflict()));
  }

  private CompletableFuture<Boolean> runProbes() {
    List<Alternative> candidates = new ArrayList<>();
    List<Query.DryRun> probes = new ArrayList<>();
    for (Alternative candidate : batch) {
      if (probedCandidates.add(candidate) && createProbe(candidate) instanceof Plan probe) {
        candidates.add(candidate);
        probes.add(createDryRun.apply(probe));
        if (probes.size() == 1 && probes.getFirst().isLarge(airspace)) {
          break;
        }
      }
    }
    return runDryRuns(candidates, probes)
        .thenApply(results -> {
          for (int index = 0; index < results.size(); index++) {
            if (results.get(index).value().status() == Status.EXCLUDED) {
              batch.remove(candidates.get(index));
            }
          }
          return true;
        });
  }

  /** Returns null if the part is empty, or may have ended when its dry run starts. */
  private @Nullable Plan createProbe(Alternative candidate) {
    Plan part = PlanParts.selectCellPart(candidate.plan(), probedCells);
    return part.findFlightWindow() instanceof Window window
            && window.endNanos() > replica.getTimeNanos() + TimeUnit.MINUTES.toNanos(1)
        // A saved plan with the same content would give its own verdict, but none has this label.
        ? part.withReference("")
        : null;
  }

  private CompletableFuture<Boolean> learnConflict(Plan flight, @Nullable Conflict conflict) {
    if (conflict == null || conflict.rule() == Rule.TARGET_INACTIVE) {
      return CompletableFuture.completedFuture(conflict == null);
    }
    if (conflict.rule() == Rule.CAPACITY
        && flight.replaces().isEmpty()
        && table.canReadCell(conflict.cell())) {
      return table.readCells(context, Set.of(conflict.cell()), bound).thenApply(_ -> true);
    }
    LongStream cells =
        conflict.rule() == Rule.CORRIDOR
            ? PlanParts.listCells(PlanParts.selectCorridorPart(flight, airspace)).stream()
            : LongStream.of(conflict.cell());
    probedCells = CellSet.of(LongStream.concat(probedCells.stream(), cells).toArray());
    probedCandidates.clear();
    return CompletableFuture.completedFuture(true);
  }

  /** A saved plan keeps its verdict after it has been replaced. */
  private CompletableFuture<Boolean> acceptUnlessReplaced(
      Alternative candidate, PlanId id, long through) {
    return replica
        .runSmallQuery(
            context,
            new Query.PlanById(id),
            bound.mode() == ReadBound.Mode.EXACT ? bound : ReadBound.ofSession(through))
        .thenApply(saved -> {
          admitted = saved.value().replacedBy() == null ? candidate : null;
          return admitted == null;
        });
  }

  private CompletableFuture<List<ReadResult<Verdict>>> runDryRuns(
      List<Alternative> candidates, List<Query.DryRun> dryRuns) {
    // Most flights fit at once, and must not wait behind their operator's heavy reads.
    CompletableFuture<List<ReadResult<Verdict>>> verdicts =
        dryRunCount++ == 0 && !dryRuns.getFirst().isLarge(airspace)
            ? replica.runSmallQuery(context, dryRuns.getFirst(), bound).thenApply(List::of)
            : replica.runBatch(context, dryRuns, bound);
    return verdicts.thenApply(results -> {
      context.requireCurrent(results.stream().anyMatch(ReadResult::isStale));
      for (int index = 0; index < results.size(); index++) {
        onVerdict.accept(candidates.get(index), results.get(index).value());
      }
      return results;
    });
  }
}
