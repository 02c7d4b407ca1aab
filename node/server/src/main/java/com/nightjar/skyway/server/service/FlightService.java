package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.AppliedSet;
import com.nightjar.skyway.api.AreaRequest;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.ClosedArea;
import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.importer.CoordinateConverter;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Reservation;
import com.nightjar.skyway.model.Status;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import com.nightjar.skyway.replica.ReadBound;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator's calls around one flight: coordinates, alternatives and the check before take-off.
 */
public final class FlightService {
  public static final long DEFAULT_MAX_DELAY_SECONDS = 1800;

  /** Each slot of delay is one dry run. */
  private static final int MAX_DELAY_SLOT_COUNT = 1800;

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final ReadScheduler scheduler;
  private final PlanService plans;
  private final Executor workers;
  private final ClosureFinder closures;

  FlightService(
      Supplier<Airspace> airspace,
      ReplicaCalls replica,
      ReadScheduler scheduler,
      PlanService plans,
      Executor workers) {
    this.airspace = airspace;
    this.replica = replica;
    this.scheduler = scheduler;
    this.plans = plans;
    this.workers = workers;
    closures = new ClosureFinder(airspace, replica);
  }

  /** Converts the coordinates. The same request always gives the same plan. */
  public CompletableFuture<FlightAnswer> convertFlight(
      RequestContext context, FlightRequest request) {
    context.caller().authorizeReading();
    AtomicLong costNanos = new AtomicLong();
    return scheduler.runStep(
        context.account(),
        /* isContinuation= */ false,
        () ->
            CompletableFuture.supplyAsync(
                () -> {
                  long startNanos = System.nanoTime();
                  CoordinateConverter.Result result =
                      CoordinateConverter.convertToReservations(
                          request.coordinates(), airspace.get(), request.options());
                  costNanos.set(System.nanoTime() - startNanos);
                  Plan plan =
                      request
                          .plan()
                          .withEffects(
                              result.reservations(),
                              request.plan().constraints(),
                              request.plan().replaces());
                  PlanValidator.validatePlan(plan, airspace.get());
                  return new FlightAnswer(null, plan, result.warnings());
                },
                workers),
        _ -> costNanos.get());
  }

  public CompletableFuture<FlightAnswer> submitFlight(
      RequestContext context, FlightRequest request, long waitMillis) {
    return convertFlight(context, request)
        .thenComposeAsync(
            flight ->
                plans.submitPlan(
                    context,
                    flight.plan(),
                    waitMillis,
                    verdict -> new FlightAnswer(verdict, flight.plan(), flight.warnings())),
            context.executor());
  }

  /** Dry-runs the flight with rising delays, and then with rising changes of layer. */
  public CompletableFuture<AlternativesAnswer> findAlternatives(
      RequestContext context, Plan flight, long maxDelaySeconds) {
    if (flight.reservations().isEmpty() || !flight.constraints().isEmpty()) {
      throw RequestException.createInvalid(
          "the plan has %d reservations and %d constraints, expected only reservations",
          flight.reservations().size(), flight.constraints().size());
    }
    int slotSeconds = airspace.get().getConfig().slotSeconds();
    PlanValidator.requireRange(
        "max_delay_seconds", maxDelaySeconds, 0, (long) MAX_DELAY_SLOT_COUNT * slotSeconds);
    return plans
        .checkPlan(context, flight)
        .thenCompose(check -> {
          long position = Positions.parsePosition("through", check.appliedSet().through());
          RequestContext pinned =
              new RequestContext(
                  context.caller(),
                  position,
                  context.executor(),
                  context.consistency() == Consistency.LOCAL
                      ? Consistency.LOCAL
                      : Consistency.DEFAULT,
                  context.account());
          long horizonSeconds =
              TimeUnit.NANOSECONDS.toSeconds(replica.getTimeNanos())
                  + PlanValidator.MAX_FUTURE_SECONDS
                  - Objects.requireNonNull(flight.findFlightWindow()).getEndSeconds();
          Stream<AlternativesAnswer.Alternative> delays =
              LongStream.rangeClosed(
                      0, Math.clamp(horizonSeconds, 0, maxDelaySeconds) / slotSeconds)
                  .mapToObj(slots -> moveFlight(flight, slots * slotSeconds, 0));
          return findFirstAdmitted(pinned, delays)
              .thenCombine(
                  findFirstAdmitted(
                      pinned,
                      listLayerOffsets(flight).map(offset -> moveFlight(flight, 0, offset))),
                  (delay, layer) -> new AlternativesAnswer(delay, layer, check.appliedSet()));
        });
  }

