package com.nightjar.skyway.server.service;

import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanAnnotations;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.Zones;
import com.nightjar.skyway.replica.ReadBound;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Sets {@link PlanAnnotations#extendedParts}. A part keeps the links of its first copy, so only the
 * other parts of an extension name its route. One of them is therefore stored in that part's home
 * partition, where a clearance finds it while other shards are down.
 */
final class ExtensionResolver {
  private final ReplicaCalls replica;
  private final RequestContext context;
  private final Plan plan;
  private final List<PlanId> partIds;

  ExtensionResolver(ReplicaCalls replica, RequestContext context, Plan plan) {
    this.replica = replica;
    this.context = context;
    this.plan = setExtendedParts(plan, List.of());
    partIds = plan.options().annotations().flightParts();
  }

  static boolean appliesTo(Plan plan) {
    PlanAnnotations annotations = plan.options().annotations();
    return !annotations.flightParts().isEmpty() || !annotations.extendedParts().isEmpty();
  }

  CompletableFuture<Plan> resolveExtension(Airspace airspace) {
    PlanId id = PlanCodec.encodePlan(plan, airspace).id();
    int[] zones = Zones.listPlanZones(id, plan, List.of(), airspace);
    List<PlanId> remoteIds =
        partIds.stream()
            .filter(part -> Arrays.binarySearch(zones, part.getHomeZone()) < 0)
            .toList();
    if (remoteIds.isEmpty()
        || !(FlightParts.findLinkedId(id, plan, airspace) instanceof PlanId linkedId)) {
      return CompletableFuture.completedFuture(plan);
    }
    List<PlanId> earlierIds = partIds.subList(0, partIds.indexOf(linkedId));
    // A previous part with the same links has passed this check for the whole route.
    return compareLinks(earlierIds.reversed().stream().limit(1).toList())
        .thenCompose(previous ->
            previous.containsValue(true)
                ? CompletableFuture.completedFuture(plan)
                : compareLinks(remoteIds)
                    .thenApply(hasSameLinks ->
                        setExtendedParts(
                            plan,
                            remoteIds.stream()
                                .filter(part ->
                                    !hasSameLinks.getOrDefault(part, !earlierIds.contains(part)))
                                .toList())));
  }

  /**
   * Yields, for each of {@code ids} that the operator is known to have saved, whether it has the
   * plan's links.
   */
  private CompletableFuture<Map<PlanId, Boolean>> compareLinks(List<PlanId> ids) {
    Map<PlanId, Boolean> hasSameLinks = new ConcurrentHashMap<>();
    return RemovedPlans.recoverFrom(
        ErrorCode.UNAVAILABLE,
        replica
            .visitDecidedPlans(
                context,
                ids,
                ReadBound.NONE,
                /* isContinuation= */ true,
                part -> {
                  Plan saved = part.plan().decodePlan();
                  if (saved.operator().equals(plan.operator())) {
                    hasSameLinks.put(
                        part.getId(), saved.options().annotations().flightParts().equals(partIds));
                  }
                })
            .thenApply(_ -> hasSameLinks),
        _ -> CompletableFuture.completedFuture(hasSameLinks));
  }

  static Plan setExtendedParts(Plan plan, List<PlanId> ids) {
    return plan.withAnnotations(plan.options().annotations().withExtendedParts(ids));
  }
}
