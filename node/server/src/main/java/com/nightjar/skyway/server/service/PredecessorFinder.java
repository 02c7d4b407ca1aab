package com.nightjar.skyway.server.service;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;

/**
 * Finds whether a flight without links continues a full, admitted plan with its reference, active
 * or not. It reads only the flight's own shards.
 */
final class PredecessorFinder {
  /** Of a reference with more plans, only those that were filed with the flight are read. */
  private static final int MAX_PLAN_COUNT = 256;

  private static final long FILING_SECONDS = 60;

  private final ReplicaCalls replica;
  private final RequestContext context;
  private final Airspace airspace;
  private final DecidedPlan decided;
  private final Plan flight;
  private volatile boolean isFound;

  PredecessorFinder(
      ReplicaCalls replica, RequestContext context, Airspace airspace, DecidedPlan decided) {
    this.replica = replica;
    this.context = context;
    this.airspace = airspace;
    this.decided = decided;
    flight = decided.plan().decodePlan();
  }

  CompletableFuture<Boolean> findPredecessor() {
    return scanReference(PlanValidator.MAX_FUTURE_SECONDS, MAX_PLAN_COUNT)
        .thenCompose(isComplete ->
            isComplete || isFound
                ? CompletableFuture.completedFuture(true)
                : scanReference(FILING_SECONDS, Long.MAX_VALUE))
        .thenApply(_ -> isFound);
  }

  /** Yields whether it visited all plans that were filed within {@code seconds} of the flight. */
  private CompletableFuture<Boolean> scanReference(long seconds, long maxCount) {
    long filedMicros = Positions.getMicros(decided.position());
    long rangeMicros = TimeUnit.SECONDS.toMicros(seconds);
    AtomicLong planCount = new AtomicLong();
    return replica.scanListing(
        context,
        new Query.Listing(
            new PlanFilter.ByLabel(
                flight.operator(),
                flight.reference(),
                IntStream.of(Zones.listCellZones(PlanParts.listCells(flight))).boxed().toList()),
            Positions.createPosition(Math.max(0, filedMicros - rangeMicros), 0),
            Positions.createPosition(filedMicros + rangeMicros, 0),
            MAX_PLAN_COUNT,
            /* omitsArchived= */ true),
        // An undecided plan of a failed shard must not delay it.
        new ReadBound(decided.position(), ReadBound.Mode.UNORDERED),
        record -> {
          isFound = isPredecessor(record.decided());
          return !isFound && planCount.incrementAndGet() < maxCount;
        });
  }

  private boolean isPredecessor(DecidedPlan other) {
    long overlapSlotCount =
        airspace.getEndSlot(
                Window.ofSeconds(0, PlanCodec.decodeLatestEndSeconds(other.plan().content())))
            - airspace.getStartSlot(Objects.requireNonNull(flight.findFlightWindow()));
    return other.verdict().status() == Status.ADMITTED
        && FlightParts.isSplitPoint(
            overlapSlotCount,
            /* isFiledNext= */ true,
            () ->
                PlanParts.listCells(other.plan().decodePlan()).stream()
                    .anyMatch(PlanParts.listCells(flight)::contains))
        && FlightParts.isFull(other.plan().decodePlan(), airspace);
  }
}
