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
import com.nightjar.skyway.model.PlanIdentity;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.Positions;
import com.nightjar.skyway.model.RequestException;
import com.nightjar.skyway.model.Window;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Looks up what one plan does not tell of its flight: the other parts, and the take-off. */
final class SavedFlights {
  private static final int MAX_CONCURRENT_READ_COUNT = 32;
  private static final int MAX_VERSION_COUNT = 1024;

  /** The active plans of one flight, and whether it has started. */
  record Flight(List<PlanId> activeIds, boolean hasStarted) {}

  private record Label(String operator, String reference) {}

  private final SkywayClient client;
  private final Map<Label, Map<PlanId, Flight>> splitFlightsByLabel = new ConcurrentHashMap<>();
  private final Map<PlanId, Flight> linkedFlightById = new ConcurrentHashMap<>();
  private final Set<PlanId> unverifiedIds = ConcurrentHashMap.newKeySet();
  private volatile boolean isListingUnavailable;
  private volatile @Nullable Airspace firstAirspace;

  SavedFlights(SkywayClient client) {
    this.client = client;
  }

  /** Reads the saved plan with the content of {@code plan}, or returns null. */
  @Nullable PlanAnswer findSavedPlan(Plan plan) {
    // Only a version of the airspace has the earlier default noise levels.
    Airspace airspace = firstAirspace != null ? firstAirspace : client.readAirspace(0);
    firstAirspace = airspace;
    EncodedPlan encoded = PlanCodec.encodePlan(plan, airspace);
    for (PlanId id : PlanIdentity.listIds(encoded, airspace)) {
      PlanAnswer saved = findPlan(id, client::readPlan);
      if (saved == null) {
        continue;
      }
      if (saved.plan() instanceof Plan content && saved.position() instanceof String position
          ? PlanIdentity.isSamePlan(
              encoded,
              new EncodedPlan(id, PlanCodec.encodeSavedPlan(content, airspace).content()),
              Positions.parsePosition("position", position),
              airspace)
          : id.equals(encoded.id())) {
        return saved;
      }
    }
    return null;
  }

  /**
   * Returns the flight of each of the active {@code plans}, in their order, for a withdrawal by
   * {@code filer}.
   */
  List<Flight> findFlights(List<ListedPlan> plans, String filer) {
    splitFlightsByLabel.clear();
    linkedFlightById.clear();
    return plans.stream()
        .gather(
            Gatherers.mapConcurrent(
                MAX_CONCURRENT_READ_COUNT,
                listed -> findFlight(listed.id(), getPlan(listed), listed.filedAt(), filer)))
        .toList();
  }

  /** Returns whether {@code flight} counts as started because a plan could not be read. */
  boolean isStartAssumed(Flight flight) {
    return flight.hasStarted() && flight.activeIds().stream().anyMatch(unverifiedIds::contains);
  }

  Flight findFlight(PlanId id, Plan plan, Instant filedAt, String filer) {
    if (plan.reservations().isEmpty()) {
      return new Flight(List.of(id), false);
    }
    if (hasStarted(id, plan, filedAt)
        || (hasStarted(id, plan, filedAt, /* countsStatedStart= */ true)
            && !isWithdrawable(id, filer))) {
      return new Flight(List.of(id), true);
    }
    if (linkedFlightById.get(id) instanceof Flight flight) {
      return flight;
    }
    List<PlanAnswer> parts;
    Map<PlanId, Plan> versions;
    try {
      versions = readVersions(id, plan);
      parts = readLinkedParts(versions);
    } catch (RequestException error) {
      requireCode(error, ErrorCode.UNAVAILABLE);
      unverifiedIds.add(id);
      return new Flight(List.of(id), true);
    }
    if (!parts.isEmpty()) {
      Map<PlanId, Plan> activePlanById = new LinkedHashMap<>();
      parts.forEach(part -> activePlanById.put(part.id(), Objects.requireNonNull(part.plan())));
      activePlanById.put(id, plan);
      boolean hasStarted =
          parts.stream()
              .anyMatch(part ->
                  hasStarted(
                      part.id(),
                      Objects.requireNonNull(part.plan()),
                      Objects.requireNonNull(part.filedAt())));
      addFlight(activePlanById, hasStarted, linkedFlightById);
      return Objects.requireNonNull(linkedFlightById.get(id));
    }
    return versions.values().stream()
        .map(version -> new Label(version.operator(), version.reference()))
        .flatMap(label ->
            Stream.ofNullable(
                splitFlightsByLabel.computeIfAbsent(label, this::findSplitFlights).get(id)))
        .findFirst()
        .orElse(new Flight(List.of(id), false));
  }

