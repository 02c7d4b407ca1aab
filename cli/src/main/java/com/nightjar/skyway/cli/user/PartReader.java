package com.nightjar.skyway.cli.user;

import com.nightjar.skyway.api.ListedPlan;
import com.nightjar.skyway.api.PlanAnswer;
import com.nightjar.skyway.api.PlanStatus;
import com.nightjar.skyway.client.SkywayClient;
import com.nightjar.skyway.model.Amendments;
import com.nightjar.skyway.model.FlightParts;
import com.nightjar.skyway.model.PartIndex;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads the active parts of one flight, through all routes that share a part. */
final class PartReader {
  /**
   * The active plan of a part.
   *
   * @param versions that plan and those that it amends, newest first
   * @param offsetNanos makes its total shift comparable to that of the other parts, if it joined a
   *     flight that was already shifted
   */
  record Part(PlanId id, Map<PlanId, Plan> versions, long offsetNanos) {
    Plan getPlan() {
      return Objects.requireNonNull(versions.get(id));
    }

    long getTotalShiftNanos(PlanId versionId) {
      return Amendments.resolveTotalShiftNanos(
          Objects.requireNonNull(versions.get(versionId)),
          plan ->
              plan.replaces().stream()
                  .map(versions::get)
                  .filter(Objects::nonNull)
                  .findFirst()
                  .orElse(null));
    }

    /** The result is equal for versions of several parts that have had the same shifts. */
    long getFlightShiftNanos(PlanId versionId) {
      return getTotalShiftNanos(versionId) + offsetNanos;
    }
  }

  private final SkywayClient client;
  private final SavedFlights flights;
  private final boolean includesUnlinkedParts;
  private final long latestReadStartNanos;
  private final PartIndex index;
  private final Set<String> listedReferences = new HashSet<>();
  private final Set<Map.Entry<String, Integer>> listedZones = new HashSet<>();
  private final List<Part> parts = new ArrayList<>();
  private final List<List<PlanId>> unlinkedRoutes = new ArrayList<>();

  /**
   * @param includesUnlinkedParts whether plans without {@code flight_parts} count if one continues
   *     the other
   * @param latestReadStartNanos a part that ends by then is read from one node, and so needs no
   *     majority
   */
  PartReader(
      SkywayClient client,
      SavedFlights flights,
      boolean includesUnlinkedParts,
      long latestReadStartNanos) {
    this.client = client;
    this.flights = flights;
    this.includesUnlinkedParts = includesUnlinkedParts;
    this.latestReadStartNanos = latestReadStartNanos;
    index = new PartIndex(client.getAirspace());
  }

  /** Returns the part with {@code versions}, and then the other parts of its flight. */
  List<Part> readParts(Map<PlanId, Plan> versions) {
    parts.add(new Part(versions.keySet().iterator().next(), versions, 0));
    Set<PlanId> visitedIds = new HashSet<>(versions.keySet());
    for (int partIndex = 0; partIndex < parts.size(); partIndex++) {
      Part part = parts.get(partIndex);
      List<List<PlanId>> routes = listRoutes(part);
      for (PlanId versionId : part.versions().keySet()) {
        for (PlanId memberId : listMembers(routes, versionId)) {
          if (visitedIds.add(memberId)
              && findActivePlan(memberId, part.getPlan().operator()) instanceof PlanAnswer active
              && parts.stream().noneMatch(other -> other.id().equals(active.id()))) {
            parts.add(readPart(active, memberId, part, versionId));
            visitedIds.addAll(parts.getLast().versions().keySet());
          }
        }
      }
    }
    return parts;
  }

  /** {@code memberId} and {@code knownId} were filed as one route, so they have the same shift. */
  private Part readPart(PlanAnswer active, PlanId memberId, Part known, PlanId knownId) {
    Part part =
        new Part(
            active.id(),
            flights.readVersions(active.id(), Objects.requireNonNull(active.plan())),
            0);
    if (!part.versions().containsKey(memberId)) {
      return part;
    }
    long offsetNanos =
        known.getFlightShiftNanos(resolveLinkedVersion(known, knownId, part))
            - part.getTotalShiftNanos(resolveLinkedVersion(part, memberId, known));
    return new Part(part.id(), part.versions(), offsetNanos);
  }

