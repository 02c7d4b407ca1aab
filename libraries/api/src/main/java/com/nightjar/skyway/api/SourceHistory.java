package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.References;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The unreplaced plans of one source that a sync must consider. */
final class SourceHistory {
  private final FreezeComparison comparison;
  private final String prefix;
  private final Set<String> fileReferences;
  private final List<StoredClosure> closuresInForce = new ArrayList<>();
  private final Set<String> zonesInForce = new HashSet<>();

  /** The last closures of ended zones. Only those with permits are retained. */
  private final Set<StoredClosure> endedClosures = new LinkedHashSet<>();

  /**
   * Those of {@link #endedClosures} whose reference has passed to another outline, or whose zone
   * also had a closure without permits. They cause a warning, and pass on no exemption.
   */
  private final Set<StoredClosure> uncertainClosures = new LinkedHashSet<>();

  private final Map<String, Long> endSecondsWithoutPermitsByZone = new HashMap<>();

  /** The key is a zone's reference, or that of a cancelled plan. */
  private final Map<String, ListedPlan> lastCancellationByReference = new HashMap<>();

  private final Set<String> numberedReferences = new HashSet<>();

  SourceHistory(String prefix, List<SourceZone> zones, FreezeComparison comparison) {
    this.prefix = prefix;
    this.comparison = comparison;
    fileReferences = zones.stream().map(zone -> zone.reference).collect(Collectors.toSet());
  }

  /** Takes the plans in position order. */
  void addPlan(ListedPlan listed) {
    Plan plan = Objects.requireNonNull(listed.plan());
    if (!plan.reference().startsWith(prefix)) {
      return;
    }
    if (plan.findEnclosingWindow() == null) {
      String reference = References.removeCancellationSuffix(plan.reference());
      String zoneReference = findZone(reference);
      lastCancellationByReference.put(reference, listed);
      lastCancellationByReference.put(zoneReference, listed);
      removeOutdatedParts(
          listed,
          ended ->
              ended.zoneReference.equals(zoneReference) || ended.getLabel().equals(zoneReference));
    } else if (Closures.hasOnlyFreezes(plan)) {
      StoredClosure closure = new StoredClosure(listed, findZone(plan.reference()), comparison);
      removeOutdatedParts(listed, ended -> continuesClosure(closure, ended));
      addClosure(closure);
    }
  }

  /** Returns the closures in force, and the last ones of each ended zone with permits. */
  List<StoredClosure> listClosures() {
    return Stream.concat(
            closuresInForce.stream(),
            endedClosures.stream().filter(ended -> !uncertainClosures.contains(ended)))
        .toList();
  }

  /** Returns the ended closures with permits that {@link #listClosures} omits. */
  Collection<StoredClosure> listUncertainClosures() {
    return uncertainClosures;
  }

  @Nullable ListedPlan findLastCancellation(SourceZone zone) {
    return lastCancellationByReference.getOrDefault(
        zone.reference, lastCancellationByReference.get(zone.parts.getFirst().reference()));
  }

  /** Returns whether only the order of the files separated the closure's zone from another. */
  boolean hasSharedReference(StoredClosure closure) {
    return numberedReferences.contains(closure.zoneReference);
  }

  private boolean continuesClosure(StoredClosure later, StoredClosure ended) {
    return ended.geometry.equals(later.geometry)
        ? uncertainClosures.contains(ended) || ended.getLabel().equals(later.getLabel())
        : ended.zoneReference.equals(later.zoneReference)
            && ended.listCells().overlapsCells(later.listCells());
  }

  /** A closure that had ended when its zone got the plan {@code later} may have missed a change. */
  private void removeOutdatedParts(ListedPlan later, Predicate<StoredClosure> isOfZone) {
    endedClosures.removeIf(ended -> hadEnded(ended, later) && isOfZone.test(ended));
    uncertainClosures.retainAll(endedClosures);
  }

  private static boolean hadEnded(StoredClosure closure, ListedPlan later) {
    return closure.getEndSeconds() <= later.filedAt().getEpochSecond();
  }

  private void addClosure(StoredClosure closure) {
    for (StoredClosure ended : endedClosures) {
      if (ended.zoneReference.equals(closure.zoneReference)
          && (!closure.hasEnded
              || closure.permits.isDefault()
              || hadEnded(ended, closure.listed))) {
        uncertainClosures.add(ended);
      }
    }
    if (!closure.hasEnded) {
      closuresInForce.add(closure);
      zonesInForce.add(closure.zoneReference);
      if (closure.hasOrderNumber()) {
        numberedReferences.add(closure.zoneReference);
      }
    } else if (closure.permits.isDefault()) {
      endSecondsWithoutPermitsByZone.merge(
          closure.zoneReference, closure.getEndSeconds(), Math::max);
    } else {
      endedClosures.add(closure);
      if (zonesInForce.contains(closure.zoneReference)
          || endSecondsWithoutPermitsByZone.getOrDefault(closure.zoneReference, 0L)
              > closure.listed.filedAt().getEpochSecond()) {
        uncertainClosures.add(closure);
      }
    }
  }

  /** A publisher's name can look like a numbered one, so the files decide. */
  private String findZone(String reference) {
    String escaped = References.escapePartNumber(reference);
    String unnumbered = References.removePartNumber(reference);
    if (fileReferences.contains(escaped)) {
      return escaped;
    }
    return fileReferences.contains(unnumbered)
        ? unnumbered
        : SourceZone.removeOrderNumber(unnumbered);
  }
}