  /** Returns a flight and the operator's flights that it amends, newest first. */
  Map<PlanId, Plan> readVersions(PlanId id, Plan plan) {
    Map<PlanId, Plan> versions = new LinkedHashMap<>(Map.of(id, plan));
    Deque<Plan> queue = new ArrayDeque<>(List.of(plan));
    while (versions.size() < MAX_VERSION_COUNT && queue.poll() instanceof Plan version) {
      for (PlanId targetId : version.replaces()) {
        if (!(version.isEmergency() && version.options().sparesTarget(targetId))
            && findOwnFlight(targetId, plan.operator(), client::readDecidedPlan)
                instanceof PlanAnswer target) {
          versions.put(targetId, Objects.requireNonNull(target.plan()));
          queue.add(Objects.requireNonNull(target.plan()));
        }
      }
    }
    return versions;
  }

  /** Returns the active plans of a flight, or none if {@link #findSplitFlights} can find them. */
  private List<PlanAnswer> readLinkedParts(Map<PlanId, Plan> versions) {
    if (versions.values().stream()
        .noneMatch(plan ->
            hasLinks(plan)
                || (FlightParts.isFull(plan, client.getAirspace())
                    && listPlansIfAvailable(plan.operator(), plan.reference()) == null))) {
      return List.of();
    }
    return new PartReader(client, this, /* includesUnlinkedParts= */ true, Long.MAX_VALUE)
        .readParts(versions).stream()
            .map(PartReader.Part::id)
            .sorted()
            .map(client::readDecidedPlan)
            .toList();
  }

  /** A full plan without links may be listed by its extension. */
  boolean mayBeSplit(Map<PlanId, Plan> versions) {
    return versions.values().stream()
        .anyMatch(plan -> hasLinks(plan) || FlightParts.isFull(plan, client.getAirspace()));
  }

  static boolean hasLinks(Plan plan) {
    return !plan.options().annotations().flightParts().isEmpty();
  }

  /**
   * Returns the {@code parts} of a flight with {@code inactiveId} replaced by its ordinary
   * amendment, or removed.
   */
  List<PlanId> replacePart(List<PlanId> parts, PlanId inactiveId, @Nullable PlanId reportedId) {
    PlanId currentId =
        PlanId.REDACTED.equals(reportedId) ? client.readPlan(inactiveId).current() : reportedId;
    List<PlanId> activeIds = new ArrayList<>(parts);
    if (activeIds.remove(inactiveId)
        && !activeIds.isEmpty()
        && currentId != null
        && !activeIds.contains(currentId)
        && client.readPlan(currentId).plan() instanceof Plan plan
        && !plan.isEmergency()
        && plan.constraints().isEmpty()) {
      activeIds.add(currentId);
    }
    return activeIds;
  }

  static @Nullable PlanAnswer findOwnFlight(
      PlanId id, String operator, Function<PlanId, PlanAnswer> readPlan) {
    try {
      PlanAnswer answer = findPlan(id, readPlan);
      return answer != null
              && answer.plan() instanceof Plan plan
              && plan.operator().equals(operator)
              && !plan.reservations().isEmpty()
          ? answer
          : null;
    } catch (RequestException error) {
      requireCode(error, ErrorCode.FORBIDDEN);
      return null;
    }
  }

  /** Lets a node verify a stated {@code flight_start}, which holds if it cannot. */
  private boolean isWithdrawable(PlanId id, String filer) {
    try {
      var _ =
          client.checkPlan(
              CancelCommand.createCancellation(filer, "start check", List.of(id))
                  .withOptions(Withdrawals.UNLESS_STARTED));
      return true;
    } catch (RequestException error) {
      requireCode(error, ErrorCode.INVALID_REQUEST, ErrorCode.FORBIDDEN, ErrorCode.UNAVAILABLE);
      if (error.getCode() == ErrorCode.UNAVAILABLE) {
        unverifiedIds.add(id);
      }
      return false;
    }
  }

