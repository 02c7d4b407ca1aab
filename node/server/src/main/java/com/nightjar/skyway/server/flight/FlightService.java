package com.nightjar.skyway.server.flight;

import com.fasterxml.jackson.databind.JsonNode;
import com.nightjar.skyway.api.AlternativesAnswer;
import com.nightjar.skyway.api.ClearanceAnswer;
import com.nightjar.skyway.api.FlightAnswer;
import com.nightjar.skyway.importer.CoordinateConverter;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AirspaceRules;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.server.configuration.SalvageGuard;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.read.ClearanceReader;
import com.nightjar.skyway.server.request.ReadScheduler;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.Workers;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * An operator's calls around one flight: coordinates, alternatives and the check before take-off.
 */
public final class FlightService {
  public static final long DEFAULT_MAX_DELAY_SECONDS = 1800;

  /** A client may assume after a minute that a flight which it cannot find was not filed. */
  private static final long MAX_CONVERSION_WAIT_MILLIS = 30_000;

  private final Supplier<Airspace> airspace;
  private final ReplicaCalls replica;
  private final ReadScheduler scheduler;
  private final PlanService plans;
  private final Workers workers;
  private final ClearanceReader clearances;
  private final AlternativeFinder alternatives;
  private final DelayPlanner planner;

  public FlightService(
      SalvageGuard salvage,
      Supplier<Airspace> airspace,
      Supplier<AirspaceRules> rules,
      ReplicaCalls replica,
      ReadScheduler scheduler,
      PlanService plans,
      Workers workers) {
    this.airspace = airspace;
    this.replica = replica;
    this.scheduler = scheduler;
    this.plans = plans;
    this.workers = workers;
    clearances = new ClearanceReader(salvage, airspace, replica);
    alternatives = new AlternativeFinder(airspace, rules, replica, plans);
    planner = new DelayPlanner(alternatives);
  }

  /** Converts the coordinates. The same request always gives the same plan. */
  public CompletableFuture<FlightAnswer> convertFlight(
      RequestContext context, FlightRequest request) {
    context.caller().authorizeReading();
    return request.coordinates() == null
        ? CompletableFuture.completedFuture(convertRequest(request))
        : runConversion(context, () -> convertRequest(request));
  }

  FlightAnswer convertRequest(FlightRequest request) {
    Plan plan = request.plan();
    if (!(request.coordinates() instanceof JsonNode coordinates)) {
      PlanValidator.validatePlan(plan, airspace.get());
      return new FlightAnswer(null, plan, List.of());
    }
    plans.getClusterVersion().requireCover(request.coverVersion());
    CoordinateConverter.Result result =
        CoordinateConverter.convertToReservations(coordinates, airspace.get(), request.options());
    plan = plan.withEffects(result.reservations(), plan.constraints(), plan.replaces());
    PlanValidator.validatePlan(plan, airspace.get());
    return new FlightAnswer(null, plan, result.warnings(), 0, result.takeOff());
  }

  /** Runs {@code conversion} on a worker, in the caller's share of the scheduler. */
  public <T> CompletableFuture<T> runConversion(RequestContext context, Supplier<T> conversion) {
    return runConversion(context, /* isContinuation= */ false, conversion);
  }

  <T> CompletableFuture<T> runConversion(
      RequestContext context, boolean isContinuation, Supplier<T> conversion) {
    AtomicLong costNanos = new AtomicLong();
    return scheduler.runStep(
        context.account(),
        isContinuation,
        () ->
            CompletableFuture.supplyAsync(
                () -> {
                  context.requireOpen();
                  if (context.getRemainingMillis(MAX_CONVERSION_WAIT_MILLIS) == 0) {
                    throw new RequestException(
                        ErrorCode.OVERLOADED,
                        "the conversion waited over %d ms behind the operator's reads; the plan is not saved"
                            .formatted(MAX_CONVERSION_WAIT_MILLIS));
                  }
                  long startNanos = System.nanoTime();
                  T result = conversion.get();
                  costNanos.set(System.nanoTime() - startNanos);
                  return result;
                },
                workers.getExecutor(context)),
        _ -> costNanos.get());
  }

  public CompletableFuture<FlightAnswer> submitFlight(
      RequestContext context, FlightRequest request, long waitMillis) {
    return convertFlight(context, request)
        .thenComposeAsync(
            flight -> plans.submitPlan(context, flight.plan(), waitMillis, flight::withVerdict),
            context.executor());
  }

  /** Files the flight at the shortest delay that fits. */
  public CompletableFuture<FlightAnswer> submitDelayedFlight(
      RequestContext context, FlightRequest request, long maxDelaySeconds) {
    validateMaxDelay(maxDelaySeconds);
    return convertFlight(context, request)
        .thenCompose(flight -> fileFlight(context, flight, maxDelaySeconds, 0));
  }

  void validateMaxDelay(@Nullable Long maxDelaySeconds) {
    PlanValidator.requireRange(
        "max_delay_seconds",
        Objects.requireNonNullElse(maxDelaySeconds, 0L),
        0,
        airspace.get().getSlotStartSeconds(DelayedFiling.MAX_DELAY_SLOT_COUNT));
  }

  /** Files a converted flight. {@code waitMillis} applies if {@code maxDelaySeconds} is null. */
  CompletableFuture<FlightAnswer> fileFlight(
      RequestContext context,
      FlightAnswer flight,
      @Nullable Long maxDelaySeconds,
      long waitMillis) {
    if (maxDelaySeconds == null) {
      return plans.submitPlan(context, flight.plan(), waitMillis, flight::withVerdict);
    }
    if (!flight.plan().replaces().isEmpty() || !flight.plan().constraints().isEmpty()) {
      throw RequestException.createInvalid(
          "max_delay_seconds is set, expected a new flight without replaces and constraints");
    }
    context.caller().authorizeFiling(flight.plan());
    return new DelayedFiling(
            airspace.get(), replica, plans, planner, context, flight, maxDelaySeconds)
        .submitFlight();
  }

  public CompletableFuture<AlternativesAnswer> findAlternatives(
      RequestContext context, Plan flight, long maxDelaySeconds) {
    return alternatives.findAlternatives(context, flight, maxDelaySeconds);
  }

  public CompletableFuture<ClearanceAnswer> confirmFlight(RequestContext context, PlanId id) {
    return clearances.confirmFlight(context, id);
  }
}
