package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanSize;
import com.nightjar.skyway.model.PlanState;
import com.nightjar.skyway.model.PreemptionPlans;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.PlanFilter;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.request.Failures;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One search for alternatives, whose answer reflects one position. An engine forgets a position
 * after seconds, so a long search moves to a later one. An exclusion holds there too if its core is
 * still active and the rules are unchanged, so only the other dry runs are repeated.
 */
final class AlternativeSearch {
  private static final int MAX_POSITION_COUNT = 100;

  private record Move(long delaySeconds, int layerOffset) {
    static Move of(Alternative candidate) {
      return new Move(candidate.delaySeconds(), candidate.layerOffset());
    }
  }

  private final Airspace airspace;
  private final ReplicaCalls replica;
  private final AlternativeFinder finder;
  private final RequestContext context;
  private final Plan flight;
  private final long delaySlotCount;
  private final Map<Move, List<PlanId>> coreByExcludedMove = new HashMap<>();
  private final Window currentSlot;
  private final long startNanos;

  /** Where the aircraft is, if the flight amends an airborne one without a gap. */
  private final List<Reservation> presentReservations;

  private int positionCount;

  AlternativeSearch(
      Airspace airspace,
      ReplicaCalls replica,
      AlternativeFinder finder,
      RequestContext context,
      Plan flight,
      List<EncodedPlan> targets,
      long delaySlotCount) {
    this.airspace = airspace;
    this.replica = replica;
    this.finder = finder;
    this.context = context;
    this.flight = flight;
    this.delaySlotCount = delaySlotCount;
    long nowNanos = replica.getTimeNanos();
    currentSlot = airspace.alignWindow(new Window(nowNanos, nowNanos + 1));
    startNanos = Objects.requireNonNull(flight.findFlightWindow()).startNanos();
    presentReservations =
        targets.stream()
            .filter(target ->
                startNanos <= currentSlot.endNanos()
                    && !PreemptionPlans.withdrawsTarget(flight, target))
            .map(EncodedPlan::decodePlan)
            .filter(target ->
                target.findFlightWindow() instanceof Window window
                    && window.startNanos() <= nowNanos)
            .flatMap(
                target -> Amendments.clipReservations(target.reservations(), currentSlot).stream())
            .toList();
  }

  CompletableFuture<AlternativesAnswer> findAlternatives(long position) {
    int excludedCount = coreByExcludedMove.size();
    return searchPosition(position)
        .exceptionallyCompose(failure -> {
          RequestException error = Failures.getRequestException(failure);
          if (error.getCode() != ErrorCode.UNAVAILABLE
              || coreByExcludedMove.size() == excludedCount
              || ++positionCount == MAX_POSITION_COUNT) {
            throw error;
          }
          return advancePosition(position).thenCompose(this::findAlternatives);
        });
  }

  private CompletableFuture<AlternativesAnswer> searchPosition(long position) {
    List<Move> delays =
        LongStream.rangeClosed(0, delaySlotCount)
            .mapToObj(slots -> new Move(airspace.getSlotStartSeconds(slots), 0))
            .toList();
    List<Move> layerChanges =
        finder.listLayerOffsets(flight).map(offset -> new Move(0, offset)).toList();
    LoadTable table =
        finder.createLoadTable(
            AlternativeFinder.getSearchWindow(flight, delays.getLast().delaySeconds()));
    return findFirstAdmitted(layerChanges, table, position)
        .thenCompose(layer ->
            findFirstAdmitted(delays, table, position)
                .thenApply(delay -> new AlternativesAnswer(delay, layer, AppliedSet.of(position))));
  }

  private CompletableFuture<@Nullable Alternative> findFirstAdmitted(
      List<Move> moves, LoadTable table, long position) {
    Stream<Move> remaining = moves.stream().filter(move -> !coreByExcludedMove.containsKey(move));
    return finder
        .findFirstAdmitted(
            context,
            flight,
            streamCandidates(remaining),
            ReadBound.ofExact(position),
            table,
            this::recordVerdict)
        .thenCompose(found ->
            findBooking(
                    found == null ? moves : moves.subList(0, moves.indexOf(Move.of(found))),
                    position)
                .thenApply(booking -> booking.orElse(found)));
  }

