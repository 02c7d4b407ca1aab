package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.importer.PlanSplitter;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Zones;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Withdraws other operators' plans, but no flight that may be airborne. */
final class Withdrawals {
  /** What became of a flight. */
  enum FlightState {
    ACTIVE,
    EMERGENCY,
    /** It was not withdrawn, because it may be airborne. */
    STARTED,
    WITHDRAWN,
    /** Another plan replaced it first. An amendment may still be active. */
    REPLACED;

    String describeFlight(PlanId id, @Nullable String owner, @Nullable String label) {
      return "%-11s %s  %s"
          .formatted(name().toLowerCase(Locale.ROOT), id, PlanText.formatLabel(owner, label));
    }
  }

  static final Plan.Options UNLESS_STARTED =
      new Plan.Options(RuleVersion.CURRENT, null, null, true);

  private final SkywayClient client;
  private final String operator;
  private final String reference;
  private final SavedFlights savedFlights;

  /** Also has the parts that were withdrawn with a plan of an earlier call. */
  private final Map<PlanId, FlightState> states = new HashMap<>();

  private final Map<Set<Integer>, RequestException> errorByShards = new HashMap<>();
  private boolean hasUnknownStart;

  Withdrawals(SkywayClient client, String operator, String reference) {
    this.client = client;
    this.operator = operator;
    this.reference = reference;
    savedFlights = new SavedFlights(client);
  }

  /** Returns whether each of the active {@code plans} has started, and withdraws none. */
  Map<PlanId, FlightState> readStates(List<ListedPlan> plans) {
    var _ = selectUnstartedFlights(plans);
    return getStates(plans);
  }

  /**
   * Withdraws those of {@code plans} that have not started, each with the other parts of its
   * flight, and returns the state of each.
   */
  Map<PlanId, FlightState> withdrawFlights(List<ListedPlan> plans) {
    Map<PlanId, ListedPlan> planById =
        plans.stream().collect(Collectors.toMap(ListedPlan::id, plan -> plan));
    Map<Set<Integer>, List<List<PlanId>>> flightsByShards =
        selectUnstartedFlights(plans).stream()
            .collect(Collectors.groupingBy(parts -> listShards(parts, planById)));
    // A plan needs all shards of its targets, so one shard's outage must not fail the other
    // flights.
    for (Set<Integer> shards :
        flightsByShards.keySet().stream().sorted(Comparator.comparingInt(Set::size)).toList()) {
      try {
        if (errorByShards.keySet().stream().noneMatch(shards::containsAll)) {
          withdrawInBatches(Objects.requireNonNull(flightsByShards.get(shards)));
        }
      } catch (RequestException error) {
        if (client.getCluster().shardMap().shardCount() == 1
            || (error.getCode() != ErrorCode.UNAVAILABLE
                && error.getCode() != ErrorCode.OUTCOME_UNKNOWN)) {
          throw error;
        }
        errorByShards.put(shards, error);
      }
    }
    return getStates(plans);
  }

  /** Raises {@link RequestException} if {@link #withdrawFlights} had to leave a flight active. */
  void requireComplete() {
    errorByShards.values().stream()
        .max(Comparator.comparing(error -> error.getCode() == ErrorCode.OUTCOME_UNKNOWN))
        .ifPresent(error -> {
          throw new RequestException(
              error.getCode(),
              "the withdrawal of the flights listed as active failed; run the command again: "
                  + error.getMessage());
        });
    if (hasUnknownStart) {
      throw new RequestException(
          ErrorCode.UNAVAILABLE,
          "no node can tell whether each flight listed as active has started; run the command again");
    }
  }

  /** Of a part that is not in {@code planById}, only the home shard is known. */
  private Set<Integer> listShards(List<PlanId> parts, Map<PlanId, ListedPlan> planById) {
    return parts.stream()
        .flatMapToInt(id ->
            planById.get(id) instanceof ListedPlan listed && listed.plan() instanceof Plan plan
                ? IntStream.of(Zones.listPlanZones(id, plan, List.of(), client.getAirspace()))
                : IntStream.of(id.getHomeZone()))
        .mapToObj(client.getCluster().shardMap()::getShard)
        .collect(Collectors.toSet());
  }

