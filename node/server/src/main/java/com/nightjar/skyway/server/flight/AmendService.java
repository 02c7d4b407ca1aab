package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.replica.ReplicaService;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.request.Workers;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * Files the amendment of one version of a flight. The plan replaces exactly that version, so of all
 * requests for it at most one is admitted. It is thread-safe.
 */
public final class AmendService {
  /** A request waits for an {@code as_of} that is up to this far ahead. A later one is refused. */
  private static final Duration MAX_CLOCK_WAIT = Duration.ofSeconds(3);

  private final Supplier<Airspace> airspace;
  private final ReplicaService replica;
  private final PlanService plans;
  private final FlightService flights;
  private final Workers workers;

  public AmendService(
      Supplier<Airspace> airspace,
      ReplicaService replica,
      PlanService plans,
      FlightService flights,
      Workers workers) {
    this.airspace = airspace;
    this.replica = replica;
    this.plans = plans;
    this.flights = flights;
    this.workers = workers;
  }

  /** Responds as {@link PlanService#submitPlan} does. */
  public <R> CompletableFuture<R> amendPlan(
      RequestContext context,
      PlanId id,
      AmendCall call,
      long waitMillis,
      Function<SubmitAnswer, R> formatter) {

    return plans
        .readTarget(context, id)
        .thenCompose(target ->
            resolveRequest(context, call)
                .thenCombine(waitUntil(call.request().asOf()), (request, _) -> request)
                // A small request can name a large flight, so it leaves the event loop.
                .thenComposeAsync(
                    request -> {
                      Plan plan =
                          Amendments.applyRequest(
                              request,
                              id,
                              target.plan().decodePlan(),
                              ListedPlan.convertMicros(target.getFiledMicros()),
                              airspace.get());
                      CompletableFuture<R> response =
                          plans.submitPlan(context, plan, waitMillis, formatter);
                      replica.flushRequests();
                      return response;
                    },
                    workers.getExecutor(context)));
  }

  private CompletableFuture<AmendRequest> resolveRequest(RequestContext context, AmendCall call) {
    plans.getClusterVersion().requireCover(call.coverVersion());
    return call.coordinates() == null
        ? CompletableFuture.completedFuture(call.request())
        : flights.runConversion(context, () -> call.convertCoordinates(airspace.get()));
  }

  private CompletableFuture<Boolean> waitUntil(Instant time) {
    Duration lead = ListedPlan.convertMicros(replica.getServiceMicros()).until(time);
    return lead.isPositive() && lead.compareTo(MAX_CLOCK_WAIT) <= 0
        ? new CompletableFuture<Boolean>()
            .completeOnTimeout(true, lead.toNanos(), TimeUnit.NANOSECONDS)
        : CompletableFuture.completedFuture(true);
  }
}
