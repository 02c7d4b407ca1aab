package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.stream.Gatherers;

/**
 * Finds when flights start by their other parts. A part need not state {@code flight_start}, and a
 * stated one may be wrong.
 */
final class FlightStartVerifier {
  /**
   * After this time the stated starts hold, so that a failed shard stops no withdrawal elsewhere.
   */
  private static final long TIMEOUT_MILLIS = 2000;

  private final ReplicaCalls replica;
  private final RequestContext context;
  private final Airspace airspace;
  private final Map<String, SplitFlightFinder> finderByOperator = new ConcurrentHashMap<>();
  private final Queue<SplitFlightFinder.Lineage> unlinkedParts = new ConcurrentLinkedQueue<>();
  private final Queue<SplitFlightFinder.Lineage> partsWithStatedStart =
      new ConcurrentLinkedQueue<>();
  private final Map<PlanId, Long> startNanosById = new ConcurrentHashMap<>();

  FlightStartVerifier(ReplicaCalls replica, RequestContext context, Airspace airspace) {
    this.replica = replica;
    this.context = context;
    this.airspace = airspace;
  }

  /** Yields {@link Submission#verifiedStarts}. */
  CompletableFuture<Map<PlanId, Long>> verifyStarts(List<PlanId> flightIds) {
    return replica
        .readDecidedPlans(
            context, flightIds, context.withConsistency(Consistency.LATEST).getBound())
        .thenCompose(targets ->
            Futures.visitAll(
                targets.values().stream()
                    .filter(context.caller()::mayRead)
                    .gather(Gatherers.windowFixed(SplitFlightFinder.MAX_CONCURRENT_PART_COUNT))
                    .iterator(),
                batch ->
                    CompletableFuture.allOf(
                            batch.stream()
                                .map(this::classifyTarget)
                                .toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> true)))
        .thenCompose(_ -> Futures.visitAll(partsWithStatedStart.iterator(), this::readStatedParts))
        .thenCompose(_ -> Futures.visitAll(unlinkedParts.iterator(), this::verifyStart))
        .thenCompose(_ ->
            Futures.visitAll(partsWithStatedStart.iterator(), this::verifyStart)
                .completeOnTimeout(false, TIMEOUT_MILLIS, TimeUnit.MILLISECONDS)
                .exceptionally(failure -> {
                  RequestException error = Failures.getRequestException(failure);
                  if (error.getCode() != ErrorCode.UNAVAILABLE) {
                    throw error;
                  }
                  return false;
                }))
        .thenApplyAsync(_ -> Map.copyOf(startNanosById), context.executor());
  }

  private CompletableFuture<?> classifyTarget(DecidedPlan target) {
    return getFinder(target)
        .readLineage(target)
        .thenAccept(lineage -> {
          if (lineage.statedStartNanos() != Long.MAX_VALUE) {
            partsWithStatedStart.add(lineage);
          } else if (lineage.hasPredecessor()) {
            unlinkedParts.add(lineage);
          }
        });
  }

  /** An amendment of another part may have moved the start before the stated one. */
  private CompletableFuture<Boolean> readStatedParts(SplitFlightFinder.Lineage lineage) {
    List<PlanId> partIds =
        lineage.versions().stream()
            .flatMap(version ->
                FlightParts.listLinkedIds(version.getId(), version.plan().decodePlan()).stream())
            .distinct()
            .toList();
    return recordStart(lineage, partIds, lineage.statedStartNanos());
  }

  private CompletableFuture<Boolean> verifyStart(SplitFlightFinder.Lineage lineage) {
    SplitFlightFinder finder = getFinder(lineage.versions().getFirst());
    return finder
        .findFlight(lineage)
        .thenCompose(flight ->
            recordStart(
                lineage,
                flight.partIds(),
                finder.hasUnorderedListing()
                    ? startNanosById.getOrDefault(
                        lineage.versions().getFirst().getId(), Long.MAX_VALUE)
                    : Long.MAX_VALUE));
  }

  /**
   * Records the earliest of {@code latestNanos} and the starts of the parts, or any that has
   * passed.
   */
  private CompletableFuture<Boolean> recordStart(
      SplitFlightFinder.Lineage lineage, Collection<PlanId> partIds, long latestNanos) {
    DecidedPlan target = lineage.versions().getFirst();
    SplitFlightFinder finder = getFinder(target);
    LongAccumulator startNanos = new LongAccumulator(Math::min, latestNanos);
    return Futures.visitAll(
            partIds.stream()
                .gather(Gatherers.windowFixed(SplitFlightFinder.MAX_CONCURRENT_PART_COUNT))
                .iterator(),
            batch ->
                startNanos.get() <= replica.getTimeNanos()
                    ? CompletableFuture.completedFuture(false)
                    : CompletableFuture.allOf(
                            batch.stream()
                                .map(id ->
                                    finder
                                        .findPart(id)
                                        .thenAccept(
                                            part -> startNanos.accumulate(part.startNanos())))
                                .toArray(CompletableFuture<?>[]::new))
                        .thenApply(_ -> true))
        .thenApply(_ -> {
          startNanosById.put(target.getId(), startNanos.get());
          return true;
        });
  }

  private SplitFlightFinder getFinder(DecidedPlan target) {
    return finderByOperator.computeIfAbsent(
        PlanCodec.decodeOperator(target.plan().content()),
        operator -> new SplitFlightFinder(replica, context, airspace, operator));
  }
}
