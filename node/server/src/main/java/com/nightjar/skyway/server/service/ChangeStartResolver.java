package com.nightjar.skyway.server.service;

import com.nightjar.skyway.api.Consistency;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ConfigurationChange;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.RuleEdit;
import com.nightjar.skyway.model.Window;
import com.nightjar.skyway.replica.Query;
import java.time.Instant;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Keeps passed slots from excluding a {@link RuleEdit} while positions lag. The lag may also come
 * from wrong clocks, so the start moves only to the end of the last conflict, not to the service
 * time.
 */
final class ChangeStartResolver {
  private ChangeStartResolver() {}

  static boolean appliesTo(ReplicaCalls replica, Plan plan) {
    return plan.options().annotations().effectiveStartNanos() != null
        || (plan.options().change() instanceof ConfigurationChange(long _, RuleEdit _)
            && replica.hasClockLag());
  }

  /** Yields the valid {@code plan} with this node's {@link PlanAnnotations#effectiveStartNanos}. */
  static CompletableFuture<Plan> resolveStart(
      ReplicaCalls replica, RequestContext context, Plan plan, Airspace airspace) {
    Plan stated = setEffectiveStart(plan, null);
    Long maxStartNanos = findMaxStartNanos(replica, plan, airspace);
    if (maxStartNanos == null) {
      return CompletableFuture.completedFuture(stated);
    }
    EncodedPlan encoded = PlanCodec.encodePlan(stated, airspace);
    CompletableFuture<Plan> resolved =
        replica
            .runQuery(context.withConsistency(Consistency.LATEST), new Query.Violations(encoded))
            .thenApplyAsync(
                result -> {
                  long endNanos =
                      TimeUnit.SECONDS.toNanos(
                          airspace.getSlotStartSeconds(result.value().endSlot()));
                  return result.value().ids().isEmpty()
                      ? stated
                      : setEffectiveStart(plan, Math.min(endNanos, maxStartNanos));
                },
                context.executor());
    replica.flushRequests();
    return RemovedPlans.recoverFrom(
        ErrorCode.UNAVAILABLE,
        resolved,
        error ->
            replica
                .failUnlessDecided(context, encoded.id(), error)
                .thenApplyAsync(_ -> stated, context.executor()));
  }

  /**
   * Returns {@code plan} with a start that gives the same violations as that of {@link
   * #resolveStart}.
   */
  static Plan skipPassedSlots(ReplicaCalls replica, Plan plan, Airspace airspace) {
    return setEffectiveStart(plan, findMaxStartNanos(replica, plan, airspace));
  }

  /** Returns the start of the current slot, or null unless {@code plan} would start earlier. */
  private static @Nullable Long findMaxStartNanos(
      ReplicaCalls replica, Plan plan, Airspace airspace) {
    if (!(plan.options().change() instanceof ConfigurationChange(long _, RuleEdit edit))
        || !replica.hasClockLag()) {
      return null;
    }
    long nowNanos = replica.getTimeNanos();
    long slotStartNanos = airspace.alignWindow(new Window(nowNanos, nowNanos + 1)).startNanos();
    return edit.start() == null || edit.start().isBefore(Instant.EPOCH.plusNanos(slotStartNanos))
        ? slotStartNanos
        : null;
  }

  private static Plan setEffectiveStart(Plan plan, @Nullable Long startNanos) {
    return plan.withAnnotations(plan.options().annotations().withEffectiveStart(startNanos));
  }
}