  /**
   * A version that only returns to an earlier one's reservations forms no new route with {@code
   * other}.
   */
  private PlanId resolveLinkedVersion(Part part, PlanId id, Part other) {
    Plan version = Objects.requireNonNull(part.versions().get(id));
    return FlightParts.findLinkedId(id, version, client.getAirspace()) instanceof PlanId linkedId
            && part.versions().containsKey(linkedId)
            && other.versions().values().stream()
                .noneMatch(plan -> plan.options().annotations().flightParts().contains(id))
        ? linkedId
        : id;
  }

  private static List<PlanId> listMembers(List<List<PlanId>> routes, PlanId id) {
    return routes.stream().filter(route -> route.contains(id)).flatMap(List::stream).toList();
  }

  /** Only a listing finds an extension. In an outage, that of the shard of each part suffices. */
  private List<List<PlanId>> listRoutes(Part part) {
    if (includesUnlinkedParts || flights.mayBeSplit(part.versions())) {
      part.versions().forEach((id, plan) -> indexReference(part, id, plan));
    }
    return Stream.of(
            index.listRoutes(part.versions().keySet()).stream(),
            part.versions().entrySet().stream()
                .map(entry -> FlightParts.listLinkedIds(entry.getKey(), entry.getValue())),
            unlinkedRoutes.stream())
        .flatMap(Function.identity())
        .toList();
  }

  private void indexReference(Part part, PlanId versionId, Plan version) {
    if (!listedReferences.contains(version.reference())
        && flights.listPlansIfAvailable(version.operator(), version.reference())
            instanceof List<ListedPlan> plans) {
      listedReferences.add(version.reference());
      indexPlans(plans);
    }
    // The shard of a part that has ended may be the one that has failed.
    if (!listedReferences.contains(version.reference())
        && (part.equals(parts.getFirst())
            || PartAmendments.holdsAirspace(part.getPlan(), client.readServiceTime()))
        && listedZones.add(Map.entry(version.reference(), versionId.getHomeZone()))) {
      // Only a full plan is extended, and so must wait for the undecided plans with its reference.
      indexPlans(
          FlightParts.isFull(version, client.getAirspace())
              ? client.findPlansNear(version.operator(), version.reference(), versionId)
              : client.findLocalPlansNear(version.operator(), version.reference(), versionId));
    }
  }

  private void indexPlans(List<ListedPlan> plans) {
    plans.forEach(listed -> index.addPlan(listed.toRecord(client.getAirspace())));
    if (includesUnlinkedParts) {
      SavedFlights.groupParts(plans, client.getAirspace()).stream()
          .filter(group -> group.size() > 1)
          .forEach(group -> unlinkedRoutes.add(group.stream().map(ListedPlan::id).toList()));
    }
  }

  private @Nullable PlanAnswer findActivePlan(PlanId id, String operator) {
    PlanAnswer part = findCurrentPlan(id, operator, client::readLocalPlan);
    long endNanos =
        part == null
            ? Long.MAX_VALUE
            : Objects.requireNonNull(Objects.requireNonNull(part.plan()).findFlightWindow())
                .endNanos();
    if (endNanos > latestReadStartNanos && (part == null || PlanSelector.isActiveFlight(part))) {
      part = findCurrentPlan(part == null ? id : part.id(), operator, client::readPlan);
    }
    return part != null && PlanSelector.isActiveFlight(part) ? part : null;
  }

  private @Nullable PlanAnswer findCurrentPlan(
      PlanId id, String operator, Function<PlanId, PlanAnswer> readPlan) {
    PlanAnswer part = SavedFlights.findOwnFlight(id, operator, readPlan);
    return part != null
            && part.status() == PlanStatus.ADMITTED
            && part.current() instanceof PlanId currentId
        ? SavedFlights.findOwnFlight(currentId, operator, readPlan)
        : part;
  }
}
