package com.nightjar.skyway.model;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Relates the saved plans of one operator that may be parts of one flight. A part keeps the links
 * of the copy that was saved first, so those of an extension are only in its other parts. Parts
 * without valid links are related by where {@code import} splits a flight.
 */
public final class PartIndex {
  /**
   * The parts of a flight, some of which may have been replaced or never saved.
   *
   * @param routes the lists of parts with which the flight was filed, of which one must be admitted
   * @param partIds the parts of those and of the flight's earlier routes
   */
  public record Flight(Set<List<PlanId>> routes, Set<PlanId> partIds) {
    public static final Flight UNSPLIT = new Flight(Set.of(), Set.of());
  }

  /** {@code linkedId} is the id under which the part is in its {@code statedIds}, if it is. */
  private record Part(
      PlanId id,
      long position,
      boolean isAdmitted,
      boolean isActive,
      boolean isFull,
      boolean hasTargets,
      boolean statesStart,
      long flightStartSlot,
      long startSlot,
      long endSlot,
      CellSet cells,
      List<PlanId> statedIds,
      @Nullable PlanId linkedId) {
    boolean isLinked() {
      return linkedId != null;
    }
  }

  private static final Comparator<Part> PRECEDENCE =
      Comparator.comparing(Part::isActive)
          .thenComparing(Part::isAdmitted)
          .thenComparingLong(Part::position);

  private static final long PART_BYTES = 256;
  private static final long ID_BYTES = 40;

  private final Airspace airspace;
  private final Map<PlanId, Part> partById = new HashMap<>();
  private final NavigableSet<Long> positions = new TreeSet<>();
  private final Set<List<PlanId>> validLists = new HashSet<>();
  private long byteCount;

  public PartIndex(Airspace airspace) {
    this.airspace = airspace;
  }

  /** Adds or updates {@code record}, unless it has no reservation. */
  public void addPlan(PlanRecord record) {
    Plan plan = record.decided().plan().decodePlan();
    Window window = plan.findFlightWindow();
    if (window == null) {
      return;
    }
    Part part =
        new Part(
            record.decided().getId(),
            record.getPosition(),
            record.decided().verdict().status() == Status.ADMITTED,
            record.isActive(),
            FlightParts.isFull(plan, airspace),
            !plan.replaces().isEmpty(),
            plan.options().annotations().flightStartNanos() != null,
            airspace.getStartSlot(
                TimeUnit.NANOSECONDS.toSeconds(
                    Objects.requireNonNull(plan.findFlightStartNanos()))),
            airspace.getStartSlot(window),
            airspace.getEndSlot(window),
            PlanParts.listCells(plan),
            plan.options().annotations().flightParts(),
            FlightParts.findLinkedId(record.decided().getId(), plan, airspace));
    partById.put(part.id(), part);
    positions.add(part.position());
    if (part.isLinked()) {
      validLists.add(part.statedIds());
    }
    byteCount +=
        PART_BYTES + (long) Long.BYTES * part.cells().size() + ID_BYTES * part.statedIds().size();
  }

  /** Returns the estimated memory of the added plans. */
  public long getByteCount() {
    return byteCount;
  }

  /**
   * {@code versionIds} are an added flight, and then the added flights that it amends, newest
   * first.
   */
  public Flight findFlight(List<PlanId> versionIds) {
    List<List<PlanId>> linkedRoutes = listLinkedRoutes(Set.copyOf(versionIds));
    Set<List<PlanId>> currentRoutes = new LinkedHashSet<>();
    Set<PlanId> partIds = new LinkedHashSet<>();
    List<Part> versions =
        versionIds.stream().map(id -> Objects.requireNonNull(partById.get(id))).toList();
    for (Part version : versions) {
      List<List<PlanId>> routes =
          linkedRoutes.stream().filter(route -> route.contains(version.id())).toList();
      routes.forEach(partIds::addAll);
      if (currentRoutes.isEmpty()) {
        currentRoutes.addAll(routes);
        // An amendment may state the links of the part that it replaces.
        if (versions.stream()
            .noneMatch(
                other -> other.isLinked() && other.statedIds().equals(version.statedIds()))) {
          List<PlanId> route = inferRoute(version);
          if (route.size() > 1 || !version.hasTargets()) {
            currentRoutes.add(route);
            partIds.addAll(route);
          }
        }
      }
    }
    partIds.addAll(findReachableIds(versions, this::isContinuation));
    partIds.addAll(findReachableIds(versions, (later, earlier) -> isContinuation(earlier, later)));
    return new Flight(currentRoutes, partIds);
  }

  /** Returns the stated lists that have one of {@code versionIds}. */
  public List<List<PlanId>> listRoutes(Set<PlanId> versionIds) {
    return listLinkedRoutes(versionIds).stream()
        .filter(route -> !Collections.disjoint(route, versionIds))
        .toList();
  }