  /** Yields the first of {@code moves} that is active, so that a client does not book another. */
  private CompletableFuture<Optional<Alternative>> findBooking(List<Move> moves, long position) {
    List<Alternative> bookings = new ArrayList<>();
    BiConsumer<Alternative, PlanState> addIfActive =
        (candidate, state) -> {
          if (state.decided() instanceof DecidedPlan saved
              && saved.position() <= position
              && saved.verdict().status() == Status.ADMITTED
              && state.replacedBy() == null) {
            bookings.add(candidate);
          }
        };
    return Futures.visitAll(
            streamCandidates(moves.stream())
                .gather(Gatherers.windowFixed(CandidateIds.getStepSize(flight)))
                .iterator(),
            candidates ->
                new CandidateIds(candidates, airspace)
                    .visitDecidedCandidates(
                        replica, context, ReadBound.ofExact(position), addIfActive)
                    .thenApply(_ -> bookings.isEmpty()))
        .thenApply(_ -> bookings.stream().findFirst());
  }

  private Stream<Alternative> streamCandidates(Stream<Move> moves) {
    return moves
        .map(move -> new Alternative(move.delaySeconds(), move.layerOffset(), moveFlight(move)))
        .filter(candidate ->
            (candidate.layerOffset() == 0 && presentReservations.isEmpty())
                || PlanSize.findExcess(candidate.plan().reservations(), List.of(), airspace)
                    == null);
  }

  /** An aircraft in the air keeps its present cells until the moved route begins. */
  private Plan moveFlight(Move move) {
    Plan moved =
        AlternativeFinder.moveFlight(flight, move.delaySeconds(), move.layerOffset()).plan();
    if (move.equals(new Move(0, 0))) {
      return moved;
    }
    Window wait =
        new Window(
            currentSlot.startNanos(),
            Math.max(
                currentSlot.endNanos(),
                startNanos + move.delaySeconds() * Window.NANOS_PER_SECOND));
    Stream<Reservation> held =
        presentReservations.stream()
            .map(
                reservation -> new Reservation(reservation.cells(), reservation.layerMask(), wait));
    // Only an unmoved amendment may repeat slots that are too old for a new plan.
    List<Reservation> route =
        presentReservations.isEmpty()
            ? moved.reservations()
            : Amendments.clipReservations(
                moved.reservations(), Window.createOpenEnded(currentSlot.startNanos()));
    return moved.withEffects(
        Stream.concat(held, route.stream()).toList(), List.of(), moved.replaces());
  }

  private void recordVerdict(Alternative candidate, Verdict verdict) {
    if (verdict.conflict() instanceof Conflict conflict) {
      coreByExcludedMove.put(Move.of(candidate), conflict.core());
    }
  }

  /** Yields a recent position, and forgets the exclusions that may not hold there. */
  private CompletableFuture<Long> advancePosition(long previousPosition) {
    return finder
        .readPosition(context.withSession(previousPosition), flight)
        .thenCompose(position -> {
          Set<PlanId> activeIds = new HashSet<>();
          return replica
              .scanKeys(
                  context,
                  coreByExcludedMove.values().stream().flatMap(List::stream).distinct().toList(),
                  PlanFilter.ByIds::new,
                  ReadBound.ofExact(position),
                  record -> {
                    if (record.isActive()) {
                      activeIds.add(record.decided().getId());
                    }
                    return true;
                  })
              .thenApply(_ -> {
                boolean hasNewRules = replica.mayHaveChange(previousPosition, position);
                coreByExcludedMove
                    .values()
                    .removeIf(core -> hasNewRules || !activeIds.containsAll(core));
                return position;
              });
        });
  }
}
