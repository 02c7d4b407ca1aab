package com.nightjar.skyway.api;

import com.nightjar.skyway.model.Closures;
import com.nightjar.skyway.model.Plan;
import com.nightjar.skyway.model.References;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The unreplaced plans of one source that a sync must consider. */
final class SourceHistory {
  private final FreezeComparison comparison;
  private final String prefix;

  /** Release 0.4.0 numbered the zones with one name in the order of the files. */
  private final Pattern orderNumber;

  private final Set<String> fileReferences;
  private final List<StoredClosure> closuresInForce = new ArrayList<>();
  private final Map<String, Map<String, StoredClosure>> endedPartsByZone = new LinkedHashMap<>();
  private final Map<String, ListedPlan> lastCancellationByZone = new HashMap<>();
  private final Set<String> numberedReferences = new HashSet<>();

  SourceHistory(String prefix, List<SourceZone> zones, FreezeComparison comparison) {
    this.prefix = prefix;
    this.comparison = comparison;
    orderNumber = Pattern.compile("^" + Pattern.quote(prefix) + "(#\\d+ )+");
    fileReferences = zones.stream().map(zone -> zone.reference).collect(Collectors.toSet());
  }

  /** Takes the plans in position order. */
  void addPlan(ListedPlan listed) {
    Plan plan = Objects.requireNonNull(listed.plan());
    if (!plan.reference().startsWith(prefix)) {
      return;
    }
    if (plan.findEnclosingWindow() == null) {
      String zoneReference = findZone(References.removeCancellationSuffix(plan.reference()));
      lastCancellationByZone.put(zoneReference, listed);
      removeOutdatedParts(
          listed,
          ended ->
              ended.zoneReference.equals(zoneReference) || ended.getLabel().equals(zoneReference));
    } else if (Closures.hasOnlyFreezes(plan)) {
      StoredClosure closure = new StoredClosure(listed, findZone(plan.reference()), comparison);
      removeOutdatedParts(
          listed,
          ended ->
              ended.zoneReference.equals(closure.zoneReference)
                  || (ended.geometry.equals(closure.geometry)
                      && ended.getLabel().equals(closure.getLabel())));
      addClosure(closure);
    }
  }

  /** Returns the closures in force, and the last ones of each ended zone with permits. */
  List<StoredClosure> listClosures() {
    closuresInForce.forEach(closure -> endedPartsByZone.remove(closure.zoneReference));
    List<StoredClosure> closures = new ArrayList<>(closuresInForce);
    endedPartsByZone.values().forEach(parts -> closures.addAll(parts.values()));
    return closures;
  }

  @Nullable ListedPlan findLastCancellation(SourceZone zone) {
    return lastCancellationByZone.get(zone.reference);
  }

  /** Returns whether only the order of the files separated the closure's zone from another. */
  boolean hasSharedReference(StoredClosure closure) {
    return numberedReferences.contains(closure.zoneReference);
  }

  /** A closure that had ended when its zone got the plan {@code later} may have missed a change. */
  private void removeOutdatedParts(ListedPlan later, Predicate<StoredClosure> isOfZone) {
    for (Map<String, StoredClosure> parts : endedPartsByZone.values()) {
      parts
          .values()
          .removeIf(ended ->
              Objects.requireNonNull(ended.plan.findEnclosingWindow()).getEndSeconds()
                      <= later.filedAt().getEpochSecond()
                  && isOfZone.test(ended));
    }
  }

  private void addClosure(StoredClosure closure) {
    String reference = closure.plan.reference();
    if (!closure.hasEnded) {
      closuresInForce.add(closure);
      if (orderNumber.matcher(reference).find() && !reference.startsWith(closure.zoneReference)) {
        numberedReferences.add(closure.zoneReference);
      }
    } else if (closure.permits.isDefault()) {
      endedPartsByZone.remove(closure.zoneReference);
    } else {
      endedPartsByZone
          .computeIfAbsent(closure.zoneReference, _ -> new LinkedHashMap<>())
          .put(reference, closure);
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
        : orderNumber.matcher(unnumbered).replaceFirst(prefix);
  }
}
