package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.PartIndex;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Checks the other parts of a flight whose requested plan is cleared. */
final class SplitClearance {
  private record Part(FlightPartFinder.Result history, ClearanceAnswer answer) {}

  private final ReplicaCalls replica;
  private final SplitFlightFinder finder;
  private final Function<DecidedPlan, CompletableFuture<ClearanceAnswer>> confirmPlan;
  private final ClearanceAnswer ownAnswer;
  private final Map<PlanId, Part> partById = new ConcurrentHashMap<>();

  SplitClearance(
      ReplicaCalls replica,
      SplitFlightFinder finder,
      Function<DecidedPlan, CompletableFuture<ClearanceAnswer>> confirmPlan,
      ClearanceAnswer ownAnswer) {
    this.replica = replica;
    this.finder = finder;
    this.confirmPlan = confirmPlan;
    this.ownAnswer = ownAnswer;
  }

  /** Yields the answer for {@code requested}, unless another part denies it. */
  CompletableFuture<ClearanceAnswer> confirmParts(DecidedPlan requested) {
    return finder
        .readLineage(requested)
        .thenCompose(finder::addInactivePredecessor)
        .thenCompose(finder::confirmFlight)
        .thenCompose(this::confirmFlight);
  }

  private CompletableFuture<ClearanceAnswer> confirmFlight(
      SplitFlightFinder.ConfirmedFlight confirmed) {
    PartIndex.Flight flight = confirmed.flight();
    return Futures.visitAll(
            flight.partIds().stream()
                .gather(Gatherers.windowFixed(SplitFlightFinder.MAX_CONCURRENT_PART_COUNT))
                .iterator(),
            this::confirmBatch)
        .thenApply(_ ->
            findDenial(flight)
                .map(Part::answer)
                .map(part ->
                    new ClearanceAnswer(
                        ownAnswer.id(),
                        false,
                        part.denial(),
                        null,
                        null,
                        part.closed(),
                        part.appliedSet()))
                .orElseGet(() -> confirmOwnAnswer(confirmed)));
  }

  private ClearanceAnswer confirmOwnAnswer(SplitFlightFinder.ConfirmedFlight confirmed) {
    if (!confirmed.isComplete()) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "a shard without a majority may have another part of flight " + ownAnswer.id());
    }
    return ownAnswer;
  }

  /** Yields false if a part is under a closure, which decides the answer. */
  private CompletableFuture<Boolean> confirmBatch(List<PlanId> ids) {
    return CompletableFuture.allOf(
            ids.stream().map(this::confirmPart).toArray(CompletableFuture<?>[]::new))
        .thenApply(_ -> streamDenials(ids, ClearanceAnswer.Denial.CLOSED).findAny().isEmpty());
  }

  private CompletableFuture<?> confirmPart(PlanId id) {
    return finder
        .findPart(id)
        .thenCompose(history -> {
          DecidedPlan active = history.activePlan();
          CompletableFuture<ClearanceAnswer> answer =
              active != null && !active.getId().equals(ownAnswer.id())
                  ? confirmPlan.apply(active)
                  : CompletableFuture.completedFuture(
                      new ClearanceAnswer(
                          id,
                          history.denial() == null,
                          history.denial(),
                          null,
                          null,
                          List.of(),
                          AppliedSet.of(history.through())));
          replica.flushRequests();
          return answer.thenAccept(clearance -> partById.put(id, new Part(history, clearance)));
        });
  }

  private Optional<Part> findDenial(PartIndex.Flight flight) {
    return streamDenials(flight.partIds(), ClearanceAnswer.Denial.CLOSED)
        .findFirst()
        .or(() -> {
          Set<PlanId> incompleteIds =
              flight.routes().stream()
                  .filter(route -> findMissingPart(route).isPresent())
                  .flatMap(List::stream)
                  .collect(Collectors.toSet());
          // A route does not count once a part of an incomplete one has replaced one of its own.
          List<List<PlanId>> completeRoutes =
              flight.routes().stream()
                  .filter(route ->
                      streamParts(route)
                          .flatMap(part -> part.history().planIds().stream().skip(1))
                          .noneMatch(incompleteIds::contains))
                  .filter(route -> findMissingPart(route).isEmpty())
                  .toList();
          return completeRoutes.isEmpty() && !flight.routes().isEmpty()
              ? flight.routes().stream()
                  .flatMap(route -> findMissingPart(route).stream())
                  .findFirst()
              : streamDenials(flight.partIds(), ClearanceAnswer.Denial.REPLACED)
                  .filter(part ->
                      completeRoutes.stream()
                          .noneMatch(route -> supersedesPart(route, part.history())))
                  .findFirst();
        });
  }

  /** The parts before one that has started may be archived, or have ended before it was filed. */
  private Optional<Part> findMissingPart(List<PlanId> route) {
    boolean hasStarted =
        streamParts(route).anyMatch(part -> part.history().startNanos() <= replica.getTimeNanos());
    return streamParts(route)
        .dropWhile(part -> hasStarted && part.history().planIds().isEmpty())
        .filter(part -> part.answer().denial() == ClearanceAnswer.Denial.NOT_ADMITTED)
        .findFirst();
  }

  /** Returns whether {@code route} was filed without the part, after its withdrawal. */
  private boolean supersedesPart(List<PlanId> route, FlightPartFinder.Result withdrawn) {
    return withdrawn.activePlan() == null
        && streamDenials(route, ClearanceAnswer.Denial.REPLACED).findAny().isEmpty()
        && streamParts(route)
            .anyMatch(part -> part.history().firstPosition() > withdrawn.lastPosition());
  }

  private Stream<Part> streamDenials(Collection<PlanId> ids, ClearanceAnswer.Denial denial) {
    return streamParts(ids).filter(part -> part.answer().denial() == denial);
  }

  private Stream<Part> streamParts(Collection<PlanId> ids) {
    return ids.stream().flatMap(id -> Stream.ofNullable(partById.get(id)));
  }
}
