package com.nightjar.skyway.api;

import com.nightjar.skyway.api.SourceZone.Kind;
import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Constraint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Finds the zone that continues each stored closure, by the strongest evidence first. A closure
 * that fits several zones equally has none, so its permits reach none. See
 * journal/zone-identity.md.
 */
final class ZoneMatcher {
  private final SourceHistory history;
  private final FreezeComparison comparison;
  private final List<SourceZone> zones;
  private final Map<String, SourceZone> zoneByReference = new HashMap<>();
  private final Map<Set<Constraint>, Set<SourceZone>> zonesByGeometry = new HashMap<>();
  private final Set<StoredClosure> unmatched;
  private final Map<SourceZone, List<StoredClosure>> predecessorsByZone = new HashMap<>();
  private final Map<SourceZone, CellSet> cellsByZone = new HashMap<>();
  private final Map<StoredClosure, CellSet> cellsByClosure = new HashMap<>();

  ZoneMatcher(List<SourceZone> zones, SourceHistory history, FreezeComparison comparison) {
    this.zones = zones;
    this.history = history;
    this.comparison = comparison;
    unmatched = new LinkedHashSet<>(history.listClosures());
    for (SourceZone zone : zones) {
      zoneByReference.put(zone.reference, zone);
      zone.parts.forEach(part ->
          zonesByGeometry
              .computeIfAbsent(comparison.getGeometry(part), _ -> new HashSet<>())
              .add(zone));
    }
    matchByReference(this::hasSameEffect);
    matchByReference((closure, zone) ->
        (zone.kind == Kind.MOVABLE_NAME || zone.kind == Kind.UNIQUE_NAME)
            && !history.hasSharedReference(closure)
            && overlapsZone(closure, zone)
            && !hasExchangedName(closure, zone));
    matchByGeometry((closure, zone) -> hasLabel(closure, zone) && hasSameEffect(closure, zone));
    matchByGeometry((closure, zone) ->
        zone.legacyReferences.contains(closure.plan.reference())
            && hasSameEffect(closure, zone)
            && hasPermitsOfEqualClosures(closure));
    Set<String> movedNames = listMovedNames();
    matchByGeometry((closure, zone) ->
        !movedNames.contains(closure.zoneReference)
            && !movedNames.contains(zone.reference)
            && hasSameEffect(closure, zone));
    matchByReference((closure, zone) -> listZonesWithGeometry(closure).contains(zone));
    matchByGeometry(ZoneMatcher::hasLabel);
    matchByReference((closure, zone) ->
        zone.kind == Kind.ID
            && !history.hasSharedReference(closure)
            && overlapsZone(closure, zone)
            && !hasCloserRival(closure, zone));
    Set<SourceZone> contestedZones =
        unmatched.stream()
            .filter(closure -> !closure.hasEnded)
            .flatMap(closure -> listZonesWithGeometry(closure).stream())
            .collect(Collectors.toSet());
    matchByReference((closure, zone) ->
        zone.kind == Kind.MOVABLE_NAME
            && !history.hasSharedReference(closure)
            && !closure.hasEnded
            && listZonesWithGeometry(closure).isEmpty()
            && !contestedZones.contains(zone));
  }

  /** Returns the closures that {@code zone} continues. */
  List<StoredClosure> listPredecessors(SourceZone zone) {
    return predecessorsByZone.getOrDefault(zone, List.of());
  }

  /** Returns the closures in force that no zone continues. */
  List<StoredClosure> listRemovedClosures() {
    return unmatched.stream().filter(closure -> !closure.hasEnded).toList();
  }

  /** Returns the unmatched closures with permits that a zone without predecessors may continue. */
  List<StoredClosure> listCandidates(SourceZone zone) {
    return Stream.concat(
            unmatched.stream()
                .filter(closure -> !closure.permits.isDefault())
                .filter(closure ->
                    closure.zoneReference.equals(zone.reference)
                        || (zone.isNamed && hasLabel(closure, zone))
                        || (closure.hasEnded
                            ? listZonesWithGeometry(closure).contains(zone)
                            : overlapsZone(closure, zone))),
            history.listUncertainClosures().stream()
                .filter(closure -> listZonesWithGeometry(closure).contains(zone)))
        .toList();
  }

  /** Returns whether an unmatched closure with one of {@code labels} is closer to the zone. */
  boolean hasCloserClosure(StoredClosure closure, SourceZone zone, Set<String> labels) {
    return streamRivalClosures(closure)
        .filter(other -> labels.contains(other.getLabel()))
        .anyMatch(other -> computeSimilarity(other, zone) > computeSimilarity(closure, zone));
  }

  private void matchByReference(BiPredicate<StoredClosure, SourceZone> isMatch) {
    matchClosures(isMatch, /* usesGeometry= */ false);
  }

  /** Such a match permits nothing in other cells or layers. */
  private void matchByGeometry(BiPredicate<StoredClosure, SourceZone> isMatch) {
    matchClosures(isMatch, /* usesGeometry= */ true);
  }