  /** Answers at a position that a majority of every shard along the flight has confirmed. */
  public CompletableFuture<ClearanceAnswer> confirmFlight(RequestContext context, PlanId id) {
    context.caller().authorizeReading();
    ReadBound latest = context.withConsistency(Consistency.LATEST).getBound();
    return replica
        .readDecidedPlans(context, List.of(id), latest)
        .thenCompose(found -> {
          DecidedPlan decided = found.get(id);
          if (decided == null) {
            throw new RequestException(ErrorCode.NOT_FOUND, "no decided plan has id " + id);
          }
          context.caller().authorizeReading(decided);
          Plan flight = decided.plan().decodePlan();
          Window window = flight.findFlightWindow();
          long nowNanos = replica.getTimeNanos();
          if (decided.verdict().status() != Status.ADMITTED
              || window == null
              || window.endNanos() <= nowNanos) {
            ClearanceAnswer.Denial denial =
                window == null
                    ? ClearanceAnswer.Denial.NO_RESERVATIONS
                    : ClearanceAnswer.Denial.ENDED;
            return createClearance(
                context, decided, ReadBound.ofSession(decided.position()), denial, List.of());
          }
          AreaRequest rest =
              new AreaRequest(
                  PlanParts.listCells(flight),
                  new Window(Math.max(window.startNanos(), nowNanos), window.endNanos()));
          return closures
              .findClosures(
                  context,
                  rest,
                  latest,
                  closure ->
                      !flight.isEmergency()
                          && Closures.coversFlight(closure, flight, airspace.get()))
              .thenCompose(result -> {
                List<ClosedArea> closed =
                    result.value().stream().filter(area -> !area.plan().equals(id)).toList();
                return createClearance(
                    context,
                    decided,
                    ReadBound.ofExact(result.through()),
                    closed.isEmpty() ? null : ClearanceAnswer.Denial.CLOSED,
                    closed);
              });
        });
  }

  /** {@code denialIfActive} applies unless the plan is not active at {@code bound}. */
  private CompletableFuture<ClearanceAnswer> createClearance(
      RequestContext context,
      DecidedPlan decided,
      ReadBound bound,
      ClearanceAnswer.@Nullable Denial denialIfActive,
      List<ClosedArea> closed) {
    PlanId id = decided.getId();
    return replica
        .runQuery(context, new Query.PlanById(id), bound)
        .thenCompose(result -> {
          PlanId replacedBy = result.value().replacedBy();
          ClearanceAnswer.Denial denialIfAdmitted =
              replacedBy == null ? denialIfActive : ClearanceAnswer.Denial.REPLACED;
          ClearanceAnswer.Denial denial =
              decided.verdict().status() == Status.ADMITTED
                  ? denialIfAdmitted
                  : ClearanceAnswer.Denial.NOT_ADMITTED;
          return AmendmentChain.findCurrent(
                  replica, context, replacedBy == null ? null : id, result.through())
              .thenApply(current ->
                  new ClearanceAnswer(
                      id,
                      denial == null,
                      denial,
                      replacedBy,
                      current,
                      closed,
                      AppliedSet.of(result.through())));
        });
  }

  private CompletableFuture<AlternativesAnswer.@Nullable Alternative> findFirstAdmitted(
      RequestContext context, Stream<AlternativesAnswer.Alternative> candidates) {
    List<AlternativesAnswer.Alternative> admitted = new ArrayList<>();
    return Futures.visitAll(
            candidates.iterator(),
            candidate ->
                // The step only starts the dry run, which may take a step of its own.
                scheduler
                    .encodeOutput(context, () -> plans.checkPlan(context, candidate.plan()), _ -> 0)
                    .thenCompose(check -> check)
                    .thenApply(check -> {
                      if (Boolean.TRUE.equals(check.active())) {
                        admitted.add(candidate);
                      }
                      return admitted.isEmpty();
                    }))
        .thenApply(_ -> admitted.isEmpty() ? null : admitted.getFirst());
  }

  /**
   * Returns the offsets that keep the flight within the airspace's layers: 0, 1, -1, 2 and so on.
   */
  private Stream<Integer> listLayerOffsets(Plan flight) {
    int layerCount = airspace.get().getConfig().layerCount();
    return IntStream.range(1 - layerCount, layerCount)
        .filter(offset ->
            flight.reservations().stream()
                .mapToLong(Reservation::layerMask)
                .allMatch(mask -> {
                  int highest = Long.SIZE - 1 - Long.numberOfLeadingZeros(mask);
                  return highest + offset < layerCount
                      && (isClimb(mask) ? highest : Long.numberOfTrailingZeros(mask)) + offset >= 0;
                }))
        .boxed()
        .sorted(Comparator.comparingInt(offset -> Math.abs(4 * offset - 1)));
  }

  private static AlternativesAnswer.Alternative moveFlight(
      Plan flight, long delaySeconds, int layerOffset) {
    List<Reservation> reservations =
        flight.reservations().stream()
            .map(reservation ->
                new Reservation(
                    reservation.cells(),
                    moveLayers(reservation.layerMask(), layerOffset),
                    reservation.window().shiftWindow(delaySeconds * Window.NANOS_PER_SECOND)))
            .toList();
    return new AlternativesAnswer.Alternative(
        delaySeconds, layerOffset, flight.withEffects(reservations, List.of(), flight.replaces()));
  }

  /** A take-off or landing keeps its connection to the ground. */
  private static long moveLayers(long layerMask, int offset) {
    long moved = offset >= 0 ? layerMask << offset : layerMask >>> -offset;
    return isClimb(layerMask) ? moved | (moved - 1) : moved;
  }

  private static boolean isClimb(long layerMask) {
    return (layerMask & 0b11) == 0b11;
  }
}
