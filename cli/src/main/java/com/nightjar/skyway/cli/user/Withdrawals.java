package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.api.SubmitAnswer;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanValidator;
import com.nightjar.skyway.model.References;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.RuleVersion;
import com.nightjar.skyway.model.Zones;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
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
      new Plan.Options(RuleVersion.DEFAULT, null, null, true);

  private static final int MAX_CONCURRENT_READ_COUNT = 32;

  private final SkywayClient client;
  private final String operator;
  private final String reference;

  private final Map<PlanId, FlightState> states = new ConcurrentHashMap<>();

  private final Map<Set<Integer>, RequestException> errorByShards = new HashMap<>();
  private volatile boolean hasUnknownStart;

  Withdrawals(SkywayClient client, String operator, String reference) {
    this.client = client;
    this.operator = operator;
    this.reference = reference;
  }

  /** Returns whether each of the active {@code plans} has started, and withdraws none. */
  Map<PlanId, FlightState> readStates(List<ListedPlan> plans) {
    var _ = selectUnstartedFlights(plans);
    return getStates(plans);
  }

  /** Withdraws those of {@code plans} that have not started, and returns the state of each. */
  Map<PlanId, FlightState> withdrawFlights(List<ListedPlan> plans) {
    Map<Set<Integer>, List<PlanId>> flightsByShards =
        selectUnstartedFlights(plans).stream()
            .collect(
                Collectors.groupingBy(
                    this::listShards, Collectors.mapping(ListedPlan::id, Collectors.toList())));
    // A plan needs all shards of its targets, so one shard's outage must not fail the other
    // flights.
    for (Set<Integer> shards :
        flightsByShards.keySet().stream().sorted(Comparator.comparingInt(Set::size)).toList()) {
      try {
        if (errorByShards.keySet().stream().noneMatch(shards::containsAll)) {
          Objects.requireNonNull(flightsByShards.get(shards)).stream()
              .gather(Gatherers.windowFixed(PlanValidator.MAX_REPLACES_COUNT))
              .forEach(this::withdrawBatch);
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

  private Set<Integer> listShards(ListedPlan flight) {
    Plan plan = Objects.requireNonNull(flight.plan());
    return IntStream.of(Zones.listPlanZones(flight.id(), plan, List.of(), client.getAirspace()))
        .mapToObj(client.getCluster().shardMap()::getShard)
        .collect(Collectors.toSet());
  }

  /** Records the started ones of {@code plans}, and returns those that are known not to be. */
  private List<ListedPlan> selectUnstartedFlights(List<ListedPlan> plans) {
    return plans.stream()
        .filter(plan -> !states.containsKey(plan.id()))
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READ_COUNT, plan -> Optional.of(plan).filter(this::checkUnstarted)))
        .flatMap(Optional::stream)
        .toList();
  }

  private boolean checkUnstarted(ListedPlan flight) {
    try {
      if (!FlightStartReader.hasStarted(
          client, flight.id(), Objects.requireNonNull(flight.plan()), flight.filedAt())) {
        return true;
      }
      states.put(flight.id(), FlightState.STARTED);
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.UNAVAILABLE) {
        throw error;
      }
      hasUnknownStart = true;
    }
    return false;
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
  private void withdrawBatch(List<PlanId> targets) {
    if (targets.isEmpty()) {
      return;
    }
    SubmitAnswer answer;
    try {
      answer =
          client.submitPlan(
              Plan.ofCancellation(
                      operator, References.appendSuffix(reference, " (withdrawal)"), targets)
                  .withOptions(UNLESS_STARTED));
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.INVALID_REQUEST) {
        throw error;
      }
      if (targets.size() == 1) {
        states.put(targets.getFirst(), FlightState.STARTED);
      } else {
        withdrawHalves(targets);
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
    withdrawHalves(targets.stream().filter(target -> !target.equals(inactive)).toList());
  }

  private void withdrawHalves(List<PlanId> targets) {
    withdrawBatch(targets.subList(0, targets.size() / 2));
    withdrawBatch(targets.subList(targets.size() / 2, targets.size()));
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