  /**
   * Returns the plans with these labels, or null if a shard cannot be read. The work in the other
   * shards then goes on, and the nodes still protect each part that states its flight's start.
   */
  @Nullable List<ListedPlan> listPlansIfAvailable(String operator, String reference) {
    try {
      return isListingUnavailable ? null : client.findLocalPlans(operator, reference);
    } catch (RequestException error) {
      requireCode(error, ErrorCode.UNAVAILABLE);
      isListingUnavailable = true;
      return null;
    }
  }

  /** Groups the admitted new flights among {@code plans}, which are in position order. */
  static List<List<ListedPlan>> groupParts(List<ListedPlan> plans, Airspace airspace) {
    List<List<ListedPlan>> groups = new ArrayList<>();
    NavigableMap<String, List<ListedPlan>> openGroups = new TreeMap<>();
    NavigableSet<String> positions =
        plans.stream().map(ListedPlan::position).collect(Collectors.toCollection(TreeSet::new));
    List<List<ListedPlan>> fullGroups = new ArrayList<>();
    List<ListedPlan> flights =
        plans.stream()
            .filter(listed ->
                listed.status() == PlanStatus.ADMITTED
                    && getPlan(listed).replaces().isEmpty()
                    && getPlan(listed).constraints().isEmpty())
            .sorted(Comparator.comparingLong(listed -> getWindow(listed).startNanos()))
            .toList();
    for (ListedPlan listed : flights) {
      // Of flights with equal times, the one that was filed last before this part is the likeliest.
      NavigableMap<String, List<ListedPlan>> earlierGroups =
          openGroups.headMap(listed.position(), false).descendingMap();
      List<ListedPlan> group =
          Stream.concat(
                  earlierGroups.values().stream(),
                  openGroups.tailMap(listed.position()).values().stream())
              .filter(parts -> isNextPart(parts, parts.getLast(), listed, positions, airspace))
              .findFirst()
              // A flight that was submitted again with a later end has two plans after a part.
              .or(() ->
                  fullGroups.stream()
                      .filter(parts ->
                          parts.stream()
                              .anyMatch(
                                  part -> isNextPart(parts, part, listed, positions, airspace)))
                      .findFirst())
              .orElseGet(ArrayList::new);
      if (group.isEmpty()) {
        groups.add(group);
      } else {
        openGroups.remove(group.getLast().position());
      }
      group.add(listed);
      if (FlightParts.isFull(getPlan(listed), airspace)) {
        openGroups.put(listed.position(), group);
        if (group.size() == 1) {
          fullGroups.add(group);
        }
      }
    }
    return groups;
  }

