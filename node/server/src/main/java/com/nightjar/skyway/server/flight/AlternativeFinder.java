package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.replica.ReadResult;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.filing.SilenceResolver;
import com.nightjar.skyway.server.request.Futures;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the nearest changes of a flight that would be admitted. See journal/daily-calls.md. */
final class AlternativeFinder {

  /** Each slot of delay is one dry run. */
  private static final int MAX_DELAY_SLOT_COUNT = 1800;

  /** The small dry runs that one step sends together. Each step costs two thread handoffs. */
  private static final int BATCH_SIZE = 16;

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final PlanService plans;

  AlternativeFinder(Supplier<Airspace> airspace, ReplicaCalls replica, PlanService plans) {
    this.airspace = airspace;
    this.replica = replica;
    this.plans = plans;
  }

  /** Dry-runs the flight with rising delays, and then with rising changes of layer. */
  CompletableFuture<AlternativesAnswer> findAlternatives(
      RequestContext context, Plan flight, long maxDelaySeconds) {
    if (flight.reservations().isEmpty() || !flight.constraints().isEmpty()) {
      throw RequestException.createInvalid(
          "the plan has %d reservations and %d constraints, expected only reservations",
          flight.reservations().size(), flight.constraints().size());
    }
    int slotSeconds = airspace.get().getConfig().slotSeconds();
    PlanValidator.requireRange(
        "max_delay_seconds", maxDelaySeconds, 0, (long) MAX_DELAY_SLOT_COUNT * slotSeconds);
    return readPosition(context, flight)
        .thenCompose(position -> {
          RequestContext pinned =
              new RequestContext(
                  context.caller(),
                  position,
                  context.executor(),
                  context.consistency() == Consistency.LOCAL
                      ? Consistency.LOCAL
                      : Consistency.DEFAULT,
                  context.account());

          long delaySlotCount =
              clampDelay(flight, maxDelaySeconds, replica.getTimeNanos()) / slotSeconds;
          return SilenceResolver.resolveSilence(
                  replica, pinned, flight.omitObsoleteAnnotations(), airspace.get())
              .thenCombine(
                  plans.authorizeTargets(pinned, flight),
                  (resolved, targets) ->
                      new AlternativeSearch(
                          airspace.get(),
                          replica,
                          this,
                          pinned,
                          resolved,
                          targets.stream().map(DecidedPlan::plan).toList(),
                          delaySlotCount))
              .thenCompose(search -> search.findAlternatives(position));
        });
  }

  /**
   * Yields a position at which every partition of {@code flight} can answer, and which covers its
   * targets.
   */
  CompletableFuture<Long> readPosition(RequestContext context, Plan flight) {
    CompletableFuture<CheckAnswer> check = plans.checkPlan(context, flight);
    replica.flushRequests();
    return check.thenApply(
        answer -> Positions.parsePosition("through", answer.appliedSet().through()));
  }

  /** Returns the longest delay up to {@code maxDelaySeconds} within the booking horizon, or 0. */
  static long clampDelay(Plan flight, long maxDelaySeconds, long nowNanos) {
    long horizonSeconds =
        TimeUnit.NANOSECONDS.toSeconds(nowNanos)
            + PlanValidator.MAX_FUTURE_SECONDS
            - Objects.requireNonNull(flight.findFlightWindow()).getEndSeconds();
    return Math.clamp(horizonSeconds, 0, maxDelaySeconds);
  }

  /** Returns the first of the changes of a valid {@code flight} that would be active, or null. */
  CompletableFuture<@Nullable Alternative> findFirstAdmitted(
      RequestContext context, Plan flight, Stream<Alternative> candidates) {
    return findFirstAdmitted(context, flight, candidates, context.getBound(), (_, _) -> {});
  }

  /** Reads at {@code bound}, and passes each verdict to {@code onVerdict}. */
  CompletableFuture<@Nullable Alternative> findFirstAdmitted(
      RequestContext context,
      Plan flight,
      Stream<Alternative> candidates,
      ReadBound bound,
      BiConsumer<Alternative, Verdict> onVerdict) {
    List<Alternative> admitted = new ArrayList<>();
    return plans
        .authorizeTargets(context, flight)
        .thenCompose(targets -> {
          // Every candidate has the flight's cells and targets, and so its zones.
          Query.DryRun original =
              plans.createDryRun(flight, PlanCodec.encodePlan(flight, airspace.get()), targets);
          List<Integer> zones = original.zones();
          int batchSize = original.isLarge(airspace.get()) ? 1 : BATCH_SIZE;
          return Futures.visitAll(
              candidates.gather(Gatherers.windowFixed(batchSize)).iterator(),
              batch -> checkBatch(context, batch, zones, bound, onVerdict, admitted));
        })
        .thenApply(_ -> admitted.isEmpty() ? null : admitted.getFirst());
  }