  private void withdrawInBatches(List<List<PlanId>> flights) {
    List<List<PlanId>> batch = new ArrayList<>();
    int targetCount = 0;
    for (List<PlanId> parts : flights) {
      if (targetCount + parts.size() > PlanValidator.MAX_REPLACES_COUNT) {
        withdrawBatch(batch);
        batch.clear();
        targetCount = 0;
      }
      batch.add(parts);
      targetCount += parts.size();
    }
    withdrawBatch(batch);
  }

  /** Records the started plans, and returns the active parts of each other flight. */
  private Set<List<PlanId>> selectUnstartedFlights(List<ListedPlan> plans) {
    List<ListedPlan> newPlans =
        plans.stream().filter(plan -> !states.containsKey(plan.id())).toList();
    List<SavedFlights.Flight> flights = savedFlights.findFlights(newPlans, operator);
    Set<List<PlanId>> unstarted = new LinkedHashSet<>();
    for (int index = 0; index < flights.size(); index++) {
      if (savedFlights.isStartAssumed(flights.get(index))) {
        hasUnknownStart = true;
      } else if (flights.get(index).hasStarted()) {
        states.put(newPlans.get(index).id(), FlightState.STARTED);
      } else {
        flights.get(index).activeIds().stream()
            .gather(Gatherers.windowFixed(PlanValidator.MAX_REPLACES_COUNT))
            .forEach(unstarted::add);
      }
    }
    return unstarted;
  }

  private Map<PlanId, FlightState> getStates(List<ListedPlan> plans) {
    return plans.stream()
        .collect(
            Collectors.toMap(
                ListedPlan::id, plan -> states.getOrDefault(plan.id(), FlightState.ACTIVE)));
  }

  /**
   * One inactive or started target fails a whole batch. The rest is retried in halves, so that a
   * stream of cancellations cannot delay the other withdrawals for long.
   */
  private void withdrawBatch(List<List<PlanId>> flights) {
    List<PlanId> targets = flights.stream().flatMap(List::stream).toList();
    if (targets.isEmpty()) {
      return;
    }
    SubmitAnswer answer;
    try {
      answer =
          client.submitPlan(
              CancelCommand.createCancellation(
                      operator, PlanSplitter.appendSuffix(reference, " (withdrawal)"), targets)
                  .withOptions(UNLESS_STARTED));
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.INVALID_REQUEST) {
        throw error;
      }
      if (flights.size() == 1) {
        targets.forEach(target -> states.put(target, FlightState.STARTED));
      } else {
        withdrawHalves(flights);
      }
      return;
    }
    PlanId inactive = answer.conflict() == null ? null : answer.conflict().target();
    if (inactive == null) {
      requireAdmitted("withdrawal", answer);
      targets.forEach(target -> states.put(target, FlightState.WITHDRAWN));
      return;
    }
    states.put(inactive, FlightState.REPLACED);
    withdrawHalves(
        flights.stream()
            .map(parts -> savedFlights.replacePart(parts, inactive, answer.current()))
            .toList());
  }

  private void withdrawHalves(List<List<PlanId>> flights) {
    withdrawBatch(flights.subList(0, flights.size() / 2));
    withdrawBatch(flights.subList(flights.size() / 2, flights.size()));
  }

  static void requireAdmitted(String description, SubmitAnswer answer) {
    if (answer.status() != PlanStatus.ADMITTED) {
      String message =
          "%s %s is %s, so the command is incomplete; run it again"
              .formatted(description, answer.id(), answer.status().getApiName());
      throw answer.status() == PlanStatus.PENDING
          ? new RequestException(ErrorCode.OUTCOME_UNKNOWN, message)
          : new IllegalStateException(message);
    }
  }
}