  private static boolean isNextPart(
      List<ListedPlan> parts,
      ListedPlan previous,
      ListedPlan next,
      NavigableSet<String> positions,
      Airspace airspace) {
    List<PlanId> previousIds = FlightParts.listPartIds(previous.id(), getPlan(previous));
    List<PlanId> nextIds = FlightParts.listPartIds(next.id(), getPlan(next));
    if (!previousIds.isEmpty() || !nextIds.isEmpty()) {
      return previousIds.isEmpty()
          ? nextIds.contains(previous.id())
          : previousIds.contains(next.id());
    }
    if (!FlightParts.isFull(getPlan(previous), airspace)
        || (previous.replacedPosition() instanceof String replaced
            && replaced.compareTo(next.position()) < 0)) {
      return false;
    }
    long overlapSlotCount =
        airspace.getEndSlot(getWindow(previous)) - airspace.getStartSlot(getWindow(next));
    return getPlan(next).options().annotations().flightStartNanos() instanceof Long startNanos
        ? overlapSlotCount <= 1
            && startNanos.equals(getPlan(parts.getFirst()).findFlightStartNanos())
        : FlightParts.isSplitPoint(
            overlapSlotCount,
            next.position().equals(positions.higher(previous.position())),
            () ->
                PlanParts.listCells(getPlan(previous)).stream()
                    .anyMatch(PlanParts.listCells(getPlan(next))::contains));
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
      List<ListedPlan> versions =
          parts.stream().map(part -> findLastVersion(part, planById)).toList();
      if (parts.size() > 1
          && versions.stream()
              .anyMatch(version ->
                  version.replacedBy() == null
                      && !getPlan(version).reservations().isEmpty()
                      && getWindow(version).endNanos() > getUnixNanos(client.readServiceTime()))) {
        addFlight(versions, flightById);
      }
    }
    return flightById;
  }

  private static ListedPlan findLastVersion(ListedPlan part, Map<PlanId, ListedPlan> planById) {
    ListedPlan version = part;
    while (planById.get(version.replacedBy()) instanceof ListedPlan next) {
      version = next;
    }
    return version;
  }

  /** {@code versions} has the last plan of each part that keeps the flight's reference. */
  private void addFlight(List<ListedPlan> versions, Map<PlanId, Flight> flightById) {
    Map<PlanId, Plan> activePlanById = new LinkedHashMap<>();
    boolean hasStarted = false;
    for (ListedPlan version : versions) {
      hasStarted |= hasStarted(version.id(), getPlan(version), version.filedAt());
      if (version.replacedBy() == null) {
        activePlanById.put(version.id(), getPlan(version));
      } else {
        try {
          if (client.readLocalPlan(version.id()).current() instanceof PlanId currentId) {
            PlanAnswer current = client.readLocalPlan(currentId);
            Plan plan = Objects.requireNonNull(current.plan());
            activePlanById.put(currentId, plan);
            hasStarted |= hasStarted(currentId, plan, Objects.requireNonNull(current.filedAt()));
          }
        } catch (RequestException error) {
          requireCode(error, ErrorCode.UNAVAILABLE);
          versions.forEach(part -> unverifiedIds.add(part.id()));
          hasStarted = true;
        }
      }
    }
    addFlight(activePlanById, hasStarted, flightById);
  }

  private static void addFlight(
      Map<PlanId, Plan> activePlanById, boolean hasStarted, Map<PlanId, Flight> flightById) {
    // No emergency or constraint is withdrawn only because another part is.
    List<PlanId> ordinaryIds =
        activePlanById.entrySet().stream()
            .filter(entry ->
                !entry.getValue().isEmergency()
                    && entry.getValue().constraints().isEmpty()
                    && !entry.getValue().reservations().isEmpty())
            .map(Map.Entry::getKey)
            .toList();
    for (PlanId id : activePlanById.keySet()) {
      flightById.put(
          id, new Flight(ordinaryIds.contains(id) ? ordinaryIds : List.of(id), hasStarted));
    }
  }

  private static Window getWindow(ListedPlan flight) {
    return Objects.requireNonNull(getPlan(flight).findFlightWindow());
  }

  private boolean hasStarted(PlanId id, Plan plan, Instant filedAt) {
    return hasStarted(id, plan, filedAt, /* countsStatedStart= */ false);
  }

  /** A flight counts as started if no node can read one of its earlier plans. */
  private boolean hasStarted(PlanId id, Plan plan, Instant filedAt, boolean countsStatedStart) {
    FlightStarts starts = new FlightStarts(getUnixNanos(client.readServiceTime()));
    starts.addFlight(
        id,
        plan,
        ChronoUnit.MICROS.between(Instant.EPOCH, filedAt),
        countsStatedStart ? null : Long.MAX_VALUE);
    while (starts.findNextTarget() instanceof PlanId targetId) {
      PlanAnswer target;
      try {
        target = findPlan(targetId, client::readLocalPlan);
      } catch (RequestException error) {
        requireCode(error, ErrorCode.UNAVAILABLE);
        unverifiedIds.add(id);
        return true;
      }
      // If this node only lags, the one that gets the withdrawal still finds the plan.
      if (target == null || target.plan() == null) {
        starts.skipArchivedTarget();
      } else {
        starts.addTarget(
            Objects.requireNonNull(target.plan()),
            ChronoUnit.MICROS.between(Instant.EPOCH, Objects.requireNonNull(target.filedAt())));
      }
    }
    return starts.hasStarted(id);
  }

  private static @Nullable PlanAnswer findPlan(PlanId id, Function<PlanId, PlanAnswer> readPlan) {
    try {
      return readPlan.apply(id);
    } catch (RequestException error) {
      requireCode(error, ErrorCode.NOT_FOUND, ErrorCode.ARCHIVED);
      return null;
    }
  }

  /** Rethrows {@code error} unless it has one of {@code expectedCodes}. */
  private static void requireCode(RequestException error, ErrorCode... expectedCodes) {
    if (!List.of(expectedCodes).contains(error.getCode())) {
      throw error;
    }
  }

  private static Plan getPlan(ListedPlan listed) {
    return Objects.requireNonNull(listed.plan());
  }

  private static long getUnixNanos(Instant time) {
    return ChronoUnit.NANOS.between(Instant.EPOCH, time);
  }
}