  /** Returns the home zones of {@code ids}, and the zones that the added ones reserve. */
  public List<Integer> listZones(List<PlanId> ids) {
    return IntStream.concat(
            ids.stream().mapToInt(PlanId::getHomeZone),
            ids.stream()
                .flatMap(id -> Stream.ofNullable(partById.get(id)))
                .flatMapToInt(part -> IntStream.of(Zones.listCellZones(part.cells()))))
        .distinct()
        .boxed()
        .toList();
  }

  /** Returns whether the plan may have other parts in any zone, to which nothing links it. */
  public boolean mayBeUnlinkedPart(PlanId id) {
    return partById.get(id) instanceof Part part
        && !hasValidList(part)
        && (part.isFull()
            || (!part.hasTargets() && (part.statesStart() || !part.statedIds().isEmpty())));
  }

  /** Returns the stated lists of parts, with the ids under which those were saved. */
  private List<List<PlanId>> listLinkedRoutes(Set<PlanId> versionIds) {
    List<Part> linkedParts =
        partById.values().stream()
            .filter(Part::isLinked)
            .sorted(
                Comparator.comparing((Part part) -> versionIds.contains(part.id()))
                    .thenComparing(PRECEDENCE))
            .toList();
    Map<PlanId, PlanId> savedIds = new HashMap<>();
    linkedParts.forEach(part -> savedIds.put(Objects.requireNonNull(part.linkedId()), part.id()));
    return linkedParts.stream()
        .map(Part::statedIds)
        .distinct()
        .map(ids -> ids.stream().map(id -> savedIds.getOrDefault(id, id)).toList())
        .toList();
  }

  private List<PlanId> inferRoute(Part origin) {
    Set<PlanId> visitedIds = new HashSet<>(Set.of(origin.id()));
    List<PlanId> laterIds = followParts(origin, visitedIds, this::isNextPart);
    List<PlanId> earlierIds =
        followParts(origin, visitedIds, (next, previous) -> isNextPart(previous, next));
    return Stream.of(earlierIds.reversed(), List.of(origin.id()), laterIds)
        .flatMap(List::stream)
        .toList();
  }

  /** A linked part that was not admitted fails only the route that it states. */
  private List<PlanId> followParts(
      Part origin, Set<PlanId> visitedIds, BiPredicate<Part, Part> isEdge) {
    List<PlanId> ids = new ArrayList<>();
    Function<Part, Optional<Part>> findNext =
        current ->
            partById.values().stream()
                .filter(part ->
                    (part.isAdmitted() || !part.isLinked())
                        && !visitedIds.contains(part.id())
                        && isEdge.test(current, part))
                .max(PRECEDENCE);
    for (Optional<Part> next = findNext.apply(origin);
        next.isPresent();
        next = next.filter(Part::isAdmitted).flatMap(findNext)) {
      ids.add(next.get().id());
      visitedIds.add(next.get().id());
    }
    return ids;
  }

  private Set<PlanId> findReachableIds(List<Part> origins, BiPredicate<Part, Part> isEdge) {
    Set<PlanId> ids = new LinkedHashSet<>();
    Deque<Part> queue = new ArrayDeque<>(origins);
    while (queue.poll() instanceof Part current) {
      for (Part part : partById.values()) {
        if (part.isAdmitted() && !ids.contains(part.id()) && isEdge.test(current, part)) {
          ids.add(part.id());
          queue.add(part);
        }
      }
    }
    return ids;
  }

  /**
   * Without valid links, a stated {@code flight_start} also relates parts that are not adjacent.
   */
  private boolean isContinuation(Part earlier, Part later) {
    return isNextPart(earlier, later)
        || (!earlier.isLinked()
            && !later.isLinked()
            && !later.hasTargets()
            && earlier.flightStartSlot() == later.flightStartSlot()
            && earlier.startSlot() < later.startSlot()
            && (earlier.isFull()
                || earlier.flightStartSlot() < earlier.startSlot()
                || earlier.endSlot() <= later.startSlot() + 1));
  }

  private boolean isNextPart(Part previous, Part next) {
    return previous.isFull()
        && !(hasValidList(previous) && hasValidList(next))
        && FlightParts.isSplitPoint(
            previous.endSlot() - next.startSlot(),
            Objects.equals(positions.higher(previous.position()), next.position()),
            () -> previous.cells().stream().anyMatch(next.cells()::contains));
  }

  /** An amendment states the list of the part that it replaces. */
  private boolean hasValidList(Part part) {
    return part.isLinked() || (part.hasTargets() && validLists.contains(part.statedIds()));
  }
}
