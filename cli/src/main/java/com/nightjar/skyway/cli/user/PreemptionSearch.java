package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.CheckAnswer;
import com.nightjar.skyway.api.ConflictAnswer;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.PreemptionPlans;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.ShardMap;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Chooses by dry runs the flights that an emergency replaces. It never chooses a constraint,
 * another emergency flight or a flight that has started.
 */
final class PreemptionSearch {
  /** A step adds or removes a flight, and a plan has at most 256 targets. */
  private static final int MAX_STEP_COUNT = 4 * PlanValidator.MAX_REPLACES_COUNT;

  /** No plan with this retry count is saved, so its dry run repeats no old verdict. */
  private static final int DRY_RUN_RETRY_COUNT = Integer.MAX_VALUE;

  /**
   * A minimal set of flights, or none with the emergency's {@code conflict} if no set admits it.
   */
  record Choice(List<PlanId> targets, @Nullable ConflictAnswer conflict) {}

  private final SkywayClient client;
  private final Plan emergency;
  private final List<PlanId> targets = new ArrayList<>();

  /** The plans that the cluster reported as started or inactive. */
  private final Set<PlanId> rejectedIds = new HashSet<>();

  /** A zone of each shard that the search has used, and the emergency does not touch. */
  private final Map<Integer, Integer> zoneByOtherShard = new HashMap<>();

  private final Set<Integer> failedShards = new HashSet<>();

  PreemptionSearch(SkywayClient client, Plan emergency) {
    this.client = client;
    this.emergency = emergency;
  }

  /**
   * If another shard fails the search, it is repeated without the flights that touch a failed one.
   */
  Choice chooseTargets() {
    try {
      return searchTargets();
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.UNAVAILABLE || !failedShards.addAll(listFailedShards())) {
        throw error;
      }
      zoneByOtherShard.clear();
      targets.clear();
      Choice choice = chooseTargets();
      if (choice.conflict() != null) {
        throw error;
      }
      return choice;
    }
  }

  /** Returns the other shards that fail a probe, or else all that the failed search has used. */
  private Collection<Integer> listFailedShards() {
    if (zoneByOtherShard.size() <= 1) {
      return zoneByOtherShard.keySet();
    }
    Map<Integer, CompletableFuture<Boolean>> probeByShard = new HashMap<>();
    zoneByOtherShard.forEach(
        (shard, zone) -> probeByShard.put(shard, client.callAsync(() -> isAvailable(zone))));
    probeByShard.values().removeIf(CompletableFuture::join);
    return probeByShard.isEmpty() ? zoneByOtherShard.keySet() : probeByShard.keySet();
  }

  /** Reads an unused id with the home zone {@code zone}, which needs a majority of its shard. */
  private boolean isAvailable(int zone) {
    try {
      var _ = client.readPlan(new PlanId(zone, 1, 1));
      return true;
    } catch (RequestException error) {
      return error.getCode() != ErrorCode.UNAVAILABLE;
    }
  }

  /** Returns whether the search may use a plan in {@code zones}. */
  private boolean acceptZones(IntStream zones) {
    ShardMap shardMap = client.getCluster().shardMap();
    if (shardMap.shardCount() == 1) {
      return true;
    }
    Set<Integer> ownShards =
        IntStream.of(
                Zones.listPlanZones(
                    client.computePlanId(emergency), emergency, List.of(), client.getAirspace()))
            .mapToObj(shardMap::getShard)
            .collect(Collectors.toSet());
    List<Integer> otherZones =
        zones.filter(zone -> !ownShards.contains(shardMap.getShard(zone))).boxed().toList();
    if (otherZones.stream().map(shardMap::getShard).anyMatch(failedShards::contains)) {
      return false;
    }
    otherZones.forEach(zone -> zoneByOtherShard.put(shardMap.getShard(zone), zone));
    return true;
  }

  private Choice searchTargets() {
    ConflictAnswer ownConflict = null;
    for (int step = 0; step < MAX_STEP_COUNT; step++) {
      CheckAnswer answer = checkTargets(targets);
      if (answer == null) {
        rejectPlans(targets.stream().filter(id -> checkTargets(List.of(id)) == null).toList());
        continue;
      }
      ConflictAnswer conflict = answer.conflict();
      if (conflict == null) {
        removeRedundantTargets();
        return new Choice(List.copyOf(targets), null);
      }
      ownConflict = targets.isEmpty() || ownConflict == null ? conflict : ownConflict;
      if (conflict.target() instanceof PlanId inactive && targets.contains(inactive)) {
        rejectPlans(List.of(inactive));
      } else if (!addReplaceableFlight(conflict)) {
        return new Choice(List.of(), ownConflict);
      }
    }
    throw new RequestException(
        ErrorCode.UNAVAILABLE,
        "the flights in the way were still changing after %d dry runs".formatted(MAX_STEP_COUNT));
  }

  /**
   * Adds the newest ordinary flight of the core that has not started, and returns whether there is
   * one. A core is minimal, so replacing any one member removes its conflict.
   */
  private boolean addReplaceableFlight(ConflictAnswer conflict) {
    PlanId unverifiedId = null;
    for (PlanId id : conflict.core().reversed()) {
      if (id.equals(PlanId.REDACTED) || !acceptZones(IntStream.of(id.getHomeZone()))) {
        continue;
      }
      PlanAnswer saved = client.readPlan(id);
      Plan member = saved.plan();
      if (member != null
          && member.constraints().isEmpty()
          && !member.isEmergency()
          && !rejectedIds.contains(id)
          && acceptZones(
              IntStream.of(Zones.listPlanZones(id, member, List.of(), client.getAirspace())))) {
        try {
          if (!FlightStartReader.hasStarted(
              client, id, member, Objects.requireNonNull(saved.filedAt()))) {
            targets.add(id);
            return true;
          }
        } catch (RequestException error) {
          if (error.getCode() != ErrorCode.UNAVAILABLE) {
            throw error;
          }
          unverifiedId = id;
        }
      }
    }
    if (unverifiedId != null) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "no node can tell whether flight %s has started; submit the emergency again"
              .formatted(unverifiedId));
    }
    if (conflict.core().contains(PlanId.REDACTED)) {
      throw new RequestException(
          ErrorCode.FORBIDDEN,
          "another operator's flight is in the way; preempting it needs scope authority");
    }
    return false;
  }

  private void rejectPlans(List<PlanId> ids) {
    rejectedIds.addAll(ids);
    targets.removeAll(ids);
  }

  private void removeRedundantTargets() {
    for (PlanId target : List.copyOf(targets)) {
      CheckAnswer answer =
          checkTargets(targets.stream().filter(other -> !other.equals(target)).toList());
      if (answer != null && answer.status() == PlanStatus.ADMITTED) {
        targets.remove(target);
      }
    }
  }

  /** Returns the emergency's verdict with {@code chosenIds}, or null if one of them has started. */
  private @Nullable CheckAnswer checkTargets(List<PlanId> chosenIds) {
    try {
      return client.checkPlan(
          PreemptionPlans.createPlan(emergency, DRY_RUN_RETRY_COUNT, chosenIds));
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.INVALID_REQUEST || chosenIds.isEmpty()) {
        throw error;
      }
      return null;
    }
  }
}