  /** The matches apply together, so the order of the closures does not matter. */
  private void matchClosures(BiPredicate<StoredClosure, SourceZone> isMatch, boolean usesGeometry) {
    Map<StoredClosure, SourceZone> zoneByClosure = new LinkedHashMap<>();
    for (StoredClosure closure : unmatched) {
      List<SourceZone> candidates =
          (usesGeometry
                  ? listZonesWithGeometry(closure).stream()
                  : Stream.ofNullable(zoneByReference.get(closure.zoneReference)))
              .filter(zone -> isAvailable(zone, closure) && isMatch.test(closure, zone))
              .limit(2)
              .toList();
      if (candidates.size() == 1) {
        zoneByClosure.put(closure, candidates.getFirst());
      }
    }
    zoneByClosure.forEach((closure, zone) -> {
      unmatched.remove(closure);
      predecessorsByZone.computeIfAbsent(zone, _ -> new ArrayList<>()).add(closure);
    });
  }

  /** A zone has several closures if it has parts, or if a run was incomplete. */
  private boolean isAvailable(SourceZone zone, StoredClosure closure) {
    List<StoredClosure> predecessors = listPredecessors(zone);
    return predecessors.isEmpty()
        || predecessors.stream()
            .anyMatch(other -> other.zoneReference.equals(closure.zoneReference));
  }

  /** The order of the files may then tell apart the zones that differ only in their id. */
  private boolean hasPermitsOfEqualClosures(StoredClosure closure) {
    return unmatched.stream()
        .filter(other -> other.geometry.equals(closure.geometry))
        .filter(other -> comparison.hasSameEffect(other.plan, closure.plan))
        .allMatch(other -> other.permits.equals(closure.permits));
  }

  /** Returns the names whose closures are elsewhere than their zones. */
  private Set<String> listMovedNames() {
    return unmatched.stream()
        .filter(closure ->
            !closure.hasEnded
                && !history.hasSharedReference(closure)
                && zoneByReference.get(closure.zoneReference) instanceof SourceZone zone
                && zone.kind == Kind.MOVABLE_NAME)
        .map(closure -> closure.zoneReference)
        .collect(Collectors.toSet());
  }

  /** Returns whether either outline has more in common with that of another unmatched id. */
  private boolean hasCloserRival(StoredClosure closure, SourceZone zone) {
    double similarity = computeSimilarity(closure, zone);
    return streamRivalClosures(closure)
            .anyMatch(other -> computeSimilarity(other, zone) >= similarity)
        || (!closure.permits.isDefault()
            && streamRivalZones(zone)
                .anyMatch(other -> computeSimilarity(closure, other) >= similarity));
  }

  /** Returns whether both outlines have more in common with those of other names in the files. */
  private boolean hasExchangedName(StoredClosure closure, SourceZone zone) {
    double similarity = computeSimilarity(closure, zone);
    return streamRivalClosures(closure)
            .filter(other -> zoneByReference.containsKey(other.zoneReference))
            .anyMatch(other -> computeSimilarity(other, zone) > similarity)
        && streamRivalZones(zone).anyMatch(other -> computeSimilarity(closure, other) > similarity);
  }

  /** Confusing two closures without permits has no effect, so those are not compared. */
  private Stream<StoredClosure> streamRivalClosures(StoredClosure closure) {
    return unmatched.stream()
        .filter(other -> !closure.permits.isDefault() || !other.permits.isDefault())
        .filter(other -> !other.hasEnded && !other.zoneReference.equals(closure.zoneReference));
  }

  private Stream<SourceZone> streamRivalZones(SourceZone zone) {
    return zones.stream().filter(other -> other != zone && listPredecessors(other).isEmpty());
  }

  /** Returns the Jaccard index of the cells. */
  private double computeSimilarity(StoredClosure closure, SourceZone zone) {
    double commonCount = getCells(closure).intersectCells(getCells(zone)).size();
    return commonCount / (getCells(closure).size() + getCells(zone).size() - commonCount);
  }

  private boolean hasSameEffect(StoredClosure closure, SourceZone zone) {
    return zone.parts.stream().anyMatch(part -> comparison.hasSameEffect(closure.plan, part));
  }

  private static boolean hasLabel(StoredClosure closure, SourceZone zone) {
    return closure.getLabel().equals(zone.label) || closure.getLabel().equals(zone.legacyLabel);
  }

  private Set<SourceZone> listZonesWithGeometry(StoredClosure closure) {
    return zonesByGeometry.getOrDefault(closure.geometry, Set.of());
  }

  private boolean overlapsZone(StoredClosure closure, SourceZone zone) {
    return getCells(closure).overlapsCells(getCells(zone));
  }

  private CellSet getCells(StoredClosure closure) {
    return cellsByClosure.computeIfAbsent(closure, StoredClosure::listCells);
  }

  private CellSet getCells(SourceZone zone) {
    return cellsByZone.computeIfAbsent(zone, SourceZone::listCells);
  }
}
