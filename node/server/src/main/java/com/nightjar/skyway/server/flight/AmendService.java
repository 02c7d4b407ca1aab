package com.nightjar.skyway.server.flight;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.model.AmendRequest;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.server.filing.PlanService;
import com.nightjar.skyway.server.request.RequestContext;
import com.nightjar.skyway.server.service.ApiServices;
import java.time.Duration;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * Files the amendment of one version of a flight. The plan replaces exactly that version, so of all
 * requests for it at most one is admitted. It is thread-safe.
 */
public final class AmendService {
  /** A request waits for an {@code as_of} that is up to this far ahead. A later one is refused. */
  private static final Duration MAX_CLOCK_WAIT = Duration.ofSeconds(3);

  private final ApiServices services;

  public AmendService(ApiServices services) {
    this.services = services;
  }

  /** Responds as {@link PlanService#submitPlan} does. */
  public <R> CompletableFuture<R> amendPlan(
      RequestContext context,
      PlanId id,
      AmendCall call,
      long waitMillis,
      Function<SubmitAnswer, R> formatter) {
    PlanService plans = services.plans();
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
                              services.config().layouts().getAirspace());
                      CompletableFuture<R> response =
                          plans.submitPlan(context, plan, waitMillis, formatter);
                      services.replica().flushRequests();
                      return response;
                    },
                    services.workers()));
  }

  private CompletableFuture<AmendRequest> resolveRequest(RequestContext context, AmendCall call) {
    return call.coordinates() == null
        ? CompletableFuture.completedFuture(call.request())
        : services
            .flights()
            .runConversion(
                context, () -> call.convertCoordinates(services.config().layouts().getAirspace()));
  }

  private CompletableFuture<Boolean> waitUntil(Instant time) {
    Duration lead = ListedPlan.convertMicros(services.replica().getServiceMicros()).until(time);
    return lead.isPositive() && lead.compareTo(MAX_CLOCK_WAIT) <= 0
        ? new CompletableFuture<Boolean>()
            .completeOnTimeout(true, lead.toNanos(), TimeUnit.NANOSECONDS)
        : CompletableFuture.completedFuture(true);
  }
}