  /**
   * Adds the first of {@code batch} that fits to {@code admitted}, and yields true if none does.
   */
  private CompletableFuture<Boolean> checkBatch(
      RequestContext context,
      List<Alternative> batch,
      List<Integer> zones,
      ReadBound bound,
      BiConsumer<Alternative, Verdict> onVerdict,
      List<Alternative> admitted) {
    List<Query.DryRun> dryRuns =
        batch.stream()
            .map(candidate ->
                new Query.DryRun(PlanCodec.encodePlan(candidate.plan(), airspace.get()), zones))
            .toList();
    return replica
        .runBatch(context, dryRuns, bound)
        .thenApply(results -> {
          context.requireCurrent(results.stream().anyMatch(ReadResult::isStale));
          for (int index = 0; index < batch.size(); index++) {
            onVerdict.accept(batch.get(index), results.get(index).value());
          }
          return results;
        })
        .thenCompose(results ->
            Futures.visitAll(
                IntStream.range(0, batch.size())
                    .filter(index -> results.get(index).value().status() == Status.ADMITTED)
                    .iterator(),
                // A saved plan keeps its verdict after it has been replaced.
                index ->
                    replica
                        .runBatch(
                            context,
                            List.of(new Query.PlanById(dryRuns.get(index).plan().id())),
                            bound.mode() == ReadBound.Mode.EXACT
                                ? bound
                                : ReadBound.ofSession(results.get(index).through()))
                        .thenApply(saved -> {
                          if (saved.getFirst().value().replacedBy() == null) {

                            admitted.add(batch.get(index));
                          }
                          return admitted.isEmpty();
                        })));
  }

  /**
   * Returns the offsets that keep the flight within the airspace's layers: 0, 1, -1, 2 and so on.
   */
  Stream<Integer> listLayerOffsets(Plan flight) {
    Window window = Objects.requireNonNull(flight.findFlightWindow());
    int layerCount = airspace.get().getConfig().layerCount();
    return IntStream.range(1 - layerCount, layerCount)
        .filter(offset ->
            flight.reservations().stream()
                .allMatch(reservation -> {
                  long mask = reservation.layerMask();
                  int highest = Long.SIZE - 1 - Long.numberOfLeadingZeros(mask);
                  return highest + offset < layerCount
                      && (isClimb(reservation, window) ? highest : Long.numberOfTrailingZeros(mask))
                              + offset
                          >= 0;
                }))
        .boxed()
        .sorted(Comparator.comparingInt(offset -> Math.abs(4 * offset - 1)));
  }

  static Alternative moveFlight(Plan flight, long delaySeconds, int layerOffset) {
    Window window = Objects.requireNonNull(flight.findFlightWindow());
    List<Reservation> reservations =
        flight.reservations().stream()
            .map(reservation ->
                new Reservation(
                    reservation.cells(),
                    moveLayers(
                        reservation.layerMask(),
                        layerOffset,
                        layerOffset != 0 && isClimb(reservation, window)),
                    reservation.window().shiftWindow(delaySeconds * Window.NANOS_PER_SECOND)))
            .toList();
    return new Alternative(
        delaySeconds,
        layerOffset,
        flight
            .withEffects(reservations, List.of(), flight.replaces())
            .withOptions(flight.options().withAmendment(null)));
  }

  /** A take-off or landing keeps its connection to the ground. */
  private static long moveLayers(long layerMask, int offset, boolean isClimb) {
    long moved = offset >= 0 ? layerMask << offset : layerMask >>> -offset;
    return isClimb ? moved | (moved - 1) : moved;
  }

  /** A flight in layer 0 takes off in its first reservations, and lands in its last. */
  private static boolean isClimb(Reservation reservation, Window flightWindow) {
    boolean isOutermost =
        reservation.window().startNanos() == flightWindow.startNanos()
            || reservation.window().endNanos() == flightWindow.endNanos();
    long groundMask = isOutermost ? 0b1 : 0b11;
    return (reservation.layerMask() & groundMask) == groundMask;
  }
}
