package com.nightjar.skyway.server.filing;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.DecidedPlan;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.ReadBound;
import com.nightjar.skyway.server.request.ReplicaCalls;
import com.nightjar.skyway.server.request.RequestContext;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Release 0.2.0 lowered the default noise level without a record. A flight that states a higher
 * level may then repeat one that was saved without a level, or be louder than that one was judged.
 *
 * @param unknownThrough the position through which the default is unknown, or the origin
 */
public record UnknownNoiseGuard(long unknownThrough, ReplicaCalls replica) {
  /** Refuses such a flight, or returns null if {@code plan} cannot be one. */
  @Nullable CompletableFuture<?> startCheck(
      RequestContext context, Plan plan, EncodedPlan encoded, Airspace airspace) {
    if (unknownThrough == Positions.ORIGIN
        || plan.noiseDb() <= airspace.getConfig().defaultNoiseDb()
        || !(plan.findFlightWindow() instanceof Window window)
        || window.getStartSeconds() - PlanValidator.MAX_FUTURE_SECONDS
            > TimeUnit.MICROSECONDS.toSeconds(Positions.getMicros(unknownThrough))) {
      return null;
    }
    List<PlanId> ids = PlanIdentity.listIds(encoded, airspace);
    return replica
        .readDecidedPlans(context, ids, ReadBound.ofSession(context.session()))
        .thenAccept(planById -> {
          if (PlanIdentity.findSavedPlan(encoded, airspace, planById::get) == null) {
            planById.values().forEach(saved -> requireKnownLevel(plan, saved));
          }
        });
  }

  private void requireKnownLevel(Plan plan, DecidedPlan saved) {
    if (saved.position() <= unknownThrough && PlanIdentity.dependsOnEarlierDefault(saved.plan())) {
      throw RequestException.createInvalid(
          "noise_db is %d, but the flight is saved as %s without noise_db, under a default that an earlier release may not have recorded; omit noise_db to get that plan, or change the reference",
          plan.noiseDb(), saved.getId());
    }
  }
}
