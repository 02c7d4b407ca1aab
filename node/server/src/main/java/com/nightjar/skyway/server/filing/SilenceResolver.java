package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.Noise;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Keeps the amendments of a flight silent that rule version 1 counts so. No level states silence: 0
 * dB has the energy 1, which a noise cap can exclude.
 */
public final class SilenceResolver {
  private SilenceResolver() {}

  static boolean appliesTo(Plan plan) {
    return plan.options().annotations().isSilent()
        || (plan.noiseDb() == 0 && !plan.replaces().isEmpty());
  }

  /** Yields the valid {@code plan} with this node's {@link PlanAnnotations#isSilent}. */
  public static CompletableFuture<Plan> resolveSilence(
      ReplicaCalls replica, RequestContext context, Plan plan, Airspace airspace) {
    if (!appliesTo(plan)) {
      return CompletableFuture.completedFuture(plan);
    }
    AtomicBoolean isSilent = new AtomicBoolean();
    return replica
        .visitDecidedPlans(
            context,
            plan.noiseDb() == 0 ? plan.replaces() : List.of(),
            context.withConsistency(Consistency.LATEST).getBound(),
            /* isContinuation= */ false,
            decided -> {
              Plan target = decided.plan().decodePlan();
              if (target.getCountedNoiseDb(airspace) == Noise.SILENT
                  && !target.reservations().isEmpty()
                  && target.operator().equals(plan.operator())) {
                isSilent.set(true);
              }
            })
        .thenApplyAsync(
            _ -> plan.withAnnotations(plan.options().annotations().withSilence(isSilent.get())),
            context.executor());
  }
}
