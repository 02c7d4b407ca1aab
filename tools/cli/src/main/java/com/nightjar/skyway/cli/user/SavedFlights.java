package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Airspace;
import com.nightjar.skyway.model.EncodedPlan;
import com.nightjar.skyway.model.ErrorCode;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.FlightStarts;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanCodec;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** Looks up what one plan does not tell of its flight: the other parts, and the take-off. */
final class SavedFlights {
  private static final int MAX_CONCURRENT_READ_COUNT = 32;

  /** The active plans of one flight, and whether it has started by this machine's clock. */
  record Flight(List<PlanId> activeIds, boolean hasStarted) {}

  private record Label(String operator, String reference) {}

  private final SkywayClient client;
  private final Map<Label, Map<PlanId, Flight>> splitFlightsByLabel = new ConcurrentHashMap<>();
  private volatile boolean isListingUnavailable;

  SavedFlights(SkywayClient client) {
    this.client = client;
  }

  /** Reads the saved plan with the content of {@code plan}, or returns null. */
  @Nullable PlanAnswer findSavedPlan(Plan plan) {
    EncodedPlan encoded = PlanCodec.encodePlan(plan, client.getAirspace());
    PlanAnswer saved = findPlan(encoded.id());
    PlanId aliasId = saved == null ? PlanCodec.findAliasId(encoded, client.getAirspace()) : null;
    PlanAnswer alias = aliasId == null ? null : findPlan(aliasId);
    return alias != null && alias.plan() instanceof Plan other && other.noiseDb() == plan.noiseDb()
        ? alias
        : saved;
  }

  /** Returns the flight of each of the active {@code plans}, in their order. */
  List<Flight> findFlights(List<ListedPlan> plans) {
    splitFlightsByLabel.clear();
    return plans.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READ_COUNT,
                listed -> findFlight(listed.id(), getPlan(listed), listed.filedAt())))
        .toList();
  }

  Flight findFlight(PlanId id, Plan plan, Instant filedAt) {
    if (plan.reservations().isEmpty()) {
      return new Flight(List.of(id), false);
    }
    if (hasStarted(id, plan, filedAt)) {
      return new Flight(List.of(id), true);
    }
    return splitFlightsByLabel
        .computeIfAbsent(new Label(plan.operator(), plan.reference()), this::findSplitFlights)
        .getOrDefault(id, new Flight(List.of(id), false));
  }

  /**
   * Returns the plans with these labels, or null if a shard cannot be read. The work in the other
   * shards then goes on, and the nodes still protect each part that states its flight's start.
   */
  @Nullable List<ListedPlan> listPlansIfAvailable(String operator, String reference) {
    try {
      return isListingUnavailable ? null : client.findLocalPlans(operator, reference);
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.UNAVAILABLE) {
        throw error;
      }
      isListingUnavailable = true;
      return null;
    }
  }

  /** Groups the admitted new flights among {@code plans}, which are in position order. */
  static List<List<ListedPlan>> groupParts(List<ListedPlan> plans, Airspace airspace) {
    List<List<ListedPlan>> groups = new ArrayList<>();
    List<List<ListedPlan>> openGroups = new ArrayList<>();
    for (ListedPlan listed : plans) {
      Plan plan = getPlan(listed);
      if (listed.status() != PlanStatus.ADMITTED
          || !plan.replaces().isEmpty()
          || !plan.constraints().isEmpty()) {
        continue;
      }
      int index = openGroups.size() - 1;
      while (index >= 0 && !isNextPart(openGroups.get(index), listed, airspace)) {
        index--;
      }
      if (index < 0) {
        groups.add(new ArrayList<>());
      }
      List<ListedPlan> group = index < 0 ? groups.getLast() : openGroups.remove(index);
      group.add(listed);
      if (FlightParts.isFull(plan, airspace)) {
        openGroups.add(group);
      }
    }
    return groups;
  }

  private static boolean isNextPart(List<ListedPlan> parts, ListedPlan next, Airspace airspace) {
    if (parts.getLast().replacedPosition() instanceof String replaced
        && replaced.compareTo(next.position()) < 0) {
      return false;
    }
    Plan plan = getPlan(next);
    Window previous = Objects.requireNonNull(getPlan(parts.getLast()).findFlightWindow());
    Long startNanos = plan.options().annotations().flightStartNanos();
    return airspace.getEndSlot(previous) - 1
            <= airspace.getStartSlot(Objects.requireNonNull(plan.findFlightWindow()))
        && (startNanos == null
            || startNanos.equals(getPlan(parts.getFirst()).findFlightStartNanos()));
  }

  /** Returns the flights of several parts, by the ids of their active parts or amendments. */
  private Map<PlanId, Flight> findSplitFlights(Label label) {
    List<ListedPlan> plans =
        Objects.requireNonNullElse(
            listPlansIfAvailable(label.operator(), label.reference()), List.of());
    Map<PlanId, ListedPlan> planById =
        plans.stream().collect(Collectors.toMap(ListedPlan::id, Function.identity()));
    Map<PlanId, Flight> flightById = new HashMap<>();
    for (List<ListedPlan> parts : groupParts(plans, client.getAirspace())) {
      if (parts.size() > 1) {
        Flight flight = followAmendments(parts, planById);
        flight.activeIds().forEach(id -> flightById.put(id, flight));
      }
    }
    return flightById;
  }

  private static Flight followAmendments(List<ListedPlan> parts, Map<PlanId, ListedPlan> planById) {
    Set<PlanId> activeIds = new LinkedHashSet<>();
    boolean hasStarted = false;
    for (ListedPlan part : parts) {
      ListedPlan last = part;
      for (ListedPlan version = part;
          version != null && getPlan(version).findFlightStartNanos() instanceof Long startNanos;
          version = planById.get(version.replacedBy())) {
        // A replacement with another reference may have the same start.
        Instant end =
            planById.containsKey(version.replacedBy()) ? version.replacedAt() : Instant.now();
        hasStarted |= startNanos <= getUnixNanos(Objects.requireNonNull(end));
        last = version;
      }
      if (last.replacedBy() == null) {
        activeIds.add(last.id());
      }
    }
    return new Flight(List.copyOf(activeIds), hasStarted);
  }

  private boolean hasStarted(PlanId id, Plan plan, Instant filedAt) {
    FlightStarts starts = new FlightStarts(getUnixNanos(Instant.now()));
    starts.addFlight(id, plan, ChronoUnit.MICROS.between(Instant.EPOCH, filedAt));
    while (starts.findNextTarget() instanceof PlanId targetId) {
      PlanAnswer target = findPlan(targetId);
      if (target == null) {
        starts.skipArchivedTarget();
      } else {
        starts.addTarget(
            Objects.requireNonNull(target.plan()),
            ChronoUnit.MICROS.between(Instant.EPOCH, Objects.requireNonNull(target.filedAt())));
      }
    }
    return starts.hasStarted(id);
  }

  private @Nullable PlanAnswer findPlan(PlanId id) {
    try {
      return client.readPlan(id);
    } catch (RequestException error) {
      if (error.getCode() != ErrorCode.NOT_FOUND && error.getCode() != ErrorCode.ARCHIVED) {
        throw error;
      }
      return null;
    }
  }

  private static Plan getPlan(ListedPlan listed) {
    return Objects.requireNonNull(listed.plan());
  }

  private static long getUnixNanos(Instant time) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, time);
  }
}
