package com.nightjar.skyway.api;

import com.nightjar.skyway.model.CellSet;
import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.PlanId;
import com.nightjar.skyway.model.PlanParts;
import com.nightjar.skyway.model.References;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The plans of one source that a sync must consider. */
final class SourceHistory {
  private static final BinaryOperator<ListedPlan> SELECT_LAST_REPLACED =
      BinaryOperator.maxBy(
          Comparator.comparing(listed -> Objects.requireNonNull(listed.replacedPosition())));

  private final FreezeComparison comparison;
  private final String prefix;
  private final List<SourceZone> zones;
  private final Function<PlanId, PlanAnswer> readPlan;
  private final Set<String> fileReferences;
  private final List<StoredClosure> closuresInForce = new ArrayList<>();
  private final Set<String> zonesInForce = new HashSet<>();

  /** The last closures of ended zones. Only those with permits are retained. */
  private final Set<StoredClosure> endedClosures = new LinkedHashSet<>();

  /**
   * Those of {@link #endedClosures} whose reference has passed to another outline, or whose zone
   * also had a closure without permits or one that outlasted them. They cause a warning, and pass
   * on no exemption.
   */
  private final Set<StoredClosure> uncertainClosures = new LinkedHashSet<>();

  private final Map<String, Long> endSecondsWithoutPermitsByZone = new HashMap<>();

  /** The key is a zone's reference, or that of a cancelled plan. */
  private final Map<String, ListedPlan> lastCancellationByReference = new HashMap<>();

  private final Set<PlanId> unreplacedIds = new HashSet<>();
  private final Set<PlanId> admittedIds = new HashSet<>();

  /** The closure that was replaced last. The key is its reference, or that of its zone. */
  private final Map<String, ListedPlan> lastReplacedByReference = new HashMap<>();

  private final Set<String> numberedReferences = new HashSet<>();

  SourceHistory(
      String prefix,
      List<SourceZone> zones,
      FreezeComparison comparison,
      Function<PlanId, PlanAnswer> readPlan) {
    this.prefix = prefix;
    this.zones = zones;
    this.readPlan = readPlan;
    this.comparison = comparison;
    fileReferences = zones.stream().map(zone -> zone.reference).collect(Collectors.toSet());
  }

  /** Takes the unreplaced plans in position order. */
  void addPlan(ListedPlan listed) {
    Plan plan = Objects.requireNonNull(listed.plan());
    if (!plan.reference().startsWith(prefix)) {
      return;
    }
    unreplacedIds.add(listed.id());
    if (plan.findEnclosingWindow() == null) {
      String reference = References.removeCancellationSuffix(plan.reference());
      String zoneReference = findZone(reference);
      lastCancellationByReference.put(reference, listed);
      lastCancellationByReference.put(zoneReference, listed);
      removeOutdatedParts(listed, ended -> ended.zoneReference.equals(zoneReference));
    } else if (Closures.hasOnlyFreezes(plan)) {
      StoredClosure closure = new StoredClosure(listed, findZone(plan.reference()), comparison);
      removeOutdatedParts(listed, ended -> continuesClosure(closure, ended));
      addClosure(closure);
    }
  }

  /**
   * Takes all admitted plans in position order, after {@link #addPlan}. A replaced closure shows
   * the changes that no unreplaced plan of the source does, such as the authority's cancellation.
   */
  void addAdmittedPlan(ListedPlan listed) {
    if (!listed.reference().startsWith(prefix)) {
      return;
    }
    admittedIds.add(listed.id());
    if (listed.replacedBy() == null || unreplacedIds.contains(listed.id())) {
      return;
    }
    String zoneReference = findZone(listed.reference());
    lastReplacedByReference.merge(listed.reference(), listed, SELECT_LAST_REPLACED);
    lastReplacedByReference.merge(zoneReference, listed, SELECT_LAST_REPLACED);
    String label = References.removeQualifier(zoneReference);
    for (StoredClosure ended : endedClosures) {
      if (!uncertainClosures.contains(ended)
          && ended.getEndSeconds() <= Objects.requireNonNull(listed.replacedAt()).getEpochSecond()
          && ended.listed.position().compareTo(listed.replacedPosition()) < 0
          && (ended.zoneReference.equals(zoneReference)
              || ((ended.zoneReference.equals(label) || ended.getLabel().equals(zoneReference))
                  && !isOfNamesake(listed, ended)))) {
        uncertainClosures.add(ended);
      }
    }
  }

  /**
   * A qualifier comes and goes with a zone's namesakes, so only the cells of {@code replaced} show
   * its zone. They are read only in the run that has the next activation of {@code ended}.
   */
  private boolean isOfNamesake(ListedPlan replaced, StoredClosure ended) {
    CellSet cells = ended.listCells();
    return zones.stream()
            .anyMatch(zone ->
                zone.label.equals(ended.getLabel()) && zone.listCells().overlapsCells(cells))
        && readPlan.apply(replaced.id()).plan() instanceof Plan plan
        && Closures.hasOnlyFreezes(plan)
        && !PlanParts.listCells(plan).overlapsCells(cells);
  }

  /**
   * Returns the last closure of {@code zone}, if a plan from outside the source has replaced it.
   */
  @Nullable ListedPlan findLastRemovedClosure(SourceZone zone) {
    ListedPlan last = findByZone(lastReplacedByReference, zone);
    return last == null || admittedIds.contains(last.replacedBy()) ? null : last;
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
    return findByZone(lastCancellationByReference, zone);
  }

  private static @Nullable ListedPlan findByZone(
      Map<String, ListedPlan> planByReference, SourceZone zone) {
    return planByReference.getOrDefault(
        zone.reference, planByReference.get(zone.parts.getFirst().reference()));
  }

  /** Returns whether only the order of the files separated the closure's zone from another. */
  boolean hasSharedReference(StoredClosure closure) {
    return numberedReferences.contains(closure.zoneReference);
  }

  private boolean continuesClosure(StoredClosure later, StoredClosure ended) {
    return ended.geometry.equals(later.geometry)
        ? uncertainClosures.contains(ended) || ended.getLabel().equals(later.getLabel())
        : ended.zoneReference.equals(later.zoneReference)
            && !later.plan.replaces().isEmpty()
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
        : References.removeOrderNumber(unnumbered);
  }
}
