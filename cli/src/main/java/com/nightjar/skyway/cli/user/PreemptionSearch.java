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
  record Choice(List<List<PlanId>> flights, @Nullable ConflictAnswer conflict) {
    List<PlanId> getTargets() {
      return listTargets(flights);
    }
  }

  private final SkywayClient client;
  private final SavedFlights savedFlights;
  private final List<Plan> emergencyParts;

  /** The active parts of each chosen flight. */
  private final List<List<PlanId>> flights;

  /** The plans that the cluster reported as started or inactive. */
  private final Set<PlanId> rejectedIds = new HashSet<>();

  /** A zone of each shard that the search has used, and the emergency does not touch. */
  private final Map<Integer, Integer> zoneByOtherShard = new HashMap<>();

  private final Set<Integer> failedShards = new HashSet<>();

  /** The search starts with {@code initialFlights}, and keeps those that are needed. */
  PreemptionSearch(
      SkywayClient client,
      SavedFlights savedFlights,
      List<Plan> emergencyParts,
      List<List<PlanId>> initialFlights) {
    this.client = client;
    this.savedFlights = savedFlights;
    this.emergencyParts = emergencyParts;
    flights = new ArrayList<>(initialFlights);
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
      flights.clear();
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
        emergencyParts.stream()
            .flatMapToInt(part ->
                IntStream.of(
                    Zones.listPlanZones(
                        client.computePlanId(part), part, List.of(), client.getAirspace())))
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
      CheckAnswer answer = checkFlights(flights);
      if (answer == null) {
        rejectPlans(
            flights.stream()
                .filter(parts -> checkFlights(List.of(parts)) == null)
                .flatMap(List::stream)
                .toList());
        continue;
      }
      ConflictAnswer conflict = answer.conflict();
      if (conflict == null) {
        removeRedundantTargets();
        return new Choice(List.copyOf(flights), null);
      }
      ownConflict = flights.isEmpty() || ownConflict == null ? conflict : ownConflict;
      if (conflict.target() instanceof PlanId inactive && listTargets(flights).contains(inactive)) {
        flights.replaceAll(parts -> savedFlights.replacePart(parts, inactive, answer.current()));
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
      if (!acceptZones(IntStream.of(id.getHomeZone()))) {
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
        SavedFlights.Flight flight =
            savedFlights.findFlight(
                id,
                member,
                Objects.requireNonNull(saved.filedAt()),
                emergencyParts.getFirst().operator());
        if (!flight.hasStarted()
            && acceptZones(flight.activeIds().stream().mapToInt(PlanId::getHomeZone))) {
          flights.add(removeRejectedIds(flight.activeIds()));
          return true;
        }
        if (savedFlights.isStartAssumed(flight)) {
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
    return false;
  }

  private void rejectPlans(List<PlanId> ids) {
    rejectedIds.addAll(ids);
    flights.replaceAll(this::removeRejectedIds);
    flights.removeIf(List::isEmpty);
  }

  private List<PlanId> removeRejectedIds(List<PlanId> ids) {
    return ids.stream().filter(id -> !rejectedIds.contains(id)).toList();
  }

  private void removeRedundantTargets() {
    for (List<PlanId> parts : List.copyOf(flights)) {
      CheckAnswer answer =
          checkFlights(flights.stream().filter(other -> !other.equals(parts)).toList());
      if (answer != null && answer.status() == PlanStatus.ADMITTED) {
        flights.remove(parts);
      }
    }
  }

  /**
   * Returns the answer of the first part that fails, or of the last, or null if one of {@code
   * chosenFlights} has started.
   */
  private @Nullable CheckAnswer checkFlights(List<List<PlanId>> chosenFlights) {
    try {
      for (int index = 0; ; index++) {
        CheckAnswer answer =
            client.checkPlan(
                PreemptionPlans.createPlan(
                    emergencyParts.get(index), DRY_RUN_RETRY_COUNT, listTargets(chosenFlights)));
        if (answer.status() != PlanStatus.ADMITTED || index == emergencyParts.size() - 1) {
          return answer;
        }
      }
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.INVALID_REQUEST || chosenFlights.isEmpty()) {
        throw error;
      }
      return null;
    }
  }

  private static List<PlanId> listTargets(List<List<PlanId>> chosenFlights) {
    return chosenFlights.stream().flatMap(List::stream).toList();
  }
}
