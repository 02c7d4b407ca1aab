package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AlternativesAnswer.Alternative;
import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.Conflict;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.DelayedFlights;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Verdict;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.filing.SilenceResolver;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Finds the nearest changes of a flight that would be admitted. See journal/daily-calls.md. */
final class AlternativeFinder {

  /** Each slot of delay costs a lookup, and up to one dry run. */
  private static final int MAX_DELAY_SLOT_COUNT = 1800;

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final PlanService plans;
  private final Supplier<AirspaceRules> rules;

  AlternativeFinder(
      Supplier<Airspace> airspace,
      Supplier<AirspaceRules> rules,
      ReplicaCalls replica,
      PlanService plans) {
    this.rules = rules;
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
              context
                  .withSession(position)
                  .withConsistency(
                      context.consistency() == Consistency.LOCAL
                          ? Consistency.LOCAL
                          : Consistency.DEFAULT);

          long delaySlotCount =
              clampDelay(flight, maxDelaySeconds, replica.getTimeNanos()) / slotSeconds;
          return SilenceResolver.resolveSilence(
                  replica, pinned, flight.omitObsoleteAnnotations(), airspace.get())
              .thenCombine(
                  plans.getDryRuns().authorizeTargets(pinned, flight),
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
    CompletableFuture<CheckAnswer> check = plans.getDryRuns().checkPlan(context, flight);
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

  LoadTable createLoadTable(Window window) {
    return new LoadTable(replica, rules.get(), window);
  }

  /** Returns the window of {@code flight} at all delays up to {@code maxDelaySeconds}. */
  static Window getSearchWindow(Plan flight, long maxDelaySeconds) {
    Window window = Objects.requireNonNull(flight.findFlightWindow());
    return new Window(
        window.startNanos(), window.endNanos() + maxDelaySeconds * Window.NANOS_PER_SECOND);
  }

  /** Runs a {@link CandidateSearch} over the changes of a valid {@code flight}. */
  CompletableFuture<@Nullable Alternative> findFirstAdmitted(
      RequestContext context,
      Plan flight,
      Stream<Alternative> candidates,
      ReadBound bound,
      LoadTable table,
      BiConsumer<Alternative, Verdict> onVerdict) {
    return plans
        .getDryRuns()
        .authorizeTargets(context, flight)
        .thenCompose(targets -> {
          Function<Plan, Query.DryRun> createDryRun =
              plan ->
                  plans
                      .getDryRuns()
                      .createDryRun(plan, PlanCodec.encodePlan(plan, airspace.get()), targets);
          return new CandidateSearch(
                  airspace.get(), replica, context, bound, table, createDryRun, onVerdict)
              .findFirstAdmitted(flight, candidates);
        });
  }

  /** Dry-runs {@code probes}, which have no targets, and yields the conflicts of those excluded. */
  CompletableFuture<List<Conflict>> findConflicts(RequestContext context, List<Plan> probes) {
    if (probes.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    List<Query.DryRun> dryRuns =
        probes.stream()
            .map(probe ->
                plans
                    .getDryRuns()
                    .createDryRun(probe, PlanCodec.encodePlan(probe, airspace.get()), List.of()))
            .toList();
    return replica
        .runBatch(context, dryRuns, context.getBound())
        .thenApply(results ->
            results.stream()
                .map(result -> result.value().conflict())
                .filter(Objects::nonNull)
                .toList());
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
                    reservation.window()))
            .toList();
    return new Alternative(
        delaySeconds,
        layerOffset,
        DelayedFlights.delayFlight(
            flight.withEffects(reservations, List.of(), flight.replaces()), delaySeconds));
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
